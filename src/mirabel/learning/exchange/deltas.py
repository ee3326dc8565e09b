"""Model deltas: the quantised step from one committed version to the next."""

from collections.abc import Iterator, Sequence
from io import BufferedReader
from mmap import mmap
from typing import Literal

import msgspec
import numpy as np

from mirabel.common.files import Bytes
from mirabel.learning.exchange.quantization import (
    QuantizedVector,
    decode_levels,
    dequantize_vector,
    quantize_vector,
)
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import InvalidModelError, Model
from mirabel.learning.model.model_files import BASE_DIGEST, decode_tensors, encode_version_header

_BLOCK_BYTES = 1 << 17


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


def generate_version_blocks(
    model: Model, header: bytes, base: BufferedReader, deltas: Sequence[Bytes]
) -> Iterator[Bytes]:
    """Yield the result of `apply_delta` for each of `deltas` in turn, with no copy of the model.

    `base` is positioned after its `header`. Each block overwrites the previous one. The caller must
    verify the digest: the result differs if `base` is damaged, or another program has written it.
    """
    try:
        steps = [_decode_delta(delta).step for delta in deltas]
        all_levels = [decode_levels(model, step) for step in steps]
    except (msgspec.DecodeError, ValueError) as error:
        raise InvalidModelError(f"invalid model delta: {error}") from None
    header, byte_counts = encode_version_header(model.spec, model.anchoring, header)
    yield header
    indices = {name: index for index, name in enumerate(model.parameter_slices)}
    values, products = np.empty((2, _BLOCK_BYTES // 4), np.float32)
    buffer = values.data.cast("B")
    for name, byte_count in byte_counts.items():
        part = model.parameter_slices.get(name)
        if part and byte_count != 4 * (part.stop - part.start):
            raise InvalidModelError(f"parameter {name[:80]!r} has {byte_count} bytes")
        for offset in range(0, byte_count, _BLOCK_BYTES):
            if base.readinto(block := buffer[: byte_count - offset]) != len(block):
                raise InvalidModelError(f"the file is truncated at tensor {name[:80]!r}")
            if part:
                start, count = part.start + offset // 4, len(block) // 4
                with np.errstate(over="ignore", invalid="ignore"):
                    for step, levels in zip(steps, all_levels, strict=True):
                        products[:count] = levels[start : start + count]
                        products[:count] *= np.float32(step.steps[indices[name]])
                        values[:count] += products[:count]
            yield block
