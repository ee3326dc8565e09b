"""The protocol between a box and any gateway, such as that of a coordinator replica.

Every request carries `Authorization: Bearer <credential>`. Bodies are JSON unless stated.

    POST /v1/reports                     Report -> Directive, both MessagePack
    GET  /v1/stream                      a WebSocket; see `stream`
    GET  /v1/model                       ModelPointer, from a linearizable read
    GET  /v1/models/{digest}             a model file, or the base file that one names; Range
    GET  /v1/deltas/{digest}             bytes that rebuild model `digest` from its base; Range
    PUT  /v1/rounds/{round}/updates/{box_id}    update bytes -> UploadStatus or Receipt
    GET  /v1/rounds/{round}/updates/{box_id}    UploadStatus
    GET  /v1/label-marks/{round}         CountedLabels, of the caller's updates after that round
    GET  /v1/health                      Health; it needs no credential

A PUT carries `DIGEST_HEADER` and `BASE_VERSION_HEADER`. It gets its `Receipt` only once its round
is decided. With `DEFERRED_RECEIPT_HEADER` it gets 202 as soon as the replicas hold the box's
update. The box then keeps it, sends it again if they lose it, and reads the verdict with a GET.
To resume a cut transfer, read `UploadStatus.received_bytes` from the same replica and send the
rest with `OFFSET_HEADER`.
Failures carry an `ErrorReply`. After a 4xx status the same request will never succeed, except 416
(wrong offset), 408, 429, and a 401 from a minority of the replicas. After those, a 5xx status or a
timeout, retry the same bytes on any replica.
"""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import (
    Digest,
    Identifier,
    Message,
    NonNegativeFloat,
    NonNegativeInt,
    PrintableText,
)
from mirabel.learning.exchange.updates import LabelMark
from mirabel.learning.exchange.variants import ModelPointer as ModelPointer
from mirabel.learning.exchange.variants import VariantPointer as VariantPointer
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.learning.variants.cameras import CAMERA_NAME_LENGTH_MAX, NAMED_CAMERAS
from mirabel.scheduling.cohorts import Announcement, Candidacy
from mirabel.scheduling.demand import DemandReport, TaskGuidance

DIGEST_HEADER = "Mirabel-Digest"
BASE_VERSION_HEADER = "Mirabel-Base-Version"
DEFERRED_RECEIPT_HEADER = "Mirabel-Deferred-Receipt"
OFFSET_HEADER = "Mirabel-Offset"
RETRY_DELAY_HEADER = "Mirabel-Retry-Delay-Ms"  # since the first attempt of this PUT began
INTERIM_REPLIES_HEADER = "Mirabel-Interim-Replies"  # a PUT with it gets 102 while it waits
LOAD_ERROR_LENGTH_MAX = 400
_LOAD_ERROR_PATTERN = rf"\A[^\x00-\x1f\x7f-\x9f]{{1,{LOAD_ERROR_LENGTH_MAX}}}\Z"

Signature = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
SoftwareVersion = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9.+!_-]{1,64}\Z")]


class Witness(Message, frozen=True, array_like=True):
    """Proves to coordinators whose disks were rolled back that they committed this version."""

    version: NonNegativeInt
    digest: Digest
    signature: Signature  # by the coordinators, over the fleet id, `version` and `digest`

    def contradicts(self, current: ModelPointer) -> bool:
        if self.version == current.version:
            return self.digest != current.digest
        return self.version > current.version


CameraState = Literal["ok", "drifted", "frozen", "blank", "corrupt", "absent"]
# Its name, or the index of its route as in `learning.variants.cameras`.
CameraId = (
    Annotated[PrintableText, msgspec.Meta(max_length=CAMERA_NAME_LENGTH_MAX)] | NonNegativeInt
)


class CameraStatus(Message, frozen=True, array_like=True):
    id: CameraId
    state: CameraState
    variant: NonNegativeInt


class DriftStatus(Message, frozen=True, array_like=True):
    """A box's choice of a variant. The counts are since its boot."""

    variant_task_indices: tuple[NonNegativeInt, ...] = ()  # the tasks that need its variant
    alarm_count: NonNegativeInt = 0
    alarm_duration_s: NonNegativeFloat = 0.0  # of the oldest alarm by labels that lasts, or 0
    switch_count: NonNegativeInt = 0
    switch_reason: Identifier | None = None  # of the last switch; docs/variants.md lists them
    cameras: Annotated[tuple[CameraStatus, ...], msgspec.Meta(max_length=NAMED_CAMERAS.stop)] = ()
    reference_checksum: NonNegativeInt | None = None  # the CRC-32 of its `input_reference`


class EarlierModelCounts(Message, frozen=True, array_like=True):
    """Like `Report.model_labelled` and `model_wrong`, for a model that the box served before."""

    version: NonNegativeInt
    variant: NonNegativeInt
    generation: NonNegativeInt  # it changes when the counts have expired, and start again
    labelled: Annotated[tuple[NonNegativeInt, ...], msgspec.Meta(max_length=TASK_COUNT_MAX)]
    wrong: Annotated[tuple[NonNegativeInt, ...], msgspec.Meta(max_length=TASK_COUNT_MAX)]


class LoadFailure(Message, frozen=True, array_like=True):
    """A model that the box has downloaded, and cannot serve."""

    version: NonNegativeInt
    variant: NonNegativeInt
    error: Annotated[str, msgspec.Meta(pattern=_LOAD_ERROR_PATTERN)]

    @classmethod
    def from_error(cls, version: int, variant: int, error: str) -> "LoadFailure":
        text = " ".join("".join(item if item.isprintable() else " " for item in error).split())
        return cls(version, variant, text[:LOAD_ERROR_LENGTH_MAX] or "unknown error")


class Report(Message, frozen=True, array_like=True):
    box_id: Identifier
    demand: DemandReport
    serving_version: NonNegativeInt  # 0 until the box serves
    serving_s: NonNegativeFloat  # device time since boot
    training_s: NonNegativeFloat
    # The last round for which the box decided whether to upload, and a code for the result, such
    # as "uploaded" or "unfinished". docs/box.md lists the codes.
    upload_round: NonNegativeInt = 0
    upload_result: Identifier | None = None
    serving_variant: NonNegativeInt = 0
    late_count: NonNegativeInt = 0  # requests since boot whose reply came after the deadline
    # Per task, the labels for answers of the version and variant that the box now serves.
    model_labelled: tuple[NonNegativeInt, ...] = ()
    model_wrong: tuple[NonNegativeInt, ...] = ()
    software_version: SoftwareVersion | None = None
    settings_checksums: Annotated[bytes, msgspec.Meta(max_length=64)] = b""  # see `wire.fleet`
    has_version_floor: bool = False  # whether it would serve after a boot with no coordinator
    witness: Witness | None = None  # sent after a directive that contradicts it
    witness_version: NonNegativeInt | None = None  # of the witness that the box holds, or 0
    drift: DriftStatus = DriftStatus()
    model_format: NonNegativeInt = 2  # the newest that the box loads
    hang_age_s: NonNegativeFloat | None = None  # since its server hung; 0 while it does
    # Of each model that has had labels, including the served one.
    earlier_counts: (
        Annotated[tuple[EarlierModelCounts, ...], msgspec.Meta(max_length=16)] | None
    ) = None
    refuses_label_ids: bool = False  # in the last day, a label's id was not known to be unique
    # The round for which the box expects to upload, or 0. A box of 0.4.0 announces nothing.
    announced_round: NonNegativeInt | None = None
    candidacy: Candidacy | None = None  # if it has something to train on, invited or not
    load_failure: LoadFailure | None = None

    @property
    def announcement(self) -> Announcement:
        return Announcement(self.announced_round, self.candidacy)


class Directive(Message, frozen=True, array_like=True):
    """A replica's view of the open round. It may be stale, and never lowers a box's version."""

    round: int
    remaining_s: float  # negative while the round is closing
    upload_lead_s: float  # pacing: this box's upload should end this long before the round does
    frozen: bool
    model: ModelPointer  # the open round's base
    guidance: TaskGuidance
    signature: Signature | None = None  # of `model`, if it is above the report's `witness_version`
    lacks_update: bool = False  # this replica holds no update of the box for this round
    # Always empty. Boxes of 0.4.0 decode this position of the array, so no other field may take it.
    freeze_ages_s: tuple[tuple[float, float], ...] = ()
    attestation: bytes = b""  # of `model`, sent with `signature`; see `attested_models`
    # A gateway of 0.6.0 or earlier sends neither of these.
    is_early: bool | None = None  # whether only boxes with a drift upload in this round
    sequence: tuple[int, int] | None = None  # an id of the gateway's process, and its counter

    def is_newer_than(self, other: "Directive") -> bool:
        """Two gateways' directives for one round have no order, so neither is newer."""
        if self.supersedes(other) or other.supersedes(self):
            return self.supersedes(other)
        return (self.model.version, self.round) > (other.model.version, other.round)

    def supersedes(self, other: "Directive") -> bool:
        """Return whether the same gateway sent both, and `other` first."""
        if self.sequence is None or other.sequence is None:
            return False
        return self.sequence[0] == other.sequence[0] and self.sequence[1] > other.sequence[1]


class Receipt(Message, frozen=True):
    """The round's manifest is durable on a majority, and lists this update once."""

    round: int
    box_id: Identifier
    digest: Digest


class UploadStatus(Message, frozen=True):
    state: Literal["unknown", "partial", "stored", "counted", "rejected", "absent"]
    digest: Digest | None = None
    received_bytes: int = 0
    reason: str | None = None


class CountedLabels(Message, frozen=True):
    last_round: int = 0  # that has counted an update of the box, or 0 if no later round has
    marks: tuple[LabelMark, ...] = ()  # of the first of those updates


class Health(Message, frozen=True):
    ready: bool = True
    # Whether an upload that makes no progress may be waiting for its turn.
    has_upload_backlog: bool = True


class ErrorReply(Message, frozen=True):
    code: str  # such as "round_closed", "wrong_base_version", "invalid_update", "unavailable"
    error: str
