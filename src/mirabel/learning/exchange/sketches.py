"""Short random projections of updates, which preserve the cosine between two of them.

This is the count sketch of Charikar, Chen and Farach-Colton. It lets the leader cluster updates
from their summaries, without reading one.
"""

import functools
import hashlib
from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import RUNNING_MEAN

SKETCH_BYTES = 4093  # a prime, so that no row or column of a tensor shares its buckets
_LEVEL_MAX = 127


def find_input_layer(model: Model) -> slice:
    """Return the parameters of the first matrix or kernel that the backbone defines and trains.

    Drifts differ most there. In later layers, updates differ more by the boxes' class mixes. In
    a model that trains scales, the channels' running means play that part.
    """
    if model.trains_scales:
        return model.parameter_slices[RUNNING_MEAN]
    names = (name for name in model.tensor_types if len(model.parameter_shapes.get(name, ())) >= 2)
    return model.parameter_slices[next(names)]  # the heads, at least, are a matrix


def encode_sketch(delta: FloatArray) -> bytes:
    """Return one int8 per bucket. A cosine from two sketches has a standard error of 0.016."""
    values = np.zeros(len(delta) + -len(delta) % SKETCH_BYTES, np.float32)
    np.multiply(delta, _create_signs(len(delta)), out=values[: len(delta)])
    sums = values.reshape(-1, SKETCH_BYTES).sum(axis=0, dtype=np.float64)
    scale = _LEVEL_MAX / (np.abs(sums).max() or 1)
    return bytes(np.rint(sums * scale).astype(np.int8))


def decode_sketches(sketches: Sequence[bytes]) -> FloatArray:
    """Return one row of unit length, or of zeros, per sketch."""
    content = b"".join(sketch.ljust(SKETCH_BYTES, b"\0") for sketch in sketches)
    rows = np.frombuffer(content, np.int8).reshape(-1, SKETCH_BYTES).astype(np.float32)
    rows /= np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1)
    return rows


@functools.lru_cache(maxsize=2)
def _create_signs(count: int) -> Array:
    """A hash gives the same signs on every replica, whatever its version of NumPy."""
    bits = np.frombuffer(hashlib.shake_128(b"mirabel sketch").digest(count // 8 + 1), np.uint8)
    signs: Array = np.unpackbits(bits)[:count].astype(np.int8) * 2 - 1
    return signs
