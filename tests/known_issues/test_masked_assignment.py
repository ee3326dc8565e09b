import pytest
import torch

from tests.learning.test_silent_conversions import export_function


def clear_bright_rows(images):
    images = images.clone()
    images[images.mean(1) > 2] = torch.zeros(4)
    return images


@pytest.mark.xfail(
    reason="the graph does not broadcast the value, and fails if the mask selects two rows",
    strict=True,
    raises=pytest.fail.Exception,
)
def test_module_that_broadcasts_a_tensor_over_a_mask_is_not_exported():
    with pytest.raises(ValueError, match="mask"):
        export_function(clear_bright_rows)
