"""The allowlist: each ATen operator that a graph may have, and its translation to ONNX.

A translation takes a `Call` and the operator's arguments. It names every argument that it accepts,
so an operator with any other is refused. PyTorch decomposes many further operators into these.
"""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, NamedTuple, TypeVar

import numpy as np

from mirabel.learning.runtime.onnx_builder import (
    BOOLEAN,
    FLOAT,
    INTEGER,
    GraphBuilder,
    Operand,
    Shape,
    UnsupportedModuleError,
    Value,
)


class Call(NamedTuple):
    graph: GraphBuilder
    shape: Shape  # of the first result, for one row
    dtype: np.dtype[Any]
    function_name: str  # of the PyTorch function that the module called


Translation = TypeVar("Translation", bound=Callable[..., Value | list[Value]])

TRANSLATIONS: dict[
    str, Callable[..., Value | list[Value]]
] = {}  # by overload, such as "add.Tensor"
EXACT_OVERLOADS: set[str] = set()  # their results may also be bool or int64


def allow(overloads: str, is_exact: bool = False) -> Callable[[Translation], Translation]:
    def register_translation(translation: Translation) -> Translation:
        TRANSLATIONS.update(dict.fromkeys(overloads.split(), translation))
        EXACT_OVERLOADS.update(overloads.split() if is_exact else ())
        return translation

    return register_translation


def require(condition: object, reason: str) -> None:
    if not condition:
        raise UnsupportedModuleError(reason)


# Elementwise operators


def _apply_operator(operator: str, call: Call, *operands: Operand, **attributes: Any) -> Value:
    return call.graph.apply_elementwise(operator, *operands, dtype=call.dtype, **attributes)


for _overloads, _operator in {
    **{name: name.title() for name in ("abs", "neg", "relu", "sqrt", "reciprocal", "exp", "log")},
    **{name: name.title() for name in ("sin", "cos", "atan", "tanh", "erf", "floor", "ceil")},
    "round": "Round",
    "sign": "Sign",
    "hardswish": "HardSwish",
    "minimum": "Min",
    "maximum": "Max",
    "mul.Tensor mul.Scalar": "Mul",
    "div.Tensor div.Scalar": "Div",
    "pow.Tensor_Scalar": "Pow",
}.items():
    allow(_overloads)(functools.partial(_apply_operator, _operator))
allow("hardsigmoid")(functools.partial(_apply_operator, "HardSigmoid", alpha=1 / 6))


def _apply_logic(operator: str, call: Call, *operands: Operand) -> Value:
    require(call.dtype == BOOLEAN, "its operands are integers")
    return _apply_operator(operator, call, *operands)


for _name in ("and", "or", "xor"):
    allow(f"logical_{_name} bitwise_{_name}.Tensor", is_exact=True)(
        functools.partial(_apply_logic, _name.title())
    )
allow("logical_not bitwise_not", is_exact=True)(functools.partial(_apply_logic, "Not"))


def _compare(operator: str, call: Call, left: Operand, right: Operand) -> Value:
    dtypes = [
        item.dtype if isinstance(item, Value) else np.asarray(item).dtype for item in (left, right)
    ]
    is_float = any(dtype.kind == "f" for dtype in dtypes)
    # PyTorch compares in the type of any constant that is not a Python number.
    require(
        all(
            isinstance(item, int | float) or dtype in (FLOAT, INTEGER, BOOLEAN)
            for item, dtype in zip((left, right), dtypes, strict=True)
        ),
        f"it compares {dtypes[0]} with {dtypes[1]}",
    )
    value = call.graph.apply_elementwise(
        operator, left, right, dtype=FLOAT if is_float else INTEGER
    )
    return replace(value, dtype=BOOLEAN)


for _name, _operator in {
    "eq": "Equal",
    "lt": "Less",
    "gt": "Greater",
    "le": "LessOrEqual",
    "ge": "GreaterOrEqual",
}.items():
    allow(f"{_name}.Tensor {_name}.Scalar", is_exact=True)(functools.partial(_compare, _operator))


@allow("ne.Tensor ne.Scalar", is_exact=True)
def _compare_unequal(call: Call, left: Operand, right: Operand) -> Value:
    return _apply_operator("Not", call, _compare("Equal", call, left, right))


def _add(operator: str, call: Call, left: Operand, right: Operand, alpha: float = 1) -> Value:
    right = right if alpha == 1 else _apply_operator("Mul", call, right, alpha)
    return _apply_operator(operator, call, left, right)


allow("add.Tensor add.Scalar")(functools.partial(_add, "Add"))
allow("sub.Tensor sub.Scalar")(functools.partial(_add, "Sub"))


@allow("where.self")
def select_where(call: Call, condition: Operand, first: Operand, second: Operand) -> Value:
    graph = call.graph
    values = [graph.cast(condition, BOOLEAN), graph.cast(first, FLOAT), graph.cast(second, FLOAT)]
    shape = np.broadcast_shapes(*(value.shape for value in values))
    return graph.apply_broadcast("Where", values, shape, FLOAT)


@allow("clamp", is_exact=True)
def _clamp(call: Call, value: Value, min: float | None = None, max: float | None = None) -> Value:
    value = call.graph.cast(value, call.dtype)
    limits = (-math.inf, math.inf) if call.dtype == FLOAT else (-(2**63), 2**63 - 1)
    bounds = np.array(
        [limits[0] if min is None else min, limits[1] if max is None else max], object
    )
    return replace(
        value, name=call.graph.add_node("Clip", [value.name, *bounds.astype(call.dtype)])
    )


@allow("clamp.Tensor")
def _clamp_to_tensors(call: Call, value: Value, min: Operand = None, max: Operand = None) -> Value:
    value = value if min is None else _apply_operator("Max", call, value, min)
    return value if max is None else _apply_operator("Min", call, value, max)


@allow("hardtanh")
def _apply_hardtanh(call: Call, value: Value, min_val: float = -1, max_val: float = 1) -> Value:
    return _clamp(call, value, min_val, max_val)


@allow("leaky_relu")
def _apply_leaky_relu(call: Call, value: Value, negative_slope: float = 0.01) -> Value:
    return _apply_operator("LeakyRelu", call, value, alpha=float(negative_slope))


@allow("rsqrt")
def _apply_rsqrt(call: Call, value: Value) -> Value:
    return _apply_operator("Div", call, 1, _apply_operator("Sqrt", call, value))


@allow("sigmoid")
def _apply_sigmoid(call: Call, value: Value) -> Value:
    """The runtime's `Sigmoid` has an absolute error of 1e-7, which is all of its value at -16."""
    apply = call.graph.apply_elementwise
    exponential = apply("Exp", apply("Neg", value, label="Negated"), label="Exponential")
    return apply("Reciprocal", apply("Add", exponential, 1, label="Divisor"), label="Sigmoid")


@allow("silu")
def _apply_silu(call: Call, value: Value) -> Value:
    return _apply_operator("Mul", call, value, _apply_operator("Sigmoid", call, value))


@allow("gelu")
def _apply_gelu(call: Call, value: Value, approximate: str = "none") -> Value:
    """The runtime fuses these nodes into one."""
    apply = call.graph.apply_elementwise
    if approximate == "none":
        gate = apply("Add", apply("Erf", apply("Div", value, math.sqrt(2))), 1)
        return apply("Mul", apply("Mul", value, gate), 0.5)
    cube = apply("Mul", value, apply("Mul", value, value))
    inner = apply("Mul", math.sqrt(2 / math.pi), apply("Add", value, apply("Mul", 0.044715, cube)))
    return apply("Mul", 0.5, apply("Mul", value, apply("Add", 1, apply("Tanh", inner))))


@allow("expm1")
def _apply_expm1(call: Call, value: Value) -> Value:
    """`exp(x) - 1` would cancel near zero."""
    apply = call.graph.apply_elementwise
    return apply(
        "Mul", apply("Tanh", apply("Mul", value, 0.5)), apply("Add", apply("Exp", value), 1)
    )


@allow("elu")
def _apply_elu(
    call: Call, value: Value, alpha: float = 1, scale: float = 1, input_scale: float = 1
) -> Value:
    apply = call.graph.apply_elementwise
    negative = apply("Mul", _apply_expm1(call, apply("Mul", value, input_scale)), alpha)
    return apply(
        "Mul", select_where(call, _compare("Greater", call, value, 0), value, negative), scale
    )


@allow("log1p")
def _apply_log1p(call: Call, value: Value) -> Value:
    """Kahan's correction of `log(1 + x)`, for the digits of `x` that the sum loses."""
    apply = call.graph.apply_elementwise
    total = apply("Add", value, 1)
    logarithm, kept = apply("Log", total), apply("Sub", total, 1)
    corrected = apply("Mul", logarithm, apply("Div", value, kept))
    small = select_where(call, _compare("Equal", call, kept, 0), value, corrected)
    return select_where(call, _compare("Greater", call, value, 1), logarithm, small)


# Copies and changes of shape


@allow("clone alias detach lift_fresh_copy _to_copy", is_exact=True)
def _copy(call: Call, value: Value, **_options: Any) -> Value:
    """`call.dtype` is the only option that changes values."""
    return call.graph.cast(value, call.dtype)


@allow("full_like", is_exact=True)
def _fill(call: Call, _value: Value, fill_value: float, **_options: Any) -> Value:
    return call.graph.cast(np.full(call.shape, fill_value), call.dtype)


@allow("view _unsafe_view", is_exact=True)
def _view(call: Call, value: Value, _size: Shape) -> Value:
    is_flatten = call.function_name == "flatten" and len(call.shape) == 2
    if is_flatten and value.rank == 2:
        return value
    for _ in range(2 if call.function_name == "unflatten" else 0):
        call.graph.create_name(f"{call.graph.scope}/Reshape")  # as release 0.4.0 counts them
    return call.graph.reshape(value, call.shape, "Flatten" if is_flatten else "")


@allow("unsqueeze squeeze.dim squeeze.dims", is_exact=True)
def _change_rank(call: Call, value: Value, _dim: Any) -> Value:
    if value.shape == call.shape:
        return value
    label = "Unsqueeze" if len(call.shape) > value.rank else "Squeeze"
    return call.graph.reshape(value, call.shape, label)


@allow("expand", is_exact=True)
def _expand(call: Call, value: Value, _size: Shape, implicit: bool = False) -> Value:
    if value.shape == call.shape:
        return value
    if value.rank < len(call.shape):
        shape = (1,) * (len(call.shape) - value.rank) + value.shape
        value = call.graph.reshape(value, shape, "Unsqueeze")
    return _tile(call, value, np.floor_divide(call.shape, value.shape).tolist(), "Expand")


@allow("copy", is_exact=True)
def _assign(call: Call, _target: Operand, source: Operand, non_blocking: bool = False) -> Value:
    return _expand(call, call.graph.cast(source, call.dtype), call.shape)


@allow("repeat", is_exact=True)
def _tile(call: Call, value: Value, repeats: Sequence[int], operator: str = "Tile") -> Value:
    require(len(repeats) == value.rank, "it adds axes")

    def add_nodes(names: list[str], axes: list[int]) -> str:
        counts = [1] * (axes[-1] + 1 - value.rank) + list(repeats)
        return call.graph.add_node(operator, [*names, counts])

    axes = [0, -1] if repeats[0] > 1 or value.rank == 1 else [-1]
    return call.graph.apply_along([value], axes, call.shape, add_nodes)


@allow("permute", is_exact=True)
def permute(call: Call, value: Value, dims: Sequence[int]) -> Value:
    order = [axis % value.rank for axis in dims]
    if order == sorted(order):
        return value
    return call.graph.apply_along(
        [value],
        order if order[0] else order[1:],
        tuple(value.shape[axis] for axis in order),
        lambda names, axes: call.graph.add_node(
            "Transpose", names, perm=[*range(min(axes)), *axes]
        ),
    )


def _gather(
    call: Call, value: Value, axis: int, indices: Operand, shape: Shape, label: str = ""
) -> Value:
    name = call.graph.get_shared_name(indices, INTEGER)
    return call.graph.apply_along(
        [value],
        [axis],
        shape,
        lambda names, axes: call.graph.add_node("Gather", [*names, name], label, axis=axes[0]),
    )


@allow("select.int index_select", is_exact=True)
def _select(call: Call, value: Operand, dim: int, index: Operand) -> Value:
    require(getattr(index, "shape", None) != (), "its index is a scalar tensor")
    return _gather(call, call.graph.cast(value, call.dtype), dim, index, call.shape)


@allow("unbind.int", is_exact=True)
def _unbind(call: Call, value: Value, dim: int = 0) -> list[Value]:
    return [
        _gather(call, value, dim, index, call.shape, "Squeeze") for index in range(value.shape[dim])
    ]


@allow("index.Tensor _unsafe_index.Tensor", is_exact=True)
def _index(call: Call, value: Operand, indices: Sequence[Operand]) -> Value:
    axes = [axis for axis, index in enumerate(indices) if index is not None]
    require(len(axes) == 1, "it has several index tensors")
    index = indices[axes[0]]
    require(index.dtype == INTEGER, "its index is not int64")
    return _gather(call, call.graph.cast(value, call.dtype), axes[0], index, call.shape)


@allow("flip", is_exact=True)
def _flip(call: Call, value: Value, dims: Sequence[int]) -> Value:
    for axis in dims:
        value = _gather(call, value, axis, np.arange(value.shape[axis])[::-1], value.shape)
    return value


@allow("slice.Tensor", is_exact=True)
def _slice(
    call: Call,
    value: Value,
    dim: int = 0,
    start: int | None = None,
    end: int | None = None,
    step: int = 1,
    label: str = "",
) -> Value:
    indices, shape = range(value.shape[dim])[start:end:step], list(value.shape)
    if len(indices) == shape[dim]:
        return value
    shape[dim] = len(indices)
    return call.graph.apply_along(
        [value],
        [dim],
        tuple(shape),
        lambda names, axes: call.graph.add_node(
            "Slice", [*names, [indices.start], [indices.stop], axes, [step]], label
        ),
    )


@allow("split_with_sizes", is_exact=True)
def _split(call: Call, value: Value, split_sizes: Sequence[int], dim: int = 0) -> list[Value]:
    require(all(split_sizes), "a part is empty")
    ends = np.cumsum(split_sizes).tolist()
    label = "Slice" if call.function_name == "chunk" else "Split"
    return [
        _slice(call, value, dim, *pair, label=label) for pair in zip([0, *ends], ends, strict=False)
    ]


@allow("cat", is_exact=True)
def _concatenate(call: Call, tensors: Sequence[Operand], dim: int = 0) -> Value:
    return call.graph.apply_along(
        [call.graph.cast(tensor, call.dtype) for tensor in tensors if all(tensor.shape)],
        [dim],
        call.shape,
        lambda names, axes: call.graph.add_node("Concat", names, axis=axes[0]),
    )


@allow("slice_scatter", is_exact=True)
def _assign_slice(
    call: Call,
    target: Operand,
    source: Operand,
    dim: int = 0,
    start: int | None = None,
    end: int | None = None,
    step: int = 1,
) -> Value:
    require(step == 1, f"its step is {step}")
    target, indices = call.graph.cast(target, call.dtype), range(call.shape[dim])[start:end]
    before, after = (
        _slice(call, target, dim, 0, indices.start),
        _slice(call, target, dim, indices.stop),
    )
    return _concatenate(call, [before, source, after], dim)


@allow("constant_pad_nd")
def _pad(call: Call, tensor: Value, pad: Sequence[int], value: float = 0) -> Value:
    require(min(pad) >= 0, "its padding is negative")

    def add_nodes(names: list[str], axes: list[int]) -> str:
        sizes = np.zeros((2, axes[0] + 1), INTEGER)
        sizes[:, axes] = np.reshape(pad, (-1, 2)).T
        return call.graph.add_node("Pad", [*names, sizes.ravel(), FLOAT.type(value)])

    axes = [-1 - index for index in range(len(pad) // 2)]
    return call.graph.apply_along([tensor], axes, call.shape, add_nodes)


@allow("upsample_nearest2d.vec")
def _repeat_pixels(call: Call, value: Value, _size: Any, scale_factors: Any) -> Value:
    factors = np.divide(call.shape[2:], value.shape[2:])
    is_whole = not (factors % 1).any() and list(scale_factors or factors) == list(factors)
    require(is_whole, "its scale is not a whole number")
    for axis, factor in zip((2, 3), factors, strict=True):
        shape = (*call.shape[: axis + 1], *value.shape[axis + 1 :])
        value = _gather(call, value, axis, np.arange(call.shape[axis]) // factor, shape)
    return value


# Reductions


def reduce_axes(
    operator: str,
    call: Call,
    value: Value,
    dim: Sequence[int] | int | None = None,
    keepdim: bool = False,
    dtype: Any = None,  # the same as `call.dtype`
) -> Value:
    axes = [dim] if isinstance(dim, int) else dim or range(value.rank)
    indices = {axis % max(value.rank, 1) for axis in axes}
    sizes = [(1 if index in indices else size, index) for index, size in enumerate(value.shape)]

    def add_nodes(names: list[str], axes: list[int]) -> str:
        if operator == "ReduceSum":
            return call.graph.add_node(operator, [*names, axes], keepdims=keepdim)
        return call.graph.add_node(operator, names, axes=axes, keepdims=keepdim)

    shape = tuple(size for size, index in sizes if keepdim or index not in indices)
    return call.graph.apply_along([call.graph.cast(value, call.dtype)], axes, shape, add_nodes)


allow("sum.dim_IntList", is_exact=True)(functools.partial(reduce_axes, "ReduceSum"))
allow("mean mean.dim")(functools.partial(reduce_axes, "ReduceMean"))
allow("amax max")(functools.partial(reduce_axes, "ReduceMax"))
allow("amin min")(functools.partial(reduce_axes, "ReduceMin"))
# The second result, the indices, is not translated.
allow("max.dim")(lambda *arguments, **options: [reduce_axes("ReduceMax", *arguments, **options)])
allow("min.dim")(lambda *arguments, **options: [reduce_axes("ReduceMin", *arguments, **options)])


@allow("any any.dim any.dims", is_exact=True)
def _reduce_any(call: Call, value: Value, dim: Any = None, keepdim: bool = False) -> Value:
    require(dim != [], "its list of axes is empty")
    flags = call.graph.cast(value, BOOLEAN)
    maximum = reduce_axes("ReduceMax", call._replace(dtype=FLOAT), flags, dim, keepdim)
    return call.graph.cast(maximum, BOOLEAN)


@allow("var.correction")
def _compute_variance(
    call: Call, value: Value, dim: Any = None, correction: Any = None, keepdim: bool = False
) -> Value:
    count = math.prod(value.shape) // math.prod(call.shape)
    centered = _apply_operator(
        "Sub", call, value, reduce_axes("ReduceMean", call, value, dim, True)
    )
    total = reduce_axes("ReduceSumSquare", call, centered, dim, keepdim)
    divisor = max(count - (1 if correction is None else correction), 0)
    return _apply_operator("Div", call, total, divisor)


@allow("linalg_vector_norm")
def _compute_norm(
    call: Call, value: Value, ord: float = 2, *arguments: Any, **options: Any
) -> Value:
    require(ord in (1, 2), f"its order is {ord}")
    return reduce_axes(f"ReduceL{int(ord)}", call, value, *arguments, **options)


def apply_softmax(operator: str, call: Call, value: Value, dim: int, _to_float: bool) -> Value:
    return call.graph.apply_along(
        [value],
        [dim],
        value.shape,
        lambda names, axes: call.graph.add_node(operator, names, axis=axes[0]),
    )


allow("_softmax")(functools.partial(apply_softmax, "Softmax"))
allow("_log_softmax")(functools.partial(apply_softmax, "LogSoftmax"))


@allow("cumsum")
def _accumulate(call: Call, value: Value, dim: int, dtype: Any = None) -> Value:
    return call.graph.apply_along(
        [call.graph.cast(value, FLOAT)],
        [dim],
        call.shape,
        lambda names, axes: call.graph.add_node("CumSum", [*names, INTEGER.type(axes[0])]),
    )
