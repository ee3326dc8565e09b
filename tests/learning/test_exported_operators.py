"""A module is served as it is written, also for negative values and zeros."""

import contextlib
import itertools

import numpy as np
import pytest
import torch

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime import torch_export
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from mirabel.learning.runtime.torch_operators import has_atan2
from tests.support.commands import invoke_command

SPEC = ModelSpec((TaskSpec("bump", 2),), input_shape=(2,), input_datatype="FP32")
VALUES = (-3.0, -1.0, -0.7, -0.0, 0.0, 0.3, 1.0, 2.0)
INPUTS = np.array(list(itertools.product(VALUES, repeat=2)), np.float32)


def create_backbone(function, spec=SPEC):
    class Module(torch.nn.Linear):
        def forward(self, inputs):
            return super().forward(function(inputs).float())

    return TorchBackbone(lambda: Module(2, 8), spec)


def create_saturating_backbone(spec):
    """Its exported graph is infinite at -200, far outside every probe."""

    def compute_log_sigmoid(inputs):
        if torch.onnx.is_in_onnx_export():
            return -(1 + (-inputs).exp()).log()
        return torch.nn.functional.logsigmoid(inputs)

    return create_backbone(compute_log_sigmoid, spec)


def assert_served_correctly(function, inputs, runtime):
    backbone = create_backbone(function)
    weights = backbone.initialize_weights(0)
    prepared = backbone.prepare(weights, 1)
    expected = backbone.compute_features(weights, inputs)
    np.testing.assert_allclose(prepared.compute_features(inputs), expected, atol=1e-5)
    assert prepared.runtime == runtime


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x // 0.5,
        lambda x: x // 0.1,
        lambda x: x.long() // 2,
        lambda x: x.long() // -2,
        lambda x: x % 0.1,
        lambda x: torch.div(x, 0.1, rounding_mode="floor"),
        lambda x: torch.atan2(x, x.flip(1)),
    ],
)
def test_corrected_operator_is_served_by_onnx_runtime(function):
    assert_served_correctly(function, INPUTS, "onnxruntime")


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x.long() >> 1,
        lambda x: x * x.any(1, keepdim=True),
        lambda x: torch.nn.functional.softplus(x, threshold=1),
    ],
)
def test_operator_that_is_wrong_outside_0_to_1_is_served_by_pytorch(function):
    assert_served_correctly(function, INPUTS, "pytorch")


@pytest.mark.parametrize(
    "function",
    [
        torch.log,
        lambda x: x.sqrt().relu(),
        lambda x: x / x.sum(1, keepdim=True),
        lambda x: torch.nn.functional.embedding(x.long(), torch.eye(3)).sum(1)[:, :2],
    ],
)
def test_module_with_a_restricted_domain_keeps_its_runtime(function):
    assert_served_correctly(function, INPUTS[INPUTS.min(1) > 0], "onnxruntime")


def test_activations_that_are_not_finite_give_no_int8_candidate():
    backbone = create_backbone(torch.sqrt)
    assert not list(backbone.generate_int8_candidates(backbone.initialize_weights(0), INPUTS))


def test_int8_ranges_of_an_export_without_corrections_stay_valid(monkeypatch):
    earlier, current = (create_backbone(lambda x: 2 * (x.abs() // 0.5)) for _ in range(2))
    weights = earlier.initialize_weights(0)
    with monkeypatch.context() as patch:
        patch.setattr(torch_export, "register_corrections", contextlib.nullcontext)
        candidate = next(earlier.generate_int8_candidates(weights, abs(INPUTS)))
    assert current.prepare({**weights, INT8_RANGES: candidate.ranges}, 1).precision == "int8"


def test_fit_refuses_a_graph_that_differs_from_the_module_on_the_dataset(tmp_path):
    labels = np.arange(40) % 2
    np.savez(tmp_path / "data.npz", inputs=-200 * np.eye(2)[labels], labels_bump=labels)
    options = ("--dataset", tmp_path / "data.npz", "--training-steps", 99, "-o", tmp_path / "model")
    with pytest.raises(InputError, match="ONNX Runtime and PyTorch answer 20 of 40 rows"):
        invoke_command("fit", "--model", f"{__name__}:create_saturating_backbone", *options)


class GradientDirections(torch.nn.Conv2d):
    def forward(self, images):
        kernel = torch.tensor([[1.0, 0, -1], [2, 0, -2], [1, 0, -1]]).expand(3, 1, 3, 3)
        vertical, horizontal = (
            torch.nn.functional.conv2d(images.permute(0, 3, 1, 2), weight, groups=3)
            for weight in (kernel.transpose(2, 3), kernel)
        )
        return super().forward(torch.atan2(vertical, horizontal + 1e-6)).relu().mean((2, 3))


@pytest.mark.parametrize("seed", range(4))
def test_atan2_of_rounding_errors_is_served_as_the_module_computes_it(seed):
    spec = ModelSpec(SPEC.tasks, input_shape=(96, 96, 3))
    backbone = TorchBackbone(lambda: GradientDirections(3, 8, 3), spec)
    weights = backbone.initialize_weights(seed)
    images = np.arange(5, 255, 25, np.uint8).repeat(96 * 96 * 3).reshape(-1, 96, 96, 3)
    actual = backbone.prepare(weights, 1).compute_features(images)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, images), atol=1e-4)


class DownscaledDirections(GradientDirections):
    def forward(self, images):
        downscaled = torch.nn.functional.avg_pool2d(images.permute(0, 3, 1, 2), 4)
        return super().forward(downscaled.permute(0, 2, 3, 1))


def test_atan2_after_a_downscale_is_served_as_the_module_computes_it():
    spec = ModelSpec(SPEC.tasks, input_shape=(96, 96, 3))
    images = np.arange(5, 255, 25, np.uint8).repeat(96 * 96 * 3).reshape(-1, 96, 96, 3)
    for seed in range(4):
        backbone = TorchBackbone(lambda: DownscaledDirections(3, 8, 3), spec)
        weights = backbone.initialize_weights(seed)
        actual = backbone.prepare(weights, 1).compute_features(images)
        np.testing.assert_allclose(actual, backbone.compute_features(weights, images), atol=1e-4)


@pytest.mark.parametrize(
    "function",
    [
        torch.nn.functional.logsigmoid,
        lambda x: torch.nn.functional.logsigmoid(x.double()),
        lambda x: (1 - (-x).double().sigmoid() + 1e-9).log(),
        lambda x: (x.sigmoid() + 1e-12).log(),
        lambda x: x.sigmoid().clamp(min=1e-12).log10(),
    ],
)
def test_logarithm_of_a_sigmoid_is_right_outside_the_probed_range(function):
    inputs = np.array([[-200, 0], [-17, 17], [200, -25]], np.float32)
    assert_served_correctly(lambda x: function(x) / 16, inputs, "onnxruntime")


@pytest.mark.parametrize(
    ("function", "runtime"),
    [
        (torch.nn.Softplus(), "onnxruntime"),
        (torch.nn.Softplus(beta=2), "onnxruntime"),
        (torch.nn.Softplus(threshold=5), "pytorch"),
        (lambda x: torch.nn.BCEWithLogitsLoss(reduction="none")(x, 0 * x), "pytorch"),
    ],
)
def test_saturating_operator_is_right_outside_the_probed_range(function, runtime):
    assert_served_correctly(function, np.array([[5.5, -30], [0, 20]], np.float32), runtime)


@pytest.mark.parametrize(
    ("function", "sigmoid_count"),
    [
        (lambda x: (x + torch.nn.functional.silu(x)).abs().log1p(), 1),
        (lambda x: (x * x.mean(1, keepdim=True).sigmoid()).abs().log1p(), 1),
        (lambda x: (x.sigmoid() * (-x).sigmoid()).log(), 0),
    ],
)
def test_logarithm_keeps_the_sigmoids_of_activations_and_gates(function, sigmoid_count):
    nodes = export_function(function).graph.node
    assert [node.op_type for node in nodes].count("Sigmoid") == sigmoid_count


def export_function(function):
    backbone = create_backbone(function)
    module = backbone.create_module(backbone.initialize_weights(0))
    return torch_export.export_module(module, INPUTS[:2]).proto


def test_arctangent_counts_as_atan2_only_with_a_variable_divisor():
    assert not has_atan2(export_function(lambda x: (x / 2).atan()))
    assert has_atan2(export_function(lambda x: (x / (x.flip(1) + 1e-6)).atan()))


class StandardizedAngles(torch.nn.Conv2d):
    def forward(self, images):
        centered = images - images.mean((1, 2, 3), keepdim=True)
        images = centered / (images.std((1, 2, 3), keepdim=True) + 1e-6)
        features = super().forward(images.permute(0, 3, 1, 2)).relu().mean((2, 3))
        return torch.atan2(features, 1 + features.flip(1))


def test_atan2_of_features_after_a_standardization_keeps_onnx_runtime():
    spec = ModelSpec(SPEC.tasks, input_shape=(96, 96, 3))
    backbone = TorchBackbone(lambda: StandardizedAngles(3, 8, 3), spec)
    assert backbone.prepare(backbone.initialize_weights(0), 1).runtime == "onnxruntime"


def compute_similarities(inputs):
    return torch.cosine_similarity(inputs[:, None], 1e-4 * torch.eye(2), dim=-1)


def test_cosine_similarity_of_small_vectors_is_served_by_onnx_runtime():
    assert_served_correctly(compute_similarities, INPUTS / 1e5, "onnxruntime")


@pytest.mark.parametrize("function", [torch.nn.functional.logsigmoid, compute_similarities])
def test_int8_ranges_of_an_export_without_rewrites_stay_valid(monkeypatch, function):
    earlier, current = (create_backbone(function) for _ in range(2))
    weights = earlier.initialize_weights(0)
    with monkeypatch.context() as patch:
        patch.setattr(torch_export, "rewrite_sigmoid_logarithms", lambda graph: None)
        patch.setattr(torch_export, "register_corrections", contextlib.nullcontext)
        candidate = next(earlier.generate_int8_candidates(weights, INPUTS))
    assert current.prepare({**weights, INT8_RANGES: candidate.ranges}, 1).precision == "int8"


class RemainderLoop(torch.nn.Linear):
    def forward(self, inputs):
        for _ in range(inputs.size(1)):
            inputs = (inputs * 1.5) % 1.0 / 2
        return torch.nn.functional.linear(inputs, self.weight, self.bias)


@pytest.mark.filterwarnings("ignore:.*torch.jit.script:DeprecationWarning")
def test_loop_that_reads_an_outer_constant_is_served_in_int8():
    backbone = TorchBackbone(lambda: torch.jit.script(RemainderLoop(2, 8)), SPEC)
    weights = backbone.initialize_weights(0)
    candidate = next(backbone.generate_int8_candidates(weights, abs(INPUTS)))
    assert backbone.prepare({**weights, INT8_RANGES: candidate.ranges}, 1).precision == "int8"


@pytest.mark.parametrize(
    ("function", "runtime"),
    [
        (lambda x: (x + 100).long() >> 1, "pytorch"),
        (lambda x: torch.bitwise_right_shift((x + 100).int(), 2), "pytorch"),
        (lambda x: 64 >> (x / 50).long(), "pytorch"),
        (lambda x: (x / 50).abs().byte() << torch.arange(6, 8), "pytorch"),
        (lambda x: (x + 100)[..., None].any(2), "pytorch"),
        (lambda x: (x + 100).long().clamp(min=0.5), "pytorch"),
        (lambda x: (x + 100).long().clamp_min(0.5), "pytorch"),
        (lambda x: x.long() << 1, "onnxruntime"),
        (lambda x: x.abs().byte() >> 1, "onnxruntime"),
        (lambda x: x.abs().byte() >> torch.arange(2).byte(), "onnxruntime"),
        (lambda x: x * (x.size(1) >> 1), "onnxruntime"),
        (lambda x: x * (x > 0).any(1, keepdim=True), "onnxruntime"),
        (lambda x: x.long().clamp(-3, 3) + x.clamp_min(0.5).clamp_max(9), "onnxruntime"),
    ],
)
def test_integer_operator_is_right_outside_the_probed_range(function, runtime):
    inputs = np.array([[-201, 0], [3, 201]], np.float32)
    assert_served_correctly(lambda x: function(x) / 64, inputs, runtime)


def test_clamp_of_a_count_to_a_whole_number_keeps_its_runtime():
    def compute_masked_mean(inputs):
        return inputs.relu() / (inputs > 0).sum(1, keepdim=True).clamp(min=1.0)

    assert_served_correctly(compute_masked_mean, INPUTS, "onnxruntime")


@pytest.mark.parametrize("compare", [torch.eq, torch.ne, torch.lt, torch.le, torch.gt, torch.ge])
@pytest.mark.parametrize(
    ("dtype", "constant", "runtime"),
    [(torch.uint8, -1, "pytorch"), (torch.int8, 383, "pytorch"), (torch.uint8, 255, "onnxruntime")],
)
def test_comparison_with_a_constant_that_wraps_is_right(compare, dtype, constant, runtime):
    inputs = np.array([[255, 0], [3, 127]], np.float32)
    assert_served_correctly(lambda x: compare(x.abs().long().to(dtype), constant), inputs, runtime)


def test_exported_operator_is_right_outside_the_probed_range():
    backbone = create_backbone(lambda inputs: inputs.abs().byte() == -1)  # PyTorch reads 255
    weights, inputs = backbone.initialize_weights(0), np.array([[255, 0]], np.float32)
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, inputs), atol=1e-3)


def test_clamp_of_a_count_to_a_whole_number_gives_floats():
    def replace_rare_count(inputs):
        count = (inputs > 1e5).sum(1, keepdim=True)
        return count.clamp(min=1.0).masked_fill(count == 2, 0.9).expand(-1, 2)

    inputs = np.array([[2e5, 2e5], [0, 1]], np.float32)
    assert_served_correctly(replace_rare_count, inputs, "onnxruntime")
