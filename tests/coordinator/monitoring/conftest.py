from collections import defaultdict

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from mirabel.coordinator.monitoring.box_states import BOX_STATES
from mirabel.coordinator.monitoring.last_reports import (
    encode_figures,
    list_reports,
    restore_figures,
    restore_reports,
)
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import decode_batch
from mirabel.coordinator.monitoring.routes import create_monitoring_routes
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import ModelPointer, Report
from mirabel.wire.fleet import FleetSettings
from mirabel.wire.operator import FleetState, ReplicaStatus
from tests.support.batches import BatchEncoder
from tests.support.histories import create_digest

SPEC = ModelSpec(tasks=(TaskSpec("crowding", 4), TaskSpec("hazards", 3)))


class MonitoredFleet:
    """Feeds a `FleetMonitor` on a manual clock."""

    def __init__(self):
        self.now_s = 0.0
        settings = FleetSettings(fleet_id="test", model=SPEC)
        self.monitor = FleetMonitor("coordinator-0", settings, lambda: self.now_s)
        self.observe_batch = lambda batch: self.monitor.observe_batch(decode_batch(batch))
        self._gateways = defaultdict(BatchEncoder)

    def send_report(
        self, box_id, uptime_s, version=5, boot_id=1, fields=None, gateway=0, **changes
    ):
        """Report a box that is offered 20 and 10 rows a second, and refuses 10% of the first."""
        demand = DemandReport(
            boot_id=boot_id,
            sequence=uptime_s,
            uptime_s=uptime_s,
            offered=(20 * uptime_s, 10 * uptime_s),
            refused=(2 * uptime_s, 0),
            labelled=(4 * uptime_s, 0),
            wrong=(uptime_s, 0),
            backlog=(0, 0),
        )
        demand = msgspec.structs.replace(demand, **changes)
        report = Report(box_id, demand, version, 0.25 * uptime_s, 0.5 * uptime_s, 1, "uploaded")
        report = msgspec.structs.replace(report, **(fields or {}))
        settings = self.monitor.telemetry.settings
        self.observe_batch(self._gateways[gateway].encode_reports([report], settings))

    def read_states(self):
        states = (BOX_STATES[index] for index in self.monitor.classify_boxes())
        return dict(zip(self.monitor.telemetry.box_ids, states, strict=True))

    async def restore_reports(self, source, elapsed_s=0.0):
        await restore_reports(self.monitor, list_reports(source.monitor), elapsed_s)
        restore_figures(self.monitor, encode_figures(source.monitor), elapsed_s)

    def send_status(self, replica_id="coordinator-0", **changes):
        status = ReplicaStatus(
            id=replica_id,
            ready=True,
            leader_id="coordinator-0",
            fleet=FleetState(5, 75.0, False, ModelPointer(5, create_digest(5))),
            task_weights={"crowding": 0.75, "hazards": 0.25},
        )
        self.monitor.observe_replica(replica_id, msgspec.structs.replace(status, **changes))


@pytest.fixture
def fleet():
    return MonitoredFleet()


@pytest.fixture
def application(fleet):
    application = web.Application()
    application.add_routes(create_monitoring_routes(fleet.monitor))
    return application


@pytest.fixture
async def client(application):
    async with TestClient(TestServer(application)) as client:
        yield client
