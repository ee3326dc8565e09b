"""Decides which variant each update of a round is counted in, and which variants begin and end."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from mirabel.learning.exchange.sketches import decode_sketches
from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    PUBLIC_CONTRIBUTOR_COUNT_MIN,
    STABLE,
    VARIANT_COUNT_MAX,
    Variant,
    VariantTable,
)
from mirabel.learning.variants.clustering import cluster_sketches, is_coherent, shares_direction
from mirabel.scheduling.detection import ALARM_SCORE, SUSPECTED_SCORE

# A cluster founds a variant if its scores exceed an alarm's by this much in all: one box that is
# certain, or a few whose updates agree.
_FOUNDING_EXCESS_SCORE = 6
# Unless three or more agree, a box leaves a variant only if its error is this far above the other
# boxes'. A hard class mix also alarms, and such a box learns faster with the others.
_LEAVING_EXCESS_MIN = 0.3
# A task counts as drifted for a variant if this share of its founders suspect it.
_DRIFTED_SHARE_MIN = 0.25
# A cluster may evict a public variant that it outnumbers by this factor.
_EVICTION_SIZE_RATIO = 2


@dataclass(frozen=True)
class Fork:
    parent: int
    box_ids: list[str]
    task_indices: tuple[int, ...]


@dataclass
class Routing:
    """Every update is in `members`, `forks`, `moved` or `rejected`, once."""

    members: dict[int, list[str]] = field(default_factory=lambda: defaultdict(list))  # by variant
    forks: dict[int, Fork] = field(default_factory=dict)  # by number, whose variant it evicts
    # Boxes that join an existing variant, for want of a free number. It is not their update's base.
    moved: dict[str, int] = field(default_factory=dict)
    rejected: dict[str, str] = field(default_factory=dict)
    # By private variant: those of its `members` that join it with an update of the stable model.
    merged: dict[int, list[str]] = field(default_factory=lambda: defaultdict(list))


def route_updates(
    table: VariantTable,
    summaries: Mapping[str, UpdateSummary],
    can_fork: bool,
    sketch_variant: Callable[[int], bytes],
) -> Routing:
    """`sketch_variant` returns the sketch of a variant's difference from the stable model."""
    variants = {item.variant: item for item in table.variants}
    routing = Routing()
    novel: dict[int, list[str]] = defaultdict(list)
    for box_id in sorted(summaries):
        record = summaries[box_id].record
        variant = variants.get(record.variant)
        if record.variant != STABLE and (variant is None or not variant.is_visible(box_id)):
            routing.rejected[box_id] = "unknown_variant"
        elif can_fork and record.is_novel and not (variant and variant.private_box_ids):
            novel[record.variant].append(box_id)
        else:
            routing.members[record.variant].append(box_id)
    forks = []
    for parent, box_ids in novel.items():
        inherited = () if parent == STABLE else variants[parent].task_indices
        parent_error_rates = () if parent == STABLE else variants[parent].error_rates
        group = [summaries[box_id] for box_id in box_ids]
        founding_groups = list(_find_founders(group, parent_error_rates))
        for indices in founding_groups:
            founder_ids = [box_ids[index] for index in indices]
            records = [summaries[box_id].record for box_id in founder_ids]
            forks.append(Fork(parent, founder_ids, _list_drifted_tasks(records, inherited)))
        founding = set().union(*founding_groups)
        if others := [key for index, key in enumerate(box_ids) if index not in founding]:
            routing.members[parent] += others
    for fork in sorted(forks, key=lambda fork: -len(fork.box_ids)):
        if (number := _find_private_match(routing, table, fork, summaries, sketch_variant)) is None:
            _assign_number(routing, table, fork)
        else:
            routing.members[number] += fork.box_ids
            routing.merged[number] += fork.box_ids
    return routing


def _find_founders(
    summaries: Sequence[UpdateSummary], parent_error_rates: Sequence[float | None]
) -> Iterator[list[int]]:
    """Yield the indices of each group of novel updates that should found a variant."""
    sketches = decode_sketches([summary.sketch for summary in summaries])
    step_counts = np.array([summary.record.step_count for summary in summaries])
    excesses = np.array([max(item.record.drift_scores) - ALARM_SCORE for item in summaries])
    alarms = [tuple(score >= ALARM_SCORE for score in s.record.drift_scores) for s in summaries]
    [(usual_alarms, _)] = Counter(alarms).most_common(1)
    is_doubtful = (excesses < _FOUNDING_EXCESS_SCORE) | [item != usual_alarms for item in alarms]
    for cluster in cluster_sketches(sketches, step_counts, is_doubtful):
        is_group = is_coherent(sketches[cluster])
        if not is_group:
            cluster = cluster[excesses[cluster] >= _FOUNDING_EXCESS_SCORE]
        if parent_error_rates and not (is_group and len(cluster) >= PUBLIC_CONTRIBUTOR_COUNT_MIN):
            cluster = cluster[
                [_is_far_worse(summaries[i].record, parent_error_rates) for i in cluster]
            ]
        if excesses[cluster].sum() >= _FOUNDING_EXCESS_SCORE:
            yield cluster.tolist()


def _is_far_worse(record: TrainingRecord, error_rates: Sequence[float | None]) -> bool:
    columns = (record.drift_scores, record.wrong_counts, record.example_counts, error_rates)
    return any(
        score >= ALARM_SCORE and wrong_count >= count * ((rate or 0) + _LEAVING_EXCESS_MIN)
        for score, wrong_count, count, rate in zip(*columns, strict=False)
    )


def _list_drifted_tasks(
    records: Sequence[TrainingRecord], inherited: tuple[int, ...]
) -> tuple[int, ...]:
    counts = Counter(
        task
        for record in records
        for task, score in enumerate(record.drift_scores)
        if score >= SUSPECTED_SCORE
    )
    count_min = min(_DRIFTED_SHARE_MIN * len(records), max(counts.values()))
    return tuple(sorted({*inherited, *(task for task in counts if counts[task] >= count_min)}))


def _find_private_match(
    routing: Routing,
    table: VariantTable,
    fork: Fork,
    summaries: Mapping[str, UpdateSummary],
    sketch_variant: Callable[[int], bytes],
) -> int | None:
    """Return a private variant of the same drift as a small `fork`, which could not try it."""
    if fork.parent != STABLE or len(fork.box_ids) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
        return None
    rows = decode_sketches([summaries[box_id].sketch for box_id in fork.box_ids])
    for item in table.variants:
        if (
            item.private_box_ids
            and routing.members.get(item.variant)
            and not set(item.task_indices).isdisjoint(fork.task_indices)
            and shares_direction(rows, decode_sketches([sketch_variant(item.variant)])[0])
        ):
            return item.variant
    return None


def _assign_number(routing: Routing, table: VariantTable, fork: Fork) -> None:
    """Give `fork` a free number or that of a variant in less use, or else share a variant."""
    taken = {*routing.forks, *(item.variant for item in table.variants)}
    if free := set(range(1, VARIANT_COUNT_MAX + 1)) - taken:
        routing.forks[min(free)] = fork
        return
    others = [
        item
        for item in table.variants
        if item.canary_tag is None and item.variant not in {*routing.forks, *routing.moved.values()}
    ]

    def count_members(variant: Variant) -> int:
        return len(routing.members.get(variant.variant, ()))

    victim = min(others, key=lambda item: (count_members(item), item.trained_version), default=None)
    if len(fork.box_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN:
        routing.rejected |= dict.fromkeys(fork.box_ids, "no_free_variant")
    elif victim is not None and (
        victim.private_box_ids or _EVICTION_SIZE_RATIO * count_members(victim) <= len(fork.box_ids)
    ):
        evicted_ids = routing.members.pop(victim.variant, [])
        routing.rejected |= dict.fromkeys(evicted_ids, "variant_evicted")
        routing.forks[victim.variant] = fork
    elif fork.parent != STABLE and fork.parent not in routing.forks:
        routing.members[fork.parent] += fork.box_ids
    else:
        shared = min(routing.forks) if victim is None else victim.variant
        routing.moved |= dict.fromkeys(fork.box_ids, shared)
