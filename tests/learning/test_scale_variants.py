"""Variants of a model that trains scales."""

import math

import numpy as np
import pytest

from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.aggregation.merging import sum_offsets
from mirabel.learning.exchange.updates import inspect_update, replace_record
from mirabel.learning.model.scales import RUNNING_MEAN, STATISTIC_LIMITS
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.scales import SCALES_POLICY, anchor_version_1, create_frames, list_examples


def train_update(model, weights, seed):
    """The first task's camera is dark and alarms. The other tasks have a clean one."""
    learner = VariantLearner(model, SCALES_POLICY, ComputeCosts(), seed)
    learner.start_round(weights, 1, 0)
    learner.set_focus(TrainingFocus((20, 0, 0), (0.0, -math.inf, -math.inf), (1, 2)))
    for is_dark in (True, False):
        examples = list_examples(create_frames(100, seed, is_dark))
        learner.add_examples(examples.select_rows((examples.task_indices == 0) == is_dark), 1.0)
    for _ in range(4):
        learner.run_step(learner.plan_step(2.0))
    return learner.build_update()


def test_a_variant_learns_only_the_drifted_camera_and_needs_no_pass_over_the_gate(monkeypatch):
    model, weights = anchor_version_1()
    payloads = {str(seed): train_update(model, weights, seed) for seed in range(3)}
    summaries = {box_id: inspect_update(model, item) for box_id, item in payloads.items()}
    record = summaries["0"].record
    assert record.weight_counts == (100, 0, 0)
    assert 0 < sum(record.example_counts) <= 62  # at least 38 wait for the remaining epochs
    later = replace_record(payloads["0"], variant=1, drift_scores=())
    assert inspect_update(model, later).sketch == b""  # so that noise cannot split the variant
    closer = RoundCloser(model, SCALES_POLICY, create_frames(100, 9))
    base = BaseVersion(1, closer.create_table(weights), {0: weights})
    monkeypatch.setattr(model, "prepare", lambda *_: pytest.fail("the gate's data was run"))
    plan = closer.plan_round(base, summaries)
    totals = {
        number: sum_updates(model, [(payloads[key], c) for key, c in terms.items()])
        for number, terms in plan.list_sums().items()
    }
    [variant] = closer.finish_round(base, plan, totals).table.variants
    assert (variant.task_indices, variant.private_box_ids) == ((0,), None)


def test_an_alarm_drops_the_frames_that_the_clean_cameras_had_stored():
    model, weights = anchor_version_1()
    learner = VariantLearner(model, SCALES_POLICY, ComputeCosts(), 0)
    learner.start_round(weights, 1, 0)
    examples = list_examples(create_frames(100, 0))
    learner.add_examples(examples.select_rows(examples.task_indices > 0), 1.0)
    learner.set_focus(TrainingFocus((20, 0, 0), (0.0, -math.inf, -math.inf), (1, 2)))
    assert learner.plan_step(2.0) is None


def test_merged_scales_omit_a_part_that_no_update_changes():
    model, weights = anchor_version_1()
    private = model.replace_parameters(weights, model.flatten_parameters(weights) + 1)
    aligned = np.zeros(model.parameter_count, np.float32)
    aligned[model.parameter_slices[RUNNING_MEAN]] = 1
    offset = model.view_parameters(sum_offsets(model, weights, [(private, 0.5)], [aligned]))
    assert {name for name, values in offset.items() if values.any()} == {*STATISTIC_LIMITS}
