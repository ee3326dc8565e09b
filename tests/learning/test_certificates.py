"""A model stores its certified graph, and models that earlier releases stored keep working."""

import contextlib
import ctypes
import json
import subprocess
import sys
import types
import warnings

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn
from torch.nn import functional

from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model import scales
from mirabel.learning.model.backbone import CERTIFICATE, INT8_RANGES
from mirabel.learning.model.base_weights import split_model
from mirabel.learning.model.model import Model
from mirabel.learning.runtime import torch_scales
from mirabel.learning.runtime.certificates import read_certificate
from mirabel.learning.runtime.int8_names import match_activations
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.training.gradients import expand_gradient
from tests.learning.test_exported_operators import Preprocessed
from tests.support.commands import invoke_command
from tests.support.row_modules import FunctionModule, compute_rows_alone, create_backbone
from tests.support.scales import SCALES_POLICY, MixedNetwork, create_frames, create_spec

FRAMES = create_frames(32, 0)


@pytest.fixture(scope="module")
def certified():
    model = Model(create_spec())
    return model, certify_model(model, model.initialize_weights(0))[0]


def add_ranges(model, weights):
    ranges = next(model.backbone.generate_int8_candidates(weights, FRAMES.inputs)).ranges
    return {**weights, INT8_RANGES: ranges}


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_later_versions_are_served_and_trained_without_an_export(certified, precision, monkeypatch):
    model, weights = certified
    content = model.serialize(add_ranges(model, weights) if precision == "int8" else weights)
    monkeypatch.delattr(torch.export, "export")
    model = Model(create_spec())
    step = np.full(model.parameter_count, 0.01, np.float32)
    weights = model.deserialize(apply_delta(model, content, encode_delta(model, step, 4)))
    assert (INT8_RANGES in weights) == (precision == "int8")
    prepared = model.prepare(weights, 1)
    assert (prepared.runtime, prepared.precision) == ("onnxruntime", precision)
    assert model.backbone.is_batched(weights, 16)


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_files_have_only_what_release_0_4_0_reads_and_passes_on(certified, precision):
    model, weights = certified
    weights = add_ranges(model, weights) if precision == "int8" else weights
    content = model.serialize_version(weights)
    tensors = safetensors.numpy.load(content)
    assert tensors.keys() == {*model.tensor_types, INT8_RANGES}
    # That release keeps the tensor whole, and must arrive at the same digest.
    assert model.serialize_version(tensors) == model.serialize_version(model.deserialize(content))
    assert model.serialize_version(tensors) == content
    calibration = json.loads(tensors[INT8_RANGES].tobytes())
    assert calibration["format_version"] == (2 if precision == "int8" else 0)
    anchored, weights, _ = anchor_model(model, weights, FRAMES, SCALES_POLICY.training)
    files = split_model(anchored, weights)
    assert safetensors.numpy.load(files.base_content).keys() <= {
        *anchored.tensor_types,
        INT8_RANGES,
    }
    np.testing.assert_array_equal(files.decode_weights(anchored)[CERTIFICATE], weights[CERTIFICATE])


SERVING_PROGRAM = """
import sys
import numpy as np
from mirabel.learning.model.model_files import decode_tensors
from mirabel.learning.runtime.certificates import create_sessions, read_certificate

weights, inputs = decode_tensors(sys.stdin.buffer.read()), np.ones((3, 8, 8, 5), np.float32)
sessions = create_sessions(read_certificate(weights, (8, 8, 5)).graph, weights, 1, inputs)
print(sessions.int8.compute_outputs(inputs)[0].shape, "torch" in sys.modules)
"""


def test_a_stored_graph_runs_without_importing_pytorch(certified):
    content = certified[0].serialize(add_ranges(*certified))
    output = subprocess.check_output([sys.executable, "-c", SERVING_PROGRAM], input=content)
    assert output == b"(3, 24) False\n"


class ChangedNetwork(MixedNetwork):
    def forward(self, images):
        return super().forward(1 - images)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_graph_of_other_code_or_a_damaged_one_is_replaced(certified, is_damaged):
    weights, backbone = dict(certified[1]), TorchBackbone(ChangedNetwork, create_spec())
    if is_damaged:
        weights[CERTIFICATE] = weights[CERTIFICATE][:-9]
    prepared, expected = (
        backbone.prepare(weights, 1),
        backbone.compute_features(weights, FRAMES.inputs),
    )
    assert prepared.runtime == "onnxruntime"
    np.testing.assert_allclose(prepared.compute_features(FRAMES.inputs), expected, atol=1e-5)


def test_no_flipped_bit_gives_another_certificate(certified):
    shape, content = certified[0].spec.input_shape, certified[1][CERTIFICATE]
    expected = read_certificate({CERTIFICATE: content}, shape)
    for index in range(len(content)):
        damaged = content.copy()
        damaged[index] ^= 1 << index % 8
        assert read_certificate({CERTIFICATE: damaged}, shape) in (None, expected)


def brighten_rows(threshold):
    return lambda x: torch.where(x.mean(1, keepdim=True) < threshold, 4 * x, x)


def brighten_below_minus_9(x):
    return torch.where(x < -9, 4 * x, x)


def brighten_below_minus_1(x):
    return torch.where(x < -1, 4 * x, x)


def compile_function(function):
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        compiled = torch.jit.script(function)
    return lambda x: compiled(x)


def brighten_in_memory(x):
    """Writes as a C++ extension does, with no call that PyTorch dispatches."""
    y = x * 1
    capsule = torch.utils.dlpack.to_dlpack(y)
    exporter = types.SimpleNamespace(__dlpack__=lambda **_: capsule)
    array = np.from_dlpack(exporter)
    values = (ctypes.c_float * array.size).from_address(array.ctypes.data)
    values[:] = [4 * value if value < -1 else value for value in values]
    return y


def brighten_in_memory_if_possible(x):
    with contextlib.suppress(RuntimeError):
        return brighten_in_memory(x)
    return x * 1


@pytest.mark.parametrize(
    ("stored_function", "function"),
    [
        (lambda x: x * 1, brighten_in_memory),
        (brighten_in_memory_if_possible, brighten_in_memory_if_possible),
        (lambda x: x, brighten_rows(-1)),
        (brighten_rows(-9), brighten_rows(-1)),
        (brighten_rows(torch.tensor(-9.0)), brighten_rows(torch.tensor(-1.0))),
        (compile_function(brighten_below_minus_9), compile_function(brighten_below_minus_1)),
        (lambda x: (x.relu(), x)[0], lambda x: (x.relu(), x)[1]),
        (lambda x: x - x.amin(1, keepdim=True), lambda x: x - x.min()),
    ],
)
def test_a_change_of_the_code_that_no_probe_shows_is_served_and_trained(stored_function, function):
    earlier = create_backbone(lambda: Preprocessed(stored_function), (2,))
    weights = earlier.initialize_weights(0)
    weights = {**weights, CERTIFICATE: earlier.certify(weights).content}
    backbone = create_backbone(lambda: Preprocessed(function), (2,))
    inputs = np.array([[-3, -2], [2, 3]], np.float32)
    expected = compute_rows_alone(backbone, inputs)
    served = backbone.prepare(weights, 1).compute_features(inputs)
    for actual in (served, backbone.run_forward(weights, inputs, False).features):
        np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize(
    "function", [lambda x: x.squeeze().cumsum(1), lambda x: x if x.shape[0] == 1 else 2 * x]
)
def test_a_module_whose_batch_takes_another_path_is_trained_as_it_is_served(function):
    backbone = create_backbone(lambda: FunctionModule(function), (3, 3))
    inputs = np.arange(18, dtype=np.float32).reshape(2, 3, 3)
    actual = backbone.run_forward(backbone.initialize_weights(0), inputs, False).features
    np.testing.assert_allclose(actual, compute_rows_alone(backbone, inputs))


def multiply_by_count(inputs):
    return (inputs * (inputs > 0).sum(1, keepdim=True).clamp(min=1.0)).float()


@pytest.mark.parametrize(
    ("function", "stored_name"),
    [
        (multiply_by_count, "/Cast_2_output_0"),
        (multiply_by_count, "/Cast_3_output_0"),  # the corrected `clamp` of 0.4.0 added one
        (functional.logsigmoid, "/Log_output_0"),
        (nn.ELU(), "/function/Elu_output_0"),
    ],
)
def test_int8_ranges_with_the_names_of_earlier_exporters_stay_valid(function, stored_name):
    backbone = create_backbone(lambda: Preprocessed(function), (2,))
    ranges = {stored_name: [-3.1, 4], "16": [-4, 4]}
    content = json.dumps({"layers": ["16"], "ranges": ranges, "format_version": 2}).encode()
    weights = {**backbone.initialize_weights(0), INT8_RANGES: np.frombuffer(content, np.uint8)}
    prepared, inputs = backbone.prepare(weights, 1), np.array([[-3, 2], [2, 2]], np.float32)
    assert prepared.precision == "int8"
    expected = backbone.compute_features(weights, inputs)
    np.testing.assert_allclose(prepared.compute_features(inputs), expected, atol=0.06)


def test_names_are_matched_in_their_order_and_never_by_a_guess():
    stored = ["/a/Add_9_output_0", "/a/Add_10_output_0", "/b/Elu_output_0", "/b/Pad_output_0"]
    current = ["/a/Add_output_0", "/a/Add_1_output_0", "/b/Mul_output_0", "/b/Gather_output_0"]
    assert match_activations(stored, current) == dict(zip(stored[:2], current[:2], strict=True))


class CountingNetwork(MixedNetwork):
    def forward(self, images):
        return super().forward(images).reshape(len(images), -1)


class BranchingNetwork(MixedNetwork):
    def forward(self, images):
        return super().forward(images if images.mean() < 2 else -images)


def create_branching_backbone(spec):
    return TorchBackbone(BranchingNetwork, spec)


@pytest.mark.parametrize("module_type", [CountingNetwork, BranchingNetwork])
def test_training_row_by_row_has_the_gradients_of_a_batch(certified, module_type):
    (model, weights), backbone = certified, TorchBackbone(module_type, create_spec())
    weights = {name: tensor for name, tensor in weights.items() if name != CERTIFICATE}
    assert not backbone.is_batched(weights, len(FRAMES))
    passes = [
        item.run_forward(weights, FRAMES.inputs, False) for item in (backbone, model.backbone)
    ]
    actual, expected = (run_backward(features) for features, run_backward in passes)
    for name, gradient in expected.items():
        np.testing.assert_allclose(
            expand_gradient(actual[name]), expand_gradient(gradient), 0, 1e-4
        )
    assert actual["stem.weight"].position_count == expected["stem.weight"].position_count


@pytest.mark.parametrize(("has_bfloat16", "tolerance"), [(False, 1e-3), (True, 0.1)])
def test_scales_under_vmap_use_the_statistics_of_the_batch(
    certified, has_bfloat16, tolerance, monkeypatch
):
    monkeypatch.setattr(torch_scales, "has_fast_bfloat16", lambda: has_bfloat16)
    model, weights, _ = anchor_model(*certified, FRAMES, SCALES_POLICY.training)
    del weights[CERTIFICATE]
    inputs, results = create_frames(16, 1, is_dark=True).inputs, []
    for backbone in (TorchBackbone(CountingNetwork, create_spec()), model.backbone):
        network = backbone.create_scaled_network(weights, model.anchoring)
        features, mean, _, run_backward = network.run_forward(
            inputs, weights[scales.GAIN], weights[scales.SHIFT]
        )
        results.append((features, mean, *run_backward(features)[:2]))
        assert network._is_optimized
    for actual, expected in zip(*results, strict=True):
        assert np.linalg.norm(actual - expected) < tolerance * np.linalg.norm(expected)


def test_fit_says_which_runtime_serves_the_module_and_why(tmp_path):
    model = Model(create_spec(f"{__name__}:create_branching_backbone"))
    (tmp_path / "model").write_bytes(model.serialize(model.initialize_weights(0)))
    files = ("--weights", tmp_path / "model", "-o", tmp_path / "next")
    output = invoke_command("fit", "--model", model.spec.factory, *files)
    reason = "its control flow or its shapes depend on the values of a tensor"
    assert f"PyTorch serves the module row by row, in float32 and slower: {reason}" in output
    assert f"Boxes train it row by row, which is slower: {reason}" in output
    assert CERTIFICATE in model.deserialize((tmp_path / "next").read_bytes())
