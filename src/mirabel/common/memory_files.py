"""Linux's memory files. Some Python builds, such as conda-forge's, lack these names."""

import ctypes
import os

F_ADD_SEALS, F_GET_SEALS = 1033, 1034
F_SEAL_SHRINK, F_SEAL_WRITE = 2, 8
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2

_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed")
    return descriptor


def copy_to_memory_file(name: str, content: bytes) -> int:
    """Return a descriptor that a child process can inherit. It needs no writable directory."""
    with os.fdopen(create_memory_file(name), "wb") as file:
        file.write(content)
        return os.dup(file.fileno())
