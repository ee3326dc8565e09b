"""A detection task's wrong answers, head, model file, training and gate."""

import msgspec
import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.aggregation.head_privacy import freeze_columns, list_exposed_columns
from mirabel.learning.exchange.updates import (
    TrainingRecord,
    decode_update,
    encode_update,
    inspect_update,
)
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.precision import choose_precision
from mirabel.learning.model.detections import decode_boxes, is_wrong_detection
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.quality import assess_model
from mirabel.learning.model.spec import FeatureMap, ModelSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.gradients import expand_gradient
from tests.support.detection import OBJECTS, SPEC, Network, create_frames, create_label, fit_model
from tests.support.scales import create_learner, measure_errors, run_steps

A, B, C = (0, 0, 8, 8, 0, 1), (10, 0, 18, 8, 0, 1), (20, 0, 28, 8, 1, 1)
CROWD = (0, 0, 20, 20, 0, 0)


@pytest.mark.parametrize(
    ("answer", "label", "expected"),
    [
        ([], [], False),
        ([A], [A], False),
        ([(2, 0, 10, 8, 0, 0.6)], [A], False),  # an overlap of 0.6
        ([(3, 0, 11, 8, 0, 1)], [A], True),  # of 0.45
        ([(*A[:4], 1, 1)], [A], True),
        ([(*A[:5], 0.4)], [A], True),
        ([(*A[:5], 0.4)], [], False),
        ([A], [], True),
        ([A, A], [A], True),
        ([A], [A, B], True),
        ([A, B], [A, B, C], False),
        ([A, B, (*C[:4], 0, 1)], [A, B, C], True),
        ([A, B], [CROWD], False),
        ([], [CROWD], False),
        ([(*A[:4], 1, 1)], [CROWD], True),
    ],
)
def test_answer_is_wrong_unless_its_matches_outnumber_its_errors(answer, label, expected):
    assert is_wrong_detection(create_label(*answer), create_label(*label)) == expected


def create_backbone_with_early_map(spec):
    return TorchBackbone(Network, spec, feature_map="early")


def test_feature_map_is_the_deepest_fine_one_unless_the_backbone_names_another():
    assert load_model(SPEC).spec.feature_map == FeatureMap("middle", (6, 8, 32))
    spec = msgspec.structs.replace(SPEC, factory=f"{__name__}:create_backbone_with_early_map")
    assert load_model(spec).spec.feature_map == FeatureMap("early", (6, 8, 16))
    with pytest.raises(InputError, match="a detection task needs a TorchBackbone"):
        load_model(ModelSpec((OBJECTS,)))


def test_fitted_head_finds_each_object_once_in_float32_and_int8():
    (model, weights), data = fit_model(), create_frames(200, 1)
    for precision in ("fp32", "int8"):
        prepared = model.prepare(choose_precision(model, weights, data, precision).weights, 1)
        assessment = assess_model(prepared, data)
        assert (prepared.runtime, prepared.precision) == ("onnxruntime", precision)
        assert assessment.accuracies["objects"] > 0.9
        assert assessment.defects == []


def test_appended_feature_map_leaves_the_other_tasks_unchanged():
    (model, weights), inputs = fit_model(), create_frames(4, 1).inputs
    plain = model.replace_tasks(SPEC.tasks[:1])
    np.testing.assert_array_equal(
        model.compute_features(weights, inputs)[:, :16], plain.compute_features(weights, inputs)
    )


def test_head_gradients_are_those_of_the_outputs():
    """The errors are a gradient by logit, so their product with the logits has the same one."""
    model, generator = load_model(SPEC), np.random.default_rng(0)
    weights, head = model.initialize_weights(0), model.detectors[1]
    features = generator.standard_normal((2, model.backbone.feature_count)).astype(np.float32)
    tasks, rows = np.array([1, 1, 1]), np.array([1, 0, 1])
    errors = generator.standard_normal((3, head.output_count)).astype(np.float32)

    def compute_product(weights, features):
        outputs = model.classify_features(weights, features[rows], tasks).astype(np.float64)
        cells = outputs.reshape(3, -1, 6)
        cells[..., :2] = np.log(cells[..., :2] / (1 - cells[..., :2]))
        return (outputs * errors).sum()

    upstream, gradients = model.compute_head_gradients(weights, features, errors, tasks, rows)
    for name, gradient in (gradients | {"": upstream}).items():
        gradient = expand_gradient(gradient)
        step = 0.003 * gradient / np.linalg.norm(gradient)
        moved = (
            (weights | {name: weights[name] + step}, features)
            if name
            else (weights, features + step)
        )
        change = compute_product(*moved) - compute_product(weights, features)
        assert change == pytest.approx((gradient * step).sum(), rel=0.05), name


def test_crowd_is_neither_an_object_nor_background():
    head = load_model(SPEC).detectors[1]
    outputs = np.full((1, head.output_count), 0.5, np.float32)
    errors = head.compute_errors(outputs, [create_label((0, 0, 16, 24, 0, 0))]).reshape(6, 8, 6)
    assert not errors[:, :4, 0].any()
    assert (errors[:, 4:, 0] > 0).all()
    assert (errors[..., 1] > 0).all()


@pytest.mark.parametrize(
    ("parameters", "row_count"), [("scales", 300), ("all", 900), ("scales", 6)]
)
def test_box_trains_on_lists_of_boxes(parameters, row_count):
    policy = get_policy("dpp", {"training.parameters": parameters})
    model, weights, _ = anchor_model(*fit_model(), create_frames(256, 1), policy.training)
    training, scored = create_frames(row_count, 2), create_frames(200, 3)
    for data in (training, scored):
        data.inputs[:] = data.inputs // 2
    update = run_steps(create_learner(model, weights, training, policy))
    record, delta = decode_update(model, update)
    trained = model.replace_parameters(weights, model.flatten_parameters(weights) + delta)
    before, after = (measure_errors(model, item, scored)[1] for item in (weights, trained))
    assert record.example_counts[1] > 0
    assert model.view_parameters(delta)["heads.objects.output"].any()
    assert before > 0.5
    assert after < before / 2 or record.is_pooled


def test_gate_refuses_a_model_that_loses_its_objects():
    (model, weights), data = fit_model(), create_frames(100, 1)
    gate = ValidationGate(model, data, 1)
    reference = gate.create_reference(weights)
    worse = weights | {"heads.objects.output": weights["heads.objects.output"][:, ::-1].copy()}
    assert gate.check_accuracy(weights, reference, 0.005).defect is None
    assert "accuracy of objects" in gate.check_accuracy(worse, reference, 0.005).defect
    assert gate.get_data().labels[1].tolist() == data.labels[1].tolist()
    unlabelled = LabelledData(data.inputs, (data.labels[0], np.full(len(data), -1)))
    for candidate, defect_count in ((weights, 0), (worse, 1)):
        models = (model.prepare(candidate, 1), unlabelled, model.prepare(weights, 1))
        assert len(assess_model(*models, compares_unlabelled_tasks=True).defects) == defect_count


def test_label_with_a_class_that_the_model_lacks_is_not_trained_on():
    labels = np.array([0, create_label(A), create_label(A, (*B[:4], 2, 1)), -1], object)
    assert load_model(SPEC).can_train(labels, np.ones(4, int)).tolist() == [
        True,
        True,
        False,
        False,
    ]
    assert decode_boxes(labels[2]).classes.tolist() == [0, 2]


def test_only_a_model_with_a_detection_task_has_format_4():
    model, weights = fit_model()
    plain, content = model.replace_tasks(SPEC.tasks[:1]), model.serialize(weights)
    assert b'\\"format\\":4' in content
    assert b"feature_map" not in plain.serialize(plain.initialize_weights(0))
    assert plain.read_architecture(content) is model


@pytest.mark.parametrize(("trainer_count", "expected"), [(1, [1]), (3, [])])
def test_rule_of_three_boxes_covers_each_column_of_a_detection_head(trainer_count, expected):
    model, record = load_model(SPEC), TrainingRecord((50, 50), (9, 9), (0.5, 0.5), 50, 1)
    name = model.detectors[1].output_name
    deltas = np.random.default_rng(0).standard_normal((3, model.parameter_count), np.float32) / 1e3
    for delta in deltas[trainer_count:]:
        model.view_parameters(delta)[name][:, 1] = 0
    payloads = (encode_update(model, record, delta) for delta in deltas)
    summaries = {f"box{i}": inspect_update(model, item) for i, item in enumerate(payloads)}
    step = deltas.mean(axis=0)
    columns = list_exposed_columns(model, summaries, dict.fromkeys(summaries, 1 / 3))
    freeze_columns(model, step, columns)
    assert np.flatnonzero(~model.view_parameters(step)[name].any(axis=0)).tolist() == expected
