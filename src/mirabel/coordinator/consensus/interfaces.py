"""The store's I/O. The protocol uses nothing else, so a simulation can replace all of it."""

from collections.abc import AsyncGenerator, Callable, Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

from mirabel.coordinator.consensus.incarnations import DiskMemory
from mirabel.coordinator.consensus.messages import Cluster, Cursor, Reply, Request
from mirabel.coordinator.consensus.state import Generation, State

ReplyT = TypeVar("ReplyT", bound=Reply)


class StoredCopy(NamedTuple):
    promise: Generation
    state: State | None  # `None` if it is missing or damaged
    is_current: bool = False  # by the second record
    is_old: bool = False  # by the second record
    may_bootstrap: bool = False
    has_history: bool = False
    memory: DiskMemory = DiskMemory()


class CopyStorage(Protocol):
    """A write is durable once it returns, and atomic. It raises `OSError` on failure."""

    async def load_copy(self) -> StoredCopy: ...

    async def replace_copy(
        self, promise: Generation, state: State | None, memory: DiskMemory
    ) -> None: ...

    async def append_records(self, records: Sequence[bytes], memory: DiskMemory) -> None: ...

    async def mark_incomplete(self) -> None:
        """Record that the whole data directory was empty or old."""


class Log(Protocol):
    """The replica's etcd member. A failure raises `MetadataUnavailableError`."""

    def run_member(
        self, cluster: Cluster, cursor: Cursor
    ) -> AsyncGenerator[tuple[Cursor, bytes], None]:
        """Run an empty member until it is closed, and yield the records after `cursor`."""

    async def append_record(self, record: bytes) -> None: ...

    async def check_quorum(self) -> None: ...

    async def has_snapshot(self) -> bool:
        """Return whether the latest member has a snapshot. A new one gets the leader's database."""

    async def is_leader(self) -> bool: ...

    async def add_member(self, peer_url: str, removed_ids: Collection[str]) -> tuple[str, ...]:
        """First remove the members of the replicas `removed_ids`. Return every member's URL."""


class Peers(Protocol):
    async def send_request(
        self, peer_id: str, request: Request, reply_type: type[ReplyT], timeout_s: float
    ) -> ReplyT:
        """Raise `PeerError` on a refusal or a timeout."""


@dataclass(frozen=True, slots=True)
class Environment:
    own_id: str
    peer_ids: tuple[str, ...]
    etcd_address: str  # the host and port at which the peers' members reach this one
    timeout_s: float
    storage: CopyStorage
    log: Log
    peers: Peers
    create_nonce: Callable[[], str]

    @property
    def replica_count(self) -> int:
        return len(self.peer_ids) + 1

    @property
    def majority(self) -> int:
        return self.replica_count // 2 + 1
