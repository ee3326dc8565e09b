"""The soft state that every pair of replicas exchanges several times a second."""

import math

from mirabel.common.structs import Message
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from mirabel.scheduling.demand import TaskGuidance
from mirabel.wire.operator import ReplicaStatus


class Heartbeat(Message, frozen=True, kw_only=True):
    status: ReplicaStatus
    is_recovered: bool
    head: Head | None
    remaining_s: float
    clock_remaining_s: float = math.inf  # by its wall clock, if it has rebooted since `head`
    is_closing: bool
    uploads: UploadActivity
    is_awaiting_uploads: bool = False  # it will close the round, by the closing rule
    early_round: int = 0  # the newest that the leader has shortened to an early one
    guidance: TaskGuidance | None  # only from the leader
    batches: tuple[bytes, ...] = ()  # of reports, from its gateways since the last heartbeat
    disk_fault: str | None = None
    close_error: str | None = None  # why its attempts to close the open round keep failing
    missing_data: str | None = None  # what the next close needs and no reachable replica has
    settings_checksums: bytes = b""
    takes_batches: bool = False  # several uploads in one request
    cluster_id: str | None = None
    unreachable_ids: tuple[str, ...] = ()  # the receiver forwards `batches` to these peers
    # In a reply: the uploads of the requester's `unreachable_ids` that this replica hears.
    relayed_uploads: dict[str, UploadActivity] = {}  # noqa: RUF012
    forwarded_batches: tuple[bytes, ...] = ()  # another replica's, which go no further
