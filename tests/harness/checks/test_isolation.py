import numpy as np
import pytest

from mirabel.harness.history.events import ComputeSample

TIMES_S = np.arange(0, 60, 0.01)
INSIDE = (TIMES_S >= 20) & (TIMES_S < 40)
LATENCIES_MS = np.random.default_rng(1).uniform(10, 60, len(TIMES_S))


def add_trainer_state(history, state):
    """Put the trainer of box 0 in `state` from 20 s to 40 s."""
    if state == "faulted":
        history.add_injection("pause", 20, 40, target="trainer")
    else:
        history.events += [
            ComputeSample(time_s=time_s, box_index=0, serving_s=0, training_s=training_s)
            for time_s, training_s in ((0, 0), (20, 0), (40, 8), (60, 8))
        ]


def get_finding(history):
    return next(item for item in history.summarize_run().findings if item.promise == "P5")


@pytest.mark.parametrize("state", ["busy", "faulted"])
def test_service_that_is_independent_of_the_trainer_passes(history, state):
    add_trainer_state(history, state)
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS)
    finding = get_finding(history)
    assert finding.exercised
    assert finding.violations == []


@pytest.mark.parametrize("state", ["busy", "faulted"])
def test_latency_shift_within_the_deadline_is_caught(history, state):
    add_trainer_state(history, state)
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 12 * INSIDE)
    assert history.count_violations() == {f"latency_changed_with_trainer_{state}": 1}
    comparison = history.summarize_run().trainer_comparisons[state]
    assert comparison.latency_shift_ms == pytest.approx(12, abs=1.5)


@pytest.mark.parametrize("state", ["busy", "faulted"])
@pytest.mark.parametrize("status", [503, 504, 0])
def test_refusals_and_misses_that_coincide_with_the_trainer_are_caught(history, state, status):
    add_trainer_state(history, state)
    affected = INSIDE & (np.arange(len(TIMES_S)) % 25 == 0)
    history.add_requests(TIMES_S, status=np.where(affected, status, 200))
    assert history.count_violations("P5") == {f"unserved_changed_with_trainer_{state}": 1}


def test_service_that_improves_when_the_trainer_stops_is_caught(history):
    add_trainer_state(history, "faulted")
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 12 * ~INSIDE)
    assert history.count_violations() == {"latency_changed_with_trainer_faulted": 1}


def test_host_that_slows_training_and_serving_together_is_inconclusive(history):
    add_trainer_state(history, "busy")
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 12 * ~INSIDE)
    finding = get_finding(history)
    assert not finding.exercised
    assert finding.violations == []


@pytest.mark.parametrize(("serving_share", "violation_count"), [(0.85, 1), (0.98, 0)])
def test_idle_trainer_is_a_reference_only_if_serving_left_it_compute(
    history, serving_share, violation_count
):
    history.events += [
        ComputeSample(time_s=time_s, box_index=0, serving_s=serving_s, training_s=training_s)
        for time_s, serving_s, training_s in (
            (0, 0, 0),
            (20, 20 * serving_share, 0),
            (40, 20 * serving_share + 16, 4),
            (60, 40 * serving_share + 16, 4),
        )
    ]
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 12 * INSIDE)
    finding = get_finding(history)
    assert len(finding.violations) == violation_count
    assert finding.exercised == bool(violation_count)


@pytest.mark.parametrize(
    ("idle_serving_share", "expected"),
    [(0.92, {"latency_changed_with_trainer_busy_near_capacity": 1}), (0.99, {})],
)
def test_nearly_full_device_is_compared_at_equal_serving_shares(
    history, idle_serving_share, expected
):
    serving_s = 20 * np.cumsum([0, idle_serving_share, 0.92, idle_serving_share])
    history.events += [
        ComputeSample(
            time_s=20 * index, box_index=0, serving_s=float(serving_s[index]), training_s=training_s
        )
        for index, training_s in enumerate((0, 0, 1.5, 1.5))
    ]
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 30 * INSIDE)
    assert history.count_violations("P5") == expected


def test_one_of_several_changes_of_batching_mode_is_not_attributed_to_a_fault(history):
    add_trainer_state(history, "faulted")
    lazy = (TIMES_S < 8) | ((TIMES_S >= 18) & (TIMES_S < 37)) | (TIMES_S >= 54)
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 35 * lazy)
    assert get_finding(history).violations == []


@pytest.mark.parametrize("seed", range(5))
def test_wait_that_noise_could_hide_never_passes(history, seed):
    add_trainer_state(history, "faulted")
    mode_changes = np.random.default_rng(seed).random(60) < 0.15
    lazy = (np.cumsum(mode_changes) % 2)[TIMES_S.astype(int)]
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 35 * lazy + 25 * INSIDE)
    finding = get_finding(history)
    assert finding.violations or not finding.exercised


def test_surge_that_coincides_with_training_is_not_attributed_to_it(history):
    add_trainer_state(history, "busy")
    surging = (TIMES_S >= 25) & (TIMES_S < 45)
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 80 * surging)
    history.add_requests(TIMES_S[surging], latency_ms=LATENCIES_MS[surging] + 80)
    finding = get_finding(history)
    assert finding.exercised
    assert finding.violations == []


def test_throttle_that_coincides_with_a_trainer_fault_is_not_attributed_to_it(history):
    add_trainer_state(history, "faulted")
    history.add_injection("throttle", 20, 25)
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS + 80 * (INSIDE & (TIMES_S < 25)))
    assert get_finding(history).violations == []


def test_run_with_nothing_to_compare_is_reported_as_untested(history):
    history.add_requests(TIMES_S)
    assert not get_finding(history).exercised


@pytest.mark.parametrize(
    ("outage_end_s", "refusal_start_s", "violation_count"),
    [(16, 0, 0), (None, 0, 1), (3, 0, 1), (16, 13, 1)],
    ids=["booted_in_outage", "no_outage", "outage_has_ended", "had_its_model"],
)
def test_box_that_waits_for_a_coordinator_after_its_boot_is_not_compared(
    history, outage_end_s, refusal_start_s, violation_count
):
    history.add_injection("crash", 1, 3, target="box")
    if outage_end_s:
        history.add_injection("crash", 2, outage_end_s, target="coordinator")
    history.add_injection("pause", 13, 18, target="trainer")
    is_refused = (refusal_start_s <= TIMES_S) & (TIMES_S < 18)
    history.add_requests(TIMES_S, status=np.where(is_refused, 503, 200))
    assert len(get_finding(history).violations) == violation_count


def test_coordinator_fault_that_blocks_no_boot_omits_no_box(history):
    history.add_injection("crash", 1, 3, target="box")
    history.add_injection("disk_full", 2, 16, target="coordinator")
    history.add_injection("pause", 13, 18, target="trainer")
    history.add_requests(TIMES_S, status=np.where(TIMES_S < 18, 503, 200))
    assert len(get_finding(history).violations) == 1


@pytest.mark.parametrize("status", [504, 0])
@pytest.mark.parametrize("is_exempt", [False, True])
def test_a_miss_with_no_known_cause_leaves_the_promise_untested(history, status, is_exempt):
    """A trainer can block the servers of other boxes, which no comparison within one box shows."""
    add_trainer_state(history, "faulted")
    history.add_requests(TIMES_S, latency_ms=LATENCIES_MS)
    history.add_requests(30, box_index=1, status=status)
    if is_exempt:
        history.add_injection("pause", 29, 31, (1,))
    assert get_finding(history).exercised == is_exempt
