"""A module whose rows depend on their batch answers each row as if it were alone."""

import numpy as np
import pytest
import torch

from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone


def create_model(monkeypatch, function, datatype="UINT8", initial_gain=1.0):
    class Module(torch.nn.Linear):
        def __init__(self):
            super().__init__(4096, 8)
            self.gain = torch.nn.Parameter(torch.tensor([initial_gain]))

        def forward(self, inputs):
            return super().forward(self.gain * function(inputs))

    monkeypatch.setitem(globals(), "create_backbone", lambda spec: TorchBackbone(Module, spec))
    factory = f"{__name__}:create_backbone"
    return Model(ModelSpec((TaskSpec("door", 2),), factory, "input", (4096,), datatype))


def assert_independent_rows(model, compute_features):
    inputs = np.array([0, 20, 100, 250], model.input_dtype).repeat(4096).reshape(4, -1)
    expected = np.concatenate([compute_features(row[None]) for row in inputs])
    np.testing.assert_allclose(compute_features(inputs), expected, atol=1e-4)


@pytest.mark.parametrize(
    ("function", "datatype"),
    [
        (lambda x: x - x.min(), "UINT8"),
        (lambda x: 8 * x if x.max() < 0.2 else x, "UINT8"),
        (lambda x: 8 * x if 0.36 < x.mean() < 0.365 else x, "UINT8"),  # no probe has that mean
        (lambda x: x / x.size(0), "UINT8"),
        (lambda x: x + torch.arange(x.size(0))[:, None], "UINT8"),
        (lambda x: x / 255 if x.max() > 200 else x, "FP32"),
    ],
)
def test_model_answers_and_trains_on_each_row_alone(monkeypatch, function, datatype):
    model = create_model(monkeypatch, function, datatype)
    weights = model.initialize_weights(0)
    assert_independent_rows(model, model.prepare(weights, 1).compute_features)
    assert_independent_rows(model, lambda inputs: model.compute_features(weights, inputs))
    assert_independent_rows(
        model, lambda inputs: model.backbone.run_forward(weights, inputs, False).features
    )


def test_dependence_that_only_a_later_version_shows_has_no_effect(monkeypatch):
    model = create_model(monkeypatch, lambda x: x - x.min(), initial_gain=0.0)
    weights = model.initialize_weights(0)
    model.prepare(weights, 1)
    prepared = model.prepare({**weights, "gain": np.ones(1, np.float32)}, 1)
    assert_independent_rows(model, prepared.compute_features)
    assert prepared.runtime == "onnxruntime"


@pytest.mark.parametrize(
    ("name", "datatype"),
    [
        *(("minimum", "UINT8"), ("counting", "FP32"), ("indexed", "FP32"), ("rescaling", "FP32")),
        ("rarely_dependent", "FP32"),
    ],
)
def test_stored_numpy_backbone_that_breaks_its_contract_answers_each_row_alone(name, datatype):
    factory = f"tests.cli.test_reproducible_features:create_{name}_backbone"
    model = Model(ModelSpec((TaskSpec("door", 2),), factory, "input", (4096,), datatype))
    weights = model.initialize_weights(0)
    assert_independent_rows(model, model.prepare(weights, 1).compute_features)
    assert_independent_rows(model, lambda inputs: model.compute_features(weights, inputs))


def test_independent_rows_share_one_pass(monkeypatch):
    model = create_model(monkeypatch, lambda x: x - x.amin(1, keepdim=True))
    weights = model.initialize_weights(0)
    assert model.backbone.is_batched(weights, 128)
    monkeypatch.delattr("mirabel.learning.model.factories.compute_rows_separately")
    assert_independent_rows(model, model.prepare(weights, 1).compute_features)
