"""The interface of the linearizable store for small metadata."""

from collections.abc import Mapping
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Protocol

# If set, etcd discards a write of the current task that is delayed for this long on its way.
write_expiry_s = ContextVar[int | None]("write_expiry_s", default=None)


class MetadataUnavailableError(Exception):
    """The store did not answer in time. A write may still take effect, so read it back."""


@dataclass(frozen=True, slots=True)
class Entry:
    value: bytes
    revision: int  # one counter for the whole store, which increases with every write, with gaps


class MetadataStore(Protocol):
    """Every method is linearizable, and raises `MetadataUnavailableError` on a timeout."""

    async def read_key(self, key: str) -> Entry | None: ...

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        """Return the entries under `prefix` whose revision exceeds `after_revision`."""

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        """Write `value` if the key has `expected_revision`, which is 0 for an absent key.

        Return the new revision, or `None` if the comparison failed.
        """

    async def swap_entries(self, entries: Mapping[str, Entry]) -> int | None:
        """Like `compare_and_swap`, for all keys or none. Each entry has the expected revision."""

    async def elect_leader(self, candidate_id: str | None) -> str | None:
        """Take or renew leadership if possible and return the leader's id. Call it repeatedly.

        With `None`, the caller's candidacy lapses. The result is a hint for liveness.
        Safety must rest on `compare_and_swap`.
        """
