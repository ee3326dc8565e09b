"""What a replica derives from the boxes' reports: task weights and upload pacing."""

import asyncio
import zlib
from collections.abc import Iterable
from itertools import islice

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.fleet.mismatches import MismatchDetector
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.protocol.records import Architecture, Head, Tasks
from mirabel.coordinator.rounds.roster import Roster, get_entry
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.learning.policy.early_commits import EarlyCommitRule
from mirabel.learning.policy.policies import Policy
from mirabel.scheduling.cohorts import CandidateCounter, compute_thresholds
from mirabel.scheduling.controller import TaskWeightController
from mirabel.scheduling.demand import DemandReport, TaskGuidance
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import get_failover_s
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings

RELAYED_REPORT_COUNT_MAX = 1024  # in one heartbeat, which must beat its timeout on a lossy link
# Pacing spreads a round's uploads so that they arrive at no more than these rates, which two
# replicas sustain on one core each. A longer window costs the earliest boxes training time,
# so each rate gives way at a fraction of the period. Small updates leave more slack.
PACED_BYTES_PER_S = 200e6
PACED_UPLOADS_PER_S = 100
BYTES_WINDOW_FRACTION_MAX = 1 / 2
UPLOADS_WINDOW_FRACTION_MAX = 1 / 3


class GuidanceService:
    """Every replica hears every report and runs the controller, so a new leader's is already warm.

    Boxes get the leader's output, whichever replica they ask.
    """

    def __init__(
        self,
        fleet: FleetSettings,
        policy: Policy,
        monitor: FleetMonitor,
        peer_ids: Iterable[str],
    ) -> None:
        self._fleet = fleet
        self._policy = policy
        self.update_bytes = 0.0  # the expected size of an update of the current stable model
        self._monitor = monitor
        self.tasks = fleet.model.tasks  # of the current stable model
        self._controller: TaskWeightController | None = None
        self._early_commits = EarlyCommitRule(policy.early_commits, fleet.round_period_s)
        self.has_early_commits = False
        # By peer and sender. Counters are cumulative, so a newer report replaces an unsent one.
        self._unsent: dict[str, dict[tuple[str, int], Report]] = {key: {} for key in peer_ids}
        self._unforwarded: dict[str, dict[tuple[str, int], Report]] = {
            key: {} for key in self._unsent
        }
        self.mismatches = MismatchDetector(fleet)
        self.guidance: TaskGuidance | None = None
        self.roster = Roster()
        self._candidates = CandidateCounter(3 * get_report_interval_s(fleet.round_period_s))
        self.stable_lead_s = 0.0  # as in `TaskGuidance`

    def _start_controller(self, head: Head, tasks: Tasks) -> None:
        """Start from the leader's weights if they are known, or else from the last recorded."""
        tasks = self.tasks = tasks or self._fleet.model.tasks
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
        self._early_commits.add_known_boxes(self._monitor.telemetry.boxes)
        self._early_commits.add_known_boxes(
            box_id for box_id, entry in self._monitor.entries.items() if not entry.revoked
        )
        self._early_commits.exclude_boxes(self._monitor.inactive_box_ids, now_s)
        if self._controller is not None:
            guidance = self._controller.advance(now_s)
            if is_leader:
                counts = self._candidates.count_candidates(now_s)
                thresholds = compute_thresholds(counts, self._policy.aggregation.cohort_size)
                self.guidance = replace(
                    guidance, cohort_thresholds=thresholds, stable_lead_s=self.stable_lead_s
                )

    def limit_remaining_s(self, remaining_s: float) -> float:
        """Return how long the open round should still run, if `has_early_commits`."""
        now_s = asyncio.get_running_loop().time()
        return self._early_commits.limit_round_end(now_s + remaining_s, now_s) - now_s

    def accept_report(self, report: Report) -> None:
        """Take a report from a box, or raise `ValueError`."""
        demand = msgspec.structs.astuple(report.demand)
        for values in (*demand, report.model_labelled, report.model_wrong):
            if isinstance(values, tuple) and len(values) > TASK_COUNT_MAX:
                raise ValueError(f"a counter has {len(values)} tasks, at most {TASK_COUNT_MAX}")
        index = self.observe_report(report)
        for reports in self._unsent.values():
            reports[report.box_id, index] = report

    def observe_report(self, report: Report) -> int:
        """Return the sender's index among the boxes that use its id."""
        now_s = asyncio.get_running_loop().time()
        # Boxes that share an id have separate counters, which must not be subtracted.
        index = self.mismatches.observe_report(report, now_s)
        if self._controller is not None:
            sender = f"{report.box_id}/{index}" if index else report.box_id
            self._controller.observe_report(
                sender, _fit_demand(report.demand, len(self.tasks)), now_s
            )
        if index == 0:
            has_alarm = bool(report.demand.alarm_task_indices)
            self._early_commits.observe_alarm(report.box_id, has_alarm, now_s)
            self._monitor.observe_report(report)
            self._candidates.observe_candidacy(report.box_id, report.candidacy, now_s)
            self.roster.observe_entry(report.box_id, get_entry(report), now_s)
        return index

    def take_unsent_reports(self, peer_id: str) -> tuple[Report, ...]:
        return _take_reports(self._unsent[peer_id])

    def forward_report(self, report: Report, peer_ids: Iterable[str]) -> None:
        """Take a report from a replica that cannot reach `peer_ids`."""
        index = self.observe_report(report)
        for peer_id in self._unforwarded.keys() & peer_ids:
            self._unforwarded[peer_id][report.box_id, index] = report

    def take_unforwarded_reports(self, peer_id: str) -> tuple[Report, ...]:
        return _take_reports(self._unforwarded[peer_id])

    def compute_upload_lead_s(self, box_id: str) -> float:
        """Return how long before the round's end this box's upload should end."""
        # Boxes with an alarm are paced apart, so that a few of them can meet a short round.
        alarmed_ids = self._early_commits.alarmed_box_ids
        box_count = len(alarmed_ids if box_id in alarmed_ids else self._monitor.telemetry.boxes)
        if self.guidance and self.guidance.cohort_thresholds:
            box_count = min(box_count, len(self.roster))
        period_s = self._fleet.round_period_s
        return compute_pacing_lead_s(period_s, box_id, box_count, self.update_bytes)


def _take_reports(reports: dict[tuple[str, int], Report]) -> tuple[Report, ...]:
    return tuple(map(reports.pop, list(islice(reports, RELAYED_REPORT_COUNT_MAX))))


def _fit_demand(demand: DemandReport, task_count: int) -> DemandReport:
    """A box on a canary or on an older version may count more or fewer tasks."""
    counters = {
        name: (*values, *[0] * task_count)[:task_count]
        for name in ("offered", "refused", "labelled", "wrong", "backlog")
        if len(values := getattr(demand, name)) != task_count
    }
    return replace(demand, **counters) if counters else demand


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
