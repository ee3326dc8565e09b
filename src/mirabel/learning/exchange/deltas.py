"""Model deltas: the quantised step from one committed version to the next."""

from mmap import mmap
from typing import Literal

import msgspec

from mirabel.common.files import Bytes
from mirabel.learning.exchange.quantization import (
    QuantizedVector,
    dequantize_vector,
    quantize_vector,
)
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import InvalidModelError, Model
from mirabel.learning.model.model_files import BASE_DIGEST, decode_tensors


class _Delta(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    step: QuantizedVector


_decode_delta = msgspec.msgpack.Decoder(_Delta).decode


def encode_delta(model: Model, step: FloatArray, bits: float) -> bytes:
    return msgspec.msgpack.encode(_Delta(1, quantize_vector(model, step, bits)))


def add_delta(model: Model, base_weights: Weights, delta_bytes: Bytes) -> Weights:
    """Return the next version. The coordinator commits this result, so boxes rebuild it exactly."""
    try:
        vector = dequantize_vector(model, _decode_delta(delta_bytes).step)
    except (msgspec.DecodeError, ValueError) as error:
        raise InvalidModelError(f"invalid model delta: {error}") from None
    for name, tensor in model.view_parameters(vector).items():
        tensor += base_weights[name]
    return model.replace_parameters(base_weights, vector)


def apply_delta(model: Model, base_bytes: Bytes | mmap, delta_bytes: Bytes) -> bytes:
    """Return the next version's file, or raise `InvalidModelError`. It needs no base file."""
    weights = decode_tensors(base_bytes)
    if BASE_DIGEST not in weights:
        weights = dict(model.deserialize(base_bytes))
    return model.serialize_version(add_delta(model, weights, delta_bytes))
