import itertools

import numpy as np
import pytest

from mirabel.scheduling.detection import ALARM_SCORE, CERTAIN_SCORE, AlarmPredictor, ErrorDetector


def list_scores(error_rates, seed, gate_error_rates=0.1, has_gate_data=True, labels_per_s=0.4):
    detector, scores = ErrorDetector(has_gate_data), []
    outcomes = np.random.default_rng(seed).random(len(error_rates)) < error_rates
    for is_wrong, rate in np.broadcast(outcomes, gate_error_rates):
        detector.observe_label(bool(is_wrong), 1 - float(rate), len(scores) / labels_per_s)
        scores.append(detector.score)
    return scores


@pytest.mark.parametrize(
    ("before", "after", "label_count_max"),
    [(0.1, 0.7, 15), (0.1, 0.35, 60), (0.1, 0.25, 250), (0.27, 0.46, 200)],
)
def test_a_rise_is_detected(before, after, label_count_max):
    rates = [before] * 100 + [after] * 251
    scores = np.median([list_scores(rates, seed, before) for seed in range(21)], axis=0)
    assert scores[99] < ALARM_SCORE <= scores[100 + label_count_max]


def test_a_drift_that_the_box_starts_in_is_detected():
    assert (
        np.median([list_scores([0.5] * 150, seed, 0.24)[-1] for seed in range(21)]) >= ALARM_SCORE
    )


def test_a_slow_rise_is_detected():
    assert list_scores(np.linspace(0.1, 0.4, 5000), 0)[-1] >= ALARM_SCORE


@pytest.mark.parametrize(
    ("error_rate", "gate_error_rate", "has_gate_data"),
    [(0.02, 0.0, True), (0.1, 0.1, True), (0.19, 0.1, True), (0.8, 0.8, True), (0.8, 0.0, False)],
    ids=["easy", "usual", "noisy_labels", "hard", "hard_without_gate_data"],
)
def test_a_steady_error_rate_rarely_alarms(error_rate, gate_error_rate, has_gate_data):
    runs = [
        list_scores([error_rate] * 500, seed, gate_error_rate, has_gate_data) for seed in range(30)
    ]
    assert np.mean(np.array(runs) >= ALARM_SCORE) < 0.01


def test_a_class_mix_that_moves_the_error_by_10_points_is_rarely_a_certain_drift():
    rates = ([0.1] * 50 + [0.3] * 50) * 5
    runs = [list_scores(rates, seed, 0.2) for seed in range(30)]
    assert np.mean(np.array(runs) >= CERTAIN_SCORE) < 0.001


def test_an_alarm_outlasts_a_dip_of_its_score_and_ends_with_its_cause():
    detector, states, times_s = ErrorDetector(True), [], itertools.count(0, 2.5)
    for is_wrong, count in ((True, 7), (False, 4), (False, 20)):
        for _ in range(count):
            detector.observe_label(is_wrong, 0.9, next(times_s))
        states.append((detector.is_alarmed, detector.score >= ALARM_SCORE))
    assert states == [(True, True), (True, False), (False, False)]


def test_two_wrong_labels_are_no_alarm_however_good_the_model_is():
    assert list_scores([0.0] * 1000 + [1.0] * 2, 0, 0.0)[-1] < ALARM_SCORE


def test_an_old_level_is_forgotten():
    rates = [0.22] * 4000 + [0.05] * 1500 + [0.25] * 150
    assert np.median([list_scores(rates, seed)[-1] for seed in range(5)]) >= ALARM_SCORE


def test_a_surge_has_no_false_alarm_in_half_an_hour_and_a_true_one_within_4_s():
    scores = list_scores([0.3] * 22_500 + [0.75] * 50, 0, 0.3, labels_per_s=12.5)
    assert max(scores[:22_500]) < ALARM_SCORE <= scores[-1]


def list_predictions(error_rate, label_count, seed):
    """Return the numbers of the labels at which `AlarmPredictor` expects an alarm."""
    predictor, outcomes = AlarmPredictor(), np.random.default_rng(seed).random(label_count)
    return [i for i, x in enumerate(outcomes.tolist()) if predictor.add_label(x < error_rate, 0.12)]


def test_alarm_is_predicted_early_in_a_drift_and_three_times_at_most():
    for seed in range(20):
        numbers = list_predictions(0.8, 2000, seed)
        assert len(numbers) == 3
        assert numbers[-1] < 25


def test_alarm_is_rarely_predicted_without_a_drift():
    assert len(list_predictions(0.12, 100_000, seed=0)) < 30
