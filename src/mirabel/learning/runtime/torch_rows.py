"""Run any module on each row of a batch as if that row were alone."""

import contextlib
import warnings
from collections.abc import Callable
from typing import Any

import torch
from torch._C import _functorch

BATCHED_ROW_COUNT_MAX = 256  # of a pass that `torch_batching` certifies

# `vmap` loops over the rows for an operator that has no batched form, which is as intended.
warnings.filterwarnings("ignore", "There is a performance drop because we have not yet implemented")


class ErrorGuard(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Raises, at its exit, the error of a PyTorch call that the module has caught.

    Reading a tensor's value raises under `vmap` and in a capture, but not for one real row. So the
    module's handler would compute other features.
    """

    error: Exception | None = None

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        try:
            return self.call_function(function, arguments, keywords or {})
        except Exception as error:
            self.error = error
            raise

    def __exit__(self, error_type: Any, *details: Any) -> None:
        super().__exit__(error_type, *details)
        try:
            if self.error is not None and error_type is None:
                raise self.error
        finally:
            self.error = None  # its traceback refers to this object, and to the activations

    def call_function(self, function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        return function(*arguments, **keywords)


def call_on_rows(module: Any, inputs: Any) -> Any:
    """Use `vmap`, or a loop if that raises, as it does for control flow that reads values."""
    if len(inputs) > 1:
        with contextlib.suppress(Exception):  # the loop raises a fault of the module again
            return call_with_vmap(module, inputs)
    return call_in_loop(module, inputs)


def call_with_vmap(module: Any, inputs: Any) -> Any:
    # The module may write to its input before it raises.
    with ErrorGuard():
        return torch.vmap(lambda row: _call_on_row(module, row))(inputs.clone()).flatten(0, 1)


def call_in_loop(module: Any, inputs: Any) -> Any:
    return torch.cat([_call_on_row(module, row.clone()) for row in inputs])


def is_under_vmap(tensor: Any) -> bool:
    return bool(_functorch.is_batchedtensor(tensor))


def get_batch(tensor: Any) -> Any:
    """Return the values of all rows, concatenated on the first axis, for a hook under `vmap`."""
    if not is_under_vmap(tensor):
        return tensor
    rows = _functorch.get_unwrapped(tensor).movedim(_functorch.maybe_get_bdim(tensor), 0)
    return rows.flatten(0, 1) if tensor.ndim > 1 else rows


def apply_to_batch(function: Callable[[Any], Any], tensor: Any) -> Any:
    """Apply a function that keeps the shape to the result of `get_batch`."""
    if not is_under_vmap(tensor):
        return function(tensor)
    rows = function(get_batch(tensor)).reshape(-1, *tensor.shape)
    return _functorch._add_batch_dim(rows, 0, _functorch.maybe_get_level(tensor))


def _call_on_row(module: Any, row: Any) -> Any:
    features = module(row[None])
    # A module that ends in `squeeze()` drops the axis of a single row.
    return features[None] if features.ndim == 1 else features
