"""Identify a module's code by the PyTorch functions that it calls, and by their arguments.

A module that `torch.export` captures makes the same calls for every input. So one pass shows a
change of its code, also if that leaves the features of that pass unchanged. The calls that
TorchScript and extensions make to PyTorch's dispatcher count too, and so does any use of a tensor's
memory between those calls.
"""

import contextlib
import hashlib
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode, _disable_current_modes

from mirabel.learning.runtime.torch_modules import flatten_values, get_tensors


class Trace(NamedTuple):
    digest: bytes
    uses_memory: bool  # whether code outside PyTorch's operators got a pointer to a tensor's memory


def trace_module(module: Any, inputs: Any, reads_buffers: bool = False) -> Trace:
    """Weights count by name. Other tensors count by value, and with `reads_buffers` buffers do."""
    tensors = dict(module.named_parameters()) if reads_buffers else get_tensors(module)
    inputs = inputs.clone()  # memory that NumPy owns cannot be watched
    recorder, native_calls = _Recorder({**tensors, "": inputs}), _NativeCalls(inputs)
    # A module that raises for these values has no graph, and its calls until then identify it.
    with contextlib.suppress(Exception), torch.no_grad():
        with torch.jit.optimized_execution(False), native_calls, recorder:
            features = module(inputs)
        recorder.add_value(features)
    if uses_memory := native_calls.was_memory_used():
        recorder.add_value("memory")
    return Trace(recorder.hash.digest(), uses_memory)


class _NativeCalls(TorchDispatchMode):  # type: ignore[misc]
    """Repeats each call in Python, where `_Recorder` sees those that are not part of another.

    Between calls, the tensors of the pass are marked copy-on-write. PyTorch removes that mark when
    it gives out a writable pointer, so a missing mark shows an access that was not dispatched.
    """

    def __init__(self, inputs: Any) -> None:
        super().__init__()
        self._tensors: dict[int, Any] = {}  # by storage
        self._was_memory_used = False
        self._mark_tensor(inputs)

    def was_memory_used(self) -> bool:
        return self._was_memory_used or not all(map(_is_marked, self._tensors.values()))

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # or the first call imports the compiler, which takes seconds

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        with torch._C.DisableTorchFunction():
            operands = _index_by_storage([arguments, *(keywords or {}).values()])
            watched = [self._tensors[key] for key in operands.keys() & self._tensors.keys()]
            for tensor in watched:
                self._was_memory_used |= not _is_marked(tensor)
                tensor.untyped_storage().data_ptr()  # removes the mark, which `resize_` cannot
        try:
            result = function(*arguments, **(keywords or {}))
            with torch._C.DisableTorchFunction():
                results = _index_by_storage([result])
            watched += [tensor for key, tensor in results.items() if key not in operands]
            return result
        finally:
            for tensor in watched:
                self._mark_tensor(tensor)

    def _mark_tensor(self, tensor: Any) -> None:
        # It raises for memory that PyTorch did not allocate.
        with torch._C.DisableTorchFunction(), contextlib.suppress(RuntimeError):
            torch._lazy_clone(tensor)
            self._tensors[tensor.untyped_storage()._cdata] = tensor


def _is_marked(tensor: Any) -> bool:
    return bool(torch._C._is_cow_tensor(tensor))


def _index_by_storage(values: list[Any]) -> dict[int, Any]:
    return {
        value.untyped_storage()._cdata: value
        for value in flatten_values(values)
        if torch.is_tensor(value) and value.layout == torch.strided and value.numel()
    }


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
            with _disable_current_modes():  # reading a copy keeps the mark of `_NativeCalls`
                content = value.detach().to_dense().clone().contiguous().flatten().view(torch.uint8)
                self.add_value([value.dtype, value.shape, content.numpy()])
        elif isinstance(value, np.ndarray):
            self.add_value([value.dtype, value.shape])
            self.hash.update(value.tobytes())
        else:
            self.hash.update(f"{value!r},".encode())
