"""A command's write that reaches etcd late, as it does through a paused member."""

import asyncio
import contextlib

import pytest

from mirabel.coordinator.consensus.etcd_client import EtcdGateway
from mirabel.coordinator.metadata import MetadataUnavailableError
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async


@pytest.mark.cluster
async def test_delayed_write_of_an_ended_command_expires(tmp_path, monkeypatch):
    call, delayed_calls = EtcdGateway.call, asyncio.Queue()

    async def delay_write(gateway, method, request, *arguments):
        if method == "kv/txn" and "v1/boxes/box-a" in repr(request):
            delayed_calls.put_nowait((gateway, request))
            await asyncio.Event().wait()
        return await call(gateway, method, request, *arguments)

    async def have_leases_expired():
        lease_ids = {item.get("request_put", {}).get("lease") for item in write["success"]}
        with contextlib.suppress(MetadataUnavailableError):
            reply = await gateway.call("lease/leases", {})
            return lease_ids.isdisjoint(item["ID"] for item in reply.get("leases", ()))

    async with run_embedded_replicas(tmp_path, 3) as (replica, *_):
        monkeypatch.setattr(EtcdGateway, "call", delay_write)
        command = asyncio.create_task(replica.send_request("POST", "/v1/admin/revoke/box-a"))
        gateway, write = await asyncio.wait_for(delayed_calls.get(), 30)
        command.cancel()
        await asyncio.wait([command])
        await wait_until_async(have_leases_expired, 60)
        with contextlib.suppress(MetadataUnavailableError):
            await call(gateway, "kv/txn", write)
        await asyncio.to_thread(replica.operator.revoke_box, "box-b")
        assert [box.id for box in await asyncio.to_thread(replica.operator.list_boxes)] == ["box-b"]
