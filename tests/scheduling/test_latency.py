import itertools

import pytest

from mirabel.scheduling.latency import LatencyModel, calibrate_latency


def test_calibration_recovers_the_line_despite_preemptions():
    delays_s = itertools.cycle([0.03, 0.0, 0.01])
    latency = calibrate_latency(lambda rows: 0.001 + 0.0002 * rows + next(delays_s), 0.15, 256)
    assert (latency.overhead_s, latency.row_s) == pytest.approx((0.001, 0.0002))


def test_calibration_never_yields_a_flat_line():
    assert calibrate_latency(lambda rows: 0.001, 0.15, 256).row_s > 0


def test_one_slow_batch_raises_the_estimate_and_it_recovers():
    latency = LatencyModel(0.01, 0.002)
    for index in range(3):
        latency.record_batch(10, 0.06, index)
        assert latency.predict_duration(20) == pytest.approx(0.1)
    latency.record_batch(10, 0.03, 10.0)
    assert latency.predict_duration(20) == pytest.approx(0.05)


def test_preemption_of_a_short_batch_barely_changes_the_estimate():
    latency = LatencyModel(0.0001, 0.00001)
    for index, duration_s in enumerate([0.00011, 0.00011, 0.04, 0.00011, 0.04]):
        latency.record_batch(1, duration_s, index / 100)
        assert latency.slowdown <= 2
