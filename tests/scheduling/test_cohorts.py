from collections import Counter

import numpy as np
import pytest

from mirabel.scheduling.cohorts import (
    Candidacy,
    CandidateCounter,
    compute_group,
    compute_probability,
    compute_thresholds,
    get_bucket,
)


def compute_probabilities(candidacies):
    thresholds = compute_thresholds(Counter(map(get_bucket, candidacies)), 300)
    return np.array([compute_probability(thresholds, x.group, x.weight) for x in candidacies])


@pytest.mark.parametrize("box_count", [301, 1000, 50_000])
@pytest.mark.parametrize("deviation", [0.0, 1.0, 4.0])
def test_about_300_are_invited_in_any_fleet(box_count, deviation):
    weights = np.random.default_rng(0).lognormal(3, deviation, box_count)
    probabilities = compute_probabilities([Candidacy(0, weight) for weight in weights])
    assert probabilities.sum() == pytest.approx(300, rel=0.1)


def test_small_groups_are_invited_whole_beside_a_large_one():
    unlabelled = [Candidacy(compute_group(0, True, False), 1000.0)] * 15_000
    labelled = [Candidacy(compute_group(0, True, True), 1.0)] * 5
    variant = [Candidacy(compute_group(1, False, True), 1.0 + index) for index in range(300)]
    probabilities = compute_probabilities(labelled + variant + unlabelled)
    assert (probabilities[:305] == 1).all()
    assert probabilities[305:].max() < 0.03


def test_one_huge_claim_displaces_one_box():
    probabilities = compute_probabilities([Candidacy(0, 1e18), *[Candidacy(0, 1.0)] * 1000])
    assert probabilities[1:].sum() == pytest.approx(299)


def test_box_counts_once_until_it_withdraws_or_expires():
    counter = CandidateCounter(expiry_s=30)
    for box_id, weight, time_s in [("a", 1, 0), ("b", 1, 0), ("c", 1, 0), ("a", 8, 20)]:
        counter.observe_candidacy(box_id, Candidacy(0, weight), time_s)
    counter.observe_candidacy("b", None, 20)
    assert counter.count_candidates(25).total() == 2
    assert counter.count_candidates(35) == {get_bucket(Candidacy(0, 8)): 1}
