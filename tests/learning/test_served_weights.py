"""A prepared version computes what a new module computes after `load_state_dict`."""

import concurrent.futures
import gc
import queue
import time
import weakref

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

import mirabel
from mirabel.common.errors import InputError
from mirabel.learning.fitting.checkpoints import import_backbone, read_checkpoint
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.runtime import torch_adapter
from mirabel.learning.runtime.onnx_runtime import OnnxSession
from mirabel.learning.training.gradients import expand_gradient

INPUTS = np.random.default_rng(1).integers(256, size=(4, 4, 6), dtype=np.uint8)


class Dense(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(24, 8)
        self.adapter = nn.Parameter(torch.zeros(8))

    def forward(self, images):
        return self.adapt(self.layer(images.flatten(1)))

    def adapt(self, values):
        return values + self.adapter


class CachedTensor(Dense):
    """Caches in evaluation mode, as timm's LeViT does with its attention biases."""

    cache = None

    def adapt(self, values):
        if self.cache is None:
            self.cache = 2 * self.adapter
        return values + self.cache


class FilledCache(CachedTensor):
    """Has run before it is returned, as a lazy module must, and drops its cache to train."""

    def __init__(self):
        super().__init__()
        with torch.no_grad():
            self(torch.zeros(1, 4, 6))

    def train(self, mode=True):
        self.cache = None if mode else self.cache
        return super().train(mode)


class TracedRowCount(Dense):
    def adapt(self, values):
        return values[: len(values)] + self.adapter


class InPlaceView(Dense):
    def adapt(self, values):
        values.view(-1, 2, 4)[:, 0].add_(self.adapter[:4])
        return values


class DataAttribute(Dense):
    def adapt(self, values):
        return values + self.adapter.data


class Closure(Dense):
    def __init__(self):
        super().__init__()
        self.adapt = lambda values: values + self.adapter


class Alias(Dense):
    def __init__(self):
        super().__init__()
        self.alias = self.adapter.data[:1]

    def adapt(self, values):
        return values + self.alias


class Squeeze(Dense):
    def adapt(self, values):
        return values[:, :, None].squeeze()


class IllConditioned(Dense):
    def adapt(self, values):
        return (values * 20_000).sin()


class SqueezeBeforeNormalization(Dense):
    def __init__(self):
        super().__init__()
        self.normalization = nn.BatchNorm1d(8)

    def adapt(self, values):
        return self.normalization(values.squeeze())


class Tied(Dense):
    def __init__(self):
        super().__init__()
        self.another = self.layer  # sorts first, so safetensors keeps this name


class Wrapper(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.tensor(0.5))
        self.net = Dense()

    def forward(self, images):
        return self.net(images - self.mean)


class WrapperWithParameter(Wrapper):
    def __init__(self):
        super().__init__()
        self.gain = nn.Parameter(torch.ones(()), requires_grad=False)


def create_backbone(spec):
    return mirabel.TorchBackbone(globals()[spec.input_name], spec)


def load_model(module_type):
    tasks, factory = (mirabel.TaskSpec("task", 2),), f"{__name__}:create_backbone"
    model = mirabel.Model(mirabel.ModelSpec(tasks, factory, module_type.__name__, (4, 6)))
    assert model.feature_count == 8
    return model


def draw_weights(model, seed):
    generator = np.random.default_rng(seed)
    return {
        name: generator.standard_normal(tensor.shape, np.float32)
        for name, tensor in model.initialize_weights(0).items()
    }


def compute_expected_features(module_type, weights):
    module = module_type().train().eval()
    module.load_state_dict({name: torch.tensor(weights[name]) for name in module.state_dict()})
    return module(torch.tensor(INPUTS) / 255).detach().numpy()


@pytest.mark.parametrize(
    ("module_type", "runtime"),
    [
        (CachedTensor, "onnxruntime"),
        (FilledCache, "onnxruntime"),
        (TracedRowCount, "onnxruntime"),
        (InPlaceView, "onnxruntime"),
        (DataAttribute, "pytorch"),
        (Closure, "onnxruntime"),
        (Alias, "pytorch"),
        (Squeeze, "onnxruntime"),
    ],
)
def test_every_version_is_served_and_trained_with_its_own_weights(module_type, runtime, caplog):
    model = load_model(module_type)
    for weights in (model.initialize_weights(0), draw_weights(model, 1), draw_weights(model, 2)):
        expected, prepared = compute_expected_features(module_type, weights), model.prepare(weights)
        for actual in (
            prepared.compute_features(INPUTS),
            np.concatenate([prepared.compute_features(row[None]) for row in INPUTS]),
            model.backbone.compute_features(weights, INPUTS),
            model.backbone.run_forward(weights, INPUTS, update_buffers=False).features,
        ):
            np.testing.assert_allclose(actual, expected, atol=1e-5, strict=True)
    assert prepared.runtime == runtime
    assert ("serving_with_pytorch" in caplog.messages) == (runtime == "pytorch")


@pytest.mark.parametrize("module_type", [CachedTensor, Closure])
def test_a_cached_or_captured_parameter_has_a_gradient_at_every_step(module_type):
    model = load_model(module_type)
    for seed in range(2):
        features, run_backward = model.backbone.run_forward(
            draw_weights(model, seed), INPUTS, update_buffers=False
        )
        assert expand_gradient(run_backward(np.ones_like(features))["adapter"]).min() >= 4


def test_amplified_rounding_errors_are_not_a_mismatch():
    model = load_model(IllConditioned)
    assert model.prepare(draw_weights(model, 1)).runtime == "onnxruntime"


def test_integer_kernels_that_differ_from_the_quantized_model_are_not_used(monkeypatch, caplog):
    model = load_model(Dense)
    weights = model.initialize_weights(0)
    weights = {
        **weights,
        INT8_RANGES: next(model.backbone.generate_int8_candidates(weights, INPUTS)).ranges,
    }
    create_session = OnnxSession.__init__

    def create_saturating_session(self, graph, tensors, thread_count, is_optimized=True):
        if is_optimized:
            tensors = {name: tensor.clip(-40, 40) for name, tensor in tensors.items()}
        create_session(self, graph, tensors, thread_count, is_optimized)

    monkeypatch.setattr(OnnxSession, "__init__", create_saturating_session)
    prepared = model.prepare(weights)
    assert (prepared.runtime, prepared.precision) == ("onnxruntime", "fp32")
    assert "integer kernels differ" in caplog.records[-1].reason


def test_threads_never_share_the_cache_of_a_module_that_pytorch_serves(monkeypatch):
    class CachedAlias(Alias, CachedTensor):
        def adapt(self, values):
            was_filled = self.cache is not None
            result = CachedTensor.adapt(self, values + self.alias)
            cache = self.cache
            time.sleep(0.005)  # another thread would reset the cache now
            cache_states.put((was_filled, self.cache is cache))
            return result

    cache_states = queue.SimpleQueue()  # a write to a list would be undone after each pass
    monkeypatch.setitem(globals(), "CachedAlias", CachedAlias)
    model = load_model(CachedAlias)
    model.prepare(model.initialize_weights(0))
    prepared = model.prepare(draw_weights(model, 1))
    while not cache_states.empty():
        cache_states.get()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(prepared.compute_features, [INPUTS] * 8))
    assert [cache_states.get() for _ in range(cache_states.qsize())] == [(False, True)] * 8


def test_the_probe_keeps_its_contrast_after_a_filter():
    spec = mirabel.ModelSpec((mirabel.TaskSpec("task", 2),), input_shape=(96, 96, 3))
    probe = torch_adapter._create_block_inputs(spec)
    assert probe.reshape(24, 4, 24, 4, 3).mean(axis=(1, 3)).std() > 0.9 * probe.std()


def test_a_module_that_fails_on_one_row_is_refused():
    with pytest.raises(InputError, match=r"\[1, 4, 6\].* raised ValueError"):
        load_model(SqueezeBeforeNormalization)


def test_modules_with_reference_cycles_are_freed_without_a_collection(monkeypatch):
    class Cyclic(Alias):
        def __init__(self):
            super().__init__()
            self.cycle = lambda: self
            modules.add(self)

    modules = weakref.WeakSet()
    monkeypatch.setitem(globals(), "Cyclic", Cyclic)
    model = load_model(Cyclic)
    model.prepare(model.initialize_weights(0))
    weights = draw_weights(model, 1)
    gc.disable()
    try:
        modules.clear()
        prepared = model.prepare(weights)
        assert (prepared.runtime, len(modules)) == ("pytorch", 1)
        del prepared
        assert not modules
    finally:
        gc.enable()


@pytest.mark.parametrize(
    ("module_type", "saved_type", "prefix"), [(Wrapper, Dense, "net."), (Tied, Tied, "")]
)
def test_a_checkpoint_of_a_wrapped_or_tied_network_is_read(
    tmp_path, module_type, saved_type, prefix
):
    saved = saved_type()
    safetensors.torch.save_model(saved, tmp_path / "checkpoint")
    checkpoint = read_checkpoint(tmp_path / "checkpoint")
    weights, unused_names = import_backbone(load_model(module_type), checkpoint)
    np.testing.assert_array_equal(weights[f"{prefix}layer.weight"], saved.layer.weight.detach())
    assert unused_names == []


def test_a_wrappers_own_parameter_must_be_in_the_checkpoint(tmp_path):
    safetensors.torch.save_model(Dense(), tmp_path / "checkpoint")
    with pytest.raises(InputError, match="'gain' is missing"):
        import_backbone(load_model(WrapperWithParameter), read_checkpoint(tmp_path / "checkpoint"))
