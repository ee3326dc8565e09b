"""Replicas behind real gateway processes."""

import asyncio
import errno
from unittest.mock import Mock

import msgspec
import psutil
import pytest

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest
from mirabel.coordinator import main
from mirabel.coordinator.api.bodies import DEFERRED_BODY_HEADER
from mirabel.coordinator.api.ingest import Ingest
from mirabel.coordinator.node import Node
from mirabel.coordinator.rounds.closing_rule import GATEWAY_LAG_MAX_S
from mirabel.coordinator.transport import gateway_pool, replica_port
from mirabel.coordinator.transport.transfers import (
    BACKLOG_BYTES_MAX,
    CHUNKS_PER_ITERATION,
    Transfers,
)
from tests.support.clusters import run_cluster
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.replicas import is_alive
from tests.support.waiting import wait_until, wait_until_async


def list_gateways(parent_pid=None):
    children = psutil.Process(parent_pid).children()
    return [
        child
        for child in children
        if is_alive(child) and gateway_pool.GATEWAY_MODULE in child.cmdline()
    ]


@pytest.mark.parametrize(
    ("host", "core_count", "configured", "expected"),
    [("127.0.0.1", 8, None, 0), ("::", 1, None, 0), ("::", 32, None, 4), ("::", 8, 0, 0)],
)
def test_the_default_worker_count(monkeypatch, host, core_count, configured, expected):
    monkeypatch.delenv("MIRABEL_WORKER_COUNT", raising=False)
    monkeypatch.setattr(replica_port, "count_available_cores", lambda: core_count)
    assert replica_port.choose_worker_count(Mock(host=host, worker_count=configured)) == expected


def test_the_environment_replaces_only_the_default_worker_count(monkeypatch):
    monkeypatch.setenv("MIRABEL_WORKER_COUNT", "2")
    assert replica_port.choose_worker_count(Mock(host="127.0.0.1", worker_count=None)) == 2
    assert replica_port.choose_worker_count(Mock(host="127.0.0.1", worker_count=0)) == 0
    monkeypatch.setenv("MIRABEL_WORKER_COUNT", "-1")
    with pytest.raises(InputError, match="MIRABEL_WORKER_COUNT = '-1'"):
        replica_port.choose_worker_count(Mock(worker_count=None))


async def test_a_gateway_caches_content_and_refuses_a_revoked_box(tmp_path, monkeypatch):
    statuses, send_content = [], Transfers.send_content

    async def record_status(*arguments):
        statuses.append((response := await send_content(*arguments)).status)
        return response

    monkeypatch.setattr(Transfers, "send_content", record_status)
    async with run_embedded_replica(tmp_path, tls=True, worker_count=1) as replica:
        digest = (await replica.create_client("box-a").read_current_model()).digest

        async def download(**headers):
            path = f"/v1/models/{digest}"
            return await replica.send_request("GET", path, "box-a", "box", headers=headers)

        ((status, content),) = set(await asyncio.gather(*(download() for _ in range(10))))
        assert (status, compute_digest(content)) == (200, digest)
        assert await download(Range="bytes=100-") == (206, content[100:])
        assert (await download(Range=f"bytes={len(content)}-"))[0] == 416
        assert statuses.count(200) == 1

        headers = replica.create_upload_headers(replica.create_upload("box-a"))
        headers[DEFERRED_BODY_HEADER] = "100 0 token"
        _, body = await replica.send_request("PUT", "/v1/rounds/1/updates/box-a", headers=headers)
        assert b"the update has 0 bytes" in body
        _, body = await replica.send_request(
            "PUT", "/v1/rounds/1/updates/box-a", headers=headers, data=b"update", chunked=True
        )
        assert b"length_required" in body

        await asyncio.to_thread(replica.operator.revoke_box, "box-a")
        assert (await download())[0] == 401


async def test_only_large_uploads_fill_the_backlog_and_health_checks_overtake_it(
    tmp_path, monkeypatch
):
    is_released, started = asyncio.Event(), []

    async def wait_for_release(ingest):
        started.append(ingest)
        await is_released.wait()
        return 0

    async def send_heads(count, size):
        for _ in range(count):
            connections.append(await asyncio.open_connection("127.0.0.1", replica.config.port))
            head = (
                b"PUT /v1/rounds/1/updates/a HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n" % size
            )
            credential = replica.issue_credential("a").encode()
            connections[-1][1].write(head + b"Authorization: Bearer %s\r\n\r\n" % credential)

    monkeypatch.setattr(Ingest, "read_update_bytes_max", wait_for_release)
    connections = []
    async with run_embedded_replica(tmp_path, worker_count=1) as replica:
        await send_heads(128, 100_000)  # a quarter of the backlog
        await wait_until_async(lambda: len(started) == 128)
        await send_heads(40, BACKLOG_BYTES_MAX // 16)
        await wait_until_async(lambda: len(started) >= 128 + 12)
        await asyncio.sleep(0.2)
        assert (await replica.send_request("GET", "/v1/health"))[0] == 200
        started_count = len(started)
        is_released.set()
        for reader, writer in connections:
            assert b"413" in await reader.readline()
            writer.close()
    assert started_count <= 128 + 12 + 2 * CHUNKS_PER_ITERATION


@pytest.mark.cluster
async def test_every_update_counts_although_gateways_die_during_the_uploads(tmp_path, caplog):
    async with run_embedded_replicas(tmp_path, 3, tls=True, worker_count=1) as replicas:
        fleet = replicas[0]
        uploads = [fleet.create_upload(f"box-{index:02}", seed=index) for index in range(40)]
        tasks = [asyncio.create_task(fleet.send_upload(upload)) for upload in uploads]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for process in list_gateways():
            process.kill()
        await asyncio.gather(*tasks)
        manifest = await fleet.decide_round(1)
    assert [item.digest for item in manifest.updates] == [upload.digest for upload in uploads]
    assert caplog.messages.count("gateway_failed") == 3
    assert not list_gateways()


async def test_a_hung_gateway_is_replaced_even_if_the_tls_files_have_changed(tmp_path, monkeypatch):
    monkeypatch.setattr(gateway_pool, "PING_INTERVAL_S", 0.05)
    monkeypatch.setattr(gateway_pool, "START_INTERVAL_COUNT_MAX", 1000)
    async with run_embedded_replica(tmp_path, tls=True, worker_count=1) as replica:
        for path in msgspec.structs.astuple(replica.config.tls):
            path.write_text("partly copied")
        (process,) = list_gateways()
        process.suspend()
        await replica.send_upload(replica.create_upload("box-a"))
        assert not is_alive(process)


async def test_heartbeats_show_a_hung_gateways_uploads_and_then_its_failure(tmp_path, monkeypatch):
    nodes = []
    monkeypatch.setattr(main, "Node", lambda *items: nodes.append(Node(*items)) or nodes[0])
    monkeypatch.setattr(gateway_pool, "MISSED_INTERVAL_COUNT_MAX", 1000)
    async with run_embedded_replica(tmp_path, worker_count=1):
        (node,), (process,) = nodes, list_gateways()
        await node.port.pool.release_memory()  # it follows the first ping
        process.suspend()
        await wait_until_async(lambda: node.port.pool.has_silent_process)
        assert node.create_heartbeat().uploads.gateway_lag_s > GATEWAY_LAG_MAX_S
        age_s = node.create_heartbeat().uploads.failure_age_s
        assert age_s > 1
        process.resume()
        await wait_until_async(lambda: node.create_heartbeat().uploads.failure_age_s < age_s)
        await wait_until_async(lambda: node.create_heartbeat().uploads.gateway_lag_s < 0.1)


@pytest.mark.cluster
def test_a_killed_replica_leaves_no_gateway_even_if_that_is_paused(tmp_path):
    with run_cluster(tmp_path, box_count=0, worker_count=1) as cluster:
        replica_pid = cluster.read_nodes().coordinators[0].pids[0]
        (process,) = list_gateways(replica_pid)
        process.suspend()
        psutil.Process(replica_pid).kill()
        wait_until(lambda: not is_alive(process))


async def test_a_gateway_that_cannot_be_started_is_tried_again(tmp_path, monkeypatch):
    async def fail_once(*_, **__):
        monkeypatch.undo()
        has_failed.set()
        raise OSError(errno.EMFILE, "Too many open files")

    has_failed = asyncio.Event()
    async with run_embedded_replica(tmp_path, worker_count=1) as replica:
        monkeypatch.setattr(asyncio, "create_subprocess_exec", fail_once)
        list_gateways()[0].kill()
        await has_failed.wait()
        upload = replica.create_upload("box-a")
        (result,) = await asyncio.gather(replica.send_upload(upload), return_exceptions=True)
        assert not isinstance(result, Exception)
