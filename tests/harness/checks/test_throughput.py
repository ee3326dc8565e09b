import numpy as np
import pytest

from tests.support.histories import HistoryBuilder


def count_violations(directory, phases, fault=None, task_indices=(0,), **run_fields):
    """Each of `phases` lasts 5 s, and has the rates of answers and of refusals."""
    history = HistoryBuilder(directory, **{"has_dedicated_devices": True} | run_fields)
    for index, rates in enumerate(phases):
        for rate, status in zip(rates, (200, 503), strict=True):
            times_s = 5 * index + np.linspace(0, 5, 5 * rate, endpoint=False)
            for task_index in task_indices if rate and not index else (0,) * bool(rate):
                history.add_requests(times_s, status=status, task_index=task_index)
    if fault:
        history.add_injection(*fault)
    return history.count_violations("P1")


@pytest.mark.parametrize(
    ("phases", "fault", "expected"),
    [
        ([(100, 0), (170, 30), (125, 555)], None, {}),
        ([(100, 0), (170, 30), (110, 570)], None, {"collapse": 1}),
        ([(20, 0), (0, 400)], None, {"collapse": 1}),
        ([(100, 0), (10, 90), (100, 0)], ("throttle", 5, 8), {}),
        ([(100, 0), (80, 20), (100, 0)], ("pause", 4, 5), {"slow_recovery": 1}),
        ([(100, 0), (170, 30), (170, 30)], ("pause", 8, 9), {}),
        ([(100, 0), (0, 100), (100, 0)], ("crash", 4, 5), {}),
        ([(100, 0), (0, 100), (100, 0)], ("crash", 4.5, 4.9), {}),
    ],
)
def test_box_keeps_most_of_its_peak_and_recovers_in_time(tmp_path, phases, fault, expected):
    assert count_violations(tmp_path, phases, fault) == expected


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ({"kind": "offline", "box_indices": (1,)}, {"collapse": 1, "slow_recovery": 1}),
        ({"kind": "offline", "time_s": 25, "end_s": 29}, {"collapse": 1, "slow_recovery": 1}),
        ({"kind": "offline"}, {}),
        ({"kind": "partition", "box_indices": (), "target": "coordinator"}, {}),
    ],
)
def test_restarted_box_may_refuse_only_until_it_can_reach_a_coordinator(tmp_path, fault, expected):
    history = HistoryBuilder(tmp_path, has_dedicated_devices=True)
    history.add_requests(np.arange(0, 5, 0.05))
    history.add_requests(np.arange(5, 30, 0.05), status=503)
    history.add_injection("crash", 4, 5)
    history.add_injection(**{"time_s": 6, "end_s": 20} | fault)
    assert history.count_violations("P1") == expected


def test_requests_for_all_tasks_do_not_raise_the_peak_of_one_task(tmp_path):
    assert count_violations(tmp_path, [(170, 0), (170, 200)], task_indices=(0, 1)) == {}


@pytest.mark.parametrize(
    ("rates", "expected"),
    [((0, 20), {"collapse": 1}), ((1, 400), {"collapse": 1}), ((3, 400), {})],
)
def test_boxes_that_compete_for_cores_keep_a_part_of_their_peak(tmp_path, rates, expected):
    assert (
        count_violations(tmp_path, [(20, 0), rates, rates], has_dedicated_devices=False) == expected
    )


@pytest.mark.parametrize("has_custom_model", [False, True])
def test_restarted_box_may_refuse_for_10_s_only_to_load_a_custom_model(tmp_path, has_custom_model):
    phases = [(100, 0), (0, 100), (0, 100), (100, 0)]
    counts = count_violations(tmp_path, phases, ("crash", 4, 5), has_custom_model=has_custom_model)
    assert ("collapse" in counts) != has_custom_model
