"""How a box batches requests and shares its device with training."""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import NonNegativeFloat, PositiveFloat, Settings

DEFAULT_PRIORITY, LOWEST_PRIORITY = 3, 5  # 1 is the highest


class TaskServingSettings(Settings, frozen=True):
    """The defaults of one task's requests."""

    priority: Annotated[int, msgspec.Meta(ge=1, le=LOWEST_PRIORITY)] = DEFAULT_PRIORITY
    deadline_ms: PositiveFloat | None = None  # at most the fleet's, which is the default

    def get_timeout_s(self, deadline_s: float) -> float:
        return deadline_s if self.deadline_ms is None else min(self.deadline_ms / 1000, deadline_s)


class ServingSettings(Settings, frozen=True):
    # "lazy" delays a batch on a busy box so that fewer, larger batches leave more compute for
    # training. "greedy" starts a batch whenever the device is free.
    batching: Literal["lazy", "greedy"] = "lazy"
    # If set, serving gets this fraction of the device and training gets the rest, used or not.
    serving_share: Annotated[float, msgspec.Meta(gt=0, le=1)] | None = None
    # Every admitted request is planned to finish at least this long before its deadline.
    safety_margin_ms: NonNegativeFloat = 20.0
    # If set, the box spends latency to save CPU time: every batch, on a quiet box too, is planned
    # to finish this long after its oldest request arrived, and a contended CPU makes batches rarer.
    # A quiet box saves a third. It is unset because a bus has its own CPU. Set it for many boxes on
    # one machine. See journal/serving-core.md.
    target_latency_ms: PositiveFloat | None = None
    # While the box has a drift to learn, it may refuse this fraction of the offered rows more than
    # greedy batching would. 0 makes admission independent of labels.
    learning_refusal_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.015
    # An overloaded box spends most of 350 s of that allowance in a drift's first 35 s. That cut bad
    # answers by 1 to 10 points, but a false alarm or a drift that cannot be learned costs up to 3.
    # With false, the fraction bounds short overloads too. See journal/refusal-budget.md.
    advance_allowance: bool = True
    # Raises that fraction to 10%, which leaves several times the compute for training on a device
    # that a surge overloads, and gains nothing on a faster one. It is off because the box could
    # answer those requests. See journal/refusal-budget.md.
    reserve_training: bool = False
    batch_rows_max: Annotated[int, msgspec.Meta(ge=1, le=4096)] = 256
    tasks: dict[str, TaskServingSettings] = {}  # noqa: RUF012 (msgspec copies empty defaults)
