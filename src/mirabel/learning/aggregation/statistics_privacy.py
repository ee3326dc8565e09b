"""The rule of three boxes, for a variant whose few boxes have trained it in different ways.

Each box decides from its own labels whether it trains the running statistics. If one or two of
three did, rejecting them would leave too few for any step. The statistics then stay as they are,
and the scales, which all of the boxes have trained, take their effect.
See journal/bug-first-rounds-omit-a-box.md.
"""

from collections.abc import Mapping

import numpy as np

from mirabel.learning.exchange.updates import UpdateSummary
from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN, STABLE
from mirabel.learning.model import scales
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.variants.lifecycle import Route


def can_fold_statistics(route: Route, summaries: Mapping[str, UpdateSummary]) -> bool:
    """A drift's first statistics are too far from the stable model's for scales to replace them."""
    own = (summaries[key] for key in route.box_ids)
    steps = [item for item in own if item.norm or item.statistics_norm]
    trained_count = sum(item.statistics_norm > 0 for item in steps)
    return (
        route.parent != STABLE
        and all(item.norm and any(item.record.example_counts) for item in steps)
        and not any(item.record.unlabelled_count for item in steps)
        and max(trained_count, len(steps) - trained_count) < PUBLIC_CONTRIBUTOR_COUNT_MIN
        and len(steps) >= PUBLIC_CONTRIBUTOR_COUNT_MIN
    )


def fold_statistics(model: Model, parent: Weights, step: FloatArray) -> None:
    """Change `step` to one that gives the same outputs, and leaves the statistics of `parent`."""
    changes = model.view_parameters(step)
    values = {name: parent[name] + changes[name] for name in scales.PARAMETER_NAMES}
    for name, limit in scales.STATISTIC_LIMITS.items():
        values[name] = values[name].clip(-limit, limit)
        changes[name][...] = 0
    gain, shift = scales.merge_statistics(*values.values())
    deviation = np.exp(parent[scales.RUNNING_LOG_DEVIATION])
    changes[scales.GAIN][...] = (1 + gain) * deviation - 1 - parent[scales.GAIN]
    changes[scales.SHIFT][...] = (
        shift + (1 + gain) * parent[scales.RUNNING_MEAN] - parent[scales.SHIFT]
    )
