"""The learning settings of a policy. The defaults are those of `dpp`."""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Fraction, NonNegativeFloat, PositiveFloat, PositiveInt, Settings


class TrainingSettings(Settings, frozen=True):
    """How a box trains."""

    enabled: bool = True
    learning_rate: PositiveFloat = 0.1
    batch_size: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 16
    gradient_norm_max: PositiveFloat = 2.0
    step_count_max: PositiveInt = 1000  # per round
    epoch_count_max: PositiveFloat = 8.0  # per round: samples trained on, per recent example
    use_task_weights: bool = True  # false: each box trains on its own label mix
    window_s: PositiveFloat = 120.0  # an example is recent for this long
    replay_fraction: Fraction = 0.15
    replay_window_s: PositiveFloat = 1200.0
    store_bytes_max: PositiveInt = 3_000_000


class AggregationSettings(Settings, frozen=True):
    """How the coordinators combine the updates of a round."""

    weighting: Literal["errors", "examples"] = "errors"
    server_learning_rate: PositiveFloat = 1.5
    label_credit: NonNegativeFloat = 0.02  # a correct answer counts as this many wrong ones
    gate_tolerance: Fraction = 0.15  # the largest loss of accuracy on any task's validation data


class CodecSettings(Settings, frozen=True):
    """The size of compressed transfers. A float32 parameter has 32 bits."""

    update_bits: Annotated[float, msgspec.Meta(ge=1.5, le=6)] = 2.0
    # 32 commits the unquantised step, and boxes download the whole model.
    delta_bits: Annotated[float, msgspec.Meta(ge=1.5, le=32)] = 4.0


class CentralSettings(Settings, frozen=True):
    """Training with all data in one process: version 1 and the oracle."""

    step_count: PositiveInt = 3000
    batch_size: PositiveInt = 64
    learning_rate: PositiveFloat = 0.001
    weight_decay: NonNegativeFloat = 0.0
