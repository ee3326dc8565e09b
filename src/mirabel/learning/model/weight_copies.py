"""Writable copies of weights. Those of a box's model file share its pages until a write."""

import functools
import zlib
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from mirabel.common.mappings import CopyableMapping
from mirabel.learning.model.backbone import Array, Weights

_SHARED_BYTES_MIN = 1 << 16  # a smaller tensor is copied faster than its pages are mapped


def copy_weights(weights: Weights, names: Iterable[str]) -> dict[str, Array]:
    map_copy = functools.cache(CopyableMapping.map_copy)

    def copy_tensor(tensor: Array) -> Array:
        if tensor.nbytes < _SHARED_BYTES_MIN or (mapping := _find_mapping(tensor)) is None:
            return np.array(tensor)
        offset = tensor.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
        return np.ndarray(tensor.shape, tensor.dtype, map_copy(mapping), offset)

    return {name: copy_tensor(np.asarray(weights[name])) for name in names}


class PerturbedWeights(Mapping[str, Array]):
    """Every floating-point tensor differs, zeros included, and variances stay positive.

    A tensor is computed when it is read, so this takes no memory.
    """

    def __init__(self, weights: Weights) -> None:
        self._weights = weights

    def __getitem__(self, name: str) -> Array:
        if (tensor := self._weights[name]).dtype.kind != "f":
            return tensor
        generator = np.random.default_rng(zlib.crc32(name.encode()))
        offsets = generator.standard_normal(tensor.shape[-1:]) / 100
        offsets = np.abs(offsets) if tensor.ndim < 2 else offsets
        return np.asarray(tensor + offsets.astype(tensor.dtype))

    def __iter__(self) -> Iterator[str]:
        return iter(self._weights)

    def __len__(self) -> int:
        return len(self._weights)


def _find_mapping(tensor: Array) -> CopyableMapping | None:
    owner: object = tensor
    while isinstance(owner, np.ndarray | memoryview):
        owner = owner.base if isinstance(owner, np.ndarray) else owner.obj
    return owner if isinstance(owner, CopyableMapping) and tensor.flags.c_contiguous else None
