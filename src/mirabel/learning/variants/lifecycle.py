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
    COMMON_VARIANT_COUNT,
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    VARIANT_COUNT_MAX,
    Variant,
    VariantTable,
)
from mirabel.learning.variants.checkpoints import find_returns, restore_entry
from mirabel.learning.variants.clustering import cluster_sketches, find_agreeing_rows
from mirabel.learning.variants.founding import (
    FOUNDING_LABEL_COUNT_MIN,
    average_signatures,
    find_scattered_variants,
    group_by_signature,
)
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE

# After this many rounds with no step, a public variant's few contributors continue it in private.
_STALLED_ROUND_COUNT = 2

# By box: the base versions of its last updates that were rejected as `too_few_contributors`.
RejectedVersions = Mapping[str, tuple[int, ...]]


class RoundUpdates(NamedTuple):
    summaries: Mapping[str, UpdateSummary]  # by box
    contributor_ids: Collection[str]  # the boxes whose updates have a weight and are not zero
    shares_small_steps: bool = False  # a public model may take a step that few boxes made
    serving_counts: Mapping[int, int] = {}  # by variant: its boxes, with an update or without
    skipped_round_count: int = 0  # since the base version's commit
    rejected_versions: RejectedVersions | None = None  # `None` if the caller records none


class Route(NamedTuple):
    """The updates whose sum moves the base version's model `parent`."""

    parent: int
    box_ids: list[str]
    entry: Variant | None  # in the next table, if the step commits; `None` for the stable model


class Routing(NamedTuple):
    """Every update is in one route, or is rejected."""

    routes: dict[int, Route]  # by the number of the model in the next version
    rejected: dict[str, str]
    # By the number of a checkpoint that replaces its variant's model: that variant, before a step.
    restored: dict[int, Variant]


class _Group(NamedTuple):
    parent: int
    box_ids: list[str]
    is_new: bool = False
    absent_count: int = 0  # of the boxes that serve its model and have no update
    is_continuation: bool = False  # of a public variant; it takes no number that a box serves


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
    returns = find_returns(variants, members)
    for number, saved in returns.items():
        variants[number] = restore_entry(variants[number], variants[saved], members[saved])
        rejected |= dict.fromkeys(members[number], "variant_restored")
        absent_count = absent[number] + absent[saved] + len(members[number])
        groups[number] = _Group(saved, members[saved], False, absent_count)
        groups[saved] = _Group(saved, [])
    forks = []
    for number in (STABLE, *variants) if can_fork else ():
        variant, group = variants.get(number), groups[number]
        claims = {
            key: updates.summaries[key].record
            for key in group.box_ids
            if key in updates.contributor_ids
        }
        founders, refusals = group_by_signature(table, variant, claims, updates.shares_small_steps)
        rejected |= refusals
        forks += _remove_forks(group, [_Group(group.parent, box_ids, True) for box_ids in founders])
        group.box_ids[:] = [key for key in group.box_ids if key not in refusals]
        forks += _split_group(groups[number], updates, variant.private_box_ids if variant else None)
    for fork in sorted(forks, key=lambda fork: -len(fork.box_ids)):
        rejected |= _assign_number(variants, groups, fork, updates)
    for number, variant in variants.items():
        if can_fork and variant.private_box_ids is None and not groups[number].is_new:
            for fork in _fork_stalled_group(groups[number], updates, variant, version):
                rejected |= _assign_number(variants, groups, fork, updates)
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
                if number in returns:
                    entry = replace(entry, assigned_box_ids=frozenset(group.box_ids))
            parent_tasks = () if group.parent == STABLE else variants[group.parent].task_indices
            if group.is_new and group.parent != STABLE:
                excluded_ids = variants[group.parent].excluded_box_ids
                entry = replace(entry, excluded_box_ids=excluded_ids)
            entry = _add_drifted_tasks(entry, records, parent_tasks)
            if not entry.signature:
                own = [updates.summaries[key].record for key in sorted(contributor_ids)]
                is_shared = entry.private_box_ids is None and not updates.shares_small_steps
                entry = replace(entry, signature=average_signatures(own, is_shared))
        is_public = entry is None or entry.private_box_ids is None
        if is_public and _is_private_step(contributor_ids, updates):
            rejected |= dict.fromkeys(group.box_ids, "too_few_contributors")
        elif group.box_ids:
            routes[number] = Route(group.parent, group.box_ids, entry)
    entries = [route.entry for route in routes.values() if route.entry]
    for entry in find_scattered_variants(table, entries):
        # Their boxes return to the stable model, alarm, and found one variant in the next round.
        withdrawn = replace(entry, private_box_ids=frozenset(), assigned_box_ids=frozenset())
        routes[entry.variant] = routes[entry.variant]._replace(entry=withdrawn)
    restored = {saved: variants[key] for key, saved in returns.items() if not groups[key].is_new}
    return Routing(routes, rejected, restored)


def advance_variants(
    old: Iterable[Variant], entries: Iterable[Variant], parents: Collection[int] = ()
) -> tuple[Variant, ...]:
    """Return the next table's variants. `entries` and `parents` are the committed routes'."""
    variants = {item.variant: replace(item, assigned_box_ids=frozenset()) for item in old}
    # A variant that its contributors left must not draw them back as the one of more boxes.
    variants |= {key: replace(variants[key], contributor_count=0) for key in {*parents} - {STABLE}}
    variants |= {entry.variant: entry for entry in entries}
    return tuple(variants[number] for number in sorted(variants))


def record_rejections(
    rejected_versions: dict[str, tuple[int, ...]], base_version: int, rejected: Mapping[str, str]
) -> None:
    """Add a decided round to `rejected_versions`. `rejected` has its reasons, by box."""
    for box_id, reason in rejected.items():
        if reason == "too_few_contributors":
            versions = (*rejected_versions.get(box_id, ()), base_version)
            rejected_versions[box_id] = versions[-_STALLED_ROUND_COUNT:]


def _is_private_step(contributor_ids: Collection[str], updates: RoundUpdates) -> bool:
    is_small = 0 < len(contributor_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN
    return is_small and not updates.shares_small_steps


def _split_group(
    group: _Group, updates: RoundUpdates, private_box_ids: frozenset[str] | None
) -> list[_Group]:
    """Remove from `group`, and return, the boxes of each drift that its model does not fit."""
    summaries, contributor_ids = updates.summaries, updates.contributor_ids
    box_ids = np.array([k for k in group.box_ids if k in contributor_ids and summaries[k].sketch])
    sketches = decode_sketches([summaries[key].sketch for key in box_ids])
    scores = np.array([max(summaries[key].record.drift_scores, default=0) for key in box_ids])
    # The short updates of an early round can put two drifts in one variant. The larger keeps it.
    others = cluster_sketches(sketches, np.flatnonzero(scores < ALARM_SCORE))[1:]
    drifts = [rows for rows in others if len(rows) >= PUBLIC_CONTRIBUTOR_COUNT_MIN]
    for rows in cluster_sketches(sketches, np.flatnonzero(scores >= ALARM_SCORE)):
        # The first updates of one drift can be nearly orthogonal, so certain boxes need not agree.
        rows = rows[(scores[rows] >= CERTAIN_SCORE) | find_agreeing_rows(sketches[rows])]
        if (scores[rows] - ALARM_SCORE).sum() >= CERTAIN_SCORE - ALARM_SCORE:
            drifts.append(rows)
    forks = [_Group(group.parent, box_ids[rows].tolist(), True) for rows in drifts]
    # A private variant already is the model of a drift that all of its boxes share.
    forks = [fork for fork in forks if frozenset(fork.box_ids) != private_box_ids]
    return _remove_forks(group, forks)


def _fork_stalled_group(
    group: _Group, updates: RoundUpdates, variant: Variant, version: int
) -> list[_Group]:
    """Remove from `group`, and return, contributors too few to ever move their public variant.

    `version` is the one that this round would commit.
    """
    box_ids = [key for key in group.box_ids if key in updates.contributor_ids]
    version_gap = version - variant.trained_version
    is_stalled = version_gap + updates.skipped_round_count > _STALLED_ROUND_COUNT
    if (rejected_versions := updates.rejected_versions) is not None:
        # Idle rounds, and rounds that different boxes missed, do not show that a box has left.
        is_stalled &= any(
            sum(item >= variant.trained_version for item in rejected_versions.get(key, ()))
            >= _STALLED_ROUND_COUNT
            for key in box_ids
        )
    # A commit of zero updates resets `version_gap`. After a step of enough contributors, a low
    # serving count may only mean that a box is restarting, and a fork cannot be undone.
    # The first boxes on a checkpoint wait for the others to try it.
    if variant.contributor_count < PUBLIC_CONTRIBUTOR_COUNT_MIN and variant.checkpoint is None:
        is_stalled |= 0 < updates.serving_counts.get(group.parent, 0) < PUBLIC_CONTRIBUTOR_COUNT_MIN
    # A few labels do more in the shared variant, where they wait for those of other boxes.
    records = [updates.summaries[key].record for key in box_ids]
    label_count = sum(sum(item.example_counts) for item in records if not item.is_late)
    if label_count < FOUNDING_LABEL_COUNT_MIN or not (
        is_stalled and _is_private_step(box_ids, updates)
    ):
        return []
    return _remove_forks(group, [_Group(group.parent, box_ids, True, is_continuation=True)])


def _remove_forks(group: _Group, forks: list[_Group]) -> list[_Group]:
    leaving = {key for fork in forks for key in fork.box_ids}
    group.box_ids[:] = [key for key in group.box_ids if key not in leaving]
    return forks


def _assign_number(
    variants: Mapping[int, Variant], groups: dict[int, _Group], fork: _Group, updates: RoundUpdates
) -> dict[str, str]:
    """Give `fork` the number in least use, if it has more boxes. Return the rejected updates."""

    def count_boxes(number: int) -> int:
        return len(groups[number].box_ids) + groups[number].absent_count

    def rank_number(number: int) -> tuple[int, bool, int]:
        item = variants.get(number)
        if item is None or item.checkpoint:
            return count_boxes(number), False, int(item is not None)
        return count_boxes(number), item.private_box_ids is None, item.trained_version

    kept = {number for number, item in variants.items() if item.canary_tag is not None}
    if fork.is_continuation:
        # Boxes that return to a drift one at a time would otherwise evict every unused variant.
        public = {
            number
            for number, item in variants.items()
            if item.private_box_ids is None and item.checkpoint is None
        }
        kept |= public if len(public) < len(variants) else {fork.parent}
    has_signatures = all(updates.summaries[key].record.signature for key in fork.box_ids)
    number_max = VARIANT_COUNT_MAX if has_signatures else COMMON_VARIANT_COUNT
    number = min(set(range(1, number_max + 1)) - kept, key=rank_number)
    if count_boxes(number) < (1 if fork.is_continuation else len(fork.box_ids)):
        evicted, groups[number] = groups[number], fork
        return dict.fromkeys(evicted.box_ids, "variant_evicted")
    if fork.parent != STABLE and not (parent := groups[fork.parent]).is_new:
        if len(fork.box_ids) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:  # fewer boxes may be faulty
            parent.box_ids.extend(fork.box_ids)
            return {}
        groups[fork.parent] = parent._replace(absent_count=parent.absent_count + len(fork.box_ids))
    return dict.fromkeys(fork.box_ids, "no_free_variant")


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
    # The stable model answered the frames of late labels.
    counts = np.ma.masked_equal([np.multiply(x.example_counts, not x.is_late) for x in records], 0)
    rates = np.minimum([record.wrong_counts for record in records] / counts, 1).mean(axis=0)
    entry = replace(entry, trained_version=version, contributor_count=len(contributor_ids))
    error_rates = tuple(rates.round(3).tolist())
    # A checkpoint that a minority of the boxes trains becomes their own variant.
    return replace(entry, error_rates=error_rates, assigned_box_ids=frozenset(), checkpoint=None)


def _add_drifted_tasks(
    entry: Variant, records: Sequence[TrainingRecord], parent_tasks: tuple[int, ...]
) -> Variant:
    """Add each task that has over a quarter of the evidence of the most drifted one.

    The gate no longer protects such a task, so one box's evidence does not add it for others.
    """
    tasks = range(len(records[0].example_counts))
    scores = np.array([record.drift_scores or [0] * len(tasks) for record in records], float)
    needed_tasks = [record.variant_task_indices or parent_tasks for record in records]
    scores += [[CERTAIN_SCORE * (task in item) for task in tasks] for item in needed_tasks]
    totals, runner_ups = scores.sum(axis=0), np.sort(scores, axis=0)[:-1].max(axis=0, initial=0)
    is_confirmed = (runner_ups >= min(ALARM_SCORE, runner_ups.max())) | np.isin(tasks, parent_tasks)
    is_drifted = (4 * totals > totals.max()) & is_confirmed
    drifted = {*entry.task_indices, *np.flatnonzero(is_drifted).tolist()}
    return replace(entry, task_indices=tuple(sorted(drifted)))
