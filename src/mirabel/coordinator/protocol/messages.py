"""What replicas ask each other. Bulk bytes travel beside a message, as its payload."""

from typing import Protocol

from mirabel.common.files import Bytes
from mirabel.common.structs import Digest, Identifier, Message, NonNegativeInt, PositiveInt
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.storage.blobs import BlobKey


class UnavailableError(Exception):
    """The operation did not complete. It may have taken effect, and it is safe to retry."""


class RefusalError(UnavailableError):
    """A replica answered that it will not do what was asked."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class UploadEntry(Message, frozen=True, array_like=True):
    """An update's key is its round and its box."""

    round: PositiveInt
    box_id: Identifier
    digest: Digest
    size: PositiveInt
    summary: bytes  # what the aggregator needs to weight the update without reading it
    generation: int | None = None  # of the sender's credential; `None` in an old upload log


class StoreUpload(Message, frozen=True, tag=True):
    """Hold the payload, unsynced, until its round is decided."""

    entry: UploadEntry
    offset: NonNegativeInt = 0  # as in `StoreBlob`


class ListUploads(Message, frozen=True, tag=True):
    round: PositiveInt
    start_index: NonNegativeInt = 0  # in the order of their arrival


class ModelDelta(Message, frozen=True, array_like=True):
    """It rebuilds a model from one of the current version."""

    parent: NonNegativeInt  # a variant
    content: bytes


class StoreBlob(Message, frozen=True, tag=True, omit_defaults=True):
    key: BlobKey
    offset: NonNegativeInt = 0  # of the payload; the receiver has the rest from a cut transfer
    delta: ModelDelta | None = None  # `Peers` may send this in place of the payload


class ReadBlob(Message, frozen=True, tag=True):
    key: BlobKey


class ReadUpload(Message, frozen=True, tag=True):
    entry: UploadEntry


class Recover(Message, frozen=True, tag=True):
    """Learn the sender's new incarnation, then list every stored blob."""

    replica_id: str
    incarnation: int


Request = StoreUpload | ListUploads | StoreBlob | ReadBlob | ReadUpload | Recover


class Reply(Message, frozen=True, kw_only=True, omit_defaults=True):
    # The newest incarnation of every replica, itself included, that the replier knew of once the
    # request had taken effect.
    incarnations: dict[str, int]
    boot_id: str = ""  # random, since a replica answers before it has an incarnation
    entries: tuple[UploadEntry, ...] = ()  # ListUploads
    offset: NonNegativeInt = 0  # of the payload
    # The rest answers Recover.
    ready: bool = True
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
