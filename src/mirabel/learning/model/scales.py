"""An anchored model: rounds change one scale and one shift per channel, and not the base weights.

An anchor is a channel's mean `m` and standard deviation `d` on the gate's data. With the running
mean `u` and log deviation `v`, both in units of the anchor, a layer's output `y` becomes

    m + d * ((1 + gain) * ((y - m) / d - u) / exp(v) + shift)

which is `y` while all four are zero. It is affine in `y`, so it folds into the layer's weight and
bias. One learning rate suits every layer in these units. See journal/scales.md.
"""

import math
from collections.abc import Callable, Sequence
from typing import Annotated, NamedTuple, Protocol, runtime_checkable

import msgspec
import numpy as np

from mirabel.common.structs import PositiveInt
from mirabel.learning.model import low_rank
from mirabel.learning.model.backbone import CLASS_MOMENTS, Array, FloatArray, Weights

# Each of these has one element per channel, with the layers in order.
GAIN = "scales.gain"
SHIFT = "scales.shift"
RUNNING_MEAN = "statistics.mean"
RUNNING_LOG_DEVIATION = "statistics.log_deviation"
ANCHOR_MEAN = "anchors.mean"
ANCHOR_DEVIATION = "anchors.deviation"
# `[task_count, ANCHOR_ROW_COUNT]`: the labels of the frames that the anchors were measured on.
ANCHOR_LABELS = "anchors.labels"
ANCHOR_ROW_COUNT = 256
ANCHOR_VARIATION = "anchors.variation"  # `[1]`: `measure_variation` of those frames

PARAMETER_NAMES = (GAIN, SHIFT, RUNNING_MEAN, RUNNING_LOG_DEVIATION)
CHANNEL_TENSOR_NAMES = (*PARAMETER_NAMES, ANCHOR_MEAN, ANCHOR_DEVIATION)

# A constant input has a deviation of zero, which would amplify any other input without bound.
DEVIATION_RATIO_MAX = 16.0
STATISTIC_LIMITS = {RUNNING_MEAN: 16.0, RUNNING_LOG_DEVIATION: math.log(DEVIATION_RATIO_MAX)}

_UNFOLDED_NAMES = (
    *(ANCHOR_LABELS, ANCHOR_VARIATION, CLASS_MOMENTS),
    *(low_rank.COEFFICIENTS, low_rank.DIRECTIONS),
)
_RUN_LENGTH = 32
_LAYER_COUNT_MAX = 4096


class ScaledLayer(NamedTuple):
    """Two tensors whose first axis is the channel, and in which the layer's output is linear."""

    weight_name: str
    bias_name: str
    channel_count: PositiveInt


class Anchoring(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    layers: Annotated[tuple[ScaledLayer, ...], msgspec.Meta(max_length=_LAYER_COUNT_MAX)]
    # If true, rounds also change the base weights, as FedAvg with averaged statistics does.
    trains_base: bool = False
    # The kernels that also get a change of low rank; see low_rank.py.
    kernel_names: Annotated[tuple[str, ...], msgspec.Meta(max_length=_LAYER_COUNT_MAX)] = ()

    @property
    def channel_count(self) -> int:
        return sum(layer.channel_count for layer in self.layers)


class ScaledPass(NamedTuple):
    features: FloatArray
    # The batch's statistics, in the units of `RUNNING_MEAN` and `RUNNING_LOG_DEVIATION`.
    mean: FloatArray
    log_deviation: FloatArray
    # Maps the features' gradient to those of the gain, the shift and the trained base weights.
    backward: Callable[[FloatArray], tuple[FloatArray, FloatArray, dict[str, FloatArray]]]


class LayerHook(NamedTuple):
    """Called in order for each batch norm on positions among the first `channel_count` channels.

    It gets the layer's channels, and `[rows, 2, channels]`: each row's mean and mean square, in
    anchor units. It returns the layer's gain and shift. A pass may call it again from the start.
    """

    channel_count: int
    function: Callable[[slice, FloatArray], tuple[FloatArray, FloatArray]]


class ScaledNetwork(Protocol):
    def run_forward(self, inputs: Array, gain: FloatArray, shift: FloatArray) -> ScaledPass:
        """Run a training pass, with the batch's statistics in place of the running ones."""

    def run_frozen(
        self, inputs: Array, gain: FloatArray, shift: FloatArray, hook: LayerHook | None = None
    ) -> ScaledPass:
        """Run a pass with statistics of zero; see `merge_statistics`.

        With `hook`, its `backward` must not be called.
        """


@runtime_checkable
class ScalableBackbone(Protocol):
    def find_scaled_layers(
        self, weights: Weights, batch_norm_only: bool
    ) -> tuple[ScaledLayer, ...]: ...

    def measure_anchors(
        self, weights: Weights, layers: Sequence[ScaledLayer], inputs: Array
    ) -> Weights:
        """Return the tensors `ANCHOR_MEAN` and `ANCHOR_DEVIATION`; NaN where no row arrives."""

    def create_scaled_network(self, weights: Weights, anchoring: Anchoring) -> ScaledNetwork:
        """`weights` are those of the anchored model, not folded."""


def measure_variation(inputs: Array) -> float:
    """Return the standard deviation between rows. Averaging runs of values removes sensor noise."""
    rows = inputs.reshape(len(inputs), -1)
    sums = np.add.reduceat(rows, range(0, rows.shape[1], _RUN_LENGTH), axis=1, dtype=np.float32)
    return math.sqrt(sums.var(axis=0).mean()) / _RUN_LENGTH


def merge_statistics(
    gain: FloatArray, shift: FloatArray, mean: FloatArray, log_deviation: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the gain and shift that compute the same with running statistics of zero."""
    factors = (1 + gain) * np.exp(-log_deviation)
    return factors - 1, shift - factors * mean


def fold_scales(anchoring: Anchoring, weights: Weights) -> dict[str, Array]:
    """Return ordinary weights. The tensors of other layers are the same objects as in `weights`."""
    folded = {name: tensor for name, tensor in weights.items() if name not in _UNFOLDED_NAMES}
    gain, shift, mean, log_deviation, anchor_mean, anchor_deviation = (
        folded.pop(name).astype(np.float64) for name in CHANNEL_TENSOR_NAMES
    )
    start = 0
    with np.errstate(over="ignore", invalid="ignore"):  # the gate refuses what is not finite
        folded |= low_rank.LowRankKernels(anchoring.kernel_names, weights).compute_kernels(weights)
        factors = (1 + gain) * np.exp(-log_deviation)
        offsets = anchor_mean * (1 - factors) + anchor_deviation * (shift - factors * mean)
        for weight_name, bias_name, channel_count in anchoring.layers:
            channels, weight = slice(start, start + channel_count), folded[weight_name]
            column = factors[channels].astype(np.float32).reshape(-1, *[1] * (weight.ndim - 1))
            folded[weight_name] = weight * column
            bias = weights[bias_name] * factors[channels] + offsets[channels]
            folded[bias_name] = bias.astype(np.float32)
            start = channels.stop
    return folded
