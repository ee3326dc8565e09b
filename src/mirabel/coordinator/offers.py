"""Which of a version's models a box may see and download."""

from collections.abc import Mapping

from msgspec.structs import replace

from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.learning.exchange.variants import VariantTable
from mirabel.wire.boxes import ModelPointer


def create_box_pointer(
    version: StoredVersion, table: VariantTable, box_id: str, tags: Mapping[str, str]
) -> ModelPointer:
    offer = table.create_offer(version.version, box_id)
    variants, assigned_variant = [], offer.assigned_variant
    for stored in version.variants:
        if stored.canary_tag is not None:
            key, _, value = stored.canary_tag.partition("=")
            if tags.get(key) == value:
                variants.append(stored.pointer)
                assigned_variant = stored.variant
        elif item := offer.find_variant(stored.variant):
            variants.append(
                replace(
                    stored.pointer,
                    task_indices=item.task_indices,
                    contributor_count=item.contributor_count,
                    error_rates=item.error_rates,
                    is_harmless=item.is_harmless,
                )
            )
    return ModelPointer(
        version.version,
        version.model.digest,
        version.delta_base_digest,
        tuple(variants),
        assigned_variant,
        offer.error_rates,
        offer.class_error_rates,
    )
