"""Whether a box is in the open round's cohort. `scheduling.cohorts` describes the sampling."""

import math
from collections.abc import Callable, Sequence

from mirabel.common.files import Bytes
from mirabel.learning.exchange.updates import read_record, replace_record
from mirabel.scheduling.cohorts import (
    WEIGHT_MAX,
    Candidacy,
    compute_probability,
    is_significant_change,
)
from mirabel.scheduling.demand import TaskGuidance

_RATE_WINDOW_PERIODS = 1 / 6
# A box that was not invited keeps its labels, but the cohort has stood in for their weight. If they
# kept all of it, waiting would give quiet boxes the share of busy ones.
_KEPT_WEIGHT_FRACTION = 0.1
# A box of a sampled group that delivered nothing after this many invitations in succession would
# displace others. Its labels then lose weight like an uninvited box's, and it claims only a part.
_MISSED_COUNT_MAX, _MISSED_WEIGHT_FRACTION = 2, 0.25
# After this many rounds with no invitation it claims the whole again, until its next miss.
_MISSED_EXPIRY_ROUND_COUNT = 8
# Labels that this many updates held in vain are retried only in rounds whose number is a multiple
# of the interval, in which all such boxes meet. It is odd, since late labels take even rounds.
_ATTEMPT_COUNT_MAX, _RETRY_INTERVAL = 8, 7


class Invitation:
    """It has no clock and no I/O. A box trains until a threshold tells it not to."""

    def __init__(self, round_period_s: float, draw_fraction: Callable[[], float]) -> None:
        self._rate_window_s = _RATE_WINDOW_PERIODS * round_period_s
        self._draw_fraction = draw_fraction
        self._draw = 0.0
        self._observed: tuple[Sequence[int], float] | None = None  # label counters, and their time
        self._score_per_s = 0.0
        self._score = self._label_count = 0.0  # of the labels that no counted update has used up
        self._submitted = (0.0, 0.0)  # those two, in the stored update
        self._has_waited = False  # since its last counted update
        self._attempt_count = 0  # of updates with labels, since one counted or anything changed
        self._is_backing_off = False
        self._missed_count = 0  # of invitations, since the replicas last accepted an update
        self._undrawn_count = 0  # of rounds in succession
        self._was_accepted = self._has_threshold = False  # in this round
        self._group: int | None = None
        self.candidacy: Candidacy | None = None

    @property
    def is_invited(self) -> bool:
        is_waiting = self._is_backing_off and self._attempt_count > 0
        return self._is_drawn and not is_waiting

    @property
    def _is_drawn(self) -> bool:
        return self.candidacy is None or self._draw < self.candidacy.probability

    @property
    def _is_unreliable(self) -> bool:
        return self._has_threshold and self._missed_count >= _MISSED_COUNT_MAX

    def start_round(self, round_number: int, had_cohort: bool = True) -> None:
        """`had_cohort` is false if the previous round took no update from the box's whole group."""
        if had_cohort and self.candidacy is not None:
            self._missed_count += self.is_invited and not self._was_accepted
            if not self._is_drawn or self._is_unreliable:
                self._has_waited = True
                self._score *= _KEPT_WEIGHT_FRACTION
                self._label_count *= _KEPT_WEIGHT_FRACTION
            self._undrawn_count = 0 if self._is_drawn else self._undrawn_count + 1
            if self._undrawn_count >= _MISSED_EXPIRY_ROUND_COUNT:
                self._missed_count = min(self._missed_count, _MISSED_COUNT_MAX - 1)
        is_stalled = self._attempt_count >= _ATTEMPT_COUNT_MAX
        self._is_backing_off = is_stalled and round_number % _RETRY_INTERVAL > 0
        self._draw, self.candidacy, self._was_accepted = self._draw_fraction(), None, False

    def observe_labels(self, counts: Sequence[int], guidance: TaskGuidance, now_s: float) -> None:
        """`counts` are by task, and since the boot."""
        (previous, time_s), self._observed = self._observed or (counts, now_s), (counts, now_s)
        added = [max(count - old, 0) for count, old in zip(counts, previous, strict=False)]
        fractions = guidance.label_fractions or [1.0] * len(added)
        terms = zip(added, guidance.weights, fractions, strict=False)
        score = sum(count * weight / fraction for count, weight, fraction in terms if fraction)
        self._score += score
        self._label_count += sum(added)
        self._attempt_count *= not any(added)
        self._score_per_s *= math.exp((time_s - now_s) / self._rate_window_s)
        self._score_per_s += score / self._rate_window_s

    def review_candidacy(
        self, group: int | None, has_labels: bool, guidance: TaskGuidance, remaining_s: float
    ) -> None:
        """`remaining_s` is of a whole period. `group` is `None` if there is nothing to train on."""
        previous, self.candidacy = self.candidacy, None
        self._attempt_count, self._group = self._attempt_count * (group == self._group), group
        if group is None:
            return
        expected = self._score + self._score_per_s * max(remaining_s, 0.0) if has_labels else 0.0
        self._has_threshold = group in guidance.cohort_thresholds
        weight = min(max(expected, 1.0), WEIGHT_MAX)
        weight *= _MISSED_WEIGHT_FRACTION if self._is_unreliable else 1
        probability = compute_probability(guidance.cohort_thresholds, group, weight)
        if previous is not None and previous.group == group and probability < 1:
            has_changed = is_significant_change(previous.probability, probability)
            probability = probability if has_changed else previous.probability
        self.candidacy = Candidacy(group, weight, probability)

    def submit_update(self, payload: Bytes, has_labels: bool) -> Bytes:
        """Return the round's update, with the probability and the counts that set its weight."""
        self._submitted = (self._score, self._label_count)
        self._attempt_count += has_labels
        probability = self.candidacy.probability if self.candidacy else 1.0
        if probability == 1 and not self._has_waited:
            return payload
        record = read_record(payload)
        # Labels from before a restart may have waited too, and the draw did not weigh them.
        share = self._label_count / max(sum(record.weight_counts), 1)
        share = 1 if record.is_pooled else share  # whose counts divide its step
        counts = {
            name: tuple(min(max(round(share * count), 1), count) for count in getattr(record, name))
            for name in ("example_counts", "wrong_counts", "arrival_counts")
        }
        return replace_record(payload, invitation_probability=probability, **counts)

    def record_accepted(self) -> None:
        self._was_accepted, self._missed_count = True, 0

    def record_counted(self) -> None:
        self._score = max(self._score - self._submitted[0], 0.0)
        self._label_count = max(self._label_count - self._submitted[1], 0.0)
        self._submitted, self._has_waited = (0.0, 0.0), False
        self._attempt_count = self._missed_count = 0
