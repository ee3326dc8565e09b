"""The simulator and a real cluster must give the same results for the same scenario."""

import contextlib

import numpy as np
import pytest

from mirabel.harness.history.events import ComputeSample, read_events
from mirabel.harness.results.summary import summarize_run
from tests.support.commands import invoke_command
from tests.support.host_timing import run_scenario_with_stalls

DRIFTED = {"boxes": [0, 0.5], "task": "hot", "duration_s": 24}
OVERLOADED = {"boxes": [0.8, 1], "task": "cold", "duration_s": 24}
END_S = 15  # of the comparison of device times
# A server reacts to a delay of 14 ms, half of which may be spent in the run queue. The watcher
# misses up to 2 ms of the other half.
STALL_MIN_S = 0.005
REACTION_S = 1.45  # a server remembers a stall for 1.25 s, and reviews that every 0.2 s
REACTION_RATIO_MIN = 1.15  # of the real to the simulated serving time in those seconds


def list_variants(manifest):
    """The overloaded box is left out: whether it completes a step is a matter of milliseconds."""
    return {item.box_id: item.variant for item in manifest.updates if item.box_id != "box-0005"}


def read_device_times(directory):
    """Return each drifted box's sample times, and its seconds of serving and of training."""
    samples = read_events(directory).get_events(ComputeSample)
    return [
        np.array([(s.time_s, s.serving_s, s.training_s) for s in samples if s.box_index == index]).T
        for index in range(3)
    ]


def sum_device_times(boxes):
    """Return the seconds of serving and of training until `END_S`."""
    return sum(np.array([np.interp(END_S, box[0], column) for column in box[1:]]) for box in boxes)


def compare_serving_times(simulated_boxes, real_boxes, stalls):
    """Return the simulated and real seconds of serving, without the boxes' reactions to `stalls`.

    The scenario has no stall. After one, a real box does not wait to fill its batches, and so takes
    twice the time. Such an interval is omitted from both sums, if a measured stall precedes it.
    """
    totals_s = np.array([sum_device_times(boxes)[0] for boxes in (simulated_boxes, real_boxes)])
    for simulated, real in zip(simulated_boxes, real_boxes, strict=True):
        edges_s = np.append(real[0][real[0] < END_S], END_S)
        times_s = np.diff([np.interp(edges_s, box[0], box[1]) for box in (simulated, real)])
        is_omitted = np.zeros(len(edges_s) - 1, bool)
        for start_s, end_s in stalls:
            is_affected = (edges_s[1:] > start_s) & (edges_s[:-1] < end_s + REACTION_S)
            expected_s, actual_s = times_s[:, is_affected].sum(axis=1)
            if end_s - start_s >= STALL_MIN_S and actual_s > REACTION_RATIO_MIN * expected_s:
                is_omitted |= is_affected
        totals_s -= times_s[:, is_omitted].sum(axis=1)
    return totals_s


def check_serving_times(simulated_boxes, real_boxes, stalls):
    expected_s, actual_s = compare_serving_times(simulated_boxes, real_boxes, stalls)
    assert expected_s > sum_device_times(simulated_boxes)[0] / 3, f"too many stalls: {stalls}"
    assert actual_s == pytest.approx(expected_s, rel=0.03), stalls


@pytest.mark.parametrize(
    ("factor", "slow_seconds", "stalls", "is_accepted"),
    [
        (1.0, [5], [(5.0, 5.03)], True),
        (1.0, [5], [], False),
        (1.0, [5], [(5.0, 5.004)], False),
        (1.0, [5], [(9.0, 9.03)], False),
        (1.035, [5], [(5.0, 5.03)], False),
        (0.965, [5], [(5.0, 5.03)], False),
        (1.035, [], [(second, second + 0.03) for second in range(15)], False),
        (1.0, range(15), [(second, second + 0.03) for second in range(15)], False),
    ],
)
def test_only_the_reaction_to_a_measured_stall_is_omitted(
    factor, slow_seconds, stalls, is_accepted
):
    times_s = np.arange(24.0)
    is_slow = np.isin(times_s - 1, slow_seconds)
    simulated = np.array([times_s, 0.45 * times_s, times_s])
    real = np.array([times_s, 0.45 * (factor * times_s + is_slow.cumsum()), times_s])
    with contextlib.nullcontext() if is_accepted else pytest.raises(AssertionError):
        check_serving_times([simulated], [real], stalls)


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
    simulated = summarize_run(directories[0])
    real, stalls = run_scenario_with_stalls(path, directories[1], *options)
    assert real.offered == simulated.offered
    # Without learning, 20% of the requests would be answered wrongly.
    assert 0.04 < simulated.wrong / simulated.offered < 0.1 < simulated.refused / simulated.offered
    assert real.wrong == pytest.approx(simulated.wrong, abs=0.013 * real.offered)
    assert real.refused == pytest.approx(simulated.refused, abs=0.02 * real.offered)
    simulated_boxes, real_boxes = map(read_device_times, directories)
    check_serving_times(simulated_boxes, real_boxes, stalls)
    expected_times_s, actual_times_s = map(sum_device_times, (simulated_boxes, real_boxes))
    assert actual_times_s[1] == pytest.approx(expected_times_s[1], rel=0.15)
    uploaded_bytes = simulated.bytes_per_box_per_round.up
    assert real.bytes_per_box_per_round.up == pytest.approx(uploaded_bytes, rel=0.2)

    rounds = [read_events(directory).get_first_manifests() for directory in directories]
    for number in (1, 2, 3):
        expected, actual = (observations[number].manifest for observations in rounds)
        assert list_variants(actual) == list_variants(expected)
        assert list(list_variants(actual).values()) == [1, 1, 1, 0, 0]
        assert actual.task_weights == pytest.approx(expected.task_weights, abs=0.08)
