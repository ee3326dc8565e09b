"""Low-rank changes to the first kernels of a model that trains scales.

A scale reweights a channel, but cannot make it ignore noise or streaks. So each filter of these
kernels also moves along the kernel's `RANK` principal directions. The directions are fixed, which
makes the average of two boxes' coefficients the average of their kernels. See journal/scales.md.
"""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.heads import create_slices

RANK = 16
# `[filters, RANK]`, with the kernels in order, in units of each filter's norm.
COEFFICIENTS = "scales.coefficients"
# `[RANK, sum of the kernels' filter sizes]`. One kernel's rows are orthogonal.
DIRECTIONS = "anchors.directions"

_FILTER_COUNT_MAX = 1024
# With directions of this length, the coefficients share the scales' learning rate.
_DIRECTION_NORM = 0.12


def select_kernels(shapes: Mapping[str, tuple[int, ...]]) -> tuple[str, ...]:
    """Return the first tensors of `shapes` that have at least `RANK` inputs and outputs.

    That leaves out the kernel that reads the pixels. A dark frame's mean is far larger than its
    contrast, so the running statistics could not follow a change to it.
    """
    names = [name for name, shape in shapes.items() if len(shape) > 1 and min(shape[:2]) >= RANK]
    totals = itertools.accumulate(shapes[name][0] for name in names)
    return tuple(itertools.compress(names, (total <= _FILTER_COUNT_MAX for total in totals)))


def get_tensor_shapes(kernel_shapes: Sequence[tuple[int, ...]]) -> dict[str, tuple[int, int]]:
    return {
        COEFFICIENTS: (sum(shape[0] for shape in kernel_shapes), RANK),
        DIRECTIONS: (RANK, sum(math.prod(shape[1:]) for shape in kernel_shapes)),
    }


def create_tensors(kernels: Sequence[FloatArray]) -> Weights:
    """Return `DIRECTIONS`, and `COEFFICIENTS` that change nothing."""
    directions = []
    for kernel in kernels:
        filters = kernel.reshape(len(kernel), -1) / np.maximum(_compute_norms(kernel), 1e-30)
        directions.append(np.linalg.svd(np.nan_to_num(filters), full_matrices=False).Vh[:RANK])
    return {
        COEFFICIENTS: np.zeros((sum(map(len, kernels)), RANK), np.float32),
        DIRECTIONS: _DIRECTION_NORM * np.concatenate(directions, axis=1, dtype=np.float32),
    }


class LowRankKernels:
    """Computes in float64, so that every machine rounds a kernel to the same float32 values."""

    def __init__(self, names: Sequence[str], weights: Weights) -> None:
        self._parts = list(_split_tensors(names, weights))

    def compute_kernels(self, weights: Weights) -> dict[str, FloatArray]:
        kernels = {}
        for name, rows, norms, directions in self._parts:
            change = (weights[COEFFICIENTS][rows] * norms) @ directions
            kernels[name] = weights[name] + change.astype(np.float32).reshape(weights[name].shape)
        return kernels

    def project_gradients(self, gradients: Mapping[str, FloatArray]) -> FloatArray:
        """Return the gradient of `COEFFICIENTS`, given those of the kernels."""
        parts = [
            gradients[name].reshape(len(norms), -1) @ directions.T * norms
            for name, _, norms, directions in self._parts
        ]
        return np.concatenate(parts, dtype=np.float32)


def _split_tensors(
    names: Sequence[str], weights: Weights
) -> Iterator[tuple[str, slice, Array, Array]]:
    row_slices = create_slices(tuple(len(weights[name]) for name in names))
    column_slices = create_slices(tuple(weights[name][0].size for name in names))
    for name, rows, columns in zip(names, row_slices, column_slices, strict=True):
        directions = weights[DIRECTIONS][:, columns].astype(np.float64)
        yield name, rows, _compute_norms(weights[name]), directions


def _compute_norms(kernel: FloatArray) -> Array:
    filters = kernel.reshape(len(kernel), -1).astype(np.float64)
    norms: Array = np.linalg.norm(filters, axis=1, keepdims=True)
    return norms
