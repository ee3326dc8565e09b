"""What the core tells its caller to skip changes no decision."""

import math

import numpy as np
import pytest

from mirabel.scheduling.core import ServingCore
from tests.support.scheduling import create_server, draw_arrivals, simulate_box, stop_periodically


@pytest.mark.parametrize("rate_per_s", [20, 250, 700])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"target_latency_ms": 90},
        {"target_latency_ms": 90, "batch_rows_max": 5},
        {"target_latency_ms": 90, "budget": 5000},
        {"target_latency_ms": 90, "get_resume_time": stop_periodically(0.04, 0.7)},
    ],
)
def test_replay_that_skips_the_idle_time_has_the_same_outcomes(monkeypatch, rate_per_s, options):
    arrivals = draw_arrivals((rate_per_s, 8, 4), 4)
    generator, count = np.random.default_rng(0), len(arrivals[0])
    row_counts = generator.choice([1, 3], count, p=[0.95, 0.05]).tolist()
    timeouts_s = generator.choice([0.15, 0.08], count, p=[0.98, 0.02]).tolist()
    actual = simulate_box(*arrivals, row_counts, timeouts_s, **options)
    never_idle = property(lambda _: -math.inf, lambda *_: None)
    monkeypatch.setattr(ServingCore, "idle_until_s", never_idle, raising=False)
    expected = simulate_box(*arrivals, row_counts, timeouts_s, **options)
    np.testing.assert_allclose(actual.latencies_s, expected.latencies_s)


def get_read_delay(timeout_s=0.15, rate_per_s=20, **options):
    server, times_s = create_server(**options), np.arange(0, 3, 1 / rate_per_s).tolist()
    server.run_until(3.5, [(s, (0,), 1, 0.15 if s else timeout_s) for s in times_s])
    return server.core.read_delay_s


def test_first_input_is_delayed_only_with_a_target_steady_traffic_and_no_short_timeout():
    assert get_read_delay(target_latency_ms=90) == pytest.approx(0.075)
    assert get_read_delay() == 0
    assert get_read_delay(target_latency_ms=90, rate_per_s=1) == 0
    assert get_read_delay(target_latency_ms=90, timeout_s=0.05) == 0
