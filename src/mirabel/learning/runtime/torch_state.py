"""Serve a module so that no pass reads what an earlier one wrote to its buffers or attributes."""

import threading
import types
from collections import deque
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from mirabel.learning.model.backbone import Array, FloatArray

_DEPTH_MAX = 3  # of the containers and objects within an attribute
_MODULE_MEMBERS = frozenset(vars(torch.nn.Module()))

_Key = tuple[int, str]
_Snapshot = dict[_Key, tuple[Any, int]]


class GuardedModule:
    """Reuses one module until a pass writes to it, and from then on gives each row a new one.

    What passes on `probes` write is exempt. The caller has checked that no later pass reads that.
    """

    def __init__(
        self,
        module: Any,
        run_module: Callable[[Any, Array], FloatArray],
        run_new_module: Callable[[Array], FloatArray],
        probes: Array,
        has_state: bool,
    ) -> None:
        self._module, self._run_module, self._run_new_module = module, run_module, run_new_module
        self._has_state = has_state
        self._lock = threading.Lock()  # a pass may keep its own values in attributes
        run_module(module, probes[:1])  # fills its caches
        self._snapshot = _take_snapshot(module)
        run_module(module, probes[1:2])
        self._exempt_keys = self._find_changes()

    def compute_features(self, inputs: Array) -> FloatArray:
        with self._lock:
            return self._compute_features(inputs)

    def _compute_features(self, inputs: Array) -> FloatArray:
        if not self._has_state:
            try:
                features = self._run_module(self._module, inputs)
            finally:
                self._has_state = not self._find_changes() <= self._exempt_keys
            if not self._has_state:
                return features
        return np.concatenate([self._run_new_module(row[None]) for row in inputs])

    def _find_changes(self) -> set[_Key]:
        old, new = self._snapshot, _take_snapshot(self._module)
        return (old.keys() ^ new.keys()) | {
            key
            for key, (value, revision) in new.items()
            if key in old and (old[key][0] is not value or old[key][1] != revision)
        }


def _take_snapshot(module: Any) -> _Snapshot:
    return {
        (index, name): (value, _get_revision(value))
        for index, child in enumerate(module.modules())
        for members in (vars(child), child._buffers, child._parameters)
        for name, value in members.items()
        if name not in _MODULE_MEMBERS
    }


def _get_revision(value: Any, depth: int = _DEPTH_MAX) -> int:
    """Return a number that a write in place changes, also to what `value` contains."""
    if torch.is_tensor(value):
        return int(value._version ^ value.data_ptr())
    if isinstance(value, np.ndarray):
        return hash(value.tobytes())
    if isinstance(value, int | float | str):
        return hash(value)
    if not depth or callable(value) or isinstance(value, types.ModuleType):
        return 0
    if not isinstance(value, list | tuple | deque | set):
        value = (value if isinstance(value, dict) else getattr(value, "__dict__", {})).values()
    return hash(tuple((id(item), _get_revision(item, depth - 1)) for item in [*value]))
