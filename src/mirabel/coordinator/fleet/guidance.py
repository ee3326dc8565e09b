"""What a replica derives from the boxes' reports: task weights and upload pacing."""

import asyncio
import math
import zlib

import numpy as np
from msgspec.structs import replace

from mirabel.coordinator.fleet.mismatches import MismatchDetector
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.report_batches import NO_GROUP, decode_batch
from mirabel.coordinator.monitoring.telemetry import count_values
from mirabel.coordinator.protocol.records import Architecture, Head, Tasks
from mirabel.coordinator.rounds.roster import Roster, get_entry
from mirabel.learning.policy.early_commits import EarlyCommitRule
from mirabel.learning.policy.policies import Policy
from mirabel.scheduling.cohorts import Bucket, compute_thresholds
from mirabel.scheduling.controller import TaskWeightController
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.upload_timing import get_failover_s
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings

# Pacing spreads a round's uploads so that they arrive at no more than these rates, which two
# replicas sustain on one core each. A longer window costs the earliest boxes training time,
# so each rate gives way at a fraction of the period. Small updates leave more slack.
PACED_BYTES_PER_S = 200e6
PACED_UPLOADS_PER_S = 100
BYTES_WINDOW_FRACTION_MAX = 1 / 2
UPLOADS_WINDOW_FRACTION_MAX = 1 / 3
REVIEWED_BOXES_PER_S = 25_000  # a larger fleet's cohorts and silences are computed less often


class GuidanceService:
    """Every replica gets every batch and runs the controller, so a new leader's is already warm.

    Boxes get the leader's output, whichever replica they ask.
    """

    def __init__(self, fleet: FleetSettings, policy: Policy, monitor: FleetMonitor) -> None:
        self._fleet = fleet
        self._policy = policy
        self.update_bytes = 0.0  # the expected size of an update of the current stable model
        self._monitor = monitor
        self.tasks = fleet.model.tasks  # of the current stable model
        self._controller: TaskWeightController | None = None
        self._early_commits = EarlyCommitRule(policy.early_commits, fleet.round_period_s)
        self.has_early_commits = False
        self.mismatches = MismatchDetector(fleet)
        self.guidance: TaskGuidance | None = None
        self.roster = Roster()
        monitor.on_restored_report = self._restore_announcement
        self._thresholds: dict[int, float] = {}
        self._reviewed_s = -math.inf
        self.stable_lead_s = 0.0  # as in `TaskGuidance`

    def _start_controller(self, head: Head, tasks: Tasks) -> None:
        """Start from the leader's weights if they are known, or else from the last recorded."""
        tasks = self.tasks = tasks or self._fleet.model.tasks
        self._monitor.set_task_count(len(tasks))
        if self.guidance and len(self.guidance.weights) != len(tasks):
            self.guidance = None
        weights = self.guidance.weights if self.guidance else None
        if weights is None and head.task_weights:
            weights = tuple(head.task_weights[task.name] for task in tasks)
        self._controller = TaskWeightController(
            [task.importance for task in tasks],
            self._policy.controller,
            weights,
            self._fleet.deadline_ms / 1000,
        )
        self.advance_controller(is_leader=self.guidance is None)

    def follow_model(self, head: Head, architecture: Architecture) -> None:
        """Start the controller, or start it again if a publish or a rollback changed the tasks."""
        tasks, anchoring = architecture
        trains_scales = anchoring is not None and not anchoring.trains_base
        self.has_early_commits = self._early_commits.follow_model(trains_scales)
        if self._controller is None or self.tasks != (tasks or self._fleet.model.tasks):
            self._start_controller(head, tasks)

    def advance_controller(self, is_leader: bool) -> None:
        now_s = asyncio.get_running_loop().time()
        telemetry = self._monitor.telemetry
        if (
            self._monitor.clock() - self._reviewed_s
            >= len(telemetry.indices) / REVIEWED_BOXES_PER_S
        ):
            self._review_boxes(now_s)
        if self._controller is not None:
            self._controller.observe_sums(telemetry.take_demand())
            guidance = self._controller.advance(now_s)
            if is_leader:
                self.guidance = replace(
                    guidance, cohort_thresholds=self._thresholds, stable_lead_s=self.stable_lead_s
                )

    def _review_boxes(self, now_s: float) -> None:
        monitor, telemetry = self._monitor, self._monitor.telemetry
        self._reviewed_s = monitor.clock()
        known_ids, inactive_ids = telemetry.take_activity(monitor.get_figures_time_s())
        self._early_commits.add_known_boxes(known_ids)
        self._early_commits.exclude_boxes(inactive_ids, now_s)
        statuses = telemetry.statuses
        is_candidate = monitor.find_reporting() & (statuses["group"] != NO_GROUP)
        groups, exponents = (statuses[name][is_candidate] for name in ("group", "exponent"))
        counts = count_values((groups.astype(np.int32) << 16) | exponents.view(np.uint16))
        self._thresholds = compute_thresholds(
            {
                Bucket(key >> 16, (key + 2**15) % 2**16 - 2**15): item
                for key, item in counts.items()
            },
            self._policy.aggregation.cohort_size,
        )

    def limit_remaining_s(self, remaining_s: float) -> float:
        """Return how long the open round should still run, if `has_early_commits`."""
        now_s = asyncio.get_running_loop().time()
        return self._early_commits.limit_round_end(now_s + remaining_s, now_s) - now_s

    def observe_batch(self, batch: bytes) -> None:
        """Take a gateway's batch of reports, or raise `ValueError`."""
        now_s = asyncio.get_running_loop().time()
        unexpected_reports, roster_reports = self._monitor.observe_batch(decode_batch(batch))
        for report in unexpected_reports:
            self.mismatches.observe_report(report, now_s)
        for report in roster_reports:
            self.roster.observe_entry(report.box_id, get_entry(report), now_s)
        for box_id, has_alarm in self._monitor.telemetry.take_alarms():
            self._early_commits.observe_alarm(box_id, has_alarm, now_s)

    def _restore_announcement(self, report: Report, age_s: float) -> None:
        reported_s = asyncio.get_running_loop().time() - age_s
        self.roster.observe_entry(report.box_id, get_entry(report), reported_s)

    def count_uploaders(self, has_alarm: bool, is_early: bool = False) -> int:
        """Return how many boxes share the window in which uploads are paced."""
        alarmed_count = len(self._early_commits.alarmed_box_ids)
        count = alarmed_count if has_alarm else len(self._monitor.telemetry.indices)
        is_sampled = self.guidance is not None and bool(self.guidance.cohort_thresholds)
        # The roster still lists the boxes that will skip an early round, or have yet to draw.
        is_one_cohort = has_alarm or is_early
        count_max = self._policy.aggregation.cohort_size if is_one_cohort else len(self.roster)
        return max(min(count, count_max) if is_sampled else count, 1)


def compute_pacing_lead_s(
    round_period_s: float, box_id: str, box_count: int, update_bytes: float
) -> float:
    window_s = max(
        min(
            box_count * update_bytes / PACED_BYTES_PER_S, BYTES_WINDOW_FRACTION_MAX * round_period_s
        ),
        min(box_count / PACED_UPLOADS_PER_S, UPLOADS_WINDOW_FRACTION_MAX * round_period_s),
    )
    position = zlib.crc32(box_id.encode()) / 2**32
    return get_failover_s(round_period_s) + position * window_s
