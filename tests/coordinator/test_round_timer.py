"""When a round is fenced, in virtual time."""

import asyncio
import bisect
import math
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.coordinator.failovers import FailoverTracker
from mirabel.coordinator.health import is_close_overdue
from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.one_way_peers import OneWayPeers
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.round_timer import RoundTimer
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop

PERIOD_S = 120.0
NEVER = (math.inf, math.inf)


def get_time_s():
    """Every time in this file is relative to the round's end."""
    return asyncio.get_running_loop().time() - PERIOD_S


def is_within(interval_s):
    return interval_s[0] <= get_time_s() < interval_s[1]


@dataclass
class ScheduledUploads:
    """One replica's uploads, which are all in flight from `start_s`, and stored at `times_s`."""

    times_s: tuple = ()
    start_s: float = -math.inf
    backlog_s: tuple = NEVER
    receiving_s: tuple = NEVER  # a peer forwards updates to it
    silence_s: tuple = NEVER  # the closer gets no heartbeat
    calling_s: tuple = NEVER  # it calls the closer during `silence_s`, and `c` cannot call it
    arriving_box_ids: tuple = ()  # while uploads are in flight
    worker_failure_s: float = math.inf
    command_fence_s: float = math.inf
    command_s: tuple = NEVER  # it runs a command that will skip the round
    disk_fault: str | None = None

    @property
    def fenced_round(self):
        return int(get_time_s() >= self.command_fence_s)

    def list_entries(self, round_number):
        return range(bisect.bisect(self.times_s, get_time_s()))

    @property
    def has_uploads_in_flight(self):
        return get_time_s() >= self.start_s and len(self.list_entries(1)) < len(self.times_s)


class ScheduledNode:
    """The closer `a` of three replicas. The metadata store has no leader during `election_s`."""

    waiting_reason = None
    leader_id = "a"

    def __init__(self, election_s=NEVER, read_timeout_s=1.0, **schedules):
        self._schedules = dict.fromkeys("abc", ScheduledUploads()) | schedules
        self._election_s, self._read_timeout_s = election_s, read_timeout_s
        self.is_closed = asyncio.Event()
        self.config = SimpleNamespace(id="a", fleet=SimpleNamespace(round_period_s=PERIOD_S))
        self.ingest = self._schedules["a"]
        self.failovers = FailoverTracker("a")
        self.close_failures = FailureTracker()
        self.one_way_peers = OneWayPeers()
        self.replica = SimpleNamespace(
            view=HeadView(), uploads=self.ingest, rounds=self, count_receipts=self.count_receipts
        )
        states = {key: SimpleNamespace(heartbeat=None, answered_at=-math.inf) for key in "bc"}
        self.peers = SimpleNamespace(states=states)

    async def count_receipts(self, round_number):
        if is_within(self._election_s):
            await asyncio.sleep(
                min(self._read_timeout_s, self._election_s[1] - get_time_s() + 0.01)
            )
        if is_within(self._election_s):
            raise UnavailableError("the metadata store has no leader")
        return sum(len(item.list_entries(round_number)) for item in self._schedules.values())

    async def close_round(self, head):
        await self.count_receipts(head.round)
        self.is_closed.set()

    def create_heartbeat(self, replica_id):
        schedule = self._schedules[replica_id]
        age_s = self.failovers.get_age_s() if replica_id == "a" else math.inf
        if get_time_s() >= schedule.worker_failure_s:
            age_s = get_time_s() - schedule.worker_failure_s
        uploading_ids = {key for key, item in self._schedules.items() if item.has_uploads_in_flight}
        uploading_ids -= {key for key, item in self._schedules.items() if item.calling_s != NEVER}
        return Heartbeat(
            status=SimpleNamespace(ready=True, waiting_reason=None, fault=None),
            is_recovered=True,
            head=None,
            remaining_s=0.0,
            fenced_round=schedule.fenced_round,
            command_fenced_round=schedule.fenced_round,
            command_fence_age_s=get_time_s() - schedule.command_fence_s,
            has_version_command=is_within(schedule.command_s),
            disk_fault=schedule.disk_fault,
            is_closing=False,
            has_uploads_in_flight=schedule.has_uploads_in_flight,
            guidance=None,
            has_upload_backlog=is_within(schedule.backlog_s),
            is_receiving_updates=is_within(schedule.receiving_s),
            uploading_peer_ids=() if replica_id == "a" else tuple(uploading_ids - {replica_id}),
            failure_age_s=age_s,
            arriving_box_ids=schedule.arriving_box_ids if schedule.has_uploads_in_flight else (),
        )

    def collect_heartbeats(self):
        peers = {key: state.heartbeat for key, state in self.peers.states.items()}
        return {"a": self.create_heartbeat("a")} | peers

    async def exchange_heartbeats(self, peer_id):
        state = self.peers.states[peer_id]
        if is_within(self._schedules[peer_id].silence_s):
            await asyncio.sleep(1.5)
            state.heartbeat = None
        else:
            state.heartbeat = self.create_heartbeat(peer_id)
            state.answered_at = asyncio.get_running_loop().time()
        return state.heartbeat

    async def send_heartbeats(self, peer_id):
        while True:
            await self.exchange_heartbeats(peer_id)
            one_way_ids = self.one_way_peers.get_heartbeats()
            self.failovers.observe_heartbeats(self.collect_heartbeats(), one_way_ids)
            await asyncio.sleep(0.25)

    async def receive_heartbeats(self, peer_id):
        await asyncio.sleep(0.1)
        while True:
            if is_within(self._schedules[peer_id].calling_s):
                self.one_way_peers.record_request(peer_id, self.create_heartbeat(peer_id))
            await asyncio.sleep(0.25)


def measure_close_delay_s(node_type=ScheduledNode, **options):
    async def run_timer():
        node = node_type(**options)
        head = SimpleNamespace(sequence=1, round=1, frozen=False, remaining_s=PERIOD_S)
        node.replica.view.observe_head(head)
        coroutines = (RoundTimer(node).close_rounds(), *map(node.send_heartbeats, "bc"))
        coroutines += (node.receive_heartbeats("b"),)
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, coroutines))
            await asyncio.wait_for(node.is_closed.wait(), 2 * PERIOD_S)
            for task in tasks:
                task.cancel()
        return get_time_s()

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return runner.run(run_timer())


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param([-1] * 1000, 0, id="none in flight"),
        pytest.param(np.linspace(-4, 11, 1000), 11, id="a backlog drains"),
        pytest.param(np.linspace(-4, 100, 1000), 20, id="a backlog outlasts the limit"),
        pytest.param([-1] * 1000 + list(range(1, 20)), 2, id="stragglers"),
        pytest.param([math.inf], 2, id="only a silent upload"),
    ],
)
@pytest.mark.parametrize("replica_id", ["a", "b"])
def test_the_grace_lasts_while_it_gains_updates(times_s, expected_s, replica_id):
    delay_s = measure_close_delay_s(**{replica_id: ScheduledUploads(times_s)})
    assert delay_s == pytest.approx(expected_s, abs=0.1)


@pytest.mark.parametrize("silence_s", [(-9, math.inf), (-5, math.inf), (-0.1, math.inf), (-4, -1)])
def test_the_round_waits_for_the_boxes_of_a_silent_replica(silence_s):
    moved = ScheduledUploads([6.5] * 100, start_s=6)
    assert 6.5 <= measure_close_delay_s(b=ScheduledUploads(silence_s=silence_s), c=moved) < 10


def test_the_round_waits_for_the_boxes_of_another_replicas_failed_worker():
    moved = ScheduledUploads([6.5] * 100, start_s=6, worker_failure_s=-2)
    assert 6.5 <= measure_close_delay_s(b=moved) < 10


@pytest.mark.parametrize(("stored_s", "expected_s"), [(13, 13), (math.inf, 20)])
def test_a_second_transfer_is_no_straggler(stored_s, expected_s):
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * 1000 + [stored_s]), b=ScheduledUploads(silence_s=(-30, math.inf))
    )
    assert delay_s == pytest.approx(expected_s, abs=0.1)


def test_a_replica_that_every_box_has_left_delays_no_round():
    assert measure_close_delay_s(b=ScheduledUploads(silence_s=(-30, math.inf))) < 0.1


@pytest.mark.parametrize("read_timeout_s", [1, 6])
@pytest.mark.parametrize("start_s", [-1, 5], ids=["uploads wait", "boxes back off"])
def test_an_election_does_not_use_up_the_grace(read_timeout_s, start_s):
    uploads = ScheduledUploads(np.linspace(5.5, 7, 150), start_s)
    assert (
        7
        <= measure_close_delay_s(a=uploads, election_s=(-1, 3), read_timeout_s=read_timeout_s)
        < 12
    )


def test_a_stall_of_the_replicas_does_not_use_up_the_grace():
    uploads = ScheduledUploads(np.linspace(5, 7, 150), backlog_s=(-1, 5))
    assert measure_close_delay_s(b=uploads) == pytest.approx(7, abs=0.1)


def test_the_round_waits_for_a_replica_that_only_another_peer_reaches():
    uploads = ScheduledUploads(np.linspace(-4, 5, 100), silence_s=(-math.inf, math.inf))
    assert measure_close_delay_s(b=uploads) == pytest.approx(5, abs=0.1)


@pytest.mark.parametrize(
    ("options", "expected_s"),
    [
        pytest.param({}, 0, id="none in flight"),
        pytest.param({"times_s": [1], "start_s": -0.1}, 1, id="it starts after the last request"),
        pytest.param({"times_s": range(40), "backlog_s": (-4, 39)}, 39, id="a backlog"),
        pytest.param({"worker_failure_s": -1}, 8, id="a failed worker"),
    ],
)
def test_the_round_waits_for_a_replica_that_no_peer_can_call(options, expected_s):
    always_s = (-math.inf, math.inf)
    uploads = ScheduledUploads(silence_s=always_s, calling_s=always_s, **options)
    assert expected_s <= measure_close_delay_s(b=uploads) < expected_s + 0.7


def test_the_round_waits_for_the_boxes_of_a_replica_that_dies_behind_a_one_way_cut():
    delay_s = measure_close_delay_s(
        b=ScheduledUploads(silence_s=(-60, math.inf), calling_s=(-60, -4)),
        c=ScheduledUploads([6.5] * 100, start_s=6),
    )
    assert 6.5 <= delay_s < 10


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param(np.linspace(-4, 25, 6000), 25, id="it drains in 25 s"),
        pytest.param(np.linspace(-4, 55, 6000), 55, id="it drains in 55 s"),
        pytest.param(np.linspace(-4, 100, 6000), 60, id="it outlasts the limit"),
        pytest.param([-1, math.inf], 20, id="it is stuck"),
    ],
)
def test_the_round_waits_longer_for_the_replicas_own_backlog(times_s, expected_s):
    uploads = ScheduledUploads(times_s, backlog_s=(-4, times_s[-1]))
    assert measure_close_delay_s(b=uploads) == pytest.approx(expected_s, abs=0.1)


@pytest.mark.parametrize(
    ("times_s", "delay_s", "expected"), [((), 31, True), ([99], 59, False), ([99], 71, True)]
)
def test_a_round_that_may_wait_for_a_backlog_is_not_overdue(times_s, delay_s, expected):
    async def collect_heartbeats():
        return ScheduledNode(a=ScheduledUploads(times_s)).collect_heartbeats()

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        assert is_close_overdue(runner.run(collect_heartbeats()), -delay_s) == expected


@pytest.mark.parametrize(("stored_s", "expected_s"), [(45, 45), (math.inf, 60)])
def test_backlog_that_moves_bytes_between_replicas_is_not_stuck(stored_s, expected_s):
    delay_s = measure_close_delay_s(
        b=ScheduledUploads([stored_s] * 50, backlog_s=(-4, stored_s)),
        c=ScheduledUploads(receiving_s=(-4, stored_s)),
    )
    assert delay_s == pytest.approx(expected_s, abs=0.1)


def test_round_waits_for_the_boxes_of_a_replica_that_dies_during_its_backlog():
    times_s = np.linspace(-4, 24, 1000)
    delay_s = measure_close_delay_s(
        b=ScheduledUploads(times_s, backlog_s=(-4, 24), silence_s=(23, math.inf)),
        c=ScheduledUploads([31.5] * 100, start_s=31),
    )
    assert 31.5 <= delay_s < 35


@pytest.mark.parametrize("fence_s", [-100, -1, 1], ids=["early", "at the end", "in the grace"])
@pytest.mark.parametrize("replica_id", ["a", "b"])
def test_round_that_a_command_fenced_closes_after_a_timeout(replica_id, fence_s):
    uploads = ScheduledUploads([math.inf], command_fence_s=fence_s)
    assert 25 <= measure_close_delay_s(**{replica_id: uploads}) - fence_s < 26


@pytest.mark.parametrize(
    ("fence_s", "command_s", "disk_fault", "expected_s"),
    [
        pytest.param(-10, (5, 60), None, 60, id="a retry ends without a swap"),
        pytest.param(-10, (5, math.inf), None, 90, id="a retry never ends"),
        pytest.param(-10, (5, math.inf), "hung", 15, id="its replica has a disk fault"),
        pytest.param(math.inf, (-10, 60), None, 0, id="no command has fenced the round"),
    ],
)
def test_fenced_round_waits_for_a_running_command(
    monkeypatch, fence_s, command_s, disk_fault, expected_s
):
    monkeypatch.setattr("mirabel.coordinator.round_timer.RUNNING_COMMAND_TIMEOUT_S", 100.0)
    delay_s = measure_close_delay_s(
        a=ScheduledUploads(command_fence_s=fence_s),
        b=ScheduledUploads(command_s=command_s, disk_fault=disk_fault),
    )
    assert expected_s <= delay_s < expected_s + 1


@pytest.mark.parametrize(
    ("receipt_count", "box_count", "stored_s", "expected_s"),
    [
        pytest.param(0, 30, 16, 16, id="within the grace limit"),
        pytest.param(0, 30, 45, 45, id="within the backlog limit"),
        pytest.param(0, 30, math.inf, 60, id="beyond the backlog limit"),
        pytest.param(7000, 64, 16, 16, id="truncated list"),
        pytest.param(0, 1, 16, 2, id="one box on two replicas"),
        pytest.param(1000, 10, 16, 2, id="1% of the updates"),
    ],
)
def test_round_waits_for_bodies_that_share_a_link(receipt_count, box_count, stored_s, expected_s):
    box_ids = tuple(f"box-{index}" for index in range(box_count))
    uploads = ScheduledUploads([stored_s] * box_count, arriving_box_ids=box_ids)
    delay_s = measure_close_delay_s(a=ScheduledUploads([-1] * receipt_count), b=uploads, c=uploads)
    assert delay_s == pytest.approx(expected_s, abs=0.1)


class NodeWithOutage(ScheduledNode):
    """No replica is ready during `outage_s`, and their metadata faults clear 1 s after it."""

    def __init__(self, outage_s, **options):
        super().__init__(**options)
        self._outage_s = outage_s

    @property
    def waiting_reason(self):
        return "no majority" if is_within(self._outage_s) else None

    def create_heartbeat(self, replica_id):
        reason, (start_s, end_s) = self.waiting_reason, self._outage_s
        fault = "no leader" if is_within((start_s, end_s + 1)) else None
        return replace(
            super().create_heartbeat(replica_id),
            status=SimpleNamespace(ready=reason is None, waiting_reason=reason, fault=fault),
            remaining_s=-get_time_s(),
        )


@pytest.mark.parametrize("start_s", [-8, -math.inf], ids=["partition", "restart"])
@pytest.mark.parametrize("end_s", [10.1, 25.1])
def test_round_waits_for_retries_after_a_quorum_returns(start_s, end_s):
    retries = ScheduledUploads([end_s + 6] * 6, start_s=end_s + 5)
    delay_s = measure_close_delay_s(NodeWithOutage, outage_s=(start_s, end_s), b=retries)
    assert 6 <= delay_s - end_s < 10


def test_round_waits_for_retries_after_an_election_beyond_the_grace_limit():
    assert 31 <= measure_close_delay_s(election_s=(-1, 25), read_timeout_s=6) < 35


def test_repeated_failures_delay_a_round_only_to_the_backlog_limit(monkeypatch):
    monkeypatch.setattr(FailoverTracker, "get_age_s", lambda self: 0.0)
    assert measure_close_delay_s() == pytest.approx(60, abs=0.1)
