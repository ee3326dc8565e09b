"""Models that pass every check, and answer wrongly."""

import contextlib

import numpy as np
from msgspec.structs import replace

from mirabel.common.errors import InputError
from mirabel.learning.fitting.initial_model import ModelSources, read_model_inputs
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.learning import test_exported_operators
from tests.support.known_issues import mark_known_issue

SPEC = ModelSpec((TaskSpec("door", 2),), input_shape=(28, 28))


@mark_known_issue("the export is compared with the module only on probes and sampled rows")
def test_exported_operator_is_right_outside_the_probed_range():
    backbone = test_exported_operators.create_saturating_backbone(test_exported_operators.SPEC)
    weights, inputs = backbone.initialize_weights(0), np.array([[-200, 0]], np.float32)
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, inputs), atol=1e-3)


@mark_known_issue("a node must load every stored model, so it runs only the narrower check")
def test_stored_model_that_subtracts_its_batchs_minimum_answers_each_row_alone():
    factory = "tests.cli.test_reproducible_features:create_minimum_backbone"
    model = load_model(replace(SPEC, factory=factory))
    weights, row = model.initialize_weights(0), np.full(SPEC.input_shape, 100, np.uint8)
    expected = model.compute_features(weights, row[None])[0]
    actual = model.compute_features(weights, np.stack([row, 0 * row]))[0]
    np.testing.assert_allclose(actual, expected, atol=1e-4)


@mark_known_issue("a stored version of format 1 states no datatype to compare")
def test_dataset_does_not_replace_the_datatype_of_a_file_that_states_no_input(tmp_path):
    model, weights_file, dataset = load_model(SPEC), tmp_path / "model", tmp_path / "data.npz"
    weights_file.write_bytes(model.serialize_version(model.initialize_weights(0)))
    np.savez(dataset, labels_ramp=np.arange(20) % 2, inputs=np.ones((20, 28, 28), np.int64))
    with contextlib.suppress(InputError):
        inputs = read_model_inputs(ModelSources(weights_file=weights_file, dataset=dataset))
        assert inputs.model.spec.input_datatype == "UINT8"
