"""Whether an alignment may harm cameras that see few classes. See journal/bug-crowd-alignment.md.

A drift makes the stable model favour some classes, and alignment removes that bias. On frames of
just those classes it can only lose right answers. Alike answers of the stable model prove nothing,
since a severe drift gives them too, but answers that are still alike after the alignment do.
"""

import math
from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.class_moments import list_indicators
from mirabel.learning.model.spec import TaskSpec

# A category belongs to a crowd if its share of the aligned answers exceeds the gate's by this.
_SHARE_EXCESS_MIN = 0.15
# Those categories are a crowd with this excess in all, or with the concentration below.
_CROWD_EXCESS = 0.3
# A concentration is their excess as a fraction of the other categories' share in the gate.
_CROWD_CONCENTRATION, _COLLAPSE_CONCENTRATION = 0.6, 0.75
_LOSS_MAX, _STANDARD_ERROR_COUNT = 0.01, 1.5


def may_lose_answers(
    tasks: Sequence[TaskSpec], stable: Array, aligned: Array, gate_labels: Array
) -> bool:
    """The arrays are `[tasks, rows]`: the answers of both models, and the gate's labels.

    Return true unless every crowd keeps its answers. Also return true if the alignment makes all
    answers alike in classes that the stable model does not favour, since it may have collapsed.
    """
    groups = [
        (index, before, after, gate)
        for index, task in enumerate(tasks)
        for before, after, gate in zip(
            *(list_indicators([task], x[index, None]) for x in (stable, aligned, gate_labels)),
            strict=True,
        )
    ]
    collapses = {index: False for index, *_ in groups}  # by task
    for index, before, after, gate in groups:
        shares = gate.mean(axis=0)
        excesses = after.mean(axis=0) - shares
        is_crowd = excesses >= _SHARE_EXCESS_MIN
        excess = excesses[is_crowd].sum()
        concentration = excess / (shares[~is_crowd].sum() or 1)
        is_favoured = is_crowd[(before.mean(axis=0) - shares).argmax()]
        collapses[index] |= concentration > _COLLAPSE_CONCENTRATION and not is_favoured
        if excess > _CROWD_EXCESS or concentration > _CROWD_CONCENTRATION:
            changes = (after - before)[:, is_crowd].sum(axis=1)
            error = math.sqrt(2 * np.count_nonzero(changes < 0))
            if changes.sum() - _STANDARD_ERROR_COUNT * error < -_LOSS_MAX * len(changes):
                return True
    return all(collapses.values())
