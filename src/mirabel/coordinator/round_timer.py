"""When a round closes, and which replica closes it. Only liveness depends on either."""

import asyncio
import logging

from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head

logger = logging.getLogger(__name__)

GRACE_S = 2.0
GRACE_POLL_INTERVAL_S = 0.02
# Boxes that were uploading to a replica that fell silent need this long to reach another.
BOX_FAILOVER_S = 3.0
# If the leader has not closed a round this long after its end, every replica tries.
TAKEOVER_DELAY_S = 30.0
CHECK_INTERVAL_S = 0.25
RETRY_INTERVAL_S = 0.05


class RoundTimer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._view = node.replica.view
        self._grace_s = min(GRACE_S, node.config.fleet.round_period_s / 2)

    async def close_rounds(self) -> None:
        """Close each round when it is due, forever."""
        last_error = None
        while True:
            head = self._view.get_head()
            remaining_s = self._view.get_remaining_s()
            if head.frozen or (remaining_s > 0 and not self._is_fenced(head)):
                await self._view.wait_for_change(head, min(remaining_s, CHECK_INTERVAL_S))
                continue
            if self._should_close():
                try:
                    await self._wait_for_uploads(head)
                    await self._close_round(head)
                except UnavailableError as error:
                    if last_error != str(error):
                        logger.warning(
                            "close_failed", extra={"round": head.round, "error": str(error)}
                        )
                    last_error = str(error)
            await self._view.wait_for_change(head, RETRY_INTERVAL_S)

    async def _close_round(self, head: Head) -> None:
        node = self._node
        if not self._should_close():  # the leader may have changed during the grace period
            return
        node.is_closing = True
        try:
            await node.replica.transitions.close_round(head)
        finally:
            node.is_closing = False

    def _list_heartbeats(self) -> list[Heartbeat]:
        return [state.heartbeat for state in self._node.peers.states.values() if state.heartbeat]

    def _is_fenced(self, head: Head) -> bool:
        """After an interrupted close the round takes no uploads, so it is due at once."""
        fenced_rounds = [heartbeat.fenced_round for heartbeat in self._list_heartbeats()]
        return max([self._node.replica.uploads.fenced_round, *fenced_rounds]) >= head.round

    def _should_close(self) -> bool:
        """The leader closes. If it is silent, a stand-in does not wait for the next election."""
        if self._view.get_remaining_s() < -TAKEOVER_DELAY_S:
            return True
        if any(heartbeat.is_closing for heartbeat in self._list_heartbeats()):
            return False  # a second close would be safe, but would halve the speed of both
        replicas, leader_id = self._node.replica.replicas, self._node.leader_id
        candidates = sorted(filter(replicas.is_responsive, (replicas.own_id, *replicas.peer_ids)))
        closer_id = leader_id if leader_id in candidates else candidates[0]
        return closer_id == replicas.own_id and len(candidates) >= replicas.majority

    async def _wait_for_uploads(self, head: Head) -> None:
        """Return once no replica has an upload in flight, or when the grace period ends."""
        deadline = asyncio.get_running_loop().time() + self._view.get_remaining_s() + self._grace_s
        while self._view.head is head and not self._is_fenced(head):
            timeout_s = deadline - asyncio.get_running_loop().time()
            if timeout_s <= 0:
                return
            probe = asyncio.create_task(self._has_uploads_in_flight())
            try:
                await asyncio.wait([probe], timeout=timeout_s)
                if not probe.done() or not probe.result():
                    return
            finally:
                probe.cancel()
            await asyncio.sleep(GRACE_POLL_INTERVAL_S)

    async def _has_uploads_in_flight(self) -> bool:
        node = self._node
        if node.ingest.has_uploads_in_flight:
            return True
        earliest = asyncio.get_running_loop().time() - BOX_FAILOVER_S
        peer_ids = [key for key, state in node.peers.states.items() if state.answered_at > earliest]
        replies = await asyncio.gather(*map(node.exchange_heartbeats, peer_ids))
        return node.ingest.has_uploads_in_flight or any(
            reply is None or reply.has_uploads_in_flight for reply in replies
        )
