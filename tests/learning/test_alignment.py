"""Learning a drift without labels, from a box's frames to the committed variant."""

import dataclasses

import numpy as np
import pytest
import safetensors.numpy

from mirabel.learning.exchange.updates import decode_update, inspect_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import scales
from mirabel.learning.model.backbone import CLASS_MOMENTS, INT8_RANGES
from mirabel.learning.model.base_weights import export_model, split_model
from mirabel.learning.model.model_files import decode_tensors
from mirabel.learning.training import alignment
from mirabel.learning.training.gradients import Batch
from mirabel.learning.training.scale_gradients import ScaleGradients, create_scaled_network
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.alignment import (
    ALARM,
    FOG,
    Fleet,
    anchor_version_1,
    create_frames,
    train_version_1,
)
from tests.support.scales import SCALES_POLICY, list_examples


def test_three_boxes_without_labels_found_a_public_variant():
    """The fog makes the stable model's answers all alike, as a crowd would."""
    fleet = Fleet(3)
    result = fleet.run_round()
    assert result.models.keys() == {1} and len(result.counted) == 3
    assert result.table.variants[0].private_box_ids is None
    assert fleet.measure_error(1) < 0.03 < 0.5 < fleet.measure_error(STABLE)


def test_two_boxes_without_labels_get_a_private_variant():
    assert Fleet(2).run_round().table.variants[0].private_box_ids == {"0", "1"}


def test_later_rounds_start_from_the_stable_model_and_do_not_accumulate():
    fleet, means = Fleet(3), []
    for _ in range(4):
        assert len(fleet.run_round().counted) == 3
        means.append(fleet.base.weights[1][scales.RUNNING_MEAN])
    assert np.linalg.norm(means[-1] - means[0]) < 0.15 * np.linalg.norm(means[0])


def test_box_that_boots_on_a_variant_aligns_as_its_founders_do():
    fleet = Fleet(3)
    fleet.run_round()
    fleet.learners[0] = VariantLearner(fleet.model, SCALES_POLICY, ComputeCosts(), 0)
    norm = inspect_update(fleet.model, fleet.train_box(0)).statistics_norm
    assert 0 < norm < 0.3 * np.linalg.norm(fleet.base.weights[1][scales.RUNNING_MEAN])


def create_unusable_frames(case):
    generator = np.random.default_rng(0)
    noise = generator.normal(0, 2, FOG.inputs[:64].shape)
    return {
        "crowd": create_frames(64, 3, is_crowd=True).inputs,
        "no_drift": create_frames(64, 3).inputs,
        "parked": (FOG.inputs[0] + noise).astype(np.uint8),
        "covered": (noise + np.array([90, 20, 20])).astype(np.uint8),
    }[case]


@pytest.mark.parametrize("case", ["crowd", "no_drift", "parked", "covered"])
def test_alarm_without_a_drift_to_learn_gives_no_update(case):
    assert Fleet(1).train_box(0, create_unusable_frames(case)) is None


@pytest.mark.parametrize(("gain", "expected"), [(0.0, 0.0), (0.03, 0.4), (0.08, 0.8), (0.3, 1.0)])
def test_estimate_is_shortened_if_it_raises_the_confidence_only_a_little(gain, expected):
    (model, weights), confidences = anchor_version_1(), np.full(32, 0.5)
    aligner, labels = alignment.Aligner(model), np.arange(32) % [[4], [2]]
    aligner.start_round(weights, True)
    aligner._answers = [alignment._Answers(labels, confidences + item) for item in (0, gain)]
    aligner._finish_batch(np.ones((2, 1)))
    assert (aligner.estimate.changes if aligner.estimate else 0.0) == pytest.approx(expected)


def test_boxes_undo_a_variant_whose_frames_no_longer_gain_from_alignment():
    fleet = Fleet(3)
    fleet.run_round()
    founded = fleet.base.weights[1][scales.RUNNING_MEAN]
    fleet.learners[0] = VariantLearner(fleet.model, SCALES_POLICY, ComputeCosts(), 0)
    updates = [fleet.train_box(0, create_frames(64, seed).inputs) for seed in (3, 4)]
    assert updates[0] is None
    expected = np.linalg.norm([founded, fleet.base.weights[1][scales.RUNNING_LOG_DEVIATION]])
    assert inspect_update(fleet.model, updates[1]).statistics_norm == pytest.approx(expected, 0.1)


def test_frames_are_not_learned_without_an_input_drift():
    assert Fleet(1).train_box(0, focus=ALARM._replace(drifted_cameras=())) is None


def test_new_onset_discards_the_alignment():
    fleet = Fleet(1)
    assert fleet.train_box(0) is not None
    fleet.learners[0].set_focus(ALARM._replace(drifted_cameras=((0, 0.5),)))
    assert fleet.learners[0].plan_step(1.0) is None
    assert fleet.learners[0].build_update() is None


def test_few_labels_wait_for_the_variant_that_alignment_founds():
    fleet = Fleet(3)
    record, _ = decode_update(fleet.model, fleet.train_box(0, label_count=1))
    assert (record.example_counts, record.unlabelled_count) == ((0, 0), 64)
    fleet.run_round()
    record, _ = decode_update(fleet.model, fleet.train_box(0))
    assert (record.example_counts, record.unlabelled_count, record.is_pooled) == ((1, 1), 0, True)


@pytest.mark.parametrize("is_wrong", [False, True])
def test_few_labels_replace_the_statistics_only_if_the_answers_were_wrong(is_wrong):
    """After a false alarm, the statistics of a dozen frames would harm a clean camera."""
    fleet, examples = Fleet(1), list_examples(create_frames(12, 3))
    (learner,) = fleet.learners
    learner.start_round(fleet.base.weights[STABLE], 1, STABLE)
    learner.set_focus(ALARM)
    learner.add_examples(dataclasses.replace(examples, is_wrong=examples.is_wrong & is_wrong), 1.0)
    learner.start_round(fleet.base.weights[STABLE], 1, STABLE)
    while step := learner.plan_step(1.0):
        learner.run_step(step)
    assert (inspect_update(fleet.model, learner.build_update()).statistics_norm > 0) == is_wrong


@pytest.mark.parametrize(("label_count", "is_aligned"), [(20, True), (400, False)])
def test_alignment_replaces_the_steps_on_few_labels_that_preceded_it(label_count, is_aligned):
    fleet = Fleet(1)
    fleet.train_box(0, FOG.inputs[:0])
    learner, examples = fleet.learners[0], list_examples(create_frames(label_count, 1, True))
    examples.is_wrong[:] = True
    learner.add_examples(examples, 1.0)
    learner.run_step(learner.plan_step(1.0))
    assert inspect_update(fleet.model, learner.build_update()).statistics_norm
    learner.add_frames(FOG.inputs[:64])
    while step := learner.plan_step(1.0):
        learner.run_step(step)
    record = inspect_update(fleet.model, learner.build_update()).record
    assert (record.unlabelled_count > 0, any(record.example_counts)) == (is_aligned, not is_aligned)


def test_many_labels_overrule_alignment_on_every_box():
    fleet = Fleet(4)
    fleet.run_round()
    contribution = fleet.run_round([100, 100, 100, 0]).counted["3"]
    assert (contribution.weight, contribution.note) == (0, "overruled_by_labels")
    assert fleet.measure_error(1) < 0.05
    assert fleet.train_box(3) is None  # its alignment would undo their statistics


@pytest.mark.parametrize("label_count", [2, 30])
def test_labelled_step_of_one_box_is_not_hidden_by_boxes_without_labels(label_count):
    fleet = Fleet(4)
    fleet.run_round()
    result = fleet.run_round([label_count, 0, 0, 0], has_wrong_labels=True)
    assert result.rejected == {"0": "too_few_contributors"} and len(result.counted) == 3
    assert not fleet.base.weights[1][scales.GAIN].any()


def test_frozen_pass_computes_the_served_model_and_its_gradient():
    model, anchored = anchor_version_1()
    generator, weights = np.random.default_rng(0), dict(anchored)
    for name in scales.PARAMETER_NAMES:
        weights[name] = generator.normal(0, 0.2, weights[name].shape).astype(np.float32)
    inputs, labels = FOG.inputs[:8].astype(np.float32), FOG.labels[0][:8]  # not in bfloat16
    tasks = np.zeros(8, np.intp)
    merged = scales.merge_statistics(*(weights[name] for name in scales.PARAMETER_NAMES))
    features = create_scaled_network(model, weights).run_frozen(inputs, *merged).features
    np.testing.assert_allclose(features, model.compute_features(weights, inputs), atol=1e-3)

    def compute_loss(gain):
        probabilities = model.predict({**weights, scales.GAIN: gain}, inputs, tasks).probabilities
        return -np.log(probabilities[np.arange(8), labels]).mean()

    gradients, _ = ScaleGradients(model, weights).compute_gradients(
        Batch(inputs, tasks, labels), is_frozen=True
    )
    norm = np.linalg.norm(gradients[scales.GAIN])
    step = 1e-3 * gradients[scales.GAIN] / norm
    losses = [compute_loss(weights[scales.GAIN] + sign * step) for sign in (1, -1)]
    assert (losses[0] - losses[1]) / 2e-3 == pytest.approx(norm, rel=0.03)


def test_class_moments_are_stored_where_release_0_4_0_ignores_them():
    model, weights = anchor_version_1()
    files = split_model(model, weights)
    names = safetensors.numpy.load(files.base_content).keys()
    assert names - model.tensor_types.keys() == {INT8_RANGES}
    assert np.array_equal(files.decode_weights(model)[CLASS_MOMENTS], weights[CLASS_MOMENTS])
    exported = export_model(files.content, lambda _: files.base_content)
    assert CLASS_MOMENTS not in decode_tensors(exported)


def test_operator_is_told_if_the_gate_is_too_small_for_alignment():
    _, weights, note = anchor_model(
        *train_version_1(), create_frames(32, 1), SCALES_POLICY.training
    )
    assert CLASS_MOMENTS not in weights
    assert "since learning without them needs 64 rows of gate data, and there are 32" in note


@pytest.mark.parametrize(
    ("gain", "earlier_gains", "expected"),
    [
        (-0.02, (), False),
        (0.02, (), True),
        (-0.02, (0.05, 0.03), True),
        (0.02, (-0.05, -0.03), False),
        (-0.1, (0.08, 0.08), False),
    ],
)
def test_earlier_batches_choose_the_class_mix_only_in_a_near_tie(gain, earlier_gains, expected):
    noise = np.resize([0.15, -0.15], alignment.BATCH_SIZE)
    assert alignment.prefers_gate_mix(gain + noise, [x + noise for x in earlier_gains]) == expected
