"""What a replica copies from the others at boot, before it acknowledges anything.

A replica cannot tell an old disk from a current one, so it assumes that it has forgotten writes
that it acknowledged. Each such write is also on half of the other replicas, so any majority of the
others includes a copy, provided that they have forgotten nothing themselves. Hence only recovered
replicas count. If too few are, as after a restart of the whole cluster, it hears from all of them,
which finds every write while only a minority of the disks is old or empty.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.consensus.progress import has_recovery_quorum
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    ReadBlob,
    ReadUpload,
    Recover,
    RefusalError,
    Reply,
    UnavailableError,
)
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.coordinator.storage.upload_log import UploadLog

logger = logging.getLogger(__name__)

INCARNATION_PREFIX = "incarnations/"
COPY_CONCURRENCY = 64  # each copy takes a round trip, and a full round has thousands


async def begin_incarnation(metadata: MetadataStore, replica_id: str) -> dict[str, int]:
    """Take a number above that of every earlier boot, and return every replica's newest number."""
    key = INCARNATION_PREFIX + replica_id
    try:
        entries = await metadata.read_prefix(INCARNATION_PREFIX)
        incarnations = {
            name.removeprefix(INCARNATION_PREFIX): int(entry.value)
            for name, entry in entries.items()
        }
        incarnations[replica_id] = incarnations.get(replica_id, 0) + 1
        revision = entries[key].revision if key in entries else 0
        value = str(incarnations[replica_id]).encode()
        if await metadata.compare_and_swap(key, revision, value) is None:
            raise UnavailableError(f"{key} changed concurrently")
    except MetadataUnavailableError as error:
        raise UnavailableError(f"the metadata store is unavailable: {error}") from None
    return incarnations


class Recovery:
    def __init__(
        self, replicas: ReplicaSet, uploads: UploadLog, blobs: BlobStore, view: HeadView
    ) -> None:
        self._replicas = replicas
        self._uploads = uploads
        self._blobs = blobs
        self._view = view

    async def recover_data(self, incarnation: int, disk_is_current: bool) -> None:
        """Copy what the others hold, or raise `UnavailableError`. A retry resumes the work.

        With `disk_is_current` it copies from whichever replicas answer, which repairs corruption.
        """
        inventories = await self._collect_inventories(incarnation)
        ready_count = sum(reply.ready for reply in inventories.values())
        replica_count = len(self._replicas.peer_ids) + 1
        has_quorum = has_recovery_quorum(replica_count, ready_count, len(inventories) - ready_count)
        if not (has_quorum or disk_is_current):
            silent = [item for item in self._replicas.peer_ids if item not in inventories]
            raise UnavailableError(
                f"this disk may be old, and recovering it needs an answer from {', '.join(silent)}"
            )
        for reply in inventories.values():
            if reply.head is not None:
                self._view.observe_head(reply.head, reply.remaining_s)
        fenced_round = max((reply.fenced_round for reply in inventories.values()), default=0)
        await self._uploads.fence_round(fenced_round)

        missing = iter(self._find_missing(inventories).items())

        # A holder may have lost its disk since it answered, and a silent peer may have a copy.
        may_skip = disk_is_current or len(inventories) == len(self._replicas.peer_ids)

        async def copy_items() -> None:
            for item, holders in missing:
                await self._copy_item(item, holders, may_skip)

        workers = [copy_items() for _ in range(COPY_CONCURRENCY)]
        for result in await asyncio.gather(*workers, return_exceptions=True):
            if result is not None:
                raise result

    async def _collect_inventories(self, incarnation: int) -> dict[str, Reply]:
        request = Recover(self._replicas.own_id, incarnation)
        peer_ids = self._replicas.peer_ids
        results = await asyncio.gather(
            *(self._replicas.try_call(item, request) for item in peer_ids)
        )
        return {
            replica_id: result
            for replica_id, result in zip(peer_ids, results, strict=True)
            if isinstance(result, Reply)
        }

    def _find_missing(
        self, inventories: Mapping[str, Reply]
    ) -> dict[BlobKey | UploadEntry, list[str]]:
        """Return the holders of each item that this replica must copy."""
        open_round = self._view.head.round if self._view.head else 0
        holders: dict[BlobKey | UploadEntry, list[str]] = defaultdict(list)
        for replica_id, reply in inventories.items():
            # Blobs that no head names yet are included: their commit may be in flight.
            for key in reply.blobs:
                if key not in self._blobs:
                    holders[key].append(replica_id)
            for entry in reply.entries:
                stored = self._uploads.get_uploads(entry.round, entry.box_id)
                if entry.round >= open_round and entry.digest not in stored:
                    holders[entry].append(replica_id)
        # What a majority holds without this replica needs no further copy.
        return {item: ids for item, ids in holders.items() if len(ids) < self._replicas.majority}

    async def _copy_item(
        self, item: BlobKey | UploadEntry, holders: Sequence[str], may_skip: bool
    ) -> None:
        content = await self._read_item(item, holders)
        if content is None and not may_skip:
            raise UnavailableError(f"{', '.join(holders)} can no longer read {item.digest}")
        if content is None:
            logger.warning(
                "recovery_item_skipped", extra={"round": item.round, "digest": item.digest}
            )
        elif isinstance(item, BlobKey):
            await self._blobs.write_blob(item, content)
        else:
            await self._uploads.append_upload(item, content, recovered=True)

    async def _read_item(self, item: BlobKey | UploadEntry, holders: Sequence[str]) -> Bytes | None:
        """Return the content, or `None` if every holder has pruned or lost it."""
        request = ReadBlob(item) if isinstance(item, BlobKey) else ReadUpload(item)
        failure = None
        for replica_id in holders:
            try:
                _, content = await self._replicas.call(replica_id, request)
            except UnavailableError as error:
                if not (isinstance(error, RefusalError) and error.code == "unreadable"):
                    failure = error
                continue
            if compute_digest(content) == item.digest:
                return content
            failure = UnavailableError(f"{replica_id} sent bytes that do not match {item.digest}")
        if failure is not None:
            raise failure
        return None
