"""Find the values of an ONNX graph that may not be finite, by upper bounds of their magnitudes.

The bounds are loose. One that is too high costs only a check. See journal/certified-graphs.md.
"""

import math

import numpy as np
import onnx

from mirabel.learning.model.backbone import Array, Weights

INPUT_MAGNITUDE_MAX = 1e12  # the bounds hold up to this, so a row with a larger input is refused

_FLOAT_MAX = float(np.finfo(np.float32).max)
# The terms of a sum whose length is not known, and the gain of a function of weights alone.
_UNKNOWN_FACTOR = 2.0**24
# For each operator, the index of the input for which some finite values give NaN or infinity.
_RESTRICTED_INPUTS = {"Sqrt": 0, "Log": 0, "Pow": 0, "Reciprocal": 0, "Div": 1}
_SATURATING = {"Sigmoid", "HardSigmoid", "Tanh", "Erf", "Sin", "Cos", "Atan", "Sign", "Softmax"}
# The allowlist writes a sigmoid as `1 / (exp(-x) + 1)`, which is finite even if `exp` overflows.
_SIGMOID_LABELS = ("Exponential", "Sigmoid")


def find_unbounded_values(graph: onnx.GraphProto, tensors: Weights) -> set[str]:
    """Return the names of those that depend on the batch, which is the graph's first input."""
    arrays = {item.name: onnx.numpy_helper.to_array(item) for item in graph.initializer}
    arrays |= tensors
    bounds = {name: _measure_magnitude(array) for name, array in arrays.items()}
    bounds |= {graph.input[0].name: INPUT_MAGNITUDE_MAX, "": 0.0}
    row_names = {graph.input[0].name}
    for node in graph.node:
        operator, output = node.op_type, node.output[0]
        operands = [bounds[name] for name in node.input[: 1 if operator == "Clip" else None]]
        if operator in ("Expand", "Reshape", "Transpose") and node.input[0] in arrays:
            arrays[output] = arrays[node.input[0]]
        if not row_names.isdisjoint(node.input):
            row_names.add(output)
        if operator == "QuantizeLinear":
            bound = 255.0
        elif math.inf in operands:
            bound = math.inf
        elif operator in _SATURATING or output.rpartition("/")[2].startswith(_SIGMOID_LABELS):
            bound = 2.0
        elif operator in _RESTRICTED_INPUTS:
            name = node.input[_RESTRICTED_INPUTS[operator]]
            bound = math.inf if name in row_names else operands[0] * _bound_gain(arrays.get(name))
        else:
            bound = _bound_result(node, operands, arrays)
        bounds[output] = bound if bound <= _FLOAT_MAX else math.inf
    return {name for name in row_names if bounds[name] == math.inf}


def _measure_magnitude(array: Array) -> float:
    if array.dtype.kind != "f":  # a 64-bit integer is a size or an index
        return min(256.0**array.itemsize, _UNKNOWN_FACTOR if array.itemsize > 4 else math.inf)
    magnitude = float(np.maximum(array.max(initial=0), -array.min(initial=0)))
    return math.inf if math.isnan(magnitude) else magnitude


def _bound_gain(divisor: Array | None) -> float:
    if divisor is None:
        return _UNKNOWN_FACTOR
    lowest = float(np.abs(divisor).min())
    return max(1 / lowest, 1.0) if lowest else math.inf


def _bound_result(node: onnx.NodeProto, operands: list[float], arrays: Weights) -> float:
    first, second, third, fourth, *_ = [*operands, 0.0, 0.0, 0.0]
    match node.op_type:
        case "Add" | "Sub":
            return first + second
        case "Mul" | "DequantizeLinear":
            return first * second
        case "Exp":
            return math.exp(min(first, 100))
        case "Conv" | "Gemm" if node.input[1] in arrays:
            return first * second * int(arrays[node.input[1]][0].size) + third
        case "Conv" | "Gemm" | "ConvTranspose" | "MatMul":
            return first * second * _UNKNOWN_FACTOR + third
        case "BatchNormalization":
            variance = arrays[node.input[4]].min() if node.input[4] in arrays else 0.0
            deviation = math.sqrt(max(float(variance) + node.attribute[0].f, 1 / _FLOAT_MAX))
            return (first + fourth) * second / deviation + third
        case "LayerNormalization" | "InstanceNormalization":  # which square their input
            has_overflow = first * first * _UNKNOWN_FACTOR**0.5 > _FLOAT_MAX
            return math.inf if has_overflow else _UNKNOWN_FACTOR**0.5 * second + third
        case "ReduceMean" | "AveragePool" | "GlobalAveragePool":
            return math.inf if first * _UNKNOWN_FACTOR > _FLOAT_MAX else first
        case "ReduceSum" | "ReduceL1" | "CumSum" | "LogSoftmax":
            return (first + 1) * _UNKNOWN_FACTOR
        case "ReduceSumSquare" | "ReduceL2":
            return (first * first + 1) * _UNKNOWN_FACTOR
        case "LeakyRelu":
            return first * max(1.0, abs(float(node.attribute[0].f)))
        case "Concat" | "Where" | "Max" | "Min" | "Pad" | "ScatterElements" | "ScatterND":
            return max(operands)
    return first + 1  # a copy of some of its first input's values, or a rounding of them
