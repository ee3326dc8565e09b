"""The protocol between a gateway and a replica. Bodies are MessagePack.

    POST /v1/gateway/view                ViewRequest -> FleetView
    POST /v1/gateway/reports             `report_batches.encode_batch` -> 204
    GET  /v1/gateway/verdicts/{round}    the UploadStatus of each box that the manifest lists

A gateway has no key. It learns whether a credential is signed by showing it to a replica, and it
downloads and uploads only with the credential of a box that has connected to it.
"""

from typing import NamedTuple

from mirabel.common.structs import Identifier, Message, NonNegativeInt
from mirabel.coordinator.monitoring.report_batches import RowSettings
from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.learning.exchange.variants import VariantTable
from mirabel.scheduling.demand import TaskGuidance
from mirabel.security.credentials import Identity
from mirabel.wire.rollouts import Rollout

VIEW_PATH = "/v1/gateway/view"
REPORTS_PATH = "/v1/gateway/reports"
VERDICTS_PATH = "/v1/gateway/verdicts"
VIEW_INTERVAL_S = 0.25
# A gateway answers boxes from a view for at most this long, so a revocation waits no longer for it.
LEASE_DURATION_S = 2.0


class Cursor(Message, frozen=True, array_like=True):
    """How much a gateway has of what one run of a replica knows."""

    boot_id: str = ""
    head_sequence: int = 0
    generation_count: NonNegativeInt = 0
    tag_count: NonNegativeInt = 0
    offer_number: int = 0
    held_checksum: int = 0


class ViewRequest(Message, frozen=True, kw_only=True):
    process_id: Identifier  # random
    cursor: Cursor
    is_waiting: bool = False  # the reply may wait `VIEW_INTERVAL_S` for news
    has_lease: bool = True  # false if it asks for a view in each of its requests
    authorizations: tuple[str, ...] = ()  # the headers of boxes, to verify
    reports: tuple[bytes, ...] = ()  # those with a witness, or with a version above the view's
    reads_head: bool = False  # linearizably


class Refusal(Message, frozen=True, array_like=True):
    status: int
    code: str
    message: str


class OfferedFile(NamedTuple):
    path: str
    variant: int  # every box whose pointer has this variant may download it
    digest: str  # of the content


class Offer(Message, frozen=True):
    """The current version."""

    version: StoredVersion
    table: VariantTable
    signature: str  # for a `Witness`
    files: tuple[OfferedFile, ...]
    rollout: Rollout | None = None
    attestation: bytes = b""


class OpenRound(Message, frozen=True, kw_only=True):
    number: int
    remaining_s: float
    period_s: float
    is_frozen: bool
    is_early: bool
    guidance: TaskGuidance
    update_bytes: float
    uploader_count: int  # this and the next set the pacing
    alarmed_count: int
    row_settings: RowSettings
    settings_checksums: bytes


class FleetView(Message, frozen=True, kw_only=True):
    """The fields from `offer` on have only what the request's cursor lacked."""

    cursor: Cursor
    number: int  # orders the views of one boot
    lease_s: float  # from the time of the request
    access_error: str | None  # why the replica accepts no credential
    waiting_reason: str | None  # why boxes should report elsewhere
    prefers_peer: bool = False  # the replica takes no uploads, and another one does
    identities: tuple[Identity | Refusal, ...] = ()  # for `ViewRequest.authorizations`
    round: OpenRound | None = None
    offer: Offer | None = None
    generations: dict[str, int]  # by box
    tags: dict[str, dict[str, str]]
    held_box_ids: frozenset[str] | None = None  # those with an update in the open round
