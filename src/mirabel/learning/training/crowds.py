"""Whether an alignment on frames of few classes may do harm. See journal/bug-crowd-alignment.md.

A drift makes the stable model favour some classes, and alignment removes that bias. On frames of
just those classes it can only lose right answers, and nothing shows what it does to the others.
Alike answers of the stable model prove nothing, since a severe drift gives them too, but answers
that are still alike after the alignment do. In a mild drift, those of the stable model also show
how large a crowd is that the alignment has partly lost, unless they have hardly any other class.
"""

import math
from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.class_moments import list_indicators
from mirabel.learning.model.spec import TaskSpec

# Beside its most frequent category, a task needs this fraction of the others' share in the gate,
# if that share is at least the second value.
_OTHERS_RATIO_MIN, _OTHERS_SHARE_MIN = 0.25, 0.1
# A crowd is the categories whose share exceeds the gate's by the first value, and together by the
# second.
_SHARE_EXCESS_MIN, _CROWD_EXCESS_MIN = 0.15, 0.3
# The margin is wide, since each batch was aligned to the mix of its own answers.
_LOSS_MAX, _STANDARD_ERROR_COUNT = 0.01, 2.5


def may_lose_answers(
    tasks: Sequence[TaskSpec],
    stable: Array,
    aligned: Array,
    gate_labels: Array,
    standard_error_count: float = _STANDARD_ERROR_COUNT,
    is_mild: bool = False,
) -> bool:
    """The arrays are `[tasks, rows]`: the answers of both models, and the gate's labels.

    A detection task has its number of objects in each.
    """
    for task, *rows in zip(tasks, stable, aligned, gate_labels, strict=True):
        kinds = [TaskSpec(task.name, kind="count") if task.kind == "detection" else task]
        before, after, gate = ([*list_indicators(kinds, labels[None])] for labels in rows)
        groups = zip(before, after, gate, strict=True)
        is_trusted = is_mild and not _lacks_categories(before, gate)
        loses_crowd = any(_loses_crowd(*x, standard_error_count, is_trusted) for x in groups)
        if loses_crowd or _lacks_categories(after, gate):
            return True
    return False


def _lacks_categories(answers: Sequence[Array], gate: Sequence[Array]) -> bool:
    """Each array is `[rows, categories]`, for categories that exclude each other."""
    actual = expected = 0.0
    for own, reference in zip(answers, gate, strict=True):
        is_other = np.arange(own.shape[1]) != own.mean(axis=0).argmax()
        actual += own.mean(axis=0)[is_other].sum()
        expected += reference.mean(axis=0)[is_other].sum()
    return bool(expected >= _OTHERS_SHARE_MIN and actual < _OTHERS_RATIO_MIN * expected)


def _loses_crowd(
    before: Array, after: Array, gate: Array, standard_error_count: float, is_mild: bool
) -> bool:
    """Return true unless the answers show that there is no crowd, or that it keeps its answers."""
    excesses = after.mean(axis=0) - gate.mean(axis=0)
    is_crowd = excesses >= _SHARE_EXCESS_MIN
    changes = (after - before)[:, is_crowd].sum(axis=1)
    lost_share = max(-changes.mean(), 0.0) if is_mild else 0.0
    if not gate.any() or excesses[is_crowd].sum() + lost_share <= _CROWD_EXCESS_MIN:
        return False
    error = math.sqrt(2 * np.count_nonzero(changes < 0))
    return bool(changes.sum() - standard_error_count * error < -_LOSS_MAX * len(changes))
