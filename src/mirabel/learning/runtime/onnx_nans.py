"""Keep NaN in the results of the operators with which ONNX Runtime drops it, and PyTorch does not.

Those are maxima, minima, rounding to INT8, and a normalisation whose variance overflows. Only
values that may not be finite are checked. See journal/certified-graphs.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import onnx

from mirabel.learning.model.backbone import Weights
from mirabel.learning.runtime.onnx_bounds import find_unbounded_values

# For each operator, the one that takes the maximum over the same values.
_MAXIMA = {"ReduceMax": "ReduceMax", "ReduceMin": "ReduceMax", "MaxPool": "MaxPool"}
# For each operator, the reduction of its input's row that is finite if its result is right.
_ROW_CHECKS = {
    "QuantizeLinear": "ReduceSum",
    "LayerNormalization": "ReduceSumSquare",
    "InstanceNormalization": "ReduceSumSquare",
}


def propagate_nans(graph: onnx.GraphProto, tensors: Weights) -> None:
    """Rewrite `graph` in place. Its first input is the batch, and every value keeps its name."""
    if not any(node.op_type in (*_MAXIMA, *_ROW_CHECKS) for node in graph.node):
        return
    input_name, output_name = graph.input[0].name, graph.output[0].name
    unchecked_names = find_unbounded_values(graph, tensors)
    writer, checks = _NodeWriter(), []
    for node in graph.node:
        is_unchecked = node.input[0] in unchecked_names
        if node.op_type in _ROW_CHECKS and (is_unchecked or node.output[0] in unchecked_names):
            checks.append((node.input[0], _ROW_CHECKS[node.op_type]))
        if is_unchecked and node.op_type in _MAXIMA:
            writer.add_extremum(node)
        else:
            writer.nodes.append(node)
    if checks and graph.output[0].HasField("type"):  # calibration's outputs are not features
        writer.add_row_checks(checks, input_name, output_name)
    if len(writer.nodes) > len(graph.node):
        nodes = onnx.GraphProto(node=writer.nodes).node
        del graph.node[:]
        graph.node.extend(nodes)


class _NodeWriter:
    def __init__(self) -> None:
        self.nodes: list[onnx.NodeProto] = []

    def add_extremum(self, node: onnx.NodeProto) -> None:
        """Add `node`, with NaN as the result of each set of values that has one."""
        attributes = {item.name: onnx.helper.get_attribute_value(item) for item in node.attribute}
        flags = self._add_node("IsNaN", node.input)
        flags = self._add_node("Cast", [flags], to=onnx.TensorProto.FLOAT)
        flags = self._add_node(_MAXIMA[node.op_type], [flags], **attributes)
        flags = self._add_node("Cast", [flags], to=onnx.TensorProto.BOOL)
        nan = self._add_node("Constant", [], value_float=np.nan)
        result = self._add_node(node.op_type, node.input, **attributes)
        self.nodes.append(onnx.helper.make_node("Where", [flags, nan, result], node.output))

    def add_row_checks(
        self, checks: Sequence[tuple[str, str]], input_name: str, output_name: str
    ) -> None:
        """Make the output NaN for each row in which a (value, reduction) is not finite."""
        result = f"{output_name}/unchecked"
        for node in self.nodes:
            for values in (node.input, node.output):
                values[:] = [result if name == output_name else name for name in values]
        last_axis = self._add_node("Constant", [], value_ints=[-1])
        row_count = self._add_node("Shape", [input_name], end=1)
        shape = self._add_node("Concat", [row_count, last_axis], axis=0)
        for name, reduction in checks:
            rows = self._add_node("Reshape", [name, shape])
            if reduction == "ReduceSum":
                sums = self._add_node(reduction, [rows, last_axis])
            else:  # which takes its axes as an attribute
                sums = self._add_node(reduction, [rows], axes=[-1])
            result = self._add_node("Add", [result, self._add_node("Sub", [sums, sums])])
        self.nodes[-1].output[0] = output_name

    def _add_node(self, operator: str, inputs: Sequence[str], **attributes: Any) -> str:
        name = f"/nan_check.{len(self.nodes)}"
        self.nodes.append(onnx.helper.make_node(operator, inputs, [name], **attributes))
        return name
