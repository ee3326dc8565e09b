"""Map a model file through an immutable copy in memory, of which a host needs only one.

Mapping the file itself would not do: `mmap` and page faults could wait for the disk, and a damaged
disk would change the answers. Servers that share a copy find it in the CPU's last-level cache.
"""

import contextlib
import fcntl
import functools
import os
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path

import blake3
import numpy as np

from mirabel.common import memory_files
from mirabel.common.files import compute_digest, compute_file_digest
from mirabel.common.mappings import CopyableMapping
from mirabel.learning.model.backbone import Weights

_NAME = "mirabel-model"
_SEALS = memory_files.F_SEAL_WRITE | memory_files.F_SEAL_SHRINK
_LINK_DIRECTORY = Path("/dev/shm")
# A copy ends on a cache line, which aligns the backbone's matrices: they are the last tensors of a
# file. A batch of the reference model takes up to 1.8 times as long with unaligned ones.
_CACHE_LINE_BYTES = 64
_PART_BYTES = 1 << 16
_TENSORS_SUFFIX = "t"  # or a file and its own tensors could keep replacing one link


def map_sealed_copy(
    path: Path, is_shared: bool = True, expected_digest: str | None = None
) -> tuple[memoryview, str]:
    """Return the content of `path` and its digest. The kernel frees a copy with its last user.

    `mmap` and `munmap` of one copy take one kernel lock, in order of arrival. So a process of low
    priority must not share a copy that servers map and unmap: journal/whole-fleet.md.

    With `expected_digest`, the file is hashed only once, whether or not it has a shared copy.
    """
    if is_shared:
        digest = expected_digest or compute_file_digest(path)
        shared = _map_linked_copy(digest, -path.stat().st_size % _CACHE_LINE_BYTES)
        if shared and (not expected_digest or compute_file_digest(path) == digest):
            return shared, digest
    with path.open("rb") as file:
        if not (byte_count := os.fstat(file.fileno()).st_size):
            raise OSError(f"{path} is empty")
        parts = iter(functools.partial(file.read, _PART_BYTES), b"")
        return _create_copy(parts, -byte_count % _CACHE_LINE_BYTES, "" if is_shared else None)


def map_sealed_tensors(tensors: Weights) -> Weights:
    """Return contiguous copies of `tensors`. No private copy exceeds one index of a first axis."""

    def generate_parts() -> Iterator[bytes]:
        return (part.tobytes() for tensor in tensors.values() for part in tensor)

    hasher, copies, offset = blake3.blake3(), {}, 0
    for part in generate_parts():
        hasher.update(part)
    content = _map_linked_copy(hasher.hexdigest(), 0, _TENSORS_SUFFIX)
    content = content or _create_copy(generate_parts(), 0, _TENSORS_SUFFIX)[0]
    for name, tensor in tensors.items():
        values = np.frombuffer(content, tensor.dtype, tensor.size, offset)
        copies[name] = values.reshape(tensor.shape)
        offset += tensor.nbytes
    return copies


def _create_copy(parts: Iterable[bytes], offset: int, suffix: str | None) -> tuple[memoryview, str]:
    """`suffix` is that of the link through which others share the copy. With `None` it has none."""
    with contextlib.ExitStack() as stack:
        copy = stack.enter_context(os.fdopen(memory_files.create_memory_file(_NAME), "wb"))
        copy.write(bytes(offset))
        copy.writelines(parts)
        copy.flush()
        fcntl.fcntl(copy, memory_files.F_ADD_SEALS, _SEALS)
        buffer = CopyableMapping(copy.fileno())
        weakref.finalize(buffer, stack.pop_all().close)
    digest = compute_digest(content := memoryview(buffer)[offset:])
    if suffix is None:
        return content, digest
    if shared := _map_linked_copy(digest, offset, suffix):  # another process was making one too
        return shared, digest
    with contextlib.suppress(OSError):
        _get_link(digest, suffix).unlink(missing_ok=True)
        _get_link(digest, suffix).symlink_to(f"/proc/{os.getpid()}/fd/{copy.fileno()}")
    return content, digest


def _get_link(digest: str, suffix: str) -> Path:
    """A user has at most 512 links, so stale ones are overwritten and need no pruning."""
    return _LINK_DIRECTORY / f"{_NAME}-{os.geteuid()}-{digest[:2]}{suffix}"


def _map_linked_copy(digest: str, offset: int, suffix: str = "") -> memoryview | None:
    """The link is not trusted: it may be stale, and name any descriptor of any process."""
    link = _get_link(digest, suffix)
    with contextlib.suppress(OSError, ValueError):
        if link.readlink().readlink().name.startswith(f"memfd:{_NAME}"):
            with os.fdopen(os.open(link, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
                if fcntl.fcntl(file, memory_files.F_GET_SEALS) & _SEALS == _SEALS:
                    buffer = CopyableMapping(file.fileno())
                    content = memoryview(buffer)[offset:]
                    return content if compute_digest(content) == digest else None
    return None
