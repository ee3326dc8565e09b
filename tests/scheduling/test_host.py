import numpy as np
import pytest

from mirabel.scheduling.arrivals import Arrivals
from mirabel.scheduling.host import HostModel
from mirabel.scheduling.settings import TaskServingSettings
from tests.support.scheduling import DEADLINE_S, draw_arrivals, simulate_box


def create_host(stalls_s, now_s, is_shared=False, queued_s=0.0):
    host = HostModel(0.02, 0.15, is_shared, lambda: queued_s)
    for start_s, duration_s in stalls_s:
        host.record_stall(start_s, start_s + duration_s)
    host.update_margin(0.001, now_s)
    return host


@pytest.mark.parametrize(
    ("stalls_s", "options", "margin_s", "is_stopping"),
    [
        ([(0, 0.03)], {}, 0.036, True),
        ([(-1, 0.03)], {}, 0.02, False),
        ([(0, 0.03)], {"queued_s": 0.03}, 0.045, False),
        ([(0, 0.06), (0.5, 0.06)], {"is_shared": True, "queued_s": 0.06}, 0.02, False),
        ([(0, 0.06)], {"is_shared": True}, 0.02, False),
        ([(0, 0.03), (0.5, 0.03)], {"is_shared": True}, 0.036, False),
        ([(0, 0.06), (0.5, 0.06)], {"is_shared": True}, 0.066, True),
    ],
)
def test_margin_follows_the_recent_stalls(stalls_s, options, margin_s, is_stopping):
    host = create_host(stalls_s, 0.6, **options)
    assert (host.margin_s, host.is_stopping) == (pytest.approx(margin_s), is_stopping)


def test_earlier_waits_for_a_cpu_are_not_attributed_to_a_stop():
    waits_s = [0.1]
    host = HostModel(0.02, 0.15, False, lambda: waits_s.pop() if waits_s else 0.0)
    host.update_margin(0.001, 1.0)
    host.record_stall(1.1, 1.15)
    host.update_margin(0.001, 1.15)
    assert host.is_stopping


def test_burst_of_stalls_is_not_taken_for_periodic_once_it_has_ended():
    stalls_s = [(0.024 * index, 0.02) for index in range(4)]
    assert create_host(stalls_s, 0.1).compute_margin(0.25, 0.1) > 0.14
    assert create_host(stalls_s, 0.3).compute_margin(0.45, 0.3) == pytest.approx(0.026)


def test_next_stall_is_expected_after_the_shortest_running_time():
    host = create_host([(0, 0.03), (0.1, 0.03), (0.14, 0.03), (0.24, 0.03), (0.34, 0.03)], 0.37)
    assert host.compute_margin(0.42, 0.37) == pytest.approx(0.036)


@pytest.mark.parametrize(("lateness_s", "crowding"), [(0.004, 0.3), (0.1, 0.75)])
def test_one_late_timer_after_an_idle_period_does_not_make_the_host_crowded(lateness_s, crowding):
    host = HostModel(0.02, 0.15, True, lambda: 0.1)
    host.crowded_wait_s = 0.002
    assert host.record_lateness(lateness_s, 10.0) == pytest.approx(crowding)


def test_stalls_that_the_margin_covers_shed_no_load():
    """A tenth of the time is withheld, at random moments and for 8 ms each. A fifth is idle."""
    starts_s, waits_s = np.sort([0, *np.random.default_rng(0).uniform(0, 20, 250)]), [0.0]

    def get_resume_time(time_s):
        resume_s = max(time_s, starts_s[starts_s.searchsorted(time_s, "right") - 1] + 0.008)
        waits_s[0] += resume_s - time_s
        return resume_s

    def measure_queue_wait():
        wait_s, waits_s[0] = waits_s[0], 0.0
        return wait_s

    def set_limit(server, now_s):
        server.core.host.crowded_wait_s = 0.001
        server.core.host.measure_queue_wait = measure_queue_wait
        server.core.host.measure_spare_fraction = lambda: 0.2

    options = {"target_latency_ms": 90, "get_resume_time": get_resume_time, "on_tick": set_limit}
    assert simulate_box(*draw_arrivals((20,), 20), **options).get_refused_fraction() < 0.005


@pytest.mark.parametrize(
    ("wait_s", "spare_fraction", "is_crowded"),
    [(0.004, 0.02, True), (0.004, 0.2, False), (0.02, 0.2, True)],
)
def test_spare_time_excuses_waits_unless_all_are_long(wait_s, spare_fraction, is_crowded):
    host = HostModel(0.02, 0.15, True, lambda: wait_s)
    host.crowded_wait_s, host.measure_spare_fraction = 0.002, lambda: spare_fraction
    crowdings = [host.record_lateness(wait_s, 0.1 * index) for index in range(20)]
    assert (crowdings[-1] > 1) == is_crowded


def test_spare_time_does_not_excuse_two_waits_that_exceed_the_margin():
    host = HostModel(0.02, 0.15, True, lambda: 0.04)
    host.crowded_wait_s, host.measure_spare_fraction = 0.002, lambda: 0.2
    assert host.record_lateness(0.04, 0.0) < 1 < host.record_lateness(0.04, 0.1)


@pytest.mark.parametrize(("spare_fraction", "margin_s"), [(0.2, 0.045), (0.0, 0.03)])
def test_recurring_waits_widen_the_margin_while_the_host_has_spare_time(spare_fraction, margin_s):
    host = HostModel(0.03, 0.15, True, lambda: 0.012)
    host.crowded_wait_s, host.measure_spare_fraction = 0.002, lambda: spare_fraction
    host.record_lateness(0.012, 0.0)
    assert host.margin_s == 0.03
    for index in range(1, 20):
        host.record_lateness(0.012, 0.33 * index)
    host.update_margin(0.001, 6.5)
    assert host.margin_s == pytest.approx(margin_s)
    host.update_margin(0.001, 10.0)
    assert host.margin_s == 0.03


@pytest.mark.parametrize("rate_per_s", [20, 180])
def test_wider_margin_refuses_no_more_urgent_requests(rate_per_s):
    def record_long_wait(server, now_s):
        server.core.host._record_long_wait(now_s)

    arrivals_s, tasks = draw_arrivals((rate_per_s, 7), 20)
    options = {
        "timeouts_s": np.where(tasks == 1, 0.06, 0.15).tolist(),
        "priorities": {(1,): 1},
        "tasks": {"road_hazards": TaskServingSettings(priority=1, deadline_ms=60)},
        "target_latency_ms": 90,
    }
    outcomes = simulate_box(arrivals_s, tasks, on_tick=record_long_wait, **options)
    assert outcomes.get_refused_fraction(tasks == 1) < 0.02
    assert np.nanmax(outcomes.latencies_s[tasks == 1]) < 0.06


def test_box_with_a_latency_target_answers_slow_cameras_after_a_surge():
    arrivals_s = np.concatenate([np.arange(0, 2, 1 / 250), np.arange(2, 4, 1 / 7)])
    outcomes = simulate_box(arrivals_s, np.zeros(len(arrivals_s), int), target_latency_ms=90)
    assert outcomes.get_refused_fraction(arrivals_s > 2.2) == 0


@pytest.mark.parametrize("camera_count", [1, 2, 3])
@pytest.mark.parametrize("rate_per_s", [7, 7.5, 8])
def test_slow_cameras_in_phase_are_answered_after_a_surge(camera_count, rate_per_s):
    frames_s = np.add.outer(np.arange(2, 4, 1 / rate_per_s), 0.002 * np.arange(camera_count))
    arrivals_s = np.concatenate([np.arange(0, 2, 1 / 250), frames_s.ravel()])
    outcomes = simulate_box(arrivals_s, np.zeros(len(arrivals_s), int), target_latency_ms=90)
    assert outcomes.get_refused_fraction(arrivals_s > 2.2) == 0


def test_recurring_pauses_of_a_client_that_catches_up_all_count_as_pauses():
    arrivals, delays_s = Arrivals(DEADLINE_S), []
    for due_s in np.arange(0, 6, 1 / 250).tolist():
        pause_s = max(0.0, 0.12 - due_s % 0.5) if due_s >= 3 else 0.0
        arrival_s = due_s + 0.99 * pause_s
        delays_s.append((arrivals.estimate_client_delay(arrival_s), arrival_s - due_s))
    assert all(estimate_s >= delay_s for estimate_s, delay_s in delays_s if delay_s > 0.01)


@pytest.mark.parametrize("quiet_rate_per_s", [5, 20])
def test_first_pause_in_a_surge_counts_whatever_preceded_the_surge(quiet_rate_per_s):
    arrivals = Arrivals(DEADLINE_S)
    for start_s, end_s, rate_per_s in [(0, 2, 250), (2, 300, quiet_rate_per_s), (300, 302, 250)]:
        for arrival_s in np.arange(start_s, end_s, 1 / rate_per_s).tolist():
            arrivals.estimate_client_delay(arrival_s)
    assert arrivals.estimate_client_delay(302.12) >= 0.12
