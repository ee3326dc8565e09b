"""Serve a module so that no pass reads what an earlier one wrote."""

import array as typed_array
import copy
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
from mirabel.learning.runtime.torch_globals import UNBOUND, find_variables, is_model_code

_HOOK_TABLES = frozenset(name for name in vars(torch.nn.Module()) if "hook" in name)
# Other threads use these, so they are never reset.
_SHARED_TYPES = (type, types.ModuleType, types.FunctionType, logging.Logger, threading.Condition)
_ARRAY_TYPES = (np.ndarray, bytearray, typed_array.array)
_DATA_TYPES = (dict, list, deque, set, tuple, types.SimpleNamespace, torch.Tensor, torch.nn.Module)
# Every variant's module has the same globals. Passes take turns only once one has written any.
_global_lock = threading.RLock()
_has_global_write = threading.Event()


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
        visited: set[int] = set()
        self._snapshot = _Snapshot([module], visited)
        with _global_lock:
            self._globals = _GlobalState(module, visited)

    def compute_features(self, inputs: Array) -> FloatArray:
        with self._lock:
            if not self._has_state:
                try:
                    features = self._run_module(self._call_module, inputs)
                finally:
                    self._has_state = bool(self._snapshot.list_written_arrays())
                if not self._has_state:
                    return features
            rows = [self._globals.run_pass(self._run_new_module, row[None]) for row in inputs]
            return np.concatenate(rows)

    def _call_module(self, inputs: Any) -> Any:
        return self._globals.run_pass(self._reset_and_call, inputs)

    def _reset_and_call(self, inputs: Any) -> Any:
        self._snapshot.reset_containers()
        return self._module(inputs)


class _GlobalState:
    """Undoes each pass's writes to globals, closures and class attributes."""

    def __init__(self, module: Any, visited: set[int]) -> None:
        self._values = [(variable, variable.read()) for variable in find_variables(module)]
        self._snapshot = _Snapshot(
            [value for _, value in self._values], visited, _is_library_object
        )
        self._copies = {
            id(array): array.detach().clone() if torch.is_tensor(array) else copy.copy(array)
            for array in self._snapshot.arrays
        }

    def run_pass(self, function: Callable[[Any], Any], inputs: Any) -> Any:
        if not _has_global_write.is_set():
            try:
                result = function(inputs)
            finally:
                if self._is_written():
                    _has_global_write.set()
                    with _global_lock:
                        self._reset()
            if not _has_global_write.is_set():  # else it may have read another thread's write
                return result
        with _global_lock:
            self._reset()
            try:
                result = function(inputs)
                return result.clone() if torch.is_tensor(result) else result  # may be a global
            finally:
                self._reset()

    def _is_written(self) -> bool:
        return (
            any(variable.read() is not value for variable, value in self._values)
            or self._snapshot.has_written_container()
            or bool(self._snapshot.list_written_arrays())
        )

    def _reset(self) -> None:
        for variable, value in self._values:
            if variable.read() is not value:
                variable.delete() if value is UNBOUND else variable.write(value)
        self._snapshot.reset_containers()
        for array in self._snapshot.list_written_arrays():
            content = self._copies[id(array)]
            if torch.is_tensor(array):
                array.data = content.clone()
            else:
                array[... if isinstance(array, np.ndarray) else slice(None)] = content
            self._snapshot.checksums[id(array)] = _compute_checksum(array)


class _Snapshot:
    """Shallow copies of the containers and slots that `roots` reach, and the arrays' checksums."""

    def __init__(
        self,
        roots: list[Any],
        visited: set[int],
        is_excluded: Callable[[Any], bool] = lambda _: False,
    ) -> None:
        """It skips the objects whose ids are in `visited`, and adds the others."""
        self._containers: list[tuple[Any, Any]] = []
        self._slots: list[tuple[Any, dict[str, Any]]] = []
        self.arrays: list[Any] = []
        pending = list(roots)
        while pending:
            item = pending.pop()
            if id(item) in visited or isinstance(item, _SHARED_TYPES) or is_excluded(item):
                continue
            visited.add(id(item))
            if (torch.is_tensor(item) and not item.is_meta) or isinstance(item, _ARRAY_TYPES):
                self.arrays.append(item)
                if isinstance(item, np.ndarray) and item.dtype == object:
                    pending.extend(item.flat)
            elif isinstance(item, dict):
                self._containers.append((item, dict(item)))
                pending += [value for key, value in item.items() if key not in _HOOK_TABLES]
            elif isinstance(item, list | deque | set):
                self._containers.append((item, list(item)))
                pending += item
            elif isinstance(item, tuple):
                pending += item
            if hasattr(item, "__dict__"):
                pending.append(vars(item))
            if getattr(type(item), "__slots__", None):
                self._slots.append((item, content := _read_slots(item)))
                pending += content.values()
        self.checksums = {id(array): _compute_checksum(array) for array in self.arrays}

    def list_written_arrays(self) -> list[Any]:
        return [x for x in self.arrays if _compute_checksum(x) != self.checksums[id(x)]]

    def has_written_container(self) -> bool:
        slots = [(_read_slots(item), content) for item, content in self._slots]
        return any(_list_ids(new) != _list_ids(old) for new, old in (*self._containers, *slots))

    def reset_containers(self) -> None:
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


def _is_library_object(item: Any) -> bool:
    """Other threads may use such an object, as they do a queue or an executor."""
    return not (isinstance(item, _DATA_TYPES + _ARRAY_TYPES) or is_model_code(type(item)))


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
