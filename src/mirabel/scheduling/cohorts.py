"""Which boxes train in a round. See journal/cohorts.md.

Boxes that would train the same model form a group. Each reports the weight that it expects its
update to have. The leader publishes a threshold for each group that exceeds the cohort's size, and
a box is invited with probability `min(1, weight / threshold)`. Its update's weight is divided by
that probability, so every box's expected share of the average is unchanged.
"""

import math
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Mapping
from typing import Annotated, NamedTuple

import msgspec

from mirabel.common.structs import Message

WEIGHT_MAX = 2.0**60
PROBABILITY_MIN = 1e-6
_GROUP_MAX = 63
_BUCKETS_PER_OCTAVE = 4

Probability = Annotated[float, msgspec.Meta(ge=PROBABILITY_MIN, le=1)]
Thresholds = Mapping[int, float]  # by group; a group with none is invited whole


class Candidacy(Message, frozen=True, array_like=True):
    """A box's claim to a place in the open round's cohort."""

    group: Annotated[int, msgspec.Meta(ge=0, le=_GROUP_MAX)]  # from `compute_group`
    weight: Annotated[float, msgspec.Meta(ge=1 / WEIGHT_MAX, le=WEIGHT_MAX)]
    probability: Probability = 1.0  # with which it is invited


class Bucket(NamedTuple):
    """The boxes of one group whose weights differ by less than a fifth."""

    group: int
    exponent: int


def compute_group(variant: int, is_alarmed: bool, has_labels: bool) -> int:
    """Boxes with labels are sampled apart, so that those without cannot displace them."""
    return 4 * variant + 2 * is_alarmed + (not has_labels)


def get_bucket(candidacy: Candidacy) -> Bucket:
    return Bucket(candidacy.group, round(_BUCKETS_PER_OCTAVE * math.log2(candidacy.weight)))


BUCKET_MAX = get_bucket(Candidacy(_GROUP_MAX, WEIGHT_MAX))


def compute_probability(thresholds: Thresholds, group: int, weight: float) -> float:
    threshold = thresholds.get(group, 0.0)
    return max(weight / threshold, PROBABILITY_MIN) if weight < threshold else 1.0


def compute_thresholds(counts: Mapping[Bucket, int], cohort_size: int) -> dict[int, float]:
    """Return thresholds at which each group's probabilities add up to `cohort_size`."""
    groups: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for (group, exponent), count in sorted(counts.items()):
        groups[group].append((2 ** (exponent / _BUCKETS_PER_OCTAVE), count))
    return {
        group: _solve_threshold(buckets, cohort_size)
        for group, buckets in groups.items()
        if sum(count for _, count in buckets) > cohort_size
    }


def _solve_threshold(buckets: list[tuple[float, int]], free_count: int) -> float:
    """`buckets` has weights in ascending order, and their counts. The heaviest are certain."""
    while True:
        threshold = sum(weight * count for weight, count in buckets) / free_count
        weight, count = buckets.pop()
        if weight <= threshold or count >= free_count:
            return threshold
        free_count -= count


class CandidateCounter:
    """Counts the reporting boxes by bucket. The counts of several instances can be added."""

    def __init__(self, expiry_s: float) -> None:
        self._expiry_s = expiry_s
        self._boxes: OrderedDict[str, tuple[Bucket, float]] = OrderedDict()  # oldest report first
        self._counts: Counter[Bucket] = Counter()

    def observe_candidacy(self, box_id: str, candidacy: Candidacy | None, now_s: float) -> None:
        if previous := self._boxes.pop(box_id, None):
            self._counts[previous[0]] -= 1
        if candidacy is not None:
            self._boxes[box_id] = (bucket := get_bucket(candidacy), now_s)
            self._counts[bucket] += 1

    def count_candidates(self, now_s: float) -> Counter[Bucket]:
        while self._boxes and next(iter(self._boxes.values()))[1] < now_s - self._expiry_s:
            self._counts[self._boxes.popitem(last=False)[1][0]] -= 1
        self._counts = +self._counts
        return self._counts.copy()
