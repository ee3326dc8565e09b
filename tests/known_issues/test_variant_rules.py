"""A variant that answers clean cameras."""

import numpy as np

from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import DEADLINE_S, create_server, draw_arrivals


@mark_known_issue("a busy box runs one whole model for each batch")
def test_busy_box_answers_clean_cameras_with_the_stable_model():
    arrivals_s, task_indices = draw_arrivals((250, 8, 4), 10)
    server = create_server()
    server.core.stable_cameras = (1, 2)
    arrivals = zip(arrivals_s, task_indices, strict=True)
    server.run_until(11, [(time_s, (index,), 1, DEADLINE_S) for time_s, index in arrivals])
    assert np.count_nonzero(task_indices[server.mixed]) == 0
