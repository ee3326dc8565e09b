"""What certification found out about a module, as the model's tensor `CERTIFICATE` stores it.

This file and those that it imports need no PyTorch, and suffice to serve a model that has a graph.
"""

import functools
import logging
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import zstandard

from mirabel.learning.model.backbone import CERTIFICATE, INT8_RANGES, Array, Weights
from mirabel.learning.runtime.onnx_int8 import create_int8_session
from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession

logger = logging.getLogger(__name__)

_CONTENT_BYTES_MAX = 256 << 20


class Certificate(msgspec.Struct, frozen=True):
    input_shape: tuple[int, ...]
    trace_digest: bytes  # identifies the module's code; see `torch_traces`
    graph: bytes  # ONNX without the weights
    graph_refusal: str  # why `graph` is empty
    batching_refusal: str  # why PyTorch must not run it on a whole batch; empty if it may
    format_version: Literal[1] = 1

    def describe(self) -> str:
        serving, training = "ONNX Runtime serves the module: its operators are on the allowlist", ""
        if self.graph_refusal:
            serving = (
                f"PyTorch serves the module row by row, in float32 and slower: {self.graph_refusal}"
            )
        if self.batching_refusal:
            training = f"\nBoxes train it row by row, which is slower: {self.batching_refusal}"
        return serving + training


class Sessions(NamedTuple):
    float32: OnnxSession  # not optimised if there is `int8`, since it then only serves as a check
    int8: OnnxSession | None


def encode_certificate(certificate: Certificate) -> Array:
    compressor = zstandard.ZstdCompressor(write_checksum=True)  # a probe can miss a damaged graph
    return np.frombuffer(compressor.compress(msgspec.msgpack.encode(certificate)), np.uint8)


def read_certificate(weights: Weights, input_shape: tuple[int, ...]) -> Certificate | None:
    """Return `None` if there is none, or if it is of a later release or for another input."""
    certificate = (
        _decode_certificate(weights[CERTIFICATE].tobytes()) if CERTIFICATE in weights else None
    )
    return certificate if certificate and certificate.input_shape == input_shape else None


def create_sessions(content: bytes, weights: Weights, thread_count: int, probe: Array) -> Sessions:
    """`probe` is a float32 batch on which this CPU's integer kernels are checked."""
    graph, int8_session = OnnxGraph(content), None
    if INT8_RANGES in weights:
        calibration = weights[INT8_RANGES].tobytes()
        try:
            int8_session = create_int8_session(graph, weights, calibration, thread_count, probe)
        except Exception as error:  # the runtime's exceptions share no narrower base class
            logger.warning("serving_in_fp32", extra={"reason": describe_error(error)})
    return Sessions(graph.create_session(weights, thread_count, int8_session is None), int8_session)


def describe_error(error: Exception) -> str:
    return f"{type(error).__name__}: {str(error)[:300]}"


@functools.lru_cache(maxsize=2)
def _decode_certificate(content: bytes) -> Certificate | None:
    try:
        if not 0 < zstandard.frame_content_size(content) <= _CONTENT_BYTES_MAX:
            return None
        return msgspec.msgpack.decode(zstandard.decompress(content), type=Certificate)
    except (zstandard.ZstdError, msgspec.DecodeError):
        return None
