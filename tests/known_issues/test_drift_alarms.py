"""Alarms without a drift, and drifts without an alarm."""

import numpy as np

from mirabel.scheduling.detection import ALARM_SCORE
from tests.scheduling.test_detection import list_scores
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a label is judged by its task's error rate, not by that of its class")
def test_class_mix_that_moves_the_error_by_10_points_raises_no_alarm():
    error_rates = ([0.1] * 50 + [0.3] * 50) * 5
    scores = np.array([list_scores(error_rates, seed, 0.2) for seed in range(30)])
    assert np.mean(scores >= ALARM_SCORE) < 0.001


@mark_known_issue("the detector attributes a small rise to noisy labels")
def test_rise_of_8_points_raises_an_alarm_within_250_labels():
    error_rates = [0.1] * 100 + [0.18] * 250
    assert np.median([max(list_scores(error_rates, seed)) for seed in range(21)]) >= ALARM_SCORE
