"""Operators that combine the values along an axis."""

import functools
import math
from collections.abc import Sequence
from typing import Any

from mirabel.learning.runtime.allowlist.elementwise import apply_operator
from mirabel.learning.runtime.allowlist.registry import Call, allow, require
from mirabel.learning.runtime.onnx_builder import (
    BOOLEAN,
    FLOAT,
    INTEGER,
    Value,
)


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
    centered = apply_operator("Sub", call, value, reduce_axes("ReduceMean", call, value, dim, True))
    total = reduce_axes("ReduceSumSquare", call, centered, dim, keepdim)
    divisor = max(count - (1 if correction is None else correction), 0)
    return apply_operator("Div", call, total, divisor)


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
