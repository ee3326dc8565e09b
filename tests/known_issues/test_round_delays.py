"""Rounds that close late, or without updates that were still moving, in virtual time."""

import asyncio
import functools
import math

from mirabel.harness.checks.progress import RESUME_TIMEOUT_S
from tests.coordinator.test_round_timer import (
    ALWAYS,
    ScheduledNode,
    ScheduledUploads,
    get_time_s,
    measure_close_delay_s,
    use_virtual_time,  # noqa: F401
)
from tests.support.known_issues import mark_known_issue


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


@mark_known_issue("each pause of the replicas erases the silence of every box")
def test_short_pauses_of_the_replicas_do_not_hold_a_round_for_an_offline_box():
    offline = ScheduledUploads([math.inf], start_s=math.inf, reported_s=-60)
    node_type = functools.partial(PausingNode, pause_s=1.7)
    delay_s = measure_close_delay_s(node_type, a=ScheduledUploads([-5] * 4), b=offline)
    assert delay_s <= RESUME_TIMEOUT_S


@mark_known_issue("each pause restarts the 25 s after which a wait for uploads is reported")
def test_stuck_round_is_reported_although_the_replicas_pause_repeatedly():
    stuck = ScheduledUploads([math.inf], backlog_s=ALWAYS)
    assert measure_close_delay_s(functools.partial(ReportingNode, pause_s=1.7), a=stuck) <= 45


@mark_known_issue("the wait for a few stragglers is bounded only for two")
def test_round_with_three_slow_uploads_closes_within_15_s_of_its_end():
    slow = ScheduledUploads([100] * 3)
    assert measure_close_delay_s(a=ScheduledUploads([-5] * 20), b=slow) <= RESUME_TIMEOUT_S


@mark_known_issue("2 s without a byte ends the wait, whatever share of the updates is missing")
def test_flood_after_a_crash_counts_the_uploads_of_senders_that_pause_for_3_s():
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * 700),
        b=ScheduledUploads(silence_s=(-3, math.inf)),
        c=StarvedUploads([20] * 300, gap_s=3),
    )
    assert delay_s >= 20
