"""The peers that this replica cannot call, but whose heartbeat requests still arrive.

Such a peer reaches a majority, so it keeps its boxes and issues receipts.
"""

import asyncio

from mirabel.coordinator.api.peer_client import HEARTBEAT_TIMEOUT_S
from mirabel.coordinator.failovers import accepts_uploads
from mirabel.coordinator.heartbeat import Heartbeat

POLL_INTERVAL_S = 0.02


class OneWayPeers:
    def __init__(self) -> None:
        self._requests: dict[str, tuple[float, Heartbeat]] = {}  # with the time of arrival

    def record_request(self, peer_id: str, heartbeat: Heartbeat) -> None:
        """Call this only while the last call to `peer_id` has failed."""
        self._requests[peer_id] = asyncio.get_running_loop().time(), heartbeat

    def record_reply(self, peer_id: str) -> None:
        self._requests.pop(peer_id, None)

    def get_heartbeats(self) -> dict[str, Heartbeat]:
        """Return the latest request of each such peer that accepts uploads."""
        oldest_time_s = asyncio.get_running_loop().time() - HEARTBEAT_TIMEOUT_S
        return {
            peer_id: heartbeat
            for peer_id, (time_s, heartbeat) in self._requests.items()
            if time_s > oldest_time_s and accepts_uploads(heartbeat)
        }

    async def wait_for_requests(self) -> None:
        """Wait for a new request of each, which takes `HEARTBEAT_TIMEOUT_S` at most."""
        started_at = asyncio.get_running_loop().time()
        while any(self._requests[peer_id][0] < started_at for peer_id in self.get_heartbeats()):
            await asyncio.sleep(POLL_INTERVAL_S)
