import ast
import json
import os
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import msgspec
import numpy as np
import pytest

from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.model import load_model
from mirabel.wire.manifest import Manifest
from tools.promise_check import model as checker_model
from tools.promise_check import recorder
from tools.promise_check.cluster import copy_extents
from tools.promise_check.evidence import Export, Result
from tools.promise_check.fleet_client import FleetClient
from tools.promise_check.history import (
    NO_REPLY,
    BoxDisk,
    Fault,
    History,
    Inference,
    ManifestView,
    Stall,
    StoredLabel,
    StoredUpdate,
    Traffic,
    UsedLabels,
)
from tools.promise_check.label_checks import check_label_use
from tools.promise_check.label_observer import LabelObserver
from tools.promise_check.model_checks import check_steps
from tools.promise_check.round_checks import add_default_fields
from tools.promise_check.serving_checks import (
    check_deadlines,
    check_statuses,
    matches_export,
    measure_stalls,
)
from tools.promise_check.stalls import parse_stalls, watch_servers
from tools.promise_check.throughput_checks import list_disturbances


def test_the_check_imports_nothing_from_the_product():
    for path in Path(checker_model.__file__).parent.glob("*.py"):
        if path.name == "convnet.py":  # a user's model, which needs `mirabel.TorchBackbone`
            continue
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                assert "mirabel" not in ast.unparse(node), path


def test_its_own_formats_and_forward_pass_agree_with_the_product(tmp_path):
    spec, data = read_dataset(checker_model.write_datasets(tmp_path)[1])
    model = load_model(spec)
    weights, images = model.initialize_weights(1), data.inputs[:4]
    for index, actual in enumerate(checker_model.compute_probabilities(weights, images).values()):
        expected = model.predict(weights, images, np.full(4, index)).probabilities
        np.testing.assert_allclose(actual, expected[:, : actual.shape[1]], rtol=1e-4)
    payload = checker_model.encode_marker_update(weights, "uploader-1", 7, 3, wrong_count=9)
    summary = inspect_update(model, payload)
    assert (summary.norm, summary.record.base_version) == (1, 3)


def test_an_answer_must_state_the_precision_of_its_model():
    export = Export("", "", True, np.zeros(1), {"task": np.array([[0.25, 0.75]])})
    answer = Inference("", "box", "task", [0], True, labels=[1], probabilities=[0.25, 0.75])
    assert not matches_export(answer, export)
    answer.precision = "int8"
    assert matches_export(answer, export)


@pytest.mark.parametrize(("statistics", "is_violation"), [(b"old", False), (b"new", True)])
def test_updates_without_statistics_do_not_hide_those_of_one_box(statistics, is_violation):
    box_ids, markers = ("box-0", *checker_model.UPLOADER_IDS[:2]), np.zeros(16)
    exports = {1: Export("1", "", False, markers.copy(), {}, statistics=b"old")}
    markers[[checker_model.get_marker_column(box_id, 1) for box_id in box_ids[1:]]] = 0.04
    exports[2] = Export("2", "", False, markers, {}, statistics=statistics)
    updates = [{"box_id": box_id, "variant": 0, "weight": 1 / 3} for box_id in box_ids]
    manifest = {"version": 2, "base_version": 1, "variants": [], "updates": updates}
    history = SimpleNamespace(
        get_manifests=lambda: {1: manifest}, downloads=[], box_disks=[], list_served_models=list
    )
    check_steps(history, exports, result := Result())
    assert [*result.violations] == ["privacy small_stable_step"] * is_violation


def test_overlapping_stalls_of_one_source_count_once():
    request = Inference("", "box", "task", [0], True, sent_s=10, received_s=20, status=200)
    stalls = [Stall("box:core", 17, 19, 1), *[Stall("box:core", 9, 13, 4)] * 8]
    stalls.append(Stall("client", 11, 14, 2))
    assert measure_stalls(request, stalls) == {"box:core": 4, "client": 2}


@pytest.mark.parametrize(("stalled_core", "is_excused"), [(1, False), (2, True), (3, False)])
def test_only_a_stall_of_the_servers_own_core_explains_a_late_reply(stalled_core, is_excused):
    lines = ["box:migration 0 0.01 1", "box:migration 9 9.01 2", "box:migration 11 11.01 3"]
    lines += ["other:migration 0 0.01 3", f"core 10 10.2 {stalled_core}"]
    request = Inference("", "box", "task", [0], True, sent_s=10, received_s=10.25, status=200)
    history, result = History(3, Traffic([request], [], parse_stalls(lines))), Result()
    check_deadlines(history, {}, result)
    assert (len(result.host_misses), len(result.violations)) == (is_excused, not is_excused)
    assert len(list_disturbances(history, "box", [request])) == is_excused


def judge_request(stall_lines=(), client_lag_s=0.0, timely_count=0, **fields):
    """Return the broken rules of a history with one request, which box 0 got at 10 s."""
    stalls = parse_stalls(["box:migration 0 0.01 0", *stall_lines])
    stalls += [Stall("client", 10, 10 + client_lag_s, client_lag_s)]
    request = Inference("", "box", "task", [0], True, **{"sent_s": 10, "status": 200} | fields)
    timely = Inference("", "box", "task", [0], True, sent_s=1, received_s=1.1, status=200)
    check_deadlines(
        History(3, Traffic([request, *[timely] * timely_count], [], stalls)), {}, result := Result()
    )
    return [*result.violations]


@pytest.mark.parametrize(
    ("source", "is_excused"),
    [
        ("migration_entry_wait_on_locked", True),
        ("run_queue", False),  # behind the box's own processes
        ("jbd2_log_wait_commit", False),  # an fsync
        ("rwsem_down_write_slowpath", False),  # a lock that a trainer holds
        ("0", False),
    ],
)
def test_a_wait_that_the_product_can_cause_explains_no_late_reply(source, is_excused):
    rules = judge_request([f"box:{source} 10 10.2 0.2"], received_s=10.25)
    assert rules == ([] if is_excused else ["P1 late"])
    history = History(3, Traffic([], [], parse_stalls([f"box:{source} 10 10.2 0.2"])))
    assert len(list_disturbances(history, "box", [])) == is_excused


@pytest.mark.parametrize(("status", "received_s"), [(504, 10.14), (200, 10.151)])
@pytest.mark.parametrize(("stall_s", "rules"), [(0.015, ["P1 late"]), (0.025, [])])
def test_a_stall_within_the_boxes_margin_explains_no_late_reply(status, received_s, stall_s, rules):
    lines = [f"core 10 {10 + stall_s} 0"]
    assert judge_request(lines, status=status, received_s=received_s) == rules


@pytest.mark.parametrize(("timely_count", "rules"), [(999, ["load client_lagged"]), (10_000, [])])
def test_the_clients_lag_may_hide_only_a_few_late_replies(timely_count, rules):
    assert judge_request((), 0.1, timely_count, received_s=10.2) == rules


@pytest.mark.parametrize(("connect_s", "rules"), [(0.1, []), (0.2, ["P1 slow_connection"])])
def test_a_connection_has_a_deadline_of_its_own(connect_s, rules):
    assert judge_request(received_s=10.1, connect_s=connect_s) == rules


def test_the_watcher_reports_the_core_of_a_server(tmp_path, monkeypatch, capsys):
    box = {"id": "box", "pids": [os.getpid()], "server_pid": threading.get_native_id()}
    (nodes_file := tmp_path / "cluster.json").write_text(json.dumps({"boxes": [box]}))
    monkeypatch.setattr("tools.promise_check.stalls.generate_intervals", lambda _: [(1, 2)])
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        watch_servers(nodes_file)
    finally:
        os.sched_setaffinity(0, cores)
    assert capsys.readouterr().out == f"box:migration 1 2 {max(cores)}\n"


def test_a_sparse_file_is_copied_exactly(tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    with source.open("wb") as file:
        for offset in (0, 3 << 20):
            file.seek(offset)
            file.write(os.urandom(300_000))
        file.truncate(8 << 20)
    copy_extents(source, target)
    assert target.read_bytes() == source.read_bytes()


@pytest.mark.parametrize(
    ("statuses", "violation_count"),
    [
        ((200, NO_REPLY, 503, 503, 200), 0),
        ((200, NO_REPLY, 503, 200, 503), 1),  # the booted box had a model
        ((200, 503, NO_REPLY, 503, 200), 1),  # so had the one that was stopping
        ((200, 503, 503, 200, 200), 2),  # no request shows that it stopped
    ],
)
def test_boot_is_dated_by_the_load_if_the_recorder_lags(statuses, violation_count):
    requests = [
        Inference("", "box", "task", [0], True, sent_s=2 * x, received_s=2 * x + 0.01, status=y)
        for x, y in enumerate(statuses, 1)
    ]
    for request in requests:
        request.error = "refused: no_model" * (request.status == 503)
    history = SimpleNamespace(
        traffic=SimpleNamespace(inferences=requests), faults=[Fault("box", "terminate", 3, 20)]
    )
    check_statuses(history, {}, result := Result())
    assert len(result.violations.get("P1 stopped_serving", ())) == violation_count


def test_manifest_of_0_4_0_equals_the_one_that_the_command_prints():
    stored = json.loads("""{
        "round": 1, "status": "committed", "reason": null, "version": 2, "base_version": 1,
        "model_digest": "m", "task_weights": {}, "commit_delay_s": 0.0, "decided_at": null,
        "updates": [{"box_id": "a", "digest": "d", "weight": 1.0, "variant": 0, "note": null}],
        "rejected": [{"box_id": "b", "reason": "r", "digest": null, "note": null}],
        "variants": [], "gate_accuracies": null, "previous_gate_accuracies": null,
        "absent": {}, "previously_absent": {}
    }""")
    printed = json.loads(msgspec.json.encode(msgspec.convert(stored, Manifest)))
    assert add_default_fields(stored) == printed
    printed["rejected"][0]["dropped_label_count"] = 1
    assert add_default_fields(stored) != add_default_fields(printed)


async def test_recorder_that_missed_several_rounds_still_reads_every_manifest(tmp_path):
    async def get_manifests(url):
        numbers = range(int(url.partition("after=")[2]) + 1, client.round)
        return [{"round": number, "version": number + 1, "variants": []} for number in numbers]

    cluster = MagicMock(history=History(1, Traffic()))
    cluster.list_node_ids = lambda role: ["coordinator-0"] * (role == "coordinator")
    client = FleetClient(cluster, None, tmp_path, 0)
    client._get_json = get_manifests
    for client.round in (3, 12):
        await client.poll_manifests(max(0, client.round - 4))
    assert list(cluster.history.get_manifests()) == list(range(1, 12))


@pytest.mark.parametrize("update_period", [0, 2])
@pytest.mark.parametrize("report_period", [5, 20, None])
async def test_drain_awaits_the_report_of_a_starved_box(monkeypatch, update_period, report_period):
    """It reports at its ninth review, and reviews every two periods while rounds are slow."""

    def run_period(_):
        if sleep.await_count == update_period + 1:
            used = (UsedLabels(0, []), UsedLabels(1, []))
            disk.updates.append(StoredUpdate(1, "uncounted", 1, False, *used))
        disk.dropped_count += sleep.await_count == report_period

    disk = BoxDisk("box-0000", [StoredLabel(1, 0, 0, 0, 1, 0)])  # its segment is gone
    history = History(1, Traffic(), box_disks=[disk])
    monkeypatch.setattr(recorder.asyncio, "sleep", sleep := AsyncMock(side_effect=run_period))
    await recorder.drain_labels(history, MagicMock())
    for _ in range(2):  # the fleet is frozen and stopped
        await sleep(0)
    check_label_use(history, {}, result := Result())
    assert ("labels lost" in result.violations) == (report_period is None)


@pytest.mark.parametrize("is_counted", [False, True])
@pytest.mark.parametrize(("dropped_count", "is_lost"), [(1, False), (0, True)])
def test_only_labels_that_0_4_0_evicted_need_no_report(
    tmp_path, is_counted, dropped_count, is_lost
):
    """The log has lost segment 1 before the upgrade, and segment 2 after it."""
    (tmp_path / "labels").mkdir()
    for name in ("box.log", "labels/000000000002", "labels/000000000003"):
        (tmp_path / name).touch()
    history = History(1, Traffic())
    observer = LabelObserver(history, "box-0000", tmp_path, tmp_path / "box.log")
    observer.record_upgrade()
    (tmp_path / "labels/000000000002").unlink()
    observer.read_files()
    disk, positions = observer.disk, [(number << 36) + 1 for number in (1, 2, 3)]
    disk.labels = [StoredLabel(position, 0, 0, 0, 1, 0) for position in positions]
    disk.updates = [StoredUpdate(1, "a", 1, False, UsedLabels(0, []), UsedLabels(positions[2], []))]
    disk.dropped_count = dropped_count
    updates = [{"box_id": "box-0000", "digest": "a"}] * is_counted
    manifest = {"round": 1, "reason": None, "updates": updates}
    history.manifest_views.append(ManifestView("coordinator-0", 0, 0, [manifest]))
    check_label_use(history, {}, result := Result())
    assert ("labels lost" in result.violations) == is_lost
