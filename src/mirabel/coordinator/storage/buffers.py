"""Block-aligned buffers, which `O_DIRECT` writes without a copy."""

import numpy as np

BLOCK_BYTES = 4096


def allocate_buffer(size: int) -> memoryview:
    """Return an uninitialised, writable buffer whose address is a multiple of `BLOCK_BYTES`."""
    array = np.empty(size + BLOCK_BYTES, np.uint8)
    start = -array.ctypes.data % BLOCK_BYTES
    return array.data[start : start + size]


def is_aligned(buffer: memoryview) -> bool:
    return np.frombuffer(buffer, np.uint8).ctypes.data % BLOCK_BYTES == 0
