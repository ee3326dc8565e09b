"""Queues the gateways' batches of reports for the other replicas. Heartbeats carry them."""

from collections import deque
from collections.abc import Iterable

RELAYED_BYTES_MAX = 256 << 10  # in one heartbeat, which must beat its timeout on a lossy link
QUEUED_BATCH_COUNT_MAX = 256  # a peer that misses a batch computes its boxes' next rows itself


class BatchQueues:
    def __init__(self, peer_ids: Iterable[str]) -> None:
        self._queues = {key: deque[bytes](maxlen=QUEUED_BATCH_COUNT_MAX) for key in peer_ids}

    def add_batch(self, batch: bytes, peer_ids: Iterable[str]) -> None:
        for peer_id in self._queues.keys() & peer_ids:
            self._queues[peer_id].append(batch)

    def take_batches(self, peer_id: str) -> tuple[bytes, ...]:
        queue, batches, byte_count = self._queues[peer_id], [], 0
        while queue and byte_count < RELAYED_BYTES_MAX:
            batches.append(queue.popleft())
            byte_count += len(batches[-1])
        return tuple(batches)
