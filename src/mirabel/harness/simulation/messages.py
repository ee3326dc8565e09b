"""What the coordinator's process and the workers exchange in each round, in order."""

from typing import NamedTuple

import msgspec

from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.coordinator.rounds.roster import RosterEntry
from mirabel.learning.exchange.updates import UpdateSummary
from mirabel.learning.exchange.variants import VariantTable
from mirabel.scheduling.cohorts import Candidacy
from mirabel.scheduling.demand import DemandReport, TaskGuidance
from mirabel.scheduling.upload_timing import EARLY_ROUND_FRACTION


class CommittedVersion(NamedTuple):
    stored: StoredVersion
    table: VariantTable
    # The blobs that the version adds, by digest.
    model_contents: dict[str, bytes]
    delta_byte_counts: dict[str, int]
    oracle_contents: dict[int, bytes]  # the oracle's model for each drift, by distribution index


class OpenRound(msgspec.Struct, frozen=True):
    round: int
    start_s: float
    end_s: float  # after the scenario's end, if that cuts the round short
    opened_s: float  # when the previous round was decided
    version: int

    def is_early(self, period_s: float) -> bool:
        return self.end_s - self.start_s < EARLY_ROUND_FRACTION * period_s


class Interval(msgspec.Struct, frozen=True):
    """The part of a round that the boxes play between two exchanges with the controller."""

    round: OpenRound
    start_s: float
    end_s: float
    is_last: bool  # of its round, whose `end_s` is then final
    guidance: TaskGuidance
    new_version: CommittedVersion | None
    counted_box_ids: frozenset[str] = frozenset()  # of the previous round, in the first interval
    uploader_count: int | None = None  # that the pacing assumes, if not the whole fleet


class DeliveredReport(msgspec.Struct, frozen=True, array_like=True):
    time_s: float
    box_index: int
    report: DemandReport


class DeliveredAnnouncement(msgspec.Struct, frozen=True, array_like=True):
    """The part of a report that every request for a directive carries afresh."""

    time_s: float
    box_index: int
    candidacy: Candidacy | None
    entry: RosterEntry | None


class VariantSwitch(msgspec.Struct, frozen=True, array_like=True):
    time_s: float
    box_index: int
    variant: int
    reason: str


class BoxServing(msgspec.Struct, frozen=True, array_like=True):
    box_index: int
    reports: list[DeliveredReport]
    outcome_counts: list[list[int]]  # [task][outcome]
    # For the oracle: the pool row, task index and sent label of each label that arrived.
    labels: list[tuple[int, int, int]]
    switches: list[VariantSwitch]
    announcements: list[DeliveredAnnouncement]


class StoredUpdate(msgspec.Struct, frozen=True):
    digest: str
    summary: UpdateSummary


class UploadTimes(NamedTuple):
    start_s: float
    arrival_s: float  # if the round waited for it
    stall_s: float  # when its link goes down


class BoxTraining(msgspec.Struct, frozen=True):
    box_index: int
    update: StoredUpdate | None
    up_bytes: int
    down_bytes: int
    upload_times: UploadTimes | None


class PartialSum(msgspec.Struct, frozen=True):
    shard_index: int
    key: int  # of `RoundPlan.list_sums`
    values: bytes  # float32
