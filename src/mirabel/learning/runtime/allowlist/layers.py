"""Products, convolutions, pools and normalisations."""

import functools
import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from mirabel.learning.runtime.allowlist.elementwise import select_where
from mirabel.learning.runtime.allowlist.reductions import apply_softmax, reduce_axes
from mirabel.learning.runtime.allowlist.registry import Call, allow, require
from mirabel.learning.runtime.allowlist.shapes import permute
from mirabel.learning.runtime.onnx_builder import BOOLEAN, CONSTANT_PREFIX, FLOAT, Operand, Value


def _add_layer(
    call: Call, operator: str, operand: Operand, *weights: Operand, **attributes: Any
) -> Value:
    """Add an operator that treats each index of the first axis separately."""
    value = call.graph.cast(operand, FLOAT)
    if value.name.startswith(CONSTANT_PREFIX):  # INT8 rounds only the output of a node
        value = replace(value, name=call.graph.add_node("Identity", [value.name]))
    names = [call.graph.get_shared_name(weight) for weight in weights if weight is not None]
    name = call.graph.add_node(operator, [value.name, *names], **attributes)
    return replace(value, name=name, shape=call.shape)


def _list_sizes(sizes: Sequence[int] | int, count: int) -> list[int]:
    return list(map(int, np.broadcast_to(sizes, count)))


@allow("matmul mm bmm")
def _multiply_matrices(call: Call, first: Operand, second: Operand) -> Value:
    graph = call.graph
    left, right = graph.cast(first, FLOAT), graph.cast(second, FLOAT)
    has_vector = min(left.rank, right.rank) == 1
    left = left if left.rank > 1 else graph.reshape(left, (1, *left.shape), "Vector")
    right = right if right.rank > 1 else graph.reshape(right, (*right.shape, 1), "Vector")
    shape = (
        *np.broadcast_shapes(left.shape[:-2], right.shape[:-2]),
        left.shape[-2],
        right.shape[-1],
    )
    if right.rank == 2 and not right.has_rows:
        product = _add_layer(call._replace(shape=shape), "MatMul", left, right)
    else:
        product = graph.apply_broadcast("MatMul", [left, right], shape, FLOAT, core_rank=2)
    return graph.reshape(product, call.shape, "Vector") if has_vector else product


@allow("addmm")
def _add_product(call: Call, bias: Operand, left: Operand, right: Operand) -> Value:
    return call.graph.apply_elementwise("Add", bias, _multiply_matrices(call, left, right))


@allow("linear")
def _apply_linear(call: Call, value: Operand, weight: Operand, bias: Operand = None) -> Value:
    weight = call.graph.cast(weight, FLOAT)
    require(weight.rank == 2, "its weight is not a matrix")
    if len(call.shape) == 2 and bias is not None and len(bias.shape) == 1:
        return _add_layer(call, "Gemm", value, weight, bias, alpha=1.0, beta=1.0, transB=1)
    product = _multiply_matrices(call, value, permute(call, weight, [1, 0]))
    return product if bias is None else call.graph.apply_elementwise("Add", bias, product)


@allow("scaled_dot_product_attention")
def _apply_attention(
    call: Call,
    query: Operand,
    key: Operand,
    value: Operand,
    attn_mask: Operand = None,
    dropout_p: float = 0,
    is_causal: bool = False,
    scale: float | None = None,
) -> Value:
    require(not dropout_p and (scale is None or scale >= 0), "it has dropout or a negative scale")
    apply, key = call.graph.apply_elementwise, call.graph.cast(key, FLOAT)
    factor = math.sqrt(query.shape[-1] ** -0.5 if scale is None else scale)
    key = permute(call, key, [*range(key.rank - 2), -1, -2])
    scores = _multiply_matrices(call, apply("Mul", query, factor), apply("Mul", key, factor))
    if is_causal:
        scores = select_where(call, np.tri(*scores.shape[-2:], dtype=bool), scores, -math.inf)
    if attn_mask is not None:
        is_added = attn_mask.dtype == FLOAT
        offsets = attn_mask if is_added else select_where(call, attn_mask, 0, -math.inf)
        scores = apply("Add", scores, offsets)
    weights = apply_softmax("Softmax", call, scores, -1, False)
    if attn_mask is not None:  # PyTorch gives zeros, not NaN, for a query whose keys are all masked
        is_masked = apply("Equal", reduce_axes("ReduceMax", call, scores, -1, True), -math.inf)
        weights = select_where(call, replace(is_masked, dtype=BOOLEAN), 0, weights)
    return _multiply_matrices(call, weights, value)


@allow("convolution")
def _convolve(
    call: Call,
    value: Operand,
    weight: Operand,
    bias: Operand,
    stride: Sequence[int],
    padding: Sequence[int],
    dilation: Sequence[int],
    transposed: bool,
    output_padding: Sequence[int],
    groups: int,
) -> Value:
    count = len(weight.shape) - 2
    return _add_layer(
        call,
        "ConvTranspose" if transposed else "Conv",
        *(value, weight, bias),
        dilations=_list_sizes(dilation, count),
        group=groups,
        kernel_shape=list(weight.shape[2:]),
        pads=_list_sizes(padding, count) * 2,
        strides=_list_sizes(stride, count),
        output_padding=_list_sizes(output_padding, count) if transposed else None,
    )


def _pool(
    call: Call,
    operator: str,
    value: Value,
    kernel_size: Sequence[int],
    stride: Sequence[int],
    padding: Sequence[int] | int,
    **attributes: Any,
) -> Value:
    """`ceil_mode` becomes padding at the end, since runtimes differ on its last window."""
    sizes, strides, pads = (
        _list_sizes(item, 2) for item in (kernel_size, stride or kernel_size, padding)
    )
    covered = np.multiply(np.subtract(call.shape[-2:], 1), strides) + sizes
    end_pads = np.maximum(covered - value.shape[-2:] - pads, pads).tolist()
    require(end_pads == pads or not attributes.get("count_include_pad"), "it pads with ceil_mode")
    attributes |= {"kernel_shape": sizes, "strides": strides, "pads": pads + end_pads}
    if value.rank == 4:
        return _add_layer(call, operator, value, **attributes)
    planes = call.graph.reshape(value, (1, *value.shape), "Planes")
    return call.graph.reshape(
        _add_layer(call, operator, planes, **attributes), call.shape, "Planes"
    )


@allow("max_pool2d_with_indices")
def _pool_maximum(
    call: Call,
    value: Value,
    kernel_size: Sequence[int],
    stride: Sequence[int] = (),
    padding: Sequence[int] | int = 0,
    dilation: Sequence[int] | int = 1,
    ceil_mode: bool = False,
) -> list[Value]:
    require(np.max(dilation) == 1, "it is dilated")
    return [_pool(call, "MaxPool", value, kernel_size, stride, padding)]


@allow("avg_pool2d")
def _pool_mean(
    call: Call,
    value: Value,
    kernel_size: Sequence[int],
    stride: Sequence[int] = (),
    padding: Sequence[int] | int = 0,
    ceil_mode: bool = False,
    count_include_pad: bool = True,
) -> Value:
    counts_padding = int(count_include_pad and np.any(padding))
    return _pool(
        call, "AveragePool", value, kernel_size, stride, padding, count_include_pad=counts_padding
    )


def _pool_adaptively(operator: str, call: Call, value: Value, _size: Sequence[int]) -> Value:
    if value.rank == 4 and call.shape[2:] == (1, 1) and operator == "AveragePool":
        return _add_layer(call, "GlobalAveragePool", value)
    sizes, remainders = np.divmod(value.shape[-2:], call.shape[-2:])
    require(not remainders.any(), "its output size does not divide its input size")
    return _pool(call, operator, value, sizes.tolist(), (), 0)


allow("adaptive_avg_pool2d")(functools.partial(_pool_adaptively, "AveragePool"))
allow("adaptive_max_pool2d")(lambda *arguments: [_pool_adaptively("MaxPool", *arguments)])


@allow("upsample_bilinear2d.vec")
def _resize(call: Call, value: Value, _size: Any, align_corners: bool, factors: Any) -> Value:
    scaled = np.multiply(value.shape[2:], factors).tolist() if factors else call.shape[2:]
    require(tuple(scaled) == call.shape[2:], "its scale does not give whole sizes")
    graph = call.graph
    first_size = graph.add_node("Shape", [value.name], end=1)
    sizes = graph.add_node("Concat", [first_size, list(call.shape[1:])], "Sizes", axis=0)
    name = graph.add_node(
        "Resize",
        [value.name, "", "", sizes],
        mode="linear",
        coordinate_transformation_mode="align_corners" if align_corners else "half_pixel",
    )
    return replace(value, name=name, shape=call.shape)


def _fill_affine(weight: Operand, bias: Operand, shape: Any) -> tuple[Operand, Operand]:
    return np.ones(shape) if weight is None else weight, np.zeros(shape) if bias is None else bias


@allow("_native_batch_norm_legit_no_training")
def _normalize_channels(
    call: Call,
    value: Operand,
    weight: Operand,
    bias: Operand,
    running_mean: Operand,
    running_var: Operand,
    momentum: float,
    eps: float,
) -> list[Value]:
    weights = (*_fill_affine(weight, bias, call.shape[1]), running_mean, running_var)
    return [_add_layer(call, "BatchNormalization", value, *weights, epsilon=float(eps))]


@allow("native_layer_norm")
def _normalize_layer(
    call: Call, value: Operand, shape: Sequence[int], weight: Operand, bias: Operand, eps: float
) -> list[Value]:
    graph = call.graph
    weights = list(map(graph.get_shared_name, _fill_affine(weight, bias, shape)))

    def add_nodes(names: list[str], _axes: list[int]) -> str:
        inputs = [*names, *weights]
        return graph.add_node("LayerNormalization", inputs, axis=-len(shape), epsilon=float(eps))

    axes = range(-len(shape), 0)
    return [graph.apply_along([graph.cast(value, FLOAT)], axes, call.shape, add_nodes)]


@allow("group_norm")
def _normalize_groups(
    call: Call,
    value: Value,
    num_groups: int,
    weight: Operand = None,
    bias: Operand = None,
    eps: float = 1e-5,
    cudnn_enabled: bool = True,
) -> Value:
    graph, (count, channel_count, *positions) = call.graph, call.shape
    groups = graph.reshape(value, (count, num_groups, math.prod(call.shape[1:]) // num_groups))
    weights = _fill_affine(None, None, num_groups)
    value = _add_layer(call, "InstanceNormalization", groups, *weights, epsilon=float(eps))
    value, shape = graph.reshape(value, call.shape), (channel_count, *[1] * len(positions))
    for operator, operand in (("Mul", weight), ("Add", bias)):
        if operand is not None:
            operand = graph.reshape(graph.cast(operand, FLOAT), shape, "Unsqueeze")
            value = graph.apply_elementwise(operator, value, operand)
    return value


@allow("instance_norm")
def _normalize_instances(
    call: Call,
    value: Value,
    weight: Operand,
    bias: Operand,
    running_mean: Operand,
    running_var: Operand,
    use_input_stats: bool,
    momentum: float,
    eps: float,
    cudnn_enabled: bool,
) -> Value:
    require(use_input_stats, "it uses running statistics")
    weights = _fill_affine(weight, bias, call.shape[1])
    return _add_layer(call, "InstanceNormalization", value, *weights, epsilon=float(eps))
