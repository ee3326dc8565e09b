"""`mirabel gateway`, in front of real replicas."""

import asyncio
import contextlib
import dataclasses
import signal
import socket
import subprocess
import time

import psutil
import pytest
from aiohttp import TCPConnector, web
from aiohttp.test_utils import RawTestServer

from mirabel.box.config import BoxConfig
from mirabel.cluster import rotation
from mirabel.cluster.gateways import add_gateway
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.plan import CoordinatorPlan, GatewayPlan
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.api.gateway_messages import LEASE_DURATION_S
from mirabel.coordinator.node import Node
from mirabel.gateway import upstream
from mirabel.gateway.config import GatewayConfig
from mirabel.security.credentials import read_credential, read_secret, verify_credential
from mirabel.wire.client import RefusedError, UnavailableError, order_replicas
from tests.support.clusters import create_plan
from tests.support.commands import COMMAND, invoke_command
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.metrics import parse_metrics
from tests.support.streams import run_streaming_box
from tests.support.waiting import wait_until_async


async def read_status(fleet, url, path):
    with contextlib.suppress(OSError):
        return (await fleet.send_request("GET", path, url=url, headers={"Authorization": ""}))[0]


async def wait_for_status(fleet, url, path, expected):
    async def has_status():
        return await read_status(fleet, url, path) == expected

    await wait_until_async(has_status)


@contextlib.asynccontextmanager
async def run_gateway(fleet):
    """Yield its configuration and its process."""
    with PortReservation() as ports:
        path = add_gateway(fleet.layout, GatewayPlan(port=ports.reserve_port(), process_count=1))
        config = read_toml(path, GatewayConfig)
        with subprocess.Popen([*COMMAND, "gateway", path]) as process:
            try:
                await wait_for_status(fleet, config.url, "/readyz", 200)
                yield config, psutil.Process(process.pid)
            finally:
                process.terminate()
    assert process.returncode == 0


async def test_box_needs_no_other_address_and_nothing_else_is_served(tmp_path):
    async with (
        run_embedded_replica(tmp_path, tls=True) as replica,
        run_gateway(replica) as (config, process),
        run_streaming_box(replica, "box-a", [config.url]) as box,
    ):
        pointer, upload = await box.client.read_current_model(), replica.create_upload("box-a")
        await box.client.download_file(
            f"/v1/models/{pointer.digest}", model := bytearray(), 1 << 30
        )
        assert compute_digest(model) == pointer.digest
        assert await box.client.upload_update(upload) is None
        old_upload = replica.create_upload("old", seed=1)  # as in 0.4.0, its PUT awaits the commit
        old_put = asyncio.create_task(
            replica.send_request(
                *("PUT", "/v1/rounds/1/updates/old"),
                url=config.url,
                headers=replica.create_upload_headers(old_upload),
                data=old_upload.payload,
            )
        )

        async def are_both_held():
            status = await replica.create_client("old").read_upload_status(old_upload)
            return status.state == "stored" and not (await box.send_report()).lacks_update

        await wait_until_async(are_both_held)
        assert len((await replica.decide_round(1)).updates) == 2
        assert (await box.client.wait_for_receipt(upload, 0.01)).digest == upload.digest
        assert (await old_put)[0] == 200
        assert (await box.client.read_version(1)).digest == pointer.digest

        for path in ("/v1/status", "/", "/v1/replica/heartbeats", "/v1/gateway/view"):
            assert (await replica.send_request("GET", path, url=config.url))[0] == 404
        assert (await replica.send_request("GET", "/v1/model", url=config.url))[0] == 403
        for path in ("/v1/status", "/v1/model", f"/v1/models/{pointer.digest}"):
            assert (await replica.send_request("GET", path, config.id, "gateway"))[0] == 403
        secret = read_secret(replica.config.secret_file)
        assert not any(
            secret in path.read_bytes() for path in config.credential_file.parent.iterdir()
        )

        # A paused gateway cannot hear of the revocation, so the command outwaits its lease.
        (child,) = process.children()
        child.send_signal(signal.SIGSTOP)
        paused_s = time.monotonic()
        await asyncio.to_thread(replica.operator.revoke_box, "box-a")
        assert time.monotonic() - paused_s > LEASE_DURATION_S / 2
        reporting = asyncio.create_task(box.send_report())
        await asyncio.sleep(0.05)
        child.send_signal(signal.SIGCONT)
        with pytest.raises((RefusedError, UnavailableError)):
            await reporting

        operator_file = replica.layout.operator_config_file
        await asyncio.to_thread(invoke_command, "revoke", config.id, "--config", operator_file)
        await wait_for_status(replica, config.url, "/readyz", 503)
        assert await read_status(replica, config.url, "/livez") == 200
        with pytest.raises(UnavailableError):  # not a refusal of the box
            await replica.create_client("box-b", [config.url]).read_current_model()


@pytest.mark.cluster
async def test_counts_and_uploads_survive_its_replica_and_its_own_restart(tmp_path):
    async def send_report():
        with contextlib.suppress(UnavailableError):
            return await box.send_report()

    async def has_exact_count():
        _, body = await other.send_request("GET", "/metrics", url=other.config.address.url)
        return parse_metrics(body.decode())["mirabel_fleet_offered_total", "crowding"] == expected

    async with (
        run_embedded_replicas(tmp_path, 3, tls=True) as replicas,
        run_gateway(replicas[0]) as (config, process),
    ):
        first_url = order_replicas(config.id, config.coordinator_urls)[0]
        first, other, _ = sorted(replicas, key=lambda item: item.config.address.url != first_url)
        await asyncio.sleep(1)  # the box's boot, 1 s before its first report, follows the replicas'
        async with run_streaming_box(other, "box-a", [config.url]) as box:
            process.children()[0].kill()
            await wait_until_async(send_report)
            await first.stop()
            await wait_until_async(send_report)
            await other.send_upload(other.create_upload("box-a"), [config.url])
            await wait_until_async(send_report)
            expected = box.offered_count
            await wait_until_async(has_exact_count)
        await first.start()
        assert len((await first.decide_round(1)).updates) == 1


@pytest.mark.cluster
async def test_it_leaves_a_replica_whose_disk_is_faulty(tmp_path, monkeypatch):
    faulty_urls = set()
    monkeypatch.setattr(
        Node,
        "get_disk_fault",
        lambda node: "full" if node.config.address.url in faulty_urls else None,
    )
    async with (
        run_embedded_replicas(tmp_path, 3) as (fleet, *_),
        run_gateway(fleet) as (config, _),
    ):
        faulty_urls.add(url := order_replicas(config.id, config.coordinator_urls)[0])
        await asyncio.wait_for(fleet.send_upload(fleet.create_upload("box-a"), [config.url]), 20)
        await wait_for_status(fleet, url, "/readyz", 503)  # so a load balancer leaves it too


async def test_failover_ends_a_request_that_is_still_connecting():
    with socket.create_server(("127.0.0.1", 0)) as paused:  # it completes no TLS handshake
        paused.setblocking(False)
        url = f"https://127.0.0.1:{paused.getsockname()[1]}"
        link = upstream.ReplicaLink([url, url], "", TCPConnector)
        request = asyncio.create_task(link.send_request("GET", "/", {}).__aenter__())
        with (await asyncio.get_running_loop().sock_accept(paused))[0]:
            link.fail_over()
            with pytest.raises(ConnectionError):
                await asyncio.wait_for(request, 10)
        await link.close()


async def test_fetch_ends_when_its_connection_is_lost_silently(monkeypatch):
    async def send_half_of_file(request):
        await (response := web.StreamResponse(headers={"Content-Length": "2"})).prepare(request)
        await response.write(b"a")
        await asyncio.Event().wait()

    monkeypatch.setattr(upstream, "FETCH_PAUSE_MAX_S", 0.05)
    async with RawTestServer(send_half_of_file) as server:
        link = upstream.ReplicaLink([str(server.make_url(""))], "", TCPConnector)
        fetch = asyncio.create_task(link.fetch_file("/v1/models/a", "Bearer a"))
        done, _ = await asyncio.wait([fetch], timeout=10)
        await link.close()
    assert isinstance(done.pop().exception(), TimeoutError)


@pytest.mark.cluster
async def test_replica_without_a_majority_is_live_but_not_ready(tmp_path):
    async with run_embedded_replicas(tmp_path, 3) as (replica, *others):
        assert await read_status(replica, replica.urls[0], "/readyz") == 200
        await asyncio.gather(*(other.stop() for other in others))
        await wait_for_status(replica, replica.urls[0], "/readyz", 503)
        assert await read_status(replica, replica.urls[0], "/livez") == 200


def test_provisioning_and_rotation_cover_gateways(tmp_path):
    with PortReservation() as ports:
        gateways = (GatewayPlan(host="gateway.example", port=443),)
        plan = create_plan(tmp_path, ports, tls=True, gateways=gateways)
    coordinator = CoordinatorPlan(host="c.example", port=1, etcd_client_port=2, etcd_peer_port=3)
    provision_fleet(tmp_path, dataclasses.replace(plan, coordinators=(coordinator,)))
    layout = FleetLayout(tmp_path)
    box = read_toml(layout.get_config_file("box-0000"), BoxConfig)
    assert box.coordinator_urls == ("https://gateway.example:443",)
    assert "gateway-1" in invoke_command("add-gateway", "other.example", "--data-dir", tmp_path)
    with pytest.raises(InputError, match="a coordinator's host"):
        add_gateway(layout, GatewayPlan(host="c.example", port=443))
    config = read_toml(layout.get_config_file("gateway-1"), GatewayConfig)
    assert config.tls.certificate_file in rotation.renew_certificates(layout)
    for step in ("add", "promote", "retire"):
        rotation.rotate_secret(layout, step)
    secret = read_secret(layout.get_config_file("coordinator-0").with_name("secret.key"))
    assert verify_credential(secret, read_credential(config.credential_file)).name == "gateway-1"
