"""Counters, commands and checks that state something false."""

import asyncio
import gzip
import json

from mirabel.coordinator.protocol.archive import Archive
from tests.box.serving.test_refused_rows import DATA, count_refused_rows, encode_body
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue
from tests.support.metrics import parse_metrics
from tests.support.serving import SPEC, encode_request, run_server_process
from tests.support.waiting import wait_until_async


@mark_known_issue("a refusal before decoding counts every task of the route")
def test_early_refusal_of_all_tasks_counts_only_the_requested_outputs(tmp_path):
    tensor = {"name": "image", "datatype": "UINT8", "shape": [8, 28, 28], "data": DATA}
    document = {"inputs": [tensor], "outputs": [{"name": f"{SPEC.task_names[0]}.label"}]}
    request = encode_request("/v2/models/_all/infer", json.dumps(document).encode())
    with run_server_process(tmp_path, deadline_ms=2000) as server:
        client = server.connect()
        client.send_request(request)
        with server.pause(1.55):
            client.socket.sendall(request)
        client.read_reply()
        offered = list(server.shared_state.offered[: len(SPEC.tasks)])
    assert offered == [16] + [0] * (len(SPEC.tasks) - 1)


@mark_known_issue("a refusal inflates only 32 KiB, and then takes an earlier request's row count")
def test_refusal_counts_the_rows_of_a_large_compressed_body_whose_shape_is_last():
    body = gzip.compress(encode_body(data=4 * DATA, shape=[32, 28, 28]))
    assert count_refused_rows(body, is_compressed=True) == 32


@mark_known_issue("the replicas hold one rate for each id")
def test_demand_includes_both_boxes_that_share_an_id():
    fleet = MonitoredFleet()
    for uptime_s in (10, 20, 30):
        for boot_id in (1, 2):
            fleet.send_report("box-0", uptime_s, boot_id=boot_id)
    rates_per_s = fleet.monitor.telemetry.take_demand()[0]
    assert rates_per_s.tolist() == [40, 20]


@mark_known_issue("the delay is measured when the manifest is built")
async def test_metric_of_the_commit_delay_includes_the_replication(tmp_path, monkeypatch):
    async def replicate_slowly(*arguments):
        await asyncio.sleep(0.3)
        await replicate_blobs(*arguments)

    async def read_delay_s():
        _, body = await replica.send_request("GET", "/metrics")
        return parse_metrics(body.decode()).get(("mirabel_last_round_commit_delay_seconds",))

    replicate_blobs = Archive.replicate_blobs
    async with run_embedded_replica(tmp_path) as replica:
        await replica.send_upload(replica.create_upload("box-0"))
        await asyncio.to_thread(replica.operator.resume_fleet)
        monkeypatch.setattr(Archive, "replicate_blobs", replicate_slowly)
        manifest = await replica.end_round(1)
        assert await wait_until_async(read_delay_s) >= manifest.commit_delay_s + 0.29
