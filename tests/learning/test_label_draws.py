"""An update uses up only labels that its steps drew, and with enough compute they draw all."""

import dataclasses

import msgspec
import numpy as np
import pytest

from mirabel.learning.model.model import load_model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.position_ranges import (
    find_in_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.learning.test_learner import MODEL, WEIGHTS, create_examples, create_learner, run_steps
from tests.support import scales
from tests.support.learning import create_data, serve_examples


def list_frames(steps):
    return {row.tobytes() for step in steps for row in step.batch.inputs}


@pytest.mark.parametrize("step_count_max", [30, 1000])
@pytest.mark.parametrize("weights", [(0.5, 0.5, 0.0), (0.99, 0.01, 0.0)])
@pytest.mark.parametrize("rejection_count", [0, 4])
def test_update_uses_up_exactly_the_labels_that_it_drew(rejection_count, weights, step_count_max):
    learner, parts = create_learner(example_count=0), [create_examples(200, x, x) for x in (0, 1)]
    learner.set_guidance(TaskGuidance(weights, (1.0, 1.0, 0.0)))
    for examples in parts:
        learner.add_examples(examples, 0.0)
    for _ in range(rejection_count):
        run_steps(learner)
        learner.start_round(WEIGHTS, 1, UsedLabels())
    drawn = list_frames(steps := run_steps(learner, count_max=step_count_max))
    is_drawn = np.array([row.tobytes() in drawn for item in parts for row in item.inputs])
    is_used = ~learner.get_progress().used_labels.find_unused(1 + np.arange(400))
    assert not (is_used & ~is_drawn).any()
    assert is_used.all() == (step_count_max == 1000)
    assert len(steps) <= 1.6 * 400 / 8


@pytest.mark.parametrize("kind_shares", [None, [0.8, 0.1, 0.1]])
def test_steps_on_scales_draw_every_frame_in_the_gates_class_mix(kind_shares):
    data = scales.create_frames(400, 2, kind_shares=kind_shares)
    learner = scales.create_learner(*scales.anchor_version_1(), data)
    steps = run_steps(learner, 0.0)
    assert list_frames(steps) == {row.tobytes() for row in data.inputs}
    assert learner.get_progress().record.example_counts == (400, 400, 400)
    for part in (steps[:20], steps[-20:]):
        kinds = np.concatenate([x.batch.labels[x.batch.task_indices == 0] for x in part])
        assert np.mean(kinds == 0) < 0.5


def test_outlying_frames_are_passed_as_dropped_and_not_as_counted():
    model = load_model(msgspec.structs.replace(MODEL.spec, input_datatype="FP32"))
    weights, data = model.initialize_weights(0), create_data(60, 0)
    data = dataclasses.replace(data, inputs=data.inputs / np.float32(255))
    examples = serve_examples(model, weights, data, 0)
    examples.inputs[[3, 59]] = -9999
    learner = LocalLearner(model, get_policy("dpp"), ComputeCosts(), seed=0)
    learner.start_round(weights, 1)
    learner.add_examples(examples, 0.0)
    run_steps(learner)
    record, used, *_ = learner.get_progress()
    assert (record.weight_counts, used) == ((58, 0, 0), UsedLabels(60, outlier_count=2))


def test_ranges_agree_with_sets():
    generator, positions = np.random.default_rng(0), np.arange(1, 40)

    def list_positions(ranges):
        return set(positions[find_in_ranges(ranges, positions)].tolist())

    for _ in range(200):
        items = [generator.integers(40, size=(generator.integers(5), 2)).tolist() for _ in range(2)]
        first, second = (merge_ranges(map(tuple, item)) for item in items)
        left, right = ({x for a, b in item for x in range(a + 1, b + 1)} for item in items)
        assert list_positions(first) == left
        assert list_positions(subtract_ranges(first, second)) == left - right
        assert list_positions(intersect_ranges(first, second)) == left & right
