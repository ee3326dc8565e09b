"""The variants' lifecycle: which model each update of a round counts in, and the next table.

Both steps are pure. `route_updates` decides from summaries alone, and `advance_variants` applies
the routes whose steps were committed. docs/variants.md lists the rules.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.sketches import decode_sketches
from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    VARIANT_COUNT_MAX,
    Variant,
    VariantTable,
)
from mirabel.learning.variants.clustering import cluster_sketches, find_agreeing_rows
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE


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
    members: dict[int, list[str]] = {number: [] for number in range(VARIANT_COUNT_MAX + 1)}
    for box_id in sorted(updates.summaries):
        number = updates.summaries[box_id].record.variant
        if number == STABLE or (number in variants and variants[number].is_visible(box_id)):
            members[number].append(box_id)
        else:
            rejected[box_id] = "unknown_variant"
    # Few boxes upload in an early round, so updates alone do not show that a variant is in use.
    absent = Counter(updates.serving_counts) - Counter({n: len(ids) for n, ids in members.items()})
    groups = {number: _Group(number, ids, False, absent[number]) for number, ids in members.items()}
    forks = [
        fork
        for number in (STABLE, *variants)
        if can_fork and (number == STABLE or variants[number].private_box_ids is None)
        for fork in _split_group(groups[number], updates)
    ]
    for fork in sorted(forks, key=lambda fork: -len(fork.box_ids)):
        rejected |= _assign_number(variants, groups, fork)
    routes = {}
    for number, group in groups.items():
        contributor_ids = frozenset(key for key in group.box_ids if key in updates.contributor_ids)
        entry = None
        if number != STABLE and group.box_ids:
            records = [updates.summaries[key].record for key in group.box_ids]
            if group.is_new:
                entry = _create_entry(number, version, contributor_ids)
            else:
                entry = _update_entry(variants[number], version, contributor_ids, records)
            parent_tasks = () if group.parent == STABLE else variants[group.parent].task_indices
            entry = _add_drifted_tasks(entry, records, parent_tasks)
        is_public = entry is None or entry.private_box_ids is None
        is_small = 0 < len(contributor_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN
        if is_public and is_small and not updates.shares_small_steps:
            rejected |= dict.fromkeys(group.box_ids, "too_few_contributors")
        elif group.box_ids:
            routes[number] = Route(group.parent, group.box_ids, entry)
    return Routing(routes, rejected)


def advance_variants(old: Iterable[Variant], entries: Iterable[Variant]) -> tuple[Variant, ...]:
    """Return the next table's variants. `entries` has the `Route.entry` of each committed step."""
    variants = {item.variant: replace(item, assigned_box_ids=frozenset()) for item in old}
    variants |= {entry.variant: entry for entry in entries}
    return tuple(variants[number] for number in sorted(variants))


def _split_group(group: _Group, updates: RoundUpdates) -> list[_Group]:
    """Remove from `group`, and return, the boxes of each drift that its model does not fit."""
    summaries, contributor_ids = updates.summaries, updates.contributor_ids
    box_ids = np.array([k for k in group.box_ids if k in contributor_ids and summaries[k].sketch])
    sketches = decode_sketches([summaries[key].sketch for key in box_ids])
    scores = np.array([max(summaries[key].record.drift_scores, default=0) for key in box_ids])
    # The short updates of an early round can put two drifts in one variant. The larger keeps it.
    others = cluster_sketches(sketches, np.flatnonzero(scores < ALARM_SCORE))[1:]
    drifts = [rows for rows in others if len(rows) >= PUBLIC_CONTRIBUTOR_COUNT_MIN]
    for rows in cluster_sketches(sketches, np.flatnonzero(scores >= ALARM_SCORE)):
        rows = rows[(scores[rows] >= CERTAIN_SCORE) | find_agreeing_rows(sketches[rows])]
        if (scores[rows] - ALARM_SCORE).sum() >= CERTAIN_SCORE - ALARM_SCORE:
            drifts.append(rows)
    forks = [_Group(group.parent, box_ids[rows].tolist(), True) for rows in drifts]
    leaving = {key for fork in forks for key in fork.box_ids}
    group.box_ids[:] = [key for key in group.box_ids if key not in leaving]
    return forks


def _assign_number(
    variants: Mapping[int, Variant], groups: dict[int, _Group], fork: _Group
) -> dict[str, str]:
    """Give `fork` the number in least use, if it has more boxes. Return the rejected updates."""

    def count_boxes(number: int) -> int:
        return len(groups[number].box_ids) + groups[number].absent_count

    def rank_number(number: int) -> tuple[int, bool, int]:
        item = variants.get(number)
        is_public = item is not None and item.private_box_ids is None
        return count_boxes(number), is_public, item.trained_version if item else 0

    canaries = {number for number, item in variants.items() if item.canary_tag is not None}
    number = min(set(range(1, VARIANT_COUNT_MAX + 1)) - canaries, key=rank_number)
    if count_boxes(number) < len(fork.box_ids):
        evicted, groups[number] = groups[number], fork
        return dict.fromkeys(evicted.box_ids, "variant_evicted")
    if fork.parent == STABLE or groups[fork.parent].is_new:
        return dict.fromkeys(fork.box_ids, "no_free_variant")
    groups[fork.parent].box_ids.extend(fork.box_ids)
    return {}


def _create_entry(number: int, version: int, founder_ids: frozenset[str]) -> Variant:
    """It has no error rates, since its founders' labels describe its parent."""
    return Variant(
        variant=number,
        created_version=version,
        trained_version=version,
        contributor_count=len(founder_ids),
        private_box_ids=founder_ids if len(founder_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN else None,
        assigned_box_ids=founder_ids,
    )


def _update_entry(
    entry: Variant, version: int, contributor_ids: frozenset[str], records: Sequence[TrainingRecord]
) -> Variant:
    """A private variant never becomes public, since its earlier steps would be revealed."""
    if entry.private_box_ids is not None and contributor_ids:
        entry = replace(entry, private_box_ids=contributor_ids)
    # Every box with a label for the task counts equally, whatever count it claims.
    counts = np.ma.masked_equal([record.example_counts for record in records], 0)
    rates = np.minimum([record.wrong_counts for record in records] / counts, 1).mean(axis=0)
    entry = replace(entry, trained_version=version, contributor_count=len(contributor_ids))
    return replace(entry, error_rates=tuple(rates.round(3).tolist()), assigned_box_ids=frozenset())


def _add_drifted_tasks(
    entry: Variant, records: Sequence[TrainingRecord], parent_tasks: tuple[int, ...]
) -> Variant:
    """Add each task that has over a quarter of the evidence of the most drifted one."""
    tasks = range(len(records[0].example_counts))
    scores = np.sum([record.drift_scores or [0] * len(tasks) for record in records], 0, float)
    # A box or a replica that runs 0.2.0 omits `variant_task_indices`.
    needed_tasks = [record.variant_task_indices or parent_tasks for record in records]
    scores += [CERTAIN_SCORE * sum(task in item for item in needed_tasks) for task in tasks]
    drifted = {*entry.task_indices, *np.flatnonzero(4 * scores > scores.max()).tolist()}
    return replace(entry, task_indices=tuple(sorted(drifted)))
