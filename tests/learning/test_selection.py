"""Detection and the choice of a variant. A model here is its error rate on the box's labels."""

import numpy as np
import pytest

from mirabel.learning.exchange.variants import VariantOffer, VersionOffer
from mirabel.learning.variants.selection import LabelledRow, VariantSelector
from mirabel.scheduling.detection import ALARM_SCORE, ErrorDetector


class Box:
    """Gets a label for task 0 every second, and acts on every request as an agent would."""

    def __init__(self, *variants, start_variant=0):
        self.offer = VersionOffer(5, variants, error_rates=(0.1, 0.1))
        self.selector = VariantSelector(2)
        self.selector.start_model({"variant": start_variant}, self.offer, start_variant)
        self.generator = np.random.default_rng(0)
        self.now_s = 0.0
        self.downloads = []
        self.trial_row_count = 0

    def run(self, duration_s, error_rates, has_compute=True):
        selector = self.selector
        for _ in range(duration_s):
            self.now_s += 1
            # One draw per input, so that a better model is right wherever a worse one is.
            difficulty = self.generator.random()
            is_wrong = difficulty < error_rates[selector.variant]
            selector.observe_row(LabelledRow(self.now_s, 0, difficulty, 0, is_wrong))
            if has_compute and (trial := selector.plan_trial(self.now_s)):
                rate = error_rates[trial.weights["variant"]]
                selector.record_trial(trial, [row.input < rate for row in trial.rows])
                self.trial_row_count += len(trial.rows)
            if request := selector.get_request(self.now_s):
                weights = {"variant": request.variant}
                if request.action == "try":
                    self.downloads.append(request.variant)
                    selector.add_candidate(request.variant, weights)
                else:
                    selector.start_model(weights, self.offer, request.variant)
        return selector.variant


def create_offer(variant, contributor_count=10, task_index=0):
    return VariantOffer(variant, 3, (task_index,), contributor_count)


def list_scores(error_rates, seed):
    detector, scores = ErrorDetector(0.1, 20), []
    for is_wrong in np.random.default_rng(seed).random(len(error_rates)) < error_rates:
        detector.observe_label(is_wrong, len(scores))
        scores.append(detector.score)
    return scores


@pytest.mark.parametrize(("error_rate", "label_count_max"), [(0.7, 15), (0.35, 60)])
def test_a_rise_is_detected(error_rate, label_count_max):
    rates = [0.1] * 100 + [error_rate] * 100
    scores = np.median([list_scores(rates, seed) for seed in range(21)], axis=0)
    assert scores[99] < ALARM_SCORE <= scores[100 + label_count_max]


def test_a_slow_rise_is_detected():
    assert list_scores(np.linspace(0.1, 0.5, 5000), 0)[-1] >= ALARM_SCORE


@pytest.mark.parametrize("error_rate", [0.02, 0.1, 0.25])
def test_a_steady_error_rate_rarely_alarms_even_if_the_class_mix_is_hard(error_rate):
    scores = np.array([list_scores([error_rate] * 500, seed) for seed in range(50)])
    assert np.mean(scores >= ALARM_SCORE) < 0.05


def test_a_box_without_a_drift_downloads_and_tries_nothing():
    box = Box(create_offer(1))
    assert (box.run(600, [0.1, 0.3]), box.downloads, box.trial_row_count) == (0, [], 0)


def test_a_drifted_box_moves_to_the_variant_that_fits_and_returns_afterwards():
    box = Box(create_offer(1, 30), create_offer(2), create_offer(3, task_index=1))
    box.run(100, [0.1, 0.3, 0.3, 0.3])
    assert box.run(40, [0.7, 0.7, 0.2, 0.7]) == 2
    assert box.run(600, [0.7, 0.7, 0.2, 0.7]) == 2
    assert set(box.downloads) == {1, 2}
    assert box.trial_row_count < 500
    assert box.run(90, [0.1, 0.3, 0.15, 0.3]) == 0


@pytest.mark.parametrize(("variant_error_rate", "expected"), [(0.01, 1), (0.4, 0)])
def test_a_box_whose_error_is_high_but_steady_tries_a_new_variant(variant_error_rate, expected):
    box = Box()
    box.run(300, [0.27])
    assert box.selector.detectors[0].score < 3
    for version in range(6, 10):
        box.offer = VersionOffer(version, (VariantOffer(1, 6, (0,), 10),))
        box.selector.start_model({"variant": box.selector.variant}, box.offer, box.selector.variant)
        box.run(40, [0.27, variant_error_rate])
    assert box.selector.variant == expected
    assert 1 <= len(box.downloads) <= 1 + expected


def test_a_drifted_box_does_not_rejoin_the_stable_model_because_its_variant_is_worse():
    box = Box(create_offer(1), start_variant=1)
    assert box.run(1000, [0.45, 0.6]) == 1
    assert box.downloads == [0]


def test_a_box_with_no_compute_for_a_trial_still_moves():
    assert Box(create_offer(1)).run(40, [0.7, 0.2], has_compute=False) == 1


def test_of_two_equal_variants_the_smaller_joins_the_larger():
    offers = (create_offer(1, 3), create_offer(2, 30))
    assert [Box(*offers, start_variant=v).run(60, [0.7, 0.2, 0.2]) for v in (1, 2)] == [2, 2]


def test_a_box_that_does_badly_on_its_variant_tries_a_matured_one_again():
    own = VariantOffer(1, 3, (0,), 30, error_rates=(0.2, 0.1))
    box = Box(own, VariantOffer(2, 5, (0,), 10), start_variant=1)
    assert box.run(200, [0.7, 0.35, 0.5]) == 1
    for version in (6, 7):
        box.offer = VersionOffer(version, box.offer.variants)
        box.selector.start_model({"variant": 1}, box.offer, 1)
        assert box.run(100, [0.7, 0.35, 0.05]) == version - 5
