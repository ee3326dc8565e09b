"""When a round closes, in virtual time."""

import asyncio
import bisect
import math
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.coordinator import node as node_module
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.replication.health import is_close_overdue
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.rounds.closing_rule import ClosingRule, RoundProgress, UploadActivity
from mirabel.coordinator.rounds.roster import Roster, get_entry
from mirabel.coordinator.rounds.round_timer import RoundTimer
from mirabel.harness.checks.progress import RESUME_TIMEOUT_S
from mirabel.scheduling.cohorts import Candidacy
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop

PERIOD_S = 120.0
NEVER, ALWAYS = (math.inf, math.inf), (-math.inf, math.inf)
REPORT = Report("box", DemandReport(1, 1, 1.0, *[(0,)] * 5), 1, 0.0, 0.0, announced_round=1)


@pytest.fixture(autouse=True)
def use_virtual_time(monkeypatch):
    monkeypatch.setattr(node_module, "time", SimpleNamespace(monotonic=get_time_s))


def get_time_s():
    """Every time in this file is relative to the round's end."""
    return asyncio.get_running_loop().time() - PERIOD_S


def is_within(interval_s):
    return interval_s[0] <= get_time_s() < interval_s[1]


@dataclass
class ScheduledUploads:
    """One replica's uploads, which all move bytes from `start_s`, and are held at `times_s`."""

    times_s: tuple = ()
    start_s: float = -math.inf
    stall_s: float = math.inf  # no byte moves from then on
    backlog_s: tuple = NEVER
    silence_s: tuple = NEVER  # the closer gets no heartbeat
    calling_s: tuple = NEVER  # it calls the closer during `silence_s`
    worker_failure_s: float = math.inf
    gateway_lag_s: float = 0.0
    variant: int = 0
    weight: float = 1.0
    is_announced: bool = True
    reported_s: float = math.inf  # the time of its boxes' last reports

    @property
    def held_count(self):
        return bisect.bisect(self.times_s, get_time_s())

    def get_idle_s(self):
        now_s = get_time_s()
        if now_s >= self.start_s and self.held_count < len(self.times_s):
            return max(now_s - self.stall_s, 0.0)
        return now_s - self.times_s[self.held_count - 1] if self.held_count else math.inf


class ScheduledNode(Node):
    """The closer `a` of three replicas. The metadata store has no leader during `election_s`.

    No replica is ready during `outage_s`, and their metadata faults clear 1 s after it.
    """

    leader_id = "a"

    def __init__(
        self, election_s=NEVER, outage_s=NEVER, is_early=False, read_timeout_s=1.0, **schedules
    ):
        self._read_timeout_s = read_timeout_s
        self._schedules = dict.fromkeys("abc", ScheduledUploads()) | schedules
        self._election_s, self._outage_s = election_s, outage_s
        self.is_closed = asyncio.Event()
        self.config = SimpleNamespace(id="a", fleet=SimpleNamespace(round_period_s=PERIOD_S))
        self.close_failures = FailureTracker()
        self.replica = SimpleNamespace(view=HeadView(), uploads=self, rounds=self)
        self.peers = SimpleNamespace(states={key: SimpleNamespace(heartbeat=None) for key in "bc"})
        self._box_ids = {
            key: [f"{key}{index}" for index in range(len(item.times_s))]
            for key, item in self._schedules.items()
        }
        self.guidance = SimpleNamespace(roster=Roster(), guidance=None)
        self.aggregator, self.added_at = SimpleNamespace(gate_duration_s=0.0), -math.inf
        for key, item in self._schedules.items():
            candidacy = Candidacy(item.variant, item.weight)
            entry = get_entry(replace(REPORT, serving_variant=item.variant, candidacy=candidacy))
            for box_id in self._box_ids[key] * item.is_announced:
                self.guidance.roster.observe_entry(box_id, entry, PERIOD_S + item.reported_s)
        self.is_closing = self.is_awaiting_uploads = False
        self._uncopied_peer_ids, self.peers.is_responsive = set(), bool
        self._early_round, self._accepting_ids, self._heartbeat_requests = int(is_early), set(), {}
        self._failed_at = -math.inf

    def _is_old_box(self, box_id):
        return False

    @property
    def waiting_reason(self):
        return "no majority" if is_within(self._outage_s) else None

    def get_uploads(self, round_number):
        items = self._schedules.items()
        return {key: () for name, item in items for key in self._box_ids[name][: item.held_count]}

    async def close_round(self, head, timeout_s):
        if is_within(self._election_s):
            remaining_s = self._election_s[1] - get_time_s()
            await asyncio.sleep(min(self._read_timeout_s, remaining_s + 0.01))
            raise UnavailableError("the metadata store has no leader")
        self.is_closed.set()

    def create_heartbeat(self, replica_id="a"):
        schedule, reason, now_s = self._schedules[replica_id], self.waiting_reason, get_time_s()
        age_s = now_s + PERIOD_S - self._failed_at if replica_id == "a" else math.inf
        if now_s >= schedule.worker_failure_s:
            age_s = now_s - schedule.worker_failure_s
        fault = "no leader" if is_within((self._outage_s[0], self._outage_s[1] + 1)) else None
        # The closer sees the arrival of a copy, also from a replica that it cannot reach.
        arrival_times_s = [
            item.times_s[item.held_count - 1]
            for item in self._schedules.values()
            if item.held_count
        ]
        idle_s = min(schedule.get_idle_s(), now_s - max(arrival_times_s, default=-math.inf))
        started_ids = self._box_ids[replica_id][schedule.held_count :] * (now_s >= schedule.start_s)
        has_queue = is_within(schedule.backlog_s)
        return Heartbeat(
            status=SimpleNamespace(ready=reason is None, waiting_reason=reason, fault=fault),
            is_recovered=True,
            head=None,
            remaining_s=-now_s,
            is_closing=False,
            is_awaiting_uploads=self.is_awaiting_uploads and replica_id == "a",
            guidance=None,
            uploads=UploadActivity(
                started_box_ids=tuple(started_ids[:64]),
                has_queue=has_queue,
                idle_s=0.0 if has_queue else idle_s,
                failure_age_s=age_s,
                gateway_lag_s=schedule.gateway_lag_s,
            ),
        )

    async def exchange_heartbeats(self, peer_id):
        state = self.peers.states[peer_id]
        if is_within(self._schedules[peer_id].silence_s):
            await asyncio.sleep(1.5)
            state.heartbeat = None
        else:
            state.heartbeat = self.create_heartbeat(peer_id)

    async def send_heartbeats(self, peer_id):
        while True:
            await self.exchange_heartbeats(peer_id)
            await asyncio.sleep(0.25)

    async def observe_periodically(self):
        await asyncio.sleep(0.1)
        while True:
            if is_within(self._schedules["b"].calling_s):
                self._heartbeat_requests["b"] = (get_time_s(), self.create_heartbeat("b"))
            self._observe_failures()
            await asyncio.sleep(0.25)


def measure_close_delay_s(node_type=ScheduledNode, **options):
    async def run_timer():
        node = node_type(**options)
        head = SimpleNamespace(sequence=1, round=1, frozen=False, remaining_s=PERIOD_S)
        node.replica.view.observe_head(head)
        coroutines = (RoundTimer(node).close_rounds(), *map(node.send_heartbeats, "bc"))
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, (*coroutines, node.observe_periodically())))
            await asyncio.wait_for(node.is_closed.wait(), 5 * PERIOD_S)
            for task in tasks:
                task.cancel()
        return get_time_s()

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return runner.run(run_timer())


def approximate(expected_s):
    return pytest.approx(expected_s + 0.15, abs=0.2)  # heartbeats are 0.25 s apart


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param([-1] * 1000, 0, id="none in flight"),
        pytest.param(np.linspace(-4, 11, 1000), 11, id="a flood drains"),
        pytest.param(np.linspace(-4, 150, 1000), 120, id="a flood outlasts the limit"),
        pytest.param([-1] * 1000 + list(range(1, 20)), 2, id="stragglers"),
        pytest.param([*np.linspace(-4, 5, 1000), 50], 6.9, id="a straggler after a flood"),
        pytest.param([math.inf], 2, id="only an endless upload"),
    ],
)
@pytest.mark.parametrize("replica_id", ["a", "b"])
@pytest.mark.parametrize("is_announced", [True, False])
def test_round_waits_unless_nearly_all_have_arrived(times_s, expected_s, replica_id, is_announced):
    uploads = ScheduledUploads(times_s, is_announced=is_announced)
    assert measure_close_delay_s(**{replica_id: uploads}) == approximate(expected_s)


def test_round_waits_for_a_small_variant():
    variant = ScheduledUploads([-1] * 6 + [9] * 4, variant=1)
    assert measure_close_delay_s(a=ScheduledUploads([-1] * 1000), b=variant) == approximate(9)


@pytest.mark.parametrize(
    ("box_count", "weight", "expected_s"),
    [
        pytest.param(10, 12.0, 9, id="a few surging boxes"),
        pytest.param(100, 0.1, 2, id="many quiet boxes"),
    ],
)
def test_round_waits_by_announced_weight(box_count, weight, expected_s):
    slow = ScheduledUploads([9] * box_count, weight=weight)
    assert measure_close_delay_s(a=ScheduledUploads([-1] * 300), b=slow) == approximate(expected_s)


def test_one_huge_claim_of_weight_does_not_close_a_flood():
    flood = ScheduledUploads(np.linspace(-4, 9, 300))
    assert measure_close_delay_s(a=ScheduledUploads([-1], weight=1e15), b=flood) == approximate(9)


def test_boxes_that_drop_out_delay_no_round():
    dropouts = ScheduledUploads([math.inf] * 100, start_s=math.inf)
    assert measure_close_delay_s(a=ScheduledUploads([-2.4] * 900), b=dropouts) == approximate(0)


def test_round_stops_waiting_for_uploads_that_stall():
    assert measure_close_delay_s(b=ScheduledUploads([math.inf] * 50, stall_s=5)) == approximate(7)


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param([-1] * 32 + [9] * 268, 2, id="32 updates"),
        pytest.param([-1] * 4 + [9] * 8, 2, id="a third"),
        pytest.param(np.linspace(4, 30.8, 269), 7.1, id="it waits for the first 32"),
        pytest.param([9] * 50, 9, id="all come together"),
        pytest.param([60] * 50, 10, id="none comes"),
    ],
)
def test_early_round_waits_only_for_enough_updates_even_after_a_failure(times_s, expected_s):
    uploads = ScheduledUploads(times_s, variant=1, worker_failure_s=-1, backlog_s=ALWAYS)
    assert measure_close_delay_s(b=uploads, is_early=True) == approximate(expected_s)


@pytest.mark.parametrize(
    ("missing_count", "start_s", "expected_s"), [(20, math.inf, 0), (20, -1, 1.5), (60, 1, 1.5)]
)
def test_early_round_does_not_wait_for_a_few_boxes_that_have_not_begun(
    missing_count, start_s, expected_s
):
    arrived = ScheduledUploads([-0.1] * 280, variant=1)
    missing = ScheduledUploads([max(start_s, 1.5)] * missing_count, variant=1, start_s=start_s)
    assert measure_close_delay_s(a=arrived, b=missing, is_early=True) == approximate(expected_s)


def test_round_with_two_slow_uploads_closes_within_15_s_of_its_end():
    assert measure_close_delay_s(b=ScheduledUploads([20, 20])) <= RESUME_TIMEOUT_S


@pytest.mark.parametrize("silence_s", [(-9, math.inf), (-5, math.inf), (-0.1, math.inf), (-4, -1)])
def test_the_round_waits_for_the_boxes_of_a_silent_replica(silence_s):
    moved = ScheduledUploads([6.5] * 100, start_s=6)
    assert 6.5 <= measure_close_delay_s(b=ScheduledUploads(silence_s=silence_s), c=moved) < 7


def test_the_round_waits_for_the_boxes_of_another_replicas_failed_worker():
    moved = ScheduledUploads([6.5] * 100, start_s=6, worker_failure_s=-2)
    assert 6.5 <= measure_close_delay_s(b=moved) < 7


@pytest.mark.parametrize(("stored_s", "expected_s"), [(13, 13), (math.inf, 16.6)])
def test_a_second_transfer_is_no_straggler(stored_s, expected_s):
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * 8 + [stored_s]), b=ScheduledUploads(silence_s=(-30, math.inf))
    )
    assert delay_s == approximate(expected_s)


@pytest.mark.parametrize("silence_s", [-30, -3])
def test_a_failure_delays_no_round_that_has_every_update(silence_s):
    uploads = ScheduledUploads([-4] * 10, silence_s=(silence_s, math.inf))
    assert measure_close_delay_s(b=uploads) < 0.1


def test_slow_heartbeats_delay_no_round_that_has_every_update():
    assert measure_close_delay_s(b=ScheduledUploads([-4] * 10, silence_s=(-0.1, math.inf))) < 0.3


@pytest.mark.parametrize(("reported_s", "expected_s"), [(-13, 0), (-14.5, 1), (math.inf, 1)])
def test_failure_does_not_excuse_a_silence_that_began_after_it(reported_s, expected_s):
    missing = ScheduledUploads([math.inf], math.inf, worker_failure_s=-14, reported_s=reported_s)
    assert measure_close_delay_s(b=missing) == approximate(expected_s)


@pytest.mark.parametrize("read_timeout_s", [1, 6])
@pytest.mark.parametrize("start_s", [-1, 5], ids=["uploads wait", "boxes back off"])
def test_an_election_drops_no_upload(start_s, read_timeout_s):
    uploads = ScheduledUploads(np.linspace(5.5, 7, 150), start_s)
    delay_s = measure_close_delay_s(a=uploads, election_s=(-1, 3), read_timeout_s=read_timeout_s)
    assert delay_s == approximate(7)


def test_round_waits_for_retries_after_a_long_election():
    retries = ScheduledUploads([31] * 6, start_s=30)
    delay_s = measure_close_delay_s(b=retries, election_s=(-1, 25), read_timeout_s=6)
    assert delay_s == approximate(31)


def test_stuck_round_with_an_upload_in_flight_is_reported_within_30_s():
    class ReportingNode(ScheduledNode):
        def _observe_failures(self):
            if self.close_failures.get_lasting_failure():
                self.is_closed.set()
            return super()._observe_failures()

    stuck = ScheduledUploads([math.inf], backlog_s=ALWAYS)
    assert 25 < measure_close_delay_s(ReportingNode, a=stuck) <= 30


@pytest.mark.parametrize(
    ("lag_s", "missing_count", "expected_s"),
    [(0.5, 0, 0), (3, 0, 0), (0.5, 1, 0), (0.5, 30, 0), (3, 1, 120)],
)
def test_slow_gateway_delays_a_round_only_if_it_could_hide_an_update(
    lag_s, missing_count, expected_s
):
    missing = ScheduledUploads([math.inf] * missing_count, math.inf, gateway_lag_s=lag_s)
    delay_s = measure_close_delay_s(a=ScheduledUploads([-3] * 300), b=missing)
    assert delay_s == approximate(expected_s)


def test_a_stall_of_the_replicas_drops_no_upload():
    uploads = ScheduledUploads(np.linspace(5, 7, 150), backlog_s=(-1, 5))
    assert measure_close_delay_s(b=uploads) == approximate(7)


def test_the_round_waits_for_a_replica_that_only_another_peer_reaches():
    uploads = ScheduledUploads(np.linspace(-4, 5, 100), silence_s=ALWAYS)
    assert measure_close_delay_s(b=uploads) == approximate(5)


@pytest.mark.parametrize(
    ("options", "expected_s"),
    [
        pytest.param({}, 0, id="none in flight"),
        pytest.param({"times_s": [1], "start_s": -0.2}, 1, id="it starts just before the end"),
        pytest.param({"times_s": range(40), "backlog_s": (-4, 39)}, 39, id="a backlog"),
        pytest.param({"times_s": [8], "start_s": 7, "worker_failure_s": -1}, 8, id="a failure"),
    ],
)
def test_the_round_waits_for_a_replica_that_no_peer_can_call(options, expected_s):
    uploads = ScheduledUploads(silence_s=ALWAYS, calling_s=ALWAYS, **options)
    assert expected_s <= measure_close_delay_s(b=uploads) < expected_s + 0.7


def test_the_round_waits_for_the_boxes_of_a_replica_that_dies_behind_a_one_way_cut():
    delay_s = measure_close_delay_s(
        b=ScheduledUploads(silence_s=(-60, math.inf), calling_s=(-60, -4)),
        c=ScheduledUploads([6.5] * 100, start_s=6),
    )
    assert 6.5 <= delay_s < 7


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param(np.linspace(-4, 25, 6000), 25, id="it drains in 25 s"),
        pytest.param(np.linspace(-4, 70, 6000), 70, id="it drains in 70 s"),
        pytest.param([45] * 50, 45, id="all finish together"),
        pytest.param([-1, math.inf], 120, id="it is stuck"),
    ],
)
def test_the_round_waits_for_the_replicas_own_backlog(times_s, expected_s):
    uploads = ScheduledUploads(times_s, backlog_s=(-4, times_s[-1]))
    assert measure_close_delay_s(b=uploads) == approximate(expected_s)


@pytest.mark.parametrize(
    ("is_waiting", "delay_s", "expected"),
    [(False, 31, True), (False, 29, False), (True, 400, False)],
)
def test_a_round_that_waits_for_uploads_is_not_overdue(is_waiting, delay_s, expected):
    heartbeat = SimpleNamespace(is_closing=False, is_awaiting_uploads=is_waiting)
    assert is_close_overdue({"a": heartbeat}, -delay_s) == expected


def test_round_waits_for_the_boxes_of_a_replica_that_dies_during_its_backlog():
    times_s = np.linspace(-4, 24, 1000)
    delay_s = measure_close_delay_s(
        b=ScheduledUploads(times_s, backlog_s=(-4, 24), silence_s=(23, math.inf)),
        c=ScheduledUploads([31.5] * 100, start_s=31),
    )
    assert 31.5 <= delay_s < 32


@pytest.mark.parametrize(
    ("held_count", "box_count", "stored_s", "expected_s"),
    [
        pytest.param(0, 30, 16, 16, id="soon"),
        pytest.param(0, 30, 45, 45, id="within the limit"),
        pytest.param(0, 30, math.inf, 120, id="beyond the limit"),
        pytest.param(1000, 10, 16, 2, id="1% of the updates"),
    ],
)
def test_round_waits_for_bodies_that_share_a_link(held_count, box_count, stored_s, expected_s):
    uploads = ScheduledUploads([stored_s] * box_count)
    delay_s = measure_close_delay_s(a=ScheduledUploads([-1] * held_count), b=uploads)
    assert delay_s == approximate(expected_s)


@pytest.mark.parametrize("start_s", [-8, -math.inf], ids=["partition", "restart"])
@pytest.mark.parametrize("end_s", [10.1, 25.1, 300.1])
def test_round_waits_for_retries_after_a_quorum_returns(start_s, end_s):
    retries = ScheduledUploads([end_s + 6] * 6, start_s=end_s + 5, reported_s=-18)
    assert 6 <= measure_close_delay_s(outage_s=(start_s, end_s), b=retries) - end_s < 6.5


@pytest.mark.parametrize(("reported_s", "expected_s"), [(math.inf, 120), (-10, 15), (-30, 0)])
def test_repeated_failures_delay_a_round_only_for_a_box_that_reports(reported_s, expected_s):
    class FailingNode(ScheduledNode):
        def _observe_failures(self):
            self.record_failure()
            return super()._observe_failures()

    missing = ScheduledUploads([math.inf], start_s=math.inf, reported_s=reported_s)
    assert measure_close_delay_s(FailingNode, b=missing) == approximate(expected_s)


@pytest.mark.parametrize(
    ("fields", "is_early", "is_expected"),
    [
        ({"announced_round": 5}, False, True),
        ({"announced_round": 4}, False, True),
        ({"announced_round": 3}, False, False),
        ({"announced_round": 0, "upload_round": 4, "upload_result": "uploaded"}, False, False),
        ({"announced_round": None, "upload_round": 4, "upload_result": "uploaded"}, False, True),
        ({"announced_round": None, "upload_round": 5, "upload_result": "canary"}, False, False),
        ({"announced_round": 5}, True, False),
        ({"announced_round": 5, "serving_variant": 1}, True, True),
    ],
)
def test_which_boxes_round_5_expects(fields, is_early, is_expected):
    roster = Roster()
    roster.observe_entry("box", get_entry(replace(REPORT, **fields)), 0.0)
    assert ("box" in roster.list_expected(5, is_early)) == is_expected


@pytest.mark.parametrize(("started_ids", "expected"), [((), True), (("box",), False)])
def test_short_round_outlasts_a_stall_of_an_upload_that_has_begun(started_ids, expected):
    activity = UploadActivity(started_box_ids=started_ids, idle_s=1.5)
    progress = RoundProgress(
        {"box": get_entry(REPORT)}, (), [activity], lambda _: 0, math.inf, True
    )
    assert ClosingRule(40.0).should_close(progress, 0.0) == expected
