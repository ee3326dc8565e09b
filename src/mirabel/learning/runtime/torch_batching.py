"""Certify that PyTorch's own batched pass of a module keeps the rows apart.

The module is captured with a symbolic row count. Each tensor that depends on the input must then
have one axis of the size `outer * rows * inner`, along which no operator may act.
"""

import math
import operator
from typing import Any, NamedTuple

import torch

from mirabel.learning.runtime.allowlist.registry import require
from mirabel.learning.runtime.onnx_builder import Shape, UnsupportedModuleError
from mirabel.learning.runtime.torch_export import (
    capture_module,
    decompose_program,
    get_features_node,
    get_overload_name,
    report_export_errors,
)
from mirabel.learning.runtime.torch_modules import flatten_values
from mirabel.learning.runtime.torch_rows import BATCHED_ROW_COUNT_MAX

_CAPTURED_ROW_COUNT = 5
_RESHAPES = {"view", "_unsafe_view", "unsqueeze", "squeeze"}
_BROADCASTS = {"expand", "repeat", "full"}
# Along the row axis, these would remove it or change its size.
_SIZE_CHANGING = {
    *("sum", "mean", "amax", "amin", "max", "min", "var", "any", "linalg_vector_norm"),
    *("linear", "matmul", "mm", "bmm", "addmm", "native_layer_norm", "cat", "unbind"),
    *("select", "split_with_sizes"),
}
_COPIES = {"clone", "alias", "detach", "_to_copy", "copy", "full_like", "permute"}
_ACTIVATIONS = {"hardswish", "hardsigmoid", "hardtanh", "leaky_relu", "gelu", "silu", "elu"}
# Only the first operand of these may have rows.
_INDEXING = {"index", "_unsafe_index", "index_select"}
# The same, and only on its first axis.
_LAYERS = {
    *("convolution", "_native_batch_norm_legit_no_training", "group_norm", "instance_norm"),
    *("max_pool2d_with_indices", "avg_pool2d", "adaptive_avg_pool2d", "_adaptive_avg_pool2d"),
    *("adaptive_max_pool2d", "upsample_bilinear2d", "upsample_nearest2d"),
}
# The index of the argument that names the axes along which these act.
_AXIS_ARGUMENTS = {
    **dict.fromkeys(("_softmax", "_log_softmax", "cumsum", "flip", "slice"), 1),
    "slice_scatter": 2,
}


class _Layout(NamedTuple):
    axis: int
    outer: int
    inner: int


def find_batching_refusal(module: Any, input_shape: Shape) -> str:
    """Return why that may not hold for up to `BATCHED_ROW_COUNT_MAX` rows, or an empty string."""
    try:
        _certify_batching(module, input_shape)
    except UnsupportedModuleError as error:
        return str(error)
    return ""


def _certify_batching(module: Any, input_shape: Shape) -> None:
    shapes = ({0: torch.export.Dim("rows", max=BATCHED_ROW_COUNT_MAX)},)
    with report_export_errors():
        inputs = torch.zeros(_CAPTURED_ROW_COUNT, *input_shape)
        program = decompose_program(capture_module(module, inputs, shapes))
        layouts: dict[Any, _Layout] = {}
        for node in program.graph.nodes:
            if node.name in program.graph_signature.user_inputs:
                layouts[node] = _Layout(0, 1, 1)
            elif node.op == "call_function":
                try:
                    _track_node(node, layouts)
                except UnsupportedModuleError as error:
                    raise UnsupportedModuleError(f"{get_overload_name(node)}: {error}") from None
        is_first = layouts.get(get_features_node(program)) == (0, 1, 1)
        require(is_first, "the first axis of its output is not the row axis")


def _track_node(node: Any, layouts: dict[Any, _Layout]) -> None:
    name = get_overload_name(node).partition(".")[0]
    result = next(flatten_values([node.meta.get("val")]))
    sources = [item for item in node.all_input_nodes if item in layouts]
    has_size = any(isinstance(item.meta.get("val"), torch.SymInt) for item in node.all_input_nodes)
    if not torch.is_tensor(result):
        is_query = name in ("sym_size", "sym_numel", "_assert_tensor_metadata")
        require(not sources or is_query, "it reads the values of a tensor")
        require(result is None or isinstance(result, int | torch.SymInt), "it reads the row count")
        return
    if not (sources or has_size):
        return
    require(not has_size or name in _RESHAPES | _BROADCASTS, "it reads the row count")
    require(name != "full" or not isinstance(node.args[1], torch.fx.Node), "it reads the row count")
    axis, factor = _find_row_axis(result)
    if not sources:  # equal in every row
        require(factor == 1, "its size is a multiple of the row count")
        layouts[node] = _Layout(axis, 1, 1)
        return
    source_axis, outer, inner = layouts[sources[0]]
    if name in _RESHAPES:
        preceding_count = outer * math.prod(sources[0].meta["val"].shape[:source_axis])
        outer, remainder = divmod(preceding_count, math.prod(result.shape[:axis]))
        require(not remainder and not factor % outer, "it divides the row axis")
    else:
        require(factor == outer * inner, "it acts along the row axis")
        for source in sources:
            require(layouts[source].outer == outer, "its operands order their rows differently")
            require(
                not _acts_along(node, name, source, layouts[source].axis),
                "it acts along the row axis",
            )
    layouts[node] = _Layout(axis, outer, factor // outer)


def _find_row_axis(tensor: Any) -> tuple[int, int]:
    """Return its index, and its size divided by the row count."""
    sizes = {
        axis: size.node.expr
        for axis, size in enumerate(tensor.shape)
        if isinstance(size, torch.SymInt) and not size.node.expr.is_number
    }
    require(len(sizes) == 1, f"its result has {len(sizes)} row axes")
    ((axis, size),) = sizes.items()
    factor, symbol = size.as_coeff_Mul()
    require(symbol.is_Symbol and symbol.name.startswith("s"), "it changes the row count")
    return axis, int(factor)


def _acts_along(node: Any, name: str, source: Any, axis: int) -> bool:
    """`source` is an operand with rows on `axis`. The result is known to have one row axis."""
    if (
        node.target is operator.getitem
        or name in _SIZE_CHANGING | _COPIES | _ACTIVATIONS | _BROADCASTS
    ):
        return False
    rank = source.meta["val"].ndim
    is_other_operand = source in flatten_values(node.args[1:])
    if name in _INDEXING:
        return is_other_operand
    if name in _LAYERS:
        return is_other_operand or axis > 0 or rank < 3 - ("batch_norm" in name)
    if name in _AXIS_ARGUMENTS:
        axes = node.args[_AXIS_ARGUMENTS[name] :][:1] or [0]
        is_whole = name == "slice" and tuple(node.args[2:]) == (0, 2**63 - 1)
        return not is_whole and axis in [item % rank for item in flatten_values(axes)]
    if name == "constant_pad_nd":
        return bool(rank - axis <= len(node.args[1]) // 2)
    if name == "scaled_dot_product_attention":
        return bool(rank - axis <= 2)
    require(torch.Tag.pointwise in node.target.tags, "it is not on the allowlist")
    return False
