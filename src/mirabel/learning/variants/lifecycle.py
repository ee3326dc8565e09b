"""The variants' lifecycle: which model each update of a round counts in, and the next table.

Both steps are pure. `route_updates` decides from summaries alone, and `advance_table` applies the
routes whose steps were committed. docs/variants.md lists the rules.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    VARIANT_COUNT_MAX,
    Variant,
    VariantTable,
)
from mirabel.learning.variants.clustering import find_drift_groups
from mirabel.scheduling.detection import ALARM_SCORE

# A task has drifted for a variant's boxes if their error is this far above the stable model's, and
# this many standard errors more.
_DRIFTED_EXCESS_MIN = 0.08
_STANDARD_ERROR_COUNT = 2.0

ErrorRates = tuple[float | None, ...]  # by task; `None` if there are no labels


class RoundUpdates(NamedTuple):
    summaries: Mapping[str, UpdateSummary]  # by box
    contributor_ids: Collection[str]  # the boxes whose updates have a weight and are not zero
    shares_small_steps: bool = False  # a public model may take a step that few boxes made
    serving_counts: Mapping[int, int] = {}  # by variant: its boxes, with an update or without


class Route(NamedTuple):
    """The updates whose sum moves the base version's model `parent`."""

    parent: int
    box_ids: list[str]
    entry: Variant | None  # in the next table, if the step commits; `None` for the stable model


class Routing(NamedTuple):
    """Every update is in one route, or is rejected."""

    routes: dict[int, Route]  # by the number of the model in the next version
    rejected: dict[str, str]


class _Group(NamedTuple):
    parent: int
    box_ids: list[str]
    is_new: bool = False
    absent_count: int = 0  # of the boxes that serve its model and have no update


def route_updates(
    table: VariantTable, version: int, updates: RoundUpdates, can_fork: bool
) -> Routing:
    """`version` is the one that the round would commit."""
    variants = {item.variant: item for item in table.variants}
    rejected: dict[str, str] = {}
    members: dict[int, list[str]] = {number: [] for number in (STABLE, *variants)}
    for box_id in sorted(updates.summaries):
        number = updates.summaries[box_id].record.variant
        if number == STABLE or (number in variants and variants[number].is_visible(box_id)):
            members[number].append(box_id)
        else:
            rejected[box_id] = "unknown_variant"
    # Few boxes upload in an early round, so updates alone do not show that a variant is in use.
    groups = {
        number: _Group(
            number, box_ids, False, max(updates.serving_counts.get(number, 0) - len(box_ids), 0)
        )
        for number, box_ids in members.items()
    }
    forks = [
        fork
        for number in groups
        if can_fork and (number == STABLE or variants[number].private_box_ids is None)
        for fork in _split_group(groups[number], updates)
    ]
    for fork in sorted(forks, key=lambda fork: -len(fork.box_ids)):
        rejected |= _assign_number(variants, groups, fork)
    # With noisy labels, every box reports more errors than the gate's data shows.
    stable_ids = groups[STABLE].box_ids
    reported = _average_error_rates([updates.summaries[key].record for key in stable_ids])
    routes = {}
    for number, group in groups.items():
        contributor_ids = frozenset(key for key in group.box_ids if key in updates.contributor_ids)
        entry = None
        if number != STABLE and group.box_ids:
            records = [updates.summaries[key].record for key in group.box_ids]
            entry = _create_entry(variants, number, version, group, contributor_ids)
            entry = _describe_drift(entry, records, (table.error_rates, reported), group.is_new)
        is_public = entry is None or entry.private_box_ids is None
        is_small = 0 < len(contributor_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN
        if is_public and is_small and not updates.shares_small_steps:
            rejected |= dict.fromkeys(group.box_ids, "too_few_contributors")
        elif group.box_ids:
            routes[number] = Route(group.parent, group.box_ids, entry)
    return Routing(routes, rejected)


def advance_table(table: VariantTable, entries: Iterable[Variant]) -> VariantTable:
    """Return the table with the `Route.entry` of each step that was committed."""
    variants = {
        item.variant: replace(item, assigned_box_ids=frozenset()) for item in table.variants
    }
    variants |= {entry.variant: entry for entry in entries}
    return replace(table, variants=tuple(variants[number] for number in sorted(variants)))


def _split_group(group: _Group, updates: RoundUpdates) -> list[_Group]:
    """Remove from `group`, and return, the boxes of each drift that its model does not fit."""
    alarmed = {
        key: updates.summaries[key]
        for key in group.box_ids
        if updates.summaries[key].record.is_novel and key in updates.contributor_ids
    }
    forks = [_Group(group.parent, box_ids, True) for box_ids in find_drift_groups(alarmed)]
    leaving = {key for fork in forks for key in fork.box_ids}
    group.box_ids[:] = [key for key in group.box_ids if key not in leaving]
    return forks


def _assign_number(
    variants: Mapping[int, Variant], groups: dict[int, _Group], fork: _Group
) -> dict[str, str]:
    """Give `fork` the number in least use, if it has more boxes. Return the rejected updates."""

    def count_boxes(number: int) -> int:
        group = groups.get(number)
        return 0 if group is None else len(group.box_ids) + group.absent_count

    def rank_number(number: int) -> tuple[int, bool, int]:
        item = variants.get(number)
        is_public = item is not None and item.private_box_ids is None
        return count_boxes(number), is_public, item.trained_version if item else 0

    canaries = {number for number, item in variants.items() if item.canary_tag is not None}
    number = min(set(range(1, VARIANT_COUNT_MAX + 1)) - canaries, key=rank_number)
    if count_boxes(number) < len(fork.box_ids):
        evicted_ids = groups[number].box_ids if number in groups else []
        groups[number] = fork
        return dict.fromkeys(evicted_ids, "variant_evicted")
    if fork.parent == STABLE or groups[fork.parent].is_new:
        return dict.fromkeys(fork.box_ids, "no_free_variant")
    groups[fork.parent].box_ids.extend(fork.box_ids)
    return {}


def _create_entry(
    variants: Mapping[int, Variant],
    number: int,
    version: int,
    group: _Group,
    contributor_ids: frozenset[str],
) -> Variant:
    """A private variant never becomes public, since its earlier steps would be revealed."""
    if group.is_new:
        is_private = len(contributor_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN
        entry = Variant(
            variant=number,
            created_version=version,
            trained_version=version,
            task_indices=variants[group.parent].task_indices if group.parent != STABLE else (),
            private_box_ids=contributor_ids if is_private else None,
            assigned_box_ids=contributor_ids,
        )
    else:
        entry = replace(variants[number], trained_version=version, assigned_box_ids=frozenset())
        if entry.private_box_ids is not None and contributor_ids:
            entry = replace(entry, private_box_ids=contributor_ids)
    return replace(entry, contributor_count=len(contributor_ids))


def _describe_drift(
    entry: Variant,
    records: Sequence[TrainingRecord],
    stable_rates: Iterable[ErrorRates],
    is_new: bool,
) -> Variant:
    """Add the tasks on which many founders alarm, or on which the boxes' labels show a drift."""
    alarm_counts = Counter(
        task
        for record in records
        for task, score in enumerate(record.drift_scores)
        if is_new and score >= ALARM_SCORE
    )
    tasks = {
        task for task, count in alarm_counts.items() if 2 * count >= max(alarm_counts.values())
    }
    error_rates = _average_error_rates(records)
    for task, rate in enumerate(error_rates):
        known = [rates[task] for rates in stable_rates if task < len(rates)]
        expected = max((value for value in known if value is not None), default=None)
        if rate is not None and expected is not None:
            label_count = sum(record.example_counts[task] for record in records)
            noise = _STANDARD_ERROR_COUNT * math.sqrt(0.25 / label_count)
            if rate > expected + _DRIFTED_EXCESS_MIN + noise:
                tasks.add(task)
    task_indices = tuple(sorted(tasks.union(entry.task_indices)))
    # The founders' labels describe its parent, and partly the time before the drift.
    return replace(entry, task_indices=task_indices, error_rates=() if is_new else error_rates)


def _average_error_rates(records: Sequence[TrainingRecord]) -> ErrorRates:
    """Every box with a label for the task counts equally, whatever count it claims."""
    if not records:
        return ()
    counts = np.array([record.example_counts for record in records], float)
    rates = np.minimum([record.wrong_counts for record in records], counts) / np.maximum(counts, 1)
    pairs = zip(rates.sum(axis=0).tolist(), np.count_nonzero(counts, axis=0).tolist(), strict=True)
    return tuple(round(total / box_count, 3) if box_count else None for total, box_count in pairs)
