"""Anonymous shared memory, packed into few pages. A wake-up pays for each page that it touches."""

import mmap

_WORD_BYTES = 8


class SharedAllocator:
    """Allocate before the fork. The memory is zeroed, and aligned to 64-bit words."""

    def __init__(self) -> None:
        self._free = memoryview(b"")

    def allocate_bytes(self, byte_count: int) -> memoryview:
        if byte_count > mmap.PAGESIZE // 4:
            return memoryview(mmap.mmap(-1, byte_count))
        if byte_count > len(self._free):
            self._free = memoryview(mmap.mmap(-1, mmap.PAGESIZE))
        memory, self._free = self._free, self._free[byte_count + -byte_count % _WORD_BYTES :]
        return memory[:byte_count]

    def allocate_integers(self, count: int) -> "memoryview[int]":
        return self.allocate_bytes(_WORD_BYTES * count).cast("q")

    def allocate_floats(self, count: int) -> "memoryview[float]":
        return self.allocate_bytes(_WORD_BYTES * count).cast("d")
