"""Alarms without a drift, and drifts without an alarm."""

import numpy as np
from msgspec.structs import replace

from mirabel.scheduling.detection import ALARM_SCORE
from tests.learning.test_selection import Box, create_offer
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


@mark_known_issue("a new variant has no error rate to compare labels with")
def test_drift_in_the_first_round_of_a_variant_raises_an_alarm():
    box = Box(replace(create_offer(1), error_rates=()), start_variant=1)
    for error_rate in (0.1, 0.7):
        box.run(60, [1.0, error_rate], has_compute=False)
    assert box.selector.alarms.list_tasks() == (0,)
