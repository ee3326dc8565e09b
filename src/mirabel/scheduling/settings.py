"""How a box batches requests and shares its device with training."""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import NonNegativeFloat, PositiveFloat, Settings


class ServingSettings(Settings, frozen=True):
    # "lazy" delays a batch on a busy box so that fewer, larger batches leave more compute for
    # training. "greedy" starts a batch whenever the device is free.
    batching: Literal["lazy", "greedy"] = "lazy"
    # If set, serving gets this fraction of the device and training gets the rest, used or not.
    serving_share: Annotated[float, msgspec.Meta(gt=0, le=1)] | None = None
    # Every admitted request is planned to finish at least this long before its deadline.
    safety_margin_ms: NonNegativeFloat = 20.0
    # A lazy batch is planned to finish this much earlier still, which absorbs bursts of arrivals.
    headroom_ms: NonNegativeFloat = 10.0
    # The headroom grows with the fraction of rows recently refused, and batching is greedy at this
    # fraction. A higher value trades refusals for training: journal/serving-scheduler.md.
    lazy_refusal_fraction_max: PositiveFloat = 0.002
    # For hundreds of boxes on one machine. Quiet boxes batch too, which saves a third of their CPU
    # time and raises their median latency from 11 ms to 72 ms, and every box leaves more slack for
    # a pause. It is off because a bus has its own CPU; `mirabel run` turns it on for a dense fleet.
    # See journal/serving-request-path.md and journal/stalls.md.
    shared_host: bool = False
    batch_rows_max: Annotated[int, msgspec.Meta(ge=1, le=4096)] = 256
