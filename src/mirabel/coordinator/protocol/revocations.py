"""Keeps the update of a revoked credential out of every commit that follows the revocation."""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Protocol

from mirabel.coordinator.metadata import Entry, MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.fences import read_fences
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry

# The fence of a close. `revoke` writes it in its transaction, and `enroll` before it returns.
REVOCATIONS_KEY = "revocations"


class Generations(Protocol):
    async def refresh_cache(self) -> None:
        """Update the cache from a read that starts after this call."""

    def get_box_generation(self, box_id: str) -> int: ...


@dataclass(frozen=True)
class Revocations:
    metadata: MetadataStore
    generations: Generations

    def is_valid(self, entry: UploadEntry) -> bool:
        """By the cache. `read_guard` confirms it."""
        return entry.generation in (None, self.generations.get_box_generation(entry.box_id))

    async def confirm_exclusions(self, entries: Iterable[UploadEntry]) -> None:
        """Refresh the cache if it excludes any of `entries`: it may lack a new credential."""
        if not all(map(self.is_valid, entries)):
            with _convert_errors():
                await self.generations.refresh_cache()

    async def read_guard(self, entries: Iterable[UploadEntry]) -> dict[str, Entry]:
        """Return a marker that is unchanged only while every one of `entries` is valid."""
        with _convert_errors():
            marker = await read_fences(self.metadata, [REVOCATIONS_KEY])
            await self.generations.refresh_cache()
        if not all(map(self.is_valid, entries)):
            raise UnavailableError("a box was revoked during the close")
        return marker


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except MetadataUnavailableError as error:
        raise UnavailableError(f"the metadata store is unavailable: {error}") from None
