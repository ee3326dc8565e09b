"""Whole rounds: learners, the codec, aggregation, variants and the gate together."""

from dataclasses import replace

import numpy as np
import pytest

from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser
from mirabel.learning.exchange.updates import decode_update, encode_update, scale_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import (
    advance_version,
    close_round,
    create_data,
    create_pointer,
    load_small_model,
    serve_examples,
    train_small_model,
)

MODEL = load_small_model()


class Fleet:
    def __init__(self, box_count, overrides=None, label_noise=0.0):
        policy, weights = get_policy("dpp", overrides), train_small_model()
        self._closer = RoundCloser(MODEL, policy, create_data(300, 1))
        self._learners = [
            VariantLearner(MODEL, policy, ComputeCosts(), i) for i in range(box_count)
        ]
        self._selectors = [VariantSelector(MODEL.task_count) for _ in range(box_count)]
        self._now_s = 0.0
        self._label_noise, self._random = label_noise, np.random.default_rng(0)
        self._served = [(0, 1)] * box_count  # each box's variant and version
        self.base = BaseVersion(1, self._closer.create_table(weights), {0: weights})

    def run_round(self, distributions, mislabelling_index=None, alter_update=None):
        """`distributions` has each box's distribution for task 0. `alter_update` is for box 0."""
        payloads = {}
        for index, distribution in enumerate(distributions):
            label_offset = int(index == mislabelling_index)
            if payload := self._train_box(index, distribution, label_offset):
                payloads[f"box-{index}"] = payload
        if alter_update and "box-0" in payloads:
            payloads["box-0"] = alter_update(payloads["box-0"])
        self._now_s += 120
        self.result = close_round(self._closer, self.base, payloads)
        self.base = advance_version(self.base, self.result)

    def get_variant(self, index):
        offer = create_pointer(self.base.table, self.base.version, f"box-{index}")
        return offer.resolve_variant(*self._served[index])

    def measure_error(self, index, distribution, task_index=0):
        weights, data = (
            self.base.weights[self.get_variant(index)],
            create_data(500, 2, distribution),
        )
        return serve_examples(MODEL, weights, data, task_index).is_wrong.mean()

    def _train_box(self, index, distribution, label_offset):
        learner, (version, table, weights, *_) = self._learners[index], self.base
        offer, variant = create_pointer(table, version, f"box-{index}"), self.get_variant(index)
        selector = self._selectors[index]
        selector.start_model(offer, variant, self._now_s)
        learner.start_round(weights[variant], version, variant)
        for now_s in self._now_s + np.arange(0, 120, 12):
            for task, class_count in enumerate(MODEL.class_counts):
                data = create_data(12, [int(now_s), index, task], distribution * (task == 0))
                offsets = label_offset + (self._random.random(len(data)) < self._label_noise)
                labels = tuple((column + offsets) % class_count for column in data.labels)
                data = replace(data, labels=labels)
                examples = serve_examples(MODEL, weights[variant], data, task, version, variant)
                selector.observe_labels(examples, now_s)
                selector.review_choice(now_s)
                learner.set_focus(selector.get_focus())
                learner.add_examples(examples, now_s)
            if trial := selector.trial:
                step = learner.plan_trial(trial, {key: weights[key] for key in trial.variants})
                selector.record_trial(learner.run_step(step), now_s)
            if selector.requested_variant is not None:
                variant = selector.requested_variant
                selector.start_model(offer, variant, now_s)
                learner.start_round(weights[variant], version, variant)
                learner.set_focus(selector.get_focus())
            for _ in range(12):
                if step := learner.plan_step(now_s):
                    learner.run_step(step)
        self._served[index] = (variant, version)
        return learner.build_update()


@pytest.mark.parametrize("has_variants", [True, False])
def test_rounds_restore_accuracy_after_a_drift(has_variants):
    fleet = Fleet(6, {"variants.enabled": has_variants})
    assert fleet.measure_error(0, 1) > 0.5
    for _ in range(3):
        fleet.run_round([1, 1, 1, 0, 0, 0])
    assert fleet.measure_error(0, 1) < 0.15
    assert len(fleet.base.table.variants) == has_variants


def test_boxes_follow_their_drifts_from_variant_to_variant_and_back():
    fleet = Fleet(10)
    for _ in range(3):
        fleet.run_round([1] * 4 + [2] * 4 + [0, 0])
    first, second = fleet.get_variant(0), fleet.get_variant(4)
    assert {first, second} == {1, 2}
    assert list(map(fleet.get_variant, range(10))) == [first] * 4 + [second] * 4 + [0, 0]
    assert max(fleet.measure_error(0, 1), fleet.measure_error(4, 2)) < 0.15
    assert fleet.measure_error(9, 0) < 0.03
    for _ in range(2):
        fleet.run_round([0] + [1] * 3 + [2] * 4 + [2, 0])
    assert [fleet.get_variant(index) for index in (0, 8)] == [0, second]


def test_a_mislabelling_box_is_isolated_and_named():
    fleet = Fleet(8)
    initial_errors = [fleet.measure_error(1, 0, task) for task in range(3)]
    for _ in range(3):
        fleet.run_round([0] * 8, mislabelling_index=0)
        assert fleet.result.counted["box-0"].note == "isolated"
        errors = [fleet.measure_error(1, 0, task) for task in range(3)]
        assert np.subtract(errors, initial_errors).max() <= 0.01


def favour_first_class(payload):
    step = np.zeros(MODEL.parameter_count, np.float32)
    MODEL.view_parameters(step)["heads.weight"][:, 0] = 1
    return encode_update(MODEL, decode_update(MODEL, payload)[0], step)


@pytest.mark.parametrize(
    "alter_update",
    [favour_first_class, lambda payload: scale_update(MODEL, payload, -10)],
    ids=["biased", "reversed"],
)
@pytest.mark.parametrize("box_count", [3, 4])
@pytest.mark.parametrize("first_round", [0, 2])
def test_one_box_cannot_lower_the_accuracy_of_its_shared_variant(
    alter_update, box_count, first_round
):
    fleet, errors = Fleet(box_count, label_noise=0.05), []  # with no wrong answer, it sends zeros
    for index in range(10):
        fleet.run_round(
            [1] * box_count, alter_update=alter_update if index >= first_round else None
        )
        errors.append(max(fleet.measure_error(box_index, 1) for box_index in range(1, box_count)))
    assert max(errors[1:]) < 0.15
    assert sum(error > errors[1] + 0.05 for error in errors[2:]) <= 3
    assert errors[-1] < errors[1] + 0.05
    assert {fleet.get_variant(index) for index in range(1, box_count)} == {1}


def test_boxes_that_meet_a_drift_one_by_one_merge_and_keep_what_they_learned(monkeypatch):
    # These boxes send no frames, and the small model's first updates have cosines of about 0.15.
    monkeypatch.setattr("mirabel.learning.variants.grouping._FOUNDER_COSINE_MIN", 0.08)
    fleet, errors = Fleet(6, label_noise=0.05), []
    for distributions in ([1, 1, 0], [1, 1, 0], *[[1, 1, 1]] * 3):
        fleet.run_round([*distributions, 0, 0, 0])
        errors.append(fleet.measure_error(0, 1))
    assert max(errors[1:]) < 0.15
    (variant,) = {fleet.get_variant(index) for index in range(3)}
    assert variant in create_pointer(fleet.base.table, fleet.base.version, "other").models
