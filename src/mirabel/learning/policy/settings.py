"""The learning settings of a policy. The defaults are those of `dpp`; see docs/learning.md."""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Fraction, NonNegativeFloat, PositiveFloat, PositiveInt, Settings

FLOAT_BITS = 32
# By default a box keeps two minutes of a surge's labels and a history, if they fit in this size.
_STORE_ROW_COUNT = 3800
_STORE_BYTES_MAX = 256 << 20
Bits = Annotated[float, msgspec.Meta(ge=1.5, le=FLOAT_BITS)]


class WhiteningSettings(Settings, frozen=True):
    """The default optimiser. Its steps do not depend on the scale of any layer or input."""

    enabled: bool = True  # false: `training.optimizer`
    rank: Annotated[int, msgspec.Meta(ge=1, le=256)] = 16
    learning_rate: PositiveFloat = 28.0  # scales every step; one value suits all models
    damping: PositiveFloat = 1.5  # the top eigenvalues shrink to this multiple of the others' mean
    memory_rows: PositiveInt = 130  # the inputs' covariance covers about this many rows
    # An update is lengthened by this fraction along a dense layer's weak input directions.
    amplification: NonNegativeFloat = 0.8


class ScaleSettings(Settings, frozen=True):
    """Adam on the scales, shifts and heads of a large model. One setting suits all models."""

    batch_size: Annotated[int, msgspec.Meta(ge=4, le=1024)] = 16  # frames, with all their labels
    learning_rate: PositiveFloat = 0.02  # in standard deviations of a channel
    head_learning_rate: PositiveFloat = 0.06  # in standard deviations of a head's weights
    half_rate_step_count: PositiveFloat = 20.0  # both rates are halved after this many steps


class TrainingSettings(Settings, frozen=True):
    """How a box trains."""

    enabled: bool = True
    # What rounds change. It applies when a model is created or published; see docs/learning.md.
    parameters: Literal["auto", "scales", "all"] = "auto"
    batch_size: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 8
    # These three apply only without whitening. Adam's state restarts with each round.
    optimizer: Literal["sgd", "adam"] = "sgd"
    learning_rate: PositiveFloat = 0.03
    gradient_norm_max: PositiveFloat = 2.0
    whitening: WhiteningSettings = WhiteningSettings()
    scales: ScaleSettings = ScaleSettings()
    # For a PyTorch model that trains whole: use Adam with batch statistics, and average them. It
    # needs gate data. `fedavg-adam` sets it; scales gain as much in far fewer bytes, so it is off
    # by default. See journal/scales.md.
    average_statistics: bool = False
    # The update overshoots the last iterate by this multiple of its distance from the mean iterate.
    extrapolation: NonNegativeFloat = 0.5
    step_count_max: PositiveInt = 2000  # per round
    epoch_count_max: PositiveFloat = 1.6  # samples trained on per label received
    # Further epochs for a task that has drifted on this box, if it has few labels and idle compute.
    drift_epoch_count: NonNegativeFloat = 36.0
    # Of a batch, at most: examples from before a drift, changed to resemble the inputs after it.
    restyled_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.8)] = 0.5
    use_task_weights: bool = True  # false: each box trains on its own label mix
    window_s: PositiveFloat = 120.0  # an example is recent for this long
    replay_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.06
    replay_window_s: PositiveFloat = 1200.0
    store_bytes_max: PositiveInt | None = None  # the default follows the input's size

    def count_store_rows(self, row_bytes: int) -> int:
        default_bytes = min(max(_STORE_ROW_COUNT * row_bytes, 3_000_000), _STORE_BYTES_MAX)
        return (self.store_bytes_max or default_bytes) // row_bytes


class AggregationSettings(Settings, frozen=True):
    """How the coordinators combine the updates of a round."""

    weighting: Literal["errors", "examples"] = "errors"
    server_learning_rate: PositiveFloat = 1.05
    # Averaging few updates leaves noise. With this many, the rate is halved.
    half_rate_update_count: NonNegativeFloat = 1.0
    gate_tolerance: Fraction = 0.15  # the largest loss of accuracy on any task's validation data
    cohort_size: Annotated[int, msgspec.Meta(ge=8)] = 300  # boxes invited to train each model


class VariantSettings(Settings, frozen=True):
    """Separate models for the boxes that see a drift; see docs/variants.md."""

    enabled: bool = True
    # Boxes that see a drift do not depend on the stable model, so it can move slowly and safely.
    stable_step_fraction: Fraction = 0.25
    # Steps on wrong labels use up any tolerance, and the model then stays that much worse.
    stable_gate_tolerance: Fraction = 0.0
    # The initial value of the fleet's stored setting, with which one or two boxes can learn. It is
    # off because every box can then reconstruct their images. See journal/small-steps.md.
    shares_small_steps: bool = False

    def resolve_small_steps(self, stored_value: bool | None) -> bool:
        """Return the fleet's `shares_small_steps`. Releases before 0.5.0 stored none."""
        return self.shares_small_steps if stored_value is None else stored_value


class AdaptationSettings(Settings, frozen=True):
    """A correction of the served heads from the box's own labels; see docs/learning.md."""

    # It cuts the error within seconds of a drift, and wherever a box has its own class mix. It is
    # off because the version and variant then no longer reproduce an answer. Turn it on if accuracy
    # matters more than that. See journal/adaptation.md.
    enabled: bool = False


class CodecSettings(Settings, frozen=True):
    """The size of transfers in bits per parameter. `FLOAT_BITS` turns quantisation off."""

    # Two rounds of the reference model fit in 400 kB, since early commits can double their rate.
    update_bits: Bits = 1.5
    delta_bits: Bits = 1.5
    scale_bits: Bits = 5.0  # replaces both for a model that trains scales

    def get_update_bits(self, trains_scales: bool) -> float:
        return self.scale_bits if trains_scales else self.update_bits

    def get_delta_bits(self, trains_scales: bool) -> float:
        return self.scale_bits if trains_scales else self.delta_bits


class CentralSettings(Settings, frozen=True):
    """Training with all data in one process: version 1 and the oracle."""

    step_count: PositiveInt = 3000
    batch_size: PositiveInt = 64
    learning_rate: PositiveFloat = 0.001
    weight_decay: NonNegativeFloat = 0.0
