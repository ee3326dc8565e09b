"""The first round of a drift, in which a surging box has the compute for only a few steps."""

from dataclasses import replace

import numpy as np
import pytest

from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import decode_update, inspect_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import create_data, load_small_model, serve_examples

MODEL = load_small_model()
WEIGHTS = MODEL.initialize_weights(0)
POLICY = get_policy("dpp")


def train_first_round(earlier_count, drifted_count, step_count, seed=0, score=20):
    """Task 0 has right answers from before task 1 drifts."""
    learner = VariantLearner(MODEL, POLICY, ComputeCosts(), seed)
    learner.start_round(WEIGHTS, 1, 0)
    earlier = serve_examples(MODEL, WEIGHTS, create_data(earlier_count, seed), 0)
    learner.add_examples(replace(earlier, is_wrong=np.zeros(len(earlier), bool)), 0.0)
    learner.set_focus(TrainingFocus((0, score, 0), (-np.inf, 1.0, -np.inf)))
    drifted = serve_examples(MODEL, WEIGHTS, create_data(drifted_count, seed, distribution=1), 1)
    learner.add_examples(replace(drifted, is_wrong=np.ones(drifted_count, bool)), 2.0)
    for _ in range(step_count):
        learner.run_step(learner.plan_step(3.0))
    return learner


def plan_first_round(learners):
    summaries = {str(i): inspect_update(MODEL, x.build_update()) for i, x in enumerate(learners)}
    closer = RoundCloser(MODEL, POLICY, None)
    return closer.plan_round(BaseVersion(1, closer.create_table(WEIGHTS), {0: WEIGHTS}), summaries)


@pytest.mark.parametrize("seed", range(8))
def test_update_has_the_weight_of_labels_that_stay_unused_for_the_remaining_epochs(seed):
    earlier_count, drifted_count, step_count = np.random.default_rng(seed).integers(1, [20, 60, 6])
    learner = train_first_round(earlier_count, drifted_count, step_count, seed)
    record, used, *_ = learner.get_progress()
    assert record.weight_counts == (earlier_count, drifted_count, 0)
    unused_count = used.find_unused(learner.unused_positions).sum()
    assert 0 < unused_count == earlier_count + drifted_count - sum(record.example_counts)


def test_founders_with_equal_steps_have_equal_weights():
    plan = plan_first_round([train_first_round(4, count, 3) for count in (24, 30, 36, 60)])
    assert [item.variant for item in plan.counted.values()] == [1] * 4
    assert [item.weight for item in plan.counted.values()] == pytest.approx([0.25] * 4)


def test_founders_that_use_up_few_of_their_drawn_labels_take_a_whole_step():
    plan = plan_first_round([train_first_round(4, 30, 3) for _ in range(3)])
    assert plan.targets[1].step_fraction == 1


@pytest.mark.parametrize(("step_count", "factor"), [(2, 2), (4, 2), (6, 8 / 6), (8, 1), (20, 1)])
def test_few_steps_are_lengthened_only_if_the_drift_is_certain(step_count, factor):
    learners = [train_first_round(4, 30, step_count, score=score) for score in (20, 8)]
    certain, alarmed = (np.linalg.norm(decode_update(MODEL, x.build_update())[1]) for x in learners)
    assert certain / alarmed == pytest.approx(factor, rel=0.02)
