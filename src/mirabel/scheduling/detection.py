"""Detects that a model's error on one box and task has risen, from the labels alone.

This is Page's CUSUM, run for a small and a large rise at once. Each label is judged against the
gate's accuracy times a ratio, which the box estimates. That absorbs noisy labels and a class mix.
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
# The ratio stays above this, so that neither a slow drift, nor one that the box started in, becomes
# its normal state.
RATIO_MIN = 0.85
_MEMORY_LABEL_COUNT = 400.0
# The estimate starts at this ratio, with the weight of this many labels.
_PRIOR = (0.95, 20.0)
_PRIOR_WITHOUT_GATE = (0.5, 2.0)
# `ALARM_SCORE`, plus the discount for the start of a surge, for a long one, and for a far larger.
_WAKE_SCORES = (7.5, 9.5, 11.5)


class ErrorDetector:
    def __init__(self, has_gate_data: bool) -> None:
        self._labels_per_s, self.labelled_at_s = 0.0, -math.inf
        self._discount = 0.0  # of the score, for that rate
        self.reset_ratio(has_gate_data)
        self.reset_scores()

    def reset_ratio(self, has_gate_data: bool) -> None:
        """Start again from the prior. The ratio holds for one model and one set of gate data."""
        self.has_gate_data = has_gate_data
        # The counts of correct answers in the labels that showed no drift.
        ratio, self._expected_count = _PRIOR if has_gate_data else _PRIOR_WITHOUT_GATE
        self._correct_count = ratio * self._expected_count
        self._pending_expected_count = self._pending_correct_count = 0.0

    def reset_scores(self) -> None:
        """Forget the labels that are not part of the ratio yet."""
        self.is_alarmed = False  # from `ALARM_SCORE` until the score is below `SUSPECTED_SCORE`
        self._scores = [0.0] * len(_LOST_FRACTIONS)
        self._onsets_s = [-math.inf] * len(_LOST_FRACTIONS)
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
        return self._onsets_s[self._scores.index(max(self._scores))]

    def predict_error_rate(self, gate_accuracy: float) -> float:
        """Return the error rate without a drift, plus one standard error of that estimate."""
        accuracy = gate_accuracy * self._correct_count / self._expected_count
        accuracy -= math.sqrt(max(accuracy * (1 - accuracy), 0) / self._expected_count)
        accuracy_min = gate_accuracy * RATIO_MIN * self.has_gate_data
        return max(1 - max(accuracy, accuracy_min), _ERROR_RATE_MIN)

    def observe_label(self, is_wrong: bool, gate_accuracy: float, now_s: float) -> None:
        """`gate_accuracy` is the stable model's on the gate's data, or 1 if it is unknown."""
        self.score_label(is_wrong, self.predict_error_rate(gate_accuracy), now_s)
        self._pending_expected_count += gate_accuracy
        self._pending_correct_count += not is_wrong
        if max(self._scores) < SUSPECTED_SCORE / 2:
            expected_count = self._expected_count + self._pending_expected_count
            retained = min(_MEMORY_LABEL_COUNT / expected_count, 1.0)
            self._expected_count = retained * expected_count
            self._correct_count = retained * (self._correct_count + self._pending_correct_count)
            self._pending_expected_count = self._pending_correct_count = 0.0

    def score_label(self, is_wrong: bool, error_rate: float, now_s: float) -> None:
        """Judge a label against `error_rate`, and leave the ratio as it is."""
        self._labels_per_s *= math.exp((self.labelled_at_s - now_s) / _RATE_TIME_CONSTANT_S)
        self._labels_per_s += 1 / _RATE_TIME_CONSTANT_S
        self.labelled_at_s = now_s
        self._discount = math.log(max(self._labels_per_s / _QUIET_LABELS_PER_S, 1))
        for index, fraction in enumerate(_LOST_FRACTIONS):
            if self._scores[index] == 0:
                self._onsets_s[index] = now_s
            likelihood_ratio = 1 - fraction + is_wrong * fraction / error_rate
            score = self._scores[index] + math.log(likelihood_ratio)
            self._scores[index] = min(max(score, 0.0), SCORE_MAX + self._discount)
        self.is_alarmed = self.score >= (SUSPECTED_SCORE if self.is_alarmed else ALARM_SCORE)


class AlarmPredictor:
    """Tells the server when the `ErrorDetector` of one task is likely to alarm on its next labels.

    It scores only the large rise, and ignores repeated frames and the labels' rate.
    """

    def __init__(self) -> None:
        self._score, self._threshold_count = 0.0, 0

    def add_label(self, is_wrong: bool, error_rate: float) -> bool:
        """Return whether the score has reached its next threshold. Each counts once in a rise."""
        fraction, count = _LOST_FRACTIONS[-1], self._threshold_count
        score = self._score + math.log(1 - fraction + is_wrong * fraction / error_rate)
        if score <= 0:
            self._score, self._threshold_count = 0.0, 0
            return False
        self._score = min(score, SCORE_MAX)
        self._threshold_count += count < len(_WAKE_SCORES) and score >= _WAKE_SCORES[count]
        return self._threshold_count > count
