"""What one replica knows about the fleet. All of it is soft state, bounded in size."""

import math
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from datetime import datetime

import numpy as np
from msgspec.structs import replace

from mirabel.coordinator.fleet.explanation import (
    Absences,
    find_absences,
    find_corrections,
    group_by_reason,
    is_ended_by_command,
)
from mirabel.coordinator.fleet.gateways import GatewayTable
from mirabel.coordinator.fleet.mismatches import format_ids
from mirabel.coordinator.monitoring.box_states import (
    classify_boxes,
    find_learning_failures,
    list_camera_warnings,
    list_load_warnings,
)
from mirabel.coordinator.monitoring.live_errors import LiveErrors
from mirabel.coordinator.monitoring.report_batches import (
    ReportBatch,
    RowSettings,
    normalize_valid_reports,
)
from mirabel.coordinator.monitoring.telemetry import (
    LATE_DURATION_S,
    FleetTelemetry,
    Indices,
    Mask,
    NewestRow,
    Usage,
    count_values,
)
from mirabel.coordinator.rollouts.comparison import find_busiest, find_informative
from mirabel.coordinator.rollouts.membership import FleetBoxes
from mirabel.coordinator.rollouts.watch import CanaryWatch
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.policy.policies import get_policy
from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import GatewayStatus, LiveError, ReplicaStatus
from mirabel.wire.rollouts import Rollout

SAMPLE_INTERVAL_S = 2.0
SAMPLE_COUNT_MAX = 600
ROUND_COUNT_MAX = 30
_OUTAGE_MIN_S = 2.0  # between two observations of a ready replica
# In a quiet fleet with a good model, these follow from having little to teach.
_ROUTINE_REJECTIONS = ("no_examples", "too_few_contributors")
# A round with no update is idle if every unrevoked box is absent for one of these reasons.
_IDLE_ABSENCES = {"nothing_new", "no_attempt", "early_round", "canary", "offline"}
_SMALL_ROUND_COUNT = 3  # this many in a row with too few contributors are a warning
_TREND_ROUND_COUNT = 2  # a version that lasts this many round periods starts a new interval
RECOVERY_ROUND_COUNT = 2  # learning should end a drift alarm within this many round periods


@dataclass(frozen=True, slots=True)
class FleetSample:
    time_s: float
    box_count: int  # behind `rates`
    rates: Usage | None  # `None` during an outage of this replica, and until the boxes report
    late_total: float  # a short burst can fall between the two reports that `rates` compares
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
    decided_s: float | None  # by the monitor's clock
    absent_count: int
    decided_at: str | None
    gate_accuracies: dict[str, float] | None
    # The gate's accuracies by variant. The tags are left out, since one may name a box.
    canaries: dict[int, dict[str, float] | None]


class FleetMonitor:
    """Call every method from the replica's event loop. None of them blocks."""

    def __init__(
        self,
        replica_id: str,
        fleet: FleetSettings,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self.replica_id = replica_id
        self.fleet = fleet
        self.clock = clock
        self.task_names = fleet.model.task_names
        self.known_task_names = self.task_names  # also of canaries and earlier versions
        controller = get_policy(fleet.policy, fleet.policy_overrides).controller
        settings = RowSettings(len(self.task_names), controller, fleet.deadline_ms / 1000)
        self.telemetry = FleetTelemetry(settings, fleet.round_period_s, clock())
        self.live_errors = LiveErrors(_TREND_ROUND_COUNT * fleet.round_period_s)
        self.canary = CanaryWatch(self.telemetry, fleet.round_period_s)
        self.last_ready_s: float | None = None
        self._active_s, self._outage_end_s = math.inf, -math.inf
        self.stopped_s: float | None = None  # when the previous process saved its reports
        self.replicas: dict[str, ReplicaStatus | None] = {}
        self.samples: deque[FleetSample] = deque(maxlen=SAMPLE_COUNT_MAX)
        self.rounds: deque[RoundSummary] = deque(maxlen=ROUND_COUNT_MAX)
        self.last_manifest: Manifest | None = None
        self.first_round = 0  # the round that was open when this replica started
        self.round_counts: Counter[str] = Counter()  # from `first_round` on
        self.idle_round_count = 0  # of the skipped ones
        self.upload_counts: Counter[str] = Counter()
        self.upload_bytes = 0
        self.has_slow_disk = False
        self.gateways = GatewayTable(self.telemetry.is_revoked, clock)
        # It gets each report from before this replica's start, and that report's age.
        self.on_restored_report: Callable[[Report, float], None] = lambda report, age_s: None
        self._rejections: deque[dict[str, str]] = deque(maxlen=2)
        self._learning_failures: dict[str, str] = {}  # the cause by box, as of the last sample
        self.unrecovered_box_ids: list[str] = []  # those whose drift alarm outlasts the recovery

    def observe_batch(self, batch: ReportBatch) -> tuple[list[Report], list[Report]]:
        """Record reports. Return those whose rows did not apply, and those for the roster.

        The former are few: a box has booted or moved, or a batch was lost.
        """
        telemetry, now_s, roster_reports = self.telemetry, self.clock(), list[Report]()
        self._record_activity(now_s)
        is_continued, parts, reports = telemetry.find_continuations(batch), [batch], []
        newest_rows: list[NewestRow] = []
        if not is_continued.all():
            reports = normalize_valid_reports(batch.contents[~is_continued])
            measured, newest_rows = telemetry.measure_reports(reports, now_s)
            parts = [batch.select_rows(is_continued), measured]
        for part in parts:
            if len(part.rows):
                contents = part.contents[telemetry.add_batch(part, now_s)]
                roster_reports += (item.report for item in normalize_valid_reports(contents))
                self.live_errors.add_labels(part.labels[:, 1:], self.get_version())
        for row in newest_rows:
            telemetry.restore_newest_boot(row, now_s)
            roster_reports.append(row.received.report)
        # Two boxes with one id must be seen to alternate, and a reboot's delayed reports must not.
        reports += (row.received for row in newest_rows if row.order == "concurrent")
        ended_ids = {row.received.report.box_id for row in newest_rows if row.order == "ended"}
        return [x.report for x in reports if x.report.box_id not in ended_ids], roster_reports

    @property
    def takes_reports(self) -> bool:
        return self.last_ready_s is not None and self.clock() - self.last_ready_s <= _OUTAGE_MIN_S

    def set_task_count(self, task_count: int) -> None:
        if task_count != self.telemetry.settings.task_count:
            self.telemetry.set_settings(replace(self.telemetry.settings, task_count=task_count))

    def observe_manifest(
        self, manifest: Manifest, decision: tuple[int, float] | None = None
    ) -> None:
        """Record a decided round. Pass rounds in ascending order; a repeat is ignored.

        `decision` is as `HeadView.last_decision`. A manifest's delay ends before its replication.
        """
        if self.last_manifest is not None and manifest.round <= self.last_manifest.round:
            return
        self.last_manifest, delay_s = manifest, manifest.commit_delay_s
        # A replica that was away has heard of the decision late.
        if decision and decision[0] == manifest.round and self.takes_reports:
            is_timely = self.clock() - decision[1] > self._outage_end_s
            delay_s = max(delay_s, decision[1]) if is_timely else delay_s
        if manifest.round >= self.first_round:
            self.round_counts[manifest.status] += 1
            reasons = manifest.absent.keys() - {"revoked"}
            is_idle = manifest.reason == "no_updates" and reasons <= _IDLE_ABSENCES
            is_idle &= reasons != {"offline"}  # no box could say whether it had an update
            self.idle_round_count += is_idle
        if not is_ended_by_command(manifest):
            self._rejections.append(
                {
                    item.box_id: item.reason
                    for item in manifest.rejected
                    if item.reason not in _ROUTINE_REJECTIONS
                }
                | {item.box_id: item.note for item in manifest.updates if item.note == "no_compute"}
                | {item.box_id: item.note for item in manifest.rejected if item.note}
            )
        self.rounds.append(
            RoundSummary(
                round=manifest.round,
                status=manifest.status,
                reason=manifest.reason,
                version=manifest.version,
                update_count=len(manifest.updates),
                rejected_count=len(manifest.rejected),
                task_weights=manifest.task_weights,
                commit_delay_s=delay_s,
                decided_s=self._convert_decision_time(manifest),
                absent_count=sum(
                    manifest.absent_counts.values() or map(len, manifest.absent.values())
                ),
                decided_at=manifest.decided_at,
                gate_accuracies=manifest.gate_accuracies,
                canaries={
                    item.variant: item.gate_accuracies
                    for item in manifest.variants
                    if item.canary_tag
                },
            )
        )

    def _convert_decision_time(self, manifest: Manifest) -> float | None:
        if manifest.decided_at is None:
            return None
        age_s = time.time() - datetime.fromisoformat(manifest.decided_at).timestamp()
        return self.clock() - max(age_s, 0.0)

    def observe_replica(self, replica_id: str, status: ReplicaStatus | None) -> None:
        """Record a replica's status, or `None` if it did not answer.

        Call it about once a second for every replica, including this one: it drives sampling.
        """
        self.replicas[replica_id] = status
        now_s = self.clock()
        if (own_status := self.get_status()) is not None and own_status.ready:
            self._record_readiness(now_s)
            if own_status.fleet:
                self.live_errors.observe_model(own_status.fleet.model, now_s)
            # The weights name the current version's tasks, to which a publish may have added.
            if own_status.task_weights and tuple(own_status.task_weights) != self.task_names:
                self.task_names = tuple(own_status.task_weights)
                self.set_task_count(len(self.task_names))
            if own_status.fleet:
                names = max(self.task_names, self.known_task_names, key=len)
                self.canary.observe_fleet(own_status.fleet, names, now_s)
        if not self.samples or now_s - self.samples[-1].time_s >= SAMPLE_INTERVAL_S:
            telemetry = self.telemetry
            telemetry.expire_boxes(now_s)
            self.samples.append(self.sample_fleet(now_s))
            telemetry.mark_sampled()
            is_reporting = telemetry.find_reporting(now_s)
            failures = find_learning_failures(telemetry, is_reporting, self._rejections)
            self._learning_failures = failures
            recovery_s = RECOVERY_ROUND_COUNT * self.fleet.round_period_s
            is_unrecovered = is_reporting & (telemetry.statuses["alarm_duration_s"] > recovery_s)
            self.unrecovered_box_ids = telemetry.box_ids[is_unrecovered].tolist()

    def _record_readiness(self, now_s: float) -> None:
        for start_s in (self.last_ready_s, self.stopped_s):
            if start_s is not None and now_s - start_s > _OUTAGE_MIN_S:
                self.telemetry.record_outage(start_s, now_s)
                self._outage_end_s = now_s
        if not self.takes_reports:
            self.gateways.restart_timeouts()
        self.last_ready_s, self.stopped_s = now_s, None
        self._record_activity(now_s)

    def _record_activity(self, now_s: float) -> None:
        """This replica is ready, or gets reports from a peer."""
        if now_s - self._active_s > LATE_DURATION_S:
            self.telemetry.records["follows_long_outage"] = True
        self._active_s = now_s

    def observe_upload(self, result: str, byte_count: int) -> None:
        """Count one upload request. `result` is "stored" or the code of its `ErrorReply`."""
        self.upload_counts[result] += 1
        self.upload_bytes += byte_count

    def get_status(self) -> ReplicaStatus | None:
        """Return this replica's own last status."""
        return self.replicas.get(self.replica_id)

    def get_version(self) -> int:
        status = self.get_status()
        return status.fleet.model.version if status and status.fleet else 0

    @property
    def is_live(self) -> bool:
        """Whether the figures are current. A replica takes reports only while it is ready."""
        status = self.get_status()
        return status is not None and status.ready

    def get_figures_time_s(self) -> float:
        """Return the time that the figures describe. A box is not silent if nobody listens."""
        return self.clock() if self.is_live or self.last_ready_s is None else self.last_ready_s

    def find_reporting(self) -> Mask:
        return self.telemetry.find_reporting(self.get_figures_time_s())

    def classify_boxes(self) -> Indices:
        """Return the index in `BOX_STATES` of each row of `telemetry`."""
        now_s = self.get_figures_time_s()
        return classify_boxes(self.telemetry, self._learning_failures, self.get_version(), now_s)

    def list_warnings(self) -> tuple[str, ...]:
        causes: dict[str, Collection[str]] = {
            f"boxes added nothing to their last two rounds ({cause})": box_ids
            for cause, box_ids in group_by_reason(self._learning_failures).items()
        }
        causes["the error is high, and two rounds have not lowered it"] = self.unrecovered_box_ids
        causes[
            "boxes refuse labels whose id is not a UUID. Send the answer's label_token, or set "
            "server.unique_request_ids if no id ever repeats"
        ] = self.telemetry.box_ids[self.telemetry.statuses["refuses_label_ids"]].tolist()
        warnings = [f"{text}: {format_ids(ids)}" for text, ids in causes.items() if ids]
        is_reporting = self.find_reporting()
        warnings += list_camera_warnings(self.telemetry, is_reporting, self.task_names)
        warnings += list_load_warnings(self.telemetry, is_reporting)
        rollout, canary = self.get_rollout(), self.canary.status
        if rollout and rollout.state == "withdrawn":
            warnings.append(
                f"the rollout of version {rollout.version} was withdrawn. "
                "`mirabel rollout abort` ends this warning"
            )
        elif canary and canary.verdict == "worse":
            names = ", ".join(item.name for item in canary.comparisons if item.verdict == "worse")
            warnings.append(
                f"the canary is clearly worse than the stable model in {names}. "
                "`mirabel rollout abort` withdraws it"
            )
        reasons = [item.reason for item in self.rounds][-_SMALL_ROUND_COUNT:]
        if reasons.count("too_few_contributors") == _SMALL_ROUND_COUNT:
            warnings.append(
                f"the last {_SMALL_ROUND_COUNT} rounds were skipped, since a step of fewer than "
                "three boxes would reveal their images. Start more boxes, or set "
                "shares_small_steps with `mirabel small-steps on`"
            )
        return tuple(warnings)

    def list_gateways(self) -> tuple[GatewayStatus, ...]:
        return self.gateways.list_statuses()

    def list_alert_warnings(self) -> list[str]:
        """Return what `MirabelGatewaySilent` and `MirabelModelWorse` report. It names no box."""
        warnings = [
            f"{item.id} is silent" for item in self.list_gateways() if item.state == "silent"
        ]
        return warnings + self.live_errors.list_warnings(self.known_task_names)

    def get_rollout(self) -> Rollout | None:
        status = self.get_status()
        return status.fleet.rollout if status and status.fleet else None

    def list_boxes(self) -> FleetBoxes:
        telemetry = self.telemetry
        is_known = ~telemetry.records["is_revoked"]
        is_reporting = is_known & self.find_reporting()
        is_informative = is_reporting & find_informative(telemetry.model_counts)
        is_busy = find_busiest(telemetry.model_counts, is_informative)
        masks = is_known, is_reporting, is_informative, is_busy
        return FleetBoxes(*(telemetry.box_ids[mask].tolist() for mask in masks))

    def list_canaries(self) -> list[int]:
        status = self.get_status()
        variants = status.fleet.model.variants if status and status.fleet else ()
        return [item.variant for item in variants if item.canary]

    def compare_variants(self) -> list[LiveError]:
        status = self.get_status()
        if status is None or status.fleet is None:
            return []
        return self.live_errors.compare_variants(status.fleet.model, self.known_task_names)

    def list_absences(
        self,
        round_number: int,
        base_version: int,
        uploader_ids: Collection[str],
        upload_reasons: Mapping[str, str] | None = None,
    ) -> tuple[Absences, Absences]:
        """Return `absent` and `previously_absent` for the manifest of `round_number`."""
        last, now_s = self.last_manifest, self.clock()
        absent = find_absences(
            self.telemetry,
            round_number,
            base_version,
            uploader_ids,
            now_s,
            upload_reasons or {},
        )
        is_previous = last is not None and last.round == round_number - 1
        return absent, find_corrections(self.telemetry, last) if last and is_previous else {}

    def get_task_weights(self) -> dict[str, float] | None:
        """Return the leader's task weights if it answers, and otherwise this replica's copy."""
        status = self.get_status()
        if status is None:
            return None
        leader = self.replicas.get(status.leader_id) if status.leader_id else None
        return (leader or status).task_weights

    def count_boxes_by_version(self) -> dict[int, int]:
        """Count the reporting boxes by the version that they serve."""
        return count_values(self.telemetry.statuses["version"][self.find_reporting()])

    def count_boxes_by_variant(self) -> Counter[int]:
        """Count the reporting boxes by the variant that they serve."""
        variants = self.telemetry.statuses["variant"][self.find_reporting()]
        return Counter(count_values(np.minimum(variants, VARIANT_COUNT_MAX)))

    def get_last_report(self, box_id: str) -> tuple[Report, float] | None:
        """Return a box's newest report and its age in seconds."""
        index = self.telemetry.indices.get(box_id)
        if index is None or (report := self.telemetry.get_report(index)) is None:
            return None
        return report, self.clock() - float(self.telemetry.records["received_s"][index])

    def sample_fleet(self, now_s: float) -> FleetSample:
        box_count, rates = (self.is_live and self.telemetry.measure_rates(now_s)) or (0, None)
        late_total = self.telemetry.get_totals().late
        return FleetSample(now_s, box_count, rates, late_total, self.get_task_weights())
