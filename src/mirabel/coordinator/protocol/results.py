"""The records that a closed round leaves. The simulator builds them with the same functions."""

from collections.abc import Mapping

from msgspec.structs import replace

from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.commits import create_version, describe_commit
from mirabel.coordinator.protocol.messages import ModelDelta
from mirabel.coordinator.protocol.records import Head, StoredModel, StoredVersion, VersionDetails
from mirabel.learning.aggregation.closing import RoundResult
from mirabel.learning.aggregation.weighting import average_task_weights
from mirabel.wire.manifest import CountedUpdate, Manifest

LOST_UPDATE_REASON = "every_copy_corrupt"  # only with a receipt from before release 0.5.0


def record_result(
    head: Head,
    blobs: NewBlobs,
    details: VersionDetails,
    skipped: Manifest,
    digests: Mapping[str, str],
    result: RoundResult,
) -> tuple[StoredVersion | None, Manifest]:
    """Return the new version, if any, and the manifest. The version's files go to `blobs`.

    `details` is the base version's, `skipped` rejects every update, and `digests` is by box.
    """
    version, manifest, task_names = None, skipped, tuple(skipped.task_weights)
    if result.skip_reason is None:
        details = replace(details, table=result.table)
        version = create_version(head, blobs, _add_models(blobs, head.current, result), details)
        used = (item.task_weights for item in result.counted.values() if item.weight)
        task_weights = average_task_weights(len(task_names), used)
        manifest = replace(
            describe_commit(skipped, version, details, task_names),
            task_weights=dict(zip(task_names, task_weights, strict=True)),
        )
    default_reason = "round_skipped" if result.skip_reason else LOST_UPDATE_REASON
    return version, replace(
        manifest,
        updates=tuple(
            CountedUpdate(
                box_id, digests[box_id], item.weight, item.variant, item.note, item.label_marks
            )
            for box_id, item in sorted(result.counted.items())
        ),
        rejected=tuple(
            replace(
                item,
                reason=result.rejected.get(item.box_id, default_reason),
                note="no_compute" if item.box_id in result.stepless_box_ids else None,
                dropped_label_count=result.consumed_label_counts.get(item.box_id, 0),
            )
            for item in skipped.rejected
            if item.box_id not in result.counted
        ),
        gate_accuracies=result.gate_accuracies or manifest.gate_accuracies,
        has_small_part=result.has_small_part,
    )


def compute_next_duration_s(round_period_s: float, commit_delay_s: float) -> float:
    """Rounds keep their cadence, but one that follows a long outage is not cut short."""
    remaining_s = round_period_s - commit_delay_s
    return round_period_s if remaining_s < round_period_s / 2 else remaining_s


def _add_models(
    blobs: NewBlobs, base: StoredVersion, result: RoundResult
) -> dict[int, StoredModel]:
    """A model that the round left alone keeps its blobs, so that no box downloads it again."""
    models = dict(base.models)
    for variant, (model_bytes, delta_bytes, parent) in result.models.items():
        models[variant] = StoredModel(
            model=blobs.add_blob("model", model_bytes),
            delta=blobs.add_blob("delta", delta_bytes) if delta_bytes else None,
            delta_base_digest=base.models[parent].model.digest if delta_bytes else None,
            base=base.models[parent].base,
        )
        if delta_bytes:
            blobs.deltas[models[variant].model] = ModelDelta(parent, delta_bytes)
    return models
