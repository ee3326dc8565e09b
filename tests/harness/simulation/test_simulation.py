import csv
import json
import math
import os

import numpy as np
import pytest

from mirabel.common.errors import InputError, OperationError
from mirabel.harness.comparison.experiments import parse_policy, read_results
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.history.events import ComputeSample, read_events
from mirabel.harness.results.summary import summarize_run
from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.faults import SimulatedLink
from mirabel.harness.simulation.processes import run_in_processes
from mirabel.harness.simulation.simulation import simulate_scenario
from tests.support.commands import invoke_command

SURGE = {"kind": "surge", "boxes": [0, 0.25], "task": "hot", "rate_per_s": 250}
DRIFT = {"kind": "drift", "boxes": [0, 0.25], "task": "hot", "name": "crowd"}
FIRST_BOX = {"boxes": [0, 0.125]}


def simulate(path, policy="dpp", output_directory=None, worker_count=2):
    scenario = load_scenario(path)
    return simulate_scenario(scenario, parse_policy(policy), output_directory, worker_count)


def list_rounds_of_box(directory, box_id="box-0000"):
    manifests = [event.manifest for event in read_events(directory).get_first_manifests().values()]
    return [item.round for item in manifests if box_id in [u.box_id for u in item.updates]]


def test_results_do_not_depend_on_the_worker_count_or_the_cache(
    write_scenario, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    path = write_scenario(SURGE, DRIFT, box_count=12, duration_s=25)
    for name, worker_count, seed in (("a", 1, 1), ("b", 3, 1), ("c", 3, 2)):
        options = ("--output-dir", tmp_path / name, "--workers", worker_count, "--seed", seed)
        assert "PASSED" in invoke_command("simulate", path, *options)
    for name in ("timeline.csv", "rounds.jsonl", "task_weights.csv", "summary.json"):
        first, second, other_seed = ((tmp_path / run / name).read_bytes() for run in "abc")
        assert first == second != other_seed
    assert json.loads((tmp_path / "a/summary.json").read_text())["rounds_committed"] == 2


def test_metrics_agree_with_the_history_and_training_uses_only_leftover(write_scenario, tmp_path):
    metrics = simulate(write_scenario(SURGE, DRIFT), output_directory=tmp_path)
    summary = summarize_run(tmp_path)
    assert metrics.bad_answer_rate == pytest.approx(summary.bad_answer_rate)
    surging = summary.groups["surging"]["hot"]
    assert metrics.groups["hot"].bad_answer_rate == pytest.approx(surging.bad_answer_rate)
    samples = read_events(tmp_path).get_events(ComputeSample)
    utilizations = [(s.serving_s + s.training_s) / s.time_s for s in samples if s.time_s > 20]
    assert 0.9 < max(utilizations) < 1.01


def test_compare_ranks_policies_on_the_same_requests(write_scenario, tmp_path):
    policies = ("dpp", "frozen", "oracle", "static,serving.serving_share=0.5")
    options = [part for policy in policies for part in ("--policy", policy)]
    path = write_scenario(SURGE, DRIFT, duration_s=20)
    invoke_command("compare", path, "--output-dir", tmp_path, "--seed", 1, *options)
    with (tmp_path / "comparison.csv").open() as file:
        dpp, frozen, oracle, static = csv.DictReader(file)
    assert (oracle["excess"], dpp["excess ratio"]) == ("0.0", "1.00")
    assert float(oracle["hot %"]) < float(frozen["hot %"]) > float(dpp["hot %"])
    assert dpp["refused %"] == frozen["refused %"] == oracle["refused %"]
    assert float(static["refused %"]) > 20
    assert (tmp_path / "comparison.png").read_bytes().startswith(b"\x89PNG")
    assert {result.policy for result in read_results(tmp_path)} == set(policies)


@pytest.mark.parametrize(
    ("event", "expected_rounds"),
    [
        ({"kind": "offline"}, [1, 4]),
        ({"kind": "slow_link", "uplink_mbit_s": 0.00001}, [1, 3, 4]),
        ({"kind": "bad_update", "mode": "nan"}, [1, 4]),
        ({"kind": "bad_update", "mode": "duplicate"}, [1, 2, 3, 4]),
        ({"kind": "pause", "target": "trainer"}, [1, 4]),
        ({"kind": "crash", "target": "box", "disk": "empty"}, [1, 4]),
        ({"kind": "pause", "target": "box"}, [1, 4]),
    ],
)
def test_a_fault_costs_only_its_box_its_rounds(write_scenario, tmp_path, event, expected_rounds):
    duration_s = 12 if event["kind"] == "slow_link" else 19
    path = write_scenario(event | FIRST_BOX | {"start_s": 12, "duration_s": duration_s})
    simulate(path, "lazy-fedavg", tmp_path)
    summary = summarize_run(tmp_path)
    assert summary.violations == []
    assert list_rounds_of_box(tmp_path) == expected_rounds
    assert list_rounds_of_box(tmp_path, "box-0001") == [1, 2, 3, 4]
    assert (summary.unreachable + summary.late > 0) == (event.get("target") == "box")


def test_a_throttle_causes_refusals_and_a_flood_sends_whole_models(write_scenario):
    normal = simulate(write_scenario(SURGE), "lazy-fedavg")
    throttle = {"kind": "throttle", "start_s": 20, "factor": 0.5} | FIRST_BOX
    disturbed = simulate(write_scenario(SURGE, throttle, {"kind": "upload_flood"}), "lazy-fedavg")
    assert disturbed.box_refusal_rates[0] > 0.15 > 0.01 > normal.box_refusal_rates[0]
    assert disturbed.box_refusal_rates[1:] == normal.box_refusal_rates[1:]
    assert disturbed.bytes_per_box_per_round > normal.bytes_per_box_per_round + 8000


def test_stale_reports_delay_the_weights_by_their_age(write_scenario):
    onset = [SURGE | {"start_s": 15}, DRIFT | {"start_s": 15}]
    times_s = [
        next(time_s for time_s, weight, _ in metrics.task_weights if time_s > 15 and weight > 0.7)
        for events in (onset, [*onset, {"kind": "report_delay", "delay_s": 10}])
        for metrics in [simulate(write_scenario(*events), "frozen")]
    ]
    assert times_s[1] - times_s[0] == pytest.approx(10, abs=1)


def test_a_leader_crash_delays_the_commit_and_losing_the_majority_is_refused(
    write_scenario, tmp_path
):
    crash = {"kind": "crash", "target": "coordinator:leader", "start_s": 19.9, "duration_s": 5}
    simulate(write_scenario(crash), output_directory=tmp_path)
    assert [item.commit_delay_s > 0.9 for item in summarize_run(tmp_path).rounds] == [0, 1, 0, 0]
    with pytest.raises(InputError, match=r"start_s = 21 leaves no majority"):
        simulate(write_scenario(crash, crash | {"start_s": 21}))


def test_a_scenario_above_the_size_limit_is_refused(write_scenario):
    with pytest.raises(InputError, match="requests for one box"):
        simulate(write_scenario(SURGE | {"rate_per_s": 100_000}, duration_s=1000))


def test_a_fleet_without_traffic_skips_its_rounds(write_scenario):
    metrics = simulate(write_scenario(traffic={"rate_per_s": 0}, box_count=1))
    assert [item.status for item in metrics.rounds] == ["skipped"] * 4


def test_a_transfer_follows_the_links_rate_through_its_changes(write_scenario):
    slow = {"kind": "slow_link", "uplink_mbit_s": 8, "duration_s": 20}
    scenario = load_scenario(
        write_scenario(slow, {"kind": "offline", "start_s": 5, "duration_s": 3})
    )
    link = SimulatedLink(BoxConditions(scenario, 0), np.random.default_rng(0))
    assert link.transfer_bytes("up", 2_000_000, 4, 40) == (9, 2_000_000)
    assert link.transfer_bytes("up", 2_000_000, 4, 7) == (math.inf, 1_000_000)
    assert link.transfer_bytes("up", 9_000_000, 19, 40) == (20, 9_000_000)
    assert link.transfer_bytes("down", 2_000_000, 6, 40) == (8, 2_000_000)


@pytest.mark.parametrize(
    ("text", "message"),
    [("dp", "expected one of"), ("dpp,x", "expected KEY=VALUE"), ("dpp,serving.x=1", "`x`")],
)
def test_an_invalid_policy_names_the_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_policy(text)


def test_a_workers_failure_reaches_the_parent():
    with pytest.raises(InputError, match="expected one of"):
        list(run_in_processes([lambda: parse_policy("dp")], int, 1))
    with pytest.raises(OperationError, match="process exited"):
        list(run_in_processes([lambda: os._exit(9)], int, 1))


def test_early_commits_add_rounds_only_after_an_onset(write_scenario, tmp_path):
    policy = "dpp,early_commits.enabled=true"
    assert len(simulate(write_scenario(), policy).rounds) == 4
    path = write_scenario(*(event | {"start_s": 12, "boxes": [0, 0.5]} for event in (SURGE, DRIFT)))
    metrics = simulate(path, policy, tmp_path)
    summary = summarize_run(tmp_path)
    assert summary.violations == []
    # The rounds after the onset grow towards the usual period.
    assert summary.rounds_committed == 6
    assert 12 < summary.rounds[1].time_s < 18
    durations_s = np.diff([item.time_s for item in summary.rounds[1:]])
    assert durations_s == pytest.approx([2.5, 4, 6.5, 10], abs=1)
    assert len(metrics.groups["hot"].round_rates) == 4
    assert metrics.bad_answer_rate == pytest.approx(summary.bad_answer_rate)


def test_adaptation_lowers_the_error_before_the_first_commit(write_scenario):
    tilt = DRIFT | {"name": "tilt_left"}
    path = write_scenario(SURGE | {"rate_per_s": 100}, tilt, box_count=4, duration_s=10)
    plain, adapted = (
        simulate(path, f"dpp,adaptation.enabled={value}").error_rates["drifted"][0]
        for value in ("false", "true")
    )
    assert adapted < 0.75 * plain


def test_the_oracle_keeps_the_promises(write_scenario, tmp_path):
    path = write_scenario(DRIFT, duration_s=20, box_count=2)
    policy = "oracle,central.step_count=5"
    assert "PASSED" in invoke_command(
        "simulate", path, "--policy", policy, "--output-dir", tmp_path
    )
    assert json.loads((tmp_path / "summary.json").read_text())["rounds_committed"] == 2


def test_the_oracle_answers_a_drift_with_its_own_model(write_scenario):
    # The drift changes no input, and all other boxes teach the shared model wrong labels.
    drift = DRIFT | {"name": "tilt_left", "severity": 0}
    mislabelling = {"kind": "bad_update", "mode": "mislabel", "boxes": [0.25, 1]}
    traffic = {"rate_per_s": 100, "label_fraction": 1, "box_rate_sigma": 0, "class_skew_alpha": 1e6}
    path = write_scenario(drift, mislabelling, duration_s=20, traffic=traffic)
    assert simulate(path, "oracle,central.step_count=1500").error_rates["drifted"][1] < 0.3


def test_a_request_to_all_tasks_costs_one_pass_and_scores_each_task(write_scenario, tmp_path):
    traffic = {"task_mix": {"_all": 1}, "label_fraction": 0.3, "label_delay_s": 0.5}
    events = [event | {"task": "_all"} for event in (SURGE, DRIFT)]
    path = write_scenario(*events, traffic=traffic, box_count=4)
    assert "PASSED" in invoke_command("simulate", path, "--output-dir", tmp_path)
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["surges"][0]["answered_per_box_per_s"] == pytest.approx(250, rel=0.05)
    assert [drift["task"] for drift in summary["drifts"]] == ["hot", "cold"]
