"""Labels that lack classes do not teach a shared model to forget them."""

import msgspec
import numpy as np
import pytest

from mirabel.learning.aggregation.closing import RoundCloser
from mirabel.learning.exchange.updates import decode_update, replace_record
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.class_mix import decode_shares, encode_class_mix, measure_shares
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.class_prior import ClassPrior
from mirabel.learning.training.learner import LocalLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.learning import test_closing
from tests.support import detection, learning
from tests.support.alignment import ALARM, FOG, Fleet, create_frames
from tests.support.scales import list_examples, measure_errors

POLICY = get_policy("dpp")
TASKS_AND_LABELS = {
    "classification": (TaskSpec("task", 4), [0, 1, 2, 3]),
    "count": (TaskSpec("task", kind="count"), [0, 1, 3, 9]),
    "multi_label": (TaskSpec("task", 2, kind="multi_label"), [0, 1, 2, 3]),
    "detection": (
        detection.OBJECTS,
        [0, 0, *(detection.create_label((2, 2, 12, 12, index, 1)) for index in (0, 1))],
    ),
}


def compute_errors(kind, label_indices):
    """Return the errors of random outputs with the prior, and without it."""
    task, values = TASKS_AND_LABELS[kind]
    spec = detection.SPEC if kind == "detection" else learning.SMALL_SPEC
    model = load_model(msgspec.structs.replace(spec, tasks=(task,)))
    values, task_indices = np.array(values, model.label_dtype), np.zeros_like(label_indices)
    shape = (len(task_indices), *spec.input_shape)
    inputs = np.random.default_rng(0).integers(256, size=shape, dtype=np.uint8)
    weights = {**model.initialize_weights(0)}
    weights["heads.bias"] += 2
    outputs = model.predict(weights, inputs, task_indices).probabilities
    prior = ClassPrior(model)
    prior.set_reference(encode_class_mix([task], [values]))
    prior.count_labels(task_indices)
    arguments = (outputs, values[label_indices], task_indices)
    function = model.compute_interval_errors
    return prior.compute_errors(function, *arguments), function(*arguments)


@pytest.mark.parametrize("kind", TASKS_AND_LABELS)
def test_labels_of_one_class_give_no_gradient(kind):
    actual, plain = compute_errors(kind, np.zeros(16, int))
    assert plain.any() and not actual.any()


@pytest.mark.parametrize("kind", TASKS_AND_LABELS)
def test_labels_in_the_mix_of_the_gate_keep_their_gradient(kind):
    actual, plain = compute_errors(kind, np.arange(16) % 4)
    np.testing.assert_allclose(actual, plain, atol=1e-4)


def test_classes_without_a_label_get_no_gradient_and_the_others_do():
    actual, _ = compute_errors("classification", np.arange(32) % 2)
    assert actual[:, :2].all() and not actual[:, 2:].any()


def test_first_label_of_a_masked_class_ends_the_mask():
    model, task_indices = learning.load_small_model(), np.zeros(8, int)
    prior, outputs = ClassPrior(model), np.full((8, 4), 0.25, np.float32)
    prior.set_reference(encode_class_mix(model.spec.tasks[:1], [np.arange(4)]))
    prior.count_labels(np.zeros(200, int))
    for labels in [0 * task_indices] * 20 + [np.arange(8) // 7]:
        errors = prior.compute_errors(model.compute_errors, outputs, labels, task_indices)
        assert errors.any() == labels.any()
    assert errors[-1, 1] < -0.9


@pytest.mark.parametrize("class_count", [3, 200])
def test_encoded_mix_has_a_bounded_size_and_keeps_the_shares(class_count):
    task, labels = TaskSpec("task", class_count), np.arange(2 * class_count) % class_count
    (content,) = encode_class_mix([task], [labels])
    assert len(content) <= 64
    np.testing.assert_allclose(decode_shares(task, content), measure_shares(task, labels), 0.01)


def measure_skewed_round(share, gate_data):
    """Return the error before and after a round in which `share` of the labels are of class 0."""
    model, weights = learning.load_small_model(), learning.train_small_model()
    table = RoundCloser(model, POLICY, gate_data).create_table(weights)
    generator = np.random.default_rng(0)
    data, test_data = learning.create_data(2400, 2), learning.create_data(2000, 3)
    for inputs in (data.inputs, test_data.inputs):  # the drift leaves some answers wrong
        inputs[:] = (0.3 * inputs + generator.normal(90, 12, inputs.shape)).clip(0, 255)
    is_seen = (data.labels[0] == 0) | (generator.random(len(data)) < (1 / share - 1) / 3)
    delta = np.zeros(model.parameter_count, np.float32)
    for seed, rows in enumerate(np.array_split(np.flatnonzero(is_seen), 3)):
        learner = LocalLearner(model, POLICY, ComputeCosts(), seed)
        learner.set_class_mix(learning.create_pointer(table, 1, "box").class_mix)
        learner.start_round(weights, 1)
        learner.add_examples(
            learning.serve_examples(model, weights, data.select_rows(rows), 0), 0.0
        )
        while step := learner.plan_step(0.0):
            learner.run_step(step)
        delta += decode_update(model, learner.build_update())[1] / 3
    trained = model.replace_parameters(weights, model.flatten_parameters(weights) + delta)
    return [measure_errors(model, item, test_data)[0] for item in (weights, trained)]


@pytest.mark.parametrize("has_gate_data", [True, False])
@pytest.mark.parametrize("share", [1.0, 0.97, 0.9, 0.7])
def test_model_that_trains_whole_keeps_the_classes_that_a_box_rarely_sees(share, has_gate_data):
    before, after = measure_skewed_round(
        share, learning.create_data(300, 1) if has_gate_data else None
    )
    assert after <= before + 0.005


def start_prior(task, gate_labels=None):
    model = load_model(msgspec.structs.replace(learning.SMALL_SPEC, tasks=(task,)))
    prior = ClassPrior(model)
    prior.start_round(model.initialize_weights(0))
    if gate_labels is not None:
        prior.set_reference(encode_class_mix([task], [gate_labels]))
    prior.count_labels(np.zeros(200, int))
    return model, prior


@pytest.mark.parametrize("kind", ["classification", "count", "multi_label"])
def test_labels_of_one_class_give_no_gradient_with_no_gate_data(kind):
    model, prior = start_prior(TASKS_AND_LABELS[kind][0])
    outputs, zeros = np.full((16, model.class_count_max), 0.25, np.float32), np.zeros(16, int)
    assert not prior.compute_errors(model.compute_errors, outputs, zeros, zeros).any()
    assert prior.compute_errors(model.compute_errors, outputs, np.arange(16) % 2, zeros).any()


@pytest.mark.parametrize("model_share", [0.5, 0.9])
def test_model_with_no_gate_data_keeps_its_own_class_mix(model_share):
    model, prior = start_prior(TaskSpec("task", 2))
    outputs = np.tile(np.float32([model_share, 1 - model_share]), (20, 1))
    for _ in range(6):
        labels = (np.arange(20) < 2).astype(int)
        errors = prior.compute_errors(model.compute_errors, outputs, labels, 0 * labels)
        assert abs(errors.mean(axis=0)).max() < 0.05


@pytest.mark.parametrize(("probability", "is_shortened"), [(0.95, True), (0.5, False)])
def test_update_of_few_classes_is_shortened_only_if_the_model_is_mostly_right(
    probability, is_shortened
):
    model, prior = start_prior(TaskSpec("task", 4), np.arange(4))
    labels = np.arange(32) % 2
    outputs = np.float32(
        [[probability, 1 - probability, 0, 0], [1 - probability, probability, 0, 0]]
    )
    prior.compute_errors(model.compute_errors, outputs[labels], labels, 0 * labels)
    assert prior.update_fraction < 0.5 if is_shortened else prior.update_fraction == 1


def test_variant_that_trains_whole_takes_a_part_of_the_step_of_three_labels():
    norms = []
    for count in (1, 50):
        payloads = {
            key: replace_record(item, example_counts=(0, count, 0), variant_task_indices=(0, 1, 2))
            for key, item in test_closing.create_updates("box", 3, variant=1).items()
        }
        base, model = test_closing.create_base({}), test_closing.MODEL
        result = learning.close_round(test_closing.CLOSER, base, payloads)
        after = model.flatten_parameters(learning.advance_version(base, result).weights[1])
        norms.append(np.linalg.norm(after - model.flatten_parameters(base.weights[1])))
    assert norms[0] / norms[1] == pytest.approx(3 / 16, rel=0.05)


@pytest.mark.parametrize("label_count", [20, 400])
def test_variant_of_scales_keeps_the_classes_that_its_labels_lack(label_count):
    fleet = Fleet(3)
    fleet.run_round()
    for version in (2, 3):
        for index, learner in enumerate(fleet.learners):
            learner.start_round(fleet.base.weights[1], fleet.base.version, 1)
            learner.set_focus(ALARM._replace(drift_scores=(0, 0)))
            data = create_frames(label_count, [version, index], has_fog=True, is_crowd=True)
            learner.add_examples(list_examples(data), 1.0)
            for _ in range(20):
                if step := learner.plan_step(1.0):
                    learner.run_step(step)
        updates = {str(i): learner.build_update() for i, learner in enumerate(fleet.learners)}
        assert not any(decode_update(fleet.model, item)[1].any() for item in updates.values())
        assert len(fleet.close_round(updates).counted) == 3
    assert fleet.measure_error(1) < 0.03


@pytest.mark.parametrize(
    ("class_count", "frame_count", "error_max"), [(3, 260, 0.1), (2, 100, 0.2)]
)
def test_labels_that_lack_classes_learn_a_drift_in_one_round(class_count, frame_count, error_max):
    fleet, updates = Fleet(3), {}
    for index, learner in enumerate(fleet.learners):
        data = create_frames(frame_count, index, has_fog=True)
        learner.start_round(fleet.base.weights[STABLE], fleet.base.version, STABLE)
        learner.set_focus(ALARM._replace(drifted_cameras=()))
        learner.add_examples(list_examples(data.select_rows(data.labels[0] < class_count)), 1.0)
        while step := learner.plan_step(1.0):
            learner.run_step(step)
        updates[str(index)] = learner.build_update()
    fleet.close_round(updates)
    stable, variant = fleet.base.weights.values()
    seen, unseen = (FOG.select_rows((FOG.labels[0] < class_count) == x) for x in (True, False))
    assert measure_errors(fleet.model, variant, seen).max() < error_max
    before, after = (measure_errors(fleet.model, item, unseen) for item in (stable, variant))
    assert (after <= before).all()
