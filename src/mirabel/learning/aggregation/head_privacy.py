"""The rule of three boxes for each task's head, and for each class's column of it.

Only a task's labels train its head, and a box that does not see a class leaves its column alone.
"""

from collections.abc import Collection, Mapping, Sequence

import numpy as np

from mirabel.learning.exchange.column_norms import count_columns, decode_column_norms, view_columns
from mirabel.learning.exchange.updates import UpdateSummary
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.model import Model

# Of one update's part of a head's step, over the norm of the others. Right answers give parts that
# are not zero, but too short to hide a correction.
_LENGTH_RATIO_MAX = 2.0


def list_exposed_heads(
    summaries: Mapping[str, UpdateSummary], coefficients: Mapping[str, float]
) -> tuple[int, ...]:
    """Return the tasks whose head's step would reveal that of one or two boxes."""
    rows = [np.multiply(_get_head_norms(summaries[key]), x) for key, x in coefficients.items()]
    return _list_exposed_parts(rows)


def list_exposed_columns(
    model: Model, summaries: Mapping[str, UpdateSummary], coefficients: Mapping[str, float]
) -> dict[int, tuple[int, ...]]:
    """Return, by task, the columns whose step would reveal that of one or two boxes."""
    counts = count_columns(model)
    rows = np.array([x * _get_column_norms(summaries[k], counts) for k, x in coefficients.items()])
    tasks = np.split(rows, np.cumsum(counts)[:-1], axis=1)
    exposed = {task: _list_exposed_parts(lengths) for task, lengths in enumerate(tasks)}
    exposed |= {x: tuple(range(counts[x])) for x in list_exposed_heads(summaries, coefficients)}
    return {task: columns for task, columns in exposed.items() if columns}


def changes_columns(model: Model, step: FloatArray, columns: Mapping[int, Collection[int]]) -> bool:
    return any(
        view[:, [*indices]].any()
        for task, indices in columns.items()
        for view in view_columns(model, step, task)
    )


def freeze_columns(model: Model, step: FloatArray, columns: Mapping[int, Collection[int]]) -> None:
    """Set those of `step` to zero.

    A softmax's gradients add up to zero over the classes, so the other columns would still give the
    frozen ones by their sum. They lose their mean, which leaves the odds among their classes.
    """
    for task, indices in columns.items():
        if not changes_columns(model, step, {task: indices}):
            continue
        for view in view_columns(model, step, task):
            view[:, [*indices]] = 0
            others = np.setdiff1d(np.arange(view.shape[1]), [*indices])
            if len(others) and model.spec.tasks[task].kind == "classification":
                view[:, others] -= view[:, others].mean(axis=1, keepdims=True)


def _list_exposed_parts(rows: Sequence[Array] | Array) -> tuple[int, ...]:
    """`rows` has the length of each update in each part."""
    lengths = np.sort(rows, axis=0)
    is_exposed = np.count_nonzero(lengths, axis=0) < PUBLIC_CONTRIBUTOR_COUNT_MIN
    is_exposed |= lengths[-1] > _LENGTH_RATIO_MAX * np.linalg.norm(lengths[:-1], axis=0)
    return tuple(np.flatnonzero(is_exposed).tolist())


def _get_column_norms(summary: UpdateSummary, counts: Sequence[int]) -> Array:
    if summary.column_norms:
        return decode_column_norms(summary.column_norms, summary.norm)
    return np.repeat(_get_head_norms(summary) / np.sqrt(counts), counts)


def _get_head_norms(summary: UpdateSummary) -> tuple[float, ...]:
    return summary.head_norms or tuple(
        summary.norm * bool(x) for x in summary.record.example_counts
    )
