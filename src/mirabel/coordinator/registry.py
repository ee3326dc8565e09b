"""What the operator has said about each box: its tags, and whether it was revoked.

The entries are in the metadata store. They inform and select; `access` alone decides who may call.
"""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.wire.operator import TAG_COUNT_MAX

REGISTRY_PREFIX = "v1/boxes/"
REFRESH_PERIOD_S = 1.0


class BoxEntry(Message, frozen=True):
    tags: dict[str, str] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    revoked: bool = False


class BoxRegistry:
    def __init__(self, store: MetadataStore) -> None:
        self.entries: dict[str, BoxEntry] = {}  # a cache, up to `REFRESH_PERIOD_S` old
        self._store = store
        self._revision = 0
        self._read_lock = asyncio.Lock()

    def get_tags(self, box_id: str) -> Mapping[str, str]:
        entry = self.entries.get(box_id)
        return entry.tags if entry else {}

    async def update_entry(
        self, box_id: str, tags: Mapping[str, str | None], revoked: bool | None = None
    ) -> BoxEntry:
        """Set `tags`, remove those whose value is `None`, and keep the box's others."""
        key = REGISTRY_PREFIX + box_id
        while True:
            stored = await self._store.read_key(key)
            entry = msgspec.json.decode(stored.value, type=BoxEntry) if stored else BoxEntry()
            merged = {name: value for name, value in {**entry.tags, **tags}.items() if value}
            if len(merged) > TAG_COUNT_MAX:
                raise InputError(f"{box_id} would have {len(merged)} tags, at most {TAG_COUNT_MAX}")
            entry = BoxEntry(merged, entry.revoked if revoked is None else revoked)
            revision = stored.revision if stored else 0
            if await self._store.compare_and_swap(key, revision, msgspec.json.encode(entry)):
                self.entries[box_id] = entry
                return entry

    async def refresh_cache(self) -> None:
        async with self._read_lock:
            changes = await self._store.read_prefix(REGISTRY_PREFIX, self._revision)
            for key, stored in changes.items():
                box_id = key.removeprefix(REGISTRY_PREFIX)
                self.entries[box_id] = msgspec.json.decode(stored.value, type=BoxEntry)
                self._revision = max(self._revision, stored.revision)

    async def refresh_periodically(self) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self.refresh_cache()
            await asyncio.sleep(REFRESH_PERIOD_S)
