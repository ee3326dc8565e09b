import itertools

import pytest

from mirabel.scheduling.latency import LatencyModel, calibrate_latency


def test_calibration_recovers_the_line_despite_preemptions():
    delays_s = itertools.cycle([0.03, 0.0, 0.01])
    latency = calibrate_latency(lambda rows: 0.001 + 0.0002 * rows + next(delays_s), 0.15, 256)
    assert (latency.overhead_s, latency.row_s) == pytest.approx((0.001, 0.0002))


def test_calibration_never_yields_a_flat_line():
    assert calibrate_latency(lambda rows: 0.001, 0.15, 256).row_s > 0


def test_estimate_follows_three_slow_batches_and_ignores_two():
    latency = LatencyModel(0.01, 0.002)
    for expected_s in (0.05, 0.05, 0.1):
        latency.record_batch(10, 0.06, 0.0, 0.15)
        assert latency.predict_duration(20) == pytest.approx(expected_s)
    for _ in range(3):
        latency.record_batch(10, 0.03, 0.0, 0.15)
    assert latency.predict_duration(20) == pytest.approx(0.05)
    latency.record_batch(10, 0.3, 0.0, 0.15)
    assert latency.predict_duration(20) == pytest.approx(0.5)
