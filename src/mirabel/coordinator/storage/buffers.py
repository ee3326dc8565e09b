"""Reusable buffers for the updates that are being verified or summed."""

import contextlib
import functools
import mmap
import weakref
from collections import deque

import numpy as np

BLOCK_BYTES = 4096
# Large buffers are recycled, because faulting in fresh pages costs more than filling them.
_SIZE_CLASS_BYTES = 1 << 20
_IDLE_BYTES_PER_CLASS_MAX = 64 << 20


def allocate_buffer(size: int) -> memoryview:
    """Return an uninitialised, writable buffer.

    Its memory is reused only once no view of it remains, so a cancelled write can keep one.
    """
    if size < _SIZE_CLASS_BYTES:
        return np.empty(size, np.uint8).data
    capacity = size + -size % _SIZE_CLASS_BYTES
    try:
        mapping = _get_idle_mappings(capacity).pop()
    except IndexError:
        mapping = mmap.mmap(-1, capacity, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # the kernel may lack transparent huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE)
    array = np.frombuffer(mapping, np.uint8)
    weakref.finalize(array, _recycle_mapping, mapping)
    return array.data[:size]


def release_idle_buffers() -> None:
    """Unmap the buffers that wait to be reused."""
    _get_idle_mappings.cache_clear()


def _recycle_mapping(mapping: mmap.mmap) -> None:
    _get_idle_mappings(len(mapping)).append(mapping)


@functools.lru_cache(maxsize=4)
def _get_idle_mappings(capacity: int) -> deque[mmap.mmap]:
    return deque(maxlen=_IDLE_BYTES_PER_CLASS_MAX // capacity)
