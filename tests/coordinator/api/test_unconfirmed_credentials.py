"""A replica that cannot read the revocations only says why it waits."""

import json

import pytest

from mirabel.coordinator import node
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.fleet import access
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("is_public", [False, True])
async def test_replica_without_its_store_serves_no_data(replica, monkeypatch, is_public):
    async def fail_operation(*_):
        raise MetadataUnavailableError("no quorum")

    async def read_faulty_status():
        status = json.loads((await replica.send_request("GET", "/v1/status"))[1])
        return status["fault"] and status

    report = Report("box-a", DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0)
    digest = (await replica.create_client("box-a").send_report(report)).model.digest
    monkeypatch.setattr(node, "is_loopback", lambda _: is_public)
    monkeypatch.setattr(SqliteStore, "_execute", fail_operation)
    monkeypatch.setattr(access, "CACHE_AGE_MAX_S", 0.0)

    for path in (f"/v1/models/{digest}", "/v1/versions/1", "/v1/boxes", "/v1/credential"):
        assert (await replica.send_request("GET", path))[0] == 503, path
    status = await wait_until_async(read_faulty_status)
    assert "box-a" not in json.dumps(status)
    assert (status["fleet"] is not None) == is_public
    _, metrics = await replica.send_request("GET", "/metrics")
    assert b"mirabel_rounds_blocked" in metrics
    assert (b"mirabel_model_version" in metrics) == is_public
    data_status, _ = await replica.send_request("GET", "/dashboard/data.json")
    assert data_status == (200 if is_public else 503)
