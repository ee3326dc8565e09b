"""The simulator and a real cluster must give the same results for the same scenario."""

import numpy as np
import pytest

from mirabel.harness.history.events import ComputeSample, read_events
from mirabel.harness.results.summary import summarize_run
from tests.support.commands import invoke_command
from tests.support.host_timing import run_scenario

DRIFTED = {"boxes": [0, 0.5], "task": "hot", "duration_s": 24}
OVERLOADED = {"boxes": [0.8, 1], "task": "cold", "duration_s": 24}


def list_variants(manifest):
    """The overloaded box is left out: whether it completes a step is a matter of milliseconds."""
    return {item.box_id: item.variant for item in manifest.updates if item.box_id != "box-0005"}


def sum_device_times(directory):
    """Return the drifted boxes' seconds of serving and of training, 15 s into the run."""
    samples, totals = read_events(directory).get_events(ComputeSample), np.zeros(2)
    for box_index in range(3):
        rows = [(s.time_s, s.serving_s, s.training_s) for s in samples if s.box_index == box_index]
        times_s, *columns = zip(*rows, strict=True)
        totals += [np.interp(15, times_s, column) for column in columns]
    return totals


@pytest.mark.cluster
def test_simulator_agrees_with_a_real_cluster(write_scenario, tmp_path):
    path = write_scenario(
        DRIFTED | {"kind": "surge", "rate_per_s": 100},
        DRIFTED | {"kind": "drift", "name": "tilt_left"},
        OVERLOADED | {"kind": "surge", "rate_per_s": 450},
        box_count=6,
        duration_s=24,
        round_period_s=8,  # with 6 s, the first variant has ten steps, and its error varies by half
        coordinator_count=1,
        traffic={"label_fraction": 0.5, "label_delay_s": 0.2, "rate_per_s": 40},
    )
    directories = [tmp_path / "simulated", tmp_path / "real"]
    # A box whose labels show no error sends zeros, which would leave its variant two contributors.
    options = ("--policy", "dpp,variants.shares_small_steps=true")
    invoke_command("simulate", path, *options, "--output-dir", directories[0], "--workers", 1)
    simulated, real = summarize_run(directories[0]), run_scenario(path, directories[1], *options)
    assert real.offered == simulated.offered
    # Without learning, 20% of the requests would be answered wrongly.
    assert 0.04 < simulated.wrong / simulated.offered < 0.1 < simulated.refused / simulated.offered
    assert real.wrong == pytest.approx(simulated.wrong, abs=0.013 * real.offered)
    assert real.refused == pytest.approx(simulated.refused, abs=0.02 * real.offered)
    expected_times_s, actual_times_s = map(sum_device_times, directories)
    assert actual_times_s[0] == pytest.approx(expected_times_s[0], rel=0.03)
    assert actual_times_s[1] == pytest.approx(expected_times_s[1], rel=0.15)
    uploaded_bytes = simulated.bytes_per_box_per_round.up
    assert real.bytes_per_box_per_round.up == pytest.approx(uploaded_bytes, rel=0.2)

    rounds = [read_events(directory).get_first_manifests() for directory in directories]
    for number in (1, 2, 3):
        expected, actual = (observations[number].manifest for observations in rounds)
        assert list_variants(actual) == list_variants(expected)
        assert list(list_variants(actual).values()) == [1, 1, 1, 0, 0]
        assert actual.task_weights == pytest.approx(expected.task_weights, abs=0.08)
