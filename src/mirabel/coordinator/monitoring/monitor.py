"""What one replica knows about the fleet. All of it is soft state, bounded in size."""

import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from mirabel.coordinator.monitoring.telemetry import FleetTelemetry, Usage
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import ReplicaStatus

SAMPLE_INTERVAL_S = 2.0
SAMPLE_COUNT_MAX = 600
ROUND_COUNT_MAX = 30


@dataclass(frozen=True, slots=True)
class FleetSample:
    time_s: float
    box_count: int  # boxes that are reporting
    rates: Usage
    task_weights: dict[str, float] | None


@dataclass(frozen=True, slots=True)
class RoundSummary:
    round: int
    status: str
    reason: str | None
    version: int
    update_count: int
    rejected_count: int
    task_weights: dict[str, float]
    commit_delay_s: float
    observed_s: float


class FleetMonitor:
    """Call every method from the replica's event loop. None of them blocks."""

    def __init__(
        self, replica_id: str, fleet: FleetSettings, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self.replica_id = replica_id
        self.fleet = fleet
        self.clock = clock
        self.telemetry = FleetTelemetry(len(fleet.model.tasks))
        self.replicas: dict[str, ReplicaStatus | None] = {}
        self.samples: deque[FleetSample] = deque(maxlen=SAMPLE_COUNT_MAX)
        self.rounds: deque[RoundSummary] = deque(maxlen=ROUND_COUNT_MAX)
        self.last_manifest: Manifest | None = None
        self.round_counts: Counter[str] = Counter()
        self.upload_counts: Counter[str] = Counter()
        self.upload_bytes = 0

    def observe_report(self, report: Report) -> None:
        """Record a report that this replica received from a box or from another replica."""
        self.telemetry.observe_report(report, self.clock())

    def observe_manifest(self, manifest: Manifest) -> None:
        """Record a decided round. Pass rounds in ascending order; a repeat is ignored."""
        if self.last_manifest is not None and manifest.round <= self.last_manifest.round:
            return
        self.last_manifest = manifest
        self.round_counts[manifest.status] += 1
        self.rounds.append(
            RoundSummary(
                round=manifest.round,
                status=manifest.status,
                reason=manifest.reason,
                version=manifest.version,
                update_count=len(manifest.updates),
                rejected_count=len(manifest.rejected),
                task_weights=manifest.task_weights,
                commit_delay_s=manifest.commit_delay_s,
                observed_s=self.clock(),
            )
        )

    def observe_replica(self, replica_id: str, status: ReplicaStatus | None) -> None:
        """Record a replica's status, or `None` if it did not answer.

        Call it about once a second for every replica, including this one: it drives sampling.
        """
        self.replicas[replica_id] = status
        now_s = self.clock()
        if not self.samples or now_s - self.samples[-1].time_s >= SAMPLE_INTERVAL_S:
            self.telemetry.forget_old_boxes(now_s)
            self.samples.append(self.sample_fleet(now_s))

    def observe_upload(self, result: str, byte_count: int) -> None:
        """Count one upload request. `result` is "stored" or the code of its `ErrorReply`."""
        self.upload_counts[result] += 1
        self.upload_bytes += byte_count

    def get_status(self) -> ReplicaStatus | None:
        """Return this replica's own last status."""
        return self.replicas.get(self.replica_id)

    def get_task_weights(self) -> dict[str, float] | None:
        """Return the leader's task weights if it answers, and otherwise this replica's copy."""
        status = self.get_status()
        if status is None:
            return None
        leader = self.replicas.get(status.leader_id) if status.leader_id else None
        return (leader or status).task_weights

    def count_boxes_by_version(self) -> dict[int, int]:
        """Count the reporting boxes by the version that they serve."""
        return self.telemetry.count_boxes_by_version(self.clock())

    def get_last_report(self, box_id: str) -> tuple[Report, float] | None:
        """Return a box's newest report and its age in seconds."""
        record = self.telemetry.boxes.get(box_id)
        return None if record is None else (record.report, self.clock() - record.received_s)

    def sample_fleet(self, now_s: float) -> FleetSample:
        records = self.telemetry.list_reporting_boxes(now_s)
        rates = self.telemetry.sum_rates(records)
        return FleetSample(now_s, len(records), rates, self.get_task_weights())
