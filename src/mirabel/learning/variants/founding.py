"""Groups a round's alarmed updates by their signatures, so that one drift makes one variant."""

from collections.abc import Mapping, Sequence

import numpy as np

from mirabel.learning.exchange.updates import TrainingRecord
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, Variant, VariantTable
from mirabel.learning.model.backbone import Array
from mirabel.learning.variants.signatures import (
    SignatureSpace,
    decode_signature,
    encode_signature,
    group_signatures,
    is_same_drift,
    is_separable,
)
from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE

# Fewer labels than this do not make a private variant. They wait for those of other boxes.
FOUNDING_LABEL_COUNT_MIN = 16


def group_by_signature(
    table: VariantTable,
    parent: Variant | None,
    records: Mapping[str, TrainingRecord],
    shares_small_steps: bool,
) -> tuple[list[list[str]], dict[str, str]]:
    """Return the founders of each new variant, and the reason for each update that must wait.

    `records` trained `parent`, or else the stable model. Those whose inputs are normal, or are the
    parent's, are in neither result: only their labels show a drift.
    """
    if not table.input_reference:
        return [], {}
    space = SignatureSpace(table.input_reference)
    own = space.locate_signature(parent.signature) if parent else None
    offers = _locate_variants(space, table.variants)
    positions, rejected = {}, {}
    for box_id, record in records.items():
        position = space.locate_signature(record.signature) if record.is_novel else None
        if position is None or not is_separable(position):
            continue
        if own is not None and is_same_drift(position, own):
            continue
        if any(
            item.is_visible(box_id) and is_same_drift(position, known) for item, known in offers
        ):
            rejected[box_id] = "variant_exists"  # the box is about to move there, with its labels
        else:
            positions[box_id] = position
    box_ids, founders = list(positions), []
    # The signature of late labels may be that of a single frame.
    noises = [
        records[key].is_late * len(space.mean) / _count_labels(records[key]) for key in box_ids
    ]
    for rows in group_signatures(np.array([*positions.values()]), 2 * np.array(noises)):
        group = {box_ids[row]: records[box_ids[row]] for row in rows}
        evidence = sum(max(record.drift_scores) - ALARM_SCORE for record in group.values())
        is_small = len(group) < PUBLIC_CONTRIBUTOR_COUNT_MIN and not shares_small_steps
        has_few_labels = sum(map(_count_labels, group.values())) < FOUNDING_LABEL_COUNT_MIN
        if is_small and has_few_labels and all(record.is_late for record in group.values()):
            rejected |= dict.fromkeys(group, "too_few_contributors")
        elif evidence >= CERTAIN_SCORE - ALARM_SCORE:
            founders.append(list(group))
    return founders, rejected


def find_scattered_variants(table: VariantTable, entries: Sequence[Variant]) -> list[Variant]:
    """Return the private `entries` of each drift that has enough boxes for a public variant.

    Their models cannot be averaged, since a box could subtract the one that it knows.
    """
    if not table.input_reference:
        return []
    space = SignatureSpace(table.input_reference)
    public = [x for x in (*table.variants, *entries) if x.private_box_ids is None]
    known = [position for _, position in _locate_variants(space, public)]
    private = [
        (item, position)
        for item, position in _locate_variants(space, entries)
        if item.private_box_ids and is_separable(position)
        if not any(is_same_drift(position, other) for other in known)
    ]
    positions, scattered = np.array([position for _, position in private]), []
    for rows in group_signatures(positions, np.zeros(len(private))):
        group = [private[row][0] for row in rows]
        if sum(item.contributor_count for item in group) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
            scattered += group
    return scattered


def average_signatures(records: Sequence[TrainingRecord], is_shared: bool) -> bytes:
    """Return the mean signature. If other boxes will get it, that takes three."""
    size = max((len(record.signature) for record in records), default=0)
    rows = [decode_signature(item.signature) for item in records if len(item.signature) == size]
    rows = [row for row in rows if len(row) and np.isfinite(row).all()]
    count_min = PUBLIC_CONTRIBUTOR_COUNT_MIN if is_shared else 1
    return encode_signature(np.mean(rows, axis=0)) if len(rows) >= count_min else b""


def _locate_variants(
    space: SignatureSpace, variants: Sequence[Variant]
) -> list[tuple[Variant, Array]]:
    pairs = ((item, space.locate_signature(item.signature)) for item in variants)
    return [(item, x) for item, x in pairs if x is not None and item.checkpoint is None]


def _count_labels(record: TrainingRecord) -> int:
    return max(sum(record.example_counts), 1)
