"""The messages between the replicas' stores."""

from typing import NamedTuple

import msgspec

from mirabel.coordinator.consensus.incarnations import DiskRecords, Incarnation
from mirabel.coordinator.consensus.state import Generation, Position, State


class PeerError(Exception):
    """A replica did not answer, or refused the request."""


class Cursor(NamedTuple):
    """The last record that a state has from its generation's log."""

    record_index: int = 0  # the first record has index 1
    etcd_revision: int = 0


class Cluster(NamedTuple):
    """What an empty etcd member needs to start."""

    generation: Generation
    peer_urls: tuple[str, ...]
    is_new: bool


class _Message(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """Release 0.5.0 sends neither `disks` nor any `incarnation`."""

    disks: DiskRecords = {}  # what the sender knows; the recipient first merges it


class Poll(_Message, frozen=True):
    etcd_address: str
    blames_leader: bool = False  # the sender's members keep failing on the leader's snapshot


class Status(_Message, frozen=True, kw_only=True):
    session: str  # changes whenever the replica may have dropped a promise
    etcd_address: str
    promise: Generation  # it votes in no earlier generation
    revision: int
    is_recovered: bool  # its copy has everything that it has acknowledged
    is_lost: bool  # its copy is missing or damaged, or known to be old
    may_bootstrap: bool
    has_history: bool  # some file shows that the fleet has run
    is_running: bool  # its member runs in the generation of `promise`, or is about to
    is_joining: bool  # it has begun to start a member within its stall timeout
    is_healthy: bool  # its last probe of etcd and of a majority succeeded
    is_starting: bool = False  # its member of a new seed may still form a quorum
    next_incarnation: Incarnation | None = None  # a seed must announce it
    requester_position: Position | None = None  # the requester's latest vote, for release 0.5.0
    successor_address: str | None = None  # of the machine that has replaced the requester


class Confirm(_Message, frozen=True):
    position: Position


class Vote(_Message, frozen=True):
    """The voter has saved every record up to `position`, which includes the requested ones."""

    position: Position
    incarnation: Incarnation | None = None


class Prepare(_Message, frozen=True):
    session: str  # the recipient's
    generation: Generation
    # The reply may omit the entries up to this revision. A release before 0.8.0 needs them all.
    known_revision: int | None = None


class Promise(_Message, frozen=True):
    status: Status
    state: State | None
    entries_digest: bytes | None = None  # of all entries, if `state` may omit some


class Join(_Message, frozen=True):
    session: str  # the sender's
    peer_url: str
    incarnation: Incarnation | None = None  # with which the sender will vote
    is_outdated: bool = False  # the sender's copy is known to be old


class Install(_Message, frozen=True):
    """The last request of a reseed, and the reply to `Join`."""

    session: str  # the recipient's
    state: State
    cursor: Cursor
    cluster: Cluster
    entries_digest: bytes | None = None  # as in `Promise`, and only if the recipient's had one


Request = Poll | Confirm | Prepare | Join | Install
Reply = Status | Vote | Promise | Install
