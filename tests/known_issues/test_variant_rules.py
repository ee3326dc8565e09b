"""Variants that answer clean cameras, or that stay apart."""

import numpy as np

from tests.learning.test_closing import CLOSER, create_base, create_updates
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


@mark_known_issue("private variants merge only by their inputs")
def test_four_boxes_with_one_drift_on_two_private_variants_share_a_step():
    pairs = (frozenset({"rain0", "rain1"}), frozenset({"rain2", "rain3"}))
    base = create_base(*({"private_box_ids": pair} for pair in pairs))
    payloads = create_updates("rain", 4, 2) | create_updates("rain", 2, 1)
    assert len({item.variant for item in close_round(CLOSER, base, payloads).counted.values()}) == 1
