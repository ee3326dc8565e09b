"""Damage that only a read from the device shows."""

import contextlib
import os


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
