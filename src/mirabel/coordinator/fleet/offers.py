"""Which of a version's models a box may see and download."""

import zlib
from collections.abc import Mapping

from msgspec.structs import replace

from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.learning.exchange.variants import COMMON_VARIANT_COUNT, VariantTable
from mirabel.wire.boxes import ModelPointer
from mirabel.wire.rollouts import ROLLOUT_TAG, Rollout


def create_box_pointer(
    version: StoredVersion,
    table: VariantTable,
    box_id: str,
    tags: Mapping[str, str],
    reference_checksum: int | None = None,
    rollout: Rollout | None = None,
) -> ModelPointer:
    """The input reference is included only if the box reports the checksum of another."""
    reference = table.input_reference
    lacks_reference = reference_checksum is not None and reference_checksum != zlib.crc32(reference)
    visible = {item.variant: item for item in table.variants if item.is_visible(box_id)}
    variants, canary = [], None
    for stored in version.variants:
        if stored.canary_tag is not None:
            key, _, value = stored.canary_tag.partition("=")
            is_member = tags.get(key) == value
            if (
                stored.canary_tag == ROLLOUT_TAG
                and rollout
                and rollout.digest == stored.model.digest
            ):
                is_member = rollout.includes_box(box_id)
            if is_member:
                variants.append(stored.pointer)
                canary = stored.variant
        elif item := visible.get(stored.variant):
            variants.append(
                replace(
                    stored.pointer,
                    task_indices=item.task_indices,
                    contributor_count=item.contributor_count,
                    error_rates=item.error_rates,
                    is_harmless=item.is_harmless,
                    signature=item.signature,
                )
            )
    founded = (key for key, item in visible.items() if box_id in item.assigned_box_ids)
    # A canary has a high number only in a fleet with no box of 0.4.0.
    further = tuple(x for x in variants if x.variant > COMMON_VARIANT_COUNT and not x.canary)
    return replace(
        version.pointer,
        variants=tuple(item for item in variants if item not in further),
        further_variants=further,
        assigned_variant=canary or next(founded, None),
        error_rates=table.error_rates,
        class_mix=table.class_mix,
        trains_scales=bool(table.gate_reference and table.gate_reference.trains_scales),
        input_reference=reference if lacks_reference else b"",
    )
