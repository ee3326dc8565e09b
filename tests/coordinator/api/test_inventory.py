"""The list of boxes, the reasons for missed rounds and access to the figures, on real replicas."""

import asyncio
import json
import time

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.common.errors import InputError
from mirabel.coordinator import node
from mirabel.coordinator.api import inventory_routes
from mirabel.coordinator.fleet.explanation import explain_decided_round
from mirabel.coordinator.monitoring import last_reports
from mirabel.learning.aggregation.closing import RoundCloser
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import CameraStatus, DriftStatus, Report
from mirabel.wire.manifest import CountedUpdate
from tests.coordinator.api.test_operations import create_report
from tests.support.commands import invoke_command, run_command
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.histories import create_digest, create_manifest
from tests.support.waiting import wait_until_async


async def send_report(replica, box_id, sequence=1, **fields):
    zeros = (0,) * len(replica.config.fleet.model.tasks)
    demand = DemandReport(1, sequence, sequence, zeros, zeros, zeros, zeros, zeros)
    await replica.create_client(box_id).send_report(Report(box_id, demand, 1, 0, 0, **fields))


async def list_box_ids(replica):
    _, body = await replica.send_request("GET", "/v1/boxes", url=replica.config.address.url)
    return [box["id"] for box in json.loads(body).get("boxes", ())]


async def test_boxes_lists_trouble_first_and_filters_by_tag(replica):
    for box_id, sequence, late_count in (("box-a", 1, 0), ("box-b", 1, 0), ("box-b", 2, 3)):
        await send_report(replica, box_id, sequence, late_count=late_count)
    await asyncio.to_thread(replica.operator.tag_box, "box-a", ["depot=north"])
    await asyncio.to_thread(replica.operator.enroll_box, "box-c", ["depot=north"])
    await asyncio.to_thread(replica.operator.revoke_box, "box-d")
    arguments = ("boxes", "--data-dir", replica.layout.directory)
    result = await asyncio.to_thread(run_command, *arguments)
    assert [line.split()[:2] for line in result.stdout.splitlines()[1:]] == [
        ["box-b", "late"],
        ["box-c", "never_reported"],
        ["box-a", "serving"],
        ["box-d", "revoked"],
    ]
    result = await asyncio.to_thread(run_command, *arguments, "--tag", "depot=north", "--json")
    assert [(box["id"], box["version"], box["tags"]) for box in json.loads(result.stdout)] == [
        ("box-c", None, {"depot": "north"}),
        ("box-a", 1, {"depot": "north"}),
    ]


async def test_boxes_are_streamed_and_stop_when_the_client_leaves(replica, monkeypatch):
    def summarize_slowly(*arguments):
        summarized.append(arguments)
        time.sleep(0.01)
        return summarize_boxes(*arguments)

    summarized, summarize_boxes = [], inventory_routes.summarize_boxes
    box_ids = [f"box-{index:02}" for index in range(40)]
    for box_id in box_ids:
        await send_report(replica, box_id)
    monkeypatch.setattr(inventory_routes, "_SUMMARIES_PER_ITERATION", 1)
    monkeypatch.setattr(inventory_routes, "summarize_boxes", summarize_slowly)
    assert await list_box_ids(replica) == box_ids
    headers = {"Authorization": f"Bearer {replica.issue_credential('operator', 'operator')}"}
    summarized.clear()
    (await replica.session.get(f"{replica.urls[0]}/v1/boxes", headers=headers)).close()
    await asyncio.sleep(1)
    assert len(summarized) < 20


async def test_boxes_names_the_alarm_and_the_last_switch(replica):
    tasks = replica.config.fleet.model.task_names
    zeros = (0,) * len(tasks)
    demand = DemandReport(1, 1, 1, zeros, zeros, zeros, zeros, zeros, alarm_task_indices=(1, 99))
    cameras = (CameraStatus(0, "ok", 2), CameraStatus("rear", "blank", 0))
    drift = DriftStatus(switch_count=1, switch_reason="labels", cameras=cameras)
    report = Report("box-a", demand, 1, 0, 0, serving_variant=2, drift=drift)
    await replica.create_client("box-a").send_report(report)
    await send_report(replica, "box-b")
    arguments = ("boxes", "--variant", 2, "--data-dir", replica.layout.directory)
    (line,) = (await asyncio.to_thread(invoke_command, *arguments)).splitlines()[1:]
    assert line.split()[:2] + line.split()[-3:] == [
        "box-a",
        "drifting",
        tasks[1],
        "labels",
        "rear:blank",
    ]


async def test_the_reason_for_a_missed_round_stays_with_that_round(replica):
    await send_report(replica, "box-a", upload_round=1, upload_result="byte_budget")
    await send_report(replica, "box-b")
    await asyncio.to_thread(replica.operator.revoke_box, "box-c")
    await replica.decide_round(1)
    await send_report(replica, "box-b", upload_round=1, upload_result="link_too_slow")
    await replica.decide_round(2)
    for box_id in ("box-a", "box-b"):
        await send_report(replica, box_id, 2, upload_round=3, upload_result="no_compute")
    for box_id, expected in (("box-a", "budget"), ("box-b", "no attempt"), ("box-c", "revoked")):
        result = await asyncio.to_thread(replica.operator.explain_box, box_id, 1)
        assert expected in result.explanation
        assert ("too slow" in (result.later_report or "")) == (box_id == "box-b")


async def test_explanation_of_a_decided_round_never_changes(replica):
    arguments = ("explain", "box-a", "--round", 1, "--data-dir", replica.layout.directory)
    await send_report(replica, "box-a")
    await replica.decide_round(1)
    expected = (await asyncio.to_thread(invoke_command, *arguments)).splitlines()[0]
    await send_report(replica, "box-a", upload_round=1, upload_result="unreachable")
    for number in (2, 3):
        assert (await asyncio.to_thread(invoke_command, *arguments)).splitlines()[:2] == [
            expected,
            "Reported after the round was decided: it could reach no replica.",
        ]
        await replica.decide_round(number)


async def test_unfinished_uploads_are_not_blamed_on_the_link_alone(replica):
    await send_report(replica, "box-a", upload_round=1, upload_result="unfinished")
    await send_report(replica, "box-b")
    await replica.decide_round(1)
    await send_report(replica, "box-b", upload_round=1, upload_result="unfinished")
    text = (await asyncio.to_thread(replica.operator.explain_box, "box-b", 1)).later_report
    assert "its link or the replicas" in text
    assert "in this round: 2;" in text


async def test_a_rejected_update_keeps_the_note_that_its_box_had_no_compute(replica):
    model, box_ids = replica.model, ("busy", "quiet", "idle")
    record = TrainingRecord((10, 0), (1, 0), (0.5, 0.5), step_count=0)
    zeros = encode_update(model, record, np.zeros(model.parameter_count, np.float32))
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    for number in (1, 2):
        for box_id in box_ids:
            await send_report(replica, box_id)
        await replica.send_upload(replica.create_upload("busy", number, payload=zeros))
        await replica.send_upload(replica.create_upload("quiet", number))
        assert (await replica.decide_round(number)).reason == "too_few_contributors"
    result = await asyncio.to_thread(replica.operator.explain_box, "busy", 2)
    assert "no compute" in result.explanation

    async def list_warnings():
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        return status.warnings

    (warning,) = await wait_until_async(list_warnings)
    assert warning.endswith("(no_compute): busy")


async def test_status_names_the_boxes_that_refuse_labels_by_id(replica):
    async def list_warnings():
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        return status.warnings

    await send_report(replica, "box-a")
    await send_report(replica, "box-b", refuses_label_ids=True)
    (warning,) = await wait_until_async(list_warnings)
    assert warning.endswith("server.unique_request_ids if no id ever repeats: box-b")


async def test_a_round_that_a_rollback_ended_blames_no_box(replica):
    await send_report(replica, "box-a")
    await asyncio.to_thread(replica.operator.roll_back, 1)
    result = await asyncio.to_thread(replica.operator.explain_box, "box-a", 1)
    assert "`mirabel rollback` ended the round" in result.explanation
    assert not (await asyncio.to_thread(replica.operator.list_manifests))[0].absent


async def test_tag_refuses_an_id_that_no_box_has(replica):
    await send_report(replica, "box-a")
    arguments = ("depot=north", "--data-dir", replica.layout.directory)
    await asyncio.to_thread(invoke_command, "tag", "box-a", *arguments)
    with pytest.raises(InputError, match="check the id"):
        await asyncio.to_thread(invoke_command, "tag", "box-x", *arguments)
    assert await list_box_ids(replica) == ["box-a"]


async def test_status_warns_of_a_box_whose_updates_are_refused(replica):
    for number in (1, 2):
        await send_report(replica, "box-a", number, upload_round=number, upload_result="refused")

    async def list_warnings():
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        return status.warnings

    (warning,) = await wait_until_async(list_warnings)
    assert warning.endswith("(refused): box-a")


@pytest.mark.parametrize(
    ("note", "expected"),
    [("weight_capped", "capped"), ("moved", "joined"), ("isolated", "fewer than three boxes")],
)
def test_explanation_describes_the_note_of_an_update(note, expected):
    update = CountedUpdate("box-a", create_digest(1), 0.5, note=note)
    _, text = explain_decided_round("box-a", create_manifest(1, updates=(update,)))
    assert expected in text


async def test_a_restarted_replica_reads_the_last_reports_from_its_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(last_reports, "SAVE_INTERVAL_S", 0.05)
    async with run_embedded_replica(tmp_path) as replica:
        await send_report(replica, "box-a")

        async def is_saved():
            path = replica.config.data_dir / "last-reports"
            return path.exists() and b"box-a" in path.read_bytes()

        await wait_until_async(is_saved)
        await replica.stop()
        await replica.start()
        assert await list_box_ids(replica) == ["box-a"]


async def test_a_restarted_replica_copies_the_last_reports_of_its_peers(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as replicas:
        await send_report(replicas[0], "box-a")
        await wait_until_async(lambda: list_box_ids(replicas[2]))
        await replicas[2].stop()
        assert not (replicas[2].config.data_dir / "last-reports").exists()
        await replicas[2].start()
        assert await wait_until_async(lambda: list_box_ids(replicas[2])) == ["box-a"]


async def test_figures_need_a_credential_off_loopback(replica, monkeypatch):
    async def get_status(path, credential, method="GET"):
        headers = {"Authorization": f"Bearer {credential}"}
        return (await replica.send_request(method, path, headers=headers))[0]

    assert await get_status("/metrics", "") == 200
    monkeypatch.setattr(node, "is_loopback", lambda _: False)
    replaced = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    viewer = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    for path in ("/metrics", "/dashboard/data.json"):
        credentials = ("", replaced, replica.issue_credential("box-a"), viewer)
        assert [await get_status(path, item) for item in credentials] == [401, 401, 403, 200]
    assert await get_status("/", "") == 200
    assert await get_status("/v1/boxes", viewer) == 403
    assert await get_status("/v1/admin/freeze", viewer, "POST") == 403

    await replica.stop()
    replica.config = replace(replica.config, public_monitoring=True)
    await replica.start()
    assert await get_status("/metrics", "") == 200


async def test_a_close_knows_the_boxes_that_only_report(replica, monkeypatch):
    bases, plan_round = [], RoundCloser.plan_round

    def record_base(closer, base, *arguments):
        bases.append(base)
        return plan_round(closer, base, *arguments)

    monkeypatch.setattr(RoundCloser, "plan_round", record_base)
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    for box_id in ("box-a", "box-b"):
        await send_report(replica, box_id, serving_variant=2)
    await replica.send_upload(replica.create_upload("box-c"))
    assert (await replica.decide_round(1)).reason == "too_few_contributors"
    assert bases[-1].serving_counts == {2: 2}


async def test_box_beyond_the_manifests_limit_is_not_called_unknown(replica, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.protocol.commits.ABSENT_ID_COUNT_MAX", 1)
    for box_id in ("box-a", "box-b", "box-c"):
        report = create_report(box_id, upload_round=1, upload_result="not_invited")
        await replica.create_client(box_id).send_report(report)
    await replica.decide_round(1)
    result = await asyncio.to_thread(replica.operator.explain_box, "box-c", 1)
    assert result.explanation.endswith("only counts such boxes: 2 not_invited.")
    assert "not in this round's cohort" in result.later_report


async def test_only_a_client_that_knows_camera_faults_gets_that_state(replica):
    await send_report(replica, "box-a", drift=DriftStatus(cameras=(CameraStatus("a", "blank", 0),)))
    (box,) = await wait_until_async(lambda: asyncio.to_thread(replica.operator.list_boxes))
    assert box.state == "camera_fault"
    _, body = await replica.send_request("GET", "/v1/boxes", url=replica.config.address.url)
    assert [item["state"] for item in json.loads(body)["boxes"]] == ["serving"]
    assert (
        await asyncio.to_thread(run_command, "status", "--data-dir", replica.layout.directory)
    ).stdout.count("1 camera_fault")
