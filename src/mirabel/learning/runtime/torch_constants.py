"""Find the values that a trace of a module keeps as constants, although weights determine them.

A trace follows only registered tensors. It misses a read through `.data`, and a plain attribute
that aliases a weight or was derived from one.
"""

import hashlib
from collections.abc import Callable
from typing import Any

import torch

from mirabel.learning.runtime.torch_modules import flatten_values, get_tensors, list_read_tensors


class _ReadRecorder(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Its dictionaries hold each tensor, so that no `id` is reused."""

    def __init__(self, module: Any) -> None:
        super().__init__()
        self._traced = {id(tensor): tensor for tensor in get_tensors(module).values()}
        self.detached: dict[int, Any] = {}  # the results of `.data`
        self.untraced_reads: dict[int, Any] = {}

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        output = function(*arguments, **(keywords or {}))
        results = {id(item): item for item in flatten_values([output]) if torch.is_tensor(item)}
        if results or output is None:  # an assignment to a slice returns `None`
            for item in list_read_tensors(function, arguments, keywords):
                if id(item) not in self._traced:
                    self.untraced_reads[id(item)] = item
        is_data = getattr(function, "__self__", None) is torch.Tensor.data
        (self.detached if is_data else self._traced).update(results)
        return output


def compute_constant_digests(module: Any, run_module: Callable[[], object]) -> list[bytes]:
    """`module` must be fresh. For most modules the list is empty."""
    with _ReadRecorder(module) as first:
        run_module()
    if not first.untraced_reads:
        return []
    # What TorchScript computes also looks untraced, but is a new tensor in each pass.
    with _ReadRecorder(module) as second:
        run_module()
    return [
        hashlib.sha256(tensor.detach().to_dense().cdouble().numpy().tobytes()).digest()
        for key, tensor in first.untraced_reads.items()
        if key in first.detached or key in second.untraced_reads
    ]
