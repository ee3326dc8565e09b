"""The measurement of another model, and the change to its latency, make no request late."""

import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import DEADLINE_S, list_requests


def create_core():
    return ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.001, 0.001))


def submit_rows(core, row_count, now_s=1.0):
    return core.submit(row_count, (0,), row_count, now_s, now_s + DEADLINE_S, now_s)


def test_reservation_follows_admitted_requests_and_counts_for_later_ones():
    core = create_core()
    assert submit_rows(core, 2) is None
    for _ in range(2):
        core.reserve_device(0.08, 1.0)
    assert (submit_rows(core, 70), submit_rows(core, 1)) == ("deadline", None)
    assert list_requests(core.start_batch(1.0)) == [2]
    core.finish_batch(0.003, 1.003)
    assert core.start_batch(1.003).is_reservation
    assert core.start_batch(1.004) is None
    core.finish_batch(0.0, 1.005)
    assert list_requests(core.start_batch(1.005)) == [1]


def test_reservation_is_not_replayed():
    core = create_core()
    core.is_replaying = True
    core.reserve_device(0.08, 1.0)
    assert core.start_batch(1.05).is_reservation
    assert submit_rows(core, 70, 1.05) == "deadline"


@pytest.mark.parametrize(("row_s", "is_replaced"), [(0.002, True), (0.004, False)])
def test_latency_is_replaced_only_if_admitted_requests_stay_on_time(row_s, is_replaced):
    core = create_core()
    assert submit_rows(core, 40) is None
    assert core.try_replace_latency(LatencyModel(0.001, row_s), 1.0) == is_replaced
    assert submit_rows(core, 40) == ("deadline" if is_replaced else None)


@pytest.mark.parametrize(("later_row_count", "is_kept"), [(10, True), (92, False)])
def test_repair_keeps_a_reservation_if_the_requests_stay_on_time(later_row_count, is_kept):
    core = create_core()
    assert core.submit(1, (0,), 1, 1.0, 1.042, 1.0) is None
    core.reserve_device(0.02, 1.0)
    assert core.submit(later_row_count, (1,), later_row_count, 1.0, 1.0 + DEADLINE_S, 1.0) is None
    assert list_requests(core.start_batch(1.037))[0] == 1
    core.finish_batch(0.002, 1.039)
    assert core.start_batch(1.039).is_reservation == is_kept
