"""Identify a module's code by the PyTorch functions that it calls, and by their arguments.

A module that `torch.export` captures makes the same calls for every input. So one pass shows a
change of its code, also if that leaves the features of that pass unchanged. The calls that
TorchScript and extensions make to PyTorch's dispatcher count too.
"""

import contextlib
import hashlib
from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from mirabel.learning.runtime.torch_modules import flatten_values, get_tensors


def compute_trace_digest(module: Any, inputs: Any, reads_buffers: bool = False) -> bytes:
    """Weights count by name. Other tensors count by value, and with `reads_buffers` buffers do."""
    tensors = dict(module.named_parameters()) if reads_buffers else get_tensors(module)
    recorder = _Recorder({**tensors, "": inputs})
    # A module that raises for these values has no graph, and its calls until then identify it.
    with contextlib.suppress(Exception), torch.no_grad():
        with torch.jit.optimized_execution(False), _NativeCalls(), recorder:
            features = module(inputs)
        recorder.add_value(features)
    return recorder.hash.digest()


class _NativeCalls(TorchDispatchMode):  # type: ignore[misc]
    """Repeats each call in Python, where `_Recorder` sees those that are not part of another."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # or the first call imports the compiler, which takes seconds

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        return function(*arguments, **(keywords or {}))


class _Recorder(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self, tensors: dict[str, Any]) -> None:
        super().__init__()
        self.hash = hashlib.sha256()
        # Holding each tensor keeps its `id` unique.
        self._names: dict[int, tuple[str | int, Any]] = {
            id(tensor): (name, tensor) for name, tensor in tensors.items()
        }

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        name = torch.overrides.resolve_name(function) or function.__name__
        self.add_value((name, arguments, sorted((keywords or {}).items())))
        result = function(*arguments, **(keywords or {}))
        if getattr(function, "namespace", "aten") != "aten":
            return result  # an export may keep an extension's result as a constant
        for tensor in filter(torch.is_tensor, flatten_values([result])):
            self._names.setdefault(id(tensor), (len(self._names), tensor))
        return result

    def add_value(self, value: Any) -> None:
        if isinstance(value, list | tuple):
            self.hash.update(b"[%d," % len(value))
            for item in value:
                self.add_value(item)
        elif id(value) in self._names:
            self.add_value(["tensor", self._names[id(value)][0]])
        elif torch.is_tensor(value):  # a constant
            content = value.detach().to_dense().contiguous().flatten().view(torch.uint8)
            self.add_value([value.dtype, value.shape, content.numpy()])
        elif isinstance(value, np.ndarray):
            self.add_value([value.dtype, value.shape])
            self.hash.update(value.tobytes())
        else:
            self.hash.update(f"{value!r},".encode())
