"""Control flow of which PyTorch's tracer gives no warning."""

import warnings

import numpy as np
import pytest
import torch

from mirabel.learning.runtime.torch_export import export_module


def brighten_by_index(images):
    images, indices = images.clone(), torch.nonzero(images.mean(1) < 0.1).flatten()
    for index in range(indices.shape[0]):
        images[indices[index]] *= 8
    return images


def brighten_without_warning(images):
    with warnings.catch_warnings(action="ignore"):
        return images * 8 if images.mean() < 0.1 else images


def brighten_by_mask(images):
    images = images.clone()
    images[images.mean(1) < 0.1] *= 8
    return images


def export_function(function):
    class Module(torch.nn.Linear):
        def forward(self, images):
            return super().forward(function(images))

    return export_module(Module(4, 2).eval(), np.ones((2, 4), np.float32))


@pytest.mark.parametrize(
    "function",
    [
        brighten_by_index,
        brighten_without_warning,
        lambda x: x + 1 if torch.equal(x, 0 * x) else x,
        lambda x: x + 1 if x.allclose(0 * x) else x,
        lambda x: torch.cat([x[i : i + 8] for i in range(0, x.size(0), 8)]),
    ],
)
def test_module_that_branches_on_values_or_rows_is_not_exported(function):
    with pytest.raises(ValueError, match="control flow"):
        export_function(function)


@pytest.mark.parametrize(
    "function", [brighten_by_mask, lambda x: torch.stack([x[:, i] for i in range(x.size(1))], 1)]
)
def test_mask_and_loop_over_a_rows_shape_are_exported(function):
    assert export_function(function) is not None


def mask_through_a_view(images):
    mask = torch.zeros_like(images, dtype=torch.bool)
    view = mask[:, :2]
    view |= images[:, :2] > 0.9
    return images.masked_fill(mask, 0)


def clamp_through_data(images):
    images = images * 2
    images.data = images.data.clamp(max=3)
    return images


@pytest.mark.parametrize("function", [mask_through_a_view, clamp_through_data])
def test_module_whose_write_the_tracer_loses_is_not_exported(function):
    with pytest.raises(ValueError, match="in place"):
        export_function(function)


@pytest.mark.parametrize(
    "is_true",
    [
        lambda mask: torch.is_nonzero(mask.any()),
        lambda mask: mask.nonzero().squeeze().dim() == 0,
        lambda mask: len(torch.squeeze(mask.nonzero()).shape) == 0,
    ],
)
def test_module_that_branches_on_a_mask_without_a_conversion_is_not_exported(is_true):
    with pytest.raises(ValueError, match="control flow"):
        export_function(lambda x: x * 8 if is_true(x.mean(1) < 0.1) else x)


def test_module_that_squeezes_a_fixed_shape_is_exported():
    assert export_function(lambda x: x[:, :, None].squeeze()) is not None


@pytest.mark.parametrize("is_view", [True, False])
def test_module_that_writes_through_the_out_keyword_is_not_exported(is_view):
    def scale_columns(images):
        images = images.clone()
        view = images[:, :2]
        torch.mul(view if is_view else images, 1, out=view if is_view else images)
        return images if is_view else view.repeat(1, 2)

    with pytest.raises(ValueError, match="in place"):
        export_function(scale_columns)


@pytest.mark.parametrize(
    "is_true",
    [
        lambda mask: torch.numel(mask.nonzero()) > 0,
        lambda mask: len((~mask).nonzero().unbind()) < 2,
        lambda mask: len((~mask).nonzero().split(1)) < 2,
        lambda mask: mask.nonzero().squeeze(0).dim() == 1,
        lambda mask: mask[mask].is_same_size(mask),
        lambda mask: torch.numel(mask) > 8,
    ],
)
def test_module_that_branches_on_any_python_value_from_a_tensor_is_not_exported(is_true):
    with pytest.raises(ValueError, match="control flow"):
        export_function(lambda x: x * 8 if is_true(x.mean(1) < 0.1) else x)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: torch.stack(x.unbind(1), 1),
        lambda x: x - x.max(1, keepdim=True).values,
        lambda x: brighten_by_mask(x).reshape(x.shape).to(x.dtype) * x.dim(),
    ],
)
def test_module_that_reads_only_fixed_properties_is_exported(function):
    assert export_function(function) is not None


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x * (1 + 7 * (x.data.mean() < 0.1)),
        lambda x: x * (1 + 7 * torch.tensor([(x.mean(1) < 0.1).any()])),
        lambda x: x * (1 + 7 * x.new_tensor([x.mean()])),
        lambda x: x * (1 + 7 * torch.as_tensor((x.mean(), x.max())).sum()),
    ],
)
def test_module_whose_trace_makes_an_input_constant_is_not_exported(function):
    with pytest.raises(ValueError, match="constant"):
        export_function(function)


def test_module_that_branches_on_a_varying_property_is_not_exported():
    with pytest.raises(ValueError, match="control flow"):
        export_function(lambda x: x * 8 if (x.mean(1) < 0.1).nonzero().nbytes else x)


def test_module_that_copies_a_constant_is_exported():
    assert export_function(lambda x: torch.as_tensor(x) * x.new_tensor([1, 2, 3, 4])) is not None
