"""A replica's running assessment of the current canary."""

import math

from msgspec.structs import replace

from mirabel.coordinator.monitoring.telemetry import FleetTelemetry, Mask
from mirabel.coordinator.rollouts.comparison import assess_canary
from mirabel.coordinator.rollouts.evidence import Trial, start_period
from mirabel.wire.operator import FleetState
from mirabel.wire.rollouts import SUSPENSION_REASON, CanaryStatus, Rollout

ASSESSMENTS_PER_ROUND = 24
ASSESSMENT_INTERVAL_MIN_S, ASSESSMENT_INTERVAL_MAX_S = 0.25, 5.0
# A stall looks like a bad model at first, so `worse` must last this long, or for half a round.
CONFIRMATION_MAX_S = 60.0
SERVING_SHARE_MIN = 0.5  # of a stage's members, for it to pass


def find_trial(fleet: FleetState) -> Trial | None:
    canary = next((item for item in fleet.model.variants if item.canary), None)
    stage_index = fleet.rollout.stage_index if fleet.rollout and fleet.rollout.is_running else 0
    return Trial(canary.variant, canary.created_version, stage_index) if canary else None


class CanaryWatch:
    def __init__(self, telemetry: FleetTelemetry, round_period_s: float) -> None:
        self._telemetry = telemetry
        self._round_period_s = round_period_s
        interval_s = max(round_period_s / ASSESSMENTS_PER_ROUND, ASSESSMENT_INTERVAL_MIN_S)
        self._interval_s = min(interval_s, ASSESSMENT_INTERVAL_MAX_S)
        self._period_start_s = self._assessed_s = -math.inf
        self.status: CanaryStatus | None = None  # of `telemetry.trial`
        self._worse_since_s = math.inf
        self.is_due = False  # whether a rollout should act on that verdict now
        self._refusal: str | None = None  # of the last attempt to advance
        self._refused_s = -math.inf

    def record_refusal(self, reason: str, now_s: float) -> None:
        """Show why the rollout did not advance, and try again after a round period."""
        self._refusal, self._refused_s, self.is_due = reason, now_s, False
        if self.status:
            self.status = replace(self.status, waiting_reason=reason)

    def observe_fleet(self, fleet: FleetState, task_names: tuple[str, ...], now_s: float) -> None:
        """`task_names` are the stable model's, followed by those that other models have had."""
        telemetry, trial = self._telemetry, find_trial(fleet)
        telemetry.widen_model_counts(len(task_names))
        is_period_over = now_s - self._period_start_s >= self._round_period_s
        if trial != telemetry.trial or (trial is None and is_period_over):
            start_period(telemetry.model_counts)
            telemetry.trial, self._period_start_s, is_period_over = trial, now_s, False
            self.status, self.is_due, self._assessed_s = None, False, -math.inf
            self._worse_since_s, self._refused_s = math.inf, -math.inf
        if trial is None or now_s - self._assessed_s < self._interval_s:
            return
        statuses = telemetry.statuses
        is_serving: Mask = telemetry.find_reporting(now_s) & (statuses["variant"] == trial.variant)
        is_serving &= statuses["version"] >= trial.created_version
        rollout = fleet.rollout if fleet.rollout and fleet.rollout.is_running else None
        rates = dict(enumerate(rollout.gate_error_rates if rollout else ()))
        new_tasks = range(telemetry.settings.task_count, len(task_names))
        status = assess_canary(
            telemetry.model_counts,
            task_names,
            int(is_serving.sum()),
            {index: rates.get(index) for index in new_tasks},
        )
        if rollout and status.verdict != "worse":
            refusal = self._refusal if now_s - self._refused_s < self._round_period_s else None
            reason = _find_waiting_reason(rollout, status, fleet.frozen) or refusal
            status = replace(status, waiting_reason=reason)
        self.status, self._assessed_s = status, now_s
        if status.verdict == "worse":
            self._worse_since_s = min(self._worse_since_s, now_s)
            confirmation_s = min(self._round_period_s / 2, CONFIRMATION_MAX_S)
            self.is_due = now_s - self._worse_since_s >= confirmation_s
        else:
            self._worse_since_s = math.inf
            self.is_due = (
                is_period_over and status.verdict == "passed" and not status.waiting_reason
            )


def _find_waiting_reason(rollout: Rollout, status: CanaryStatus, is_frozen: bool) -> str | None:
    if not rollout.stages[rollout.stage_index]:
        return SUSPENSION_REASON
    if status.box_count < SERVING_SHARE_MIN * rollout.box_count:
        return f"{status.box_count} of its {rollout.box_count} boxes report and serve the model"
    if status.verdict == "undecided":
        return status.reason
    if rollout.is_at_last_stage:
        return "its last stage has passed"
    return "rounds are frozen" if is_frozen else None
