"""The rule of three boxes for each task's head, which only that task's labels train."""

from collections.abc import Mapping

import numpy as np

from mirabel.learning.exchange.updates import UpdateSummary
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN

# Of one update's part of a head's step, over the norm of the others. Right answers give parts that
# are not zero, but too short to hide a correction.
_LENGTH_RATIO_MAX = 2.0


def list_exposed_heads(
    summaries: Mapping[str, UpdateSummary], coefficients: Mapping[str, float]
) -> tuple[int, ...]:
    """Return the tasks whose head's step would reveal that of one or two boxes."""
    rows = [np.multiply(_get_head_norms(summaries[key]), x) for key, x in coefficients.items()]
    lengths = np.sort(rows, axis=0)
    is_exposed = np.count_nonzero(lengths, axis=0) < PUBLIC_CONTRIBUTOR_COUNT_MIN
    is_exposed |= lengths[-1] > _LENGTH_RATIO_MAX * np.linalg.norm(lengths[:-1], axis=0)
    return tuple(np.flatnonzero(is_exposed).tolist())


def _get_head_norms(summary: UpdateSummary) -> tuple[float, ...]:
    return summary.head_norms or tuple(
        summary.norm * bool(x) for x in summary.record.example_counts
    )
