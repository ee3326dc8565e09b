"""Limits the requests for votes to a peer that has stopped answering them.

A majority confirms without that peer, so its silence slows no caller. Each request would time out
and close its connection, and the TLS handshakes of the next ones would keep the peer overloaded.
"""

import asyncio
import collections
import contextlib
from collections.abc import Iterator, Sequence

SILENCE_DURATION_MAX_S = 1.0
# A silent peer is asked after all if the others have not made a majority in this time.
SPARE_VOTE_DELAY_S = 0.5


class VoteThrottle:
    def __init__(self, peer_ids: Sequence[str]) -> None:
        self._peer_ids = peer_ids
        self._request_counts: collections.Counter[str] = collections.Counter()  # in flight
        self._silence_start_times_s: dict[str, float] = {}  # the first request since its last vote

    async def admit_request(self, replica_id: str, has_majority: asyncio.Event) -> bool:
        """Return whether to ask for the vote. A silent peer gets one unneeded request at a time."""
        silent_ids = set(filter(self._is_silent, self._peer_ids))
        is_spare = replica_id in silent_ids and 2 * len(silent_ids) <= len(self._peer_ids)
        if not (is_spare and self._request_counts[replica_id]):
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SPARE_VOTE_DELAY_S):
                await has_majority.wait()
        return not has_majority.is_set()

    @contextlib.contextmanager
    def track_request(self, peer_id: str) -> Iterator[None]:
        """The peer has voted if the block raises no exception."""
        self._silence_start_times_s.setdefault(peer_id, asyncio.get_running_loop().time())
        self._request_counts[peer_id] += 1
        try:
            yield
        finally:
            self._request_counts[peer_id] -= 1
        self._silence_start_times_s.pop(peer_id, None)

    def _is_silent(self, peer_id: str) -> bool:
        now_s = asyncio.get_running_loop().time()
        return now_s - self._silence_start_times_s.get(peer_id, now_s) > SILENCE_DURATION_MAX_S
