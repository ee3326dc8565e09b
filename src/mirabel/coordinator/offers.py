"""Which of a version's models a box may see and download."""

from collections.abc import Mapping

from msgspec.structs import replace

from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.learning.exchange.variants import VariantTable
from mirabel.wire.boxes import ModelPointer


def create_box_pointer(
    version: StoredVersion, table: VariantTable, box_id: str, tags: Mapping[str, str]
) -> ModelPointer:
    visible = {item.variant: item for item in table.variants if item.is_visible(box_id)}
    variants, canary = [], None
    for stored in version.variants:
        if stored.canary_tag is not None:
            key, _, value = stored.canary_tag.partition("=")
            if tags.get(key) == value:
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
                )
            )
    founded = (key for key, item in visible.items() if box_id in item.assigned_box_ids)
    return replace(
        version.pointer,
        variants=tuple(variants),
        assigned_variant=canary or next(founded, None),
        error_rates=table.error_rates,
    )
