"""Copies, changes of shape and indexing."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from mirabel.learning.runtime.allowlist.registry import Call, allow, require
from mirabel.learning.runtime.onnx_builder import (
    FLOAT,
    INTEGER,
    Operand,
    Shape,
    Value,
)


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
