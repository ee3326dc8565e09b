"""Returns freed memory to the kernel. Other C libraries than glibc do so by themselves.

glibc raises its mmap threshold to the size of the largest block freed so far, and then keeps such
blocks in its heap. One model swap would leave several model-sized buffers resident for good.
"""

import contextlib
import ctypes
from collections.abc import Iterator

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
# Above the 256 KiB that asyncio allocates for every read from a socket.
_THRESHOLD_BYTES = 1 << 19
_MMAP_THRESHOLD_BYTES_MAX = 32 << 20  # the most that glibc accepts

_libc = ctypes.CDLL(None)


def release_large_blocks_on_free() -> None:
    """For a process that allocates large blocks rarely, since each then causes page faults."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_MMAP_THRESHOLD, _THRESHOLD_BYTES)
        _libc.mallopt(_M_TRIM_THRESHOLD, _THRESHOLD_BYTES)
    use_single_arena()


def keep_freed_memory() -> None:
    """For the server: freeing an ONNX Runtime session holds the GIL, for ResNet-18 20 ms while its
    pages are unmapped and 2 ms otherwise. The next version's session reuses the memory."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES_MAX)
        _libc.mallopt(_M_TRIM_THRESHOLD, -1)
    use_single_arena()


@contextlib.contextmanager
def reuse_large_blocks() -> Iterator[None]:
    """Suspend `release_large_blocks_on_free`, for code with many large temporary arrays."""
    keep_freed_memory()
    try:
        yield
    finally:
        release_large_blocks_on_free()


def use_single_arena() -> None:
    """Call this before starting threads. `malloc_trim` cannot shrink the other arenas' heaps."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_ARENA_MAX, 1)


def release_free_memory() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
