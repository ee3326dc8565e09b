"""Serve an ONNX graph whose weights change at each version. It needs the `torch` extra."""

import functools
import os
from collections.abc import Sequence

import numpy as np
import onnx

from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.runtime.onnx_nans import propagate_nans

# Unless this is set, importing the runtime starts a thread that sends usage events to Microsoft.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")

import onnxruntime

INPUT_NAME = "mirabel.inputs"
OUTPUT_NAME = "0"  # in stored INT8 ranges, the output is the only name that is a number

_LOG_FATAL_ONLY = 4  # errors arrive as exceptions


class OnnxGraph:
    """A graph without weights. Its first input is the batch, and the others name tensors."""

    def __init__(self, content: bytes) -> None:
        self.proto = onnx.load_from_string(content)
        self.tensor_names = [entry.name for entry in self.proto.graph.input[1:]]
        del self.proto.graph.input[1:]
        self._content = content

    def infer_shape(self, name: str) -> list[int]:
        """An unknown size is 0, and an unknown shape is empty."""
        return _infer_shapes(self._content).get(name, [])

    def create_session(
        self, weights: Weights, thread_count: int, is_optimized: bool = True
    ) -> "OnnxSession":
        tensors = {name: weights[name] for name in self.tensor_names}
        return OnnxSession(self.proto, tensors, thread_count, is_optimized)


class OnnxSession:
    """Building one folds and repacks the tensors for this CPU, without the GIL.

    Without `is_optimized` it runs each node as written, and is quick to build for a single run.
    """

    def __init__(
        self, graph: onnx.ModelProto, tensors: Weights, thread_count: int, is_optimized: bool = True
    ) -> None:
        options = onnxruntime.SessionOptions()
        if not is_optimized:
            options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
            options.enable_cpu_mem_arena = options.enable_mem_pattern = False
        options.intra_op_num_threads = thread_count
        options.log_severity_level = _LOG_FATAL_ONLY
        # An idle worker would spin for about 50 ms. At real-time priority, that blocks any thread
        # on its core that has a part of the batch, or that loads a model and holds the GIL.
        options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        if any(tensor.dtype == np.int8 for tensor in tensors.values()) and _check_saturation():
            options.add_session_config_entry("session.x64quantprecision", "1")
        # The tensors are passed by reference: protobuf would copy them while it holds the GIL.
        proto = onnx.ModelProto()
        proto.CopyFrom(graph)
        propagate_nans(proto.graph, tensors)
        arrays = {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
        # The runtime copies an initialiser, and reads an input in place.
        self._constant_inputs = {} if is_optimized else arrays
        for name, array in arrays.items():
            data_type = onnx.helper.np_dtype_to_tensor_dtype(array.dtype)
            if is_optimized:
                entry = proto.graph.initializer.add(
                    name=name,
                    dims=array.shape,
                    data_type=data_type,
                    data_location=onnx.TensorProto.EXTERNAL,
                )
                entry.external_data.add(key="location", value="memory")
            else:
                value = onnx.helper.make_tensor_value_info(name, data_type, array.shape)
                proto.graph.input.append(value)
        if is_optimized:
            values = list(map(onnxruntime.OrtValue.ortvalue_from_numpy, arrays.values()))
            options.add_external_initializers(list(arrays), values)
        self._session = onnxruntime.InferenceSession(
            proto.SerializeToString(), options, providers=["CPUExecutionProvider"]
        )
        self._session.disable_fallback()

    def compute_outputs(self, inputs: Array) -> list[FloatArray]:
        feeds = {INPUT_NAME: inputs, **self._constant_inputs}
        outputs: list[FloatArray] = self._session.run(None, feeds)
        return outputs


def list_used_nodes(nodes: Sequence[onnx.NodeProto], output_name: str) -> list[onnx.NodeProto]:
    """The runtime would also run the nodes whose results are not read."""
    used_names, used_nodes = {output_name}, []
    for node in reversed(nodes):
        if node.output[0] in used_names:
            used_names.update(node.input)
            used_nodes.append(node)
    return used_nodes[::-1]


@functools.lru_cache(maxsize=2)
def _infer_shapes(content: bytes) -> dict[str, list[int]]:
    graph = onnx.shape_inference.infer_shapes(content).graph
    return {
        value.name: [size.dim_value for size in value.type.tensor_type.shape.dim]
        for value in (*graph.input, *graph.value_info)
    }


@functools.cache
def _check_saturation() -> bool:
    """Return whether 8-bit products overflow here, as they do on x86 without VNNI.

    The runtime's remedy halves the speed, and it also applies it on some CPUs that need none.
    """
    graph = onnx.parser.parse_model(
        """<ir_version: 8, opset_import: ["": 17]>
        product (uint8[4, 64] left, int8[64, 16] right) => (int32[4, 16] sums) {
            sums = MatMulInteger(left, right)
        }"""
    )
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(
        graph.SerializeToString(), options, providers=["CPUExecutionProvider"]
    )
    operands = {"left": np.full((4, 64), 255, np.uint8), "right": np.full((64, 16), 127, np.int8)}
    return bool((session.run(None, operands)[0] != 64 * 255 * 127).any())
