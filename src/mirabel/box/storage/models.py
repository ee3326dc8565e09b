"""Verified model files, and the version floor.

A file's name holds its version, digest and variant. One atomic rename therefore makes a model and
the highest version durable together, and a file whose content is corrupt still bounds the version.
A model that a version leaves unchanged gets its new name as a hard link.
The base file that a model file names is written before it, and is kept while any file names it.
"""

import contextlib
import functools
import logging
import math
import os
import re
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import blake3
import msgspec

from mirabel.box.sealed_files import map_sealed_copy
from mirabel.common.files import (
    Bytes,
    compute_digest,
    compute_file_digest,
    create_directory,
    link_durably,
    open_replacement,
    remove_obsolete_file,
    remove_temporary_files,
    sync_directory,
    write_atomically,
)
from mirabel.learning.exchange.deltas import generate_version_blocks
from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.model.model import InvalidModelError, Model
from mirabel.learning.model.model_files import decode_tensors, get_base_digest, read_header
from mirabel.learning.variants.cameras import NAMED_CAMERAS

logger = logging.getLogger(__name__)

_SELECTION_FILE_NAME = "selection.json"
# A base file lives for months. Its damage should be repaired before a boot without coverage.
BASE_VERIFICATION_INTERVAL_S = 86_400
_SELECTION_RESERVE_BYTES = 32 << 10

_NAME_PATTERN = re.compile(r"(\d+)-([0-9a-f]{64})(?:-([1-9]))?\.safetensors")


class ModelFile(NamedTuple):
    version: int
    variant: int
    digest: str


class ModelSource(NamedTuple):
    """A stored file, and the deltas that turn it into another. An unchanged model has none."""

    base: ModelFile
    deltas: Sequence[Bytes]


class Selection(msgspec.Struct, frozen=True):
    """What the box announced last. It is fsynced before the floor and the announcement."""

    format_version: Literal[1]
    file: ModelFile
    stable: ModelFile | None = None  # these two are as in `Announcement`, and absent before 0.4.0
    stable_task_indices: tuple[Annotated[int, msgspec.Meta(ge=0, lt=NAMED_CAMERAS.stop)], ...] = ()
    # Of that version, if it has variants. Cameras need it to follow their inputs offline.
    pointer: ModelPointer | None = None
    # Of the named ones among those cameras, by index. They keep it after a boot.
    camera_names: dict[int, str] = {}


def read_camera_names(data_dir: Path) -> dict[int, str]:
    """The agent reports a file that cannot be read."""
    with contextlib.suppress(OSError, ValueError):
        content = (data_dir / _SELECTION_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=Selection).camera_names
    return {}


@functools.lru_cache(32)
def get_model_path(data_dir: Path, file: ModelFile) -> Path:
    suffix = f"-{file.variant}" if file.variant else ""
    return data_dir / "models" / f"{file.version}-{file.digest}{suffix}.safetensors"


def get_base_path(directory: Path, digest: str) -> Path:
    """`directory` is that of the model files."""
    return directory / f"{digest}.base"


@functools.lru_cache(8)
def get_expected_digest(path: Path) -> str | None:
    """Return the digest in the name of a model file or a base file, or `None` for another name."""
    if path.suffix == ".base":
        return path.stem
    return match[2] if (match := _NAME_PATTERN.fullmatch(path.name)) else None


def read_base_digest(content: Bytes) -> str | None:
    return get_base_digest(decode_tensors(content))


class ModelStore:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._directory = data_dir / "models"
        self._selection_path = data_dir / _SELECTION_FILE_NAME
        self._verified_times_s: dict[str, float] = {}  # of the base files, by digest
        self._base_digests: dict[ModelFile, str | None] = {}  # from verified content
        create_directory(self._directory)
        # A previous agent may have been killed between a rename and its directory fsync.
        try:
            sync_directory(self._directory)
        except OSError as error:  # a file system that has failed may still hold an intact model
            logger.warning("model_directory_sync_failed", extra={"error": str(error)})

    def get_path(self, file: ModelFile) -> Path:
        return get_model_path(self._data_dir, file)

    def list_models(self) -> list[ModelFile]:
        """Return the files by ascending version. Their content is not verified."""
        return sorted(
            ModelFile(int(match[1]), int(match[3] or 0), match[2])
            for name in self._list_names()
            if (match := _NAME_PATTERN.fullmatch(name))
        )

    def _list_names(self) -> list[str]:
        try:
            return os.listdir(self._directory)  # noqa: PTH208 (a `Path` for each takes longer)
        except FileNotFoundError:
            create_directory(self._directory)
            return []

    def read_model(self, file: ModelFile) -> bytes | None:
        """Return the content of `file`, or `None` if it is unreadable or corrupt."""
        content = _read_verified(self.get_path(file), file.digest)
        if content is not None:
            self._base_digests[file] = read_base_digest(content)
        return content

    def is_intact(self, file: ModelFile) -> bool:
        """Verify `file`, and its base as `has_base` does."""
        return self.read_model(file) is not None and not self.lacks_base(file)

    def is_incomplete(self, file: ModelFile) -> bool:
        """Return whether `file` or its base is missing, without reading `file` again."""
        return not os.path.exists(self.get_path(file)) or self.lacks_base(file)  # noqa: PTH110

    def lacks_base(self, file: ModelFile) -> bool:
        digest = self.find_base_digest(file)
        return digest is not None and not self.has_base(digest)

    def expire_verifications(self) -> None:
        self._verified_times_s.clear()

    def has_base(self, digest: str) -> bool:
        """Return whether the base file exists, and was intact at its last verification."""
        path = get_base_path(self._directory, digest)
        if not os.path.exists(path):  # noqa: PTH110 (pathlib raises on an I/O error)
            return False
        age_s = time.monotonic() - self._verified_times_s.get(digest, -math.inf)
        if age_s > BASE_VERIFICATION_INTERVAL_S:
            if _read_verified(path, digest) is None:
                return False
            self._verified_times_s[digest] = time.monotonic()
        return True

    def find_base_digest(self, file: ModelFile) -> str | None:
        """Return `None` if `file` names no base file, or has never been read intact."""
        if file not in self._base_digests:
            self.read_model(file)
        return self._base_digests.get(file)

    def is_known_to_name_base(self, file: ModelFile) -> bool:
        """As `find_base_digest`, with no I/O."""
        return self._base_digests.get(file) is not None

    def read_base(self, digest: str) -> memoryview:
        """Return the server's copy, if the file still equals that."""
        return map_sealed_copy(get_base_path(self._directory, digest))[0]

    def check_writable(self, byte_count: int, *, durable: bool = True) -> None:
        """Raise `OSError` unless the disk can store `byte_count` more bytes."""
        create_directory(self._directory)
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(bytes(byte_count))
            file.flush()
            if durable:
                os.fsync(file.fileno())

    def write_base(self, digest: str, content: Bytes) -> None:
        """Make `content`, which the caller has verified, durable."""
        write_atomically(get_base_path(self._directory, digest), content)
        self._verified_times_s[digest] = time.monotonic()

    def delete_unused_bases(self, needed_digests: Iterable[str | None]) -> None:
        digests = {name[:-5] for name in self._list_names() if name.endswith(".base")}
        if digests := digests - {*needed_digests}:
            digests -= {*map(self.find_base_digest, self.list_models())}
        for digest in digests:
            remove_obsolete_file(get_base_path(self._directory, digest))

    def write_model(self, file: ModelFile, content: Bytes) -> None:
        """Make `content`, which the caller has verified, durable."""
        write_atomically(self.get_path(file), content)
        self._base_digests[file] = read_base_digest(content)

    def read_architecture(self, model: Model, file: ModelFile) -> Model:
        """Read only the header of `file`, which is not verified."""
        with self.get_path(file).open("rb") as reader:
            return model.read_architecture(read_header(reader))

    def derive_models(self, model: Model, sources: Mapping[ModelFile, ModelSource]) -> None:
        """Make the files durable, or raise `InvalidModelError` before any of them has its name."""
        # Links succeed on a full disk, and the box would hold a version that it cannot announce.
        if not any(source.deltas for source in sources.values()):
            self.check_writable(_SELECTION_RESERVE_BYTES, durable=False)
        with contextlib.ExitStack() as stack:
            # Its exits run in reverse, so no variant has its name before its stable model has.
            for file in sorted(sources, reverse=True):
                stack.enter_context(self._prepare_file(model, file, sources[file]))
        for file, source in sources.items():
            self._base_digests[file] = self.find_base_digest(source.base)

    @contextlib.contextmanager
    def _prepare_file(self, model: Model, file: ModelFile, source: ModelSource) -> Iterator[None]:
        """Verify the content of `file`, and name it if the block succeeds."""
        (base, deltas), hasher = source, blake3.blake3()
        if not deltas:
            if compute_file_digest(self.get_path(base)) != file.digest:
                raise InvalidModelError(f"{self.get_path(base)} is corrupt")
            yield
            link_durably(self.get_path(base), self.get_path(file))
            return
        with open_replacement(self.get_path(file)) as writer:
            with self.get_path(base).open("rb") as reader:
                architecture = model.read_architecture(header := read_header(reader))
                for block in generate_version_blocks(architecture, header, reader, deltas):
                    hasher.update(block)
                    writer.write(block)
            if hasher.hexdigest() != file.digest:
                raise InvalidModelError(f"the deltas from {base} fail digest {file.digest}")
            yield

    def delete_models(self, files: Iterable[ModelFile]) -> None:
        for file in files:
            remove_obsolete_file(self.get_path(file))
            self._base_digests.pop(file, None)

    def read_selection(self) -> Selection | None:
        try:
            return msgspec.json.decode(self._selection_path.read_bytes(), type=Selection)
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            logger.error("selection_file_corrupt", extra={"error": str(error)})
            return None

    def write_selection(self, selection: Selection, may_delete: bool = True) -> bool:
        """Return False if the file still names an older version.

        With `may_delete`, such a file is deleted if it cannot be replaced.
        """
        try:
            write_atomically(self._selection_path, msgspec.json.encode(selection))
        except OSError as error:
            logger.warning("selection_write_failed", extra={"error": str(error)})
            # An older version in the file would claim that this one has never been announced.
            stored = self.read_selection()
            if stored is not None and stored.file.version < selection.file.version:
                if not may_delete:
                    return False
                try:
                    self._selection_path.unlink()
                    sync_directory(self._data_dir)
                except OSError:
                    return False
        return True


def _read_verified(path: Path, digest: str) -> bytes | None:
    try:
        content = path.read_bytes()
    except OSError as error:
        logger.error("model_file_unreadable", extra={"error": str(error)})
        return None
    if compute_digest(content) != digest:
        logger.error("model_file_corrupt", extra={"path": path})
        return None
    return content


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
        remove_temporary_files(path)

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
        create_directory(self._path.parent)
        write_atomically(self._path, msgspec.json.encode(self._create_record(version)))

    def _create_record(self, version: int) -> _FloorRecord:
        checksum = compute_digest(f"{self._fleet_id} {version}".encode())
        return _FloorRecord(1, self._fleet_id, version, checksum)
