"""With a latency target, one wake-up answers both parts of a batch that two models share."""

import numpy as np
import pytest

from tests.support.scheduling import DEADLINE_S, create_server, draw_arrivals


def simulate_surge(stable_cameras, clump_size):
    """Return the numbers of batches and of wake-ups with answers, and the longest latency."""
    arrivals_s, tasks = draw_arrivals((200, 10, 10), 20, clump_size)
    server = create_server(target_latency_ms=90)
    server.core.stable_cameras = stable_cameras
    requests = [(s, (task,), 1, DEADLINE_S) for s, task in zip(arrivals_s, tasks, strict=True)]
    server.run_until(21, requests)
    latency_s = max(time_s - arrivals_s[min(batch)] for batch, time_s in server.answered)
    return len(server.answered), len({time_s for _, time_s in server.answered}), latency_s


@pytest.mark.parametrize("clump_size", [1, 3])
def test_second_model_adds_batches_but_no_wake_ups_and_leaves_the_margin(clump_size):
    single_batch_count, single_wake_count, _ = simulate_surge((), clump_size)
    batch_count, wake_count, latency_s = simulate_surge((1, 2), clump_size)
    assert batch_count > 1.2 * single_batch_count
    assert wake_count < 1.1 * single_wake_count
    assert np.round(latency_s, 4) <= 0.12
