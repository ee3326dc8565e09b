"""The operator's protocol. Any replica serves it, given the operator's credential.

GET  /v1/status                      ReplicaStatus; answers in every state
GET  /v1/credential                  204 if the credential is the valid operator's or viewer's
GET  /v1/manifests?after=R&limit=N   list[Manifest]; one page, empty after the last. It starts
                                     at `since=UNIX_TIME`, or with `newest=N`, N before the end
GET  /v1/versions/{version}          ModelPointer; the bytes are at /v1/models/{digest}
GET  /v1/boxes                       BoxPage; takes `tag`, `state`, `variant`, `camera` (a state),
                                     `search`, `limit` and `format`
GET  /v1/boxes/{box_id}?round=ROUND  BoxExplanation
GET  /v1/absences/{round}            box ids by the result that they reported after the decision
POST /v1/admin/freeze                FleetState; no round closes until the fleet is resumed
POST /v1/admin/resume                FleetState; the open round gets a full period
GET  /v1/small-steps                 SmallStepsState
POST /v1/admin/small-steps/{on|off}  SmallStepsState
POST /v1/admin/rollback/{version}    FleetState
POST /v1/admin/enroll/{box_id}       Enrollment; replaces any earlier credential
POST /v1/admin/tag/{box_id}          the box's tags; this and enroll take `tag=KEY=VALUE` repeatedly
POST /v1/admin/revoke/{box_id}       204
POST /v1/admin/viewer-credential     a credential for the metrics; replaces any earlier one
POST /v1/admin/cancel/{role}/{name}  fails every delayed change of that credential. It answers with
                                     a box's BoxSnapshot, or with another role's generation
GET  /v1/admin/generation/{box_id}   the generation of the box's valid credential; with
                                     `entry=true`, a BoxSnapshot
POST /v1/lease                       204; renews the lease that `LEASE_HEADER` names
POST /v1/lease/body                  204; also appends the body to that of the lease's command

A GET on the path of a POST returns a revision. With `?revision=NUMBER`, the POST fails with 409 if
another command has since changed the fleet, or that box's credential, or the box's tags if it sets
any. With `&command=ID`, a random number of 40 bits, a repeat of the last command succeeds without
effect.

The GET's reply also has `LEASE_HEADER`. A POST that gives it back to the same replica fails with
503 once `LEASE_DURATION_S` pass with no renewal. Every POST is cancelled if its client disconnects.

With `record=true`, enroll, tag, revoke and publish answer with a pair: the result, and what a later
restore needs, which is the BoxSnapshot or every task so far.
"""

import re
from collections.abc import Iterable
from typing import Literal, get_args

from mirabel.common.errors import InputError
from mirabel.common.structs import Message, NonNegativeInt, PrintableText
from mirabel.wire.boxes import CameraState, LoadFailure, ModelPointer
from mirabel.wire.rollouts import CanaryStatus, Rollout
from mirabel.wire.withdrawals import Withdrawals

COMMAND_PATH_PREFIXES = ("/v1/admin/", "/v1/replica/operator-credential")
KEYS_PATH = "/v1/replica/keys"
LEASE_PATH = "/v1/lease"
LEASE_BODY_PATH = "/v1/lease/body"
LEASE_HEADER = "Mirabel-Lease"
LEASE_DURATION_S = 15.0
TAG_COUNT_MAX = 16  # of one box
_TAG_PATTERN = re.compile(r"([\w.-]{1,64})=([\w .:/-]{0,64})")


def parse_tags(texts: Iterable[str]) -> dict[str, str | None]:
    """Parse `KEY=VALUE` items. `KEY=` gives `None`, which removes the tag."""
    tags: dict[str, str | None] = {}
    for text in texts:
        if (match := _TAG_PATTERN.fullmatch(text.strip())) is None:
            raise InputError(
                f"tag {text[:140]!r}: expected KEY=VALUE, each of up to 64 letters, digits, '_', "
                "'.' or '-'; a value may also have spaces, ':' and '/'"
            )
        tags[match[1]] = match[2].strip() or None
    return tags


class FleetState(Message, frozen=True):
    round: int  # the open round
    remaining_s: float
    frozen: bool
    model: ModelPointer
    shares_small_steps: bool = False
    rollout: Rollout | None = None  # one that has ended stays until the next change of models
    withdrawals: Withdrawals = Withdrawals()
    command_count: int = 0  # the revision of the next command, since 0.8.0


class SmallStepsState(Message, frozen=True):
    """A small step is one that fewer than three boxes made. It reveals their images."""

    shares_small_steps: bool  # whether public models take them
    has_small_steps: bool  # whether a committed public model may contain one
    is_stored: bool  # false after an upgrade from before 0.5.0, until the operator sets it


class LiveError(Message, frozen=True):
    """The labels returned for one model's answers, by task."""

    version: int  # the first version that the counts include
    variant: int
    labelled: dict[str, int]
    wrong: dict[str, int]


GatewayState = Literal["ready", "waiting", "silent", "revoked"]


class GatewayReport(Message, frozen=True):
    """What a gateway on a machine of its own sends to every replica, each second."""

    url: PrintableText
    is_ready: bool
    process_count: NonNegativeInt
    box_count: NonNegativeInt
    software_version: PrintableText


class GatewayStatus(Message, frozen=True, kw_only=True):
    id: str
    url: str
    state: GatewayState  # `waiting` if it reaches no ready replica
    process_count: int | None = None  # these are `None` if no report is known
    box_count: int | None = None  # with a stream to it, which may be a standby
    software_version: str | None = None
    last_contact_age_s: float | None = None


class ReplicaStatus(Message, frozen=True, kw_only=True):
    id: str
    ready: bool
    waiting_reason: str | None = None  # why the replica is not ready
    leader_id: str | None = None
    fleet: FleetState | None = None
    task_weights: dict[str, float] | None = None
    stored_models: tuple[str, ...] = ()  # digests of the models that are durable on this replica
    box_counts_by_version: dict[int, int] | None = None
    software_version: str | None = None
    blocked_reason: str | None = None  # why no round can commit, as far as this replica can tell
    fault: str | None = None  # a failure of this replica's disk or of its link to the store
    warnings: tuple[str, ...] = ()  # such as a shared box id; rounds still commit
    has_second_record: bool = False  # whether this replica could restart without its peers
    # The boxes whose last report said that they would not serve after a boot with no coordinator.
    box_count_without_record: int = 0
    box_ids_without_record: tuple[str, ...] = ()  # the first few
    live_errors: tuple[LiveError, ...] = ()  # of the stable model and each current variant
    gateways: tuple[GatewayStatus, ...] = ()  # those on their own machines that have reported
    canary: CanaryStatus | None = None
    box_counts_by_state: dict[str, int] | None = None  # by `BoxState`


# In the order in which boxes are listed.
BoxState = Literal[
    "hung",
    "not_serving",
    "late",
    "silent",
    "unknown",
    "behind",
    "not_learning",
    "drifting",
    "refusing",
    "camera_fault",
    "never_reported",
    "serving",
    "revoked",
]
TROUBLE_STATES = tuple(
    item
    for item in get_args(BoxState)
    if item not in ("unknown", "never_reported", "serving", "revoked")
)

# A client sends this as `format`. One of 0.7.0 or earlier cannot decode `camera_fault`, sends none,
# and gets `serving` instead.
BOX_PAGE_FORMAT = 2


class CameraSummary(Message, frozen=True):
    id: str  # `parameters.camera`, or else the route
    state: CameraState
    variant: int


class BoxSummary(Message, frozen=True, kw_only=True, gc=False):
    id: str
    state: BoxState
    version: int | None = None
    variant: int | None = None
    tags: dict[str, str]
    last_contact: str | None = None  # RFC 3339, by the replica's clock
    last_contact_age_s: float | None = None
    offered_per_s: float | None = None
    refusal_rate: float | None = None
    error_rate: float | None = None  # of the models that the box's cameras use
    label_count: int | None = None  # behind `error_rate`
    cameras: tuple[CameraSummary, ...] = ()
    alarm_tasks: tuple[str, ...] = ()  # those with a drift that their model does not fit
    alarm_count: int | None = None  # this and the switches are since its agent started
    switch_count: int | None = None
    switch_reason: str | None = None  # of the last
    late_count: int | None = None  # since its boot
    load_failure: LoadFailure | None = None
    upload_result: str | None = None
    software_version: str | None = None


class BoxPage(Message, frozen=True):
    count: int  # of the matching boxes, including those beyond the limit
    boxes: list[BoxSummary]


class BoxExplanation(Message, frozen=True, kw_only=True):
    box_id: str
    round: int
    counted: bool
    explanation: str  # from the round's manifest alone
    later_report: str | None = None  # what the box reported after the round was decided
    serving_version: int | None = None
    last_report_age_s: float | None = None
    decided_at: str | None = None


class DeployedKeys(Message, frozen=True):
    """The ids of the keys that a replica trusts. The first of each kind signs."""

    secret_ids: tuple[str, ...]
    authority_ids: tuple[str, ...]  # empty without TLS


class Enrollment(Message, frozen=True):
    box_id: str
    credential: str
