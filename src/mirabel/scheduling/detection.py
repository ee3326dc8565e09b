"""Detects that a model's error on one box and task has risen, from the labels alone.

This is Page's CUSUM, run for a small and a large rise at once. Each label is judged against the
accuracy that the gate measured on its class, so a change of the class mix is no evidence. The box
estimates only one ratio, of its own accuracy to that, which absorbs noisy labels.
"""

import math

# A score is a log-likelihood ratio, less the logarithm of the labels' rate over a quiet box's. So
# false alarms are as rare, per hour, in a surge.
SCORE_MAX = 20.0
SUSPECTED_SCORE = 3.0
ALARM_SCORE = 6.0
CERTAIN_SCORE = 12.0

_LOST_FRACTIONS = (0.18, 0.5)  # of the correct answers, under the two hypotheses of a drift
_QUIET_LABELS_PER_S = 0.5
_RATE_TIME_CONSTANT_S = 10.0
_SCORE_TIMEOUT_S = 600.0  # since the last label
_ERROR_RATE_MIN = 0.04
# The ratio stays above this fraction of the offered one, so that neither a slow drift, nor one that
# the box started in, becomes its normal state.
_RATIO_FRACTION_MIN = 0.85
_MEMORY_LABEL_COUNT = 400.0
# The estimate starts at this fraction of the offered ratio, with the weight of this many labels.
_PRIOR = (0.95, 20.0)
_UNOFFERED_PRIOR = (0.5, 2.0)


class ErrorDetector:
    def __init__(self, offered_ratio: float | None) -> None:
        """`offered_ratio` is the model's accuracy on other boxes over the gate's, if known."""
        self.offered_ratio = offered_ratio  # the caller may replace it with a newer figure
        # The counts of correct answers in the labels that showed no drift.
        fraction, self._expected_count = _UNOFFERED_PRIOR if offered_ratio is None else _PRIOR
        self._correct_count = (
            fraction * self._expected_count * (1 if offered_ratio is None else offered_ratio)
        )
        self._labels_per_s, self.labelled_at_s = 0.0, -math.inf
        self._discount = 0.0  # of the score, for that rate
        self.reset_scores()

    def reset_scores(self) -> None:
        """Forget the labels that are not part of the ratio yet."""
        self.is_alarmed = False  # from `ALARM_SCORE` until the score is below `SUSPECTED_SCORE`
        self._scores = [0.0] * len(_LOST_FRACTIONS)
        self._onsets = [(-math.inf, 0)] * len(_LOST_FRACTIONS)  # a time, and the labels before it
        self._label_count = 0
        self._pending_expected_count = self._pending_correct_count = 0.0

    def expire_scores(self, now_s: float) -> None:
        """Only labels lower a score, so an alarm would otherwise outlast a task that gets none."""
        if now_s > self.labelled_at_s + _SCORE_TIMEOUT_S:
            self.reset_scores()

    @property
    def score(self) -> float:
        return max(max(self._scores) - self._discount, 0.0)

    @property
    def onset_s(self) -> float:
        """When the labels behind `score` began to arrive."""
        return self._onsets[self._scores.index(max(self._scores))][0]

    @property
    def onset_label_count(self) -> int:
        return self._label_count - self._onsets[self._scores.index(max(self._scores))][1]

    def predict_error_rate(self, gate_accuracy: float) -> float:
        """Return the error rate without a drift, plus one standard error of that estimate."""
        accuracy = gate_accuracy * self._correct_count / self._expected_count
        accuracy -= math.sqrt(max(accuracy * (1 - accuracy), 0) / self._expected_count)
        accuracy_min = gate_accuracy * _RATIO_FRACTION_MIN * (self.offered_ratio or 0)
        return max(1 - max(accuracy, accuracy_min), _ERROR_RATE_MIN)

    def observe_label(self, is_wrong: bool, gate_accuracy: float, now_s: float) -> None:
        """`gate_accuracy` is the stable model's on this label's class, or 1 if it is unknown."""
        self._labels_per_s *= math.exp((self.labelled_at_s - now_s) / _RATE_TIME_CONSTANT_S)
        self._labels_per_s += 1 / _RATE_TIME_CONSTANT_S
        self.labelled_at_s = now_s
        self._discount = math.log(max(self._labels_per_s / _QUIET_LABELS_PER_S, 1))
        error_rate = self.predict_error_rate(gate_accuracy)
        for index, fraction in enumerate(_LOST_FRACTIONS):
            if self._scores[index] == 0:
                self._onsets[index] = (now_s, self._label_count)
            likelihood_ratio = 1 - fraction + is_wrong * fraction / error_rate
            score = self._scores[index] + math.log(likelihood_ratio)
            self._scores[index] = min(max(score, 0.0), SCORE_MAX + self._discount)
        self.is_alarmed = self.score >= (SUSPECTED_SCORE if self.is_alarmed else ALARM_SCORE)
        self._label_count += 1
        self._pending_expected_count += gate_accuracy
        self._pending_correct_count += not is_wrong
        if max(self._scores) < SUSPECTED_SCORE / 2:
            self._absorb_labels()

    def _absorb_labels(self) -> None:
        expected_count = self._expected_count + self._pending_expected_count
        retained = min(_MEMORY_LABEL_COUNT / expected_count, 1.0)
        self._expected_count = retained * expected_count
        self._correct_count = retained * (self._correct_count + self._pending_correct_count)
        self._pending_expected_count = self._pending_correct_count = 0.0
