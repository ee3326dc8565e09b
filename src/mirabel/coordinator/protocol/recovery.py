"""What a replica copies from the others at boot, before it acknowledges anything.

A replica cannot tell an old disk from a current one, so it assumes that it has forgotten writes
that it acknowledged. Each such write is also on half of the other replicas, so any majority of the
others includes a copy, provided that they have forgotten nothing themselves. Hence only recovered
replicas count. If too few are, as after a restart of the whole cluster, it hears from all of them,
which finds every write while only a minority of the disks is old or empty.

That bound holds at each instant, but one disk after another may be lost during a recovery. So the
peers are asked twice, and one counts only if both answers come from the same boot: at an instant
between the two collections, all counted peers had the disks that their second answers describe.
Likewise, an item is skipped only if each of its holders failed to read it before that instant.

A peer may list a file that is damaged and that it has not read since. So recovery counts no listing
as a copy, and fetches everything that this replica lacks. That can take long, so it begins with
what only a minority lists. A peer that fails after that is no longer needed: a retry copies from
the others, if they are a ready majority with this replica.
"""

import asyncio
import contextlib
import errno
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence

from mirabel.common.errors import OperationError
from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.consensus.progress import has_recovery_quorum
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    ReadBlob,
    Recover,
    RefusalError,
    Reply,
    UnavailableError,
)
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore

logger = logging.getLogger(__name__)

INCARNATION_PREFIX = "incarnations/"
COPY_CONCURRENCY = 64  # each copy takes a round trip
LARGE_COPY_CONCURRENCY = 4  # each holds its blob in memory
LARGE_BLOB_KINDS = ("model", "base", "delta", "dataset")
# Recovery does without a peer that it does not need if that peer completes no read for this long.
OPTIONAL_PEER_TIMEOUT_S = 5.0
INCARNATION_CHECK_INTERVAL_S = 2.0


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


async def watch_incarnation(metadata: MetadataStore, replica_id: str, incarnation: int) -> None:
    """Raise once `incarnation` is superseded, since its acknowledgements then no longer count."""
    while True:
        await asyncio.sleep(INCARNATION_CHECK_INTERVAL_S)
        with contextlib.suppress(MetadataUnavailableError):
            entry = await metadata.read_key(INCARNATION_PREFIX + replica_id)
            if entry and int(entry.value) > incarnation:
                raise OperationError(
                    f"another machine has run as {replica_id}, so this one must restart"
                )


class _PeerReader:
    """Reads items from their holders, and asks no peer again after it has failed."""

    def __init__(self, replicas: ReplicaSet, may_omit: Callable[[Collection[str]], bool]) -> None:
        self._replicas = replicas
        self._may_omit = may_omit
        self._reply_counts: dict[str, int] = defaultdict(int)
        self.failures: dict[str, UnavailableError] = {}

    async def read_item(self, item: BlobKey, holders: Sequence[str]) -> Bytes | None:
        """Return the content, or `None` if every holder has pruned or lost it."""
        request = ReadBlob(item)
        for replica_id in holders:
            if replica_id in self.failures:
                continue
            try:
                content = await self._call_peer(replica_id, request)
                if compute_digest(content) == item.digest:
                    return content
                raise UnavailableError(f"{replica_id} sent bytes that do not match {item.digest}")
            except UnavailableError as error:
                if not (isinstance(error, RefusalError) and error.code == "unreadable"):
                    self.failures[replica_id] = error
        for replica_id in holders:
            if replica_id in self.failures:
                raise self.failures[replica_id]
        return None

    async def _call_peer(self, replica_id: str, request: ReadBlob) -> Bytes:
        call = asyncio.create_task(self._replicas.call(replica_id, request))
        call.add_done_callback(lambda _: call.cancelled() or call.exception())
        try:
            reply_count = self._reply_counts[replica_id]
            while not (await asyncio.wait([call], timeout=OPTIONAL_PEER_TIMEOUT_S))[0]:
                is_stalled = reply_count == self._reply_counts[replica_id]
                if is_stalled and self._may_omit({replica_id, *self.failures}):
                    raise UnavailableError(f"{replica_id} completes no read")
                reply_count = self._reply_counts[replica_id]
            self._reply_counts[replica_id] += 1
            return call.result()[1]
        finally:
            call.cancel()


class Recovery:
    def __init__(self, replicas: ReplicaSet, blobs: BlobStore, view: HeadView) -> None:
        self._failed_boot_ids: dict[BlobKey, set[str]] = defaultdict(set)
        self._has_minority_blobs = False  # an attempt has copied what only a minority listed
        self._replicas = replicas
        self._blobs = blobs
        self._view = view

    async def recover_data(self, incarnation: int, disk_is_current: bool) -> None:
        """Copy what the others hold, or raise `UnavailableError`. A retry resumes the work.

        With `disk_is_current` it copies from whichever replicas answer, which repairs corruption.
        """
        first_replies = await self._collect_inventories(incarnation, self._replicas.peer_ids)
        inventories = {
            replica_id: reply
            for replica_id, reply in (
                await self._collect_inventories(incarnation, list(first_replies))
            ).items()
            if reply.boot_id == first_replies[replica_id].boot_id
        }
        replica_count = len(self._replicas.peer_ids) + 1

        def may_omit(omitted_ids: Collection[str]) -> bool:
            states = [reply.ready for key, reply in inventories.items() if key not in omitted_ids]
            return disk_is_current or has_recovery_quorum(
                replica_count, states.count(True), states.count(False)
            )

        ready_count = sum(reply.ready for reply in inventories.values())
        may_resume = self._has_minority_blobs and ready_count + 1 >= self._replicas.majority
        if not (may_omit(()) or may_resume):
            silent = [item for item in self._replicas.peer_ids if item not in inventories]
            raise UnavailableError(
                f"this disk may be old, and recovering it needs an answer from {', '.join(silent)}"
            )
        for reply in inventories.values():
            if reply.head is not None:
                self._view.observe_head(reply.head, reply.remaining_s)
        # Where no round waits for this replica, it is ready only once it has read every file.
        if ready_count >= self._replicas.majority:
            while self._blobs.has_unverified_blobs:
                await self._blobs.verify_next_blobs()

        while True:
            reader = _PeerReader(self._replicas, may_omit)
            try:
                return await self._copy_missing(inventories, reader, disk_is_current)
            except UnavailableError:
                if not (reader.failures and may_omit(reader.failures)):
                    raise
            # A peer whose disk hangs or fails counts as one that never answered.
            for replica_id, error in reader.failures.items():
                logger.warning("recovery_peer_omitted", extra={"error": str(error)})
                del inventories[replica_id]

    async def _copy_missing(
        self, inventories: Mapping[str, Reply], reader: _PeerReader, disk_is_current: bool
    ) -> None:
        missing = self._find_missing(inventories)
        minority_items = {
            item: holders
            for item, holders in missing.items()
            if len(holders) < self._replicas.majority
        }
        try:
            unreadable = await self._copy_items(minority_items | missing, reader)
        except OSError as error:
            if error.errno != errno.ENOSPC or not disk_is_current:
                raise
            logger.warning("recovery_disk_full", extra={"error": str(error)})
            return
        finally:
            if not disk_is_current:  # otherwise too few peers may have answered
                self._has_minority_blobs |= all(item in self._blobs for item in minority_items)
        if not disk_is_current:
            self._check_unreadable(unreadable, inventories)
        for key in unreadable:
            logger.warning("recovery_item_skipped", extra={"file": key.file_name})

    def _check_unreadable(
        self,
        holders_by_item: Mapping[BlobKey, Sequence[str]],
        inventories: Mapping[str, Reply],
    ) -> None:
        """Raise if a silent peer, or one that has recovered since it answered, may have a copy."""
        do_all_answer = len(inventories) == len(self._replicas.peer_ids)
        problem = None
        for item, holders in holders_by_item.items():
            if len(holders) >= self._replicas.majority:
                continue  # only a minority can have lost it, so it was pruned
            boot_ids = {inventories[replica_id].boot_id for replica_id in holders}
            if not (do_all_answer and boot_ids <= self._failed_boot_ids[item]):
                problem = f"{', '.join(holders)} can no longer read {item.digest}"
            self._failed_boot_ids[item] |= boot_ids
        if problem:
            raise UnavailableError(problem)

    async def _collect_inventories(
        self, incarnation: int, peer_ids: Sequence[str]
    ) -> dict[str, Reply]:
        request = Recover(self._replicas.own_id, incarnation)
        results = await asyncio.gather(
            *(self._replicas.try_call(item, request) for item in peer_ids)
        )
        return {
            replica_id: result
            for replica_id, result in zip(peer_ids, results, strict=True)
            if isinstance(result, Reply)
        }

    def _find_missing(self, inventories: Mapping[str, Reply]) -> dict[BlobKey, list[str]]:
        """Return the holders of each item that this replica must copy."""
        holders: dict[BlobKey, list[str]] = defaultdict(list)
        for replica_id, reply in inventories.items():
            # Blobs that no head names yet are included: their commit may be in flight.
            for key in reply.blobs:
                if key not in self._blobs:
                    holders[key].append(replica_id)
        return holders

    async def _copy_items(
        self, holders_by_item: Mapping[BlobKey, Sequence[str]], reader: _PeerReader
    ) -> dict[BlobKey, Sequence[str]]:
        """Return the part of `holders_by_item` that no holder can read."""
        large_items = (item for item in holders_by_item if item.kind in LARGE_BLOB_KINDS)
        small_items = (item for item in holders_by_item if item.kind not in LARGE_BLOB_KINDS)
        unreadable = {}

        async def copy_remaining(remaining: Iterator[BlobKey]) -> None:
            for item in remaining:
                holders = holders_by_item[item]
                content = await reader.read_item(item, holders)
                if content is None:
                    unreadable[item] = holders
                else:
                    await self._blobs.write_blob(item, content)

        workers = [copy_remaining(large_items) for _ in range(LARGE_COPY_CONCURRENCY)]
        workers += [copy_remaining(small_items) for _ in range(COPY_CONCURRENCY)]
        for result in await asyncio.gather(*workers, return_exceptions=True):
            if result is not None:
                raise result
        return unreadable
