import json
import socket
import subprocess
import sys
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.harness.history.events import ResourceSample, TaskWeightSample, Transfer
from mirabel.harness.results.writer import write_results
from mirabel.harness.runner import recovery
from mirabel.harness.runner.observer import ReplicaObserver
from mirabel.wire.manifest import CountedUpdate
from tests.support.histories import HistoryBuilder, create_digest, create_manifest


@pytest.fixture
def history(tmp_path):
    return HistoryBuilder(tmp_path)


def run_check(*arguments):
    command = [sys.executable, "-m", "mirabel", "check", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_files_have_the_documented_columns_and_keys(history, tmp_path):
    history.add_injection("crash", 2, 3)
    history.add_requests([1.2, 1.9], version=[1, 2], correct=[True, False], latency_ms=[20, 40])
    history.add_requests([2.1, 2.2, 2.3, 2.4], status=[503, 504, 0, 1], task_index=1, version=0)
    history.add_rounds(create_manifest(1), create_manifest(2))
    history.events += [
        TaskWeightSample(time_s=57.5, weights=(0.5, 0.5)),
        TaskWeightSample(time_s=59.5, weights=(0.75, 0.25)),
        Transfer(time_s=-1, box_index=0, down_bytes=999),
        Transfer(time_s=5, box_index=0, up_bytes=800, down_bytes=1600),
    ]
    history.write_history()
    write_results(tmp_path)

    assert (tmp_path / "timeline.csv").read_text().splitlines() == [
        "second,box_index,task,offered,correct,wrong,refused,late,lost,unreachable,"
        "min_version,max_version",
        "0,3,crowding,1,1,0,0,0,0,0,1,1",
        "1,0,crowding,2,1,1,0,0,0,0,1,2",
        "2,0,hazards,4,0,0,1,1,1,1,,",
    ]
    header, *rows = (tmp_path / "task_weights.csv").read_text().splitlines()
    assert header == "second,task,weight"
    assert rows[::2] == [
        "57,crowding,0.50000000",
        "58,crowding,0.50000000",
        "59,crowding,0.75000000",
    ]
    manifests = map(json.loads, (tmp_path / "rounds.jsonl").read_text().splitlines())
    assert [(item["round"], item["version"]) for item in manifests] == [(1, 2), (2, 3)]
    summary = json.loads((tmp_path / "summary.json").read_text())
    expected = {
        "offered": 7,
        "correct": 2,
        "wrong": 1,
        "refused": 1,
        "late": 1,
        "lost": 1,
        "unreachable": 1,
        "bad_answer_rate": 5 / 7,
        "latency_ms": pytest.approx({"p50": 10, "p99": 40, "p9999": 40, "max": 40}, rel=0.005),
        "misses_by_cause": {"crash": 2},
        "violations": [],
        "bytes_per_box_per_round": {"up": 100, "down": 200},
        "load_generator_lag_ms": 0.1,
        "rounds_committed": 2,
    }
    assert {key: summary[key] for key in expected} == expected


def test_surge_and_drift_are_broken_down_by_group_task_and_version(history):
    history.add_injection("surge", 10, 30, task="crowding")
    history.add_injection("drift", 10, 30, task="crowding")
    history.add_rounds(create_manifest(1))
    times_s, indices = np.arange(100, 300) / 10, np.arange(200)
    history.add_requests(times_s[:100], correct=indices[:100] % 2)
    history.add_requests(times_s[100:], correct=indices[:100] % 10, version=2)
    history.add_requests(times_s, task_index=1, status=np.where(indices % 4, 503, 200), version=0)
    history.add_requests(times_s[::2], box_index=1)
    history.add_requests(5, correct=False)  # before the drift
    summary = history.summarize_run()

    errors = summary.drifts[0].errors
    assert [(item.version, item.error_rate) for item in errors["surging"]] == [(1, 0.5), (2, 0.1)]
    assert [(item.version, item.error_rate) for item in errors["quiet"]] == [(1, 0.0)]
    (surge,) = summary.surges
    assert (surge.offered_per_box_per_s, surge.answered_per_box_per_s) == (20, 12.5)
    assert [rates.refusal_rate for rates in surge.tasks.values()] == [0, 0.75]
    assert summary.rounds[0].surging_weight_share == pytest.approx(0.6)
    assert summary.rounds[0].surging_request_share == pytest.approx(201 / 252)
    assert summary.groups["quiet"]["hazards"].error_rate is None


def test_surging_share_is_given_for_each_models_own_average(history, tmp_path):
    history.add_injection("surge", 0, 30, task="crowding")
    updates = (
        CountedUpdate("box-0000", create_digest(1), 1.0, variant=1),
        CountedUpdate("box-0001", create_digest(2), 1.0),
    )
    history.add_rounds(create_manifest(1, updates=updates))
    history.add_requests([5] * 10, box_index=[0] * 9 + [1])
    assert history.summarize_run().rounds[0].surging_weight_share == pytest.approx(0.9)
    write_results(tmp_path)
    assert "stable 0.0%, variant 1 100.0%" in (tmp_path / "report.html").read_text()


def test_violation_names_the_boxes_with_the_most_cases(history):
    history.add_requests([5] * 4, latency_ms=900, box_index=0)
    history.add_requests([46] * 210, latency_ms=900, box_index=2)
    (violation,) = (item for item in history.summarize_run().violations if item.rule == "late")
    assert "210 on box-0002, 4 on box-0000" in violation.extent


async def test_box_that_is_down_at_the_end_breaks_p1_and_not_p2(history, monkeypatch):
    monkeypatch.setattr(recovery, "_TIMEOUT_S", 0)
    observer = Mock(_writer=Mock(append_event=history.events.append))
    observer._clock.get_time_s.return_value = 70.0
    with socket.socket() as unused, ReplicaObserver.record_failure(observer):
        unused.bind(("127.0.0.1", 0))
        box = Mock(id="box-0001", url=f"http://127.0.0.1:{unused.getsockname()[1]}")
        await recovery.wait_for_boxes([box], "crowding", 2)
    (violation,) = history.summarize_run().violations
    assert (violation.promise, violation.rule) == ("P1", "not_recovered")
    assert violation.example.endswith("box-0001 does not answer: Connection refused")


def test_resource_trend_shows_a_leak(history):
    history.events += [
        ResourceSample(
            time_s=index, group="box", memory_bytes=5, descriptor_count=index, disk_bytes=0
        )
        for index in range(12)
    ]
    trends = history.summarize_run().resources["box"]
    assert (trends["descriptor_count"].second_quarter, trends["descriptor_count"].last_quarter) == (
        4,
        10,
    )
    assert trends["memory_bytes"].second_quarter == trends["memory_bytes"].last_quarter


def test_check_command_judges_the_history_and_not_the_summary(history, tmp_path):
    history.write_history()
    passed = run_check(tmp_path, "--write")
    assert passed.returncode == 0
    assert "PASSED" in passed.stdout

    history.add_requests(5, latency_ms=200)
    history.write_history()
    failed = run_check(tmp_path)
    assert failed.returncode == 1
    assert "P1 late x1; first: box-0000 at 5.000 s" in failed.stdout


def test_check_command_rejects_a_directory_without_a_history(tmp_path):
    result = run_check(tmp_path)
    assert result.returncode == 2
    assert result.stderr.count("\n") == 1
    assert "run.json" in result.stderr
