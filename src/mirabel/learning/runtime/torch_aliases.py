"""Find in-place writes that an exported graph loses, whatever their effect on a probe.

The exporter turns such a write into a new value. Other views of the same memory keep the old one.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from mirabel.learning.runtime.torch_modules import flatten_values, get_tensors, list_read_tensors

# The exporter carries an assignment to a slice over to the tensor that was sliced.
_ASSIGNMENTS = ("__setitem__", "copy_")
# The arithmetic operators arrive under names such as `add_`.
_IN_PLACE_OPERATORS = ("__ior__", "__iand__", "__ixor__", "__ilshift__", "__irshift__")
_METADATA_WRITES = ("requires_grad_", "detach_", "squeeze_", "unsqueeze_", "t_", "transpose_")


class _WriteTracker(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self, module: Any) -> None:
        super().__init__()
        self._tensors = {id(tensor): tensor for tensor in get_tensors(module).values()}
        self._sliced_ids: dict[int, set[int]] = {}  # the tensors that each slice was taken from
        self.stale_ids: set[int] = set()
        self.has_stale_read = False

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        keywords, name = keywords or {}, getattr(function, "__name__", "")
        output = function(*arguments, **keywords)
        operands = list_read_tensors(function, arguments, keywords)
        results = list(filter(torch.is_tensor, flatten_values([output])))
        if results:
            self.has_stale_read |= not self.stale_ids.isdisjoint(map(id, operands))
        if function == torch.Tensor.data.__set__:  # the tracer keeps the tensor's old value
            self.stale_ids.add(id(arguments[0]))
        is_in_place = name in _IN_PLACE_OPERATORS or (name.endswith("_") and name[-2:] != "__")
        is_write = is_in_place or name in _ASSIGNMENTS or keywords.get("inplace")
        if operands and is_write and name not in _METADATA_WRITES:
            self._record_write(operands[0], name in _ASSIGNMENTS)
        for target in filter(torch.is_tensor, flatten_values([keywords.get("out")])):
            self._record_write(target, is_assignment=False)
        if name == "__getitem__":
            source_id = id(operands[0])
            self._sliced_ids[id(output)] = {source_id, *self._sliced_ids.get(source_id, ())}
        self._tensors |= {id(tensor): tensor for tensor in results}
        return output

    def _record_write(self, target: Any, is_assignment: bool) -> None:
        self.stale_ids |= {key for key, item in self._tensors.items() if _overlaps(item, target)}
        self.stale_ids.discard(id(target))
        if is_assignment:
            self.stale_ids -= self._sliced_ids.get(id(target), set())


def has_aliased_write(module: Any, run_module: Callable[[], Any]) -> bool:
    """Return whether a pass writes through one tensor and reads the result through another."""
    with torch.no_grad(), _WriteTracker(module) as tracker:
        output = run_module()
    return bool(tracker.has_stale_read or id(output) in tracker.stale_ids)


def _overlaps(first: Any, second: Any) -> bool:
    if first is second or not first.layout == second.layout == torch.strided:
        return False
    if first.untyped_storage().data_ptr() != second.untyped_storage().data_ptr():
        return False
    # NumPy has no bfloat16.
    views = (item.view(torch.int16) if item.itemsize == 2 else item for item in (first, second))
    return bool(np.shares_memory(*(view.detach().numpy() for view in views)))
