"""The backup file, and seeding a new cluster from one.

A backup is a ZIP archive of `index.json` and every blob that the index's catalog names.
"""

import asyncio
import itertools
import logging
import os
import zipfile
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import BinaryIO, Literal, Self

import msgspec
from msgspec.structs import replace

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.files import compute_digest
from mirabel.common.structs import Message
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.fleet.access import GENERATIONS_PREFIX
from mirabel.coordinator.fleet.join_tokens import TOKENS_PREFIX, StoredToken
from mirabel.coordinator.fleet.registry import REGISTRY_PREFIX, BoxEntry, FleetRevision
from mirabel.coordinator.metadata import Entry, MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.publishing import renew_table
from mirabel.coordinator.protocol.records import Catalog, Head, VersionDetails
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.model.spec import ModelSpec
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import DeployedKeys

logger = logging.getLogger(__name__)

INDEX_NAME = "index.json"
UNCONFIRMED_BACKUP_PATH = "/v1/replica/backup"
WRITE_BATCH_KEY_COUNT = 32  # far within the 1.5 MB that etcd accepts in one request
# Of the keys in the metadata store that a backup holds, besides the head.
SAVED_KEYS_PREFIX = os.path.commonpath([GENERATIONS_PREFIX, REGISTRY_PREFIX, TOKENS_PREFIX])
ENTRY_BYTES_MAX = 1 << 30


class BackupIndex(Message, frozen=True, kw_only=True):
    format: Literal[1] = 1
    fleet_id: str
    model: ModelSpec
    head: Head
    catalog: Catalog
    generations: dict[str, int]  # by metadata key
    created_at_s: float = 0.0  # Unix time, by the replica's clock
    boxes: dict[str, BoxEntry] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    join_tokens: dict[str, StoredToken] = {}  # noqa: RUF012 (by metadata key)
    fleet_revision: FleetRevision = (0, 0)  # of `generations` and `boxes`
    last_reports: bytes = b""  # the content of a replica's file of that name
    keys: DeployedKeys = DeployedKeys((), ())  # of the replica that made it
    lost_files: tuple[str, ...] = ()  # no replica had them, so `catalog` omits them
    lost_version: int = 0  # the current one, if `head` has an earlier one: lost or rolled back
    restored_at: str | None = (
        None  # as `Manifest.decided_at`; only in the copy that `restore` makes
    )

    @property
    def highest_number(self) -> int:
        return max(
            self.head.sequence, self.head.round, self.head.current.version, self.lost_version
        )


class UnconfirmedIndex(Message, frozen=True):
    """What one replica's disk holds. Later writes may exist on the others."""

    revision: int  # of its newest entry
    index: BackupIndex


class BackupReader:
    """A context manager. A missing, damaged or foreign file raises `InputError`."""

    def __init__(self, path: Path, config: CoordinatorConfig) -> None:
        self._path = path
        try:
            self._archive = zipfile.ZipFile(path)
            self.index = msgspec.json.decode(self._read_entry(INDEX_NAME), type=BackupIndex)
        except (OSError, zipfile.BadZipFile, msgspec.DecodeError) as error:
            raise create_read_error(error, f"{path}: cannot read the backup: {error}") from None
        fleet = config.fleet
        if (self.index.fleet_id, self.index.model) != (fleet.fleet_id, fleet.model):
            raise InputError(
                f"{path}: the backup's fleet_id ({self.index.fleet_id!r}) or model differs from "
                f"that of fleet {fleet.fleet_id!r}"
            )

    def read_blob(self, key: BlobKey) -> bytes:
        content = self._read_entry(key.file_name)
        if compute_digest(content) != key.digest:
            raise InputError(f"{self._path}: {key.file_name} does not match its digest")
        return content

    def write_copy(
        self, file: BinaryIO, index: BackupIndex, new_blobs: Mapping[BlobKey, bytes]
    ) -> None:
        """Write this backup with another index, verifying every blob."""
        keys = [*self.index.catalog.list_keys(), *index.head.current.list_keys()]
        with zipfile.ZipFile(file, "w") as archive:
            write_index(archive, index)
            for key in dict.fromkeys(keys):
                write_blob(archive, key, new_blobs.get(key) or self.read_blob(key))

    def check_first_version(self, first_version: int) -> None:
        if first_version <= self.index.highest_number:
            raise InputError(
                f"first_version = {first_version} must exceed {self.index.highest_number}, "
                f"the highest number in {self._path}"
            )

    def _read_entry(self, name: str) -> bytes:
        try:
            with self._archive.open(name) as entry:
                return entry.read(ENTRY_BYTES_MAX)
        except (KeyError, OSError, EOFError, zipfile.BadZipFile, zlib.error) as error:
            raise create_read_error(error, f"{self._path}: cannot read {name}: {error}") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._archive.close()


def write_index(archive: zipfile.ZipFile, index: BackupIndex) -> None:
    # A `ZipInfo` has a constant date. ZIP cannot store that of an unset clock.
    archive.writestr(zipfile.ZipInfo(INDEX_NAME), msgspec.json.encode(index))


def write_blob(archive: zipfile.ZipFile, key: BlobKey, content: bytes) -> None:
    compression = zipfile.ZIP_DEFLATED if key.kind == "manifest" else zipfile.ZIP_STORED
    archive.writestr(zipfile.ZipInfo(key.file_name), content, compression, compresslevel=1)


async def seed_from_backup(
    config: CoordinatorConfig, replica: Replica, store: MetadataStore, replicated_keys: set[BlobKey]
) -> None:
    """Commit the backup's current weights as `first_version`, unless there is a head.

    Every replica may run this at once: they write the same bytes, and the head goes last.
    A retry with the same `replicated_keys` continues where the last attempt failed.
    """
    if config.restore is None:
        raise RuntimeError("the configuration has no [restore] table")
    first_version = config.restore.first_version
    with BackupReader(config.restore.backup_file, config) as backup:
        backup.check_first_version(first_version)
        head, new_blobs, catalog = _plan_restore(backup, first_version, config)
        for key in dict.fromkeys(catalog.list_keys()):
            if key not in new_blobs and key not in replicated_keys:
                content = await asyncio.to_thread(backup.read_blob, key)
                await replica.archive.replicate_blobs({key: content})
                replicated_keys.add(key)
    await replica.archive.replicate_blobs(new_blobs)
    values = {key: b"%d" % generation for key, generation in backup.index.generations.items()}
    values |= {
        REGISTRY_PREFIX + key: msgspec.json.encode(item) for key, item in backup.index.boxes.items()
    }
    values |= {key: msgspec.json.encode(item) for key, item in backup.index.join_tokens.items()}
    await _write_values(store, values)
    if await replica.head_store.swap_head(0, head):
        logger.info("backup_restored", extra={"version": first_version})


def _plan_restore(
    backup: BackupReader, number: int, config: CoordinatorConfig
) -> tuple[Head, dict[BlobKey, bytes], Catalog]:
    """Record the restore as round `number`, which commits version `number`."""
    index, blobs = backup.index, NewBlobs(number)
    old, task_names = index.head.current, index.model.task_names
    version = replace(old, version=number, command_version=number, restored_version=number)
    if old.details:
        details = msgspec.json.decode(backup.read_blob(old.details), type=VersionDetails)
        # A later version may have given any variant's number to another one.
        table = renew_table(details.table, number)
        content = msgspec.json.encode(replace(details, table=table), order="deterministic")
        version = replace(
            version,
            variants=tuple(replace(item, created_version=number) for item in old.variants),
            details=blobs.add_blob("details", content),
        )
    manifest = Manifest(
        round=number,
        status="committed",
        reason=f"restore of version {old.version}",
        version=number,
        base_version=old.version,
        model_digest=old.model.digest,
        task_weights=index.head.task_weights or dict.fromkeys(task_names, 1 / len(task_names)),
        commit_delay_s=0.0,
        decided_at=index.restored_at,
        variants=version.list_records(),
    )
    manifest_key = blobs.add_blob("manifest", msgspec.json.encode(manifest))
    catalog = replace(
        index.catalog,
        versions=(*index.catalog.versions, version),
        manifests=(*index.catalog.manifests, manifest_key),
    )
    head = replace(
        index.head,
        sequence=number,
        round=number + 1,
        current=version,
        catalog=blobs.add_blob("catalog", msgspec.json.encode(catalog)),
        frozen=True,
        refuses_uploads=True,
        remaining_s=config.fleet.round_period_s,
        command_count=number,  # no revision from before the restore is valid again
        last_command_id=None,
    )
    return head, blobs.contents, catalog


async def _write_values(store: MetadataStore, values: dict[str, bytes]) -> None:
    """Write the keys that neither an earlier attempt nor another replica has written."""
    pending, revision = {key: Entry(value, 0) for key, value in values.items()}, 0
    try:
        while pending:
            for key, entry in (await store.read_prefix(SAVED_KEYS_PREFIX, revision)).items():
                pending.pop(key, None)
                revision = max(revision, entry.revision)
            while batch := dict(itertools.islice(pending.items(), WRITE_BATCH_KEY_COUNT)):
                if not await store.swap_entries(batch):
                    break
                for key in batch:
                    del pending[key]
    except MetadataUnavailableError as error:
        raise UnavailableError(f"cannot restore the credentials and tags: {error}") from None
