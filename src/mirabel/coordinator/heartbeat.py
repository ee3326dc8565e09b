"""The soft state that every pair of replicas exchanges several times a second."""

import math

from mirabel.common.structs import Message
from mirabel.coordinator.protocol.records import Head
from mirabel.scheduling.demand import TaskGuidance
from mirabel.wire.boxes import Report
from mirabel.wire.operator import ReplicaStatus


class Heartbeat(Message, frozen=True, kw_only=True):
    status: ReplicaStatus
    is_recovered: bool
    head: Head | None
    remaining_s: float
    fenced_round: int
    command_fenced_round: int = 0  # as in `Acceptor`
    command_fence_age_s: float = math.inf
    has_version_command: bool = False  # it receives or runs a `rollback`, `publish` or `promote`
    is_closing: bool
    has_uploads_in_flight: bool
    guidance: TaskGuidance | None  # only from the leader
    reports: tuple[Report, ...] = ()  # those that boxes sent since the last heartbeat to this peer
    disk_fault: str | None = None
    close_error: str | None = None  # why its attempts to close the open round keep failing
    missing_data: str | None = None  # what the next close needs and no reachable replica has
    settings_checksums: bytes = b""
    has_upload_backlog: bool = False  # uploads wait for the replicas, and not for their own links
    is_receiving_updates: bool = False  # a peer is forwarding one to it
    uploading_peer_ids: tuple[str, ...] = ()  # its peers that accept uploads and have one in flight
    failure_age_s: float = math.inf  # since it last saw a replica or one of its own workers fail
    cluster_id: str | None = None
    unreachable_ids: tuple[str, ...] = ()  # the receiver forwards `reports` to these peers
    forwarded_reports: tuple[Report, ...] = ()  # another replica's, which go no further
    arriving_box_ids: tuple[str, ...] = ()  # some whose bodies will arrive within the backlog limit
