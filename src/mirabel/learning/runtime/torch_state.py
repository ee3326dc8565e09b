"""Serve a module so that no pass reads what an earlier one wrote to its tensors or attributes."""

import array as typed_array
import logging
import threading
import types
from collections import deque
from collections.abc import Callable
from typing import Any

import google_crc32c
import numpy as np
import torch

from mirabel.learning.model.backbone import Array, FloatArray

_HOOK_TABLES = frozenset(name for name in vars(torch.nn.Module()) if "hook" in name)
# Other threads use these, so they are never reset.
_SHARED_TYPES = (type, types.ModuleType, types.FunctionType, logging.Logger)
_ARRAY_TYPES = (np.ndarray, bytearray, typed_array.array)


class GuardedModule:
    """Resets a module's attributes and containers before each call.

    A write to the memory of a tensor or an array cannot be undone, so after the first one each row
    gets a new module.
    """

    def __init__(
        self,
        module: Any,
        run_module: Callable[[Any, Array], FloatArray],
        run_new_module: Callable[[Array], FloatArray],
        has_state: bool,
    ) -> None:
        self._module, self._run_module, self._run_new_module = module, run_module, run_new_module
        self._has_state = has_state
        self._lock = threading.Lock()  # a pass may keep its own values in attributes
        self._containers, self._slots, self._arrays = _take_snapshot(module)
        self._checksums = list(map(_compute_checksum, self._arrays))

    def compute_features(self, inputs: Array) -> FloatArray:
        with self._lock:
            if not self._has_state:
                try:
                    features = self._run_module(self._call_module, inputs)
                finally:
                    self._has_state = list(map(_compute_checksum, self._arrays)) != self._checksums
                if not self._has_state:
                    return features
            return np.concatenate([self._run_new_module(row[None]) for row in inputs])

    def _call_module(self, inputs: Any) -> Any:
        for container, content in self._containers:
            if _list_ids(container) != _list_ids(content):
                container.clear()
                fill = container.update if isinstance(container, dict | set) else container.extend
                fill(content)
        for item, content in self._slots:
            if _list_ids(slots := _read_slots(item)) != _list_ids(content):
                for name in slots.keys() - content.keys():
                    object.__delattr__(item, name)
                for name, value in content.items():
                    object.__setattr__(item, name, value)
        return self._module(inputs)


def _take_snapshot(module: Any) -> tuple[list[tuple[Any, Any]], list[tuple[Any, Any]], list[Any]]:
    """Return the containers and the objects with slots, with shallow copies, and the arrays."""
    containers: list[tuple[Any, Any]] = []
    slots, arrays, pending, visited = [], [], [module], set()
    while pending:
        item = pending.pop()
        if id(item) in visited or isinstance(item, _SHARED_TYPES):
            continue
        visited.add(id(item))
        if (torch.is_tensor(item) and not item.is_meta) or isinstance(item, _ARRAY_TYPES):
            arrays.append(item)
            if isinstance(item, np.ndarray) and item.dtype == object:
                pending.extend(item.flat)
        elif isinstance(item, dict):
            containers.append((item, dict(item)))
            pending += [value for key, value in item.items() if key not in _HOOK_TABLES]
        elif isinstance(item, list | deque | set):
            containers.append((item, list(item)))
            pending += item
        elif isinstance(item, tuple):
            pending += item
        if hasattr(item, "__dict__"):
            pending.append(vars(item))
        if getattr(type(item), "__slots__", None):
            slots.append((item, content := _read_slots(item)))
            pending += content.values()
    return containers, slots, arrays


def _read_slots(item: object) -> dict[str, Any]:
    state = object.__getstate__(item)
    return state[1] if isinstance(state, tuple) else {}


def _list_ids(container: Any) -> list[int]:
    return [
        *map(id, container),
        *map(id, container.values() if isinstance(container, dict) else ()),
    ]


def _compute_checksum(array: Any) -> tuple[int, int]:
    """PyTorch's count of writes misses those through `.data` or NumPy, so the content counts."""
    write_count = 0
    if torch.is_tensor(array):
        write_count, array = array._version, array.detach()
        array = (array.int_repr() if array.is_quantized else array.to_dense()).contiguous()
        array = array.as_strided([array.numel()], [1]).view(torch.uint8).numpy()
    return write_count, google_crc32c.value(np.ascontiguousarray(array))
