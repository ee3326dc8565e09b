"""The validated updates that one replica holds for undecided rounds.

They are soft state, which a restart discards. The durable copy of an update is its box's outbox.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from itertools import islice
from typing import NamedTuple, Protocol

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.protocol.aggregator import Aggregator
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.records import Architecture, Head
from mirabel.coordinator.storage.disk import CorruptDataError, is_data_loss

logger = logging.getLogger(__name__)

# Decoding a compressed update takes so long that one thread would limit the rate of uploads.
PRESUM_THREAD_COUNT = 4
PRESUM_BATCH_COUNT_MAX = 4  # a job for each update would spend a flood on handing over the GIL


class PayloadFile(Protocol):
    def read_payload(self) -> Bytes:
        """It blocks, and may return damaged bytes or raise `OSError`."""

    def remove(self) -> None:
        """It does not block."""


class HeldUpload(NamedTuple):
    entry: UploadEntry
    file: PayloadFile


class UploadStore:
    def __init__(
        self,
        view: HeadView,
        aggregator: Aggregator,
        read_architecture: Callable[[Head], Awaitable[Architecture]],
        write_payload: Callable[[Bytes], PayloadFile],
    ) -> None:
        self._view = view
        self._aggregator = aggregator
        self._read_architecture = read_architecture
        self._write_payload = write_payload
        self._presum_queue = asyncio.Semaphore(PRESUM_THREAD_COUNT)  # waiting occupies no thread
        self._unsummed: dict[object, tuple[Architecture, UploadEntry, Bytes]] = {}  # oldest first
        self._uploads: dict[int, dict[str, list[HeldUpload]]] = {}  # by round and box
        self._arrivals: dict[int, list[UploadEntry]] = {}  # by round; it only grows
        self._copy_counts: dict[int, dict[UploadEntry, int]] = {}  # by round; only those above 1
        self.added_at = float("-inf")  # of the latest upload, on the event loop's clock
        self.should_presum: Callable[[UploadEntry], bool] = lambda _: True

    def get_uploads(self, round_number: int) -> dict[str, list[HeldUpload]]:
        """By box. Only a new credential or an old upload log gives one box several."""
        return self._uploads.get(round_number, {})

    def find_upload(self, round_number: int, box_id: str, digest: str) -> HeldUpload | None:
        uploads = self.get_uploads(round_number).get(box_id, ())
        return next((item for item in uploads if item.entry.digest == digest), None)

    def list_entries(self, round_number: int, start_index: int = 0) -> list[UploadEntry]:
        """In the order of their arrival. Those that `discard_upload` has removed stay listed."""
        return self._arrivals.get(round_number, [])[start_index:]

    def find_substitute(self, entry: UploadEntry) -> UploadEntry | None:
        """Return a held update that makes `entry` redundant: a box's first one is kept."""
        for held, _ in self.get_uploads(entry.round).get(entry.box_id, ()):
            is_same_update = held.digest == entry.digest or entry.generation is not None
            if held.generation == entry.generation and is_same_update:
                return held
        return None

    def get_copy_count(self, entry: UploadEntry) -> int:
        """Return how many replicas are known to have held an update that this one holds."""
        return self._copy_counts.get(entry.round, {}).get(entry, 1)

    def record_copy_count(self, entry: UploadEntry, count: int) -> None:
        if entry.round in self._uploads:
            self._copy_counts.setdefault(entry.round, {})[entry] = max(
                count, self.get_copy_count(entry)
            )

    def record_peer_copy(self, entry: UploadEntry) -> None:
        """Call this once `entry` has arrived from a peer, which therefore holds it too."""
        self.record_copy_count(entry, 2)

    def index_upload(self, entry: UploadEntry, file: PayloadFile) -> bool:
        """Take ownership of `file`. Return whether the update is new."""
        head = self._view.head
        if (head is not None and entry.round < head.round) or self.find_substitute(entry):
            file.remove()
            return False
        uploads = self._uploads.setdefault(entry.round, {})
        uploads.setdefault(entry.box_id, []).append(HeldUpload(entry, file))
        self._arrivals.setdefault(entry.round, []).append(entry)
        self.added_at = asyncio.get_running_loop().time()
        return True

    async def add_upload(self, entry: UploadEntry, payload: Bytes) -> None:
        """Hold a verified `payload` that is in no file yet."""
        if not self.find_substitute(entry):
            file = await asyncio.to_thread(self._write_payload, payload)
            if self.index_upload(entry, file):
                await self.presum_upload(entry, payload)

    async def presum_upload(self, entry: UploadEntry, payload: Bytes) -> None:
        """Add a new update to the running sums. Without this, the close reads its file."""
        head, token = self._view.head, object()
        if head is None or head.round != entry.round or not self.should_presum(entry):
            return
        try:
            self._unsummed[token] = (await self._read_architecture(head), entry, payload)
            async with self._presum_queue:
                if token in self._unsummed:  # no earlier batch has taken it
                    tokens = list(islice(self._unsummed, PRESUM_BATCH_COUNT_MAX))
                    await asyncio.to_thread(self._presum_batch, [*map(self._unsummed.pop, tokens)])
        except UnavailableError:
            pass
        finally:
            self._unsummed.pop(token, None)

    def _presum_batch(self, items: list[tuple[Architecture, UploadEntry, Bytes]]) -> None:
        while items:
            self._aggregator.presum_update(*items.pop(0))

    def discard_upload(self, upload: HeldUpload) -> None:
        """Forget an unreadable copy, so that a peer or the box can replace it."""
        uploads, box_id = self.get_uploads(upload.entry.round), upload.entry.box_id
        if upload in uploads.get(box_id, ()):
            logger.error("upload_unreadable", extra={"round": upload.entry.round, "box": box_id})
            uploads[box_id].remove(upload)
            if not uploads[box_id]:
                del uploads[box_id]

    def prune_rounds(self, decided_round: int) -> None:
        for round_number in [number for number in self._uploads if number <= decided_round]:
            del self._arrivals[round_number]
            self._copy_counts.pop(round_number, None)
            for uploads in self._uploads.pop(round_number).values():
                for upload in uploads:
                    upload.file.remove()


def read_verified(upload: HeldUpload) -> Bytes:
    """Return the payload, or raise `CorruptDataError`. It blocks."""
    try:
        payload = upload.file.read_payload()
    except OSError as error:
        if not is_data_loss(error):
            raise
        raise CorruptDataError(f"cannot read update {upload.entry.digest}: {error}") from None
    if compute_digest(payload) != upload.entry.digest:
        raise CorruptDataError(f"the copy of update {upload.entry.digest} has another digest")
    return payload
