"""The steps that a close and an operator's command share: build the records, and swap the head."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.metadata import Entry
from mirabel.coordinator.protocol.archive import Archive, NewBlobs
from mirabel.coordinator.protocol.head import HeadStore, HeadView
from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.protocol.records import (
    NEWEST_FORMAT,
    Catalog,
    Head,
    StoredModel,
    StoredVariant,
    StoredVersion,
    VersionDetails,
)
from mirabel.learning.exchange.variants import STABLE, GateReference
from mirabel.learning.model.base_weights import ModelFiles
from mirabel.wire.manifest import ABSENT_ID_COUNT_MAX, Manifest, RejectedUpdate

logger = logging.getLogger(__name__)

GUARD_ATTEMPTS_MAX = 20  # a change of any other box's credential also fails the swap

Absences = dict[str, tuple[str, ...]]  # box ids by reason
# From a round, its base version and its uploaders to `absent` and `previously_absent`.
ListAbsences = Callable[[int, int, Collection[str]], tuple[Absences, Absences]]


@dataclass(frozen=True, kw_only=True)
class Committer:
    store: HeadStore
    view: HeadView
    archive: Archive
    history: ManifestHistory
    round_period_s: float
    get_unix_time: Callable[[], float]
    list_absences: ListAbsences
    count_boxes_by_variant: Callable[[], Mapping[int, int]]

    def describe_skip(
        self, head: Head, task_names: Sequence[str], digests: Mapping[str, str | None], reason: str
    ) -> Manifest:
        """Return the manifest of the open round if it rejects the updates in `digests`, by box."""
        absent, previously_absent = self.list_absences(head.round, head.current.version, digests)
        delay_s = max(0.0, -self.view.get_remaining_s())
        return replace(
            create_skip_manifest(head, task_names, digests, reason, delay_s),
            decided_at=format_time(datetime.fromtimestamp(self.get_unix_time(), UTC)),
            absent=_truncate_absences(absent),
            absent_counts={reason: len(box_ids) for reason, box_ids in absent.items()},
            previously_absent=_truncate_absences(previously_absent),
        )

    async def commit_rounds(
        self,
        head: Head,
        revision: int,
        catalog: Catalog,
        manifests: Sequence[Manifest],
        blobs: NewBlobs,
        remaining_s: float,
        read_guard: Callable[[], Awaitable[Mapping[str, Entry]]] | None = None,
    ) -> bool:
        """Decide the rounds of `manifests`. The last version of `catalog` becomes current.

        `read_guard` returns entries that must be unchanged at the swap.
        """
        started_at = asyncio.get_running_loop().time()
        last = manifests[-1]
        keys = [
            blobs.add_blob("manifest", msgspec.json.encode(item), item.round) for item in manifests
        ]
        catalog = replace(catalog, unpacked_s=catalog.unpacked_s + self.view.get_age_s())
        catalog = await self.history.compact_catalog(catalog, blobs, self.get_unix_time())
        catalog = replace(catalog, format=NEWEST_FORMAT, manifests=(*catalog.manifests, *keys))
        catalog_key = blobs.add_blob("catalog", msgspec.json.encode(catalog))
        replication = asyncio.create_task(
            self.archive.replicate_blobs(blobs.contents, blobs.deltas)
        )
        replication.add_done_callback(lambda _: replication.cancelled() or replication.exception())
        try:
            guard = await read_guard() if read_guard else None
            await replication
        finally:
            replication.cancel()
        elapsed_s = asyncio.get_running_loop().time() - started_at
        successor = replace(
            head,
            format=NEWEST_FORMAT,
            sequence=head.sequence + 1,
            round=last.round + 1,
            current=catalog.versions[-1],
            catalog=catalog_key,
            remaining_s=max(remaining_s - elapsed_s, self.round_period_s / 2),
            task_weights=last.task_weights,
        )
        attempt_count = 1
        while not await self.store.swap_head(revision, successor, guard):
            is_overtaken = self.view.get_head().sequence != head.sequence
            if read_guard is None or is_overtaken or attempt_count == GUARD_ATTEMPTS_MAX:
                return False
            guard, attempt_count = await read_guard(), attempt_count + 1
        logger.info(
            "round_decided",
            extra={
                "round": last.round,
                "status": last.status,
                "reason": last.reason,
                "version": last.version,
                "update_count": len(last.updates),
                "variant_count": len(last.variants),
                "commit_delay_s": round(last.commit_delay_s, 3),
                "replication_s": round(elapsed_s, 3),
            },
        )
        return True


def _truncate_absences(absences: Absences) -> Absences:
    return {reason: box_ids[:ABSENT_ID_COUNT_MAX] for reason, box_ids in absences.items()}


def create_skip_manifest(
    head: Head,
    task_names: Sequence[str],
    digests: Mapping[str, str | None],
    reason: str,
    delay_s: float,
) -> Manifest:
    current = head.current
    return Manifest(
        round=head.round,
        status="skipped",
        reason=reason,
        version=current.version,
        base_version=current.version,
        model_digest=current.model.digest,
        task_weights=fit_task_weights(head.task_weights, task_names),
        rejected=tuple(RejectedUpdate(key, "round_skipped", item) for key, item in digests.items()),
        commit_delay_s=delay_s,
        variants=current.list_records(),
    )


def store_model(blobs: NewBlobs, files: ModelFiles) -> StoredModel:
    base = blobs.add_blob("base", files.base_content) if files.base_content else None
    return StoredModel(model=blobs.add_blob("model", files.content), base=base)


def create_version(
    head: Head, blobs: NewBlobs, models: Mapping[int, StoredModel], details: VersionDetails
) -> StoredVersion:
    """Return the successor of `head.current`, with those of `models` that `details` lists."""
    variants = tuple(
        StoredVariant(
            model=models[item.variant].model,
            delta=models[item.variant].delta,
            delta_base_digest=models[item.variant].delta_base_digest,
            base=models[item.variant].base,
            variant=item.variant,
            created_version=item.created_version,
            canary_tag=item.canary_tag,
        )
        for item in details.table.variants
    )
    content = msgspec.json.encode(details, order="deterministic")
    return StoredVersion(
        model=models[STABLE].model,
        delta=models[STABLE].delta,
        delta_base_digest=models[STABLE].delta_base_digest,
        base=models[STABLE].base,
        version=head.current.version + 1,
        variants=variants,
        details=blobs.add_blob("details", content),
        command_version=head.current.command_version,
        restored_version=head.current.restored_version,
        rollback_version=head.current.rollback_version,
    )


def describe_commit(
    skipped: Manifest, version: StoredVersion, details: VersionDetails, task_names: Sequence[str]
) -> Manifest:
    """Turn the manifest of a skip into one that commits `version` with no updates."""
    return replace(
        skipped,
        status="committed",
        reason=None,
        version=version.version,
        model_digest=version.model.digest,
        task_weights=fit_task_weights(skipped.task_weights, task_names),
        rejected=(),
        variants=version.list_records(),
        gate_accuracies=name_accuracies(task_names, details.table.gate_reference),
    )


def name_accuracies(
    task_names: Sequence[str], reference: GateReference | None
) -> dict[str, float] | None:
    pairs = zip(task_names, reference.accuracies if reference else (), strict=False)
    return {name: value for name, value in pairs if value is not None} or None


def fit_task_weights(
    weights: dict[str, float] | None, task_names: Sequence[str]
) -> dict[str, float]:
    """Return `weights` if they are for these tasks, and otherwise equal ones."""
    if weights is not None and weights.keys() == set(task_names):
        return {name: weights[name] for name in task_names}
    return dict.fromkeys(task_names, 1 / len(task_names))


def format_time(time: datetime) -> str:
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")
