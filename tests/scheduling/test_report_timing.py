import numpy as np
import pytest

from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import PollPlanner, ReportPlanner, get_tick_interval_s


def list_report_times(get_rate_per_s, duration_s, clump_size=1):
    generator = np.random.default_rng(1)
    planner, tick_s = ReportPlanner(120), get_tick_interval_s(120)
    offered, times_s = 0, []
    for sequence, now_s in enumerate(np.arange(0, duration_s, tick_s)):
        offered += clump_size * int(generator.poisson(get_rate_per_s(now_s) * tick_s / clump_size))
        demand = DemandReport(1, sequence, now_s, (offered,), (0,), (0,), (0,), (0,))
        if planner.is_report_due(demand):
            planner.record_report(demand)
            times_s.append(now_s)
    return times_s


@pytest.mark.parametrize("rate_per_s", [0, 2, 20, 250])
def test_steady_traffic_is_reported_twelve_times_a_round(rate_per_s):
    assert len(list_report_times(lambda now_s: rate_per_s, 12_000)) / 100 == pytest.approx(12, 0.02)


@pytest.mark.parametrize(("before", "after"), [(8, 250), (250, 8)])
def test_rate_change_is_reported_within_two_ticks(before, after):
    times_s = list_report_times(lambda now_s: before if now_s < 103 else after, 200)
    assert any(103 < time_s <= 106 for time_s in times_s)


def test_bursty_traffic_cannot_exceed_eighteen_reports_a_round():
    assert 13 < len(list_report_times(lambda now_s: 50, 12_000, clump_size=200)) / 100 <= 18.1


def test_a_new_alarm_is_reported_at_every_tick_for_one_interval():
    planner, is_due = ReportPlanner(120), []
    for sequence, alarms in enumerate([()] * 3 + [(0,)] * 6 + [(), (0,)]):
        demand = DemandReport(1, sequence, 2.5 * sequence, (0,), (0,), (0,), (0,), (0,), alarms)
        is_due.append(planner.is_report_due(demand))
        if is_due[-1]:
            planner.record_report(demand)
    assert is_due[2:] == [False, *[True] * 4, False, False, False, True]


def test_box_that_expects_a_push_polls_only_after_a_notice_or_a_failure():
    polls = PollPlanner(120.0, lambda: 0.5)
    polls.record_reply(10.0, 0.0, is_urgent=False)
    assert not polls.take_poll(expects_push=True)
    polls.record_notice(20.0, is_from_standby=True)
    assert (polls.poll_time_s, polls.take_poll(expects_push=True)) == (22.5, True)
    polls.record_failure(30.0)
    assert polls.take_poll(expects_push=True)
