"""What the operator has said about each box: its tags, and whether it was revoked.

The entries are in the metadata store. They inform and select; `access` alone decides who may call.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Self

import msgspec
from msgspec.structs import replace

from mirabel.common.errors import InputError
from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.wire.operator import TAG_COUNT_MAX

REGISTRY_PREFIX = "v1/boxes/"
REFRESH_PERIOD_S = 1.0

# The last restore's first version, and a revision of the metadata store, which a restore resets.
FleetRevision = tuple[int, int]


class JoinRecord(Message, frozen=True):
    token_id: str
    key_hash: str  # of the key with which the box repeats its join
    generation: int  # that the join wrote
    restored_version: int = 0  # of the last restore before the join


class BoxEntry(Message, frozen=True):
    tags: dict[str, str] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    revoked: bool = False
    is_only_revoked: bool = False  # no other command has named the id, so it may be mistyped
    is_state_unknown: bool = False  # a restore could not tell `enroll` from `revoke`
    last_command_id: int | None = None  # set if the last change was that of `tag`
    restored_version: int = 0  # of the last restore before the generation changed
    join: JoinRecord | None = None  # if the box enrolled itself

    def update_tags(self, box_id: str, tags: Mapping[str, str | None]) -> Self:
        """Set `tags`, remove those whose value is `None`, and keep the box's others."""
        merged = {name: value for name, value in {**self.tags, **tags}.items() if value}
        if len(merged) > TAG_COUNT_MAX:
            raise InputError(f"{box_id} would have {len(merged)} tags, at most {TAG_COUNT_MAX}")
        return replace(self, tags=merged, last_command_id=None)

    def mark_enrolled(self) -> Self:
        return replace(self, revoked=False, is_only_revoked=False, is_state_unknown=False)

    def mark_revoked(self) -> Self:
        return replace(self, revoked=True, is_state_unknown=False)


class BoxSnapshot(Message, frozen=True):
    """Everything that the metadata store holds about one box."""

    generation: int
    entry: BoxEntry
    fleet_revision: FleetRevision
    read_at_s: float = 0.0  # Unix time, by the replica's clock

    def is_after(self, other: Self) -> bool:
        # A restore from another directory lowers a generation, so its successor can be lower too.
        if self.entry.restored_version > other.fleet_revision[0]:
            return True
        if other.entry.restored_version > self.fleet_revision[0]:
            return False
        return (self.generation, self.fleet_revision) > (other.generation, other.fleet_revision)


class BoxRegistry:
    def __init__(
        self, store: MetadataStore, on_change: Callable[[str, bool], None] = lambda *_: None
    ) -> None:
        """`on_change` gets a box's id, and whether it is revoked."""
        self._on_change = on_change
        self.changed_ids: list[str] = []  # it only grows, so a reader can keep its position
        self.entries: dict[str, BoxEntry] = {}  # a cache, up to `REFRESH_PERIOD_S` old
        self._store = store
        self._revision = 0
        self._read_lock = asyncio.Lock()

    def get_tags(self, box_id: str) -> Mapping[str, str]:
        entry = self.entries.get(box_id)
        return entry.tags if entry else {}

    async def refresh_cache(self) -> None:
        async with self._read_lock:
            changes = await self._store.read_prefix(REGISTRY_PREFIX, self._revision)
            for key, stored in changes.items():
                box_id = key.removeprefix(REGISTRY_PREFIX)
                self.entries[box_id] = msgspec.json.decode(stored.value, type=BoxEntry)
                self.changed_ids.append(box_id)
                self._on_change(box_id, self.entries[box_id].revoked)
                self._revision = max(self._revision, stored.revision)

    async def refresh_periodically(self) -> None:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self.refresh_cache()
            await asyncio.sleep(REFRESH_PERIOD_S)
