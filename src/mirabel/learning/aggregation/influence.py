"""Bounds how far one box can move a variant's answers. See journal/bounded-influence.md.

A norm is no such bound: a crafted update puts its length where the outputs are most sensitive. So
a variant's updates are summed in shards, and the shards are compared by their effect on the logits.
"""

import zlib
from collections.abc import Sequence

import numpy as np

from mirabel.learning.exchange.variants import PUBLIC_CONTRIBUTOR_COUNT_MIN
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.model import Model

SHARD_COUNT = 5
# Above this many boxes, a hash gives shards of similar size, which can be summed on arrival.
_DEALT_BOX_COUNT_MAX = 40
# A shard's effect is clipped to a multiple of the largest other. That rises from the first to the
# second with the median cosine between its effect and theirs, and is 1 if they are unrelated.
_COSINES, _EFFECT_RATIOS = (-0.3, 0.3), (0.1, 1.9)
# Over this multiple of the median effect, both for its weight and for its norm, a shard is no
# result of training. Its factor then falls with the cube of the excess.
_MEDIAN_RATIO_MAX = 2.0


def hash_to_shard(box_id: str) -> int:
    return zlib.crc32(box_id.encode()) % SHARD_COUNT


def assign_shards(box_ids: Sequence[str]) -> tuple[tuple[str, ...], ...]:
    """`box_ids` is in order of weight. Each of the first `SHARD_COUNT` gets another shard."""
    shards: list[list[str]] = [[] for _ in range(SHARD_COUNT)]
    for index, box_id in enumerate(box_ids):
        is_dealt = len(box_ids) <= _DEALT_BOX_COUNT_MAX
        shards[index % SHARD_COUNT if is_dealt else hash_to_shard(box_id)].append(box_id)
    return tuple(tuple(shard) for shard in shards if shard)


def compute_shard_factors(
    model: Model, parent: Weights, inputs: Array, sums: Sequence[FloatArray], weights: Array
) -> Array:
    """Return a factor of at most 1 for each of `sums`, whose boxes have `weights` in the step."""

    def compute_logits(step: FloatArray | float) -> Array:
        moved = model.replace_parameters(parent, model.flatten_parameters(parent) + step)
        logits = model.compute_logits(moved, model.compute_features(moved, inputs))
        return np.asarray(logits, np.float64)

    with np.errstate(all="ignore"):
        before = compute_logits(0.0)
        changes = np.array([(compute_logits(total) - before).ravel() for total in sums])
        effects = np.linalg.norm(changes, axis=1)
    factors: Array = np.isfinite(effects).astype(np.float64)
    is_compared = np.isfinite(effects) & (effects > 0)
    if (count := is_compared.sum()) < 2:
        return factors if factors @ weights else np.ones(len(sums))
    changes, effects = changes[is_compared], effects[is_compared]
    rates = effects / np.array([weights, [*map(np.linalg.norm, sums)]])[:, is_compared]
    ratios = rates / np.quantile(rates, 0.5, axis=1, method="lower", keepdims=True)
    limits = np.minimum(_MEDIAN_RATIO_MAX / ratios.min(axis=0), 1) ** 3
    if count >= PUBLIC_CONTRIBUTOR_COUNT_MIN:  # one of a pair may have all the labels
        is_other = ~np.eye(count, dtype=bool)
        cosines = (changes @ changes.T / np.outer(effects, effects))[is_other].reshape(count, -1)
        agreements = np.quantile(cosines, 0.5, axis=1, method="higher")
        others = (is_other * limits * effects).max(axis=1)
        allowed = np.interp(agreements, _COSINES, _EFFECT_RATIOS) * others / effects
        # Boxes with different class mixes oppose each other too, so a usual effect is kept.
        kept = np.minimum(_MEDIAN_RATIO_MAX / ratios[0], 1) ** 2 / ratios[0]
        limits = np.minimum(limits, np.maximum(allowed, kept))
    factors[is_compared] = limits
    return factors
