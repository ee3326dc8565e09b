"""Capture a module with `torch.export`, and translate its pass on one row to ONNX.

The capture runs on tensors without values, so it fails for a module whose control flow reads them.
"""

import contextlib
import functools
import logging
import operator
import sys
import threading
import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np
import onnx
import torch
from torch.export.graph_signature import InputKind, OutputKind

from mirabel.learning.runtime.allowlist.registry import EXACT_OVERLOADS, TRANSLATIONS, Call, require
from mirabel.learning.runtime.onnx_builder import (
    BOOLEAN,
    FLOAT,
    INTEGER,
    GraphBuilder,
    Shape,
    UnsupportedModuleError,
    Value,
)
from mirabel.learning.runtime.torch_modules import flatten_values, get_tensors
from mirabel.learning.runtime.torch_rows import ErrorGuard

_DTYPES = {torch.float32: FLOAT, torch.int64: INTEGER, torch.bool: BOOLEAN}
_DROPOUTS = {item for name, item in vars(torch.nn.functional).items() if "dropout" in name}
_SYMBOLIC_TYPES = (torch.Tensor, torch.SymInt, torch.SymFloat, torch.SymBool)
_VALUE_DEPENDENCE = "its control flow or its shapes depend on the values of a tensor"
_EXPORT_LOCK = threading.Lock()  # `torch.export` changes global state


def export_graph(module: Any, perturbed_module: Any, input_shape: Shape) -> onnx.ModelProto:
    """Return a graph whose weights are inputs, or raise `UnsupportedModuleError`.

    The modules differ in their weights. If their captures differ too, then the module reads a
    weight in a way that `torch.export` keeps as a constant, which the next version would outdate.
    """
    inputs = torch.zeros(1, *input_shape)
    with report_export_errors():
        program, other = (capture_module(item, inputs) for item in (module, perturbed_module))
        require(
            _describe_program(program) == _describe_program(other),
            "it reads a weight through an alias, or through a value that it derived earlier",
        )
        return _translate_program(decompose_program(program), module, input_shape)


@contextlib.contextmanager
def report_export_errors() -> Iterator[None]:
    """Raise `UnsupportedModuleError` in place of PyTorch's errors, and discard its diagnostics."""
    logger = logging.getLogger("torch")
    with _EXPORT_LOCK, warnings.catch_warnings(action="ignore"):
        level = logger.level
        logger.setLevel(logging.CRITICAL)
        try:
            with _StderrFilter():
                yield
        except UnsupportedModuleError:
            raise
        except Exception as error:  # PyTorch's and the user's share no narrower base class
            raise UnsupportedModuleError(_explain_error(error)) from None
        finally:
            logger.setLevel(level)


def capture_module(module: Any, inputs: Any, dynamic_shapes: Any = None) -> Any:
    with _CaptureGuard():
        return torch.export.export(module, (inputs,), dynamic_shapes=dynamic_shapes, strict=False)


def decompose_program(program: Any) -> Any:
    """Remove in-place writes, and decompose what PyTorch can of the operators not on the list."""
    table = torch.export.default_decompositions()
    for overload in filter(table.__contains__, map(_get_overload, TRANSLATIONS)):
        del table[overload]
    program = program.run_decompositions(table)
    program.graph.eliminate_dead_code()
    return program


def get_overload_name(node: Any) -> str:
    return str(node.target).removeprefix("aten.").removesuffix(".default")


def get_features_node(program: Any) -> Any:
    """The other outputs are writes to the input or the weights, which no later pass sees."""
    outputs = zip(
        program.graph_signature.output_specs, [*program.graph.nodes][-1].args[0], strict=True
    )
    (node,) = (node for spec, node in outputs if spec.kind == OutputKind.USER_OUTPUT)
    return node


class _StderrFilter:
    """Discards what the entering thread writes. `redirect_stderr` would affect every thread."""

    def __enter__(self) -> None:
        self._stream = sys.stderr
        self._thread_id: int | None = threading.get_ident()
        sys.stderr = self

    def __exit__(self, *_exception: object) -> None:
        self._thread_id = None
        if sys.stderr is self:  # another thread may have replaced it
            sys.stderr = self._stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        return len(text) if threading.get_ident() == self._thread_id else self._stream.write(text)


class _CaptureGuard(ErrorGuard):
    def call_function(self, function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        if getattr(function, "__self__", None) is torch.Tensor.data:
            raise UnsupportedModuleError("it uses `.data`, which torch.export does not follow")
        if function in _DROPOUTS and not (keywords["training"] and keywords["p"]):
            return arguments[0]  # as PyTorch does; a capture would copy it, and lose a later write
        # It imports SymPy, 35 MB in each process of a box, which only an export needs.
        from torch.fx.experimental.symbolic_shapes import free_unbacked_symbols

        result = function(*arguments, **keywords)
        # A later test of such a value or size raises outside this guard.
        for value in flatten_values([result]):
            if isinstance(value, _SYMBOLIC_TYPES) and free_unbacked_symbols(value):
                raise UnsupportedModuleError(_VALUE_DEPENDENCE)
        return result


def _explain_error(error: Exception) -> str:
    summary = str(error).strip().partition("\n")[0][:160]
    if "Constraints violated" in summary:
        return "it needs the row count as a Python integer, as in len(x); x.shape[0] does not"
    if "DataDependent" in type(error).__name__:
        return _VALUE_DEPENDENCE
    return f"torch.export raised {type(error).__name__}: {summary}"


def _get_overload(name: str) -> Any:
    packet, _, overload = name.partition(".")
    return getattr(getattr(torch.ops.aten, packet), overload or "default")


def _describe_program(program: Any) -> tuple[str, list[bytes]]:
    names = program.graph_signature.inputs_to_lifted_tensor_constants.values()
    return str(program.graph), [
        program.constants[name].detach().numpy().tobytes() for name in names
    ]


def _translate_program(program: Any, module: Any, input_shape: Shape) -> onnx.ModelProto:
    graph = GraphBuilder(input_shape)
    results = dict(_translate_inputs(graph, program, module))
    get_scope = functools.cache(lambda stack: _create_scope(graph, stack))
    for node in program.graph.nodes:
        if node.op in ("placeholder", "output") or "_assert_tensor_metadata" in str(node.target):
            continue
        name = get_overload_name(node)
        require(node.op == "call_function", f"it has a subgraph, {name}")
        graph.scope = get_scope(tuple(node.meta.get("nn_module_stack", {}).items()))
        arguments, options = torch.fx.map_arg((node.args, node.kwargs), lambda n: results[n.name])
        try:
            results[node.name] = _translate_node(graph, node, arguments, options)
        except (UnsupportedModuleError, TypeError) as error:
            location = f" in {graph.scope.rpartition('/')[2]!r}" if graph.scope else ""
            raise UnsupportedModuleError(f"{name}{location}: {error}") from None
    features = graph.repeat_for_rows(graph.cast(results[get_features_node(program).name], FLOAT))
    if features.rank != 2:  # a module that ends in `squeeze()` drops the axis of a single row
        features = graph.reshape(features, (1, int(np.prod(features.shape))))
    return graph.build_model(features)


def _translate_inputs(graph: GraphBuilder, program: Any, module: Any) -> Iterator[tuple[str, Any]]:
    names = {id(tensor): name for name, tensor in get_tensors(module).items()}
    for spec in program.graph_signature.input_specs:
        if spec.kind == InputKind.USER_INPUT:
            yield spec.arg.name, graph.input
        elif spec.kind == InputKind.CONSTANT_TENSOR:
            yield spec.arg.name, program.constants[spec.target].detach()
        else:
            tensor = operator.attrgetter(spec.target)(module)  # a tied one has several targets
            dtype = tensor.detach().numpy().dtype
            yield spec.arg.name, graph.add_weight(names[id(tensor)], tuple(tensor.shape), dtype)


def _translate_node(graph: GraphBuilder, node: Any, arguments: Any, options: Any) -> Any:
    """Return a `Value`, a list of them, or a constant that depends on no input or weight."""
    if node.target is operator.getitem:
        require(arguments[1] < len(arguments[0]), "only the operator's first result is allowed")
        return operator.getitem(*arguments)
    name = get_overload_name(node)
    require(
        torch.Tag.nondeterministic_seeded not in node.target.tags or name in TRANSLATIONS,
        "it is random",
    )
    if not any(isinstance(item, Value) for item in flatten_values([*arguments, *options.values()])):
        constant = node.target(*arguments, **options)
        return constant.zero_() if "empty" in name else constant
    require(name in TRANSLATIONS, "it is not on the allowlist")
    expected = next(flatten_values([node.meta["val"]]))
    dtype = _DTYPES.get(expected.dtype)
    is_allowed = dtype is FLOAT or (dtype is not None and name in EXACT_OVERLOADS)
    if not is_allowed or dtype is None or not expected.numel():
        raise UnsupportedModuleError(f"its result is {expected.dtype} {list(expected.shape)}")
    function_name = node.meta.get("torch_fn", ("", ""))[1].rpartition(".")[2]
    call = Call(graph, tuple(expected.shape), dtype, function_name)
    result = TRANSLATIONS[name](call, *_convert_constants(arguments), **options)
    first = result[0] if isinstance(result, list) else result
    require((first.shape, first.dtype) == (call.shape, dtype), "its operands are not supported")
    return result


def _convert_constants(item: Any) -> Any:
    if isinstance(item, list | tuple):
        return list(map(_convert_constants, item))
    return item.numpy() if torch.is_tensor(item) else item


def _create_scope(graph: GraphBuilder, stack: tuple[tuple[str, tuple[str, Any]], ...]) -> str:
    """Name a call of a submodule, such as "/layer1/layer1.0/relu_1" for the second of that one."""
    scope = ""
    for _, (path, _) in stack:
        if path:
            parts = path.split(".")
            start = max((i for i, part in enumerate(parts) if not part.isdigit()), default=0)
            scope += "/" + ".".join(parts[start:])
    return graph.create_name(scope) if scope else ""
