"""The operator's client, when some replicas refuse its credential."""

import asyncio

import pytest

from mirabel.cluster.operator_client import OperatorClient, OperatorConfig
from mirabel.common.errors import OperationError
from mirabel.common.toml_files import encode_toml
from mirabel.wire.operator import ReplicaStatus
from tests.support.fake_coordinator import create_reply, serve_fake_fleet
from tests.support.learning import load_small_model

STATUS = ReplicaStatus(
    id="a",
    ready=True,
    waiting_reason=None,
    leader_id="a",
    fleet=None,
    task_weights=None,
    stored_models=(),
)


@pytest.fixture
async def fleet():
    async with serve_fake_fleet(load_small_model()) as fleet:
        fleet.files |= {"/v1/status": create_reply(STATUS).body}
        yield fleet


@pytest.fixture
def client(fleet, tmp_path):
    config = OperatorConfig(coordinator_urls=fleet.urls, credential_file=tmp_path / "credential")
    config.credential_file.write_text(fleet.credential)
    (tmp_path / "config.toml").write_bytes(encode_toml(config))
    return OperatorClient(tmp_path / "config.toml")


async def send_requests(client):
    return await asyncio.gather(
        asyncio.to_thread(client.send_with_failover, "GET", "/v1/status"),
        asyncio.to_thread(client.get_statuses),
        return_exceptions=True,
    )


async def test_one_replicas_refusal_is_only_its_own_failure(fleet, client):
    fleet.replicas[0].mode = "other_secret"
    body, statuses = await send_requests(client)
    assert body == fleet.files["/v1/status"]
    refusal, *others = statuses.values()
    assert "unauthenticated" in str(refusal)
    assert others == [STATUS, STATUS]


async def test_a_majoritys_refusal_is_final(fleet, client):
    fleet.set_mode("other_secret")
    for error in await send_requests(client):
        assert isinstance(error, OperationError)
        assert "unauthenticated" in str(error)
    assert max(len(replica.paths) for replica in fleet.replicas) == 2
