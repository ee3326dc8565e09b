"""A replica rebuilds a new model from its delta, and does not wait for the whole file."""

from unittest.mock import Mock

import pytest

from mirabel.coordinator.api import peer_client, peer_routes
from mirabel.coordinator.api.peer_client import PeerClient
from mirabel.learning.model.model import InvalidModelError
from tests.support.coordinators import run_embedded_replicas


@pytest.mark.cluster
@pytest.mark.untimed
@pytest.mark.parametrize("fault", [None, lambda *_: b"another model", InvalidModelError("no")])
async def test_whole_model_is_sent_only_if_a_peer_cannot_rebuild_it(tmp_path, monkeypatch, fault):
    kinds, store_content = [], PeerClient._store_content

    async def record_kind(client, replica_id, request, *arguments):
        kinds.append(request.key.kind)
        return await store_content(client, replica_id, request, *arguments)

    async with run_embedded_replicas(tmp_path, 3) as (replica, *_):
        await replica.send_upload(replica.create_upload("box"))
        monkeypatch.setattr(peer_client, "RESUMED_BYTES_MIN", 0)
        monkeypatch.setattr(PeerClient, "_store_content", record_kind)
        if fault is not None:
            monkeypatch.setattr(peer_routes, "apply_delta", Mock(side_effect=fault))
        manifest = await replica.decide_round(1)
    assert (manifest.status, "model" in kinds) == ("committed", fault is not None)
    name = f"1-{manifest.model_digest}.model"
    assert len(list(tmp_path.rglob(name))) >= 2
