"""Variants that answer clean cameras, or include a faulty box."""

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


@mark_known_issue("a healthy founder's update can disagree with the others' too")
def test_faulty_box_is_not_among_the_founders_of_a_variant():
    payloads = create_updates("rain", 6, score=20) | create_updates("faulty", 1, score=20)
    counted = close_round(CLOSER, create_base(), payloads).counted
    assert counted["faulty0"].variant != counted["rain0"].variant
