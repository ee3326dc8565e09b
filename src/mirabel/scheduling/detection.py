"""Detects that a model's error on one box and task has risen, from the labels alone.

This is Page's CUSUM for a Bernoulli rate, run for a small and a large rise at once. The rate before
the change is estimated on the box, because it depends on the box's class mix.
"""

import math

# A score is a log-likelihood ratio. A task that has not drifted spends about 0.3% of its labels at
# or above `ALARM_SCORE`.
SCORE_MAX = 20.0
SUSPECTED_SCORE = 3.0
ALARM_SCORE = 6.0

_RISES = (0.15, 0.4)
_LEVEL_RANGE = (0.04, 0.7)
# The level stays within this of its prior, so that a slow drift, or one that was there when the box
# started, is not taken for the box's class mix.
_LEVEL_EXCESS_MAX = 0.2
_ELEVATED_EXCESS = 0.08
_RAISED_LEVEL_MAX = 0.97
_MEMORY_LABEL_COUNT = 200.0
# Labels enter the level while the score is at most this. With 0, a level that starts too low would
# never be corrected, and its score would rise without a drift.
_ABSORBED_SCORE_MAX = 2.0


def compute_evidence(is_wrong: bool, level: float, rise: float) -> float:
    """Return one label's log-likelihood ratio for an error rate of `level + rise` over `level`."""
    raised = min(level + rise, _RAISED_LEVEL_MAX)
    return math.log(raised / level if is_wrong else (1 - raised) / (1 - level))


class ErrorDetector:
    def __init__(self, error_rate: float, label_count: float) -> None:
        """Start as if `label_count` labels had shown `error_rate`."""
        self._label_count = label_count
        self._wrong_count = error_rate * label_count
        self.prior_error_rate = error_rate  # the caller may replace it with a newer figure
        self.reset_scores()

    def reset_scores(self) -> None:
        """Forget the labels that the level has not absorbed."""
        self._scores = [0.0] * len(_RISES)
        self._onsets_s = [0.0] * len(_RISES)
        self._pending_label_count = self._pending_wrong_count = 0

    @property
    def score(self) -> float:
        return max(self._scores)

    @property
    def onset_s(self) -> float:
        """When the labels behind `score` began to arrive."""
        return self._onsets_s[self._scores.index(self.score)]

    @property
    def level(self) -> float:
        """The error rate before any change, plus one standard error of that estimate."""
        rate = self._wrong_count / self._label_count
        rate += math.sqrt(rate * (1 - rate) / (self._label_count + 1))
        level_max = min(self.prior_error_rate + _LEVEL_EXCESS_MAX, _LEVEL_RANGE[1])
        return min(max(rate, _LEVEL_RANGE[0]), level_max)

    @property
    def is_elevated(self) -> bool:
        """Whether a drift is possible, though a hard class mix would look the same."""
        excess = self._wrong_count / self._label_count - self.prior_error_rate
        return excess >= _ELEVATED_EXCESS or self.score >= SUSPECTED_SCORE

    def observe_label(self, is_wrong: bool, now_s: float) -> None:
        level = self.level
        for index, rise in enumerate(_RISES):
            if self._scores[index] == 0:
                self._onsets_s[index] = now_s
            score = self._scores[index] + compute_evidence(is_wrong, level, rise)
            self._scores[index] = min(max(score, 0.0), SCORE_MAX)
        self._pending_label_count += 1
        self._pending_wrong_count += is_wrong
        if self.score <= _ABSORBED_SCORE_MAX:
            self._absorb_labels()

    def _absorb_labels(self) -> None:
        self._label_count += self._pending_label_count
        self._wrong_count += self._pending_wrong_count
        retained = min(_MEMORY_LABEL_COUNT / self._label_count, 1.0)
        self._label_count *= retained
        self._wrong_count *= retained
        self._pending_label_count = self._pending_wrong_count = 0
