"""What a replica shows while it cannot tell whether a credential was replaced.

Its health is current. The fleet's figures are those of the last moment at which it accepted
credentials, so a credential that was replaced since then learns nothing new about the fleet.
"""

from collections.abc import Iterator
from typing import Any

import msgspec
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from mirabel.coordinator.monitoring.metrics import FleetCollector
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.snapshot import build_snapshot, describe_health


class LastFigures(Collector):
    def __init__(self, monitor: FleetMonitor) -> None:
        """`monitor` must still be empty, since the replica has not read the revocations yet."""
        self._monitor = monitor
        self._collector = FleetCollector(monitor)
        self.capture_figures()

    def capture_figures(self) -> None:
        self._captured_at_s = self._monitor.clock()
        self._snapshot = msgspec.json.encode(build_snapshot(self._monitor))
        self._metrics = list(self._collector.collect_progress())
        status = self._monitor.get_status()
        self._is_frozen = bool(status and status.fleet and status.fleet.frozen)

    def collect(self) -> Iterator[Metric]:
        yield from self._collector.collect_health()
        elapsed_s = self._monitor.clock() - self._captured_at_s
        for metric in self._metrics:
            if metric.name == "mirabel_round_remaining_seconds" and not self._is_frozen:
                remaining_s = metric.samples[0].value - elapsed_s
                yield GaugeMetricFamily(metric.name, metric.documentation, remaining_s)
            else:
                yield metric

    def encode_snapshot(self) -> bytes:
        snapshot: dict[str, Any] = msgspec.json.decode(self._snapshot)
        elapsed_s = self._monitor.clock() - self._captured_at_s
        ages = [(snapshot, "figures_age_s"), *((item, "age_s") for item in snapshot["rounds"])]
        for item, key in ages:
            if item[key] is not None:
                item[key] += elapsed_s
        return msgspec.json.encode(snapshot | describe_health(self._monitor) | {"is_live": False})
