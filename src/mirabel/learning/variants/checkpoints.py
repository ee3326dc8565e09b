"""A shared variant's best earlier model, which its boxes can try, and the return to it.

A checkpoint has a spare variant number, so a box needs no rule for it: it tries the checkpoint like
any other variant, and its next update names the model that it chose. A return changes the model
under the variant's own number, and so reaches the boxes that have no labels too.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.updates import TrainingRecord
from mirabel.learning.exchange.variants import (
    COMMON_VARIANT_COUNT,
    VARIANT_COUNT_MAX,
    Checkpoint,
    Variant,
)

_VOTER_COUNT_MIN = 2
# In versions. A box still has the file of a checkpoint this old, so a trial costs no download.
_AGE_MAX = 3
# A variant has regressed if its error exceeds the checkpoint's by both of these.
_EXCESS_ERROR_MIN, _STANDARD_ERROR_COUNT = 0.02, 2.0
_UNUSED_VERSION_COUNT = 32  # after which a private variant's number is spare


class ErrorEstimate(NamedTuple):
    rate: float
    label_count: float


class VariantStep(NamedTuple):
    """A committed step of a shared variant that the round did not found."""

    parent: int
    box_ids: Collection[str]
    parent_error: ErrorEstimate | None  # on the labels of `box_ids`
    suspect_box_id: str | None  # as in `Checkpoint`


def estimate_error(records: Sequence[TrainingRecord], tasks: Sequence[int]) -> ErrorEstimate | None:
    """Return the median over the boxes with labels for `tasks`, which one box cannot set."""
    counts = np.array([(item.wrong_counts, item.example_counts) for item in records])
    wrong_counts, label_counts = counts[:, :, list(tasks)].sum(axis=2).T
    # The stable model answered the frames of late labels.
    if not (has_labels := (label_counts > 0) & [not item.is_late for item in records]).any():
        return None
    rates = np.minimum(wrong_counts[has_labels] / label_counts[has_labels], 1)
    label_count = np.median(label_counts[has_labels]) * len(rates)
    return ErrorEstimate(float(np.median(rates)), float(label_count))


def find_returns(
    variants: Mapping[int, Variant], box_ids: Mapping[int, Collection[str]]
) -> dict[int, int]:
    """Return, by variant, the number of each checkpoint that at least half of its boxes chose.

    `box_ids` has the boxes that uploaded, by the model that they trained.
    """
    returns = {}
    for number, item in variants.items():
        if (checkpoint := item.checkpoint) and has_source(item, variants):
            opponent_ids = {*box_ids[checkpoint.variant]} - {checkpoint.suspect_box_id}
            if len(box_ids[number]) >= max(len(opponent_ids), _VOTER_COUNT_MIN):
                returns[checkpoint.variant] = number
    return returns


def restore_entry(entry: Variant, saved: Variant, voter_ids: Collection[str]) -> Variant:
    """Return `entry` with the model of its checkpoint `saved`, and without the suspect."""
    suspect_id = saved.checkpoint.suspect_box_id if saved.checkpoint else None
    return replace(
        entry,
        error_rates=saved.error_rates,
        is_harmless=saved.is_harmless,
        assigned_box_ids=frozenset(voter_ids),
        excluded_box_ids=entry.excluded_box_ids.union(filter(None, [suspect_id])),
    )


def advance_checkpoints(
    old: Mapping[int, Variant],
    new: Mapping[int, Variant],
    steps: Mapping[int, VariantStep],
    used_numbers: Collection[int],
    version: int,
) -> tuple[tuple[Variant, ...], dict[int, int]]:
    """Return the variants of `version`, and the base version's model for each new checkpoint.

    `old` has the base version's variants, and `new` those after `steps`. Boxes are on the models
    of `used_numbers`, so those keep their numbers.
    """
    variants = {
        number: item
        for number, item in new.items()
        if item.checkpoint is None or number in used_numbers or has_source(item, new)
    }
    copies = {}
    for source, step in sorted(steps.items(), key=lambda item: -len(item[1].box_ids)):
        number = _find_number(variants, source, used_numbers, version)
        if number is None or step.parent_error is None:
            continue
        entry, saved = variants[source], variants.get(number)
        previous = saved.checkpoint if saved and has_source(saved, variants) else None
        box_ids = frozenset(step.box_ids).union(previous.box_ids if previous else ())
        if saved and previous and step.parent == source and not previous.is_proposed:
            rate, label_count = step.parent_error
            excess = rate - previous.error_rate
            noise = _STANDARD_ERROR_COUNT * math.sqrt(2 * rate * (1 - rate) / label_count)
            has_regressed = excess > max(_EXCESS_ERROR_MIN, noise)
            if has_regressed or (excess > 0 and version - saved.created_version < _AGE_MAX - 1):
                suspect_id = previous.suspect_box_id or step.suspect_box_id
                checkpoint = Checkpoint(
                    source, previous.error_rate, box_ids, suspect_id, has_regressed
                )
                # Boxes routinely try the variants that have more contributors than theirs.
                count = entry.contributor_count + 1 if has_regressed else 0
                variants[number] = replace(saved, checkpoint=checkpoint, contributor_count=count)
                continue
        copies[number] = step.parent
        variants[number] = Variant(
            variant=number,
            created_version=version,
            trained_version=version,
            task_indices=old[step.parent].task_indices,
            error_rates=entry.error_rates,
            is_harmless=old[step.parent].is_harmless,
            private_box_ids=old[step.parent].private_box_ids,
            excluded_box_ids=entry.excluded_box_ids,
            signature=entry.signature,
            checkpoint=Checkpoint(source, step.parent_error.rate, box_ids, step.suspect_box_id),
        )
    return tuple(variants[number] for number in sorted(variants)), copies


def has_source(item: Variant, variants: Mapping[int, Variant]) -> bool:
    """Return whether `item` is the checkpoint of a variant that still has its number."""
    source = variants.get(item.checkpoint.variant) if item.checkpoint else None
    return source is not None and source.created_version < item.created_version


def _find_number(
    variants: Mapping[int, Variant], source: int, used_numbers: Collection[int], version: int
) -> int | None:
    """Return the number for the checkpoint of `source`, unless boxes use it or none is spare."""
    for number, item in variants.items():
        if item.checkpoint and item.checkpoint.variant == source and has_source(item, variants):
            return None if number in used_numbers else number
    number_max = COMMON_VARIANT_COUNT if source <= COMMON_VARIANT_COUNT else VARIANT_COUNT_MAX
    free = [number for number in range(number_max, 0, -1) if number not in variants]
    abandoned = [
        number
        for number, item in variants.items()
        if item.private_box_ids is not None
        and number <= number_max
        and number not in used_numbers
        and version - item.trained_version > _UNUSED_VERSION_COUNT
    ]
    return next(iter(free + abandoned), None)
