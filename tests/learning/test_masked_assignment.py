"""A module that assigns by a mask is exported only if the graph is right for every selection."""

import itertools

import numpy as np
import pytest
import torch

from mirabel.learning.runtime.torch_export import export_module
from mirabel.learning.runtime.torch_modules import get_arrays
from tests.learning.test_silent_conversions import export_function

ROW = torch.arange(3.0)
ASSIGNMENTS = {
    "broadcast_row": lambda x, mask: x.__setitem__(mask, ROW),
    "leading_axis_of_1": lambda x, mask: x.__setitem__(mask, torch.zeros(1, 3, 3)),
    "scalar_to_rows": lambda x, mask: x.__setitem__(mask, 7),
    "scalar_to_column": lambda x, mask: x.__setitem__((mask, 0), 7),
    "scalar_to_elements": lambda x, _: x.__setitem__(x > 2, 7),
    "scaled_rows": lambda x, mask: x.__setitem__(mask, x[mask] * 8),
    "indices": lambda x, mask: x.__setitem__(torch.where(mask), torch.zeros(3, 3)),
    "index_put": lambda x, mask: x.index_put_((mask,), values=ROW),
    "accumulated": lambda x, mask: x.index_put_((mask,), x[mask] * 8, accumulate=True),
}


class MaskingModule(torch.nn.Linear):
    def __init__(self, assign):
        super().__init__(9, 2)
        self.assign = assign

    def forward(self, images):
        images = images.clone()
        self.assign(images, images.mean((1, 2)) > 2)
        return super().forward(images.flatten(1))


def create_rows(offsets):
    noise = np.random.default_rng(0).random((len(offsets), 3, 3))
    return (noise + np.array(offsets)[:, None, None]).astype(np.float32)


def clear_bright_rows(images):
    images = images.clone()
    images[images.mean(1) > 2] = torch.zeros(4)
    return images


def test_module_that_broadcasts_a_tensor_over_a_mask_is_not_exported():
    with pytest.raises(ValueError, match="mask"):
        export_function(clear_bright_rows)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_scripted_module_that_assigns_by_a_mask_is_not_exported():
    class Module(torch.nn.Module):
        def forward(self, images):
            return clear_bright_rows(images)

    with pytest.raises(ValueError, match="mask"):
        export_module(torch.jit.script(Module()), np.ones((2, 4), np.float32))


@pytest.mark.parametrize("probe", [(0, 0), (3, 0), (3, 3)])
@pytest.mark.parametrize("name", ASSIGNMENTS)
def test_exported_assignment_is_right_for_every_selection(name, probe):
    module = MaskingModule(ASSIGNMENTS[name]).eval()
    if name != "scalar_to_elements" and (name != "scaled_rows" or probe == (3, 0)):
        with pytest.raises(ValueError, match="mask"):
            export_module(module, create_rows(probe))
        return
    session = export_module(module, create_rows(probe)).create_session(get_arrays(module), 1)
    for offsets in itertools.product((0, 3), repeat=3):
        expected = module(torch.from_numpy(create_rows(offsets))).detach()
        actual = session.compute_outputs(create_rows(offsets))[0]
        np.testing.assert_allclose(actual, expected, atol=1e-4)
