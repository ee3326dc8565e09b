"""Downloads, reports and the operator's endpoints of one real replica."""

import asyncio
import socket

import pytest
from msgspec.structs import replace

from mirabel.cluster import operator_client
from mirabel.cluster.operator_client import OperatorClient, ReplicaUnavailableError
from mirabel.common.errors import OperationError
from mirabel.common.toml_files import encode_toml
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S
from mirabel.coordinator.protocol import records
from mirabel.coordinator.protocol.head import HeadView
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.policy.early_commits import EarlyCommitRule
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import compute_settings_checksums
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


async def commit_round(replica, seed=0):
    round_number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("box-a", round_number, version, seed=seed))
    return await replica.decide_round(round_number)


def create_report(box_id, **fields):
    return Report(box_id, DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0, **fields)


async def test_a_delta_rebuilds_the_model_and_downloads_resume(replica):
    digest = (await commit_round(replica)).model_digest
    base, model = [await asyncio.to_thread(replica.operator.download_model, n) for n in (1, 2)]
    _, delta = await replica.send_request("GET", f"/v1/deltas/{digest}", "box-a", "box")
    assert apply_delta(replica.model, base, delta) == model

    async def download_range(value):
        return await replica.send_request("GET", f"/v1/models/{digest}", headers={"Range": value})

    assert await download_range("bytes=1000-") == (206, model[1000:])
    assert await download_range("bytes=5-9") == (206, model[5:10])
    assert await download_range("bytes=-7") == (206, model[-7:])
    for value in (f"bytes={len(model)}-", "bytes=9-5", "rows=1-2", "bytes=" + "9" * 5000 + "-"):
        assert (await download_range(value))[0] == 416


async def test_a_rollback_commits_old_weights_under_a_new_version(replica):
    await commit_round(replica)
    round_number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("box-b", round_number, version))

    state = await asyncio.to_thread(replica.operator.roll_back, 1)

    skipped, committed = await asyncio.to_thread(replica.operator.list_manifests, round_number - 1)
    assert (skipped.reason, [item.box_id for item in skipped.rejected]) == ("rollback", ["box-b"])
    assert (committed.status, committed.version, committed.updates) == ("committed", 3, ())
    assert (state.model.version, state.frozen) == (3, True)
    restored = await asyncio.to_thread(replica.operator.download_model, 3)
    assert restored == replica.config.initial_model_file.read_bytes()
    with pytest.raises(OperationError, match="version 9 is not stored"):
        await asyncio.to_thread(replica.operator.roll_back, 9)


async def test_a_delayed_attempt_does_not_take_effect_after_its_retry(replica, monkeypatch):
    operator, attempts = replica.operator, []
    send_request = operator.send_request

    def record_request(url, method, path, *arguments):
        attempts.append((method, path))
        return send_request(url, method, path, *arguments)

    monkeypatch.setattr(operator, "send_request", record_request)
    await commit_round(replica)  # resumes and freezes
    await asyncio.to_thread(operator.revoke_box, "box-a")
    credential = (await asyncio.to_thread(operator.enroll_box, "box-a")).credential
    await asyncio.to_thread(operator.roll_back, 1)
    paths = [path for method, path in attempts if method == "POST"]
    expected = await asyncio.to_thread(operator.get_replica_status, replica.urls[0])

    for path in paths:  # as a paused replica finds them in its socket buffers
        await replica.send_request("POST", path)
        status = await asyncio.to_thread(operator.get_replica_status, replica.urls[0])
        assert status.fleet == expected.fleet

    headers = {"Authorization": f"Bearer {credential}"}
    assert (await replica.send_request("GET", "/v1/model", headers=headers))[0] == 200


@pytest.mark.parametrize("command", ["resume", "enroll"])
async def test_a_command_that_a_later_one_overtakes_fails(replica, monkeypatch, command):
    delayed, other = replica.operator, OperatorClient(replica.layout.operator_config_file)
    send_request = delayed.send_request

    def send_after_pause(*arguments):
        other.freeze_fleet()  # the fleet is already frozen
        other.revoke_box("box-a")
        return send_request(*arguments)

    monkeypatch.setattr(delayed, "send_request", send_after_pause)
    run_command = (
        delayed.resume_fleet if command == "resume" else lambda: delayed.enroll_box("box-a")
    )
    with pytest.raises(OperationError, match="another command came first"):
        await asyncio.to_thread(run_command)
    assert (await asyncio.to_thread(other.get_replica_status, replica.urls[0])).fleet.frozen


async def test_a_command_whose_reply_is_lost_takes_effect_once(replica, monkeypatch):
    operator, sent_paths = replica.operator, set()
    send_request = operator.send_request

    def lose_first_reply(url, method, path, *arguments):
        reply = send_request(url, method, path, *arguments)
        if path in sent_paths:
            return reply
        sent_paths.add(path)
        raise ReplicaUnavailableError("timed out", request_sent=True)

    monkeypatch.setattr(operator, "send_request", lose_first_reply)
    assert (await asyncio.to_thread(operator.roll_back, 1)).model.version == 2
    credential = (await asyncio.to_thread(operator.enroll_box, "box-a")).credential
    headers = {"Authorization": f"Bearer {credential}"}
    assert (await replica.send_request("GET", "/v1/model", headers=headers))[0] == 200


async def test_a_read_does_not_wait_for_a_hung_replica(replica, monkeypatch):
    monkeypatch.setattr(operator_client, "_READ_TIMEOUT_S", 1000)
    config_file = replica.layout.operator_config_file
    with socket.create_server(("127.0.0.1", 0)) as hung_server:
        urls = (f"http://127.0.0.1:{hung_server.getsockname()[1]}", *replica.urls)
        config_file.write_bytes(
            encode_toml(replace(replica.operator.config, coordinator_urls=urls))
        )
        client = OperatorClient(config_file, timeout_s=1000)
        model = await asyncio.wait_for(asyncio.to_thread(client.download_model, 1), 20)
    assert model == replica.config.initial_model_file.read_bytes()


async def test_status_names_shared_ids_and_differing_settings(replica):
    async def get_warnings():
        return (
            await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        ).warnings

    await asyncio.to_thread(replica.operator.set_small_steps, False)
    fleet = replica.config.fleet
    for box_id, boot_ids, settings in [
        ("rebooted", [1, 2, 1, 2, 2, 3], fleet),
        ("copied", [1, 2] * 3, fleet),
        ("stale", [1], replace(fleet, deadline_ms=100.0)),
    ]:
        report = create_report(box_id, settings_checksums=compute_settings_checksums(settings))
        for boot_id in boot_ids:
            demand = replace(report.demand, boot_id=boot_id)
            await replica.create_client(box_id).send_report(replace(report, demand=demand))
    await asyncio.sleep(2 * HEARTBEAT_INTERVAL_S)
    assert await wait_until_async(get_warnings) == (
        "several boxes use the same id: copied",
        "fleet.deadline_ms differs from this replica's: stale",
    )


async def test_a_frozen_fleet_keeps_its_round_and_asks_for_its_updates_after_a_restart(tmp_path):
    async with run_embedded_replica(tmp_path, round_period_s=0.1) as replica:
        await replica.send_upload(replica.create_upload("box-a"))
        await replica.stop()
        await replica.start()
        await asyncio.sleep(0.3)
        directive = await replica.create_client("box-a").send_report(create_report("box-a"))
        assert (directive.round, directive.frozen) == (1, True)
        assert directive.guidance.weights == (0.5, 0.5)
        assert directive.lacks_update
        await replica.send_upload(replica.create_upload("box-a"))
        assert len((await replica.decide_round(1, waits_for_deadline=True)).updates) == 1


async def test_old_versions_and_uploads_are_pruned(replica, monkeypatch):
    monkeypatch.setattr(records, "RETAINED_VERSION_COUNT", 2)
    monkeypatch.setattr(records, "RETAINED_MULTIPLE_COUNT", 1)
    for seed in range(5):
        await commit_round(replica, seed)

    async def is_pruned():
        data_dir = replica.config.data_dir
        patterns = ("blobs/*.model", "blobs/*.manifest", "blobs/*.catalog", "spool/*")
        return [len(list(data_dir.glob(pattern))) for pattern in patterns] == [4, 5, 1, 0]

    await wait_until_async(is_pruned)
    for version in (1, 4, 5, 6):
        await asyncio.to_thread(replica.operator.download_model, version)
    with pytest.raises(OperationError, match="version 3 is no longer stored"):
        await asyncio.to_thread(replica.operator.download_model, 3)


async def test_explain_says_why_a_box_missed_a_round(replica):
    report = create_report("box-b", upload_round=1, upload_result="byte_budget")
    await replica.create_client("box-b").send_report(report)
    await commit_round(replica)
    for box_id, counted, expected in [
        ("box-a", True, "counted in version 2"),
        ("box-b", False, "byte budget"),
        ("box-c", False, "no report"),
    ]:
        result = await asyncio.to_thread(replica.operator.explain_box, box_id, 1)
        assert result.counted == counted
        assert expected in result.explanation


async def test_only_the_operator_changes_anything_and_only_replicas_call_replicas(replica):
    admin_paths = ["resume", "freeze", "rollback/1", "enroll/box-a", "revoke/box-a"]
    admin_paths += ["tag/box-a", "publish", "promote", "gate-data"]
    cases = [(f"/v1/admin/{path}", ("box", "replica")) for path in admin_paths]
    cases += [
        (f"/v1/replica/{path}", ("box", "operator")) for path in ("calls", "uploads", "heartbeats")
    ]
    for path, wrong_roles in cases:
        assert (await replica.send_request("POST", path, headers={"Authorization": ""}))[0] == 401
        for role in wrong_roles:
            assert (await replica.send_request("POST", path, "someone", role))[0] == 403
    assert await replica.get_open_round() == (1, 1)


async def test_an_early_commit_shortens_the_open_round(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path) as replica:
        await replica.stop()
        fleet = replace(replica.config.fleet, policy_overrides={"early_commits": {"enabled": True}})
        replica.config = replace(replica.config, fleet=fleet)
        monkeypatch.setattr(EarlyCommitRule, "limit_round_end", lambda _, end_s, now_s: now_s)
        await replica.start()
        assert (await replica.decide_round(1, waits_for_deadline=True)).reason == "no_updates"


async def test_round_after_an_early_one_is_short_before_any_box_can_hear_of_it(
    tmp_path, monkeypatch
):
    observe_head, first_remaining_s = HeadView.observe_head, {}

    def record_remaining_time(view, head, remaining_s=None):
        observe_head(view, head, remaining_s)
        first_remaining_s.setdefault(head.round, view.get_remaining_s())

    async with run_embedded_replica(tmp_path) as replica:
        await replica.stop()
        fleet = replace(replica.config.fleet, policy_overrides={"early_commits": {"enabled": True}})
        replica.config = replace(replica.config, fleet=fleet)
        monkeypatch.setattr(EarlyCommitRule, "limit_round_end", lambda _, end_s, now_s: now_s + 1)
        monkeypatch.setattr(HeadView, "observe_head", record_remaining_time)
        await replica.start()
        await replica.decide_round(1, waits_for_deadline=True)
    assert first_remaining_s[2] <= 1
