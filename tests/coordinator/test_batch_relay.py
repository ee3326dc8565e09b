"""The relay of reports between replicas, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from mirabel.coordinator.fleet.batch_relay import QUEUED_BYTES_MAX, RELAYED_BYTES_MAX, BatchQueues
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop

ROW_BYTES, REPORT_INTERVAL_S = 229, 10  # with three tasks and the default period


class RelayingNode(Node):
    """A replica with one peer, which is 60 ms away."""

    def __init__(self):
        self.guidance, self.monitor = Mock(), Mock()
        self.replica = SimpleNamespace(view=HeadView())
        self.peers = SimpleNamespace(states={"b": None}, exchange_heartbeats=self._deliver_batches)
        self._unsent, self._unforwarded = BatchQueues("b"), BatchQueues("b")
        self.delivered_bytes = 0

    def create_heartbeat(self):
        return Heartbeat(
            status=None,
            is_recovered=True,
            head=None,
            remaining_s=0.0,
            is_closing=False,
            uploads=UploadActivity(),
            guidance=None,
        )

    async def _deliver_batches(self, peer_id, heartbeat):
        await asyncio.sleep(0.06)
        self.delivered_bytes += sum(map(len, heartbeat.batches))
        return self.create_heartbeat()

    def observe_heartbeat(self, heartbeat):
        pass


def measure_relay_lag_s(box_count, duration_s=100):
    async def relay_reports():
        node, batch = RelayingNode(), bytes(int(bytes_per_s / 20))
        task = asyncio.create_task(node.send_heartbeats("b"))
        for _ in range(20 * duration_s):
            node.accept_batch(batch)
            await asyncio.sleep(1 / 20)
        task.cancel()
        return duration_s - node.delivered_bytes / bytes_per_s

    bytes_per_s = box_count * ROW_BYTES / REPORT_INTERVAL_S
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return runner.run(relay_reports())


@pytest.mark.parametrize("box_count", [1000, 50_000, 100_000])
def test_peers_keep_up_with_the_reports_of_many_boxes_behind_one_replica(box_count):
    assert measure_relay_lag_s(box_count) < 2


def test_small_batches_of_many_gateways_all_wait_for_the_next_heartbeat():
    queues, batches = BatchQueues("b"), tuple(b"%d" % index for index in range(2000))
    for batch in batches:
        queues.add_batch(batch, "b")
    assert queues.take_batches("b") == batches


def test_full_queue_drops_its_oldest_batches_and_logs_that_once(caplog):
    queues, count = BatchQueues("b"), 2 * QUEUED_BYTES_MAX // RELAYED_BYTES_MAX
    for index in range(count):
        queues.add_batch(bytes([index]) * RELAYED_BYTES_MAX, "b")
    indices = [batch[0] for _ in range(count) for batch in queues.take_batches("b")]
    assert indices == list(range(count // 2 - 1, count))
    assert caplog.messages == ["reports_dropped"]
