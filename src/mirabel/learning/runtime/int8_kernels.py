"""Forms of an INT8 convolution that give the same integers, and run faster on this CPU.

journal/one-worker-per-core.md has their timings.
"""

import functools
import math
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array

# The runtime's direct kernel multiplies four channels at a time. Other inputs are copied by tap.
BLOCK_WIDTH = 4
_STRIDE = 2
_MATRIX_CHANNEL_COUNT_MIN = 128


class BlockedKernel(NamedTuple):
    """It reads `BLOCK_WIDTH` adjacent pixels as one, and writes two pixels as one."""

    levels: Array
    attributes: dict[str, Any]


@functools.cache
def read_cpu_flags() -> frozenset[str]:
    with Path("/proc/cpuinfo").open() as file:
        return frozenset(next((line for line in file if line.startswith("flags")), "").split())


def choose_zero_point(levels: Array) -> int:
    """Weights with a zero point other than 0 get the matrix kernel, which alone can use AMX."""
    is_wide = levels.ndim == 4 and levels.shape[1] >= _MATRIX_CHANNEL_COUNT_MIN
    return -1 if is_wide and "amx_int8" in read_cpu_flags() else 0


def has_blocked_form(levels: Array, attributes: dict[str, Any]) -> bool:
    """Return whether it is like a network's first convolution: colours, with a stride of 2."""
    if levels.ndim != 4 or levels.shape[1] != 3 or attributes["group"] != 1:
        return False
    _, left, _, right = attributes["pads"]
    return (
        attributes["strides"][1] == _STRIDE
        and attributes["dilations"][1] == 1
        and levels.shape[3] - left - right in (1, 2)  # the output is half as wide
        and not read_cpu_flags().isdisjoint(("avx512_vnni", "avx_vnni"))
    )


def create_blocked_kernel(levels: Array, attributes: dict[str, Any]) -> BlockedKernel:
    """The input's width must be a multiple of `BLOCK_WIDTH`."""
    output_count, channel_count, height, width = levels.shape
    top, left, bottom, _ = attributes["pads"]
    left_count = math.ceil(left / BLOCK_WIDTH)
    start = left_count * BLOCK_WIDTH - left
    block_count = max(math.ceil((start + _STRIDE + width) / BLOCK_WIDTH), left_count + 1)
    blocked = np.zeros((2, output_count, channel_count, height, block_count * BLOCK_WIDTH), np.int8)
    for index, offset in enumerate((start, start + _STRIDE)):
        blocked[index, ..., offset : offset + width] = levels
    blocked = blocked.reshape(2 * output_count, channel_count, height, block_count, BLOCK_WIDTH)
    return BlockedKernel(
        blocked.transpose(0, 4, 1, 2, 3).reshape(2 * output_count, -1, height, block_count),
        attributes
        | {
            "kernel_shape": [height, block_count],
            "strides": [attributes["strides"][0], 1],
            "pads": [top, left_count, bottom, block_count - 1 - left_count],
        },
    )
