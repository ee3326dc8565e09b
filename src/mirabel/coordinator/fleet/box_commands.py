"""The operator's changes of a box. Each writes its generation and its entry in one transaction."""

import time
from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.fleet.access import AccessControl, get_generation_key
from mirabel.coordinator.fleet.registry import REGISTRY_PREFIX, BoxEntry, BoxRegistry, BoxSnapshot
from mirabel.coordinator.metadata import Entry, MetadataStore
from mirabel.coordinator.protocol.fences import FenceWriter, read_fences, swap_if_authorized
from mirabel.coordinator.protocol.revocations import REVOCATIONS_KEY
from mirabel.coordinator.rounds.commands import Precondition

Tags = Mapping[str, str | None]


class BoxCommands:
    def __init__(
        self,
        store: MetadataStore,
        access: AccessControl,
        registry: BoxRegistry,
        restored_version: int = 0,
    ) -> None:
        self._store = store
        self._access = access
        self._registry = registry
        self._restored_version = restored_version
        self._close_fence = FenceWriter(store, (REVOCATIONS_KEY,))

    async def read_snapshot(self, box_id: str) -> BoxSnapshot:
        return self._decode_snapshot(*(await self.read_entries(box_id)).values())

    async def read_revision(self, box_id: str, tags: Tags) -> int:
        """Return the revision for the `Precondition` of a command that sets `tags`."""
        return _select_revision(tags, *(await self.read_entries(box_id)).values())

    async def enroll_box(self, box_id: str, tags: Tags, precondition: Precondition) -> BoxSnapshot:
        def plan_change(old: BoxSnapshot, revision: int) -> BoxSnapshot:
            number = self._access.plan_generation("enroll", old.generation, revision, precondition)
            if number == old.generation:
                return old
            entry = old.entry.update_tags(box_id, tags).mark_enrolled()
            entry = replace(entry, restored_version=self._restored_version)
            return replace(old, generation=number, entry=entry)

        snapshot = await self._run_command(box_id, tags, plan_change)
        await self._close_fence.advance_fences()
        return snapshot

    async def revoke_box(self, box_id: str, precondition: Precondition) -> BoxSnapshot:
        """Replace the box's credential with one that nobody receives."""

        def plan_change(old: BoxSnapshot, revision: int) -> BoxSnapshot:
            number = self._access.plan_generation("revoke", old.generation, revision, precondition)
            is_unknown = old.generation == 0 and old.entry == BoxEntry()
            is_only_revoked = old.entry.is_only_revoked or is_unknown
            entry = replace(old.entry.mark_revoked(), is_only_revoked=is_only_revoked)
            if number != old.generation:
                entry = replace(entry, restored_version=self._restored_version)
            return replace(old, generation=number, entry=entry)

        return await self._run_command(box_id, {}, plan_change)

    async def tag_box(self, box_id: str, tags: Tags, precondition: Precondition) -> BoxSnapshot:
        def plan_change(old: BoxSnapshot, revision: int) -> BoxSnapshot:
            if not precondition.check_revision(revision, old.entry.last_command_id):
                return old
            entry = old.entry.update_tags(box_id, tags)
            return replace(old, entry=replace(entry, last_command_id=precondition.command_id))

        return await self._run_command(box_id, tags, plan_change)

    async def _run_command(
        self, box_id: str, tags: Tags, plan_change: Callable[[BoxSnapshot, int], BoxSnapshot]
    ) -> BoxSnapshot:
        while True:
            entries = await self.read_entries(box_id)
            old = self._decode_snapshot(*entries.values())
            new = plan_change(old, _select_revision(tags, *entries.values()))
            values = (b"%d" % new.generation, msgspec.json.encode(new.entry))
            changes = {
                key: Entry(value, entry.revision)
                for (key, entry), value in zip(entries.items(), values, strict=True)
                if key.startswith(REGISTRY_PREFIX) or value != entry.value
            }
            if new.entry.revoked and new.generation != old.generation:
                changes |= await read_fences(self._store, [REVOCATIONS_KEY])
            revision = (
                old.fleet_revision[1]
                if new == old
                else await swap_if_authorized(self._store, changes)
            )
            if revision is not None:
                await self._access.refresh_cache()
                await self._registry.refresh_cache()
                return replace(new, fleet_revision=(self._restored_version, revision))

    async def read_entries(self, box_id: str) -> dict[str, Entry]:
        """Return the generation and the registry's entry by key, as they were at one moment."""
        generation_key, entry_key = get_generation_key("box", box_id), REGISTRY_PREFIX + box_id
        generation = await self._store.read_key(generation_key)
        while True:
            entry = await self._store.read_key(entry_key)
            previous, generation = generation, await self._store.read_key(generation_key)
            if generation == previous:
                return {
                    generation_key: generation or Entry(b"0", 0),
                    entry_key: entry or Entry(b"{}", 0),
                }

    def _decode_snapshot(self, generation: Entry, entry: Entry) -> BoxSnapshot:
        return BoxSnapshot(
            int(generation.value),
            msgspec.json.decode(entry.value, type=BoxEntry),
            (self._restored_version, max(generation.revision, entry.revision)),
            time.time(),
        )


def _select_revision(tags: Tags, generation: Entry, entry: Entry) -> int:
    return max(generation.revision, entry.revision) if tags else generation.revision
