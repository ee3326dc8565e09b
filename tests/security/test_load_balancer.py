"""300 boxes join from one token through HAProxy, while the leader crashes, and then learn."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from mirabel.box.config import BoxConfig
from mirabel.cluster import rotation
from mirabel.cluster.join_tokens import list_tokens
from mirabel.cluster.joining import join_fleet
from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.security.credentials import read_credential
from mirabel.wire.client import CoordinatorClient, UnavailableError
from tests.support.commands import invoke_command
from tests.support.coordinators import FleetAccess
from tests.support.deployments import create_deployment
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.untimed,
    pytest.mark.skipif(shutil.which("haproxy") is None, reason="haproxy is not on PATH"),
]

USE_COUNT, BOX_COUNT = 300, 320


async def run_round(directory, configs):
    async def send_update(config, seed):
        credential = read_credential(config.credential_file)
        client = CoordinatorClient(access.session, config.coordinator_urls, credential)
        upload = access.create_upload(config.id, seed=seed)
        await client.upload_update(upload)
        return client, upload

    async def fetch_results(client, upload):
        assert (await client.wait_for_receipt(upload, 0.2)).digest == upload.digest
        while True:
            try:
                pointer, model = await client.read_current_model(), bytearray()
                await client.download_file(f"/v1/models/{pointer.digest}", model, 1 << 30)
            except UnavailableError:
                continue
            assert compute_digest(model) == pointer.digest
            return pointer.version

    access = FleetAccess(directory)
    async with access.session, asyncio.timeout(90):
        pairs = await asyncio.gather(*map(send_update, configs, range(len(configs))))
        manifest = await access.decide_round(1)
        assert sorted(item.box_id for item in manifest.updates) == sorted(x.id for x in configs)
        assert set(await asyncio.gather(*(fetch_results(*pair) for pair in pairs))) == {2}


@pytest.mark.parametrize("gateway_count", [0, 2])
def test_exactly_300_boxes_join_and_get_receipts(tmp_path, gateway_count):
    def join_box(index):
        try:
            directory = tmp_path / "boxes" / f"bus-{index}"
            result = join_fleet(fleet.urls["balancer"], token_file, directory.name, directory)
        except OperationError as error:
            return str(error)
        return read_toml(result.config_file, BoxConfig)

    def find_leader():
        return fleet.operator.get_replica_status(fleet.urls["coordinator-0"]).leader_id

    with (
        PortReservation() as ports,
        create_deployment(
            tmp_path,
            gateway_count,
            coordinator_count=3,
            public_addresses=(("127.0.0.2", port := ports.reserve_port()),),
            round_period_s=1000.0,
            start_frozen=True,
            shares_small_steps=False,
        ) as fleet,
    ):
        if gateway_count:  # the public name survives it
            rotation.renew_certificates(fleet.layout)
        fleet.start_nodes(*fleet.replicas, *fleet.gateways)
        invoke_command("bootstrap", "--data-dir", tmp_path)
        fleet.start_balancer(port, fleet.gateways or fleet.replicas)
        token_file = tmp_path / "token"
        invoke_command("join-token", "--uses", USE_COUNT, "-o", token_file, "--data-dir", tmp_path)
        leader_id = wait_until(find_leader)
        with ThreadPoolExecutor(32) as executor:
            futures = [executor.submit(join_box, index) for index in range(BOX_COUNT)]
            futures[100].result()
            fleet.kill_processes(leader_id)
            assert not futures[-1].done()
        results = [future.result() for future in futures]
        configs = [item for item in results if isinstance(item, BoxConfig)]
        assert len(configs) == USE_COUNT
        assert all("is exhausted" in item for item in results if isinstance(item, str))
        assert {item.coordinator_urls for item in configs} == {(fleet.urls["balancer"],)}
        fleet.start_nodes(leader_id)
        fleet.wait_for_route(fleet.replicas)
        (token,) = list_tokens(fleet.operator)
        assert token.box_ids == sorted(item.id for item in configs)
        asyncio.run(run_round(tmp_path, configs))
