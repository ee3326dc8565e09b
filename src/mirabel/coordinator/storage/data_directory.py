"""Opens a replica's data directory, also if its `FORMAT` file is damaged."""

import logging
import re
from pathlib import Path

from mirabel.common.errors import OperationError
from mirabel.common.files import (
    RAISED_DIRECTORY_FORMAT,
    lock_directory,
    open_data_directory,
    write_atomically,
)
from mirabel.coordinator.storage.disk import may_exist, read_if_intact

logger = logging.getLogger(__name__)

FORMAT_NAME = "mirabel-coordinator"
FORMAT_VERSION = 1
# One flipped bit turns 1 or 4 into these, so no release may use them.
_DAMAGED_VERSIONS = (0, 3, 5, 6, 9)


def open_replica_directory(directory: Path) -> int:
    """Return the descriptor of the directory's lock."""
    path = directory / "FORMAT"
    is_replica_directory = may_exist(path) and any(directory.glob("metadata*.*"))
    if is_replica_directory and _is_damaged(read_if_intact(path)):
        logger.error("format_file_damaged", extra={"file": str(path)})
        try:
            write_atomically(path, f"{FORMAT_NAME} {RAISED_DIRECTORY_FORMAT}\n".encode())
        except OSError:  # the store's files have formats of their own
            return lock_directory(directory)
    try:
        return open_data_directory(directory, FORMAT_NAME, FORMAT_VERSION)
    except OperationError as error:
        if not (is_replica_directory and str(error).startswith(f"{path}:")):
            raise
        raise OperationError(
            f"{error}; run the later release that wrote it, or delete this file if none has run"
        ) from None


def _is_damaged(content: bytes) -> bool:
    match = re.fullmatch(rf"{FORMAT_NAME} (\d{{1,9}})\s*".encode(), content)
    return match is None or int(match[1]) in _DAMAGED_VERSIONS
