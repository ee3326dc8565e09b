"""Check on varied and real rows that no row of a batch changes the features of another.

`Model` runs a stored model with such a dependence row by row, so this calls its backbone.
"""

from collections.abc import Iterator

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import (
    are_features_close,
    create_probe_inputs,
    create_varied_inputs,
)
from mirabel.learning.model.model import Model

_SAMPLE_ROW_COUNT = 256


def check_row_independence(model: Model, weights: Weights, data: LabelledData | None) -> None:
    """Pair a fixed row with others. Its index and the batch size, and so its rounding, stay."""
    weights = model.fold_weights(weights)
    probe = create_probe_inputs(model.spec, 1)[0]
    offset_row, *varied_rows = np.concatenate(create_varied_inputs(model.spec, 1))
    fixed_rows = [probe, offset_row]
    other_rows = [np.zeros_like(probe), offset_row, *varied_rows]
    if data:
        sample = data.sample_rows(_SAMPLE_ROW_COUNT, seed=0).inputs
        fixed_rows[0] = sample[0]
        extreme_rows = sample[sorted(set(_find_extreme_rows(sample)))]
        fixed_rows.extend(extreme_rows)
        other_rows.extend(extreme_rows)
    for row in fixed_rows:
        expected = _compute_first_features(model, weights, row, row)
        if expected is None or not np.isfinite(expected).all():
            continue
        for other_row in other_rows:
            actual = _compute_first_features(model, weights, row, other_row)
            if actual is not None and not are_features_close(actual, expected):
                raise InputError(
                    f"model {model.spec.factory!r}: a row's features depend on the other rows of "
                    "its batch; a reduction such as x.min() must leave out the first axis, which "
                    "holds the frames of unrelated clients"
                )


def _find_extreme_rows(inputs: Array) -> Iterator[int]:
    values = inputs.reshape(len(inputs), -1)
    for statistic in (values.min(1), values.max(1), values.mean(1)):
        yield from (int(statistic.argmin()), int(statistic.argmax()))


def _compute_first_features(model: Model, weights: Weights, *rows: Array) -> Array | None:
    """Return `None` if one of `rows` is outside the model's domain."""
    try:
        with np.errstate(all="ignore"):
            return np.asarray(model.backbone.compute_features(weights, np.stack(rows))[0])
    except Exception:  # the user's code may reject a row in any way
        return None
