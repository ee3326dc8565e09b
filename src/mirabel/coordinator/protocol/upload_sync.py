"""Sends the updates that this replica receives to its peers, and fetches those that it lacks.

An update goes to every live peer. In a flood, a large one goes only to a majority with the closer.
Fetches cover the rest: a restart, a cut link, a slow transfer, a damaged copy or another closer.
"""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    ListUploads,
    ReadUpload,
    RefusalError,
    StoreUpload,
    UnavailableError,
    UploadEntry,
)
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.uploads import UploadStore, read_verified
from mirabel.coordinator.storage.disk import CorruptDataError

# A live replica beyond the majority gets this long to take an update. It then fetches it itself.
FORWARD_LINGER_S = 0.5
POLL_INTERVAL_S = 0.5
# An update that is missing for fewer polls is probably in transit, and would arrive twice.
FETCH_DELAY_POLL_COUNT = 4
LIST_LINGER_S = 0.1  # a replica beyond the majority gets this long to list its updates
FETCH_BYTES_MAX = 32 << 20  # in flight
FETCH_CONCURRENCY_MAX = 64  # each takes a round trip, and a round has thousands
FETCH_ATTEMPT_COUNT = 3  # on each holder
FETCH_STALL_TIMEOUT_S = 10.0  # a close that is past its timeout continues while updates arrive


class UploadSync:
    def __init__(
        self,
        uploads: UploadStore,
        replicas: ReplicaSet,
        view: HeadView,
        get_flood_closer: Callable[[UploadEntry], str | None],
    ) -> None:
        self._get_flood_closer = get_flood_closer
        self._uploads = uploads
        self._replicas = replicas
        self._view = view
        self.may_hold_uploads: Callable[[str], bool] = lambda _: True  # by a peer's id

    async def forward_upload(self, entry: UploadEntry, payload: Bytes) -> None:
        """Once `uploads` has taken it, return when a majority holds an update of this box.

        That is no promise: the copies are unsynced, and a close may have started without them.
        """
        if (held := self._uploads.find_substitute(entry)) == entry:
            closer_id = self._get_flood_closer(entry)
            linger_s = None if closer_id else FORWARD_LINGER_S
            await self._replicas.write_majority(
                StoreUpload(entry), payload, linger_s=linger_s, preferred_id=closer_id
            )
            self._uploads.record_copy_count(entry, self._replicas.majority)
        elif held is not None:
            await self.forward_held_upload(held)

    def is_on_majority(self, entry: UploadEntry) -> bool:
        """An update is held before it is forwarded, and stays if that fails."""
        has_receipt = entry.generation is None  # from before release 0.5.0
        return has_receipt or self._uploads.get_copy_count(entry) >= self._replicas.majority

    async def forward_held_upload(self, entry: UploadEntry) -> None:
        """Return when a majority has held `entry`, which `uploads` must hold."""
        if self.is_on_majority(entry):
            return
        if (upload := self._uploads.find_upload(entry.round, entry.box_id, entry.digest)) is None:
            raise UnavailableError(f"this replica no longer holds update {entry.digest}")
        try:
            payload = await asyncio.to_thread(read_verified, upload)
        except CorruptDataError as error:
            self._uploads.discard_upload(upload)
            raise UnavailableError(str(error)) from None
        await self.forward_upload(upload.entry, payload)

    async def list_holders(self, round_number: int) -> dict[UploadEntry, list[str]]:
        """Ask a majority, which intersects the one that held an update when it was accepted."""
        request = ListUploads(round_number)
        replies = await self._replicas.write_majority(request, linger_s=LIST_LINGER_S)
        holders: dict[UploadEntry, list[str]] = defaultdict(list)
        for replica_id, reply in replies.items():
            for entry in reply.entries:
                holders[entry].append(replica_id)
        return holders

    async def fetch_while_progressing(
        self, holders: Mapping[UploadEntry, Sequence[str]], timeout_s: float
    ) -> None:
        """Like `fetch_missing`, but give up after `timeout_s` once no update arrives any more."""
        loop = asyncio.get_running_loop()
        end_s = loop.time() + max(timeout_s, FETCH_STALL_TIMEOUT_S)

        def extend_timeout() -> None:
            with contextlib.suppress(RuntimeError):  # it has expired, or the close has ended
                timeout.reschedule(max(end_s, loop.time() + FETCH_STALL_TIMEOUT_S))

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(end_s) as timeout:
                await self.fetch_missing(holders, extend_timeout)

    async def fetch_missing(
        self,
        holders: Mapping[UploadEntry, Sequence[str]],
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:
        """Skip an update that none of its holders can send."""
        missing = [entry for entry in holders if not self._uploads.find_substitute(entry)]
        remaining = iter(missing)

        async def fetch_remaining() -> None:
            for entry in remaining:
                await self._fetch_upload(entry, holders[entry])
                if self._uploads.find_substitute(entry):
                    on_progress()

        size = max((entry.size for entry in missing), default=1)
        count = min(len(missing), FETCH_CONCURRENCY_MAX, 1 + FETCH_BYTES_MAX // size)
        await asyncio.gather(*(fetch_remaining() for _ in range(count)))

    async def follow_peer(self, peer_id: str) -> None:
        """Fetch what the peer has listed and this replica still lacks after a delay, forever."""
        source, index = ("", 0), 0  # the peer's boot and the round; how many entries were read
        listings: deque[list[UploadEntry]] = deque()
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not (self._replicas.is_responsive(peer_id) and self.may_hold_uploads(peer_id)):
                continue
            if len(listings) >= FETCH_DELAY_POLL_COUNT:
                entries, own_id = listings.popleft(), self._replicas.own_id
                due: list[UploadEntry] = []
                for item in entries:
                    is_due = self._get_flood_closer(item) in (None, own_id)
                    (due if is_due else listings[0]).append(item)
                await self.fetch_missing({item: [peer_id] for item in due})
            round_number = self._view.get_head().round
            with contextlib.suppress(UnavailableError):
                reply, _ = await self._replicas.call(peer_id, ListUploads(round_number, index))
                listings.append(list(reply.entries))
                is_continued = index == 0 or source == (reply.boot_id, round_number)
                source = (reply.boot_id, round_number)
                index = index + len(reply.entries) if is_continued else 0

    async def _fetch_upload(self, entry: UploadEntry, holder_ids: Sequence[str]) -> None:
        failed_ids = {self._replicas.own_id}
        for replica_id in [*holder_ids] * FETCH_ATTEMPT_COUNT:
            if self._uploads.find_substitute(entry) or entry.round < self._view.get_head().round:
                return
            if replica_id in failed_ids:
                continue
            try:
                _, payload = await self._replicas.call_unless_bypassed(
                    replica_id, ReadUpload(entry)
                )
                if await asyncio.to_thread(compute_digest, payload) == entry.digest:
                    await self._uploads.add_upload(entry, payload)
                    self._uploads.record_peer_copy(entry)
            except UnavailableError as error:
                if isinstance(error, RefusalError) or not self._replicas.is_responsive(replica_id):
                    failed_ids.add(replica_id)
            except OSError:  # the health check reports a full or failing disk
                return
