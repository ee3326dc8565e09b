"""The register of the open round's receipts, in the metadata store.

The replicas' disks alone cannot say which of a box's two different updates has the receipt, nor
that a damaged disk has dropped one. So an upload that a majority has stored is registered before
its receipt is sent, and the close seals the register. See journal/receipt-register.md.

Each replica appends batches to pages that only it writes, so writers never contend. The store's
revisions order all batches. In that order the first digest of each box has the receipt, and a batch
after a seal is void. A page is reused in a later round, which shows that its round is decided.
"""

import asyncio
from collections.abc import Callable, Mapping
from itertools import count, islice
from typing import Literal

import msgspec
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError

RECEIPTS_PREFIX = "receipts/"
DIGEST_PREFIX_LENGTH = 16  # it only has to tell one box's updates apart
WRITE_INTERVAL_MIN_S = 0.05  # bounds the load on the store
RETRY_DURATION_S = 2.0  # covers an election in the store
# Each write repeats its page, and each read scans every page. This keeps both small.
PAGE_RECEIPT_COUNT = 48
BATCH_RECEIPT_COUNT_MAX = 4096


class _Batch(Message, frozen=True, array_like=True):
    digests: dict[str, str]  # by box
    is_seal: bool
    revision: int = 0  # 0 in a page's last batch, which has the page's revision


class _Page(Message, frozen=True, array_like=True):
    format: Literal[1]
    round: int
    batches: tuple[_Batch, ...]


class ReceiptRegister:
    """Pass only a round that is open or decided."""

    def __init__(self, metadata: MetadataStore, own_id: str) -> None:
        self._metadata = metadata
        self._own_prefix = f"{RECEIPTS_PREFIX}{own_id}/"
        self._own_pages: dict[str, _Page] = {}
        self._revision = 0
        self._round = 0  # the newest in the register; the next two fields describe it
        self._digests: dict[str, str] = {}
        self._is_sealed = False
        self._unwritten: dict[tuple[int, str], str] = {}  # by round and box
        self._round_to_seal = 0
        self._exchange: asyncio.Task[MetadataUnavailableError | None] | None = None
        self._next_write_time_s = 0.0

    async def register_upload(
        self, round_number: int, box_id: str, digest: str
    ) -> Literal["registered", "conflict", "sealed"]:
        """Register an upload that a majority has stored. Concurrent calls share one write."""
        prefix = digest[:DIGEST_PREFIX_LENGTH]
        self._unwritten.setdefault((round_number, box_id), prefix)
        await self._write_until(lambda: self._is_settled(round_number, box_id))
        if self._round > round_number or box_id not in self._digests:
            return "sealed"
        return "registered" if self._digests[box_id] == prefix else "conflict"

    async def seal_round(self, round_number: int) -> Mapping[str, str]:
        """End the round's registrations, and return each registered digest's prefix by box."""
        self._round_to_seal = max(self._round_to_seal, round_number)
        await self._write_until(lambda: self._is_settled(round_number))
        if self._round > round_number:
            raise UnavailableError(f"round {round_number} is already decided")
        return self._digests

    async def read_digests(self, round_number: int) -> Mapping[str, str]:
        """Return each registered digest's prefix by box, or nothing once a later round has one."""
        try:
            await self._read_batches()
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None
        return self._digests if self._round == round_number else {}

    def _is_settled(self, round_number: int, box_id: str | None = None) -> bool:
        if self._round != round_number:
            return self._round > round_number
        return self._is_sealed or box_id in self._digests

    async def _write_until(self, condition: Callable[[], bool]) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + RETRY_DURATION_S
        error = None
        while not condition():
            if error is not None and loop.time() > deadline:
                raise UnavailableError(f"the metadata store is unavailable: {error}")
            if self._exchange is None or self._exchange.done():
                self._exchange = asyncio.create_task(self._exchange_batches())
            error = await asyncio.shield(self._exchange)

    async def _exchange_batches(self) -> MetadataUnavailableError | None:
        """Only the read decides anything, so a write may fail or have an unknown outcome."""
        loop = asyncio.get_running_loop()
        await asyncio.sleep(max(0.0, self._next_write_time_s - loop.time()))
        self._next_write_time_s = loop.time() + WRITE_INTERVAL_MIN_S
        try:
            await self._write_batch()
            await self._read_batches()
        except MetadataUnavailableError as error:
            return error
        return None

    async def _write_batch(self) -> None:
        round_number = max([self._round_to_seal, *(key[0] for key in self._unwritten)])
        self._unwritten = {
            key: digest
            for key, digest in self._unwritten.items()
            if key[0] == round_number and not self._is_settled(*key)
        }
        is_seal = self._round_to_seal == round_number and not self._is_settled(round_number)
        if not self._unwritten and not is_seal:
            return
        items = islice(self._unwritten.items(), BATCH_RECEIPT_COUNT_MAX)
        batch = _Batch({box_id: digest for (_, box_id), digest in items}, is_seal)
        for index in count():
            key = f"{self._own_prefix}{index}"
            page = self._own_pages.get(key)
            earlier = page.batches if page and page.round == round_number else ()
            if sum(len(item.digests) for item in earlier) < PAGE_RECEIPT_COUNT:
                value = msgspec.msgpack.encode(_Page(1, round_number, (*earlier, batch)))
                revision = page.batches[-1].revision if page else 0
                await self._metadata.compare_and_swap(key, revision, value)
                return

    async def _read_batches(self) -> None:
        entries = await self._metadata.read_prefix(RECEIPTS_PREFIX, self._revision)
        unread: dict[int, tuple[int, _Batch]] = {}
        for key, entry in entries.items():
            page = msgspec.msgpack.decode(entry.value, type=_Page)
            batches = (*page.batches[:-1], replace(page.batches[-1], revision=entry.revision))
            # A concurrent read may already have applied a later revision.
            if key.startswith(self._own_prefix) and entry.revision > self._revision:
                self._own_pages[key] = replace(page, batches=batches)
            unread |= {item.revision: (page.round, item) for item in batches}
        for revision, (round_number, batch) in sorted(unread.items()):
            if revision > self._revision:
                self._revision = revision
                self._apply_batch(round_number, batch)

    def _apply_batch(self, round_number: int, batch: _Batch) -> None:
        if round_number > self._round:
            self._round, self._digests, self._is_sealed = round_number, {}, False
        if round_number == self._round and not self._is_sealed:
            for box_id, digest in batch.digests.items():
                self._digests.setdefault(box_id, digest)
            self._is_sealed = batch.is_seal
