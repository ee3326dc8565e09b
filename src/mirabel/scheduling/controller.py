"""The drift-plus-penalty controller that splits the fleet's leftover compute among tasks.

Each task has a virtual queue Q. Its share of the fleet's pressure, a, fills the queue, and the
share granted, p, drains it:

    a = normalise(importance * (offered rate + backlog / deadline) * error rate)
    p = argmin V * KL(p || uniform) - Q . p = softmax(Q / V)
    dQ/dt = a - p

Reports only determine a, so their staleness is outside the feedback loop. README.md has
the derivation.
"""

import itertools
import math
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.common.structs import NonNegativeFloat, PositiveFloat, Settings
from mirabel.scheduling.demand import DemandReport, TaskGuidance

Vector = NDArray[np.float64]

# Q / V spans at most this range, which bounds the time that a starved task needs to recover.
_LOGIT_RANGE = 6.0
# The queues have converged after this many integration steps, so a longer gap needs no more.
_STEP_COUNT_MAX = 2000
_LABEL_FRACTION_WINDOW_S = 120.0
_PRIOR_LABEL_COUNT = 5.0
_REPORT_INTERVAL_MAX_S = 15.0  # of a connected box, including its tick
# A gap between any two reports counts as at most this part of `expiry_s`. The rest is the time that
# the other boxes have to return after the first.
_GAP_EXPIRY_FRACTION = 1 / 6
DEMAND_FIELD_COUNT = 5  # of `measure_demand`
HELD_FIELD_COUNT = 2  # the first ones, which hold until the box reports again or expires


class ControllerSettings(Settings, frozen=True):
    penalty_weight_s: PositiveFloat = 1.0  # V: larger is smoother and slower
    # The part of the split that is divided equally, whatever the pressure.
    floor_share: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.3
    backlog_weight: NonNegativeFloat = 1.0  # 0 makes demand the offered rate alone
    demand_window_s: PositiveFloat = 1.0
    error_window_s: PositiveFloat = 20.0
    # A task's error window grows until it holds this many labels, which steadies small fleets.
    label_count_min: NonNegativeFloat = 300.0
    expiry_s: PositiveFloat = 90.0  # a box that is silent for this long has no demand
    warmup_s: NonNegativeFloat = 5.0  # the initial weights hold this long after the first rate
    box_rate_max_per_s: PositiveFloat = 50_000.0  # clips what one box can claim for one task


def measure_demand(
    previous: DemandReport,
    report: DemandReport,
    task_count: int,
    settings: ControllerSettings,
    deadline_s: float,
) -> list[float] | None:
    """Return what a box adds to the fleet's demand, or `None` unless `report` follows `previous`.

    The result has each task's rate, then each one's backlog, offered rows, labels and wrong
    answers. Those of different boxes can be added.
    """
    interval_s = report.uptime_s - previous.uptime_s
    if report.sequence <= previous.sequence or interval_s <= 0:
        return None
    rate_max = settings.box_rate_max_per_s
    count_max = rate_max * min(interval_s, settings.expiry_s)
    # Otherwise the first box to return from an outage would outweigh the others' recent labels.
    scale = min(max(settings.error_window_s, _REPORT_INTERVAL_MAX_S) / interval_s, 1.0)
    demand = [0.0] * (DEMAND_FIELD_COUNT * task_count)
    columns = itertools.zip_longest(
        *(report.offered, report.labelled, report.wrong, report.backlog),
        *(previous.offered, previous.labelled, previous.wrong),
        fillvalue=0,
    )
    for task, counts in zip(range(task_count), columns, strict=False):
        offered, claimed, wrong = (
            counts[0] - counts[4],
            counts[1] - counts[5],
            counts[2] - counts[6],
        )
        offered, claimed = max(offered, 0), max(claimed, 0)
        # Only the rows that a box was offered can wait, or get a label.
        labelled = min(claimed, max(counts[0] - counts[5], offered), count_max)
        demand[task::task_count] = (
            min(offered / interval_s, rate_max),
            min(counts[3], offered, rate_max * deadline_s),
            scale * min(offered, count_max),
            scale * labelled,
            scale * min(max(wrong, 0), claimed) * labelled / max(claimed, 1),
        )
    return demand


class ExpiryClock:
    """The time by which demand and labels age. It stops while no box at all reports.

    Otherwise an outage would expire the boxes in turn, and the weights would follow the last few.
    """

    def __init__(self, settings: ControllerSettings) -> None:
        self._gap_max_s = _GAP_EXPIRY_FRACTION * settings.expiry_s
        self._reported_s, self._time_s = -math.inf, 0.0  # of the last report: real, and own time

    def get_time_s(self, now_s: float) -> float:
        return self._time_s + min(now_s - self._reported_s, self._gap_max_s)

    def record_report(self, now_s: float) -> float:
        """Return `get_time_s(now_s)`."""
        self._reported_s, self._time_s = now_s, self.get_time_s(now_s)
        return self._time_s


@dataclass(slots=True)
class _BoxState:
    report: DemandReport
    received_s: float  # by the `ExpiryClock`
    held: list[float]


class DemandEstimator:
    """Fleet-wide demand and error rate per task, from late, repeated or reordered reports."""

    def __init__(self, task_count: int, settings: ControllerSettings, deadline_s: float) -> None:
        self._settings = settings
        self._deadline_s = deadline_s
        self._task_count = task_count
        self._boxes: OrderedDict[str, _BoxState] = OrderedDict()  # least recently heard first
        self._clock = ExpiryClock(settings)
        self._decayed_s = math.inf  # by that clock, up to which the labels have decayed
        # The sum of `measure_demand`. A list is several times faster than an array at this size.
        self._sums = [0.0] * (DEMAND_FIELD_COUNT * task_count)
        self._labelled: Vector = np.zeros(task_count)
        self._wrong: Vector = np.zeros(task_count)
        # Offered requests and labels over a window that is long against the labels' delay.
        self._recent_offered: Vector = np.zeros(task_count)
        self._recent_labelled: Vector = np.zeros(task_count)
        self.rate_per_s: Vector = np.zeros(task_count)
        self.backlog: Vector = np.zeros(task_count)

    @property
    def has_demand(self) -> bool:
        return sum(self._sums[: self._task_count]) > 1e-6

    @property
    def error_rates(self) -> Vector:
        """The posterior mean under a uniform prior."""
        rates: Vector = (self._wrong + 1) / (self._labelled + 2)
        return rates

    @property
    def label_fractions(self) -> tuple[float, ...]:
        """Labels per offered request. A task with few of them tends to the fleet's fraction."""
        labelled, offered = self._recent_labelled, self._recent_offered
        if not (labelled.any() and offered.any()):
            return ()
        prior_offered = _PRIOR_LABEL_COUNT * offered.sum() / labelled.sum()
        fractions = (labelled + _PRIOR_LABEL_COUNT) / (offered + prior_offered)
        return tuple(np.minimum(fractions, 1).tolist())

    def observe_report(self, box_id: str, report: DemandReport, now_s: float) -> None:
        counters = (report.offered, report.refused, report.labelled, report.wrong, report.backlog)
        if any(len(counter) != self._task_count for counter in counters):
            raise ValueError(f"every counter of a report must have {self._task_count} values")
        box = self._boxes.get(box_id)
        if box is None:
            held = [0.0] * (HELD_FIELD_COUNT * self._task_count)
            self._boxes[box_id] = _BoxState(report, self._clock.record_report(now_s), held)
            return
        # The first report of a boot is only a baseline: its counters cover an unknown period.
        if report.boot_id == box.report.boot_id:
            demand = measure_demand(
                box.report, report, self._task_count, self._settings, self._deadline_s
            )
            if demand is None:
                return
            self._replace_demand(box, demand)
        box.report, box.received_s = report, self._clock.record_report(now_s)
        self._boxes.move_to_end(box_id)

    def observe_sums(self, sums: Vector) -> None:
        self._sums = sums.ravel().tolist()

    def advance(self, now_s: float, elapsed_s: float) -> None:
        self._remove_expired_boxes(now_s)
        rates, backlog, offered, labelled, wrong = np.reshape(self._sums, (DEMAND_FIELD_COUNT, -1))
        held_count = HELD_FIELD_COUNT * self._task_count
        self._sums[held_count:] = [0.0] * (len(self._sums) - held_count)
        gain = -math.expm1(-elapsed_s / self._settings.demand_window_s)
        self.rate_per_s += gain * (np.maximum(rates, 0) - self.rate_per_s)
        self.backlog += gain * (np.maximum(backlog, 0) - self.backlog)
        decay = math.exp(-elapsed_s / _LABEL_FRACTION_WINDOW_S)
        self._recent_offered = decay * (self._recent_offered + offered)
        self._recent_labelled = decay * (self._recent_labelled + labelled)
        self._labelled += labelled
        self._wrong += wrong
        if offered.any():
            self._clock.record_report(now_s)
        previous_s, self._decayed_s = self._decayed_s, self._clock.get_time_s(now_s)
        decay = math.exp(min(previous_s - self._decayed_s, 0) / self._settings.error_window_s)
        for task, count in enumerate(self._labelled.tolist()):
            if count > self._settings.label_count_min:
                retained = max(decay, self._settings.label_count_min / count)
                self._labelled[task] *= retained
                self._wrong[task] *= retained

    def _replace_demand(self, box: _BoxState, demand: list[float]) -> None:
        columns = itertools.zip_longest(self._sums, demand, box.held, fillvalue=0.0)
        self._sums = [total + (new - old) for total, new, old in columns]
        box.held = demand[: len(box.held)]

    def _remove_expired_boxes(self, now_s: float) -> None:
        while self._boxes:
            box_id, box = next(iter(self._boxes.items()))
            if self._clock.get_time_s(now_s) - box.received_s < self._settings.expiry_s:
                return
            self._replace_demand(self._boxes.pop(box_id), [])
            if not self._boxes:  # rounding errors must not pass for demand
                self._sums[: self._task_count] = [0.0] * self._task_count


class TaskWeightController:
    """Call `advance` about once a second, after `observe_sums` or each report's `observe_report`.

    All take amortised time that is independent of the fleet's size. The state is soft: a new
    leader passes the last recorded weights as `initial_weights`.
    """

    def __init__(
        self,
        importances: Sequence[float],
        settings: ControllerSettings,
        initial_weights: Sequence[float] | None = None,
        deadline_s: float = 0.15,
    ) -> None:
        self._importances = np.array(importances, np.float64)
        self._settings = settings
        self._deadline_s = deadline_s
        self._estimator = DemandEstimator(len(importances), settings, deadline_s)
        self._floor = settings.floor_share / len(importances)
        self._logits: Vector = np.zeros(len(importances))  # Q / V
        if initial_weights is not None:
            if len(initial_weights) != len(importances):
                raise ValueError(f"initial_weights must have {len(importances)} values")
            self._set_logits(np.log(np.maximum(np.array(initial_weights) - self._floor, 1e-12)))
        self._now_s: float | None = None
        self._observed_s = 0.0  # for how long there has been demand

    def observe_report(self, box_id: str, report: DemandReport, now_s: float) -> None:
        """Raise `ValueError` if `report` has the wrong number of tasks."""
        self._estimator.observe_report(box_id, report, now_s)

    def observe_sums(self, sums: Vector) -> None:
        """`sums` adds `measure_demand` over the boxes. Its counts are those since `advance`."""
        self._estimator.observe_sums(sums)

    def advance(self, now_s: float) -> TaskGuidance:
        """Integrate the queues up to `now_s`. Without demand, the weights stay as they are."""
        elapsed_s = 0.0 if self._now_s is None else max(now_s - self._now_s, 0.0)
        self._now_s = now_s
        self._estimator.advance(now_s, elapsed_s)
        if self._estimator.has_demand:
            self._observed_s += elapsed_s
            if self._observed_s > self._settings.warmup_s:
                self._integrate_queues(elapsed_s)
        weights = self._floor + (1 - self._settings.floor_share) * self._compute_shares()
        demand = tuple(self._estimator.rate_per_s.tolist())
        return TaskGuidance(tuple(weights.tolist()), demand, self._estimator.label_fractions)

    def _integrate_queues(self, elapsed_s: float) -> None:
        backlog_per_s = self._settings.backlog_weight * self._estimator.backlog / self._deadline_s
        demand = self._estimator.rate_per_s + backlog_per_s
        pressure = self._importances * demand * self._estimator.error_rates
        if pressure.sum() <= 0:
            return
        arrivals = pressure / pressure.sum()
        # The softmax's Jacobian has eigenvalues of at most 1/2, so steps of at most V cannot
        # overshoot, however irregularly `advance` is called.
        duration = min(elapsed_s / self._settings.penalty_weight_s, _STEP_COUNT_MAX)
        step_count = math.ceil(duration)
        for _ in range(step_count):
            drift = arrivals - self._compute_shares()
            self._set_logits(self._logits + duration / step_count * drift)

    def _set_logits(self, logits: Vector) -> None:
        self._logits = np.maximum(logits - logits.max(), -_LOGIT_RANGE)

    def _compute_shares(self) -> Vector:
        exponentials = np.exp(self._logits)
        shares: Vector = exponentials / exponentials.sum()
        return shares
