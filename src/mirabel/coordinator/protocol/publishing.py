"""What a rollback or a publish does to a version's variants and to the fleet's tasks."""

from collections.abc import Collection, Mapping
from itertools import zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.coordinator.protocol.records import Tasks
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.learning.exchange.variants import (
    COMMON_VARIANT_COUNT,
    VARIANT_COUNT_MAX,
    Variant,
    VariantTable,
)
from mirabel.learning.model.spec import TaskSpec, find_task_conflict
from mirabel.learning.variants.lifecycle import advance_variants
from mirabel.wire.rollouts import ROLLOUT_TAG, Rollout, RolloutState


class VariantUsage(NamedTuple):
    box_counts: Mapping[int, int]  # by the variant that they serve
    has_old_box: bool  # an older box or gateway needs a number of at most `COMMON_VARIANT_COUNT`


NO_USAGE = VariantUsage({}, has_old_box=True)


def restore_table(old: VariantTable, current: VariantTable, version: int) -> VariantTable:
    """Return the table of `version`, which rolls back from `current` to `old`.

    It revives no canary that has ended, and ends that of a rollout.
    """
    identities = {(item.variant, item.created_version) for item in current.variants}
    variants = tuple(
        item
        for item in old.variants
        if item.canary_tag != ROLLOUT_TAG
        if item.canary_tag is None or (item.variant, item.created_version) in identities
    )
    return renew_table(replace(old, variants=variants), version, identities)


def renew_table(
    old: VariantTable, version: int, identities: Collection[tuple[int, int]] = ()
) -> VariantTable:
    """Return `old` as the table of `version`. Only the variants in `identities` are not new.

    An identity is a variant's number and its `created_version`.
    """
    variants = tuple(
        replace(
            item,
            # A box must not mistake it for the variant that has its number now.
            created_version=(
                item.created_version
                if (item.variant, item.created_version) in identities
                else version
            ),
            trained_version=version,
            assigned_box_ids=frozenset(),
            origin=None,  # a later `created_version` could link it to another variant
        )
        for item in old.variants
    )
    if (reference := old.gate_reference) is not None:
        reference = replace(
            reference, best_accuracies=reference.accuracies, best_outcomes=reference.outcomes
        )
    return VariantTable(variants, reference)


def add_canary(
    table: VariantTable, tag: str, version: int, usage: VariantUsage = NO_USAGE
) -> tuple[int, VariantTable]:
    """Return the canary's number and the table of `version`.

    It replaces an earlier canary. It takes a free number, or else evicts the variant in least use.
    """
    variants = {item.variant: item for item in remove_canary(table).variants}

    def rank_number(number: int) -> tuple[int, ...]:
        if (item := variants.get(number)) is None:
            return ()
        return usage.box_counts.get(number, 0), item.trained_version, item.contributor_count

    number_max = COMMON_VARIANT_COUNT if usage.has_old_box else VARIANT_COUNT_MAX
    number = min(range(1, number_max + 1), key=rank_number)
    variants[number] = Variant(
        variant=number, created_version=version, trained_version=version, canary_tag=tag
    )
    return number, replace(table, variants=tuple(variants[key] for key in sorted(variants)))


def remove_canary(table: VariantTable) -> VariantTable:
    variants = (item for item in table.variants if item.canary_tag is None)
    return replace(table, variants=advance_variants(variants, ()))


def end_rollout(rollout: Rollout | None, state: RolloutState, reason: str) -> Rollout | None:
    """Return the record after a change of models. One that had already ended is dropped."""
    return replace(rollout, state=state, reason=reason) if rollout and rollout.is_running else None


def merge_tasks(known: Tasks, published: Tasks) -> Tasks:
    """Return every task and class of both. An index keeps its meaning even after a rollback."""
    if known is None or published is None:
        return known or published
    merged: list[TaskSpec] = []
    for pair in zip_longest(known, published):
        tasks = sorted(filter(None, pair), key=lambda task: (task.class_count, task.class_names))
        if conflict := find_task_conflict((tasks[0],), (tasks[-1],)):
            raise CommandRefusedError(
                f"task {len(merged)} conflicts with a model that was published earlier: {conflict}"
            )
        merged.append(tasks[-1])
    return tuple(merged)
