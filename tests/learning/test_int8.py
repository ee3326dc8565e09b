"""INT8 graphs, their calibration, and the choice of precision."""

import msgspec
import numpy as np
import onnx
import pytest
import safetensors.numpy
import torch
from torch import nn

import mirabel
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.fitting import precision
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.fitting.initial_model import ModelSources, read_model_inputs
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.runtime import onnx_int8
from mirabel.learning.runtime.certificates import read_certificate
from mirabel.learning.runtime.onnx_int8 import Calibration, compute_relative_error
from tests.support.commands import invoke_command

SHAPE = (12, 12, 3)
GENERATOR = np.random.default_rng(0)
FRAMES = GENERATOR.integers(256, size=(200, *SHAPE), dtype=np.uint8)


class Convnet(nn.Module):
    mean = (0.4, 0.5, 0.6)

    def __init__(self):
        super().__init__()
        self.first = nn.Conv2d(3, 8, 7, stride=2, bias=False)
        self.normalization = nn.BatchNorm2d(8)
        self.second = nn.Conv2d(8, 16, (3, 1), stride=(1, 2), padding=(1, 0))

    def forward(self, images):
        values = (images - torch.tensor(self.mean)).permute(0, 3, 1, 2) / 0.25
        return self.second(self.normalization(self.first(values)).relu()).flatten(1)


class ExactInputConvnet(Convnet):
    mean = (200 / 255,) * 3  # its normalised pixels have one level each


def create_unnormalized_module():
    return nn.Sequential(
        nn.Flatten(), nn.Linear(432, 16, bias=False), nn.ReLU(), nn.Linear(16, 8, bias=False)
    )


def create_transformer():
    return nn.Sequential(
        nn.Flatten(2), nn.Linear(36, 16), nn.LayerNorm(16), nn.Linear(16, 8), nn.Flatten()
    )


class Outlier(nn.Module):
    """One output of `first` takes nearly all of its levels, and `second` ignores that one."""

    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(432, 9), nn.Linear(8, 8, bias=False)
        nn.init.constant_(self.first.bias[:1], 300)

    def forward(self, images):
        return self.second(self.first(images.flatten(1))[:, 1:])


class DivergentInFog(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(432, 8)

    def forward(self, images):
        values = images.flatten(1)
        return self.layer(values / (values.std(1, keepdim=True) + 0.01) ** 3)


class RareSpike(nn.Module):
    """Among its 43,200 activations per row, one is large if the first pixel is 1."""

    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(432, 8)
        self.register_buffer("spike", 100 * torch.eye(1, 43_200).view(100, 432))

    def forward(self, images):
        values = images.flatten(1)[:, None]
        is_spike = (values[..., :1] * 255 - 1).abs() < 0.01
        return self.layer(values + is_spike * self.spike).mean(1)


class Spectrum(Convnet):
    def forward(self, images):
        return super().forward(torch.fft.fft(images).abs())


def create_backbone(spec):
    return mirabel.TorchBackbone(globals()[spec.input_name], spec)


def create_convnet_backbone(spec):
    return mirabel.TorchBackbone(Convnet, spec)


def load_model(create_module):
    tasks, factory = (mirabel.TaskSpec("task", 2),), f"{__name__}:create_backbone"
    model = mirabel.load_model(mirabel.ModelSpec(tasks, factory, create_module.__name__, SHAPE))
    return model, model.initialize_weights(0)


def measure_error(model, weights, ranges, frames):
    prepared = model.prepare({**weights, INT8_RANGES: ranges}, 1)
    assert prepared.precision == "int8"
    expected = model.backbone.compute_features(weights, frames)
    return compute_relative_error(prepared.compute_features(frames), expected)


def label_frames(model, weights):
    answers = model.prepare(weights).predict_all(FRAMES)[:, 0].argmax(axis=1)
    return LabelledData(FRAMES, (answers,))


@pytest.fixture
def set_row_times(monkeypatch):
    def set_times(float_s, int8_s):
        monkeypatch.setattr(precision, "measure_row_times", lambda *_: [float_s, int8_s])

    set_times(0.008, 0.002)
    return set_times


@pytest.mark.parametrize(
    ("calibration_frames", "frames"),
    [(FRAMES // 10, FRAMES), (FRAMES // 10, FRAMES // 3 + 170), (FRAMES // 8 + 180, FRAMES)],
    ids=["dark to clear", "dark to bright", "fog to clear"],
)
@pytest.mark.parametrize("create_module", [Convnet, create_unnormalized_module])
def test_ranges_hold_in_light_that_the_calibration_lacked(
    create_module, calibration_frames, frames
):
    model, weights = load_model(create_module)
    candidate = next(model.backbone.generate_int8_candidates(weights, calibration_frames))
    assert measure_error(model, weights, candidate.ranges, frames) < 0.04


def test_stated_feature_error_covers_a_tenth_of_the_brightness():
    model, weights = load_model(create_unnormalized_module)
    candidate = next(model.backbone.generate_int8_candidates(weights, FRAMES))
    night = np.rint(FRAMES[:8] / 10).astype(np.uint8)
    assert measure_error(model, weights, candidate.ranges, night) < 1.3 * candidate.feature_error


def test_ranges_ignore_light_in_which_the_network_diverges():
    model, weights = load_model(DivergentInFog)
    candidate = next(model.backbone.generate_int8_candidates(weights, FRAMES))
    assert measure_error(model, weights, candidate.ranges, FRAMES) < 0.02


def test_ranges_clip_an_activation_that_is_one_in_300_000():
    model, weights = load_model(RareSpike)
    frames = np.full((8, *SHAPE), 2, np.uint8) | FRAMES[:8]
    frames[-1, 0, 0, 0] = 1
    ranges = next(model.backbone.generate_int8_candidates(weights, frames)).ranges
    assert measure_error(model, weights, ranges, frames[:-1]) < 0.03


def test_rounding_keeps_the_sum_of_taps_once_statistics_have_followed_a_dark_drift():
    model, weights = load_model(ExactInputConvnet)
    ranges = next(model.backbone.generate_int8_candidates(weights, FRAMES)).ranges
    frames, module = FRAMES // 16, model.backbone.create_module(weights).train()
    module.normalization.momentum = 1.0
    model.backbone.call_module(module, frames, is_batched=True)
    weights = {**weights, **{name: tensor.numpy() for name, tensor in module.named_buffers()}}
    calibration = msgspec.json.decode(ranges.tobytes(), type=Calibration)
    format_1 = msgspec.json.encode(msgspec.structs.replace(calibration, format_version=1))
    nearest_error = measure_error(model, weights, np.frombuffer(format_1, np.uint8), frames)
    assert measure_error(model, weights, ranges, frames) < 0.7 * nearest_error


def test_dense_layers_on_tokens_are_quantized():
    model, weights = load_model(create_transformer)
    candidate = next(model.backbone.generate_int8_candidates(weights, FRAMES))
    assert (candidate.layer_count, candidate.total_layer_count) == (2, 2)
    assert 1e-3 < measure_error(model, weights, candidate.ranges, FRAMES) < 0.03


def test_a_convolution_over_the_whole_batch_gives_the_same_integers(monkeypatch):
    model, weights = load_model(Convnet)
    weights[INT8_RANGES] = next(model.backbone.generate_int8_candidates(weights, FRAMES)).ranges
    expected = model.prepare(weights).compute_features(FRAMES[:5])
    monkeypatch.setattr(onnx_int8, "_CACHED_KERNEL_BYTES_MAX", 0)
    prepared = model.prepare(weights)
    assert prepared.precision == "int8"
    np.testing.assert_allclose(prepared.compute_features(FRAMES[:5]), expected, atol=1e-5)


def test_the_inputs_constants_are_expanded_to_whole_rows():
    model, weights = load_model(Convnet)
    graph = onnx.load_from_string(
        read_certificate(certify_model(model, weights)[0], SHAPE).graph
    ).graph
    constants = {item.name: onnx.numpy_helper.to_array(item) for item in graph.initializer}
    shapes = [constants[node.input[1]].tolist() for node in graph.node if node.op_type == "Expand"]
    assert shapes == [[1, 12, 12, 3]]


def test_auto_keeps_float32_if_the_kernels_fail_their_check(set_row_times, monkeypatch):
    model, weights = load_model(Convnet)
    monkeypatch.setattr(onnx_int8, "_KERNEL_ERROR_MAX", -1)
    choice = precision.choose_precision(model, weights, label_frames(model, weights), "auto")
    assert choice.note.startswith("INT8 is not used: the integer kernels")


def test_a_module_that_cannot_be_exported_is_named_as_the_reason():
    model, weights = load_model(Spectrum)
    choice = precision.choose_precision(model, weights, label_frames(model, weights), "auto")
    assert choice.note == "INT8 is not used: ONNX Runtime cannot serve the module"


def test_auto_leaves_the_layer_with_the_most_error_in_float32(set_row_times):
    model, weights = load_model(Outlier)
    weights["heads.bias"][0] = 100  # no rounding changes an answer
    choice = precision.choose_precision(model, weights, label_frames(model, weights), "auto")
    assert "INT8 is used: with 1 of 2 layers in INT8, a row takes 2.00 ms" in choice.note
    assert measure_error(model, weights, choice.weights[INT8_RANGES], FRAMES) < 0.05


@pytest.mark.parametrize("row_times_s", [(0.008, 0.007), (0.00006, 0.00002)])
def test_auto_keeps_float32_where_int8_gains_too_little(set_row_times, row_times_s):
    model, weights = load_model(Convnet)
    set_row_times(*row_times_s)
    choice = precision.choose_precision(model, weights, label_frames(model, weights), "auto")
    assert INT8_RANGES not in choice.weights
    assert "gains too little" in choice.note


def test_only_a_requested_int8_may_lose_over_one_point(set_row_times):
    model, weights = load_model(Convnet)
    # The head reads the direction in which the features vary least.
    features = model.backbone.compute_features(weights, FRAMES)
    direction = np.linalg.svd(features - features.mean(0))[2][-1]
    weights["heads.weight"] = np.stack([direction, -direction], axis=1)
    weights["heads.bias"] = -features.mean(0) @ weights["heads.weight"]
    data = label_frames(model, weights)
    choice = precision.choose_precision(model, weights, data, "auto")
    assert INT8_RANGES not in choice.weights
    assert "accuracy by -" in choice.note
    assert INT8_RANGES in precision.choose_precision(model, weights, data, "int8").weights


@pytest.mark.parametrize(
    ("losses", "is_accepted"),
    [((0.018, 0.0, 0.0), True), ((0.022, 0.0, 0.0), False), ((0.012, 0.012, 0.012), False)],
)
def test_auto_limits_the_mean_loss_and_each_tasks(set_row_times, monkeypatch, losses, is_accepted):
    def measure_accuracies(prepared, data):
        return dict(enumerate(0.9 - np.array(losses) * (prepared.precision == "int8")))

    monkeypatch.setattr(precision, "_measure_accuracies", measure_accuracies)
    model, weights = load_model(Convnet)
    choice = precision.choose_precision(model, weights, label_frames(model, weights), "auto")
    assert (INT8_RANGES in choice.weights) == is_accepted


@pytest.mark.parametrize("row_count", [0, 99])
def test_auto_keeps_float32_without_enough_gate_data(set_row_times, row_count):
    model, weights = load_model(Convnet)
    data = label_frames(model, weights).select_rows(np.arange(row_count))
    choice = precision.choose_precision(model, weights, data or None, "auto")
    assert INT8_RANGES not in choice.weights
    assert f"needs 100 rows of gate data, and there are {row_count}" in choice.note


def test_only_a_new_model_gets_auto_by_default(tmp_path, set_row_times):
    model, _ = load_model(Convnet)
    labels = np.arange(len(FRAMES)) % 2
    frames = (FRAMES // 2 + 100 * labels[:, None, None, None]).astype(np.uint8)
    spec = msgspec.structs.replace(model.spec, input_name="image")
    write_dataset(tmp_path / "data.npz", spec, LabelledData(frames, (labels,)))
    backbone_weights = model.backbone.initialize_weights(0)
    safetensors.numpy.save_file(backbone_weights, tmp_path / "checkpoint")
    factory = f"{__name__}:create_convnet_backbone"

    def fit_model(source_name, output_name, *options):
        return invoke_command(
            *("fit", "--model", factory, "--validation", tmp_path / "data.npz", *options),
            *("--weights", tmp_path / source_name, "-o", tmp_path / output_name),
        )

    def get_precision_of_new_fleet(name):
        sources = ModelSources(
            weights_file=tmp_path / name, validation=tmp_path / "data.npz", factory=factory
        )
        return read_model_inputs(sources).precision

    assert "in int8" in fit_model("checkpoint", "int8", "--dataset", tmp_path / "data.npz")
    assert "in int8" in fit_model("int8", "kept")
    assert "in fp32" in fit_model("int8", "fp32", "--precision", "fp32")
    model = mirabel.load_model(msgspec.structs.replace(spec, factory=factory))
    exported = model.serialize(model.deserialize((tmp_path / "fp32").read_bytes()))
    (tmp_path / "exported").write_bytes(exported)
    assert "in fp32" in fit_model("exported", "kept")
    precisions = [get_precision_of_new_fleet(name) for name in ("int8", "fp32", "exported")]
    assert precisions == [None, "fp32", "auto"]
