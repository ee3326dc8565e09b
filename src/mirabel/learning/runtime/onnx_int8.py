"""Rewrite an ONNX graph so that its convolutions and dense layers compute in 8-bit integers.

The ranges of the activations are measured once and committed with the model. Each version's
weights are then rounded by a fixed rule, so the gate and every box run the same integers. ONNX
Runtime's own quantiser would cost each box seconds per version: see journal/int8-by-default.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import onnx

from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.runtime import int8_kernels
from mirabel.learning.runtime.int8_names import match_activations, match_layers
from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession, list_used_nodes

Ranges = dict[str, tuple[float, float]]

# Integer and float arithmetic round a few activations differently, and later layers amplify that
# to about half of the error of quantisation itself.
_KERNEL_ERROR_MAX = 0.25
_WEIGHT_LEVEL_MAX = 127
_ACTIVATION_LEVEL_MAX = 255
_BLOCK_VALUE_COUNT = 1 << 17  # weights are rounded in blocks that stay in the L2 cache
# The runtime convolves one row of the batch at a time, and reads a larger kernel from memory each
# time. Such a layer gets its batch as the depth of a single row.
_CACHED_KERNEL_BYTES_MAX = 1 << 20


class Calibration(msgspec.Struct, frozen=True):
    """The content of the tensor `INT8_RANGES`, as JSON."""

    layers: list[str]  # the outputs of the nodes that compute in integers
    ranges: Ranges
    format_version: Literal[1, 2] = 2  # format 1 rounds every weight to the nearest level


class _Layer(NamedTuple):
    node: onnx.NodeProto
    tensor_names: list[str]  # the kernel, which is `[outputs, ...]`, and any bias
    normalization: onnx.NodeProto | None = None  # a batch normalisation that is folded into it


_Step = tuple[str, Iterable[str], dict[str, Any]]  # an operator, further inputs, and attributes


class _Layouts(NamedTuple):
    """The changes of shape around a convolution of `rank`, on values with their channels last."""

    before: _Step
    after: _Step
    rank: int


def create_int8_session(
    graph: OnnxGraph, weights: Weights, calibration_json: bytes, thread_count: int, probe: Array
) -> OnnxSession:
    """Raise `ValueError` if the calibration is that of another graph, or if this CPU's integer
    kernels do not compute the quantised model on `probe`."""
    calibration = _rename_values(msgspec.json.decode(calibration_json, type=Calibration), graph)
    int8_graph = Int8Graph(graph, calibration.layers)
    if set(int8_graph.layer_names) != set(calibration.layers):
        raise ValueError("the INT8 ranges were measured with another module")
    proto, tensors = int8_graph.quantize_weights(weights, calibration)
    session = OnnxSession(proto, tensors, thread_count)
    (expected,) = OnnxSession(proto, tensors, 1, is_optimized=False).compute_outputs(probe)
    error = compute_relative_error(session.compute_outputs(probe)[0], expected)
    if not error <= _KERNEL_ERROR_MAX:
        raise ValueError(f"the integer kernels differ from the quantised model by {error:.0%}")
    return session


def _rename_values(calibration: Calibration, graph: OnnxGraph) -> Calibration:
    complete = Int8Graph(graph, None)
    layer_names = match_layers(calibration.layers, complete.layer_names)
    range_names = match_activations(calibration.ranges, complete.range_names)
    return msgspec.structs.replace(
        calibration,
        layers=[layer_names.get(name, name) for name in calibration.layers],
        ranges={new: calibration.ranges[stored] for stored, new in range_names.items()},
    )


def compute_relative_error(actual: Array, expected: Array) -> float:
    return float(np.linalg.norm(actual - expected) / (np.linalg.norm(expected) or 1))


class Int8Graph:
    def __init__(self, graph: OnnxGraph, layer_names: Collection[str] | None) -> None:
        """Round the layers in `layer_names`, or all that can be."""
        self._graph = graph
        self._selected_names = layer_names
        self._stored_names = set(graph.tensor_names)
        self._consumers: dict[str, list[onnx.NodeProto]] = defaultdict(list)
        self._transposed_names: dict[str, str] = {}  # stored matrices, by their transpose
        self._layers: dict[str, _Layer] = {}  # by the node's output
        # Each rounded activation, and the activation whose range it has.
        self.range_names: dict[str, str] = {}
        for node in graph.proto.graph.node:
            for name in node.input:
                self._consumers[name].append(node)
        for node in graph.proto.graph.node:
            self._plan_node(node)

    @property
    def layer_names(self) -> list[str]:
        return list(self._layers)

    def quantize_weights(
        self, weights: Weights, calibration: Calibration
    ) -> tuple[onnx.ModelProto, Weights]:
        """Return the graph and tensors of an `OnnxSession`."""
        ranges = calibration.ranges
        if missing := set(self.range_names.values()) - ranges.keys():
            raise ValueError(f"the INT8 ranges lack the activation {min(missing)}")
        builder = _GraphBuilder(
            self._graph,
            weights,
            {key: ranges[name] for key, name in self.range_names.items()},
            calibration.format_version > 1,
        )
        source = self._graph.proto.graph
        builder.round_activations([source.input[0].name])
        folded = {
            layer.normalization.output[0] for layer in self._layers.values() if layer.normalization
        }
        for node in source.node:
            if layer := self._layers.get(node.output[0]):
                output = (layer.normalization or node).output[0]
                builder.add_layer(layer, self._skip_relu(output))
            elif node.output[0] not in folded:
                builder.add_node(node)
        proto = onnx.ModelProto()
        proto.CopyFrom(self._graph.proto)
        del proto.graph.node[:]
        proto.graph.node.extend(list_used_nodes(builder.nodes, source.output[0].name))
        used_names = {name for node in proto.graph.node for name in node.input}
        proto.graph.initializer.extend(builder.constants)
        tensors = {name: weights[name] for name in self._graph.tensor_names if name in used_names}
        return proto, tensors | builder.tensors

    def _plan_node(self, node: onnx.NodeProto) -> None:
        rounded, output = self.range_names, node.output[0]
        is_selected = self._selected_names is None or output in self._selected_names
        if is_selected and (layer := self._find_layer(node)):
            self._layers[output] = layer
            rounded.setdefault(node.input[0], node.input[0])
            if node.op_type == "MatMul":  # its kernel can write float32, which attention needs
                return
            output = (layer.normalization or node).output[0]
        elif node.op_type == "Transpose" and node.input[0] in self._stored_names:
            if _get_attributes(node) == {"perm": [1, 0]}:
                self._transposed_names[output] = node.input[0]
            return
        elif node.op_type == "MaxPool" and node.input[0] in rounded:
            rounded[output] = rounded[node.input[0]]
            return
        elif node.op_type != "Add" or not all(name in rounded for name in node.input):
            return
        output = self._skip_relu(output)
        rounded[output] = output

    def _skip_relu(self, name: str) -> str:
        """Rounding to a range that starts at zero does the work of a ReLU."""
        activation = self._find_only_consumer(name, "Relu")
        return activation.output[0] if activation else name

    def _find_layer(self, node: onnx.NodeProto) -> _Layer | None:
        if node.op_type == "MatMul" and node.input[1] in self._transposed_names:
            return _Layer(node, [self._transposed_names[node.input[1]]])
        is_layer = node.op_type == "Conv" or (
            node.op_type == "Gemm" and _get_attributes(node) == {"alpha": 1, "beta": 1, "transB": 1}
        )
        if not is_layer or not self._stored_names.issuperset(node.input[1:]):
            return None
        normalization = self._find_only_consumer(node.output[0], "BatchNormalization")
        if normalization and not self._stored_names.issuperset(normalization.input[1:]):
            normalization = None
        return _Layer(node, node.input[1:], normalization)

    def _find_only_consumer(self, name: str, operation: str) -> onnx.NodeProto | None:
        consumers = self._consumers[name]
        is_output = name == self._graph.proto.graph.output[0].name
        is_match = len(consumers) == 1 and consumers[0].op_type == operation and not is_output
        return consumers[0] if is_match else None


class _GraphBuilder:
    """Writes the QuantizeLinear and DequantizeLinear pairs that the runtime fuses into kernels."""

    def __init__(
        self, graph: OnnxGraph, weights: Weights, ranges: Ranges, diffuses_errors: bool
    ) -> None:
        self._graph = graph
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[onnx.TensorProto] = []
        self.tensors: dict[str, Array] = {}
        self._weights = weights
        self._ranges = ranges
        self._diffuses_errors = diffuses_errors
        self._scales: dict[str, np.float32] = {}

    def add_node(self, node: onnx.NodeProto) -> None:
        copy = onnx.NodeProto()
        copy.CopyFrom(node)
        copy.input[:] = [f"{name}/rounded" if name in self._ranges else name for name in node.input]
        self.nodes.append(copy)
        self.round_activations(node.output)

    def round_activations(self, names: Iterable[str]) -> None:
        for name in filter(self._ranges.__contains__, names):
            lowest, highest = min(self._ranges[name][0], 0), max(self._ranges[name][1], 0)
            self._scales[name] = scale = np.float32((highest - lowest) / _ACTIVATION_LEVEL_MAX or 1)
            parameters = self._add_parameters(name, scale, np.uint8(round(-lowest / scale)))
            self.nodes += [
                onnx.helper.make_node("QuantizeLinear", [name, *parameters], [f"{name}/q"]),
                onnx.helper.make_node(
                    "DequantizeLinear", [f"{name}/q", *parameters], [f"{name}/rounded"]
                ),
            ]

    def add_layer(self, layer: _Layer, rounded_name: str) -> None:
        """`rounded_name` is the layer's output, or that of the ReLU that follows it."""
        node, tensor_names, normalization = layer
        kernel, *biases = (self._weights[name] for name in tensor_names)
        bias = biases[0] if biases else np.zeros(len(kernel), np.float32)
        gain: Array = np.ones(len(kernel), np.float32)
        if normalization is not None:
            scale, shift, mean, variance = (self._weights[name] for name in normalization.input[1:])
            gain = scale / np.sqrt(
                variance + np.float32(_get_attributes(normalization).get("epsilon", 1e-5))
            )
            bias = (bias - mean) * gain + shift
        input_scale = self._scales[node.input[0]]
        # This bound keeps the bias of a channel with tiny weights within 32 bits.
        scales_min = np.maximum(np.abs(bias) / input_scale / 2**30, np.float32(1e-20))
        levels, scales = _round_kernel(kernel, gain, scales_min, self._diffuses_errors)
        output = (normalization or node).output[0]
        copy = onnx.NodeProto()
        copy.CopyFrom(node)
        if node.op_type == "MatMul":
            copy.input[1] = self._add_levels(f"{output}/weight", levels.T.copy(), scales, axis=1)
            self.add_node(copy)
            return
        bias_levels = np.rint(bias / (scales * input_scale)).astype(np.int32)
        attributes, layouts = _get_attributes(node), None
        if zero_point := int8_kernels.choose_zero_point(levels):
            levels += zero_point
        if levels.ndim == 4 and levels.nbytes > _CACHED_KERNEL_BYTES_MAX and "pads" in attributes:
            levels = levels[:, :, None]
            attributes, layouts = self._plan_batch_as_depth(output, attributes)
        elif int8_kernels.has_blocked_form(levels, attributes) and self._has_blocks(node.input[0]):
            layouts = self._plan_blocks(output, *levels.shape[:2])
            levels, attributes = int8_kernels.create_blocked_kernel(levels, attributes)
            scales, bias_levels = np.tile(scales, 2), np.tile(bias_levels, 2)
        copy.output[0], copy.input[1:] = (
            output,
            [
                self._add_levels(f"{output}/weight", levels, scales, zero_point=zero_point),
                self._add_levels(f"{output}/bias", bias_levels, scales * input_scale),
            ],
        )
        if layouts:
            self._add_reshaped_convolution(copy, attributes, layouts, rounded_name)
        else:
            self.add_node(copy)

    def _has_blocks(self, name: str) -> bool:
        width = self._graph.infer_shape(name)[3:]
        return bool(width and width[0] and not width[0] % int8_kernels.BLOCK_WIDTH)

    def _plan_batch_as_depth(
        self, output: str, attributes: dict[str, Any]
    ) -> tuple[dict[str, Any], _Layouts]:
        """Write a 2-D convolution as a 3-D one whose depth is the batch."""
        attributes |= {
            name: [1, *attributes[name]] for name in ("dilations", "kernel_shape", "strides")
        }
        attributes["pads"] = [0, *attributes["pads"][:2], 0, *attributes["pads"][2:]]
        axes = self._add_integers(f"{output}/axes", [0])
        return attributes, _Layouts(("Unsqueeze", [axes], {}), ("Squeeze", [axes], {}), rank=5)

    def _plan_blocks(self, output: str, output_count: int, channel_count: int) -> _Layouts:
        counts = {"blocks": int8_kernels.BLOCK_WIDTH * channel_count, "pixels": output_count}
        before, after = (
            self._add_integers(f"{output}/{name}", [0, 0, -1, count])
            for name, count in counts.items()
        )
        return _Layouts(("Reshape", [before], {}), ("Reshape", [after], {}), rank=4)

    def _add_reshaped_convolution(
        self, node: onnx.NodeProto, attributes: dict[str, Any], layouts: _Layouts, rounded_name: str
    ) -> None:
        source, output, rank = node.input[0], node.output[0], layouts.rank
        # The runtime's kernels take channels last, so these transposes cancel against its own.
        steps: list[_Step] = [
            ("Transpose", [], {"perm": [0, 2, 3, 1]}),
            layouts.before,
            ("Transpose", [], {"perm": [0, rank - 1, *range(1, rank - 1)]}),
            ("DequantizeLinear", _get_parameter_names(source), {}),
            ("Conv", node.input[1:], attributes),
            ("QuantizeLinear", _get_parameter_names(rounded_name), {}),
            ("Transpose", [], {"perm": [0, *range(2, rank), 1]}),
            layouts.after,
            ("Transpose", [], {"perm": [0, 3, 1, 2]}),
            ("DequantizeLinear", _get_parameter_names(rounded_name), {}),
        ]
        names = [f"{source}/q", *(f"{output}/{index}" for index in range(len(steps) - 1)), output]
        for index, (operation, operands, options) in enumerate(steps):
            inputs = [names[index], *operands]
            self.nodes.append(
                onnx.helper.make_node(operation, inputs, [names[index + 1]], **options)
            )
        self.round_activations([output])

    def _add_integers(self, name: str, values: list[int]) -> str:
        self.constants.append(onnx.numpy_helper.from_array(np.array(values, np.int64), name))
        return name

    def _add_levels(
        self, name: str, levels: Array, scales: Array, axis: int = 0, zero_point: int = 0
    ) -> str:
        self.tensors[f"{name}/q"] = levels
        zero_points = np.full(len(scales), zero_point, levels.dtype)
        parameters = self._add_parameters(name, scales, zero_points)
        self.nodes.append(
            onnx.helper.make_node("DequantizeLinear", [f"{name}/q", *parameters], [name], axis=axis)
        )
        return name

    def _add_parameters(self, name: str, scale: object, zero_point: object) -> list[str]:
        names = _get_parameter_names(name)
        for value, value_name in zip((scale, zero_point), names, strict=True):
            self.constants.append(onnx.numpy_helper.from_array(np.asarray(value), value_name))
        return names


def _get_parameter_names(name: str) -> list[str]:
    return [f"{name}/scale", f"{name}/zero_point"]


def _round_kernel(
    kernel: Array, gain: Array, scales_min: Array, diffuses_errors: bool
) -> tuple[Array, Array]:
    """Return the levels of `kernel` times each output's `gain`, and each output's scale.

    At night or in fog an image is nearly constant, and a filter's response to it is the sum of its
    taps. Carrying each tap's rounding error to the next keeps that sum. The first layers need
    this, and their kernels are small.
    """
    tap_count = kernel[0, 0].size if diffuses_errors and kernel.size <= _BLOCK_VALUE_COUNT else 1
    matrix = kernel.reshape(len(kernel), -1)
    levels, scales = np.empty(matrix.shape, np.int8), np.empty(len(matrix), np.float32)
    row_count = max(_BLOCK_VALUE_COUNT // matrix.shape[1], 1)
    for start in range(0, len(matrix), row_count):
        rows = slice(start, start + row_count)
        block = matrix[rows] * gain[rows, None]
        magnitudes = np.maximum(block.max(axis=1), -block.min(axis=1))
        scales[rows] = np.maximum(magnitudes / _WEIGHT_LEVEL_MAX, scales_min[rows])
        block /= scales[rows, None]
        if tap_count > 1:
            sums = np.rint(block.reshape(-1, tap_count).cumsum(axis=1))
            block = np.diff(sums, prepend=0).reshape(block.shape)
            block = block.clip(-_WEIGHT_LEVEL_MAX, _WEIGHT_LEVEL_MAX)
        levels[rows] = np.rint(block, out=block)
    return levels.reshape(kernel.shape), scales


def _get_attributes(node: onnx.NodeProto) -> dict[str, Any]:
    return {entry.name: onnx.helper.get_attribute_value(entry) for entry in node.attribute}
