"""Export a PyTorch module to ONNX."""

import contextlib
import io
import os
import sys
import threading
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch

from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.runtime.onnx_rewrites import rewrite_sigmoid_logarithms
from mirabel.learning.runtime.onnx_runtime import INPUT_NAME, OnnxGraph
from mirabel.learning.runtime.torch_aliases import has_aliased_write
from mirabel.learning.runtime.torch_assignments import AssignmentDetector
from mirabel.learning.runtime.torch_modules import SCRIPT_MODULE_TYPE, flatten_values, get_tensors
from mirabel.learning.runtime.torch_operators import inline_corrections, register_corrections

_ONNX_OPSET = 17
# Their results are traced, or are the same for all inputs.
_FIXED_QUERY_NAMES = {
    *("size", "shape", "dim", "ndim", "dtype", "device", "layout", "requires_grad", "grad_fn"),
    *("is_floating_point", "is_complex", "is_contiguous", "is_cuda", "is_nested", "is_sparse"),
}
_CONSTRUCTOR_NAMES = {"tensor", "as_tensor", "asarray", "new_tensor"}
_STDOUT_LOCK = threading.Lock()


@contextlib.contextmanager
def _discard_stdout() -> Iterator[None]:
    """PyTorch's C++ code prints the graph of a failed export, and no public setting stops that."""
    if (stdout := sys.__stdout__) is None:
        yield
        return
    with _STDOUT_LOCK, Path(os.devnull).open("wb") as null:
        saved_descriptor = os.dup(stdout.fileno())
        try:
            os.dup2(null.fileno(), stdout.fileno())
            yield
        finally:
            os.dup2(saved_descriptor, stdout.fileno())
            os.close(saved_descriptor)


def export_module(module: Any, inputs: FloatArray, row_count_max: int = 1024) -> OnnxGraph:
    """Return a graph in which every parameter and buffer of `module` is an input."""
    if not isinstance(module, SCRIPT_MODULE_TYPE):
        # A buffer that is not persistent would become a constant of the graph.
        for child in module.modules():
            for name, buffer in list(child.named_buffers(recurse=False)):
                child.register_buffer(name, buffer, persistent=True)
    output = io.BytesIO()
    detector = _ConversionDetector(module)
    with (
        register_corrections(_ONNX_OPSET),
        _discard_stdout(),
        warnings.catch_warnings(record=True) as conversions,
        detector,
    ):
        warnings.simplefilter("ignore")
        warnings.filterwarnings(
            "always", "Converting a tensor to|Using len|Iterating over a tensor"
        )
        torch.onnx.export(
            module,
            (torch.from_numpy(inputs),),
            output,
            input_names=[INPUT_NAME],
            dynamic_axes={INPUT_NAME: {0: "rows"}},
            opset_version=_ONNX_OPSET,
            export_params=False,
            keep_initializers_as_inputs=True,
            do_constant_folding=False,
            dynamo=False,
        )
    graph = OnnxGraph(inline_corrections(output.getvalue(), _ONNX_OPSET))
    rewrite_sigmoid_logarithms(graph.proto.graph)
    with AssignmentDetector(module) as assignments:
        if has_aliased_write(module, lambda: module(torch.tensor(inputs))):
            raise ValueError("the module writes to a tensor in place through a view")
    if assignments.has_unsupported_assignment:
        raise ValueError("the module broadcasts or accumulates in an assignment by mask or indices")
    if detector.has_untraced_copy:
        raise ValueError("the module's `.data`, or tensor from a list, is a constant in a trace")
    # A trace keeps one branch of each condition, and one count of each loop's iterations. That is
    # right for a check of a row's shape.
    if conversions or detector.has_conversion:
        calls = _list_calls(module, inputs.shape)
        if calls is None:
            raise ValueError("the module's control flow depends on the values of a tensor")
        if calls != _list_calls(module, (row_count_max, *inputs.shape[1:])):
            raise ValueError("the module's control flow depends on the number of rows")
    return graph


class _ConversionDetector(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Notices Python values that come from tensors. The tracer warns of only a few."""

    def __init__(self, module: Any) -> None:
        super().__init__()
        # A constant that comes from these is compared with each version's weights.
        self._weight_ids = set(map(id, get_tensors(module).values()))
        self.has_conversion = self.has_untraced_copy = False

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        name = getattr(function, "__name__", "")
        if name == "__get__":
            name = function.__self__.__name__  # of the property
        result = function(*arguments, **(keywords or {}))
        if torch.jit.is_tracing():
            operands = [*arguments, *(keywords or {}).values()]
            elements = flatten_values([item for item in operands if type(item) in (list, tuple)])
            is_copy = name in _CONSTRUCTOR_NAMES and any(map(torch.is_tensor, elements))
            is_copy |= name == "data" and id(arguments[0]) not in self._weight_ids
            self.has_untraced_copy |= is_copy
        is_conversion = not (
            result is None or torch.is_tensor(result) or name in _FIXED_QUERY_NAMES
        )
        # A `squeeze` turns sizes into a rank, which is a plain integer in a trace.
        if (is_conversion or name in ("squeeze", "squeeze_")) and torch.jit.is_tracing():
            self.has_conversion = True
        return result


class _CallRecorder(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.functions: list[Any] = []

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        self.functions.append(function)
        # A tensor that the module has not registered is still on the CPU.
        keywords = keywords or {}
        operands = flatten_values([*arguments, *keywords.values()])
        if len({item.is_meta for item in filter(torch.is_tensor, operands)}) > 1:
            with contextlib.suppress(RuntimeError, TypeError):
                meta_keywords = {name: _move_to_meta(value) for name, value in keywords.items()}
                return function(*_move_to_meta(arguments), **meta_keywords)
            # The call may need the values of a scalar, or of a mask in a sequence or in `keywords`.
            arguments = [
                item.to("meta") if torch.is_tensor(item) and item.ndim else item
                for item in arguments
            ]
        return function(*arguments, **keywords)


def _move_to_meta(value: Any) -> Any:
    if type(value) in (list, tuple):
        return type(value)(map(_move_to_meta, value))
    return value.to("meta") if torch.is_tensor(value) else value


def _list_calls(module: Any, input_shape: tuple[int, ...]) -> list[Any] | None:
    """Return the functions that a pass calls, or `None` if it needs the values of a tensor."""
    tensors = {name: tensor.to("meta") for name, tensor in get_tensors(module).items()}
    try:
        with torch.device("meta"), torch.no_grad(), _CallRecorder() as recorder:
            torch.func.functional_call(module, tensors, (torch.empty(input_shape),))
    except (RuntimeError, TypeError):
        return None
    return list(recorder.functions)
