import msgspec
import numpy as np
import pytest

from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import HEAD_BIAS, InvalidModelError, load_model
from mirabel.learning.model.model_files import decode_description
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally
from tests.support.learning import SMALL_SPEC, load_small_model

WEATHER = TaskSpec("weather", 2, class_names=("dry", "wet"))
PEOPLE = TaskSpec("people", kind="count")
OBJECTS = TaskSpec("objects", 3, kind="multi_label", class_names=("pram", "bicycle", "dog"))
SPEC = ModelSpec((WEATHER, PEOPLE, OBJECTS), SMALL_SPEC.factory, "input", (5,), "FP32")


def predict_from_logits(logits):
    model = load_model(SPEC)
    weights = {name: np.zeros_like(tensor) for name, tensor in model.initialize_weights(0).items()}
    weights[HEAD_BIAS] = np.array(logits, np.float32)
    return model.prepare(weights).predict_all(np.zeros((1, 5), np.float32))[0]


def test_each_kind_has_its_outputs_and_its_answer():
    probabilities = predict_from_logits([0, np.log(3), 3.1, np.log(4), -np.log(4), 200])
    expected = [[0.25, 0.75, 0], [9.61, 0, 0], [0.8, 0.2, 1]]
    np.testing.assert_allclose(probabilities, expected, atol=1e-5)
    assert load_model(SPEC).decide_labels(probabilities, np.arange(3)).tolist() == [1, 10, 0b101]


def test_errors_are_the_gradients_of_the_losses():
    logits, labels = np.array([0.3, -0.2, 2.5, 1.0, -0.5, 0.1]), np.array([1, 4, 0b110])

    def compute_loss(values):
        cross_entropy = np.log(np.exp(values[:2]).sum()) - values[1]
        binary_cross_entropy = np.log1p(np.exp(values[3:] * [1, -1, -1])).sum()
        return cross_entropy + (values[2] - 2) ** 2 / 2 + binary_cross_entropy

    expected = [
        (compute_loss(logits + step) - compute_loss(logits)) / 1e-6 for step in np.eye(6) / 1e6
    ]
    model, task_indices = load_model(SPEC), np.arange(3)
    errors = model.compute_errors(predict_from_logits(logits), labels, task_indices)
    actual = model.scatter_logits(errors, task_indices).sum(axis=0)
    np.testing.assert_allclose(actual, expected, atol=1e-4)


@pytest.mark.parametrize(
    ("task_index", "answer", "label", "expected"),
    [
        (0, 1, 1, False),
        (0, 0, 1, True),
        (1, 0, 0, False),
        (1, 3, 4, True),
        (1, 8, 10, False),
        (1, 13, 10, True),
        (2, 0b101, 0b101, False),
        (2, 0b110, 0b111, True),
        (2, 1 << 62, (1 << 62) + 1, True),
    ],
)
def test_only_a_count_has_a_tolerance(task_index, answer, label, expected):
    assert SPEC.tasks[task_index].is_wrong(answer, label) == expected
    arrays = (np.array([value]) for value in (answer, label, task_index))
    assert load_model(SPEC).find_wrong(*arrays).tolist() == [expected]


def test_labels_are_encoded_from_indices_and_names():
    assert [WEATHER.encode_label("wet"), PEOPLE.encode_label(17)] == [1, 17]
    assert OBJECTS.encode_label(["dog", 0, "dog"]) == 0b101
    assert [OBJECTS.decode_label(0b101), OBJECTS.encode_label([])] == [["pram", "dog"], 0]
    for task, value in [
        (WEATHER, 2),
        (WEATHER, True),
        (PEOPLE, -1),
        (OBJECTS, 1),
        (OBJECTS, ["x"]),
    ]:
        with pytest.raises(ValueError, match="is not a"):
            task.encode_label(value)


RIDERS = TaskSpec("riders", 3, class_names=("1", "2", "3+"))


@pytest.mark.parametrize(
    ("task", "value"),
    [
        (OBJECTS, [0, 0, 1]),
        (OBJECTS, [0, 0]),  # the mask of a version that had two classes
        (TaskSpec("pair", 2, kind="multi_label"), [0, 1]),
        (RIDERS, 1),
        (TaskSpec("routes", 2, kind="multi_label", class_names=("1", "x")), [1]),
    ],
)
def test_label_with_two_meanings_is_refused(task, value):
    with pytest.raises(ValueError, match="could be"):
        task.encode_label(value)


@pytest.mark.parametrize("task", [WEATHER, OBJECTS, RIDERS, TaskSpec("a", 2, kind="multi_label")])
def test_every_label_has_a_value_with_one_meaning(task):
    for label in range(task.label_max + 1):
        assert task.encode_label(task.decode_label(label)) == label


def test_class_name_is_matched_in_any_spelling_that_fits_one_class():
    task = TaskSpec("place", 3, class_names=("Caf\u00e9 stop", "US", "us"))
    assert [task.encode_label(name) for name in (" cafe\u0301\u00a0STOP", "US", "us")] == [0, 1, 2]
    with pytest.raises(ValueError, match="expected 3 booleans"):
        OBJECTS.encode_label([True, False])


def test_a_label_of_an_unknown_task_or_class_cannot_be_trained_on():
    labels, task_indices = np.array([1, 2, -1, 500, 7, 8, 0]), np.array([0, 0, 1, 1, 2, 2, 9])
    assert load_model(SPEC).can_train(labels, task_indices).tolist() == [1, 0, 0, 1, 1, 0, 0]


def test_one_model_learns_all_three_kinds():
    generator = np.random.default_rng(0)
    bits, people = generator.integers(2, size=(500, 4)), generator.integers(5, 40, 500)
    inputs = np.column_stack([bits, people / 20]).astype(np.float32)
    data = LabelledData(inputs, (bits[:, 0], people, bits[:, 1:] @ [1, 2, 4]))
    model, settings = load_model(SPEC), CentralSettings(step_count=600, learning_rate=0.01)
    weights = train_centrally(model, model.initialize_weights(0), data, settings, 0)
    for task_index, labels in enumerate(data.labels):
        task_indices = np.full(500, task_index)
        probabilities = model.predict(weights, inputs, task_indices).probabilities
        answers = model.decide_labels(probabilities, task_indices)
        assert model.find_wrong(answers, labels, task_indices).mean() < 0.05


def test_a_model_of_unnamed_classes_keeps_format_1():
    model = load_small_model()
    content = model.serialize_version(model.initialize_weights(0))
    assert rb"{\"format\":1,\"tasks\":{\"first\":4,\"second\":2,\"third\":3}}" in content
    assert decode_description(content).tasks == SMALL_SPEC.tasks


def serialize_with_tasks(*tasks):
    model = load_model(SPEC).replace_tasks(tasks)
    return model.serialize(model.initialize_weights(0))


def test_a_file_may_append_tasks_and_classes():
    base = load_model(ModelSpec(**msgspec.structs.asdict(SPEC) | {"tasks": (WEATHER, PEOPLE)}))
    snow = TaskSpec("weather", 3, class_names=("dry", "wet", "snow"))
    content = serialize_with_tasks(snow, PEOPLE, OBJECTS)
    model = base.read_architecture(content)
    assert model.spec.tasks == (snow, PEOPLE, OBJECTS)
    assert model.backbone is base.backbone
    assert model.deserialize(content)[HEAD_BIAS].shape == (7,)
    assert base.read_architecture(serialize_with_tasks(WEATHER, PEOPLE)) is base


@pytest.mark.parametrize(
    ("tasks", "message"),
    [
        ((WEATHER, PEOPLE), "expected weather, people, objects first"),
        ((PEOPLE, WEATHER, OBJECTS), "expected weather, people, objects first"),
        ((WEATHER, TaskSpec("people", 9), OBJECTS), "kind classification, expected count"),
        ((TaskSpec("weather", 2, class_names=("wet", "dry")), PEOPLE, OBJECTS), "in this order"),
    ],
)
def test_a_file_that_changes_the_meaning_of_an_index_is_refused(tasks, message):
    with pytest.raises(InvalidModelError, match=message):
        load_model(SPEC).read_architecture(serialize_with_tasks(*tasks))
