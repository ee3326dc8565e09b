"""Reports, pushes and deltas on a box's WebSocket."""

import asyncio
import contextlib

import pytest

from mirabel.coordinator.fleet import guidance
from mirabel.coordinator.node import Node
from mirabel.gateway import streams
from mirabel.gateway.reports import ReportService
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.scheduling.cohorts import Candidacy
from mirabel.wire.client import CoordinatorClient, RefusedError, UnavailableError
from mirabel.wire.stream import Frame
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.streams import run_streaming_box
from tests.support.waiting import wait_until_async


def forbid_http(monkeypatch, box):
    monkeypatch.setattr(box.client, "_request", None)


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_version_is_pushed_and_its_delta_needs_no_other_connection(
    tmp_path, monkeypatch, worker_count
):
    monkeypatch.setattr(streams, "CHUNK_BYTES", 100 + 50 * worker_count)  # both forms of length
    async with (
        run_embedded_replica(tmp_path, tls=True, worker_count=worker_count) as replica,
        run_streaming_box(replica, "box-a") as box,
    ):
        forbid_http(monkeypatch, box)
        await replica.send_upload(replica.create_upload("box-b"))
        digest = (await replica.decide_round(1)).model_digest
        await wait_until_async(lambda: box.list_events("push")[-1].frozen)
        assert [(item.round, item.frozen) for item in box.list_events("push")][-2:] == [
            (2, False),
            (2, True),
        ]
        assert box.list_events("push")[-1].model.digest == digest
        await box.client.download_file(f"/v1/deltas/{digest}", delta := bytearray(), 1 << 20)
        base, model = [await asyncio.to_thread(replica.operator.download_model, n) for n in (1, 2)]
        assert apply_delta(replica.model, base, delta) == model
        assert (await box.send_report()).round == 2


@pytest.mark.parametrize("is_early", [False, True])
async def test_directives_are_numbered_and_say_whether_the_round_is_early(
    tmp_path, monkeypatch, is_early
):
    monkeypatch.setattr(Node, "is_round_early", is_early)
    async with run_embedded_replica(tmp_path) as replica, run_streaming_box(replica, "a") as box:
        first = await box.send_report()
        await asyncio.to_thread(replica.operator.roll_back, 1)
        push = (await wait_until_async(lambda: box.list_events("push")))[0]
        last = await box.send_report()
    assert [item.is_early for item in (first, push, last)] == [is_early] * 3
    assert last.supersedes(push) and last.supersedes(first) and not first.supersedes(last)


async def test_boxes_with_a_drift_are_told_first(tmp_path, monkeypatch):
    box_ids, send_frame = [], streams._Stream.send_frame

    async def record_push(stream, kind, payload=b""):
        box_ids.extend([stream.identity.name] * (kind is Frame.PUSH))
        await send_frame(stream, kind, payload)

    async with run_embedded_replica(tmp_path) as replica, contextlib.AsyncExitStack() as stack:
        for box_id, alarms in (("a", ()), ("drifted", (0,)), ("b", ())):
            await stack.enter_async_context(
                run_streaming_box(replica, box_id, alarm_task_indices=alarms)
            )
        monkeypatch.setattr(streams._Stream, "send_frame", record_push)
        await asyncio.to_thread(replica.operator.roll_back, 1)
        await wait_until_async(lambda: len(box_ids) >= 3)
    assert box_ids[:3] == ["drifted", "a", "b"]


async def test_new_threshold_is_pushed_only_to_the_boxes_that_it_affects(tmp_path, monkeypatch):
    thresholds = {}
    monkeypatch.setattr(guidance, "compute_thresholds", lambda *_: dict(thresholds))
    candidacies = {
        "other-group": Candidacy(0, 1.0),
        "certain": Candidacy(4, 20.0),
        "sampled": Candidacy(4, 1.0),
    }
    async with run_embedded_replica(tmp_path) as replica, contextlib.AsyncExitStack() as stack:
        await asyncio.to_thread(replica.operator.resume_fleet)
        events = []
        for box_id, candidacy in candidacies.items():
            box = await stack.enter_async_context(run_streaming_box(replica, box_id, events=events))
            await box.send_report(candidacy=candidacy, announced_round=1)
        events.clear()
        thresholds[4] = 10.0
        await wait_until_async(lambda: box.list_events("push"))
        assert [(box_id, item.guidance.cohort_thresholds) for box_id, _, item in events] == [
            ("sampled", {4: 10.0})
        ]


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_revoked_box_gets_nothing_more_on_its_stream(tmp_path, worker_count):
    async with (
        run_embedded_replica(tmp_path, worker_count=worker_count) as replica,
        run_streaming_box(replica, "box-a") as box,
    ):
        await asyncio.to_thread(replica.operator.revoke_box, "box-a")
        with pytest.raises(RefusedError, match="401"):
            await box.send_report()
        await asyncio.to_thread(replica.operator.roll_back, 1)
        await wait_until_async(lambda: box.list_events("loss"))
        assert not box.list_events("push")


@pytest.mark.parametrize("worker_count", [0, 1])
async def test_stream_of_a_refused_credential_ends_so_that_a_new_one_works(tmp_path, worker_count):
    async with (
        run_embedded_replica(tmp_path, worker_count=worker_count) as replica,
        run_streaming_box(replica, "box-a") as box,
    ):
        enrollment = await asyncio.to_thread(replica.operator.enroll_box, "box-a")
        with pytest.raises(RefusedError, match="401"):
            await box.send_report()
        box.client.credential = enrollment.credential
        await wait_until_async(lambda: box.list_events("loss"), 5)
        assert (await box.send_report()).frozen


async def test_large_delta_and_bad_frames_fall_back_to_http(tmp_path, monkeypatch):
    monkeypatch.setattr(streams, "STREAMED_FILE_BYTES_MAX", 10)
    async with run_embedded_replica(tmp_path) as replica, run_streaming_box(replica, "a") as box:
        await replica.send_upload(replica.create_upload("box-b"))
        path = f"/v1/deltas/{(await replica.decide_round(1)).model_digest}"
        await box.client.download_file(path, delta := bytearray(), 1 << 20)
        assert delta == (await replica.send_request("GET", path, "a", "box"))[1]
        (stream,) = box.client.streams.values()
        assert (await stream.send_request(Frame.REPORT, b"\xc1", print))[0] is Frame.ERROR
        assert (await stream.send_request(Frame.DOWNLOAD, b"\xff", print))[0] is Frame.USE_HTTP
        with pytest.raises(ConnectionError):
            await stream.send_request(Frame.REPORT, bytes(1 << 20), print)
        assert (await box.send_report()).round == 2


async def test_slow_gateway_gets_no_new_connection_and_its_late_answer_is_dropped(
    tmp_path, monkeypatch
):
    accept_report, is_released = ReportService.accept_report, asyncio.Event()

    async def accept_late(*arguments):
        await is_released.wait()
        return await accept_report(*arguments)

    async with run_embedded_replica(tmp_path) as replica, run_streaming_box(replica, "a") as box:
        forbid_http(monkeypatch, box)
        monkeypatch.setattr(ReportService, "accept_report", accept_late)
        monkeypatch.setattr(box.client, "_base_timeout_s", 0.2)
        for message in ("timeout", "overdue"):
            with pytest.raises(UnavailableError, match=message):
                await box.send_report()
        monkeypatch.setattr(box.client, "_base_timeout_s", 20)
        is_released.set()
        (stream,) = box.client.streams.values()
        await stream.wait_until_idle()
        await asyncio.to_thread(replica.operator.roll_back, 1)
        assert (await box.send_report()).model.version == 2


@pytest.mark.cluster
async def test_box_moves_to_its_standby_with_no_new_connection(tmp_path, monkeypatch):
    async with run_embedded_replicas(tmp_path, 3, tls=True) as (first, second, _):
        async with run_streaming_box(second, "box-a") as box:
            assert list(box.client.streams) == second.urls[:2]
            await asyncio.to_thread(second.operator.roll_back, 1)
            await wait_until_async(lambda: max(box.list_events("standby"), default=0) > 1)
            await first.stop()
            await wait_until_async(lambda: box.list_events("loss"))
            request, urls = CoordinatorClient._request, []
            monkeypatch.setattr(
                box.client,
                "_request",
                lambda *items, **options: (
                    urls.append(items[1]) or request(box.client, *items, **options)
                ),
            )
            await box.send_report()
            assert urls == [f"{second.urls[0]}/v1/reports"]
            await box.open_streams()
            assert set(box.client.streams) == set(second.urls[1:])
        await first.start()
