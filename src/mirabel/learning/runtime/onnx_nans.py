"""Keep NaN in the results of the operators with which ONNX Runtime drops it, and PyTorch does not.

Those are maxima, minima and rounding to INT8. Only values that follow a source of NaN or infinity
are checked, so a graph with no source is unchanged. See journal/certified-graphs.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import onnx

# For each operator, the index of the input for which some finite values give NaN or infinity.
_RESTRICTED_INPUTS = {"Sqrt": 0, "Log": 0, "Pow": 0, "Reciprocal": 0, "Div": 1}
# For each operator, the one that takes the maximum over the same values.
_MAXIMA = {"ReduceMax": "ReduceMax", "ReduceMin": "ReduceMax", "MaxPool": "MaxPool"}


def propagate_nans(graph: onnx.GraphProto) -> None:
    """Rewrite `graph` in place. Its first input is the batch, and every value keeps its name."""
    input_name, output_name = graph.input[0].name, graph.output[0].name
    row_names = {input_name}
    unchecked_names = {  # of the values that may not be finite
        item.name
        for item in graph.initializer
        if not np.isfinite(onnx.numpy_helper.to_array(item)).all()
    }
    writer, rounded_names = _NodeWriter(), []
    for node in graph.node:
        operands = node.input[:1] if node.op_type == "Clip" else node.input  # bounds are infinite
        is_unchecked = not unchecked_names.isdisjoint(operands)
        if not row_names.isdisjoint(operands):
            row_names.update(node.output)
        if node.op_type == "QuantizeLinear":
            if is_unchecked and operands[0] in row_names:
                rounded_names.append(operands[0])
        elif is_unchecked or _is_source(node, row_names):
            unchecked_names.update(node.output)
        if is_unchecked and node.op_type in _MAXIMA:
            writer.add_extremum(node)
        else:
            writer.nodes.append(node)
    if rounded_names:
        writer.add_row_checks(rounded_names, input_name, output_name)
    if len(writer.nodes) > len(graph.node):
        nodes = onnx.GraphProto(node=writer.nodes).node
        del graph.node[:]
        graph.node.extend(nodes)


def _is_source(node: onnx.NodeProto, row_names: set[str]) -> bool:
    index = _RESTRICTED_INPUTS.get(node.op_type)
    # The allowlist writes a sigmoid as the reciprocal of a value that is at least 1.
    is_sigmoid = node.output[0].rpartition("/")[2].startswith("Sigmoid")
    return index is not None and node.input[index] in row_names and not is_sigmoid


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

    def add_row_checks(self, names: Sequence[str], input_name: str, output_name: str) -> None:
        """Make the output NaN for each row in which one of the values `names` is not finite."""
        result = f"{output_name}/unchecked"
        for node in self.nodes:
            for values in (node.input, node.output):
                values[:] = [result if name == output_name else name for name in values]
        last_axis = self._add_node("Constant", [], value_ints=[-1])
        row_count = self._add_node("Shape", [input_name], end=1)
        shape = self._add_node("Concat", [row_count, last_axis], axis=0)
        for name in names:
            sums = self._add_node(
                "ReduceSum", [self._add_node("Reshape", [name, shape]), last_axis]
            )
            result = self._add_node("Add", [result, self._add_node("Sub", [sums, sums])])
        self.nodes[-1].output[0] = output_name

    def _add_node(self, operator: str, inputs: Sequence[str], **attributes: Any) -> str:
        name = f"/nan_check.{len(self.nodes)}"
        self.nodes.append(onnx.helper.make_node(operator, inputs, [name], **attributes))
        return name
