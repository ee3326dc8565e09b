"""Build an ONNX graph that applies a computation on one row to each row of a batch.

A value that depends on the input has the row axis as its outermost one. If its shape for one row is
`[a, b, c]`, the graph holds it as `[rows * a, b, c]`, where `a` is usually 1. An operator that
would combine, move or broadcast the first axis gets it as `[rows, a, b, c]`. So no node acts along
the row axis, whatever the module does with its first axis. See journal/certified-graphs.md.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import onnx

from mirabel.learning.runtime.onnx_runtime import INPUT_NAME, OUTPUT_NAME, list_used_nodes

FLOAT, INTEGER, BOOLEAN = map(np.dtype, (np.float32, np.int64, np.bool))

CONSTANT_PREFIX = "/constant."

_OPSET = 17
_IR_VERSION = 8
# The runtime makes one call for each run of a broadcast operand's last axis. With three colour
# channels there, `(images - mean) / deviation` took a sixth of ResNet-18's time in INT8.
_EXPANDED_AXIS_SIZE_MAX = 4

Shape = tuple[int, ...]


class UnsupportedModuleError(Exception):
    """The message says what the module does that is not on the allowlist."""


@dataclass(frozen=True, slots=True)
class Value:
    name: str
    shape: Shape  # for one row
    dtype: np.dtype[Any]
    has_rows: bool

    @property
    def rank(self) -> int:
        return len(self.shape)


# Any operand but a `Value` is a constant: a number, an array or a tensor.
Operand = Any


class GraphBuilder:
    """Names each value `{scope}/{operator}_{count}_output_0`, as stored INT8 ranges do."""

    def __init__(self, input_shape: Shape) -> None:
        self.input = Value(INPUT_NAME, (1, *input_shape), FLOAT, has_rows=True)
        self.scope = ""
        self._graph = onnx.GraphProto(name="backbone")
        self._name_counts: Counter[str] = Counter()
        self._weights: dict[str, Value] = {}

    def add_weight(self, name: str, shape: Shape, dtype: np.dtype[Any]) -> Value:
        return self._weights.setdefault(name, Value(name, shape, dtype, has_rows=False))

    def build_model(self, features: Value) -> onnx.ModelProto:
        """The first input is the batch, and each other one names a weight."""
        nodes = list_used_nodes(self._graph.node, features.name)
        if not nodes:
            self.add_node("Identity", [features.name])
            nodes = [self._graph.node[-1]]
        nodes[-1].output[0] = OUTPUT_NAME
        used_names = {name for node in nodes for name in node.input}
        inputs = [self.input, *(item for item in self._weights.values() if item.name in used_names)]
        graph = onnx.helper.make_graph(
            nodes,
            self._graph.name,
            list(map(_describe_value, inputs)),
            [_describe_value(replace(features, name=OUTPUT_NAME))],
            [item for item in self._graph.initializer if item.name in used_names],
        )
        opsets = [onnx.helper.make_opsetid("", _OPSET)]
        return onnx.helper.make_model(graph, opset_imports=opsets, ir_version=_IR_VERSION)

    def add_node(
        self, operator: str, inputs: Iterable[Any], label: str = "", **attributes: Any
    ) -> str:
        """Return the output's name. An input is a name, an array, or a list of integers."""
        names = [item if isinstance(item, str) else self._add_constant(item) for item in inputs]
        output = f"{self.create_name(f'{self.scope}/{label or operator}')}_output_0"
        self._graph.node.append(onnx.helper.make_node(operator, names, [output], **attributes))
        return output

    def create_name(self, prefix: str) -> str:
        count = self._name_counts[prefix]
        self._name_counts[prefix] += 1
        return self.create_name(f"{prefix}_{count}") if count else prefix

    def cast(self, operand: object, dtype: np.dtype[Any]) -> Value:
        if not isinstance(operand, Value):
            array = np.asarray(operand).astype(dtype)
            return Value(self._add_constant(array), array.shape, dtype, has_rows=False)
        if operand.dtype == dtype:
            return operand
        if (operand.dtype, dtype) == (FLOAT, INTEGER):  # undefined outside the integers' range
            raise UnsupportedModuleError("it converts floats to integers")
        name = self.add_node("Cast", [operand.name], to=onnx.helper.np_dtype_to_tensor_dtype(dtype))
        return replace(operand, name=name, dtype=dtype)

    def get_shared_name(self, operand: Operand, dtype: np.dtype[Any] = FLOAT) -> str:
        """Return the name of an operand that must be the same for all rows, such as a kernel."""
        if (value := self.cast(operand, dtype)).has_rows:
            raise UnsupportedModuleError("its weights or indices depend on the input")
        return value.name

    def reshape(self, value: Value, shape: Shape, label: str = "") -> Value:
        sizes = [-1, *shape[1:]] if value.has_rows else list(shape)
        return replace(
            value, name=self.add_node("Reshape", [value.name, sizes], label), shape=shape
        )

    def repeat_for_rows(self, value: Value) -> Value:
        if value.has_rows:
            return value
        row_count = self.add_node("Shape", [INPUT_NAME], "RowCount", end=1)
        sizes = self.add_node("Concat", [row_count, [1] * value.rank], "RowShape", axis=0)
        name = self.add_node("Expand", [value.name, sizes], "RepeatRows")
        return self._merge_rows(replace(value, name=name, has_rows=True))

    def apply_along(
        self,
        values: Sequence[Value],
        axes: Iterable[int],
        shape: Shape,
        add_nodes: Callable[[list[str], list[int]], str],
    ) -> Value:
        """Apply an operator that acts along `axes` of values that have the same rank.

        `add_nodes` gets their names and the axes in the graph. `shape` is the result's.
        """
        if not values[0].rank:
            raise UnsupportedModuleError("it acts along an axis of a scalar")
        indices = [axis % values[0].rank for axis in axes]
        if has_rows := any(value.has_rows for value in values):
            values = list(map(self.repeat_for_rows, values))
        result = Value("", shape, values[0].dtype, has_rows)
        if not has_rows or 0 not in indices:
            return replace(result, name=add_nodes([value.name for value in values], indices))
        names = [self._split_rows(value, value.rank) for value in values]
        name = add_nodes(names, [index + 1 for index in indices])
        return self._merge_rows(replace(result, name=name))

    def apply_broadcast(
        self,
        operator: str,
        values: Sequence[Value],
        shape: Shape,
        dtype: np.dtype[Any],
        core_rank: int = 0,
        **attributes: Any,
    ) -> Value:
        """Apply an operator that broadcasts all but the last `core_rank` axes of `values`."""
        result = Value("", shape, dtype, any(value.has_rows for value in values))
        is_aligned = result.rank > core_rank and all(
            (value.rank, value.shape[:1]) == (result.rank, shape[:1])
            if value.has_rows
            else value.rank < result.rank or value.shape[0] == 1
            for value in values
        )
        if is_aligned or not result.has_rows:
            names = [value.name if core_rank else self._expand(value, result) for value in values]
            return replace(result, name=self.add_node(operator, names, **attributes))
        names = [
            self._split_rows(value, result.rank) if value.has_rows else value.name
            for value in values
        ]
        return self._merge_rows(replace(result, name=self.add_node(operator, names, **attributes)))

    def apply_elementwise(
        self, operator: str, *operands: Operand, dtype: np.dtype[Any] = FLOAT, **attributes: Any
    ) -> Value:
        """Compute in `dtype`."""
        values = [self.cast(operand, dtype) for operand in operands]
        shape = np.broadcast_shapes(*(value.shape for value in values))
        return self.apply_broadcast(operator, values, shape, dtype, **attributes)

    def _add_constant(self, content: Any) -> str:
        array = np.array(content, INTEGER) if isinstance(content, list) else np.asarray(content)
        name = f"{CONSTANT_PREFIX}{len(self._graph.initializer)}"
        self._graph.initializer.append(onnx.numpy_helper.from_array(array, name))
        return name

    def _expand(self, value: Value, result: Value) -> str:
        is_short = value.rank and 1 < value.shape[-1] <= _EXPANDED_AXIS_SIZE_MAX
        if is_short and result.has_rows and not value.has_rows and result.shape[0] == 1:
            return self.add_node("Expand", [value.name, list(result.shape)], "ExpandOperand")
        return value.name

    def _split_rows(self, value: Value, rank: int) -> str:
        sizes = [-1, *[1] * (rank - value.rank), *value.shape]
        return self.add_node("Reshape", [value.name, sizes], "SplitRows")

    def _merge_rows(self, value: Value) -> Value:
        return self.reshape(value, value.shape, "MergeRows")


def _describe_value(value: Value) -> onnx.ValueInfoProto:
    shape: Sequence[str | int] = ("rows", *value.shape[1:]) if value.has_rows else value.shape
    dtype = onnx.helper.np_dtype_to_tensor_dtype(value.dtype)
    return onnx.helper.make_tensor_value_info(value.name, dtype, shape)
