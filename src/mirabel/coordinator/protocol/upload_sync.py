"""Fetches the updates that a peer holds and this replica lacks.

The replica that receives an update sends it to every live peer. This covers what that misses: a
restart, a cut link, a slow transfer or a damaged copy.
"""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    ListUploads,
    ReadUpload,
    RefusalError,
    UnavailableError,
    UploadEntry,
)
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.uploads import UploadStore

POLL_INTERVAL_S = 0.5
# An update that is missing for fewer polls is probably in transit, and would arrive twice.
FETCH_DELAY_POLL_COUNT = 4
LIST_LINGER_S = 0.1  # a replica beyond the majority gets this long to list its updates
FETCH_BYTES_MAX = 32 << 20  # in flight
FETCH_CONCURRENCY_MAX = 64  # each takes a round trip, and a round has thousands
FETCH_ATTEMPT_COUNT = 3  # on each holder


class UploadSync:
    def __init__(self, uploads: UploadStore, replicas: ReplicaSet, view: HeadView) -> None:
        self._uploads = uploads
        self._replicas = replicas
        self._view = view

    async def list_holders(self, round_number: int) -> dict[UploadEntry, list[str]]:
        """Ask a majority, which intersects the one that held an update when it was accepted."""
        request = ListUploads(round_number)
        replies = await self._replicas.write_majority(request, linger_s=LIST_LINGER_S)
        holders: dict[UploadEntry, list[str]] = defaultdict(list)
        for replica_id, reply in replies.items():
            for entry in reply.entries:
                holders[entry].append(replica_id)
        return holders

    async def fetch_missing(self, holders: Mapping[UploadEntry, Sequence[str]]) -> None:
        """Skip an update that none of its holders can send."""
        missing = [entry for entry in holders if not self._uploads.find_substitute(entry)]
        remaining = iter(missing)

        async def fetch_remaining() -> None:
            for entry in remaining:
                await self._fetch_upload(entry, holders[entry])

        size = max((entry.size for entry in missing), default=1)
        count = min(len(missing), FETCH_CONCURRENCY_MAX, 1 + FETCH_BYTES_MAX // size)
        await asyncio.gather(*(fetch_remaining() for _ in range(count)))

    async def follow_peer(self, peer_id: str) -> None:
        """Fetch what the peer has listed and this replica still lacks after a delay, forever."""
        source, index = ("", 0), 0  # the peer's boot and the round; how many entries were read
        listings: deque[Sequence[UploadEntry]] = deque()
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not self._replicas.is_responsive(peer_id):
                continue
            if len(listings) >= FETCH_DELAY_POLL_COUNT:
                await self.fetch_missing({item: [peer_id] for item in listings.popleft()})
            round_number = self._view.get_head().round
            with contextlib.suppress(UnavailableError):
                reply, _ = await self._replicas.call(peer_id, ListUploads(round_number, index))
                listings.append(reply.entries)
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
            except UnavailableError as error:
                if isinstance(error, RefusalError) or not self._replicas.is_responsive(replica_id):
                    failed_ids.add(replica_id)
            except OSError:  # the health check reports a full or failing disk
                return
