"""A replica's view of the head record and of the open round's deadline."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

import msgspec

from mirabel.coordinator.metadata import Entry, MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.protocol.fences import swap_if_authorized
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import HEAD_KEY, Head

SWAP_ATTEMPTS_MAX = 5


class HeadView:
    """The newest committed head that this replica has heard of, from any source.

    The deadline is on the event loop's monotonic clock, and travels only as a remaining duration.
    """

    def __init__(self) -> None:
        self.head: Head | None = None
        self._deadline = self._observed_at = 0.0
        self._changed = asyncio.Event()
        # The last round that this replica saw open and then decided, and how long after its end.
        self.last_decision: tuple[int, float] | None = None
        # It may move a new head's deadline before any waiter reads that.
        self.on_new_head: Callable[[], None] = lambda: None

    def get_head(self) -> Head:
        if self.head is None:
            raise UnavailableError("this replica has not read the fleet's state yet")
        return self.head

    def get_remaining_s(self) -> float:
        if self.head is not None and self.head.frozen:
            return self.head.remaining_s
        return self._deadline - asyncio.get_running_loop().time()

    def get_age_s(self) -> float:
        """Return how long this replica has known the head, which is at most its age."""
        return asyncio.get_running_loop().time() - self._observed_at

    def observe_head(self, head: Head, remaining_s: float | None = None) -> None:
        """Adopt `head` if it is newer.

        Delay makes every estimate of the deadline late, never early, so the earliest is the best.
        """
        now = asyncio.get_running_loop().time()
        deadline = now + (head.remaining_s if remaining_s is None else remaining_s)
        if self.head is None or head.sequence > self.head.sequence:
            if self.head is not None and head.round == self.head.round + 1:
                self.last_decision = (self.head.round, -self.get_remaining_s())
            self.head = head
            self._deadline, self._observed_at = deadline, now
            self.on_new_head()
            self._changed.set()
            self._changed = asyncio.Event()
        elif head.sequence == self.head.sequence:
            self._deadline = min(self._deadline, deadline)

    async def wait_for_change(self, known: Head | None, timeout_s: float | None) -> None:
        """Return once the head is not `known`, or after `timeout_s`."""
        if self.head is known:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._changed.wait()


class HeadStore:
    """Linearizable reads and writes of the head. Both update the view."""

    def __init__(self, metadata: MetadataStore, view: HeadView) -> None:
        self._metadata = metadata
        self._view = view
        self.read_failures = FailureTracker()
        self._read_lock = asyncio.Lock()
        self._started_read_count = 0
        self._last_read: tuple[int, Head | None, int] = (0, None, 0)  # its number, head, revision

    async def read_head(self) -> tuple[Head | None, int]:
        """Return the head and its revision, from a read that began after this call did.

        Concurrent callers share one read, so a fleet that boots at once does not flood the store.
        """
        earlier_read_count = self._started_read_count
        async with self._read_lock:
            if self._last_read[0] <= earlier_read_count:
                self._started_read_count += 1
                try:
                    self._last_read = (self._started_read_count, *await self._read_store())
                except UnavailableError as error:
                    self._last_read = (self._started_read_count, None, -1)
                    self.read_failures.record_failure(str(error))
                    raise
                self.read_failures.record_success()
            _, head, revision = self._last_read
        if revision < 0:
            raise UnavailableError("the metadata store is unavailable")
        return head, revision

    async def read_existing_head(self) -> tuple[Head, int]:
        head, revision = await self.read_head()
        if head is None:
            raise UnavailableError("version 1 is not committed yet")
        return head, revision

    async def swap_head(
        self, expected_revision: int, head: Head, guard: Mapping[str, Entry] | None = None
    ) -> bool:
        """Return whether `head` replaced the record that had `expected_revision`.

        The swap also fails if an entry of `guard` has changed. A timeout is an unknown outcome.
        Repeating the same swap settles it, since at most one of the attempts can succeed.
        """
        entries = {HEAD_KEY: Entry(msgspec.json.encode(head), expected_revision), **(guard or {})}
        loop = asyncio.get_running_loop()
        deadline = loop.time() + head.remaining_s
        for attempt in range(SWAP_ATTEMPTS_MAX):
            try:
                revision = await swap_if_authorized(self._metadata, entries)
            except MetadataUnavailableError:
                continue
            if revision is not None:
                self._view.observe_head(head, deadline - loop.time())
                return True
            stored, _ = await self.read_existing_head()
            if attempt == 0 or stored.sequence <= head.sequence:
                return stored == head
            break
        raise UnavailableError("the metadata store did not confirm the write; it may have happened")

    async def _read_store(self) -> tuple[Head | None, int]:
        known_sequence = self._view.head.sequence if self._view.head else 0
        try:
            entry = await self._metadata.read_key(HEAD_KEY)
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None
        head = None if entry is None else msgspec.json.decode(entry.value, type=Head)
        stored_sequence = head.sequence if head else 0
        if stored_sequence < known_sequence:
            raise UnavailableError(
                f"the metadata store lost committed writes: it is at sequence {stored_sequence}, "
                f"expected at least {known_sequence}; restore from a backup"
            )
        if entry is None or head is None:
            return None, 0
        self._view.observe_head(head)
        return head, entry.revision
