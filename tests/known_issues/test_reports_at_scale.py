"""What the replicas make of the boxes' reports, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from mirabel.coordinator.fleet.batch_relay import BatchQueues
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from mirabel.scheduling.controller import ControllerSettings, TaskWeightController
from mirabel.scheduling.demand import DemandReport
from tests.support.known_issues import mark_known_issue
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


def measure_weight_drop(outage_s):
    """Ten boxes report in turn until the outage at 100 s. Three have a surge of the first task."""
    controller, zeros, weights = TaskWeightController((1, 1), ControllerSettings()), (0, 0), []
    for now_s in range(100 + outage_s):
        index = now_s % REPORT_INTERVAL_S
        if now_s < 100:
            offered = ((250 if index < 3 else 7) * now_s, 7 * now_s)
            report = DemandReport(1, now_s, now_s, offered, zeros, zeros, zeros, zeros)
            controller.observe_report(f"box-{index}", report, now_s)
        weights.append(controller.advance(now_s).weights[0])
    return weights[99] - min(weights[100:])


@mark_known_issue("a heartbeat carries about 256 kB of reports, and the next follows after 0.25 s")
def test_peers_keep_up_with_the_reports_of_50_000_boxes_behind_one_replica():
    assert measure_relay_lag_s(box_count=50_000) < 2


@mark_known_issue("boxes expire one at a time, and the controller follows the last few")
def test_task_weights_hold_through_an_outage_of_every_report():
    assert measure_weight_drop(outage_s=100) < 0.05
