"""Rewrite an ONNX graph so that its convolutions and dense layers compute in 8-bit integers.

The ranges of the activations are measured once and committed with the model. Each version's
weights are then rounded by a fixed rule, so the gate and every box run the same integers.
ONNX Runtime's own quantiser needs the calibration data, and holds the GIL for seconds.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import onnx

from mirabel.common.progress import track_progress
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession

_Ranges = dict[str, tuple[float, float]]

FEATURE_ERROR_MAX = 0.12  # relative to the norm of the float32 features

_WEIGHT_LEVEL_MAX = 127
_ACTIVATION_LEVEL_MAX = 255
# Clipping the rarest values leaves more levels for all others.
_CLIPPED_FRACTION = 1e-5


class _Layer(NamedTuple):
    node: onnx.NodeProto
    normalization: onnx.NodeProto | None  # a batch normalisation that is folded into the layer


class _Calibration(msgspec.Struct, frozen=True):
    layers: list[str]  # the outputs of the nodes that compute in integers
    ranges: _Ranges
    format_version: Literal[1] = 1


def calibrate_graph(graph: OnnxGraph, weights: Weights, batches: list[Array]) -> bytes:
    """Measure the ranges, and choose the layers. Raise `ValueError` if none can be rounded.

    A few layers cause most of the error, so the worst stay in float32 until it is tolerable.
    """
    names = _Int8Graph(graph, None).layer_names
    if not names:
        raise ValueError("the module has no convolution or dense layer")
    ranges = _Int8Graph(graph, None).measure_ranges(weights, batches)
    (expected,) = graph.create_session(weights, 1).compute_outputs(batches[0])

    def measure_error(layers: list[str]) -> float:
        session = OnnxSession(*_Int8Graph(graph, layers).quantize(weights, ranges), 1)
        return _compute_error(session.compute_outputs(batches[0])[0], expected)

    if measure_error(names) > FEATURE_ERROR_MAX:
        errors = {name: measure_error([name]) for name in track_progress("Rounding layers", names)}
        names.sort(key=errors.__getitem__)
        while names and measure_error(names) > FEATURE_ERROR_MAX:
            names.pop()
    if not names:
        raise ValueError(f"every layer changes the features by over {FEATURE_ERROR_MAX:.0%}")
    return msgspec.json.encode(_Calibration(names, ranges))


def create_int8_session(
    graph: OnnxGraph, weights: Weights, calibration_json: bytes, thread_count: int, probe: Array
) -> OnnxSession:
    """Raise `ValueError` if the calibration is that of another graph, or if this CPU's integer
    kernels do not compute the quantised model on `probe`."""
    calibration = msgspec.json.decode(calibration_json, type=_Calibration)
    int8_graph = _Int8Graph(graph, calibration.layers)
    if set(int8_graph.layer_names) != set(calibration.layers):
        raise ValueError("the INT8 ranges were measured with another module or PyTorch version")
    proto, tensors = int8_graph.quantize(weights, calibration.ranges)
    session = OnnxSession(proto, tensors, thread_count)
    (expected,) = OnnxSession(proto, tensors, 1, is_optimized=False).compute_outputs(probe)
    error = _compute_error(session.compute_outputs(probe)[0], expected)
    if not error <= FEATURE_ERROR_MAX:
        raise ValueError(f"the integer kernels differ from the quantised model by {error:.0%}")
    return session


def _compute_error(actual: Array, expected: Array) -> float:
    return float(np.linalg.norm(actual - expected) / (np.linalg.norm(expected) or 1))


class _Int8Graph:
    def __init__(self, graph: OnnxGraph, layer_names: list[str] | None) -> None:
        """Round the layers in `layer_names`, or all that can be."""
        self._graph = graph
        self._selected_names = layer_names
        self._consumers: dict[str, list[onnx.NodeProto]] = defaultdict(list)
        for node in graph.proto.graph.node:
            for name in node.input:
                self._consumers[name].append(node)
        self._layers: dict[str, _Layer] = {}  # by the node's output
        # Each rounded activation, and the activation whose range it has.
        self._range_names: dict[str, str] = {}
        for node in graph.proto.graph.node:
            self._plan_node(node)

    @property
    def layer_names(self) -> list[str]:
        return list(self._layers)

    def measure_ranges(self, weights: Weights, batches: list[Array]) -> _Ranges:
        """Return the mean over `batches` of each activation's range."""
        names = sorted(self._range_names)
        proto = onnx.ModelProto()
        proto.CopyFrom(self._graph.proto)
        del proto.graph.output[:]
        proto.graph.output.extend(map(onnx.helper.make_empty_tensor_value_info, names))
        session = OnnxSession(proto, {name: weights[name] for name in self._graph.tensor_names}, 1)
        quantiles = (_CLIPPED_FRACTION, 1 - _CLIPPED_FRACTION)
        ranges = [
            [np.quantile(values, quantiles) for values in session.compute_outputs(batch)]
            for batch in track_progress("Measuring ranges", batches)
        ]
        return dict(zip(names, np.mean(ranges, axis=0).tolist(), strict=True))

    def quantize(self, weights: Weights, ranges: _Ranges) -> tuple[onnx.ModelProto, Weights]:
        if missing := set(self._range_names.values()) - ranges.keys():
            raise ValueError(f"the INT8 ranges lack the activation {min(missing)}")
        builder = _GraphBuilder(
            weights, {key: ranges[name] for key, name in self._range_names.items()}
        )
        source = self._graph.proto.graph
        builder.round_activations([source.input[0].name])
        folded = {
            layer.normalization.output[0] for layer in self._layers.values() if layer.normalization
        }
        for node in source.node:
            if node.output[0] in self._layers:
                builder.add_layer(self._layers[node.output[0]])
            elif node.output[0] not in folded:
                builder.add_node(node)
        proto = onnx.ModelProto()
        proto.CopyFrom(self._graph.proto)
        del proto.graph.node[:]
        proto.graph.node.extend(builder.nodes)
        proto.graph.initializer.extend(builder.constants)
        used_names = {name for node in builder.nodes for name in node.input}
        tensors = {name: weights[name] for name in self._graph.tensor_names if name in used_names}
        return proto, tensors | builder.tensors

    def _plan_node(self, node: onnx.NodeProto) -> None:
        rounded, output = self._range_names, node.output[0]
        is_layer = node.op_type == "Conv" or (
            node.op_type == "Gemm" and _get_attributes(node) == {"alpha": 1, "beta": 1, "transB": 1}
        )
        is_selected = self._selected_names is None or output in self._selected_names
        if is_layer and is_selected and self._has_only_stored_parameters(node):
            normalization = self._find_only_consumer(output, "BatchNormalization")
            if normalization and not self._has_only_stored_parameters(normalization):
                normalization = None
            self._layers[output] = _Layer(node, normalization)
            rounded.setdefault(node.input[0], node.input[0])
            output = (normalization or node).output[0]
        elif node.op_type == "MaxPool" and node.input[0] in rounded:
            rounded[output] = rounded[node.input[0]]
            return
        elif node.op_type != "Add" or not all(name in rounded for name in node.input):
            return
        # Rounding to a range that starts at zero does the work of a ReLU.
        if activation := self._find_only_consumer(output, "Relu"):
            output = activation.output[0]
        rounded[output] = output

    def _has_only_stored_parameters(self, node: onnx.NodeProto) -> bool:
        return set(node.input[1:]) <= set(self._graph.tensor_names)

    def _find_only_consumer(self, name: str, operation: str) -> onnx.NodeProto | None:
        consumers = self._consumers[name]
        is_output = name == self._graph.proto.graph.output[0].name
        is_match = len(consumers) == 1 and consumers[0].op_type == operation and not is_output
        return consumers[0] if is_match else None


class _GraphBuilder:
    """Writes the QuantizeLinear and DequantizeLinear pairs that the runtime fuses into kernels."""

    def __init__(self, weights: Weights, ranges: _Ranges) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[onnx.TensorProto] = []
        self.tensors: dict[str, Array] = {}
        self._weights = weights
        self._ranges = ranges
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

    def add_layer(self, layer: _Layer) -> None:
        node, normalization = layer
        kernel, *biases = (self._weights[name] for name in node.input[1:])
        bias = biases[0] if biases else np.zeros(len(kernel), np.float32)
        gain: Array = np.ones(len(kernel), np.float32)
        if normalization is not None:
            scale, shift, mean, variance = (self._weights[name] for name in normalization.input[1:])
            gain = scale / np.sqrt(
                variance + np.float32(_get_attributes(normalization).get("epsilon", 1e-5))
            )
            bias = (bias - mean) * gain + shift
        rows = kernel.reshape(len(kernel), -1) * gain[:, None]
        input_scale = self._scales[node.input[0]]
        # The second bound keeps the bias of a channel with tiny weights within 32 bits.
        scales = np.maximum(
            np.abs(rows).max(axis=1) / _WEIGHT_LEVEL_MAX, np.abs(bias) / input_scale / 2**30
        )
        scales = np.maximum(scales, np.float32(1e-20))
        rows /= scales[:, None]
        levels = np.rint(rows, out=rows).astype(np.int8).reshape(kernel.shape)
        bias_levels = np.rint(bias / (scales * input_scale)).astype(np.int32)
        output = (normalization or node).output[0]
        copy = onnx.NodeProto()
        copy.CopyFrom(node)
        copy.input[1:] = [
            self._add_levels(f"{output}/weight", levels, scales),
            self._add_levels(f"{output}/bias", bias_levels, scales * input_scale),
        ]
        copy.output[0] = output
        self.add_node(copy)

    def _add_levels(self, name: str, levels: Array, scales: Array) -> str:
        self.tensors[f"{name}/q"] = levels
        parameters = self._add_parameters(name, scales, np.zeros(len(scales), levels.dtype))
        self.nodes.append(
            onnx.helper.make_node("DequantizeLinear", [f"{name}/q", *parameters], [name], axis=0)
        )
        return name

    def _add_parameters(self, name: str, scale: object, zero_point: object) -> list[str]:
        names = [f"{name}/scale", f"{name}/zero_point"]
        for value, value_name in zip((scale, zero_point), names, strict=True):
            self.constants.append(onnx.numpy_helper.from_array(np.asarray(value), value_name))
        return names


def _get_attributes(node: onnx.NodeProto) -> dict[str, float]:
    return {entry.name: onnx.helper.get_attribute_value(entry) for entry in node.attribute}
