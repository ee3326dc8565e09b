"""What the coordinator's process and the workers exchange in each round, in order."""

import msgspec

from mirabel.learning.updates import UpdateSummary
from mirabel.scheduling.demand import DemandReport, TaskGuidance


class OpenRound(msgspec.Struct, frozen=True):
    round: int
    start_s: float
    end_s: float  # after the scenario's end, if that cuts the round short
    opened_s: float  # when the previous round was decided
    version: int
    model_bytes: bytes | None  # None if the workers already have this version
    delta_byte_count: int | None


class Interval(msgspec.Struct, frozen=True):
    """A part of a round to serve. It is the whole round unless early commits may move its end."""

    round: OpenRound
    start_s: float
    end_s: float
    is_last: bool  # of its round, whose `end_s` is then final


class DeliveredReport(msgspec.Struct, frozen=True, array_like=True):
    time_s: float
    box_index: int
    report: DemandReport


class BoxServing(msgspec.Struct, frozen=True):
    box_index: int
    reports: list[DeliveredReport]
    outcome_counts: list[list[int]]  # [task][outcome]
    # For the oracle: the pool row, task index and sent label of each label that arrived.
    labels: list[tuple[int, int, int]]


class GuidanceTimeline(msgspec.Struct, frozen=True):
    times_s: list[float]  # ascending; the first is the round's start
    guidance: list[TaskGuidance]


class StoredUpdate(msgspec.Struct, frozen=True):
    digest: str
    summary: UpdateSummary


class BoxTraining(msgspec.Struct, frozen=True):
    box_index: int
    update: StoredUpdate | None
    up_bytes: int
    down_bytes: int


class PartialSum(msgspec.Struct, frozen=True):
    shard_index: int
    values: bytes  # float32
