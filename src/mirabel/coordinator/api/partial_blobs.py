"""Keeps what a cut transfer between replicas has delivered, so that the next one continues it."""

import asyncio
import contextlib
import io
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import msgspec

from mirabel.common.structs import Message

RETENTION_S = 60.0
RETAINED_BYTES_MAX = 256 << 20  # the latest cut transfer is kept whatever its size


class _Header(Message, frozen=True):
    offset: int = 0  # as in `Append`, `StoreBlob` and `Reply`


@dataclass(slots=True)
class BlobTransfer:
    prefix: bytes  # from earlier transfers
    frame: io.BytesIO = field(default_factory=io.BytesIO)


class PartialBlobs:
    """The content is unverified. A transfer that completes drops it, so damage does not persist."""

    def __init__(self, decode_frame: Callable[[bytes, Any], tuple[Any, bytes]]) -> None:
        self._decode_frame = decode_frame
        self._transfers: dict[str, BlobTransfer] = {}  # the latest for each digest
        self._timers: dict[str, asyncio.TimerHandle] = {}

    def get_prefix(self, digest: str) -> bytes:
        """This includes a running transfer, since a receiver notices a silent cut only later."""
        if (transfer := self._transfers.get(digest)) is None:
            return b""
        try:
            header, payload = self._decode_frame(transfer.frame.getvalue(), _Header)
        except msgspec.DecodeError:
            return transfer.prefix
        return transfer.prefix[: header.offset] + payload

    @contextlib.contextmanager
    def track_transfer(self, digest: str) -> Iterator[BlobTransfer]:
        """Receive into `frame` in this block. After an exception, it stays for `RETENTION_S`."""
        transfer = BlobTransfer(self.get_prefix(digest))
        self._drop_transfer(digest)
        self._transfers[digest] = transfer
        try:
            yield transfer
            self._drop_transfer(digest)
        finally:
            if self._transfers.get(digest) is transfer:
                loop = asyncio.get_running_loop()
                self._timers[digest] = loop.call_later(RETENTION_S, self._drop_transfer, digest)
                self._drop_oldest_transfers()

    def _drop_oldest_transfers(self) -> None:
        byte_count = 0
        for index, digest in enumerate(reversed(list(self._timers))):
            transfer = self._transfers[digest]
            byte_count += len(transfer.prefix) + transfer.frame.tell()
            if index and byte_count > RETAINED_BYTES_MAX:
                self._drop_transfer(digest)

    def _drop_transfer(self, digest: str) -> None:
        self._transfers.pop(digest, None)
        if timer := self._timers.pop(digest, None):
            timer.cancel()
