"""Variants that harm clean cameras or healthy boxes, or that stop learning."""

import numpy as np

from mirabel.learning.exchange.sketches import SKETCH_BYTES
from mirabel.learning.variants.clustering import cluster_sketches
from mirabel.learning.variants.lifecycle import record_rejections
from tests.learning.test_closing import CLOSER, create_base, create_updates, draw_vectors
from tests.support.known_issues import mark_known_issue
from tests.support.learning import close_round
from tests.support.scheduling import DEADLINE_S, create_server, draw_arrivals


@mark_known_issue("a busy box runs one whole model for each batch")
def test_busy_box_answers_clean_cameras_with_the_stable_model():
    arrivals_s, task_indices = draw_arrivals((250, 8, 4), 10)
    server = create_server()
    server.core.stable_cameras = (1, 2)
    arrivals = zip(arrivals_s, task_indices, strict=True)
    server.run_until(11, [(time_s, (index,), 1, DEADLINE_S) for time_s, index in arrivals])
    assert np.count_nonzero(task_indices[server.mixed]) == 0


@mark_known_issue("boxes with a certain alarm found a variant together although they disagree")
def test_faulty_box_is_not_among_the_founders_of_a_variant():
    payloads = create_updates("rain", 6, score=20) | create_updates("faulty", 1, score=20)
    counted = close_round(CLOSER, create_base(), payloads).counted
    assert counted["faulty0"].variant != counted["rain0"].variant


@mark_known_issue("private variants never merge")
def test_four_boxes_with_one_drift_on_two_private_variants_share_a_step():
    pairs = (frozenset({"rain0", "rain1"}), frozenset({"rain2", "rain3"}))
    base = create_base(*({"private_box_ids": pair} for pair in pairs))
    payloads = create_updates("rain", 4, 2) | create_updates("rain", 2, 1)
    assert len({item.variant for item in close_round(CLOSER, base, payloads).counted.values()}) == 1


@mark_known_issue("a private continuation evicts no public variant while a private one exists")
def test_second_box_that_returns_to_a_drift_alone_learns():
    base = create_base({}, {}, {}, {"private_box_ids": frozenset({"first"})})
    base = base._replace(serving_counts={1: 1, 4: 1})
    assert close_round(CLOSER, base, create_updates("second", 1, 1)).rejected == {}


@mark_known_issue("the sketches of a few boxes also cluster by their class mixes")
def test_six_boxes_with_one_drift_and_different_class_mixes_form_one_group():
    class_vectors = draw_vectors(1, 5, 0, SKETCH_BYTES)
    for seed in range(50):
        rows = (np.random.default_rng(seed).dirichlet([1] * 5, 6) - 0.16) @ class_vectors
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
        assert len(cluster_sketches(rows, np.arange(len(rows)))) == 1


@mark_known_issue("a box that misses three rounds cannot be distinguished from one that has left")
def test_absence_of_three_rounds_does_not_split_a_variant_of_three_boxes():
    base = create_base({"contributor_count": 3})._replace(serving_counts={1: 2})
    rejected_versions, skip_reasons = {}, []
    for index in range(3):
        base = base._replace(skipped_round_count=index, rejected_versions=rejected_versions)
        result = close_round(CLOSER, base, create_updates("member", 2, 1))
        record_rejections(rejected_versions, base.version, result.rejected)
        skip_reasons.append(result.skip_reason)
    assert skip_reasons == ["too_few_contributors"] * 3
