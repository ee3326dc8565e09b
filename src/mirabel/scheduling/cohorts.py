"""Which boxes train in a round. See journal/cohorts.md.

Boxes that would train the same model form a group. Each reports the weight that it expects its
update to have in a round of the whole period, so that an earlier end changes no probability. The
leader publishes a threshold for each group that exceeds the cohort's size, and a box is invited
with probability `min(1, weight / threshold)`. Its update's weight is divided by that probability,
so every box's expected share of the average is unchanged.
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
# Boxes follow a threshold only by more than this factor, so that little training is abandoned.
_CHANGE_FACTOR_MIN = 1.25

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


def is_significant_change(previous: float, value: float) -> bool:
    return max(previous, value) > _CHANGE_FACTOR_MIN * min(previous, value)


class Announcement(NamedTuple):
    """What a report says about the box's part in a round."""

    round: int | None = 0  # for which it will send an update, or 0
    candidacy: Candidacy | None = None

    def is_urgent(self, reported: "Announcement") -> bool:
        """Return whether the difference from `reported` must not wait for a periodic report."""
        was_alarmed = reported.candidacy is not None and reported.candidacy.group & 2
        if was_alarmed and reported.round and not self.round:  # an early round would wait for it
            return True
        if self.candidacy is None:
            return False
        # A new group has no threshold until the leader has counted it. Labels come and go in every
        # round, so the lowest bit is ignored.
        reported_group = reported.candidacy.group if reported.candidacy else 0
        has_moved = self.candidacy.group >> 1 != reported_group >> 1
        # Each round has another cohort, whose members the closer must know.
        return has_moved or (self.candidacy.probability < 1 and self.round != reported.round)


class ThresholdTracker:
    """Selects the boxes that must hear of new thresholds before their next report."""

    def __init__(self) -> None:
        self._pushed: dict[int, float] = {}
        self._changes: dict[int, tuple[float, float]] = {}  # by group: the previous and the new one

    def observe_thresholds(self, thresholds: Thresholds) -> bool:
        """Return whether `is_affected` is true of any box, until the next call."""
        pairs = {
            group: (self._pushed.get(group, 0.0), thresholds.get(group, 0.0))
            for group in self._pushed.keys() | thresholds.keys()
        }
        self._changes = {key: pair for key, pair in pairs.items() if is_significant_change(*pair)}
        self._pushed |= {group: threshold for group, (_, threshold) in self._changes.items()}
        return bool(self._changes)

    def is_affected(self, reported: Announcement) -> bool:
        candidacy = reported.candidacy
        if candidacy is None or candidacy.group not in self._changes:
            return False
        previous, threshold = self._changes[candidacy.group]
        is_uninvited = candidacy.probability < 1 and not reported.round
        stays_uninvited = is_uninvited and threshold > previous
        return candidacy.weight < max(previous, threshold) and not stays_uninvited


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
