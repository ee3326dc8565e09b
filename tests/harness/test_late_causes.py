"""`benchmarks/late_requests.py` blames a stall only if the server was on the stalled core."""

import numpy as np
import pytest

from benchmarks.late_requests import StalledTime, select_cause, select_own_stalls


def test_stall_counts_only_while_the_server_is_on_that_core():
    stalls = np.array([[0, 10.0, 10.1], [1, 10.05, 10.25], [2, 10.0, 11.0]])
    migrations = np.array([[0.0, 0], [10.02, 3], [10.2, 1]])
    own_core = StalledTime(select_own_stalls(stalls, migrations))
    stalled_ms = own_core.measure_ms([9.0, 10.03, 10.01], [12.0, 10.19, 10.21])
    assert stalled_ms == pytest.approx([70, 0, 20])


@pytest.mark.parametrize(
    ("status", "send_lag_ms", "own_stall_ms", "any_stall_ms", "expected"),
    [
        (200, 0, 40, 40, "own_core_stalled"),
        (200, 0, 39, 40, "other_core_stalled"),
        (200, 0, 39, 39, "unexplained"),
        (503, 40, 0, 0, "sent_late"),
        (504, 40, 0, 0, "unexplained"),
        (0, 0, 900, 900, "lost"),
    ],
)
def test_cause_must_cover_an_excess_of_40_ms(
    status, send_lag_ms, own_stall_ms, any_stall_ms, expected
):
    assert select_cause(status, 40, send_lag_ms, own_stall_ms, any_stall_ms) == expected
