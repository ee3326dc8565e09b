import io
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn

import mirabel
from mirabel.common.errors import InputError
from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.learning.fitting.initial_model import ModelSources, create_weights, read_model_inputs
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.runtime.torch_export import report_export_errors
from mirabel.learning.training.central import train_centrally

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "fashion_mnist"
SETTINGS = CentralSettings(step_count=60, batch_size=16, learning_rate=0.01)


@pytest.fixture
def model(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    spec = mirabel.ModelSpec((mirabel.TaskSpec("half", 2),), factory="convnet:create_backbone")
    return mirabel.load_model(spec)


@pytest.fixture
def data():
    """The label says which half of the image is brighter."""
    images = np.random.default_rng(0).integers(128, size=(64, 28, 28), dtype=np.uint8)
    labels = np.arange(64) % 2
    images[labels == 0, :14] += 100
    images[labels == 1, 14:] += 100
    return LabelledData(images, (labels,))


def test_a_trained_module_serves_from_read_only_bytes(model, data):
    initial = model.initialize_weights(0)
    trained = train_centrally(model, initial, data, SETTINGS, 0, update_buffers=True)
    weights = model.deserialize(model.serialize(trained))
    probabilities = model.predict(weights, data.inputs, np.zeros(64, int)).probabilities
    assert probabilities.argmax(axis=1).tolist() == data.labels[0].tolist()
    single = model.predict(weights, data.inputs[:1], np.zeros(1, int)).probabilities
    np.testing.assert_allclose(single, probabilities[:1], atol=1e-5)


@pytest.mark.parametrize("update_buffers", [True, False])
def test_buffers_change_only_in_version_1(model, data, update_buffers):
    initial = model.initialize_weights(0)
    trained = train_centrally(model, initial, data, SETTINGS, 0, update_buffers)
    assert {"2.running_mean", "2.num_batches_tracked"} <= model.backbone.buffer_names
    for name in model.backbone.buffer_names:
        assert np.array_equal(trained[name], initial[name]) != update_buffers


def test_the_seed_determines_the_weights(model):
    first, again, other = (model.serialize(model.initialize_weights(seed)) for seed in (1, 1, 2))
    assert first == again != other


class BranchingModule(nn.Module):
    def forward(self, images):
        return torch.stack([row[0] if row.mean() > 0.9 else row[1] for row in images])


class OffsetModule(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("offset", torch.zeros(28), persistent=False)

    def forward(self, images):
        if images.shape[1] != 28:
            raise ValueError("expected 28 rows of pixels")
        return images.mean(1) + self.offset


class RandomModule(nn.Module):
    def forward(self, images):
        return nn.functional.dropout(images).flatten(1)


def create_dense_module(*layers):
    return nn.Sequential(nn.Flatten(), nn.Linear(784, 8), *layers)


MODULE_FACTORIES = {
    "batch_norm": lambda: create_dense_module(nn.BatchNorm1d(8), nn.BatchNorm1d(8)),
    "frozen": lambda: create_dense_module().requires_grad_(False),
    "script": lambda: torch.jit.script(create_dense_module(nn.BatchNorm1d(8))),
    "offset": OffsetModule,
    "attention": lambda: nn.Sequential(
        nn.TransformerEncoderLayer(28, 2, 16, batch_first=True), nn.Flatten()
    ),
    "tied": lambda: nn.Sequential(*[nn.Linear(28, 28)] * 2, nn.Flatten()),
    "branching": BranchingModule,
    "batch_statistics": lambda: create_dense_module(nn.BatchNorm1d(8, track_running_stats=False)),
    "random": RandomModule,
    "lazy": lambda: nn.LazyLinear(5),
    "wrong_shape": lambda: nn.Linear(5, 5),
}


def create_named_backbone(spec):
    return mirabel.TorchBackbone(MODULE_FACTORIES[spec.input_name], spec)


def load_named_model(name):
    tasks = (mirabel.TaskSpec("half", 2),)
    return mirabel.load_model(mirabel.ModelSpec(tasks, f"{__name__}:create_named_backbone", name))


def test_a_backbone_that_needs_the_statistics_of_a_batch_is_refused():
    with pytest.raises(InputError, match="more than 1 value per channel"):
        load_named_model("batch_statistics")


def test_a_backbone_whose_features_are_random_is_refused():
    with pytest.raises(InputError, match="or are random"):
        load_named_model("random")


def test_a_module_for_another_input_shape_is_an_input_error():
    with pytest.raises(InputError, match=r"must map float32 \[1, 28, 28\]"):
        load_named_model("wrong_shape")
    with pytest.raises(InputError, match="'weight' is uninitialised"):
        load_named_model("lazy")


@pytest.mark.parametrize("name", ["frozen", "script"])
def test_frozen_and_torchscript_backbones_train(name, data):
    model = load_named_model(name)
    initial = model.initialize_weights(0)
    settings = CentralSettings(step_count=200, batch_size=16, learning_rate=0.02)
    weights = train_centrally(model, initial, data, settings, 0, update_buffers=True)
    probabilities = model.prepare(weights).predict(data.inputs, np.zeros(64, int))
    assert probabilities.argmax(axis=1).tolist() == data.labels[0].tolist()
    assert np.array_equal(weights["1.weight"], initial["1.weight"]) == (name == "frozen")


@pytest.mark.parametrize(
    ("name", "runtime"),
    [
        ("batch_norm", "onnxruntime"),
        ("script", "pytorch"),
        ("offset", "onnxruntime"),
        ("tied", "onnxruntime"),
        ("attention", "onnxruntime"),
        ("branching", "pytorch"),
    ],
)
def test_each_prepared_version_computes_the_features_of_its_own_weights(name, runtime, caplog):
    model, generator = load_named_model(name), np.random.default_rng(0)
    inputs = generator.integers(256, size=(5, 28, 28), dtype=np.uint8)
    inputs[0] |= 240
    weights = model.initialize_weights(0)
    for _ in range(2):
        prepared = model.prepare(model.deserialize(model.serialize(weights)), 1)
        assert prepared.runtime == runtime
        expected = model.backbone.compute_features(weights, inputs)
        np.testing.assert_allclose(prepared.compute_features(inputs), expected, 1e-4, 1e-4)
        weights = {
            key: np.asarray(tensor + generator.random(tensor.shape), tensor.dtype)
            for key, tensor in weights.items()
        }
    assert ("serving_with_pytorch" in caplog.messages) == (runtime == "pytorch")


def test_int8_is_close_to_float32_and_passes_to_the_next_version(model, data):
    weights = train_centrally(model, model.initialize_weights(0), data, SETTINGS, 0, True)
    weights = {
        **weights,
        INT8_RANGES: next(model.backbone.generate_int8_candidates(weights, data.inputs)).ranges,
    }
    step = np.random.default_rng(0).normal(0, 0.002, model.parameter_count).astype(np.float32)
    content = apply_delta(model, model.serialize(weights), encode_delta(model, step, 4))
    weights = model.deserialize(content)
    prepared = model.prepare(weights, 1)
    assert prepared.precision == "int8"
    actual = prepared.compute_features(data.inputs)
    expected = model.backbone.compute_features(weights, data.inputs)
    assert 1e-4 < np.linalg.norm(actual - expected) / np.linalg.norm(expected) < 0.05
    np.testing.assert_array_equal(
        model.prepare(weights, 2).compute_features(data.inputs[:1]), actual[:1]
    )


def test_ranges_of_another_graph_are_served_in_float32_and_say_so(model, data, caplog):
    weights = model.initialize_weights(0)
    ranges = (
        next(model.backbone.generate_int8_candidates(weights, data.inputs))
        .ranges.tobytes()
        .replace(b"Conv", b"Cone")
    )
    prepared = model.prepare({**weights, INT8_RANGES: np.frombuffer(ranges, np.uint8)}, 1)
    assert (prepared.precision, caplog.messages[-1]) == ("fp32", "serving_in_fp32")


def test_a_large_batch_runs_in_several_passes(model, data):
    prepared = model.prepare(model.initialize_weights(0), 1)
    expected = np.tile(prepared.compute_features(data.inputs), (50, 1))
    actual = prepared.compute_features(np.tile(data.inputs, (50, 1, 1)))
    np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_importing_the_runtime_starts_no_telemetry_thread():
    module = "mirabel.learning.runtime.onnx_runtime"
    code = f"import os, {module}; print(len(os.listdir('/proc/self/task')))"
    environment = {"PATH": os.environ["PATH"], "OPENBLAS_NUM_THREADS": "1"}
    assert subprocess.check_output([sys.executable, "-c", code], env=environment) == b"1\n"


def test_weights_with_a_broken_buffer_are_refused(model, tmp_path):
    weights = {**model.initialize_weights(1), "2.running_var": np.full(16, -1, np.float32)}
    (tmp_path / "model.safetensors").write_bytes(model.serialize(weights))
    sources = ModelSources(weights_file=tmp_path / "model.safetensors", factory=model.spec.factory)
    with pytest.raises(InputError, match="gives NaN or infinity"):
        create_weights(sources, read_model_inputs(sources))


UNEXPORTABLE_PROGRAM = """
import mirabel
from torch import nn

class Branching(nn.Module):
    def forward(self, images):
        return (images if images.mean() > 0 else -images).flatten(1)

spec = mirabel.ModelSpec((mirabel.TaskSpec("task", 2),), input_shape=(1, 8, 8))
backbone = mirabel.TorchBackbone(Branching, spec)
assert backbone.prepare(backbone.initialize_weights(0), 1).runtime == "pytorch"
print("later")
"""


def test_a_failed_export_prints_only_its_warning():
    command = [sys.executable, "-c", UNEXPORTABLE_PROGRAM]
    output = subprocess.check_output(command, stderr=subprocess.STDOUT)
    assert output == b"serving_with_pytorch\nlater\n"


def test_an_export_leaves_the_standard_error_of_other_threads_alone(capsys, monkeypatch):
    replacement = io.StringIO()
    with ThreadPoolExecutor(1) as other_thread, report_export_errors():
        other_thread.submit(lambda: sys.stderr.write("kept")).result()
        other_thread.submit(monkeypatch.setattr, sys, "stderr", replacement).result()
    assert sys.stderr is replacement
    assert capsys.readouterr().err == "kept"
