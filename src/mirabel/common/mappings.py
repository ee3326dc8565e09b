"""A read-only mapping of a file, whose writable copies take memory only where they are written."""

import mmap
import os
import weakref
from typing import Self


class CopyableMapping(mmap.mmap):
    """The file must never change."""

    _descriptor: int

    def __new__(cls, descriptor: int) -> Self:
        mapping = super().__new__(cls, descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
        mapping._descriptor = os.dup(descriptor)
        weakref.finalize(mapping, os.close, mapping._descriptor)
        return mapping

    def map_copy(self) -> mmap.mmap:
        return mmap.mmap(self._descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE)
