"""Immutable, content-addressed files: models, deltas, manifests, catalogs and datasets."""

import asyncio
import logging
import re
from collections.abc import Collection
from typing import Literal, Self, get_args

import msgspec

from mirabel.common.files import Bytes, compute_digest
from mirabel.common.structs import Digest, Message, NonNegativeInt
from mirabel.coordinator.storage.disk import CorruptDataError, Disk, is_data_loss

logger = logging.getLogger(__name__)

# Of histories that the start verifies, and then each call of `verify_next_blobs`.
VERIFIED_BYTES_MAX = 32 << 20
RECHECKED_BYTES_MAX = 256 << 10  # on average, for each call that finds no unverified history

BlobKind = Literal["model", "base", "delta", "manifest", "catalog", "details", "history", "dataset"]
_NAME_PATTERN = re.compile(rf"(\d{{1,18}})-([0-9a-f]{{64}})\.({'|'.join(get_args(BlobKind))})")


class BlobKey(Message, frozen=True, array_like=True):
    # The round that produced the blob. Until it is decided, the blob may yet be committed.
    round: NonNegativeInt
    digest: Digest
    kind: BlobKind

    @classmethod
    def from_content(cls, round_number: int, kind: BlobKind, content: Bytes) -> Self:
        return cls(round_number, compute_digest(content), kind)

    @property
    def file_name(self) -> str:
        return f"{self.round}-{self.digest}.{self.kind}"


class BlobStore:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        # Whether each file is durable and intact. The others are tracked only to be pruned.
        self._files: dict[BlobKey, bool] = {}
        self._unverified_keys: list[BlobKey] = []  # they are listed as intact until they are read
        self._damaged_history_keys: set[BlobKey] = set()
        self._recheck_keys: list[BlobKey] = []  # the rest of the current pass over every file
        self._recheck_budget_bytes = 0
        self._failed_keys: set[BlobKey] = set()  # a read gave an error, which may be transient

    def __contains__(self, key: BlobKey) -> bool:
        return self._files.get(key, False)

    def list_keys(self) -> list[BlobKey]:
        return [key for key, is_intact in self._files.items() if is_intact]

    @property
    def has_unverified_blobs(self) -> bool:
        return bool(self._unverified_keys)

    def count_unproven_histories(self) -> int:
        """Count those that were not read yet, and the damaged ones that are not replaced yet."""
        return len(self._unverified_keys) + len(self._damaged_history_keys)

    def load_files(self) -> None:
        """Index the blobs that match their digests. It blocks.

        Histories are many and large, so most are left to `verify_next_blobs`. Like every blob, each
        was synced before it got its name.
        """
        names = self._disk.list_files()
        self._disk.sync_files(name for name in names if not name.endswith(".history"))
        history_bytes = 0
        for name, size in names.items():
            if match := _NAME_PATTERN.fullmatch(name):
                key = msgspec.convert((int(match[1]), match[2], match[3]), BlobKey)
                history_bytes += size * (key.kind == "history")
                if key.kind == "history" and history_bytes > VERIFIED_BYTES_MAX:
                    self._unverified_keys.append(key)
                    self._files[key] = True
                else:
                    self._files[key] = self._read_from_device(key) is not None

    async def verify_next_blobs(self) -> None:
        """Read the histories that the start has left, and after those every file in turn."""
        if self._unverified_keys:
            byte_count = 0
            while self._unverified_keys and byte_count < VERIFIED_BYTES_MAX:
                byte_count += await self._verify_blob(self._unverified_keys[-1])
                self._unverified_keys.pop()
            return
        self._recheck_budget_bytes = min(self._recheck_budget_bytes, 0) + RECHECKED_BYTES_MAX
        self._recheck_keys = self._recheck_keys or self.list_keys()
        if self._recheck_keys and self._recheck_budget_bytes > 0:
            self._recheck_budget_bytes -= await self._verify_blob(self._recheck_keys.pop())

    async def write_blob(self, key: BlobKey, content: Bytes) -> None:
        """Return once `content`, which the caller has checked against `key`, is durable."""
        if key not in self:
            # Cancellation does not stop the thread, and its file must not escape the index.
            await asyncio.shield(self._write_file(key, content))

    async def read_blob(self, key: BlobKey) -> bytes:
        """Return the verified content. A corrupt blob is forgotten, so catch-up replaces it."""
        if key not in self and key not in self._failed_keys:
            raise CorruptDataError(f"{key.file_name} is not stored")
        content = await asyncio.to_thread(self._read_verified, key)
        if content is None:
            self._files[key] = False
            raise CorruptDataError(f"{key.file_name} is corrupt")
        return content

    async def prune_blobs(
        self, decided_round: int, retained: Collection[BlobKey], kind: BlobKind | None = None
    ) -> None:
        """Remove the blobs of rounds up to `decided_round` that are not in `retained`.

        With `kind`, those of every other kind stay.
        """
        for key in list(self._files):
            if key.round <= decided_round and key not in retained and kind in (None, key.kind):
                self._files.pop(key, None)
                self._failed_keys.discard(key)
                self._damaged_history_keys.discard(key)
                await asyncio.to_thread(self._disk.remove_file, key.file_name)

    async def _write_file(self, key: BlobKey, content: Bytes) -> None:
        try:
            await asyncio.to_thread(self._disk.replace_file, key.file_name, content)
            self._files[key] = True
            self._failed_keys.discard(key)
            self._damaged_history_keys.discard(key)
        finally:
            self._files.setdefault(key, False)

    async def _verify_blob(self, key: BlobKey) -> int:
        """Forget the blob unless the device has it intact. Return its size in bytes, or 0."""
        if key not in self:
            return 0
        if (content := await asyncio.to_thread(self._read_from_device, key)) is None:
            self._files[key] = False
        return len(content or b"")

    def _read_from_device(self, key: BlobKey) -> bytes | None:
        self._disk.evict_file(key.file_name)
        if (content := self._read_verified(key)) is None and key.kind == "history":
            self._damaged_history_keys.add(key)
        return content

    def _read_verified(self, key: BlobKey) -> bytes | None:
        try:
            content = self._disk.read_file(key.file_name)
        except OSError as error:
            if not is_data_loss(error):
                raise
            if key not in self._failed_keys:
                logger.error("blob_unreadable", extra={"file": key.file_name, "error": str(error)})
            self._failed_keys.add(key)
            return None
        if compute_digest(content) != key.digest:
            logger.error("blob_corrupt", extra={"file": key.file_name})
            return None
        return content
