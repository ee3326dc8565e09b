"""A replica that cannot read the revocations serves nothing new."""

import asyncio
import json

import pytest

from mirabel.coordinator import access, node
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring import routes
from mirabel.coordinator.monitoring.metrics import FleetCollector
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.revocations import expire_revocations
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
    if is_public:
        assert b"mirabel_model_version" in metrics
    else:
        assert b"mirabel_fleet_boxes" not in metrics
    assert (await replica.send_request("GET", "/dashboard/data.json"))[0] == 200


async def test_figures_stop_when_the_revocations_expire(replica, monkeypatch):
    async def read_figures(credential):
        headers = {"Authorization": f"Bearer {credential}"}
        paths = ("/dashboard/data.json", "/metrics")
        return [await replica.send_request("GET", path, headers=headers) for path in paths]

    async def has_version(version):
        return b"mirabel_model_version %d.0" % version in (await read_figures(current))[1][1]

    monkeypatch.setattr(routes, "CACHE_DURATION_S", 0.0)
    replaced = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    current = await asyncio.to_thread(replica.operator.issue_viewer_credential)
    await asyncio.to_thread(replica.operator.roll_back, 1)
    await wait_until_async(lambda: has_version(2))
    await expire_revocations(monkeypatch)
    # Peers that have a quorum may keep this replica's own figures current.
    monkeypatch.setattr(FleetMonitor, "compare_variants", lambda _: ["later"])
    monkeypatch.setattr(FleetCollector, "_collect_rounds", lambda _: iter(()))

    (data_status, data), (metrics_status, metrics) = await read_figures(current)
    assert (data_status, metrics_status) == (200, 200)
    assert b"mirabel_model_version 2.0" in metrics and b"mirabel_rounds_blocked" in metrics
    snapshot = json.loads(data)
    assert (snapshot["state"]["model"]["version"], snapshot["is_live"]) == (2, False)
    assert snapshot["variant_errors"] != ["later"]
    later_snapshot = json.loads((await read_figures(current))[0][1])
    assert later_snapshot["figures_age_s"] > snapshot["figures_age_s"] > 0
    assert [status for status, _ in await read_figures(replaced)] == [401, 401]


async def test_replica_that_has_never_read_the_revocations_has_empty_figures(replica, monkeypatch):
    async def skip_read(_):
        await asyncio.sleep(0.05)
        return False

    monkeypatch.setattr(node, "is_loopback", lambda _: False)
    await replica.stop()
    monkeypatch.setattr(access.AccessControl, "_read_changes", skip_read)
    await replica.start()
    status, data = await replica.send_request("GET", "/dashboard/data.json")
    assert status == 200 and json.loads(data)["state"] is None
    assert [item["id"] for item in json.loads(data)["replicas"]] == [replica.config.id]
    assert b"mirabel_model_version" not in (await replica.send_request("GET", "/metrics"))[1]
