"""A replica's Prometheus metrics. No label value comes from a box, so the series are bounded."""

from collections.abc import Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from mirabel.common.metrics import create_family
from mirabel.coordinator.monitoring.box_states import count_cameras, count_states
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.wire.operator import GatewayState
from mirabel.wire.rollouts import RolloutState

VERSION_LAG_LABELS = ("0", "1", "2", "3+", "not_serving")


def count_boxes_by_lag(counts_by_version: dict[int, int], version: int) -> dict[str, int]:
    """Group boxes by how many versions they are behind `version`."""
    counts = dict.fromkeys(VERSION_LAG_LABELS, 0)
    for serving_version, count in counts_by_version.items():
        counts[VERSION_LAG_LABELS[get_lag_index(serving_version, version)]] += count
    return counts


def get_lag_index(serving_version: int, version: int) -> int:
    """Return a box's index in `VERSION_LAG_LABELS`."""
    return min(max(version - serving_version, 0), 3) if serving_version else 4


def _create_gauge(name: str, documentation: str, value: float) -> Metric:
    return GaugeMetricFamily(f"mirabel_{name}", documentation, value)


class FleetCollector(Collector):
    def __init__(self, monitor: FleetMonitor, has_fleet_figures: bool = True) -> None:
        self._monitor = monitor
        self._has_fleet_figures = has_fleet_figures

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_replica()
        if not self._has_fleet_figures:
            return
        yield from self._collect_rounds()
        yield from self._collect_totals()
        # A replica that takes no reports exports no gauge about boxes, rather than an old one.
        if self._monitor.is_live:
            yield from self._collect_boxes()
            yield from self._collect_live_errors()
            yield from self._collect_rollout()

    def _collect_replica(self) -> Iterator[Metric]:
        monitor, status = self._monitor, self._monitor.get_status()
        yield _create_gauge(
            "coordinator_ready",
            "1 if this replica takes part in receipts and commits.",
            status is not None and status.ready,
        )
        yield _create_gauge(
            "coordinator_leader",
            "1 if this replica is the leader.",
            status is not None and status.leader_id == monitor.replica_id,
        )
        yield _create_gauge(
            "coordinator_fault",
            "1 if this replica's disk fails or is slow, or its link to the metadata store fails.",
            monitor.has_slow_disk or (status is not None and status.fault is not None),
        )
        yield _create_gauge(
            "rounds_blocked",
            "1 if no round can commit, as far as this replica knows.",
            status is None or status.blocked_reason is not None,
        )
        yield _create_gauge(
            "fleet_warnings",
            "The warnings that `mirabel status` prints.",
            len(status.warnings) + len(monitor.list_alert_warnings()) if status else 0,
        )
        yield create_family(
            "coordinator_peer_ready",
            "1 if this replica sees the peer as ready.",
            "peer",
            ((name, peer is not None and peer.ready) for name, peer in monitor.replicas.items()),
        )
        yield create_family(
            "coordinator_uploads_total",
            "Upload requests that this replica took from boxes.",
            "result",
            ({"stored": 0} | monitor.upload_counts).items(),
        )
        yield CounterMetricFamily(
            "mirabel_coordinator_upload_bytes_total",
            "Update bytes that this replica took from boxes.",
            monitor.upload_bytes,
        )

    def _collect_rounds(self) -> Iterator[Metric]:
        monitor, status = self._monitor, self._monitor.get_status()
        yield create_family(
            "rounds_total",
            "Decided rounds that this replica has seen since it started.",
            "status",
            ((name, monitor.round_counts[name]) for name in ("committed", "skipped")),
        )
        yield CounterMetricFamily(
            "mirabel_idle_rounds_total",
            "Skipped rounds in which no box had an update to send.",
            monitor.idle_round_count,
        )
        if status is not None and (state := status.fleet) is not None:
            yield _create_gauge("round", "The open round.", state.round)
            yield _create_gauge(
                "round_remaining_seconds",
                "Time until the open round ends; negative while it closes.",
                state.remaining_s,
            )
            yield _create_gauge("frozen", "1 if an operator has frozen rounds.", state.frozen)
            yield _create_gauge("model_version", "The committed version.", state.model.version)
        if monitor.rounds:
            last = monitor.rounds[-1]
            yield create_family(
                "last_round_updates",
                "Updates in the last decided round.",
                "result",
                (("counted", last.update_count), ("rejected", last.rejected_count)),
            )
            yield _create_gauge(
                "last_round_commit_delay_seconds",
                "Time from the last decided round's end to its commit.",
                last.commit_delay_s,
            )

    def _collect_boxes(self) -> Iterator[Metric]:
        monitor = self._monitor
        is_reporting = monitor.find_reporting()
        reporting_count = int(is_reporting.sum())
        state_counts = count_states(monitor.classify_boxes())
        yield create_family(
            "fleet_boxes",
            "Boxes that this replica has heard from.",
            "state",
            (("reporting", reporting_count), ("silent", state_counts["silent"])),
        )
        states = [gateway.state for gateway in monitor.list_gateways()]
        yield create_family(
            "gateways",
            "Gateways on their own machines that have reported.",
            "state",
            ((state, states.count(state)) for state in get_args(GatewayState)),
        )
        yield create_family(
            "fleet_box_states",
            "Boxes by the state that `mirabel boxes` shows.",
            "state",
            state_counts.items(),
        )
        yield create_family(
            "fleet_cameras",
            "The reporting boxes' cameras.",
            "state",
            count_cameras(monitor.telemetry, is_reporting).items(),
        )
        yield _create_gauge(
            "fleet_failed_loads",
            "Reporting boxes that cannot load a model.",
            (is_reporting & (monitor.telemetry.statuses["failed_version"] > 0)).sum(),
        )
        yield _create_gauge(
            "fleet_unrecovered_boxes",
            "Boxes whose drift alarm has lasted for over two round periods.",
            len(monitor.unrecovered_box_ids),
        )
        yield create_family(
            "fleet_version_lag_boxes",
            "Reporting boxes, by the number of versions that they are behind.",
            "lag",
            count_boxes_by_lag(monitor.count_boxes_by_version(), monitor.get_version()).items(),
        )

    def _collect_rollout(self) -> Iterator[Metric]:
        rollout, canary = self._monitor.get_rollout(), self._monitor.canary.status
        state = "waiting" if canary and canary.waiting_reason else rollout and rollout.state
        yield create_family(
            "rollout_state",
            "1 for the state of the last rollout.",
            "state",
            ((name, name == state) for name in ("waiting", *get_args(RolloutState))),
        )
        yield _create_gauge(
            "rollout_fraction",
            "The share of the fleet in the running rollout's stage.",
            rollout.stages[rollout.stage_index] / 100 if rollout and rollout.is_running else 0,
        )
        yield _create_gauge(
            "canary_worse",
            "1 if the canary's error, refusals or failed loads are clearly worse.",
            canary is not None and canary.verdict == "worse",
        )

    def _collect_live_errors(self) -> Iterator[Metric]:
        monitor = self._monitor
        errors = [
            item
            for variant in range(VARIANT_COUNT_MAX + 1)
            for item in zip(
                ("current", "previous"),
                monitor.live_errors.compare_with_baseline(variant, monitor.known_task_names),
                strict=True,
            )
        ]
        if canaries := monitor.list_canaries():
            errors += [
                ("canary_trial", error)
                for error in monitor.compare_variants()
                if error.variant in {0, *canaries}
            ]
        for name, documentation in (
            ("labelled", "Answers of a model whose true label came back."),
            ("wrong", "Labelled answers of a model that were wrong."),
        ):
            family = GaugeMetricFamily(
                f"mirabel_model_{name}", documentation, labels=("period", "variant", "task")
            )
            for period, error in errors:
                for task, count in getattr(error, name).items():
                    family.add_metric((period, str(error.variant), task), count)
            yield family

    def _collect_totals(self) -> Iterator[Metric]:
        monitor = self._monitor
        totals = monitor.telemetry.get_totals()
        yield CounterMetricFamily(
            "mirabel_fleet_late_total", "Requests whose reply came after the deadline.", totals.late
        )
        for name, documentation, values in (
            ("offered", "Rows offered to boxes.", totals.offered),
            ("refused", "Rows refused at admission.", totals.refused),
            ("labelled", "Answers whose true label came back.", totals.labelled),
            ("wrong", "Labelled answers that were wrong.", totals.wrong),
        ):
            by_task = zip(monitor.task_names, values.tolist(), strict=True)
            yield create_family(f"fleet_{name}_total", documentation, "task", by_task)
        yield create_family(
            "fleet_device_seconds_total",
            "Device time, summed over boxes.",
            "activity",
            (("serving", totals.serving_s), ("training", totals.training_s)),
        )
        yield create_family(
            "task_weight",
            "The task's share of leftover compute.",
            "task",
            (monitor.get_task_weights() or {}).items(),
        )
