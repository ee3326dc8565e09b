"""An update that only one of three replicas holds is neither accepted nor reported as stored."""

import pytest

from mirabel.coordinator.api.peer_client import PeerClient
from mirabel.coordinator.protocol.messages import ReadUpload, StoreUpload, UnavailableError
from mirabel.wire import client
from tests.support.coordinators import run_embedded_replicas

pytestmark = pytest.mark.cluster


async def test_repeated_upload_is_accepted_only_once_it_is_forwarded(tmp_path, monkeypatch):
    call_peer, failed_types = PeerClient.call, [StoreUpload, ReadUpload]

    async def call_or_fail(self, replica_id, request, payload=b""):
        if type(request) in failed_types:
            raise UnavailableError("the link is cut")
        return await call_peer(self, replica_id, request, payload)

    async def list_states():
        clients = [fleet.create_client("box-a", [url]) for url in fleet.urls]
        return [(await item.read_upload_status(upload)).state for item in clients]

    monkeypatch.setattr(PeerClient, "call", call_or_fail)
    async with run_embedded_replicas(tmp_path, 3) as (fleet, *_):
        upload, other = (fleet.create_upload("box-a", seed=seed) for seed in (1, 2))
        box, url, size = fleet.create_client("box-a"), fleet.urls[0], len(upload.payload)
        for item, offset in ((upload, 0), (upload, size), (other, 0)):
            with pytest.raises(client.UnavailableError):
                await box.put_update(url, item, offset)
        assert await list_states() == ["partial", "unknown", "unknown"]
        failed_types.remove(StoreUpload)
        assert await box.put_update(url, upload, size) is None
        assert (await list_states()).count("stored") >= 2
