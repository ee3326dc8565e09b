"""Keeps a public model's step that one or two boxes made from the boxes that joined later.

The step's delta reveals it, and so do the models before and after it.
"""

import asyncio
from collections.abc import Collection
from itertools import pairwise

from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Catalog, Head, StoredModel, StoredVersion
from mirabel.coordinator.protocol.replica import Replica
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, STABLE

CACHED_STEP_COUNT_MAX = 256


def _list_published_digests(catalog: Catalog) -> set[str]:
    """Return the digests of the models, other than version 1, that no stored delta leads to."""
    models = [item for version in catalog.versions for item in version.models.values()]
    trained = {item.model.digest for item in models if item.delta}
    return {item.model.digest for item in models} - trained - {catalog.versions[0].model.digest}


def _precedes_pruned_steps(model: StoredModel, old: StoredVersion, new: StoredVersion) -> bool:
    """The boxes of the steps between `old` and `new` are unknown, if there were any."""
    old_digests, new_digests = ({m.model.digest for m in v.models.values()} for v in (old, new))
    return new.version > old.version + 1 and model.model.digest in old_digests - new_digests


class SmallSteps:
    def __init__(self, replica: Replica, shares_small_steps: bool) -> None:
        self._replica = replica
        self._shares_small_steps = shares_small_steps
        self._listed_ids: dict[tuple[int, int], frozenset[str] | None] = {}  # by round and variant
        self._manifest_lock = asyncio.Lock()

    async def is_file_withheld(
        self, head: Head, model: StoredModel, is_delta: bool, box_id: str
    ) -> bool:
        """Return whether `model` precedes or follows a step without `box_id`.

        Its delta also reveals the model that it starts from, which may precede another such step.
        A published model may share tensors with any earlier one, although their digests differ.
        """
        revealed = {model.model.digest, model.delta_base_digest if is_delta else None} - {None}
        catalog = await self._replica.archive.read_catalog(head)
        published = _list_published_digests(catalog)
        earlier: set[str | None] = set()  # those of `revealed` that precede `new`
        for old, new in pairwise(catalog.versions):
            old_models = old.models
            if _precedes_pruned_steps(model, old, new) and not self._shares_small_steps:
                return True
            earlier |= revealed & {item.model.digest for item in old_models.values()}
            # A rollback, which has no delta, may restore the source of a published model.
            may_follow_source = old.delta is None and not published.isdisjoint(earlier)
            for variant, stored in new.models.items():
                parent = old_models[variant].model.digest if variant in old_models else None
                origins = (stored.delta_base_digest, parent)
                is_involved = (
                    stored.model.digest == model.model.digest
                    or not revealed.isdisjoint(origins)
                    or (bool(earlier) and not published.isdisjoint(origins))
                    or (may_follow_source and old.model.digest in origins)
                )
                if is_involved and stored.model.digest != parent:
                    box_ids = await self._read_fleet_ids(head, new, variant)
                    if box_ids is not None and box_id not in box_ids:
                        return True
        return False

    async def _read_fleet_ids(
        self, head: Head, version: StoredVersion, variant: int
    ) -> Collection[str] | None:
        """Return the fleet's boxes at the model's last step, or `None` unless that was small."""
        details = await self._replica.versions.read_details(version)
        if variant == STABLE:
            if details.small_fleet_box_ids is not None:
                return details.small_fleet_box_ids or None
        elif any(
            item.private_box_ids is not None  # it is offered only to those
            or item.contributor_count >= PUBLIC_CONTRIBUTOR_COUNT_MIN
            for item in details.table.variants
            if item.variant == variant
        ):
            return None
        if self._shares_small_steps:
            return None
        key = (version.models[variant].model.round, variant)
        async with self._manifest_lock:
            if key not in self._listed_ids:
                try:
                    box_ids = await self._read_listed_ids(head, *key)
                except UnavailableError:
                    return ()
                retained = list(self._listed_ids.items())[1 - CACHED_STEP_COUNT_MAX :]
                self._listed_ids = dict(retained) | {key: box_ids}
            return self._listed_ids[key]

    async def _read_listed_ids(
        self, head: Head, round_number: int, variant: int
    ) -> frozenset[str] | None:
        manifest = await self._replica.history.read_manifest(head, round_number)
        if manifest is None:
            return None
        contributor_count = sum(
            item.variant == variant and item.weight > 0 for item in manifest.updates
        )
        if not 0 < contributor_count < PUBLIC_CONTRIBUTOR_COUNT_MIN:
            return None
        absent_ids = [ids for reason, ids in manifest.absent.items() if reason != "revoked"]
        uploader_ids = [item.box_id for item in manifest.updates]
        return frozenset(uploader_ids).union(
            (item.box_id for item in manifest.rejected), *absent_ids
        )
