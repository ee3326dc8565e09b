"""What a rollback or a publish does to a version's variants and to the fleet's tasks."""

from itertools import zip_longest

from msgspec.structs import replace

from mirabel.coordinator.protocol.records import Tasks
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.learning.exchange.variants import COMMON_VARIANT_COUNT, Variant, VariantTable
from mirabel.learning.model.spec import TaskSpec, find_task_conflict
from mirabel.learning.variants.lifecycle import advance_variants
from mirabel.wire.rollouts import Rollout, RolloutState


def restore_table(old: VariantTable, current: VariantTable, version: int) -> VariantTable:
    """Return the table of `version`, which rolls back from `current` to `old`."""
    identities = {(item.variant, item.created_version) for item in current.variants}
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


def add_canary(table: VariantTable, tag: str, version: int) -> tuple[int, VariantTable]:
    """Return the canary's number and the table of `version`.

    It replaces an earlier canary, or takes a free number, or evicts the variant in least use.
    """
    variants = {item.variant: item for item in advance_variants(table.variants, ())}

    def rank_number(number: int) -> tuple[bool, bool, int, int]:
        item = variants.get(number)
        if item is None:
            return True, False, 0, 0
        return item.canary_tag is None, True, item.trained_version, item.contributor_count

    number = min(range(1, COMMON_VARIANT_COUNT + 1), key=rank_number)
    variants[number] = Variant(
        variant=number, created_version=version, trained_version=version, canary_tag=tag
    )
    return number, replace(table, variants=tuple(variants[key] for key in sorted(variants)))


def remove_canary(table: VariantTable, tag: str) -> VariantTable:
    """Return `table` without the canary that has `tag`, if it has one."""
    variants = (item for item in table.variants if item.canary_tag != tag)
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
