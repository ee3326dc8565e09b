import numpy as np
import pytest

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.alarms import TaskAlarms
from mirabel.learning.variants.selection import VariantSelector


def test_a_version_that_the_gate_has_not_measured_yet_raises_no_alarm():
    alarms, rows = TaskAlarms(), np.arange(300)
    inputs = np.random.default_rng(0).integers(256, size=(len(rows), 8, 8), dtype=np.uint8)
    # After a publish or a rollback, the offer has no error rates at first.
    for offer in (ModelPointer(1, "", error_rates=(1 / 3,)), ModelPointer(2, "")):
        alarms.accept_pointer(offer, 0, task_count=1)
        zeros, versions = np.zeros_like(rows), np.full_like(rows, offer.version)
        alarms.observe_labels(
            Examples(inputs, zeros, zeros, rows % 3 == 0, versions, zeros), (), (), 0
        )
        assert alarms.list_tasks() == ()


def test_a_steady_high_error_alarms_only_once_the_fleet_has_gate_data():
    alarms, rows = TaskAlarms(), np.arange(300)
    inputs = np.random.default_rng(0).integers(256, size=(len(rows), 8, 8), dtype=np.uint8)
    for version, error_rates, expected in ((1, (None,), ()), (2, (0.1,), (0,))):
        alarms.accept_pointer(ModelPointer(version, "", error_rates=error_rates), 0, task_count=1)
        zeros, versions = np.zeros_like(rows), np.full_like(rows, version)
        examples = Examples(inputs, zeros, zeros, rows % 2 == 0, versions, zeros)
        alarms.observe_labels(examples, (), (), 0)
        assert alarms.list_tasks() == expected


def create_pointer(version, command_version, *error_rates):
    return ModelPointer(
        version, str(version), error_rates=error_rates, command_version=command_version
    )


def add_labels(alarms, task_index, version, error_rate, count=300):
    """Return whether any of the labels left an alarm. The wrong ones are evenly spaced."""
    has_alarmed = False
    for is_wrong in np.diff((np.arange(count + 1) * error_rate).astype(int)) > 0:
        values = ([0.0], task_index, 0, is_wrong, version, 0)
        alarms.observe_labels(Examples(*(np.array([value]) for value in values)), (), (), 0)
        has_alarmed |= task_index in alarms.list_tasks()
    return has_alarmed


@pytest.mark.parametrize(
    ("prompt_task_index", "is_trained", "expected"),
    [(0, True, True), (1, True, True), (0, False, False), (1, False, False)],
    ids=["other_task", "same_task", "other_task_after_a_publish", "same_task_after_a_publish"],
)
def test_late_labels_alarm_beside_prompt_ones(prompt_task_index, is_trained, expected):
    alarms = TaskAlarms()
    for version in (1, 2, 3):
        pointer = create_pointer(version, 0 if is_trained else version, 0.1, 0.1)
        alarms.accept_pointer(pointer, 0, task_count=2)
    assert not add_labels(alarms, prompt_task_index, 3, 0, count=1)
    assert add_labels(alarms, 1, 1, 0.7, count=30) == expected


@pytest.mark.parametrize(
    ("gate_error_rates", "error_rate", "expected"),
    [((0.46, 0.17), 0.17, False), ((0.17, 0.46), 0.5, True), ((0.46, None), 0.17, False)],
    ids=["easier", "harder", "omitted"],
)
def test_new_gate_data_neither_raises_nor_hides_an_alarm(gate_error_rates, error_rate, expected):
    alarms = TaskAlarms()
    for gate_error_rate, count in zip(gate_error_rates, (900, 150), strict=True):
        alarms.accept_pointer(ModelPointer(1, "", error_rates=(gate_error_rate,)), 0, task_count=1)
        assert not add_labels(alarms, 0, 1, 0.17, count)
    assert add_labels(alarms, 0, 1, error_rate) == expected


def test_late_labels_of_a_bad_model_raise_no_alarm_after_its_rollback():
    alarms = TaskAlarms()
    for version, error_rates in ((2, (0.9,)), (3, ()), (3, (0.1,))):
        alarms.accept_pointer(create_pointer(version, version, *error_rates), 0, 1)
        assert not add_labels(alarms, 0, 2, 0.9, count=30)
    assert add_labels(alarms, 0, 3, 0.9, count=30)


@pytest.mark.parametrize("gate_error_rate", [0.1, None])
def test_a_rollback_that_removes_a_task_ends_its_alarm(gate_error_rate):
    alarms = TaskAlarms()
    alarms.accept_pointer(create_pointer(2, 2, 0.1, gate_error_rate), 0, 2)
    assert [add_labels(alarms, 1, 2, error_rate) for error_rate in (0.1, 0.9)] == [False, True]
    alarms.accept_pointer(create_pointer(3, 3, 0.1), 0, 2)
    assert not add_labels(alarms, 1, 2, 1)


@pytest.mark.parametrize(
    ("gate_error_rate", "has_booted_on_bad_model"), [(0.1, False), (None, False), (0.1, True)]
)
@pytest.mark.parametrize("next_version", [6, 9], ids=["command", "later_round"])
def test_command_ends_an_alarm_that_the_gate_could_not_measure(
    gate_error_rate, has_booted_on_bad_model, next_version
):
    alarms = TaskAlarms()
    for version, error_rate in ((1, 0.1), (2, 0.9))[has_booted_on_bad_model:]:
        alarms.accept_pointer(create_pointer(version, version, gate_error_rate), 0, 1)
        add_labels(alarms, 0, version, error_rate)
    for version in (3, 5):  # rounds end no alarm, even if the box skips a version
        alarms.accept_pointer(create_pointer(version, 2, gate_error_rate), 0, 1)
        assert alarms.list_tasks() == (0,)
    alarms.accept_pointer(create_pointer(next_version, 6, gate_error_rate), 0, 1)
    assert alarms.list_tasks() == ()
    assert not add_labels(alarms, 0, 5, 0.9)
    assert add_labels(alarms, 0, next_version, 0.9, count=30)
    for command_version in (0, 6):  # a replica that runs 0.4.0 omits it
        alarms.accept_pointer(create_pointer(next_version, command_version, gate_error_rate), 0, 1)
        assert alarms.list_tasks() == (0,)


def test_corrective_canary_ends_the_alarm_of_its_box():
    planner = ModelPlanner((), None, VariantSelector(1))
    canary = VariantPointer(1, 3, "corrected", canary=True)
    for pointer in (create_pointer(2, 2, 0.1), ModelPointer(3, "2", None, (canary,), 1, (0.1,), 2)):
        planner.offer_pointer(pointer)
        planner.finish_fetch(planner.plan_fetch())
        planner.review_choice(0)
        assert add_labels(planner.selector.alarms, 0, 2, 0.9) == (pointer.version == 2)
