"""Verified model files, and the version floor.

A file's name holds its version and digest. One atomic rename therefore makes a model and the
highest version durable together, and a file whose content is corrupt still bounds the version.
"""

import contextlib
import logging
import re
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from mirabel.common.files import (
    Bytes,
    compute_digest,
    create_directory,
    sync_directory,
    write_atomically,
)

logger = logging.getLogger(__name__)

_NAME_PATTERN = re.compile(r"(\d+)-([0-9a-f]{64})\.safetensors")


class StoredModel(NamedTuple):
    version: int
    digest: str
    path: Path


class ModelStore:
    def __init__(self, data_dir: Path) -> None:
        self._directory = data_dir / "models"
        create_directory(self._directory)
        # A previous agent may have been killed between a rename and its directory fsync.
        sync_directory(self._directory)

    def list_models(self) -> list[StoredModel]:
        """Return the files by ascending version. Their content is not verified."""
        return sorted(
            StoredModel(int(match[1]), match[2], path)
            for path in self._directory.iterdir()
            if (match := _NAME_PATTERN.fullmatch(path.name))
        )

    def read_model(self, model: StoredModel) -> bytes | None:
        """Return the content of `model`, or `None` if it is unreadable or fails its digest."""
        try:
            content = model.path.read_bytes()
        except OSError as error:
            logger.error("model_file_unreadable", extra={"error": str(error)})
            return None
        if compute_digest(content) != model.digest:
            logger.error("model_file_corrupt", extra={"path": model.path})
            return None
        return content

    def write_model(self, version: int, digest: str, content: Bytes) -> StoredModel:
        """Make `content`, which the caller has verified, durable.

        Only the newest earlier file is kept, because the server may not have read it yet. The
        others are deleted first, which bounds the directory at two files.
        """
        for model in self.list_models()[:-1]:
            model.path.unlink()
        path = self._directory / f"{version}-{digest}.safetensors"
        write_atomically(path, content)
        return StoredModel(version, digest, path)


class _FloorRecord(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    fleet_id: str
    version: int
    checksum: str


class VersionFloor:
    """An upper bound on every version that the box has served, kept apart from its models."""

    def __init__(self, path: Path, fleet_id: str) -> None:
        self._path = path
        self._fleet_id = fleet_id

    def read_version(self) -> int | None:
        """Return `None` if the file proves nothing: it is missing, corrupt or another fleet's."""
        try:
            record = msgspec.json.decode(self._path.read_bytes(), type=_FloorRecord)
            if record != self._create_record(record.version):
                raise ValueError("the checksum or the fleet_id does not match")
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            logger.error("version_floor_invalid", extra={"path": self._path, "error": str(error)})
            return None
        return record.version

    def write_version(self, version: int) -> None:
        """The caller must not announce `version` to the server before this returns."""
        if self.read_version() == version:
            # The disk may be full or read-only. A previous agent may have died before this fsync.
            with contextlib.suppress(OSError):
                sync_directory(self._path.parent)
            return
        write_atomically(self._path, msgspec.json.encode(self._create_record(version)))

    def _create_record(self, version: int) -> _FloorRecord:
        checksum = compute_digest(f"{self._fleet_id} {version}".encode())
        return _FloorRecord(1, self._fleet_id, version, checksum)
