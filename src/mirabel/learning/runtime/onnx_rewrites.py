"""Replace each `Sigmoid` whose logarithm is taken.

ONNX Runtime approximates it with an absolute error of about 1e-7, so its logarithm is off by 0.8
at -17, and infinite further below. Every value keeps its name, to which stored INT8 ranges refer.
"""

from collections import defaultdict
from collections.abc import Iterator

import onnx
from onnx.helper import make_node

from mirabel.learning.runtime.onnx_runtime import INPUT_NAME

# These compute a new activation, whatever their operands are.
_LAYER_OPERATIONS = ("Conv", "ConvTranspose", "Gemm", "MatMul", "If", "Loop")


def iterate_graphs(graph: onnx.GraphProto) -> Iterator[onnx.GraphProto]:
    """Yield the subgraphs of each `Loop` and `If` at any depth, and then `graph`."""
    for node in graph.node:
        for attribute in node.attribute:
            if attribute.HasField("g"):
                yield from iterate_graphs(attribute.g)
    yield graph


def index_producers(graph: onnx.GraphProto) -> dict[str, onnx.NodeProto]:
    """Return the nodes of `graph` and its subgraphs, by the name of each output."""
    nodes = (node for subgraph in iterate_graphs(graph) for node in subgraph.node)
    return {name: node for node in nodes for name in node.output if name}


def find_activations(graph: onnx.GraphProto, excluded_operation: str | None = None) -> set[str]:
    """Return the values that depend on the input or a layer, except via `excluded_operation`."""
    consumers = defaultdict(list)
    *subgraphs, _ = iterate_graphs(graph)
    pending = [INPUT_NAME, *(value.name for subgraph in subgraphs for value in subgraph.input)]
    for name, node in index_producers(graph).items():
        if node.op_type in _LAYER_OPERATIONS:
            pending.append(name)
        elif node.op_type not in ("Shape", excluded_operation):
            for operand_name in node.input:
                consumers[operand_name].append(name)
    activations = set()
    while pending:
        activations.add(name := pending.pop())
        pending.extend(consumers.pop(name, ()))
    return activations


def rewrite_sigmoid_logarithms(graph: onnx.GraphProto) -> None:
    producers = index_producers(graph)
    replacements: dict[str, list[onnx.NodeProto]] = {}
    operand_names = []
    for name, node in producers.items():
        if node.op_type == "Log" and (operand := producers.get(node.input[0])):
            if operand.op_type == "Sigmoid":
                replacements[name] = _create_log_sigmoid(operand.input[0], name)
            else:
                operand_names.append(node.input[0])
    # The search ends at a SiLU, a gate or a residual sum: the replacement is several times slower.
    activations = find_activations(graph, excluded_operation="Sigmoid")
    while operand_names:
        operand = producers.pop(name := operand_names.pop(), None)
        if operand and operand.op_type == "Sigmoid":
            replacements[name] = _create_sigmoid(operand.input[0], name)
        elif operand and operand.op_type != "Shape" and name not in activations:
            operand_names.extend(operand.input)
    for subgraph in iterate_graphs(graph):
        for index in reversed(range(len(subgraph.node))):
            if nodes := replacements.get(subgraph.node[index].output[0]):
                del subgraph.node[index]
                for node in reversed(nodes):
                    subgraph.node.insert(index, node)


def _create_log_sigmoid(source: str, output: str) -> list[onnx.NodeProto]:
    """ONNX Runtime has no float64 `Softplus`, so these nodes compute it in float32."""
    return [
        make_node("Cast", [source], [f"{output}/float32"], to=onnx.TensorProto.FLOAT),
        make_node("Neg", [f"{output}/float32"], [f"{output}/negated"]),
        make_node("Softplus", [f"{output}/negated"], [f"{output}/softplus"]),
        make_node("CastLike", [f"{output}/softplus", source], [f"{output}/converted"]),
        make_node("Neg", [f"{output}/converted"], [output]),
    ]


def _create_sigmoid(source: str, output: str) -> list[onnx.NodeProto]:
    logarithm = f"{output}/logarithm"
    return [*_create_log_sigmoid(source, logarithm), make_node("Exp", [logarithm], [output])]
