from types import SimpleNamespace

import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.harness.conditions import BoxConditions, Link
from mirabel.harness.scenario import DEFAULT_TASK_MIX
from mirabel.harness.traffic import NO_LABEL, Traffic
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.support.scenarios import create_event, create_scenario

SPEC = ModelSpec(tuple(TaskSpec(name, 4) for name in DEFAULT_TASK_MIX))


def get_rows(task_index, distribution, labelled, box_index):
    """The thousands digit of a row is its distribution; the hundreds digit is odd if labelled."""
    thousands = 0 if distribution is None else {"rain": 1, "night": 2}[distribution.name]
    start = 1000 * thousands + 200 * task_index + 100 * labelled
    return range(start, start + 100)


POOLS = SimpleNamespace(spec=SPEC, labels=np.indices((3000, 3))[0] % 4, get_rows=get_rows)


def test_arrivals_do_not_depend_on_how_time_is_divided():
    whole = Traffic(create_scenario(), POOLS).generate_arrivals(3, 0, 500)
    traffic = Traffic(create_scenario(), POOLS)
    parts = [traffic.generate_arrivals(3, *bounds) for bounds in [(0, 13.7), (13.7, 400)]]
    for column, *columns in zip(whole, *parts, strict=True):
        np.testing.assert_array_equal(column, np.concatenate(columns))
    assert np.all(np.diff(whole.time_s) >= 0)
    other = Traffic(create_scenario(seed=2), POOLS).generate_arrivals(3, 0, 400)
    assert other.time_s[0] != whole.time_s[0]


def test_rates_are_uneven_and_preserve_the_fleet_mean():
    traffic = Traffic(create_scenario(), POOLS)
    arrivals = [traffic.generate_arrivals(index, 0, 400) for index in range(10)]
    rates = [len(box.time_s) / 400 for box in arrivals]
    assert np.mean(rates) == pytest.approx(20, rel=0.02)
    assert max(rates) > 2 * min(rates)
    tasks = np.concatenate([box.task_indices for box in arrivals])
    assert np.bincount(tasks) / len(tasks) == pytest.approx([0.4, 0.4, 0.2], abs=0.01)


def test_surges_ramp_and_the_later_start_wins():
    keys = {"task": "road_hazards", "boxes": [0.0, 0.3]}
    scenario = create_scenario(
        create_event("surge", 200, 50, rate_per_s=0, **keys),
        create_event("surge", 100, 200, rate_per_s=400, ramp_s=40, **keys),
        traffic={"rate_per_s": 0},
    )
    traffic = Traffic(scenario, POOLS)
    times_s = traffic.generate_arrivals(2, 0, 400).time_s
    edges_s = [0, 100, 120, 140, 200, 250, 260, 300, 400]
    rates = np.histogram(times_s, edges_s)[0] / np.diff(edges_s)
    assert rates == pytest.approx([0, 100, 300, 400, 0, 400, 200, 0], rel=0.08)
    assert len(traffic.generate_arrivals(3, 0, 400).time_s) == 0


def test_drifts_replace_inputs_of_one_task():
    scenario = create_scenario(
        create_event("drift", 100, 200, task="door_counting", name="rain"),
        create_event("drift", 155, 50, task="door_counting", name="night"),
    )
    arrivals = Traffic(scenario, POOLS).generate_arrivals(0, 0, 400)
    expected = np.array([0, 1, 2, 1, 0])[np.digitize(arrivals.time_s, [100, 155, 205, 300])]
    np.testing.assert_array_equal(arrivals.rows // 1000, expected * (arrivals.task_indices == 1))


def test_labels_clumps_and_class_skew():
    settings = {"clump_size": 3, "label_fraction": 0.3, "label_noise": 0.2, "rate_per_s": 100}
    scenario = create_scenario(traffic=settings | {"class_skew_alpha": 0.01})
    arrivals = Traffic(scenario, POOLS).generate_arrivals(0, 0, 400)
    is_labelled = arrivals.sent_labels != NO_LABEL
    assert set(np.unique(arrivals.time_s, return_counts=True)[1]) == {3}
    assert is_labelled.mean() == pytest.approx(0.3, abs=0.02)
    np.testing.assert_array_equal(arrivals.rows // 100 % 2, is_labelled)
    np.testing.assert_array_equal(
        arrivals.labels, POOLS.labels[arrivals.rows, arrivals.task_indices]
    )
    is_wrong = arrivals.sent_labels != arrivals.labels
    assert is_wrong[is_labelled].mean() == pytest.approx(0.2, abs=0.02)
    counts = np.bincount(arrivals.labels[arrivals.task_indices == 0])
    assert counts.max() > 0.6 * counts.sum()


def test_label_fractions_by_task():
    fractions = {"stop_crowding": 0.0, "door_counting": 1.0}
    scenario = create_scenario(traffic={"label_fraction": fractions, "rate_per_s": 100})
    arrivals = Traffic(scenario, POOLS).generate_arrivals(0, 0, 400)
    is_labelled = arrivals.sent_labels != NO_LABEL
    shares = [is_labelled[arrivals.task_indices == index].mean() for index in range(3)]
    assert shares == pytest.approx([0, 1, 0.05], abs=0.01)
    with pytest.raises(InputError, match="label_fraction key = 'doors'"):
        Traffic(create_scenario(traffic={"label_fraction": {"doors": 1}}), POOLS)


def test_each_box_draws_a_new_class_mix_at_its_own_phase():
    settings = {"class_skew_alpha": 0.001, "class_mix_period_s": 25, "rate_per_s": 200}
    traffic = Traffic(create_scenario(traffic=settings | {"box_rate_sigma": 0}), POOLS)
    phases_s = []
    for box_index in range(2):
        arrivals = traffic.generate_arrivals(box_index, 0, 400)
        times_s, labels = (column[arrivals.task_indices == 0] for column in arrivals[::3])
        change_times_s = times_s[1:][np.diff(labels) != 0]
        assert 6 <= len(change_times_s) <= 16
        assert np.ptp(change_times_s % 25) < 0.2
        phases_s.append(change_times_s[0] % 25)
    assert abs(phases_s[0] - phases_s[1]) > 0.5


def test_a_mislabelling_box_gets_the_next_class():
    event = create_event("bad_update", 100, 50, mode="mislabel", boxes=[0, 0.1])
    traffic = Traffic(create_scenario(event, traffic={"label_fraction": 1}), POOLS)
    arrivals, other = (traffic.generate_arrivals(index, 0, 400) for index in range(2))
    is_active = (arrivals.time_s >= 100) & (arrivals.time_s < 150)
    np.testing.assert_array_equal(arrivals.sent_labels, (arrivals.labels + is_active) % 4)
    np.testing.assert_array_equal(other.sent_labels, other.labels)


def test_throttles_multiply_and_links_take_the_lower_cap():
    scenario = create_scenario(
        create_event("throttle", 10, 20, factor=0.5),
        create_event("throttle", 20, 20, factor=0.4),
        create_event("slow_link", 10, 20, uplink_mbit_s=1, downlink_mbit_s=80, boxes=[0, 0.1]),
        create_event("offline", 50, 5),
        network={"downlink_mbit_s": 8},
    )
    conditions = BoxConditions(scenario, 0)
    assert [conditions.get_budget_factor(t) for t in (9, 10, 25, 30, 40)] == [1, 0.5, 0.2, 0.4, 1]
    assert conditions.get_link(15) == Link(True, 125_000, 1_000_000)
    assert BoxConditions(scenario, 1).get_link(15) == Link(downlink_bytes_per_s=1_000_000)
    assert not conditions.get_link(50).is_online
    assert not BoxConditions(create_scenario(), 0).has_limited_link()


def test_budgets_and_flood_times_are_uniform():
    flood = create_event("upload_flood", 0, 120, window_s=5)
    scenario = create_scenario(flood, box_count=300, compute={"budget_spread": 0.1})
    boxes = [BoxConditions(scenario, index) for index in range(300)]
    budgets = [box.budget_units_per_s for box in boxes]
    assert np.percentile(budgets, [0, 50, 100]) == pytest.approx([315, 350, 385], abs=5)
    leads_s = [box.get_flood_lead_s(1, 120) for box in boxes]
    assert np.percentile(leads_s, [0, 50, 100]) == pytest.approx([0, 2.5, 5], abs=0.4)
    assert boxes[0].get_flood_lead_s(2, 240) is None


def test_counts_and_class_sets_keep_their_values_through_label_noise():
    tasks = (TaskSpec("people", kind="count"), TaskSpec("objects", 63, kind="multi_label"))
    values = np.array([0, 1, 40, 1 << 62])
    pools = SimpleNamespace(spec=ModelSpec(tasks), labels=values[POOLS.labels], get_rows=get_rows)
    scenario = create_scenario(traffic={"label_fraction": 1, "label_noise": 0.2})
    arrivals = Traffic(scenario, pools).generate_arrivals(0, 0, 400)
    np.testing.assert_array_equal(
        arrivals.labels, pools.labels[arrivals.rows, arrivals.task_indices]
    )
    assert set(arrivals.sent_labels) == set(values)
    assert np.mean(arrivals.sent_labels != arrivals.labels) == pytest.approx(0.2, abs=0.03)
