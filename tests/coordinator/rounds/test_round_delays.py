"""Rounds beside pauses, slow links and floods, in virtual time."""

import asyncio
import functools
import math
from random import Random

import pytest
from msgspec.structs import replace

from mirabel.coordinator.rounds.closing_rule import (
    ClosingRule,
    RoundProgress,
    TransferEstimate,
    UploadActivity,
)
from mirabel.coordinator.rounds.outages import OutageLog
from mirabel.coordinator.rounds.roster import get_entry
from mirabel.harness.checks.progress import RESUME_TIMEOUT_S
from tests.coordinator.test_round_timer import (
    ALWAYS,
    REPORT,
    ScheduledNode,
    ScheduledUploads,
    get_time_s,
    measure_close_delay_s,
    use_virtual_time,  # noqa: F401
)


class PausingNode(ScheduledNode):
    """The replicas stop together for `pause_s` every 10 s, and lack a quorum for 0.3 s after."""

    def __init__(self, pause_s, **options):
        super().__init__(**options)
        self._pause_s = pause_s

    async def observe_periodically(self):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().observe_periodically())
            while self._pause_s:
                await asyncio.sleep(10 - self._pause_s)
                asyncio.get_running_loop().select(self._pause_s)  # no callback runs meanwhile
                self._outage_s = (get_time_s(), get_time_s() + 0.3)


class ReportingNode(PausingNode):
    """Ends the measurement when `/v1/health` would report the round."""

    def _observe_failures(self):
        if self.close_failures.get_lasting_failure():
            self.is_closed.set()
        return super()._observe_failures()


class StarvedUploads(ScheduledUploads):
    """The senders move no byte for `gap_s` from 14 s after the round's end."""

    def __init__(self, times_s, gap_s):
        super().__init__(times_s)
        self._gap_s = gap_s

    def get_idle_s(self):
        idle_s = get_time_s() - 14
        return idle_s if 0 < idle_s < self._gap_s else super().get_idle_s()


def test_short_pauses_of_the_replicas_do_not_hold_a_round_for_an_offline_box():
    offline = ScheduledUploads([math.inf], start_s=math.inf, reported_s=-60)
    node_type = functools.partial(PausingNode, pause_s=1.7)
    delay_s = measure_close_delay_s(node_type, a=ScheduledUploads([-5] * 4), b=offline)
    assert delay_s <= RESUME_TIMEOUT_S


def test_stuck_round_is_reported_although_the_replicas_pause_repeatedly():
    stuck = ScheduledUploads([math.inf], backlog_s=ALWAYS)
    assert measure_close_delay_s(functools.partial(ReportingNode, pause_s=1.7), a=stuck) <= 45


def test_round_with_three_slow_uploads_closes_within_15_s_of_its_end():
    slow = ScheduledUploads([100] * 3)
    assert measure_close_delay_s(a=ScheduledUploads([-5] * 20), b=slow) <= RESUME_TIMEOUT_S


def test_flood_after_a_crash_counts_the_uploads_of_senders_that_pause_for_3_s():
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * 700),
        b=ScheduledUploads(silence_s=(-3, math.inf)),
        c=StarvedUploads([20] * 300, gap_s=3),
    )
    assert delay_s >= 20


def test_flood_without_a_crash_outlasts_a_pause_of_its_senders():
    starved = StarvedUploads([20] * 300, gap_s=3)
    assert measure_close_delay_s(a=ScheduledUploads([-1] * 700), c=starved) >= 20


@pytest.mark.parametrize("slow_count", [1, 3, 8])
def test_short_pauses_do_not_prolong_the_wait_for_slow_uploads(slow_count):
    node_type = functools.partial(PausingNode, pause_s=1.7)
    slow = ScheduledUploads([100] * slow_count)
    delay_s = measure_close_delay_s(node_type, a=ScheduledUploads([-5] * 20), b=slow)
    assert delay_s <= RESUME_TIMEOUT_S


def test_round_waits_for_boxes_that_paused_with_the_replicas():
    paused = ScheduledUploads([2.5] * 20, start_s=2)
    assert measure_close_delay_s(functools.partial(PausingNode, pause_s=3), b=paused) >= 2.5


@pytest.mark.parametrize("seed", range(12))
def test_slow_links_tunnels_and_a_crash_leave_a_flood_within_5_s(seed):
    random = Random(seed)
    crash_s = random.choice([math.inf, random.uniform(-40, -5), random.uniform(-5, -1.5)])
    fast_s = [random.uniform(-5, 1.5) for _ in range(280)]
    slow_s = [random.uniform(3, 100) for _ in range(random.randint(1, 15))]
    # The boxes in tunnels are a whole group, and reported too recently to count as offline.
    tunnels = ScheduledUploads(
        [math.inf] * random.randint(1, 10), math.inf, silence_s=(crash_s, math.inf), variant=1
    )
    delay_s = measure_close_delay_s(a=ScheduledUploads(sorted(fast_s + slow_s)), b=tunnels)
    assert max(fast_s) <= delay_s <= 4.5


@pytest.mark.parametrize("seed", range(6))
def test_every_update_behind_a_full_shared_link_counts(seed):
    random = Random(seed)
    duration_s, held_count = random.uniform(8, 40), random.choice([0, 200, 700])
    times_s = sorted(duration_s * random.random() ** 0.5 for _ in range(300))
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * held_count), b=ScheduledUploads(times_s)
    )
    assert delay_s >= times_s[-1]


@pytest.mark.parametrize("seed", range(10))
def test_outages_suspend_a_timer_and_do_not_reset_it(seed):
    random, log = Random(seed), OutageLog()
    log.observe_state(True, now_s := 0.0)
    expected_s, was_available = 0.0, True
    for _ in range(300):
        step_s, is_available = random.choice([0.25] * 9 + [1.7, 30]), random.random() < 0.9
        log.observe_state(is_available, now_s := now_s + step_s)
        expected_s += step_s * (step_s < 1 and is_available and was_available)
        was_available = is_available
        assert log.get_available_s(0.0, now_s) == pytest.approx(expected_s)


@pytest.mark.parametrize("is_listed", [False, True])
def test_queue_of_held_updates_delays_no_round_that_has_every_update(is_listed):
    activity = UploadActivity(has_queue=True, is_queue_listed=is_listed, idle_s=0.0)
    expected = {"box": get_entry(REPORT)}
    progress = RoundProgress(expected, ["box"], [activity], lambda _: 0.0, math.inf, True)
    assert ClosingRule(120.0).should_close(progress, 0.0) == is_listed


class OldFleetNode(ScheduledNode):
    def _is_old_box(self, box_id):
        return box_id.startswith("c")


@pytest.mark.parametrize(("old_count", "failure_s"), [(1, -1), (20, -1), (20, math.inf)])
def test_boxes_of_0_4_0_that_begin_late_are_no_stragglers(old_count, failure_s):
    delay_s = measure_close_delay_s(
        OldFleetNode,
        a=ScheduledUploads([-1] * 300 + [100], worker_failure_s=failure_s),
        c=ScheduledUploads([14] * old_count, start_s=12),
    )
    assert delay_s >= 14


@pytest.mark.parametrize("count", [1, 3])
def test_last_uploads_of_a_long_flood_outlast_their_retransmission_timeouts(count):
    times_s = [index / 10 for index in range(300 - count)] + [35] * count
    assert measure_close_delay_s(b=ScheduledUploads(times_s)) >= 35


@pytest.mark.parametrize("weight", [0.1, 1.0])
@pytest.mark.parametrize("other_count", [0, 50])
def test_round_waits_for_the_third_update_of_a_step(weight, other_count):
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-5] * 2),
        b=ScheduledUploads([6], weight=weight),
        c=ScheduledUploads([-5] * other_count, variant=1),
    )
    assert 6 <= delay_s < 7


def test_wait_for_the_third_update_of_a_step_has_a_bound():
    assert measure_close_delay_s(a=ScheduledUploads([-5] * 2), b=ScheduledUploads([100])) < 11


class EstimatingNode(ScheduledNode):
    """Its heartbeats have each upload's remaining time, and the `delay_s` of a failed attempt."""

    def __init__(self, delay_s=0.0, **options):
        super().__init__(**options)
        self._delay_s = delay_s

    def create_heartbeat(self, replica_id="a"):
        heartbeat, times_s = (
            super().create_heartbeat(replica_id),
            self._schedules[replica_id].times_s,
        )
        transfers = {
            box_id: TransferEstimate(times_s[int(box_id[1:])] - get_time_s(), self._delay_s)
            for box_id in heartbeat.uploads.started_box_ids
        }
        return replace(heartbeat, uploads=replace(heartbeat.uploads, transfers=transfers))


def test_round_with_three_slow_uploads_of_23_closes_within_5_s():
    slow = ScheduledUploads([100] * 3)
    assert measure_close_delay_s(EstimatingNode, a=ScheduledUploads([-5] * 20), b=slow) <= 5


def test_round_waits_for_slow_uploads_that_will_end_within_10_s():
    slow = ScheduledUploads([9, 100, 100])
    assert measure_close_delay_s(EstimatingNode, a=ScheduledUploads([-5] * 20), b=slow) >= 9


@pytest.mark.parametrize("other_count", [0, 50])
@pytest.mark.parametrize(("end_s", "delay_range_s"), [(9, (9, 10)), (100, (0, 5))])
def test_round_waits_only_for_a_third_update_that_can_arrive(other_count, end_s, delay_range_s):
    delay_s = measure_close_delay_s(
        EstimatingNode,
        a=ScheduledUploads([-5] * 2),
        b=ScheduledUploads([end_s]),
        c=ScheduledUploads([-5] * other_count, variant=1),
    )
    assert delay_range_s[0] <= delay_s < delay_range_s[1]


def measure_retry_delay_s(end_s, delay_s, failure_s=-30):
    return measure_close_delay_s(
        functools.partial(EstimatingNode, delay_s),
        a=ScheduledUploads([-1] * 1000 + [end_s]),
        b=ScheduledUploads(silence_s=(failure_s, math.inf)),
    )


def test_second_transfer_after_a_crash_counts_in_a_large_round():
    assert measure_retry_delay_s(13, delay_s=15) >= 13


@pytest.mark.parametrize(
    ("end_s", "delay_s", "failure_s"),
    [
        pytest.param(13, 3, -3, id="its first transfer would have been late too"),
        pytest.param(40, 1e9, -3, id="it would end after the bound"),
        pytest.param(13, 15, math.inf, id="only its own link has failed"),
    ],
)
def test_other_retries_leave_a_large_round_within_5_s(end_s, delay_s, failure_s):
    assert measure_retry_delay_s(end_s, delay_s, failure_s) <= 5
