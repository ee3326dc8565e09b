"""Lossy coding of a parameter vector: uniform quantisation per tensor, then Huffman coding."""

import math
from typing import Annotated

import msgspec
import numpy as np
import zstandard

from mirabel.common.files import Bytes
from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.model.model import Model

_LEVEL_MAX = 127
_TENSOR_COUNT_MAX = 16_384
# Biases, heads and other small tensors of a whole model get three more bits.
_SMALL_TENSOR_SIZE = 8192
_SMALL_TENSOR_STEP_FRACTION = 1 / 8
# A small whole model may take this many bytes: it has less redundancy, and little to save.
_SMALL_MODEL_BYTES = 64_000
_ATTEMPT_COUNT_MAX = 6
_BLOCK_SIZE = 1 << 15  # a temporary array of this size stays in the cache, and needs no new pages
# Quantising a Gaussian with a step of `r` standard deviations takes log2(this / r) bits.
_GAUSSIAN_WIDTH = math.sqrt(2 * math.pi * math.e)
_SIZE_TOLERANCE = 1.02
# The levels have no repeats worth matching, so a minimal match table leaves only entropy coding.
_COMPRESSION = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, write_content_size=1
)


class QuantizedVector(msgspec.Struct, frozen=True, array_like=True):
    # One per parameter tensor. Without the limit, each byte of a body could become a Python float.
    steps: Annotated[tuple[float, ...], msgspec.Meta(max_length=_TENSOR_COUNT_MAX)]
    levels: bytes  # a Zstandard frame of one int8 per parameter


def quantize_vector(model: Model, vector: FloatArray, bits: float) -> QuantizedVector:
    """Encode the finite `vector` in about `bits` per parameter, with each large tensor's error
    proportional to its root mean square."""
    levels = np.empty(model.parameter_count, np.int8)
    compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
    small_size = 0
    if not model.trains_scales:
        small_size = _SMALL_TENSOR_SIZE
        bits = max(bits, min(8 * _SMALL_MODEL_BYTES / model.parameter_count, 8))
    relative_step = _GAUSSIAN_WIDTH / 2**bits
    for _ in range(_ATTEMPT_COUNT_MAX):
        steps = tuple(
            _quantize_tensor(vector[part], relative_step, levels[part], small_size)
            for part in model.parameter_slices.values()
        )
        frame = compressor.compress(levels.data)
        actual_bits = 8 * len(frame) / model.parameter_count
        if actual_bits <= bits * _SIZE_TOLERANCE:
            break
        relative_step *= 2 ** (1.5 * (actual_bits - bits))
    return QuantizedVector(steps, frame)


def dequantize_vector(model: Model, quantized: QuantizedVector) -> FloatArray:
    """Decode with one float32 product per element, which gives equal bits on every machine.

    Raise `ValueError` if `quantized` does not describe a vector of this model.
    """
    vector = decode_levels(model, quantized).astype(np.float32)
    with np.errstate(over="ignore", invalid="ignore"):
        for step, part in zip(quantized.steps, model.parameter_slices.values(), strict=True):
            vector[part] *= np.float32(step)
    return vector


def decode_levels(model: Model, quantized: QuantizedVector) -> np.ndarray:
    """Return one int8 for each parameter. Raise `ValueError` as `dequantize_vector` does."""
    if len(quantized.steps) != len(model.parameter_slices):
        raise ValueError(f"{len(quantized.steps)} steps, expected {len(model.parameter_slices)}")
    return np.frombuffer(_decompress_levels(model, quantized.levels), np.int8)


def _quantize_tensor(
    values: FloatArray, relative_step: float, levels: np.ndarray, small_size: int
) -> float:
    """Write the levels of `values` to `levels` and return the step."""
    step = max(float(values.max(initial=0)), -float(values.min(initial=0))) / _LEVEL_MAX
    if len(values) <= small_size:
        relative_step *= _SMALL_TENSOR_STEP_FRACTION
    step = max(step, relative_step * math.sqrt(float(values @ values) / max(len(values), 1)))
    step = float(max(np.float32(step), np.finfo(np.float32).tiny))
    for start in range(0, len(values), _BLOCK_SIZE):
        scaled = values[start : start + _BLOCK_SIZE] / step
        levels[start : start + _BLOCK_SIZE] = np.rint(scaled, out=scaled)
    return step


def _decompress_levels(model: Model, frame: Bytes) -> bytes:
    try:
        # The declared size bounds the allocation, so it is checked first.
        size = zstandard.frame_content_size(frame)
        if size != model.parameter_count:
            raise ValueError(f"{size} levels, expected {model.parameter_count}")
        return zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ValueError(f"the levels do not decompress: {error}") from None
