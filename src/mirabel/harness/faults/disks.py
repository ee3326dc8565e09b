"""Faults of a node's disk: an old copy, an empty one and hung writes."""

import contextlib
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from mirabel.common.files import copy_sparse_file

_TIMESTAMP_RESOLUTION_NS = 20_000_000
_HANG_POLL_INTERVAL_S = 0.02


class Snapshot:
    """Copies in two passes, so that the node is stopped only while changed files are copied."""

    def __init__(self, data_directory: Path, directory: Path) -> None:
        self._data_directory = data_directory
        self._draft = directory / "draft"
        self._copy = directory / "copy"
        self._draft_time_ns = 0

    def copy_running(self) -> None:
        self._draft_time_ns = time.time_ns() - _TIMESTAMP_RESOLUTION_NS
        # The node deletes files meanwhile. The second pass copies whatever this one missed.
        with contextlib.suppress(shutil.Error, FileNotFoundError):
            self._copy_tree(self._draft)

    def copy_stopped(self) -> None:
        """Every process that writes to the directory must be stopped or dead."""
        self._copy_tree(self._copy)

    def restore(self) -> None:
        """The node must be dead."""
        shutil.rmtree(self._data_directory)
        self._copy.rename(self._data_directory)
        shutil.rmtree(self._copy.parent)

    def _copy_tree(self, destination: Path) -> None:
        shutil.copytree(self._data_directory, destination, copy_function=self._copy_file)

    def _copy_file(self, source_name: str, destination_name: str) -> None:
        source = Path(source_name)
        if not source.is_file():
            return  # a socket, or a file that was just deleted
        draft = self._draft / source.relative_to(self._data_directory)
        if draft.is_file() and source.stat().st_ctime_ns < self._draft_time_ns:
            os.link(draft, destination_name)
        else:
            copy_sparse_file(source, destination_name)


def empty_disk(data_directory: Path) -> None:
    """The node must be dead."""
    shutil.rmtree(data_directory)
    data_directory.mkdir()


def hang_disk_while(is_hung: Callable[[], bool]) -> None:
    """Make this process's syncs, block reads and block writes wait while `is_hung()`."""

    def wrap_call(call: Callable[..., Any]) -> Callable[..., Any]:
        def wait_and_call(*arguments: Any) -> Any:
            while is_hung():
                time.sleep(_HANG_POLL_INTERVAL_S)
            return call(*arguments)

        return wait_and_call

    for name in ("fsync", "fdatasync", "pwritev", "preadv"):
        setattr(os, name, wrap_call(getattr(os, name)))
