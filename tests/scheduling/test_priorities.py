"""Urgent requests overtake others, and no admitted request pays for that."""

import numpy as np
import pytest

from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.plan import Entry, Plan
from mirabel.scheduling.settings import TaskServingSettings
from tests.support.scheduling import DEADLINE_S, draw_arrivals, simulate_box, stop_periodically

HAZARD, HAZARD_TIMEOUT_S = 2, 0.06
CPU = {"budget": 154, "costs": ComputeCosts(batch_overhead_units=0.05), "is_replaying": False}


def simulate_hazards(arrivals_s, tasks, /, timeout_s=HAZARD_TIMEOUT_S, priority=1, **options):
    timeouts_s = np.where(tasks == HAZARD, timeout_s, DEADLINE_S).tolist()
    options.setdefault("priorities", {(HAZARD,): priority})
    outcomes = simulate_box(arrivals_s, tasks, timeouts_s=timeouts_s, **options)
    assert not np.any(outcomes.latencies_s > timeouts_s), "an admitted request was late"
    return outcomes


@pytest.mark.parametrize(
    ("capacity_per_s", "answered_min_per_s", "options"), [(320, 265, {}), (154, 148, CPU)]
)
def test_hazards_meet_60_ms_beside_twice_the_capacity(capacity_per_s, answered_min_per_s, options):
    arrivals_s, tasks = draw_arrivals((2 * capacity_per_s, 8, 30), 60)
    outcomes = simulate_hazards(arrivals_s, tasks, **options)
    assert outcomes.get_refused_fraction(tasks == HAZARD) <= 0.001
    assert np.isfinite(outcomes.latencies_s).sum() / 60 > answered_min_per_s


@pytest.mark.parametrize("capacity_per_s", [90, 154])
def test_camera_meets_60_ms_through_unforeseen_stalls_of_22_ms(capacity_per_s):
    """That exceeds the margin of a 60 ms timeout, so they must not wait until they are due."""
    surge_s, _ = draw_arrivals((2 * capacity_per_s,), 60)
    arrivals_s = np.sort(np.concatenate([surge_s, np.arange(0, 60, 1 / 30)]))
    tasks = np.where(np.isin(arrivals_s, surge_s), 0, HAZARD)
    options = CPU | {"budget": capacity_per_s, "get_resume_time": stop_periodically(0.022, 1.3)}
    settings = {"hazards": TaskServingSettings(1, 1000 * HAZARD_TIMEOUT_S)}
    outcomes = simulate_hazards(arrivals_s, tasks, tasks=settings, **options)
    assert outcomes.get_refused_fraction(tasks == HAZARD) <= 0.002


@pytest.mark.parametrize(("priority", "is_served"), [(1, True), (3, False), (5, False)])
def test_higher_priority_is_served_first_when_both_tasks_overload_the_box(priority, is_served):
    arrivals_s, tasks = draw_arrivals((500, 0, 200), 10)
    outcomes = simulate_hazards(arrivals_s, tasks, DEADLINE_S, priority)
    assert (outcomes.get_refused_fraction(tasks == HAZARD) < 0.01) == is_served


def test_configured_task_needs_no_recent_traffic():
    arrivals_s, tasks = draw_arrivals((640,), 60)
    tasks[1000::7000] = HAZARD  # further apart than a priority is remembered
    settings = {"hazards": TaskServingSettings(1, 1000 * HAZARD_TIMEOUT_S)}
    outcomes = simulate_hazards(arrivals_s, tasks, tasks=settings)
    assert outcomes.get_refused_fraction(tasks == HAZARD) == 0


def test_one_priority_for_every_request_changes_nothing():
    arrivals_s, tasks = draw_arrivals((640,), 30)
    expected = simulate_box(arrivals_s, tasks).get_refused_fraction(arrivals_s > 15)
    outcomes = simulate_box(arrivals_s, tasks, priorities={(0,): 1})
    assert outcomes.get_refused_fraction(arrivals_s > 15) == pytest.approx(expected, abs=0.005)


def test_capacity_returns_after_the_urgent_requests_end():
    arrivals_s, tasks = draw_arrivals((640, 0, 30), 30)
    tasks[arrivals_s > 5] = 0
    outcomes = simulate_hazards(arrivals_s, tasks)
    assert np.isfinite(outcomes.latencies_s[arrivals_s > 20]).sum() / 10 > 300


@pytest.mark.parametrize("seed", range(5))
def test_no_mix_of_priorities_timeouts_and_sizes_makes_a_request_late(seed):
    generator = np.random.default_rng(seed)
    arrivals_s, tasks = draw_arrivals((200, 100, 60), 5, clump_size=1 + seed % 3, seed=seed)
    timeouts_s = generator.choice([0.03, 0.06, 0.1, DEADLINE_S], len(tasks)).tolist()
    row_counts = generator.choice([1, 1, 1, 6], len(tasks)).tolist()
    priorities = {(task,): int(generator.integers(1, 6)) for task in range(3)}
    outcomes = simulate_box(arrivals_s, tasks, row_counts, timeouts_s, priorities=priorities)
    assert np.isfinite(outcomes.latencies_s).sum() > 300
    assert not np.any(outcomes.latencies_s > timeouts_s)


@pytest.mark.parametrize("middle_timeout_s", [0.06, 0.075, 0.09, 0.12, DEADLINE_S])
@pytest.mark.parametrize("rates_per_s", [(600, 30, 30), (30, 600, 30)])
def test_surge_refuses_no_higher_priority_of_three(rates_per_s, middle_timeout_s):
    arrivals_s, tasks = draw_arrivals(rates_per_s, 10)
    timeouts_s = np.array([DEADLINE_S, middle_timeout_s, HAZARD_TIMEOUT_S])[tasks].tolist()
    priorities = {(1,): 2, (HAZARD,): 1}
    outcomes = simulate_box(arrivals_s, tasks, timeouts_s=timeouts_s, priorities=priorities)
    assert not np.any(outcomes.latencies_s > timeouts_s)
    for task in range(np.argmax(rates_per_s) + 1, 3):
        assert outcomes.get_refused_fraction(tasks == task) < 0.02


def create_plan(*entries):
    """Each entry is a name, a due time in ms and whether it is pipelined. A row takes 10 ms."""
    plan = Plan(LatencyModel(0.0, 0.01), batch_rows_max=1)
    for entry in entries:
        plan.add_entry(create_entry(*entry), plan.find_batch(1, 0.0, 0.0)[0], entry[1] / 1000)
    return plan


def create_entry(name, due_ms, is_pipelined):
    return Entry(name, 0, 1, 0.0, due_ms / 1000, 1.0, due_ms / 1000, is_pipelined)


@pytest.mark.parametrize("is_pipelined", [False, True])
def test_pipelined_request_overtakes_no_request_whose_reply_it_may_wait_for(is_pipelined):
    plan = create_plan(("first", 150, False), ("second", 150, False))
    new = create_entry("urgent", 15, is_pipelined)
    assert plan.try_overtake(new, 0.0, (), 0.0) != is_pipelined


@pytest.mark.parametrize(("due_ms", "expected"), [(25, "ab"), (35, "uab")])
def test_overtaking_delays_no_request_beyond_the_due_time_of_one_behind_it(due_ms, expected):
    plan = create_plan(("a", 150, False), ("b", due_ms, True))
    plan.try_overtake(create_entry("u", 15, False), 0.0, (), 0.0)
    assert "".join(batch.entries[0].request for batch in plan.batches) == expected
