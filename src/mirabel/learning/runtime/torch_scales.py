"""Finds, measures and trains the scaled layers of a PyTorch module; see model/scales.py.

Layers are intercepted as calls of `torch.nn.functional`, and identified by their weight. A module
hook would not do: some libraries apply the activation inside the normalisation module.
"""

import contextlib
import functools
import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
import torch
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.overrides import TorchFunctionMode

from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.heads import create_slices
from mirabel.learning.model.low_rank import COEFFICIENTS, LowRankKernels
from mirabel.learning.model.scales import (
    ANCHOR_DEVIATION,
    ANCHOR_MEAN,
    Anchoring,
    LayerHook,
    ScaledLayer,
    ScaledPass,
)
from mirabel.learning.runtime.torch_modules import flatten_values, weight_features
from mirabel.learning.runtime.torch_rows import apply_to_batch, get_batch, is_under_vmap

_PRODUCTS = (functional.linear, functional.conv1d, functional.conv2d, functional.conv3d)
_ARGUMENT_NAMES: dict[Any, tuple[str, ...]] = {
    **dict.fromkeys(
        _PRODUCTS, ("input", "weight", "bias", "stride", "padding", "dilation", "groups")
    ),
    functional.group_norm: ("input", "num_groups", "weight", "bias"),
    functional.batch_norm: (
        *("input", "running_mean", "running_var", "weight", "bias"),
        *("training", "momentum", "eps"),
    ),
}
_EPSILON = 1e-5  # added to a variance, unless the layer has its own
_DEVIATION_MIN = 1e-6
_MEASURED_BATCH_SIZE = 16
_TRIAL_ROW_COUNT = 2
# bfloat16 must exceed both limits to be refused: journal/bug-bfloat16-breaks-valid-modules.md.
_BFLOAT16_ERROR_MAX = 0.05  # relative, of the features
_BFLOAT16_NOISE_RATIO_MAX = 4.0  # of that error to the effect of noise in the inputs' lowest bit
_CACHED_VALUE_COUNT = 1 << 17  # their float32 copies stay in the L2 cache


class ModuleSource(Protocol):
    buffer_names: frozenset[str]
    # The passes that bfloat16 computes well enough, by the anchors' hash and `is_frozen`.
    precise_passes: set[tuple[int, bool]]

    def create_module(self, weights: Weights) -> Any: ...

    def is_batched(self, weights: Weights, row_count: int) -> bool: ...

    def call_module(self, module: Any, inputs: Array, is_batched: bool = False) -> Any: ...


class _Call(NamedTuple):
    function: Any
    arguments: Sequence[Any]
    keywords: Mapping[str, Any]
    is_float32: bool = False  # even under autocast

    def run(self) -> Any:
        if self.is_float32:
            values, *others = self.arguments
            with torch.autocast("cpu", enabled=False):
                return self.function(values.float(), *others, **self.keywords).to(values.dtype)
        return self.function(*self.arguments, **self.keywords)

    def get_argument(self, name: str) -> Any:
        """Return `None` unless `function` is one of `_ARGUMENT_NAMES`."""
        names = _ARGUMENT_NAMES.get(self.function, ())
        if name in names[: len(self.arguments)]:
            return self.arguments[names.index(name)]
        return self.keywords.get(name) if names else None

    def flatten_positions(self, output: Any) -> Any:
        """Return `output` with the channels on axis 1."""
        return (
            output.reshape(-1, output.shape[-1]) if self.function is functional.linear else output
        )


class _Interceptor(TorchFunctionMode):  # type: ignore[misc]
    def __init__(self, run_call: Callable[[_Call], Any]) -> None:
        super().__init__()
        self._run_call = run_call

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        return self._run_call(_Call(function, arguments, keywords or {}))


def find_scaled_layers(
    source: ModuleSource, weights: Weights, inputs: Array, batch_norm_only: bool
) -> tuple[ScaledLayer, ...]:
    """Return the trainable layers that have a bias, run once and reach the features, in order.

    A convolution or dense layer is left out if a normalisation that has a scale reads its output.
    """
    module = source.create_module(weights)
    names = {
        id(tensor): name
        for name, tensor in module.named_parameters()
        if name not in source.buffer_names
    }
    use_counts: Counter[str] = Counter()
    outputs: dict[ScaledLayer, Any] = {}

    def record_call(call: _Call) -> Any:
        output = call.run()
        # Reading a shape is not a use. An assignment to a slice, which returns `None`, is one.
        if output is None or any(map(torch.is_tensor, flatten_values([output]))):
            values = flatten_values([*call.arguments, *call.keywords.values()])
            use_counts.update(names[id(value)] for value in values if id(value) in names)
        weight_name, bias_name = (names.get(id(call.get_argument(n))) for n in ("weight", "bias"))
        if weight_name is None or bias_name is None:
            return output
        if call.function not in _PRODUCTS:
            for layer in [key for key in outputs if outputs[key] is call.get_argument("input")]:
                del outputs[layer]
        if call.function is functional.batch_norm or not batch_norm_only:
            outputs[ScaledLayer(weight_name, bias_name, len(weights[bias_name]))] = output
        return output

    with _Interceptor(record_call):
        features = source.call_module(module, inputs)
    if features.requires_grad:
        features.sum().backward()
    return tuple(
        layer
        for layer in outputs
        if use_counts[layer.weight_name] == use_counts[layer.bias_name] == 1
        and module.get_parameter(layer.bias_name).grad is not None
    )


def measure_anchors(
    source: ModuleSource, weights: Weights, layers: Sequence[ScaledLayer], inputs: Array
) -> Weights:
    """Return the tensors `ANCHOR_MEAN` and `ANCHOR_DEVIATION`, measured on `inputs`.

    They are NaN for a layer that no row reaches.
    """
    module = source.create_module(weights)
    indices = _index_layers(module, layers)
    # By layer: the count of values, their sum and the sum of their squares.
    sums = [np.zeros((3, layer.channel_count)) for layer in layers]

    def record_call(call: _Call) -> Any:
        output = call.run()
        index = indices.get(id(call.get_argument("weight")))
        if index is not None and output.numel():
            values = call.flatten_positions(get_batch(output)).double()
            variance, mean = torch.var_mean(values, [0, *range(2, values.ndim)], correction=0)
            slope, _, epsilon = _describe_normalization(call)
            moments = (torch.ones_like(mean), mean, mean**2 + variance + slope**2 * epsilon)
            sums[index] += len(values) * torch.stack(moments).numpy()
        return output

    with torch.no_grad(), _Interceptor(record_call):
        for start in range(0, len(inputs), _MEASURED_BATCH_SIZE):
            batch = inputs[start : start + _MEASURED_BATCH_SIZE]
            source.call_module(module, batch, source.is_batched(weights, len(batch)))
    counts, totals, squares = np.concatenate([np.zeros((3, 0)), *sums], axis=1)
    counts[counts == 0] = np.nan
    means = totals / counts
    deviations = np.sqrt(np.maximum(squares / counts - means**2, _DEVIATION_MIN**2))
    return {ANCHOR_MEAN: means.astype(np.float32), ANCHOR_DEVIATION: deviations.astype(np.float32)}


class TorchScaledNetwork:
    """Runs training passes in which each scaled layer is normalised by its batch's statistics.

    If the module accepts them, the passes use channels-last tensors and, where the CPU has it,
    bfloat16. Its 8 significant bits would lose the signal of float32 inputs that have an offset.
    The caller may change the parameters in `weights` in place between passes.
    """

    def __init__(self, source: ModuleSource, weights: Weights, anchoring: Anchoring) -> None:
        self._source = source
        self._weights = weights
        self._anchoring = anchoring
        self._sizes = [layer.channel_count for layer in anchoring.layers]
        self._channels = create_slices(tuple(self._sizes))
        self._anchor_mean = torch.tensor(weights[ANCHOR_MEAN])
        self._anchor_deviation = torch.tensor(weights[ANCHOR_DEVIATION])
        self._low_rank = LowRankKernels(anchoring.kernel_names, weights)
        self._is_optimized = True
        self._is_backward_checked = False
        self._anchor_hash = hash(weights[ANCHOR_MEAN].tobytes())  # only a new model changes it
        self._kernels: dict[str, Any] = {}  # converted weights, by name
        self._normalizations: dict[int, tuple[Any, Any, float]] = {}  # by layer

    def run_forward(self, inputs: Array, gain: FloatArray, shift: FloatArray) -> ScaledPass:
        return self._run_checked(inputs, gain, shift, False, None)

    def run_frozen(
        self, inputs: Array, gain: FloatArray, shift: FloatArray, hook: LayerHook | None = None
    ) -> ScaledPass:
        with torch.set_grad_enabled(hook is None):
            return self._run_checked(inputs, gain, shift, True, hook)

    def _run_checked(
        self,
        inputs: Array,
        gain: FloatArray,
        shift: FloatArray,
        is_frozen: bool,
        hook: LayerHook | None,
    ) -> ScaledPass:
        if self._is_optimized:
            # Such as from `view` of a channels-last tensor, or the module's check of a dtype.
            with contextlib.suppress(Exception):
                is_checked = (self._anchor_hash, is_frozen) in self._source.precise_passes
                if not is_checked and self._uses_bfloat16(inputs):
                    self._check_precision(inputs[:_TRIAL_ROW_COUNT], gain, shift, is_frozen)
                if not self._is_backward_checked and hook is None:
                    trial = self._run_forward(
                        inputs[:_TRIAL_ROW_COUNT], gain, shift, is_frozen, None
                    )
                    trial.backward(np.ones_like(trial.features))
                    self._is_backward_checked = True
                result = self._run_forward(inputs, gain, shift, is_frozen, hook)
                if _are_finite(result.features, result.mean, result.log_deviation):
                    return result
            self._disable_optimizations()
        return self._run_forward(inputs, gain, shift, is_frozen, hook)

    def _uses_bfloat16(self, inputs: Array) -> bool:
        return self._is_optimized and inputs.dtype == np.uint8 and has_fast_bfloat16()

    def _check_precision(
        self, inputs: Array, gain: FloatArray, shift: FloatArray, is_frozen: bool
    ) -> None:
        """Raise `ArithmeticError` if bfloat16 changes the features far more than noise does."""

        def compute_features(rows: Array, is_optimized: bool) -> FloatArray:
            self._is_optimized = is_optimized
            try:
                with torch.no_grad():
                    return self._run_forward(rows, gain, shift, is_frozen, None).features
            finally:
                self._is_optimized = True

        expected = compute_features(inputs, is_optimized=False)
        error = np.linalg.norm(compute_features(inputs, is_optimized=True) - expected)
        if error > _BFLOAT16_ERROR_MAX * np.linalg.norm(expected):
            noisy = inputs ^ np.random.default_rng(0).integers(2, size=inputs.shape, dtype=np.uint8)
            noise = np.linalg.norm(compute_features(noisy, is_optimized=False) - expected)
            if error > _BFLOAT16_NOISE_RATIO_MAX * noise:
                raise ArithmeticError(f"bfloat16 changes the features by {error:g}")
        self._source.precise_passes.add((self._anchor_hash, is_frozen))

    def _disable_optimizations(self) -> None:
        self._is_optimized, self._kernels = False, {}

    def _run_forward(
        self,
        inputs: Array,
        gain: FloatArray,
        shift: FloatArray,
        is_frozen: bool,
        hook: LayerHook | None,
    ) -> ScaledPass:
        is_batched = self._source.is_batched(self._weights, len(inputs))
        kernels = self._low_rank.compute_kernels(self._weights)
        # A module may cache what it derives from its weights, so each pass needs a fresh one.
        module = self._source.create_module({**self._weights, **kernels})
        parameters, names = {}, {}
        for name, tensor in module.named_parameters():
            names[id(tensor)] = name
            is_trained = self._anchoring.trains_base and name not in self._source.buffer_names
            if tensor.requires_grad_(is_trained or name in kernels).requires_grad:
                parameters[name] = tensor
                self._kernels.pop(name, None)
        indices = _index_layers(module, self._anchoring.layers)
        anchor_mean, anchor_deviation = self._anchor_mean, self._anchor_deviation
        leaves = [torch.tensor(values, requires_grad=True) for values in (gain, shift)]
        mean, deviation = anchor_mean.clone(), anchor_deviation.clone()
        columns = (anchor_deviation * (1 + leaves[0]), anchor_mean + anchor_deviation * leaves[1])
        parts = [column.split(self._sizes) for column in (*columns, mean, deviation) if self._sizes]
        use_bfloat16 = self._uses_bfloat16(inputs)

        def run_call(call: _Call) -> Any:
            index = indices.get(id(call.get_argument("weight")))
            if self._is_optimized and call.function in _PRODUCTS and len(call.arguments) > 1:
                call = self._optimize_product(call, names.get(id(call.arguments[1])), use_bfloat16)
            # These hooks override those of activation checkpointing, whose recomputation in the
            # backward pass would run the layers without their scales.
            with torch.autograd.graph.saved_tensors_hooks(torch.Tensor.detach, lambda saved: saved):
                if index is None:
                    return call.run()
                is_batch_norm = call.function is functional.batch_norm
                output = call.get_argument("input") if is_batch_norm else call.run()
                # A loop over the rows has no statistics of the batch.
                has_batch = is_batched or len(inputs) == 1 or is_under_vmap(output)
                if self._is_optimized and not has_batch:
                    raise RuntimeError("the optimisations may be why `vmap` failed")
                value_count_min = len(inputs) + 1 if has_batch and not is_frozen else math.inf
                columns = [part[index] for part in parts]
                if hook and is_batch_norm and self._channels[index].stop <= hook.channel_count:
                    values = get_batch(output)
                    if len(values) == len(inputs) and values.shape[2:].numel() > 1:
                        columns[:2] = self._call_hook(hook, index, call, values)
                scale_layer = functools.partial(
                    self._scale_layer, index, call, value_count_min, *columns
                )
                return apply_to_batch(scale_layer, output)

        with (
            torch.autocast("cpu", torch.bfloat16, use_bfloat16),
            sdpa_kernel(SDPBackend.MATH),  # the fused kernel's backward pass is slower on a CPU
            _Interceptor(run_call),
        ):
            features = self._source.call_module(module, inputs, is_batched).float()
        return ScaledPass(
            features.detach().numpy(),
            ((mean - anchor_mean) / anchor_deviation).numpy(),
            (deviation / anchor_deviation).log().numpy(),
            functools.partial(self._run_backward, features, leaves, parameters),
        )

    def _call_hook(self, hook: LayerHook, index: int, call: _Call, values: Any) -> tuple[Any, Any]:
        """Return the scale and offset of a batch norm whose input is `values`."""
        channels = self._channels[index]
        anchor_mean, anchor_deviation = (
            self._anchor_mean[channels],
            self._anchor_deviation[channels],
        )
        slope, intercept, _ = _describe_normalization(call)
        parts = values.split(max(_CACHED_VALUE_COUNT // values[0].numel(), 1))
        mean, variance = map(torch.cat, zip(*map(_measure_rows, parts), strict=True))
        variance *= (slope / anchor_deviation) ** 2
        mean = (slope * mean + intercept - anchor_mean) / anchor_deviation
        moments = torch.stack([mean, variance + mean**2], dim=1).numpy()
        gain, shift = map(torch.tensor, hook.function(channels, moments))
        return anchor_deviation * (1 + gain), anchor_mean + anchor_deviation * shift

    def _run_backward(
        self, features: Any, leaves: Sequence[Any], tensors: Mapping[str, Any], gradient: FloatArray
    ) -> tuple[FloatArray, FloatArray, dict[str, FloatArray]]:
        targets = [*leaves, *tensors.values()]
        results = torch.autograd.grad(
            weight_features(features, gradient), targets, materialize_grads=True
        )
        gain, shift, *others = (item.detach().to_dense().contiguous().numpy() for item in results)
        if self._is_optimized and not _are_finite(gain, shift, *others):
            self._disable_optimizations()  # the optimiser skips this step
        gradients = dict(zip(tensors, others, strict=True))
        if self._anchoring.kernel_names:
            gradients = {COEFFICIENTS: self._low_rank.project_gradients(gradients)}
        return gain, shift, gradients

    def _optimize_product(self, call: _Call, name: str | None, use_bfloat16: bool) -> _Call:
        """`name` is that of the weight, if it is a parameter."""
        values, weight, *others = call.arguments
        # With a stride, the backward pass of a grouped convolution has no fast bfloat16 kernel.
        is_float32 = not use_bfloat16 or (
            np.max(call.get_argument("stride") or 1) > 1 and (call.get_argument("groups") or 1) > 1
        )
        if name is not None:
            if name not in self._kernels:
                dtype = torch.float32 if is_float32 else torch.bfloat16
                layout = torch.channels_last if weight.ndim == 4 else torch.contiguous_format
                self._kernels[name] = weight.to(dtype, memory_format=layout)
            weight = self._kernels[name]
        if is_under_vmap(values) and not is_float32:  # autocast misses a convolution there
            values, weight, *others = (
                item.bfloat16() if torch.is_tensor(item) else item
                for item in (values, weight, *others)
            )
        return _Call(call.function, (values, weight, *others), call.keywords, is_float32)

    def _scale_layer(
        self,
        index: int,
        call: _Call,
        value_count_min: float,
        scale: Any,
        offset: Any,
        mean: Any,
        deviation: Any,
        output: Any,
    ) -> Any:
        """Return `scale * (output - mean) / deviation + offset`, with the batch's statistics.

        `mean` and `deviation` hold the anchors, and receive those statistics. A layer with fewer
        than `value_count_min` values per channel keeps its anchors. For a batch norm, `output` is
        the layer's input.
        """
        values = call.flatten_positions(output)
        if index not in self._normalizations:
            self._normalizations[index] = _describe_normalization(call)
        slope, intercept, epsilon = self._normalizations[index]
        if values.numel() < value_count_min * len(scale):
            shape = (-1, *[1] * (values.ndim - 2))
            factor = scale / deviation.clone()  # other layers write to its storage
            bias = offset + factor * (intercept - mean)
            if math.isinf(value_count_min) and values.ndim > 2:  # one pass, with no float32 copy
                identity = (torch.zeros_like(mean), torch.full_like(mean, 0.5))
                values = functional.batch_norm(values, *identity, factor * slope, bias, eps=0.5)
            else:
                values = torch.addcmul(bias.view(shape), values, (factor * slope).view(shape))
            return values.reshape(output.shape)
        batch_mean, variance = torch.zeros_like(mean), torch.zeros_like(mean)
        values = functional.batch_norm(
            values, batch_mean, variance, scale * slope.sign(), offset, True, 1.0, epsilon
        )
        mean.copy_(slope * batch_mean + intercept)
        deviation.copy_((slope.abs() * (variance + epsilon).sqrt()).clamp_min(_DEVIATION_MIN))
        return values if values.shape == output.shape else values.reshape(output.shape)


@functools.cache
def has_fast_bfloat16() -> bool:
    """Without these instructions, bfloat16 is emulated and slower than float32."""
    flags = Path("/proc/cpuinfo").read_text().split()
    return not {"avx512_bf16", "amx_bf16", "bf16"}.isdisjoint(flags)


def _measure_rows(values: Any) -> tuple[Any, Any]:
    """Return the mean and the variance of each row's channels."""
    values, axes = values.float(), [*range(2, values.ndim)]
    mean = values.mean(axes, keepdim=True)
    return mean.flatten(1), (values - mean).square_().mean(axes)


def _are_finite(*arrays: FloatArray) -> bool:
    return all(np.isfinite(array).all() for array in arrays)


def _describe_normalization(call: _Call) -> tuple[Any, Any, float]:
    """Return the slope, intercept and epsilon of a batch norm, or else those of the identity."""
    if call.function is not functional.batch_norm:
        return torch.ones(()), torch.zeros(()), _EPSILON
    weight, bias, mean, variance, epsilon = map(
        call.get_argument, ("weight", "bias", "running_mean", "running_var", "eps")
    )
    slope = weight.detach() / (variance + epsilon).sqrt()
    return slope, bias.detach() - slope * mean, epsilon


def _index_layers(module: Any, layers: Collection[ScaledLayer]) -> dict[int, int]:
    """Return each layer's index by the `id` of its weight."""
    tensors = dict(module.named_parameters())
    return {id(tensors[layer.weight_name]): index for index, layer in enumerate(layers)}
