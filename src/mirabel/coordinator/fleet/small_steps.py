"""The stored steps of one or two boxes, from before `shares_small_steps` was off or existed.

A step's delta reveals it, and so do any two models around it. So a box that was not in the fleet
then gets no file from that round or an earlier one, unless the current version needs it.
"""

import asyncio
import contextlib
import itertools
from collections import Counter

from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Catalog, Head
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.aggregation.closing import ZERO_UPDATE_NOTES
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.learning.policy.settings import VariantSettings
from mirabel.wire.manifest import Manifest

FleetIds = dict[int, frozenset[str]]  # by the round of a small step: the fleet's boxes then


class SmallSteps:
    def __init__(self, replica: Replica, settings: VariantSettings) -> None:
        self._replica = replica
        self._settings = settings
        self._lock = asyncio.Lock()
        self._fleet_ids: FleetIds = {}
        self._scanned_command_count = -1  # a small step can only follow a command

    def is_shared(self, head: Head) -> bool:
        return self._settings.resolve_small_steps(head.shares_small_steps)

    async def has_small_steps(self, head: Head) -> bool | None:
        """Return `None` if no stored version has one, but a release before 0.5.0 pruned others."""
        if self.is_shared(head):
            return head.current.version > 1
        if head.has_earlier_small_steps is not None:
            return head.has_earlier_small_steps
        if await self._read_fleet_ids(head):
            return True
        catalog = await self._replica.archive.read_catalog(head)
        return None if _has_pruned_steps(catalog, 1) else False

    async def is_file_withheld(self, head: Head, key: BlobKey, box_id: str) -> bool:
        if self.is_shared(head) or head.has_earlier_small_steps is False:
            return False
        if any(key in (item.model, item.base) for item in head.current.models.values()):
            return False
        first, *others = (await self._replica.archive.read_catalog(head)).versions
        if key == first.model and others and others[0].version > first.version + 1:
            return True  # the pruned steps after it may have been small
        fleet_ids = await self._read_fleet_ids(head)
        return any(key.round <= number and box_id not in ids for number, ids in fleet_ids.items())

    async def check_rollback(self, head: Head, version: int, box_ids: set[str]) -> None:
        """Refuse to make a model current that a small step keeps from one of `box_ids`."""
        if self.is_shared(head) or head.has_earlier_small_steps is False:
            return
        catalog = await self._replica.archive.read_catalog(head)
        old = catalog.find_version(version)
        keys = {item.model for item in old.models.values()} if old else set()
        keys -= {item.model for item in head.current.models.values()}
        remedy = "roll back to a later version, or run `mirabel rollback` with --accept-small-steps"
        if keys and _has_pruned_steps(catalog, version):
            raise CommandRefusedError(
                f"the pruned versions after version {version} may have steps of one or two boxes, "
                f"whose sum a later box could derive; {remedy}"
            )
        for number, ids in (await self._read_fleet_ids(head)).items():
            if any(key.round <= number for key in keys) and (later_ids := box_ids - ids):
                raise CommandRefusedError(
                    f"box {min(later_ids)} is not on record for round {number}, and could derive a "
                    f"step of one or two boxes from version {version}; {remedy}"
                )

    async def _read_fleet_ids(self, head: Head) -> FleetIds:
        """A round whose manifest cannot be read counts as a small step of no known box."""
        async with self._lock:
            if head.command_count > self._scanned_command_count:
                versions = (await self._replica.archive.read_catalog(head)).versions
                numbers = {item.model.round for entry in versions for item in entry.models.values()}
                for number in numbers - {versions[0].model.round}:
                    manifest = None
                    with contextlib.suppress(UnavailableError):
                        manifest = await self._replica.history.read_manifest(head, number)
                    if manifest is None:
                        self._fleet_ids.setdefault(number, frozenset())
                    elif _lists_small_step(manifest):
                        self._fleet_ids[number] = _list_box_ids(manifest)
                    else:
                        self._fleet_ids.pop(number, None)
                self._scanned_command_count = head.command_count
            return self._fleet_ids


def _has_pruned_steps(catalog: Catalog, version: int) -> bool:
    """Return whether a model after `version` is pruned. A restore's gap changes no model."""
    return any(
        version <= first.version < second.version - 1 and first.model.digest != second.model.digest
        for first, second in itertools.pairwise(catalog.versions)
    )


def _lists_small_step(manifest: Manifest) -> bool:
    notes = ("isolated", *ZERO_UPDATE_NOTES)
    counts = Counter(x.variant for x in manifest.updates if x.weight > 0 and x.note not in notes)
    return manifest.has_small_part or any(x < PUBLIC_CONTRIBUTOR_COUNT_MIN for x in counts.values())


def _list_box_ids(manifest: Manifest) -> frozenset[str]:
    absent_ids = (ids for reason, ids in manifest.absent.items() if reason != "revoked")
    uploader_ids = frozenset(item.box_id for item in manifest.updates)
    return uploader_ids.union((item.box_id for item in manifest.rejected), *absent_ids)
