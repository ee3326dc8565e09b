"""Kills, power cuts and I/O errors at the file operations of a label's life, in a `virtual_box`."""

import contextlib
import errno
import os
import tempfile
from pathlib import Path


class Killed(BaseException):
    """The process has died. It completes no later operation, not even to clean up."""


def classify_file(path):
    """Return the kind of a file that holds labels or their use, or `None`."""
    path = Path(path)
    name = path.name[1:].rsplit(".", 2)[0] if path.suffix == ".tmp" else path.name
    if path.parent.name == "labels":
        return Path(name).suffix[1:] or ("segment" if name.isdigit() else name)
    if path.parent.name == "label_index":
        return "index"
    is_tracked = "update" in name or name in (
        "labels",
        "label_index",
        "label_position.json",
        "data",
    )
    return name if is_tracked else None


class FaultyDisk:
    """Calls `choose_fault(step)` at each operation, and models the page cache.

    A step is the process, the operation and the kind of file. A fault is "error", "kill" (before
    the operation), "kill_after" or `None`.
    """

    def __init__(self, data_dir, patch):
        self.choose_fault = lambda step: None
        self.process, self.is_dead = "agent", False
        self.unreadable_paths = set()
        self._directories = (data_dir, data_dir / "labels", data_dir / "label_index")
        self._links = data_dir.with_name("links")  # so that no inode is reused
        self._links.mkdir()
        self._names, self._contents = {}, {}  # the durable inodes by directory, and their bytes
        self._is_suspended = False
        for name in ("open", "iterdir", "unlink", "rename", "replace"):
            patch.setattr(Path, name, self._wrap(name, getattr(Path, name), lambda x, *_, **__: x))
        patch.setattr(os, "truncate", self._wrap("truncate", os.truncate, lambda x, _: x))
        patch.setattr(os, "pwrite", self._wrap("pwrite", os.pwrite, _get_descriptor_path))
        patch.setattr(os, "write", self._wrap("write", os.write, _get_descriptor_path))
        patch.setattr(os, "fsync", self._wrap("fsync", self._sync_file, _get_descriptor_path))
        create_file = self._wrap("create", tempfile.mkstemp, _get_temporary_path)
        patch.setattr(tempfile, "mkstemp", create_file)

    @contextlib.contextmanager
    def suspend_faults(self):
        previous, self._is_suspended = self._is_suspended, True
        try:
            yield
        finally:
            self._is_suspended = previous

    def cut_power(self, generator):
        """Each directory and each file keeps all of its unsynced changes, or none."""
        with self.suspend_faults():
            for directory in filter(Path.exists, self._directories):
                current = self._list_inodes(directory)
                inodes = generator.choice([current, self._names.get(directory, {})])
                for name in current:
                    (directory / name).unlink()
                for name, inode in inodes.items():
                    os.link(self._links / str(inode), directory / name)
                    if generator.random() < 0.5:
                        (directory / name).write_bytes(self._contents.get(inode, b""))
            self.sync_all()

    def sync_all(self):
        with self.suspend_faults():
            for directory in filter(Path.exists, self._directories):
                self._names[directory] = inodes = self._list_inodes(directory)
                self._contents |= {x: (directory / name).read_bytes() for name, x in inodes.items()}

    def _list_inodes(self, directory):
        inodes = {}
        for path in directory.iterdir():
            if classify_file(path) and path.is_file():
                inodes[path.name] = inode = path.stat().st_ino
                with contextlib.suppress(FileExistsError):
                    os.link(path, self._links / str(inode))
        return inodes

    def _sync_file(self, descriptor):
        with self.suspend_faults():
            if (path := _get_descriptor_path(descriptor)) in self._directories:
                self._names[path] = self._list_inodes(path)
            elif classify_file(path) and path.is_file():
                self._contents[inode := path.stat().st_ino] = path.read_bytes()
                with contextlib.suppress(FileExistsError):
                    os.link(path, self._links / str(inode))

    def _wrap(self, operation, function, get_path):
        def run_operation(*arguments, **options):
            path = get_path(*arguments, **options)
            if self._is_suspended or (kind := classify_file(path)) is None:
                return function(*arguments, **options)
            fault = "kill" if self.is_dead else self.choose_fault((self.process, operation, kind))
            if fault == "error" or (operation == "open" and path in self.unreadable_paths):
                raise OSError(errno.EIO, "Input/output error", str(path))
            if fault == "kill_after":
                with contextlib.suppress(OSError):
                    _close_result(function(*arguments, **options))
            if fault is not None:
                self.is_dead = True
                raise Killed
            return function(*arguments, **options)

        return run_operation


def _close_result(result):
    if isinstance(result, tuple):
        os.close(result[0])
    elif hasattr(result, "close"):
        result.close()


def _get_descriptor_path(descriptor, *_):
    descriptor = descriptor if isinstance(descriptor, int) else descriptor.fileno()
    return Path(f"/proc/self/fd/{descriptor}").readlink()


def _get_temporary_path(suffix="", prefix="", dir="", **_):
    return Path(dir or "", f"{prefix}x{suffix}")
