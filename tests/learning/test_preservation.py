"""A variant that one task's labels train keeps the answers of a request's other tasks."""

import numpy as np
import pytest

from mirabel.learning.model.examples import LabelledData
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.scheduling.costs import ComputeCosts
from tests.support import scales
from tests.support.alignment import Fleet, create_frames
from tests.support.scales import list_examples, measure_errors
from tests.support.selection import DAY, NIGHT, Box, create_offer


def create_transposed_frames(row_count, seed):
    """Two of the textures change places, and the tint stays."""
    data = create_frames(row_count, seed)
    return LabelledData(data.inputs.transpose(0, 2, 1, 3).copy(), data.labels)


@pytest.mark.parametrize("seed", range(2))
def test_labels_of_one_task_repair_it_and_keep_the_other_task(seed):
    fleet, data = Fleet(1), create_transposed_frames(1000, 99)
    alarm = TrainingFocus((20, 0), (0.0, 0.0), preserved_task_indices=(1,))
    on_variant = alarm._replace(drift_scores=(0, 0), variant_task_indices=(0,))
    for round_index, focus in enumerate([alarm, on_variant, on_variant]):
        base, learner = fleet.base, fleet.learners[0]
        learner.start_round(base.weights[max(base.weights)], base.version, max(base.weights))
        learner.set_focus(focus)
        examples = list_examples(create_transposed_frames(400, [seed, round_index]))
        learner.add_examples(examples.select_rows(examples.task_indices == 0), 1.0)
        while step := learner.plan_step(1.0):
            learner.run_step(step)
        fleet.close_round({"0": learner.build_update()})
    before, after = (measure_errors(fleet.model, x, data) for x in fleet.base.weights.values())
    assert before[0] > 0.4
    np.testing.assert_array_less(after, [0.05, before[1] + 0.01])


def test_counts_and_flags_are_kept_too():
    """Without the preservation, nine counts in ten become wrong."""
    model, weights = scales.anchor_version_1()
    data, test_data = scales.create_frames(1500, 2), scales.create_frames(1000, 3)
    for item in (data, test_data):
        item.labels[0][:] = (item.labels[0] + 1) % 3
    learner, examples = (
        LocalLearner(model, scales.SCALES_POLICY, ComputeCosts(), 0),
        list_examples(data),
    )
    learner.preserved_task_indices = frozenset((1, 2))
    learner.start_round(weights, 1)
    learner.add_examples(examples.select_rows(examples.task_indices == 0), 0.0)
    while step := learner.plan_step(0.0):
        learner.run_step(step)
    trained = model.replace_parameters(weights, learner.get_progress().parameters)
    before, after = (measure_errors(model, x, test_data) for x in (weights, trained))
    assert before[0] > 0.9
    np.testing.assert_array_less(after, [0.45, before[1] + 0.1, before[2] + 0.02])


@pytest.mark.parametrize(
    ("cameras", "brightness", "variant_tasks", "expected"),
    [
        pytest.param((ALL_TASKS_CAMERA,), DAY, (0,), (1,), id="labels_alone"),
        pytest.param((ALL_TASKS_CAMERA,), NIGHT, (0,), (), id="changed_frames"),
        pytest.param((0, 1), DAY, (0,), (), id="camera_for_each_task"),
        pytest.param((ALL_TASKS_CAMERA,), DAY, (0, 1), (), id="variant_for_both"),
    ],
)
def test_only_the_other_tasks_of_unchanged_frames_are_preserved(
    cameras, brightness, variant_tasks, expected
):
    box = Box(create_offer(1, task_indices=variant_tasks))
    box.cameras = cameras
    box.run(10, [0.1, 0.1])
    assert box.selector.get_focus().preserved_task_indices == ()
    assert box.run(40, [0.8, 0.1], brightness) == 1
    assert box.selector.get_focus().preserved_task_indices == expected
