"""A gateway's batches, with no event loop."""

import msgspec

from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import ReceivedReport, decode_batch
from mirabel.gateway.baselines import Baselines


class BatchEncoder(Baselines):
    def encode_reports(self, reports, settings):
        received = [ReceivedReport(item, msgspec.msgpack.encode(item)) for item in reports]
        return self.encode_batch(received, settings, b"")


def monitor_reports(fleet, reports, version=0):
    """Return a monitor that has had each of `reports` from one gateway."""
    monitor, encoder = FleetMonitor("coordinator-0", fleet), BatchEncoder()
    monitor.get_version = lambda: version
    for report in reports:
        batch = encoder.encode_reports([report], monitor.telemetry.settings)
        monitor.observe_batch(decode_batch(batch))
    return monitor
