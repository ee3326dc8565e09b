"""One box's report cannot affect those of the others."""

import msgspec
import pytest

from mirabel.coordinator.monitoring.last_reports import AgedReport, restore_reports
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import ReceivedReport, decode_batch
from mirabel.coordinator.node import Node
from mirabel.gateway.baselines import Baselines
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings
from tests.support.clusters import SMALL_SPEC
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


def create_report(box_id, depth=0):
    """With `depth`, its demand has an unknown key whose value is that many nested arrays."""
    report = Report(box_id, DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0)
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(report))
    if depth:
        fields[1]["unknown"] = msgspec.Raw(b"\x91" * depth + b"\x00")
    return ReceivedReport(report, msgspec.msgpack.encode(fields))


@pytest.fixture
def monitor():
    return FleetMonitor("replica", FleetSettings(fleet_id="test", model=SMALL_SPEC))


async def test_gateway_passes_on_no_unknown_field(tmp_path, monkeypatch):
    batches = []
    monkeypatch.setattr(Node, "accept_batch", lambda _, batch: batches.append(decode_batch(batch)))
    async with run_embedded_replica(tmp_path, worker_count=0) as replica:
        content = create_report("a", depth=500).content
        assert (await replica.send_request("POST", "/v1/reports", "a", "box", data=content))[
            0
        ] == 200
        await wait_until_async(lambda: batches)
    assert batches[0].contents.tolist() == [create_report("a").content]


def test_replica_skips_only_the_row_that_it_cannot_decode(monitor):
    reports = [create_report("a"), create_report("b", 5000), create_report("c", 500)]
    batch = Baselines().encode_batch(reports, monitor.telemetry.settings, b"")
    monitor.observe_batch(decode_batch(batch))
    stored = monitor.telemetry.contents[monitor.telemetry.has_reported].tolist()
    assert stored == [create_report(box_id).content for box_id in "ac"]


async def test_restart_skips_only_the_saved_reports_that_it_cannot_decode(monitor):
    contents = [create_report("a", 5000).content, msgspec.msgpack.encode(["b", 0])]
    contents += [create_report("c").content, create_report("d", 500).content]
    await restore_reports(monitor, [AgedReport(msgspec.Raw(item), 1.0) for item in contents])
    stored = monitor.telemetry.contents[monitor.telemetry.has_reported].tolist()
    assert stored == [create_report(box_id).content for box_id in "cd"]
