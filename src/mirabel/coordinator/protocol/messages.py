"""What replicas ask each other. Bulk bytes travel beside a message, as its payload."""

from typing import Protocol

from mirabel.common.files import Bytes
from mirabel.common.structs import Message, NonNegativeInt, PositiveInt
from mirabel.coordinator.protocol.records import Architecture, Head, Tasks
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.learning.model.scales import Anchoring


class UnavailableError(Exception):
    """The operation did not complete. It may have taken effect, and it is safe to retry."""


class RefusalError(UnavailableError):
    """A replica answered that it will not do what was asked."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Append(Message, frozen=True, tag=True):
    """Store the payload durably, unless the round is fenced."""

    entry: UploadEntry
    offset: NonNegativeInt = 0  # as in `StoreBlob`


class Fence(Message, frozen=True, tag=True):
    """Take no more uploads for the round, then list the ones that are stored."""

    round: PositiveInt
    is_from_command: bool  # the sender will skip the round


class SumTerm(Message, frozen=True, array_like=True):
    box_id: str
    digest: str
    coefficients: tuple[float]


class Sum(Message, frozen=True, tag=True):
    """Return the weighted sum of the readable updates among `terms` as the payload."""

    round: PositiveInt
    terms: list[SumTerm]
    tasks: Tasks = None  # these two are of the round's base
    anchoring: Anchoring | None = None

    @property
    def architecture(self) -> Architecture:
        return Architecture(self.tasks, self.anchoring)


class StoreBlob(Message, frozen=True, tag=True):
    key: BlobKey
    offset: NonNegativeInt = 0  # of the payload; the receiver has the rest from a cut transfer


class ReadBlob(Message, frozen=True, tag=True):
    key: BlobKey


class ReadUpload(Message, frozen=True, tag=True):
    entry: UploadEntry


class Recover(Message, frozen=True, tag=True):
    """Learn the sender's new incarnation, then list everything that is stored."""

    replica_id: str
    incarnation: int


Request = Append | Fence | Sum | StoreBlob | ReadBlob | ReadUpload | Recover


class Reply(Message, frozen=True, kw_only=True, omit_defaults=True):
    # The newest incarnation of every replica, itself included, that the replier knew of once the
    # request had taken effect.
    incarnations: dict[str, int]
    entries: tuple[UploadEntry, ...] = ()  # Fence and Recover
    presummed_box_ids: tuple[str, ...] = ()  # Fence; a hint for assigning the summation
    unreadable_box_ids: tuple[str, ...] = ()  # Sum
    offset: NonNegativeInt = 0  # of the payload
    # The rest answers Recover.
    boot_id: str = ""  # random, since a replica answers before it has an incarnation
    ready: bool = True
    fenced_round: int = 0
    blobs: tuple[BlobKey, ...] = ()
    head: Head | None = None
    remaining_s: float = 0.0


class Peers(Protocol):
    """The other replicas."""

    async def call(
        self, replica_id: str, request: Request, payload: Bytes = b""
    ) -> tuple[Reply, Bytes]:
        """Return the reply and its payload, or raise `UnavailableError` in bounded time."""

    def is_responsive(self, replica_id: str) -> bool:
        """Return whether a call to a replica, which may be this one, is likely to succeed.

        Only speed depends on the answer.
        """
