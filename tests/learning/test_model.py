import msgspec
import numpy as np
import pytest
import safetensors.numpy

from mirabel.common.errors import InputError
from mirabel.learning.model.model import InvalidModelError, load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.reference import Perceptron
from tests.support.learning import SMALL_SPEC, create_data, load_small_model


def test_the_reference_model_is_2_mb():
    model = load_model(ModelSpec(SMALL_SPEC.tasks))
    assert model.file_bytes == pytest.approx(2_000_000, rel=0.01)


def test_the_reference_model_refuses_inputs_that_would_make_it_231_mb():
    with pytest.raises(InputError, match=r"\[224, 224, 3\].*--model"):
        load_model(ModelSpec(SMALL_SPEC.tasks, input_shape=(224, 224, 3)))


@pytest.mark.parametrize("row_count", [1, 2, 3, 4, 7, 8, 33])
def test_a_mixed_batch_matches_a_naive_forward_pass(row_count):
    model = load_small_model()
    vector = np.random.default_rng(0).normal(0, 0.2, model.parameter_count).astype(np.float32)
    weights = model.view_parameters(vector)
    inputs, task_indices = create_data(row_count, 0).inputs, (np.arange(row_count) + 2) % 3
    probabilities = model.predict(weights, inputs, task_indices).probabilities

    for row, task_index in enumerate(task_indices):
        values = inputs[row].ravel() / 128 - 1
        for layer in ("layers.0", "layers.1"):
            values = np.maximum(values @ weights[f"{layer}.weight"] + weights[f"{layer}.bias"], 0)
        logits = values @ weights["heads.weight"] + weights["heads.bias"]
        scores = np.exp(logits[[slice(0, 4), slice(4, 6), slice(6, 9)][task_index]])
        expected = np.pad(scores / scores.sum(), (0, 4 - len(scores)))
        np.testing.assert_allclose(probabilities[row], expected, atol=1e-5)


def test_float_inputs_of_any_shape_and_one_task():
    spec = ModelSpec((TaskSpec("only", 7),), SMALL_SPEC.factory, "signal", (2, 3, 5), "FP32")
    model = load_model(spec)
    inputs = np.ones((5, 2, 3, 5), np.float32)
    prediction = model.predict(model.initialize_weights(0), inputs, np.zeros(5, np.uint8))
    assert prediction.probabilities.shape == (5, 7)
    np.testing.assert_allclose(prediction.probabilities.sum(axis=1), 1, atol=1e-6)
    assert (inputs == 1).all()


def test_the_file_is_deterministic_safetensors_and_loads_without_a_copy():
    model = load_small_model()
    weights = model.initialize_weights(3)
    content = model.serialize(weights)
    assert model.serialize(dict(reversed(weights.items()))) == content
    loaded = model.deserialize(content)
    for name, tensor in safetensors.numpy.load(content).items():
        np.testing.assert_array_equal(tensor, weights[name])
        np.testing.assert_array_equal(loaded[name], weights[name])
        assert np.shares_memory(loaded[name], np.frombuffer(content, np.uint8))


def test_a_truncated_file_or_one_for_reordered_tasks_is_refused():
    model = load_small_model()
    reordered = load_model(msgspec.structs.replace(SMALL_SPEC, tasks=SMALL_SPEC.tasks[::-1]))
    content = model.serialize(model.initialize_weights(0))
    for invalid in (b"", content[:-1], reordered.serialize(reordered.initialize_weights(0))):
        with pytest.raises(InvalidModelError, match="first, second, third"):
            model.deserialize(invalid)


@pytest.mark.parametrize("row_count", [4, 19, 20, 40])
@pytest.mark.parametrize("uses_avx512", [False, True])
def test_features_of_a_batch_are_those_of_its_rows(monkeypatch, uses_avx512, row_count):
    monkeypatch.setattr("mirabel.learning.reference._USES_AVX512", uses_avx512)
    backbone = Perceptron(ModelSpec(SMALL_SPEC.tasks), (384, 200))
    weights = backbone.initialize_weights(0)
    inputs = np.random.default_rng(0).integers(0, 256, (row_count, 1, 28, 28), np.uint8)
    expected = np.concatenate([backbone.compute_features(weights, row) for row in inputs])
    np.testing.assert_allclose(backbone.compute_features(weights, inputs), expected, atol=1e-4)


def create_backbone_with_wrong_width(spec):
    backbone = Perceptron(spec, (8,))
    backbone.feature_count = 9
    return backbone


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        ("absent_module:create", "cannot be imported"),
        ("math:absent", "cannot be imported"),
        ("math:pi", "not callable"),
        ("builtins:str", "returned str, expected a Backbone"),
        (f"{__name__}:create_backbone_with_wrong_width", r"expected float32 \(2, 9\)"),
    ],
)
def test_a_defective_factory_is_an_input_error(factory, message):
    with pytest.raises(InputError, match=message):
        load_model(msgspec.structs.replace(SMALL_SPEC, factory=factory))
