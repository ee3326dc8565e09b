"""Queues the gateways' batches of reports for the other replicas. Heartbeats carry them."""

import logging
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from mirabel.coordinator.replication.heartbeat import Heartbeat

logger = logging.getLogger(__name__)

RELAYED_BYTES_MAX = 256 << 10  # in one heartbeat, which must beat its timeout on a lossy link
# About 7 s of the reports of 50,000 boxes. A peer that misses a batch computes its boxes' next rows
# itself.
QUEUED_BYTES_MAX = 8 << 20


@dataclass(slots=True)
class _Queue:
    batches: deque[bytes] = field(default_factory=deque)
    byte_count: int = 0
    has_dropped: bool = False  # since it was last empty

    def pop_batch(self) -> bytes:
        self.byte_count -= len(batch := self.batches.popleft())
        return batch


class BatchQueues:
    def __init__(self, peer_ids: Iterable[str]) -> None:
        self._queues = {key: _Queue() for key in peer_ids}

    def add_batch(self, batch: bytes, peer_ids: Iterable[str]) -> None:
        for peer_id in self._queues.keys() & peer_ids:
            queue = self._queues[peer_id]
            while queue.byte_count > QUEUED_BYTES_MAX:
                queue.pop_batch()
                if not queue.has_dropped:
                    error = f"over {QUEUED_BYTES_MAX} bytes of reports wait for {peer_id}"
                    logger.warning("reports_dropped", extra={"error": error})
                queue.has_dropped = True
            queue.batches.append(batch)
            queue.byte_count += len(batch)

    def take_batches(self, peer_id: str) -> tuple[bytes, ...]:
        queue, batches = self._queues[peer_id], []
        end_count = max(queue.byte_count - RELAYED_BYTES_MAX, 0)
        while queue.byte_count > end_count:
            batches.append(queue.pop_batch())
        queue.has_dropped &= bool(queue.batches)
        return tuple(batches)


def is_full(heartbeat: Heartbeat) -> bool:
    """Return whether more batches may wait behind those of `heartbeat`."""
    columns = heartbeat.batches, heartbeat.forwarded_batches
    return any(sum(map(len, batches)) >= RELAYED_BYTES_MAX for batches in columns)
