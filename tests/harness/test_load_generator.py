"""Shard processes against a real inference server."""

import json
import os
import signal
import socket
import time
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import OperationError
from mirabel.harness.clock import RunClock
from mirabel.harness.data.pools import PoolKey, ScenePools
from mirabel.harness.history.events import ComputeSample, read_events
from mirabel.harness.history.requests import STATUS_NO_REPLY, list_request_files
from mirabel.harness.history.run import create_history
from mirabel.harness.load.generator import _resolve_endpoint, compute_tick_ns, start_shards
from mirabel.harness.load.messages import LabelEntry
from mirabel.harness.load.recorder import LiveCounters, Recorder
from mirabel.harness.load.schedule import Schedule
from mirabel.harness.load.shard import Shard
from mirabel.harness.results.summary import summarize_run
from mirabel.harness.runner.playback import create_workload, describe_run
from mirabel.harness.workers import Workers
from tests.support.scenarios import create_scenario
from tests.support.serving import SPEC, create_images, run_server_process
from tests.support.waiting import wait_until

ROW_COUNT = 200
POOLS = ScenePools(
    SPEC,
    create_images(ROW_COUNT),
    np.indices((ROW_COUNT, 3))[0] % 3,
    {PoolKey(task, None, flag): range(ROW_COUNT) for task in range(3) for flag in (False, True)},
)


def play_traffic(directory, server, stall_s=0.0):
    traffic = {"rate_per_s": 100, "label_fraction": 0.5, "label_delay_s": 0.2}
    scenario = create_scenario(duration_s=2, box_count=3, traffic=traffic, deadline_ms=500)
    workload = create_workload(scenario, POOLS, directory, RunClock())
    create_history(directory, describe_run(workload, "dpp", 2))
    with Workers() as shards:
        start_shards(
            shards, workload, dict.fromkeys(range(3), f"http://127.0.0.1:{server.port}"), 2
        )
        workload.clock.start(0.02)
        if stall_s:
            os.kill(shards.list_pids()[0], signal.SIGSTOP)
            time.sleep(stall_s)
            os.kill(shards.list_pids()[0], signal.SIGCONT)
        wait_until(lambda: not shards.count_running())
    return workload


@pytest.mark.parametrize(
    ("shard_count", "core_count", "expected_ms"), [(1, 32, 1.5), (8, 32, 2.5), (8, 2, 5)]
)
def test_tick_grows_with_the_shards_per_core_within_limits(shard_count, core_count, expected_ms):
    assert compute_tick_ns(shard_count, core_count) == expected_ms * 1e6


def test_schedule_yields_every_arrival_once_in_order(tmp_path):
    workload = create_workload(create_scenario(duration_s=25), POOLS, tmp_path, RunClock())
    schedule = Schedule(workload.traffic, [1, 4], 25)
    actual = []
    for second in range(26):
        schedule.generate_ahead(second * 10**9)
        while (arrivals := schedule.get_arrivals()) and arrivals[0][0] <= second * 10**9:
            actual.append(arrivals.popleft())
        expected = [workload.traffic.generate_arrivals(index, 0, second) for index in (1, 4)]
        times_s = np.sort(np.concatenate([item.time_s for item in expected]))
        assert [arrival[0] / 1e9 for arrival in actual] == pytest.approx(times_s)
    assert schedule.scheduled_count == len(actual)


def test_records_match_the_models_predictions_and_labels_arrive(tmp_path):
    with run_server_process(tmp_path, version=4) as server:
        workload = play_traffic(tmp_path, server)
        metrics = server.read_metrics()
    blocks = [block for file in list_request_files(tmp_path) for block in file.read_blocks()]
    records = np.sort(np.concatenate(blocks), order="scheduled_us")
    assert set(records[["status", "version"]].tolist()) == {(200, 4)}
    predictions = np.array(
        [server.predict_probabilities(4, POOLS.inputs, task).argmax(1) for task in range(3)]
    )
    label_times_s = []
    for box_index in range(3):
        arrivals = workload.traffic.generate_arrivals(box_index, 0, 2)
        expected = predictions[arrivals.task_indices, arrivals.rows] == arrivals.labels
        assert records["correct"][records["box_index"] == box_index].tolist() == expected.tolist()
        label_times_s += arrivals.time_s[arrivals.sent_labels >= 0].tolist()
    assert 0 < metrics["labels_total", "accepted"] <= sum(np.array(label_times_s) < 1.8)
    assert metrics["labels_total", "unknown"] == 0
    assert workload.counters.outcome_counts.sum() == len(records)
    assert read_events(tmp_path).get_events(ComputeSample)[-1].serving_s > 0


def test_generator_that_is_far_behind_ends_the_run(tmp_path):
    workload = create_workload(create_scenario(box_count=1), POOLS, tmp_path, RunClock())
    create_history(tmp_path, describe_run(workload, "dpp", 1))
    with PortReservation() as ports, Workers() as shards:
        start_shards(shards, workload, {0: f"http://127.0.0.1:{ports.reserve_port()}"}, 1)
        workload.clock.start(-300)
        with pytest.raises(OperationError, match="behind its schedule"):
            wait_until(lambda: not shards.count_running())


def test_stalled_generator_sends_everything_and_fails_the_run(tmp_path):
    with run_server_process(tmp_path) as server:
        play_traffic(tmp_path, server, stall_s=0.8)
    summary = summarize_run(tmp_path)
    rules = {violation.rule for violation in summary.violations}
    assert "generator_fell_behind" in rules
    assert "incomplete_history" not in rules
    assert summary.late > 0


@pytest.mark.parametrize(
    ("replies", "expected_count"),
    [
        ([(400, b"")], 1),
        ([(504, b""), (200, b'{"accepted":0,"dropped":1}'), (200, b'{"accepted":1}')], 3),
        ([(STATUS_NO_REPLY, b""), (503, b""), (200, b'{"accepted":0,"unknown":1}')], 3),
        ([(504, b"")] * 10, 5),
    ],
)
def test_unconfirmed_labels_are_posted_again(tmp_path, monkeypatch, replies, expected_count):
    messages = []

    def send_request(endpoint, message, handler, context, now_ns):
        handler(context, *replies[len(messages)], now_ns)
        messages.append(message)

    client = Mock(send_request=send_request)
    monkeypatch.setattr("mirabel.harness.load.shard.HttpClient", lambda: client)
    monkeypatch.setattr("mirabel.harness.load.shard.lock_mapped_memory", Mock())
    workload = create_workload(create_scenario(box_count=1), POOLS, tmp_path, RunClock())
    create_history(tmp_path, describe_run(workload, "dpp", 1))
    shard = Shard(workload, "load", {0: Mock()}, 0)
    shard._queue_label(time.monotonic_ns(), 0, LabelEntry("task", 2, "token"))
    for second in range(100):
        shard._send_due_labels(time.monotonic_ns() + second * 10**9)
    shard._recorder.close(0)
    assert messages == [messages[0]] * expected_count


def test_each_task_of_a_request_is_scored_and_labelled_by_token_or_by_id():
    writer = Mock()
    recorder = Recorder(writer, LiveCounters(2, 3), SPEC.tasks, 150)

    def add_reply(request_id, route, answers, status=200, **fields):
        """The true label is 1, and the sent label is 2 except for the second task."""
        tasks = range(3) if route == 3 else [route]
        entries = [[1, 5_000_000, task, 0, 1, -1 if task == 1 else 2, route] for task in tasks]
        outputs = [{"data": [answer]} for answer in answers]
        body = {"id": str(request_id), "model_version": "4", "outputs": outputs} | fields
        request = (np.array(entries).tobytes(), request_id, 7_000_000)
        recorder.add_reply(request, status, json.dumps(body).encode(), 9_000_000)

    add_reply(10, 3, [1, 0, 1], parameters={"label_token": "token"})
    add_reply(11, 0, [1], 503, error="refused: overload")
    add_reply(12, 2, [0])
    add_reply(13, 3, [1, 1])
    labels = recorder.record_replies(1_000_000)
    (requests,) = writer.append_requests.call_args.args
    assert requests[["status", "version", "task_index", "correct"]].tolist() == [
        *[(200, 4, task, task != 1) for task in range(3)],
        (503, 0, 0, False),
        (200, 4, 2, False),
        *[(502, 0, task, False) for task in range(3)],
    ]
    times = requests[["scheduled_us", "send_lag_us", "latency_us", "box_index"]].tolist()
    assert set(times) == {(5000, 1000, 3001, 1)}
    first, _, last = SPEC.tasks
    assert [entry for _, _, entry in labels] == [
        LabelEntry(first.name, first.decode_label(2), "token"),
        LabelEntry(last.name, last.decode_label(2), "token"),
        LabelEntry(last.name, last.decode_label(2), id="12"),
    ]


@pytest.mark.parametrize("hosts", [("127.0.0.2", "127.0.0.1"), ("127.0.0.1", "127.0.0.2")])
def test_name_with_several_addresses_resolves_to_the_one_that_listens(monkeypatch, hosts):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        entries = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (h, address[1])) for h in hosts]
        monkeypatch.setattr(socket, "getaddrinfo", Mock(return_value=entries))
        assert _resolve_endpoint(f"http://localhost:{address[1]}").address == address
