import math
from collections import deque

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import list_requests


def test_batches_on_the_callers_thread_are_not_taken_for_stalls():
    core = ServingCore(ServingSettings(batching="greedy"), 0.15, LatencyModel(0.002, 0.0001))
    now_s, margin_s = 0.0, core.host.margin_s
    for _ in range(20):
        core.plan_wait(now_s, float("inf"))
        core.record_wake(now_s)
        assert {core.submit(None, (0,), 1, now_s, now_s + 0.15, now_s) for _ in range(200)} == {
            None
        }
        duration_s = core.latency.predict_duration(core.start_batch(now_s).row_count)
        now_s += duration_s
        core.finish_batch(duration_s, now_s)
    assert (core.host.margin_s, core.host.is_stopping) == (margin_s, False)


def test_request_that_waited_for_such_a_batch_is_not_taken_for_a_stall():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.002, 0.001))
    core.plan_wait(0.0, math.inf)
    core.submit("first", (0,), 28, 0.0, 0.15, 0.0)
    core.start_batch(0.0)
    core.finish_batch(0.03, 0.03)
    assert core.submit("second", (0,), 1, 0.001, 0.151, 0.03) is None
    assert not core.host.is_stopping


def count_answered_images(rate_per_s, decode_slowdown):
    """Each takes 6 ms by its header. Cold caches make the model ten times slower."""
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.00008, 0.00002))
    arrivals_s, now_s, latencies_s = deque(np.arange(0, 5, 1 / rate_per_s).tolist()), 0.0, []
    while arrivals_s:
        now_s = max(now_s, min(arrivals_s[0], core.plan_wait(now_s, math.inf)[0]))
        core.record_wake(now_s)
        while arrivals_s and arrivals_s[0] <= now_s:
            arrival_s = arrivals_s.popleft()
            core.submit(arrival_s, (0,), 1, arrival_s, arrival_s + 0.15, now_s, decode_s=0.006)
        if batch := core.start_batch(now_s):
            decode_s = 0.006 * decode_slowdown * len(batch.entries)
            now_s += 0.001 + decode_s
            core.finish_batch(0.001 + decode_s, now_s, decode_s)
            latencies_s += [
                now_s - arrival_s for arrival_s in list_requests(batch) if arrival_s > 1
            ]
    assert max(latencies_s) < 0.15
    return len(latencies_s) / 4


@pytest.mark.parametrize("decode_slowdown", [1, 3])
@pytest.mark.parametrize("overload_factor", [2, 4])
def test_overload_of_images_keeps_the_decoder_busy_and_none_late(decode_slowdown, overload_factor):
    peak_per_s = 1 / (0.006 * decode_slowdown)
    assert count_answered_images(overload_factor * peak_per_s, decode_slowdown) > 0.9 * peak_per_s


def test_cold_probes_of_a_small_model_do_not_make_images_look_slow():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.00008, 0.00002))
    for _ in range(5):
        core.latency.record_batch(1, 0.003, 0.0, 0.15)
    assert core.submit("image", (0,), 1, 0.0, 0.15, 0.0, decode_s=0.04) is None


def test_batch_ends_once_its_overhead_is_small_and_input_between_batches_counts_as_overhead():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.001, 0.002))
    assert {core.submit(index, (0,), 1, 0.0, 0.15, 0.0) for index in range(24)} == {None}
    assert core.start_batch(0.0).row_count == 8
    core.finish_batch(0.017, 0.017)
    core.start_batch(0.021)
    core.finish_batch(0.017, 0.038)
    assert core.latency.overhead_s == pytest.approx(0.001 + 0.004)


def test_stop_during_a_batch_widens_the_margin_and_does_not_slow_the_estimate():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.001, 0.002))
    for start_s in (0.0, 0.1, 0.2):
        for now_s in np.linspace(start_s - 0.067, start_s, 30):
            core.plan_wait(now_s, math.inf)
        assert core.submit("request", (0,), 1, start_s, start_s + 0.15, start_s) is None
        core.start_batch(start_s)
        core.plan_wait(start_s, start_s + 0.003)
        core.record_wake(start_s + 0.033)
        core.finish_batch(0.033, start_s + 0.033)
    assert (core.host.margin_s, core.latency.row_s) == pytest.approx((0.036, 0.002))


def test_image_that_decodes_slower_than_predicted_makes_no_other_request_late():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.002, 0.0001))
    predicted_s, actual_s = 0.08, 0.16
    core.submit("image", (0,), 1, 0.0, 0.15, 0.0, decode_s=predicted_s)
    assert core.submit("tensor", (1,), 1, 0.0, 0.15, 0.0) is None
    now_s = reply_s = 0.0
    while batch := core.start_batch(now_s):
        decode_s = actual_s * ("image" in list_requests(batch))
        now_s += 0.002 + decode_s
        core.finish_batch(0.002 + decode_s, now_s, decode_s)
        reply_s = now_s if "tensor" in list_requests(batch) else reply_s
    assert "tensor" not in core.expired and reply_s <= 0.15


def test_request_that_arrives_during_an_expensive_image_allows_for_twice_its_prediction():
    core = ServingCore(ServingSettings(), 0.15, LatencyModel(0.002, 0.0001))
    assert core.submit("image", (0,), 1, 0.0, 0.15, 0.0, decode_s=0.08) is None
    core.start_batch(0.0)
    assert core.submit("early", (1,), 1, 0.005, 0.155, 0.005) == "deadline"
    core.plan_wait(0.005, math.inf)
    assert core.submit("later", (1,), 1, 0.07, 0.22, 0.07) is None
