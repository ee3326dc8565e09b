"""Damage to a device that a write through the file system cannot imitate."""

import contextlib
import errno
import io
import os
from pathlib import Path


@contextlib.contextmanager
def simulate_device_damage(monkeypatch, path):
    """The last byte of `path` changes once the file is dropped from the page cache."""

    def drop_pages(descriptor, offset, length, advice):
        is_whole_file = (offset, length, advice) == (0, 0, os.POSIX_FADV_DONTNEED)
        if is_whole_file and os.path.samestat(os.fstat(descriptor), path.stat()):
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    content = path.read_bytes()
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fadvise", drop_pages)
        yield


def damage_inode(monkeypatch, damaged_path):
    """As on ext4, every lookup of that name fails, so it can be neither deleted nor replaced."""

    def wrap_function(function):
        def call_unless_damaged(*arguments, dir_fd=None, **options):
            parent = Path(f"/proc/self/fd/{dir_fd}").readlink() if dir_fd else Path()
            for item in arguments[:2]:
                if isinstance(item, str | Path) and (parent / item).is_relative_to(damaged_path):
                    raise OSError(errno.EBADMSG, "Bad message", str(item))
            return function(*arguments, **options, **({"dir_fd": dir_fd} if dir_fd else {}))

        return call_unless_damaged

    for name in ("stat", "lstat", "open", "unlink", "replace", "listdir", "mkdir"):
        monkeypatch.setattr(os, name, wrap_function(getattr(os, name)))
    monkeypatch.setattr(io, "open", wrap_function(io.open))
