import itertools
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.harness.runner.planning import DENSE_TARGET_LATENCY_MS
from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import (
    BUDGET_UNITS_PER_S,
    DEADLINE_S,
    create_server,
    draw_arrivals,
    list_requests,
    simulate_box,
    stop_periodically,
)

SURGE = (250, 8, 4)
WINDOW_S = 0.13 + 1e-9


def start_batch(core, now_s):
    batch = core.start_batch(now_s)
    return list_requests(batch), batch.row_count, core.expired


def test_backlog_counts_a_request_for_each_of_its_tasks_until_its_reply():
    server = create_server()
    server.run_until(0.01, [(0.0, (1, 2), 30, DEADLINE_S)])
    assert server.count_backlog(3) == [0, 30, 30]
    server.run_until(1)
    assert server.count_backlog(3) == [0, 0, 0]


def test_quiet_box_answers_at_once():
    outcomes = simulate_box(*draw_arrivals((8, 8, 4), 100))
    assert outcomes.get_refused_fraction() == 0
    assert np.median(outcomes.latencies_s) == pytest.approx(3 / 350)


def test_sequential_client_is_never_delayed():
    arrivals_s = np.arange(1000) * 0.009
    outcomes = simulate_box(arrivals_s, np.zeros(1000, int))
    assert outcomes.latencies_s.max() == pytest.approx(3 / 350)


def test_lazy_batching_leaves_compute_for_training_in_a_surge():
    arrivals = draw_arrivals(SURGE, 120)
    assert simulate_box(*arrivals).leftover_units_per_s > 50
    assert simulate_box(*arrivals, batching="greedy").leftover_units_per_s < 2


@pytest.mark.parametrize(("rate", "clump_size"), [(250, 1), (280, 1), (200, 3), (250, 3)])
def test_lazy_batching_refuses_at_most_a_tenth_of_a_point_more(rate, clump_size):
    arrivals = draw_arrivals((rate, 8, 4), 240, clump_size)
    lazy = simulate_box(*arrivals).get_refused_fraction()
    assert lazy <= simulate_box(*arrivals, batching="greedy").get_refused_fraction() + 0.001


@pytest.mark.parametrize("duration_s", [60, 240])
def test_lazy_batching_at_462_per_s_refuses_at_most_one_point_more(duration_s):
    arrivals = draw_arrivals((450, 8, 4), duration_s, 3)
    lazy = simulate_box(*arrivals).get_refused_fraction()
    assert lazy <= simulate_box(*arrivals, batching="greedy").get_refused_fraction() + 0.01


def test_overload_stays_near_the_bound_and_spares_light_tasks():
    outcomes = simulate_box(*draw_arrivals((450, 8, 4), 120, clump_size=3))
    assert outcomes.get_refused_fraction() < 1 - 322 / 462 + 0.05
    assert outcomes.get_refused_fraction(outcomes.task_indices == 2) < 0.02
    assert np.nanmax(outcomes.latencies_s) <= WINDOW_S


def test_overloaded_box_keeps_its_batches_large():
    outcomes = simulate_box(*draw_arrivals((900,), 10))
    assert np.isfinite(outcomes.latencies_s).sum() / 10 > 310  # of at most 350


def test_two_overloaded_tasks_get_similar_rates():
    outcomes = simulate_box(*draw_arrivals((900, 250, 4), 30))
    answered = np.bincount(outcomes.task_indices[~np.isnan(outcomes.latencies_s)])
    assert answered[0] / answered[1] == pytest.approx(1, abs=0.15)


def test_light_task_is_spared_beside_one_that_overloads_the_box():
    outcomes = simulate_box(*draw_arrivals((900, 100), 30))
    assert outcomes.get_refused_fraction(outcomes.task_indices == 1) < 0.01


def test_every_subset_of_the_tasks_is_one_route():
    """Otherwise each new subset would count as a light route, and would be remembered."""
    server, subsets = create_server(), itertools.combinations(range(40), 3)
    times_s, kinds = draw_arrivals((900, 100), 10)
    tasks = [(0,) if kind else next(subsets) for kind in kinds]
    server.run_until(11, zip(times_s.tolist(), tasks, [1] * 10_000, [0.15] * 10_000, strict=True))
    assert sum(kinds[indices[0]] for indices, _ in server.refused) < 10


def test_static_share_gives_training_a_fixed_rate():
    outcomes = simulate_box(*draw_arrivals(SURGE, 30), batching="greedy", serving_share=0.5)
    assert outcomes.leftover_units_per_s == pytest.approx(175)
    assert outcomes.get_refused_fraction() > 0.4


@pytest.mark.parametrize("factor", [0.6, 0.25, 0.02])
def test_slowdown_causes_misses_only_in_its_first_second_and_capacity_recovers(factor):
    def set_speed(server, now_s):
        server.meter.set_budget(BUDGET_UNITS_PER_S * (factor if 10 <= now_s < 20 else 1), now_s)

    outcomes = simulate_box(*draw_arrivals(SURGE, 40), on_tick=set_speed)
    late_arrivals_s = outcomes.arrivals_s[outcomes.latencies_s > DEADLINE_S]
    assert np.all((late_arrivals_s > 10 - DEADLINE_S) & (late_arrivals_s < 11))
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 22) < 0.005


@settings(max_examples=150, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.floats(0, 0.03),
            st.integers(0, 2),
            st.sampled_from([1, 1, 1, 2, 7, 40, 300]),
            st.sampled_from([DEADLINE_S, DEADLINE_S, 0.001, 0.03, 0.09, 10]),
        ),
        min_size=1,
        max_size=200,
    ),
    st.sampled_from([1, 8, 256]),
    st.sampled_from([None, 80]),
    st.booleans(),
)
def test_every_admitted_request_finishes_by_its_deadline(
    requests, batch_rows_max, target_ms, is_replaying
):
    gaps_s, task_indices, row_counts, timeouts_s = zip(*requests, strict=True)
    outcomes = simulate_box(
        np.cumsum(gaps_s),
        np.array(task_indices),
        row_counts,
        timeouts_s,
        batch_rows_max=batch_rows_max,
        target_latency_ms=target_ms,
        is_replaying=is_replaying,
    )
    is_admitted = ~np.isnan(outcomes.latencies_s)
    assert np.all(outcomes.latencies_s[is_admitted] > 0)
    assert np.all((outcomes.latencies_s <= np.minimum(timeouts_s, WINDOW_S))[is_admitted])


def test_admission_counts_from_arrival_and_charges_several_tasks_one_pass():
    core = create_server(is_replaying=False).core
    core.plan_wait(0.125, math.inf)
    assert core.submit("old", (0,), 1, 0.0, 0.15, now_s=0.125) == "deadline"
    assert core.submit("new", (1, 2), 30, 0.1, 0.25, now_s=0.125) is None
    assert start_batch(core, 0.125) == (["new"], 30, [])


def test_late_start_splits_the_batch_and_expires_only_what_cannot_finish():
    core = create_server(is_replaying=False).core
    for index in range(16):
        arrival_s = index * 0.004
        assert core.submit(index, (0,), 1, arrival_s, arrival_s + DEADLINE_S, arrival_s) is None
    first = core.start_batch(0.11)  # all 16 rows would finish at 0.161
    assert not core.expired
    assert 0.11 + (2 + first.row_count) / 350 < DEADLINE_S
    core.finish_batch((2 + first.row_count) / 350, 0.3)
    assert core.start_batch(0.3) is None
    assert list_requests(first) + core.expired == list(range(16))


def test_new_request_does_not_join_a_batch_that_has_spent_part_of_its_margin():
    core = ServingCore(ServingSettings(batch_rows_max=2), DEADLINE_S, LatencyModel(0.0, 0.001))
    assert {core.submit(index, (0,), 1, 0.0, DEADLINE_S, 0.0) for index in range(3)} == {None}
    assert list_requests(core.start_batch(0.135)) == [0, 1]
    assert core.submit("new", (0,), 1, 0.136, 0.136 + DEADLINE_S, 0.136) is None
    core.finish_batch(0.002, 0.137)
    assert list_requests(core.start_batch(0.137)) == [2]


def test_request_is_not_given_up_on_a_prediction():
    core = create_server(is_replaying=False).core
    assert core.submit("request", (0,), 10, 0.0, DEADLINE_S, 0.0) is None
    for _ in range(3):
        core.latency.record_batch(10, 0.14, 0.0, DEADLINE_S)
    assert start_batch(core, 0.05) == (["request"], 10, [])  # 34 ms at full speed


def draw_onset(warm_up_rates_per_s, warm_up_s, overload_rates_per_s, seed, clump_size=1):
    """Return the times and task indices of a warm-up and of one second of overload after it."""
    before_s, tasks_before = draw_arrivals(warm_up_rates_per_s, warm_up_s, seed=seed)
    after_s, tasks_after = draw_arrivals(overload_rates_per_s, 1, clump_size, seed)
    return np.append(before_s, warm_up_s + after_s), np.append(tasks_before, tasks_after)


@pytest.mark.parametrize(("warm_up_s", "wake_delay_s"), [(0, 0.005), (2, 0.003)])
def test_onset_of_an_overload_is_on_time_although_every_batch_ends_late(warm_up_s, wake_delay_s):
    def get_resume_time(time_s):
        return time_s + wake_delay_s * (time_s >= warm_up_s)

    for seed in range(20):
        outcomes = simulate_box(
            *draw_onset((90, 90, 80), warm_up_s, (300, 300, 300), seed, clump_size=6),
            get_resume_time=get_resume_time,
            is_replaying=False,
        )
        assert np.nanmax(outcomes.latencies_s) <= DEADLINE_S


def test_onset_of_an_overload_is_on_time_if_batches_begin_to_end_8_ms_late():
    for seed in range(20):
        outcomes = simulate_box(
            *draw_onset((90, 90, 80), 2, (300, 300, 300), seed, clump_size=6),
            get_resume_time=lambda time_s: time_s + 0.008 * (time_s >= 2),
            is_replaying=False,
        )
        assert len(outcomes.list_late_arrivals()) == 0


def test_onset_of_an_overload_spares_the_small_tasks():
    refused = []
    for seed in range(20):
        arrivals_s, task_indices = draw_onset((30, 10, 10), 3, (900, 10, 10), seed)
        latencies_s = simulate_box(arrivals_s, task_indices).latencies_s
        refused.extend(np.isnan(latencies_s[(arrivals_s > 3) & (task_indices > 0)]))
    assert np.mean(refused) < 0.08


@pytest.mark.parametrize("rates_per_s", [(8, 8, 4), (238, 8, 4)])
@pytest.mark.parametrize(
    ("stop_s", "period_s"), [(0.05, 0.1), (0.075, 0.1), (0.1, 1), (0.04, 0.05)]
)
@pytest.mark.parametrize("is_replaying", [False, True])
def test_box_that_is_stopped_periodically_is_on_time_after_a_second(
    rates_per_s, stop_s, period_s, is_replaying
):
    outcomes = simulate_box(
        *draw_arrivals(rates_per_s, 80),
        get_resume_time=stop_periodically(stop_s, period_s, start_s=5, end_s=60),
        is_replaying=is_replaying,
    )
    assert np.all(outcomes.list_late_arrivals() < 6)
    is_short = (outcomes.arrivals_s > 6) & (outcomes.arrivals_s < 60)
    possible_fraction = min(1, (1 - stop_s / period_s) * 300 / sum(rates_per_s))
    assert 1 - outcomes.get_refused_fraction(is_short) > 0.8 * possible_fraction
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 62) < 0.005


@pytest.mark.parametrize(("stop_s", "period_s"), [(0.03, 0.17), (0.045, 0.3), (0.06, 0.4)])
@pytest.mark.parametrize("is_replaying", [False, True])
def test_periodic_stops_leave_the_client_its_margin(stop_s, period_s, is_replaying):
    outcomes = simulate_box(
        *draw_arrivals((360, 8, 4), 30),
        get_resume_time=stop_periodically(stop_s, period_s),
        is_replaying=is_replaying,
    )
    assert outcomes.reply_delays_s[outcomes.arrivals_s > 2].max() < 0.14


def test_long_periodic_stops_leave_no_time_for_a_second_margin():
    outcomes = simulate_box(
        *draw_arrivals((30,), 30), get_resume_time=stop_periodically(0.09, 0.12), is_replaying=False
    )
    assert np.all(outcomes.list_late_arrivals() < 1)
    assert outcomes.get_refused_fraction() < 0.25


def test_replayed_device_works_while_its_server_is_stopped():
    outcomes = simulate_box(
        *draw_arrivals((250,), 10), get_resume_time=stop_periodically(0.075, 0.1)
    )
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 1) < 0.07


def test_replay_gives_the_same_batches_however_late_the_server_wakes_up():
    arrivals = draw_arrivals((250,), 10)
    prompt, late = (
        simulate_box(*arrivals, batching="greedy", get_resume_time=get_resume_time)
        for get_resume_time in (None, lambda time_s: time_s + 0.01)
    )
    assert prompt.batch_count == late.batch_count
    np.testing.assert_array_equal(np.isnan(prompt.latencies_s), np.isnan(late.latencies_s))


def test_replayed_batch_starts_after_its_newest_request_although_that_was_read_first():
    core = create_server().core
    for arrival_s in (0.01, 0.0):
        assert core.submit(arrival_s, (0,), 1, arrival_s, arrival_s + DEADLINE_S, 0.02) is None
    assert core.start_batch(0.02).start_s == 0.01


def test_replayed_batches_in_line_do_not_overlap():
    core = create_server(batch_rows_max=1).core
    assert {core.submit(index, (0,), 1, 1.0, 1.0 + DEADLINE_S, 1.0) for index in range(2)} == {None}
    core.start_batch(1.02)
    core.finish_batch(0.01, 1.02)
    assert core.start_batch(1.02).start_s == 1.01


def test_stop_during_the_arithmetic_of_a_replayed_batch_widens_the_margin():
    core = create_server().core
    core.submit("request", (0,), 1, 0.0, DEADLINE_S, 0.0)
    core.start_batch(0.0)
    core.finish_batch(0.01, 0.05)
    core.record_wake(0.05)
    assert core.host.margin_s > 0.05


def test_box_that_is_too_late_to_set_a_timer_sheds():
    settings = ServingSettings(target_latency_ms=90)
    core = ServingCore(settings, DEADLINE_S, LatencyModel(0.002, 0.001), lambda: 0.1)
    core.host.crowded_wait_s = 0.002
    for now_s in (0.0, 0.1, 0.2, 0.3):
        core.record_wake(now_s)
        assert core.check_arrival(now_s, now_s) == ("overload" if now_s > 0.1 else None)


def test_replay_refuses_a_request_that_is_read_after_it_was_due():
    assert create_server().core.submit("request", (0,), 1, 0.0, 0.04, 0.039) == "deadline"


def test_surging_box_with_a_target_wakes_once_per_batch():
    wake_times_s = []
    outcomes = simulate_box(
        *draw_arrivals(SURGE, 10),
        target_latency_ms=90,
        get_resume_time=lambda time_s: wake_times_s.append(time_s) or time_s,
    )
    assert len(wake_times_s) < 1.05 * outcomes.batch_count < 230


@pytest.mark.parametrize("seed", [11, 21, 68])
def test_overloaded_box_notices_stops_that_fall_within_its_batches(seed):
    outcomes = simulate_box(
        *draw_arrivals((378,), 8, seed=seed),
        get_resume_time=stop_periodically(0.038, 0.307, start_s=2),
    )
    assert np.all(outcomes.list_late_arrivals() < 3)


@pytest.mark.parametrize(("target_latency_ms", "wakes_early"), [(None, True), (90, False)])
def test_only_an_unshared_box_wakes_during_a_batch_in_an_overload(target_latency_ms, wakes_early):
    server = create_server(target_latency_ms=target_latency_ms)
    server.run_until(2, [(s, (0,), 1, DEADLINE_S) for s in np.arange(0, 2, 0.002).tolist()])
    assert (server.core.plan_wait(2, 2.06)[0] < 2.05) == wakes_early


def test_box_with_a_latency_target_is_on_time_after_a_second_of_periodic_stops():
    for seed in range(20):
        outcomes = simulate_box(
            *draw_arrivals((378,), 8, seed=seed),
            get_resume_time=stop_periodically(0.06, 0.307, start_s=2),
            target_latency_ms=90,
        )
        assert np.all(outcomes.list_late_arrivals() < 3)


def test_stop_between_admission_and_start_does_not_expire_a_request_that_can_finish():
    server = create_server(get_resume_time=stop_periodically(0.075, 0.1), is_replaying=False)
    server.run_until(1.99, [(s, (0,), 1, DEADLINE_S) for s in np.arange(0, 1.9, 0.02).tolist()])
    core = server.core
    core.record_wake(1.99)
    assert core.submit("request", (0,), 1, 1.99, 1.99 + DEADLINE_S, 1.99) is None
    assert start_batch(core, 2.075) == (["request"], 1, [])


def test_single_stall_costs_refusals_for_under_two_seconds():
    outcomes = simulate_box(
        *draw_arrivals(SURGE, 30), get_resume_time=stop_periodically(0.1, 100, start_s=5)
    )
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 7) < 0.005


def test_target_latency_makes_a_quiet_box_batch():
    arrivals = draw_arrivals((8, 8, 4), 100)
    outcomes = simulate_box(*arrivals, target_latency_ms=80)
    assert outcomes.batch_count < 0.5 * len(arrivals[0])
    assert outcomes.get_refused_fraction() == 0
    assert np.percentile(outcomes.latencies_s, 99) < 0.095


def simulate_crowding(rates_per_s, wait_s, end_s=6, target_latency_ms=90, is_queued=True):
    """From 3 s to `end_s`, each wake-up spends `wait_s` in the run queue."""
    waits_s = []

    def get_resume_time(time_s):
        waits_s.append(wait_s if 3 < time_s < end_s else 0.0001)
        return time_s + waits_s[-1]

    def measure_queue_wait():
        total_s, waits_s[:] = sum(waits_s), [0.0] * len(waits_s)
        return total_s * is_queued

    def set_limit(server, now_s):
        server.core.host.crowded_wait_s = 0.002
        server.core.host.measure_queue_wait = measure_queue_wait

    options = {"target_latency_ms": target_latency_ms, "get_resume_time": get_resume_time}
    outcomes = simulate_box(*draw_arrivals(rates_per_s, 10), on_tick=set_limit, **options)
    return outcomes, len(waits_s)


@pytest.mark.parametrize(
    ("rates_per_s", "wait_s", "target_latency_ms", "refused_fraction"),
    [
        (SURGE, 0.01, 90, 1),
        (SURGE, 0.003, 90, 1),
        (SURGE, 0.0023, 90, 0),
        ((20,), 0.0023, 90, 1),
        (SURGE, 0.01, None, 0),
    ],
)
def test_crowded_host_sheds_quiet_boxes_first_and_recovers_within_a_second(
    rates_per_s, wait_s, target_latency_ms, refused_fraction
):
    outcomes, _ = simulate_crowding(rates_per_s, wait_s, target_latency_ms=target_latency_ms)
    is_crowded = abs(outcomes.arrivals_s - 5.2) < 0.8
    assert outcomes.get_refused_fraction(is_crowded) == pytest.approx(refused_fraction, abs=0.005)
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 7) < 0.005
    assert len(outcomes.list_late_arrivals()) == 0


@pytest.mark.parametrize(("wait_s", "is_queued"), [(0.03, True), (0.1, True), (0.01, False)])
def test_box_sheds_after_long_waits_too_but_not_after_stops(wait_s, is_queued):
    outcomes, _ = simulate_crowding((20,), wait_s, is_queued=is_queued)
    assert outcomes.get_refused_fraction(abs(outcomes.arrivals_s - 5) < 0.8) == is_queued


def test_shedding_box_wakes_up_less_often_than_one_that_serves():
    assert simulate_crowding(SURGE, 0.005)[1] < simulate_crowding(SURGE, 0.0001)[1]


def create_shedding_core():
    settings = ServingSettings(target_latency_ms=90)
    core = ServingCore(settings, DEADLINE_S, LatencyModel(0.002, 0.001), lambda: 0.01)
    core.host.crowded_wait_s = 0.002
    core.submit("request", (0,), 1, 0.0, DEADLINE_S, 0.0)
    core.start_batch(0.0)
    for now_s in np.arange(0, 1, 0.1):
        core.record_wake(core.plan_wait(now_s, now_s + 0.09)[0] + 0.01)
    return core


def test_shedding_box_fills_the_batch_that_it_has_planned():
    core = create_shedding_core()
    core.submit("planned", (0,), 1, 1.0, 1.0 + DEADLINE_S, 1.0)
    assert core.check_arrival(1.0, 1.0) is None


def test_shedding_ends_although_input_is_never_deferred():
    core = create_shedding_core()
    assert core.check_arrival(1.0, 1.0) == "overload"
    for now_s in np.arange(1, 2, 0.01):
        core.plan_wait(now_s, math.inf, may_defer_input=False)
    assert core.check_arrival(2.0, 2.0) is None


def test_short_timeout_keeps_half_of_the_margin_at_a_quarter_of_the_deadline():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.0, 0.001))
    assert core.submit("long", (0,), 28, 0.0, 0.0375, 0.0) == "deadline"
    assert core.submit("short", (0,), 27, 0.0, 0.0375, 0.0) is None


def test_one_long_wait_for_a_cpu_sheds_nothing():
    outcomes, _ = simulate_crowding(SURGE, 0.05, end_s=3.05)
    assert outcomes.get_refused_fraction() < 0.005


@pytest.mark.parametrize("queued_s", [0.0, 0.06])
def test_stall_in_the_run_queue_makes_a_box_sleep_and_a_stop_makes_it_watch_the_clock(queued_s):
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.01, 0.002), lambda: queued_s)
    core.plan_wait(-0.06, math.inf)
    assert core.submit("request", (0,), 10, -0.06, 0.09 + 0.06, 0.0) is None
    core.start_batch(0.0)
    assert core.plan_wait(0.0, 0.03) == pytest.approx((0.014, True) if queued_s else (0.003, False))


@pytest.mark.parametrize(
    ("rates_per_s", "pause_s"), [(SURGE, 0.03), (SURGE, 0.06), (SURGE, 0.1), ((8, 8, 4), 0.07)]
)
def test_paused_client_gets_no_late_answer(rates_per_s, pause_s):
    """The client pauses once a second, and catches up at three times its rate."""
    scheduled_s, task_indices = draw_arrivals(rates_per_s, 120)
    pause_starts_s = np.floor(scheduled_s)
    catch_up_s = pause_starts_s + pause_s + (scheduled_s - pause_starts_s) / 3
    arrivals_s = np.maximum(scheduled_s, catch_up_s)
    outcomes = simulate_box(arrivals_s, task_indices, target_latency_ms=DENSE_TARGET_LATENCY_MS)
    is_late = outcomes.latencies_s + arrivals_s - scheduled_s > DEADLINE_S
    assert is_late[scheduled_s > 5].sum() == 0


def test_lazy_box_replies_within_short_timeouts():
    arrivals_s, task_indices = draw_arrivals(SURGE, 30)
    timeouts_s = np.where(task_indices == 1, 0.04, DEADLINE_S)
    outcomes = simulate_box(arrivals_s, task_indices, timeouts_s=timeouts_s.tolist())
    assert np.mean(outcomes.reply_delays_s[task_indices == 1] <= 0.04) > 0.97


def test_slack_is_the_time_until_an_admitted_request_enters_its_margin():
    core = create_server().core
    assert core.get_slack(0) == math.inf
    assert core.submit("request", (0,), 19, 0, DEADLINE_S, 0) is None  # takes 60 ms
    assert core.get_slack(0) == pytest.approx(0.07)
    core.start_batch(0)
    assert core.get_slack(0) == pytest.approx(0.13)


def test_contended_box_admits_again_after_a_pause_during_a_native_batch():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(1e-4, 2e-5), lambda: 0.9)
    assert core.submit("paused", (0,), 1, 0.0, DEADLINE_S, 0.0) is None
    assert list_requests(core.start_batch(0.0)) == ["paused"]
    core.finish_batch(0.9, 0.9)  # on the native device, the pause counts as the batch's duration
    answered_times_s = []
    for now_s in np.arange(0.91, 10.0, 0.005):
        if core.check_arrival(now_s, now_s) is None:
            core.submit(now_s, (0,), 1, now_s, now_s + DEADLINE_S, now_s)
        if (batch := core.start_batch(now_s)) and batch.row_count:
            core.finish_batch(1.2e-4, now_s + 1.2e-4)
            answered_times_s += list_requests(batch)
    assert min(answered_times_s, default=np.inf) < 1.9
    assert sum(8.0 <= time_s < 9.0 for time_s in answered_times_s) == 200


@pytest.mark.parametrize("is_reserved", [False, True])
@pytest.mark.parametrize(("budget", "has_spare_time"), [(420, True), (350, True), (300, False)])
def test_a_second_model_runs_in_reserved_or_else_spare_time(budget, has_spare_time, is_reserved):
    arrivals_s, tasks = draw_arrivals(SURGE, 30)
    server = create_server(budget)
    server.core.stable_cameras, server.core.reserves_second_pass = (1, 2), is_reserved
    requests = [(s, (task,), 1, DEADLINE_S) for s, task in zip(arrivals_s, tasks, strict=True)]
    server.run_until(31, requests)
    assert max(time_s - arrivals_s[min(batch)] for batch, time_s in server.answered) <= WINDOW_S
    mixed_fraction = np.count_nonzero(tasks[server.mixed]) / np.count_nonzero(tasks)
    if is_reserved:
        assert mixed_fraction == 0
    else:
        assert mixed_fraction < 0.4 if has_spare_time else mixed_fraction > 0.8


def test_a_batch_that_was_divided_between_two_models_takes_no_more_requests():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.005, 0.003))
    core.stable_cameras = (1,)
    for task in (0, 1):
        core.submit(task, (task,), 1, 0.0, DEADLINE_S, 0.0)
    batches = [core.start_batch(0.0)]
    core.submit(2, (1,), 1, 0.004, 0.004 + DEADLINE_S, 0.004)
    for now_s in (0.008, 0.016):
        core.finish_batch(0.008, now_s)
        batches.append(core.start_batch(now_s))
    assert [(list_requests(item), item.is_stable) for item in batches] == [
        ([1], 1),
        ([0], 0),
        ([2], 1),
    ]


@pytest.mark.parametrize("seed", range(10))
def test_first_stall_makes_only_requests_late_that_were_admitted_before_it(seed):
    get_resume_time = stop_periodically(0.06, 100, start_s=5)
    outcomes = simulate_box(*draw_arrivals(SURGE, 6, seed=seed), get_resume_time=get_resume_time)
    assert all(5 - DEADLINE_S < time_s < 5 for time_s in outcomes.list_late_arrivals())
