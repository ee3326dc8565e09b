"""Local training on one box. The caller owns the clock and charges each step's units."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import numpy as np

from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model import scales
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.class_mix import ClassMix
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.policy.settings import FLOAT_BITS
from mirabel.learning.training.alignment import Aligner, Estimate
from mirabel.learning.training.class_prior import ClassPrior
from mirabel.learning.training.gradients import Batch, BatchGradient, compute_gradients
from mirabel.learning.training.operations import OperationCounter, compute_step_units
from mirabel.learning.training.optimizer import create_optimizer
from mirabel.learning.training.pooled_steps import (
    FIT_STEP_COUNT_MIN,
    STEP_FRAME_COUNT,
    PooledSteps,
    compute_fit_fraction,
)
from mirabel.learning.training.preservation import TaskPreserver
from mirabel.learning.training.recentering import PASS_ROW_COUNT, compute_recentering
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.training.trajectory import Trajectory
from mirabel.learning.training.unused_labels import UnusedLabels, UsedLabels
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance

# Bounds the priority of a task that has almost no labels.
_LABEL_SHARE_MIN = 1e-3
_PRIORITY_MIN = 1e-6
# A drifted task's examples are used this many times as often as the others.
_DRIFT_PRIORITY = 3.0
# More new examples than this share the extra epochs, so that a round's steps last until its end.
_DRIFT_EXAMPLE_COUNT = 40
# In a drift of the inputs, fewer labelled frames give worse statistics than alignment does.
_STATISTICS_FRAME_COUNT_MIN = 384
# This many within this time show a stream of labels, which soon corrects the first statistics.
_STREAM_FRAME_COUNT_MIN, _STREAM_WINDOW_S = 64, 15.0
# This many frames that lack classes found a variant at once, since waiting would not add classes.
_FOUNDING_FRAME_COUNT_MIN = 32
# With no alignment, so few help only a model that errs this often; the alarm may be false.
_STATISTICS_ERROR_RATE_MIN = 0.4
# The statistics and scales of fewer steps are worse than a variant's own, so they count in part.
_WHOLE_UPDATE_STEP_COUNT = 32
# Fewer steps of a whole model cover only the start of a new drift's repair. Their update is
# lengthened in proportion, up to the factor.
_FOUNDING_STEP_COUNT, _FOUNDING_FACTOR_MAX = 8, 2.0
_RECENT_ROW_FRACTION = 0.9  # of a batch; the other rows are replayed
_CHECKED_FRAME_COUNT = 32  # labelled frames that judge an alignment; at least half as many
_PASS_COUNT_PER_STEP = 3  # a gradient takes the time of this many forward passes

# An update has steps of one kind: "fit" for few labels, "pooled" for fewer, "alignment" for none.
StepKind = Literal["labels", "fit", "pooled", "alignment"]


@dataclass(frozen=True, slots=True)
class Step:
    units: float
    batch: Batch
    kind: StepKind = "labels"
    sequences: tuple[int, int] = (0, 0)  # it was drawn from the labels after one, up to the other
    positions: Array = field(default_factory=lambda: np.zeros(0, np.int64))  # of its labels


class Progress(NamedTuple):
    """What an update would hold now."""

    record: TrainingRecord
    used_labels: UsedLabels  # once the update has counted
    parameters: FloatArray  # a view that the next step changes, or empty for an update of zeros
    fraction: float = 1.0  # of their change that the update holds


@dataclass(slots=True)
class _Round:
    base_version: int
    trajectory: Trajectory
    task_weight_sums: Array
    start_sequence: int  # of the newest label that preceded the round
    end_sequence: int = 0  # of the newest label that preceded a step
    spent_credit: float = 0.0
    scale_gradients: ScaleGradients | None = None  # created by the first step
    preserver: TaskPreserver | None = None
    has_measured_drift: bool = False
    lacks_compute: bool = False  # so it has an update even with no step
    has_undrawn_labels: bool = False  # after the last step
    estimate: Estimate | None = None  # of the alignment that the weights hold
    pooled_steps: PooledSteps | None = None
    has_batch_statistics: bool = False  # steps on labels have set the running statistics
    has_many_frames: bool = False  # for those steps, which an alignment would otherwise replace
    is_fit: bool = False  # steps on labels have kept them
    # A fit and its delta. It remains the update until enough steps with batch statistics follow.
    replaced_fit: tuple[Progress, FloatArray | None] | None = None

    @property
    def is_pooled(self) -> bool:
        return self.is_fit or self.pooled_steps is not None

    def restart_steps(self, shifts: Weights) -> None:
        """As `Trajectory.restart`. The examples still count, once another step has run."""
        self.trajectory.restart(shifts)
        self.task_weight_sums[:] = 0
        self.spent_credit = 0.0
        self.lacks_compute = self.has_batch_statistics = self.is_fit = False
        self.has_many_frames = False
        self.estimate = self.pooled_steps = self.replaced_fit = None


class LocalLearner:
    """Turns examples and idle compute into one update per round. Deterministic for a seed.

    An update uses up only the labels that its steps drew, so steps continue past the epochs until
    each is drawn. Every round trains on a label, until `start_round` is told that it is used up.
    """

    def __init__(self, model: Model, policy: Policy, costs: ComputeCosts, seed: int) -> None:
        self._model = model
        self._policy = policy
        self._settings = policy.training
        self._costs = costs
        self._uncharged_operations = OperationCounter()  # of the previous step
        self._store = ExampleStore(model, self._settings, self._uncharged_operations, seed)
        self._optimizer = create_optimizer(model, self._settings, self._uncharged_operations, seed)
        self._prior = ClassPrior(model)
        self._task_weights: Array = np.full(model.task_count, 1 / model.task_count)
        self._task_priorities: Array = np.ones(model.task_count, np.float32)
        self._epoch_counts = np.full(model.task_count, self._settings.epoch_count_max)
        self._drift_priorities = np.ones(model.task_count, np.float32)
        self._round: _Round | None = None
        self._sample_credit = 0.0  # new labels earn it and steps spend it
        self.labels = UnusedLabels(model.task_count)
        self.overflow_count = 0  # of the rounds that deferred labels which the store had replaced
        self._has_drift_epochs = False
        self._aligner = Aligner(model) if model.trains_scales and self._settings.enabled else None
        self._is_stable = True  # whether the base is the stable model
        self._drifted_cameras = frozenset[tuple[int, float]]()
        self._is_alarmed = False
        self.is_founding = False  # whether an update would found a variant, whatever its base
        self.is_late = False  # as in `TrainingRecord`
        self.preserved_task_indices = frozenset[int]()  # unless a batch has their labels
        self.new_drift_task_index: int | None = None  # whose drift the base model has not learned
        if self._settings.enabled:
            # A PyTorch backbone counts its operations once, which takes about 2 s. In the first
            # step, that would outlast the early round that the first labels cause.
            compute_step_units(model, costs, 1, OperationCounter())

    @property
    def step_count(self) -> int:
        return 0 if self._round is None else self._round.trajectory.step_count

    @property
    def is_awaiting_alignment(self) -> bool:
        """Whether the box has a new drift and no update, but may soon have one."""
        aligner = self._aligner
        if not (
            aligner and aligner.expects_estimate and self._drifted_cameras and self._is_alarmed
        ):
            return False
        progress = self.get_progress()
        return progress is None or (progress.record.is_pooled and self._prefers_alignment())

    @property
    def free_row_count(self) -> int:
        """How many deferred labels fit beside the unused ones, and those that are yet to come."""
        return max(self._store.ring_capacity // 2 - len(self.labels), 0)

    def add_examples(
        self,
        examples: Examples,
        now_s: float,
        positions: Array | None = None,
        time_s: float | None = None,
    ) -> None:
        """`positions` is as in `UnusedLabels`. By default they follow the previous call's.

        `time_s` dates the examples, if they are older than `now_s`.
        """
        if positions is None:
            positions = self.labels.sequence + 1 + np.arange(len(examples))
        rows = self._model.can_train(examples.labels, examples.task_indices)
        examples, positions = examples.select_rows(rows), positions[rows]
        if not self._settings.enabled or len(examples) == 0:
            return
        time_s = now_s if time_s is None else time_s
        self.labels.add_labels(examples, positions, time_s)
        self.labels.mark_outliers(self._store.add_examples(examples, time_s, positions))
        self._prior.count_labels(examples.task_indices)
        self._update_drifted_tasks(now_s)
        self._sample_credit += float(self._epoch_counts[examples.task_indices].sum())

    def set_class_mix(self, mix: ClassMix) -> None:
        """`mix` is that of the gate's data, which the steps preserve."""
        self._prior.set_reference(mix)

    def earn_first_step(self) -> None:
        """Labels that are too few to earn a step get one."""
        self._sample_credit = max(self._sample_credit, self._settings.batch_size)

    def add_frames(self, frames: Array, task_masks: Sequence[int] = ()) -> None:
        """Take unlabelled frames of the cameras that `set_input_drift` named, oldest first."""
        if self._aligner is not None and self._drifted_cameras:
            self._aligner.add_frames(frames, task_masks)

    def set_input_drift(
        self, cameras: tuple[tuple[int, float], ...], task_indices: frozenset[int], is_alarmed: bool
    ) -> None:
        """`cameras` have their onsets, and ask for `task_indices`.

        `is_alarmed` means that the base does not fit them.
        """
        if self._aligner is not None:
            self._aligner.task_indices = task_indices
        if self._aligner is not None and not self._drifted_cameras.issubset(cameras):
            self._aligner.discard_frames()
            if (state := self._round) and state.estimate:
                self._restart_steps(state)
        self._drifted_cameras, self._is_alarmed = frozenset(cameras), is_alarmed

    def count_untrained_examples(self) -> None:
        """Add the examples that wait for compute to the weight of this round's update."""
        if self._round is not None and not self._round.is_pooled:
            self._round.lacks_compute, self._round.end_sequence = True, self.labels.sequence

    def start_round(
        self,
        base_weights: Weights,
        base_version: int,
        used_labels: UsedLabels | None = None,
        is_stable: bool = True,
    ) -> None:
        """Train from `base_weights`, which must stay valid until the next call returns.

        `used_labels` is that of the last counted update. By default, the previous round's update
        was counted.
        """
        model, labels = self._model, self.labels
        if used_labels is None and self._round and self._round.replaced_fit:
            used_labels = self._round.replaced_fit[0].used_labels
        elif used_labels is None:
            used_labels = labels.compute_used_labels(self._count_update_labels())
        labels.use_labels(used_labels)
        labels.clear_marks()
        self.overflow_count += labels.defer_absent_labels(self._store.get_positions())
        self._store.use_labels(used_labels)
        self._round = None  # frees two copies of the model before the next are made
        self._optimizer.start_round()
        extrapolation = 0.0 if model.anchoring else self._settings.extrapolation
        trajectory = Trajectory(model, base_weights, extrapolation)
        self._round = _Round(base_version, trajectory, np.zeros(model.task_count), labels.sequence)
        self._is_stable = is_stable
        self._prior.start_round(base_weights)
        if self._aligner is not None:
            self._aligner.start_round(base_weights, is_stable)
        if labels:  # earlier steps on them are lost
            credit = float(self._epoch_counts @ labels.count_by_task(len(labels))[0])
            self._sample_credit = max(self._sample_credit, credit)
            self.earn_first_step()

    def discard_examples(self, task_index: int, before_s: float) -> None:
        """Declare that the task drifted at `before_s`. Its older examples are only restyled.

        Those that are unused are deferred.
        """
        positions = self._store.discard_examples(task_index, before_s)
        self.labels.defer_labels(task_index, before_s, positions)
        if len(positions):
            self._prior.restart_mix(self._store.count_new_examples())
        if len(positions) and self._model.trains_scales and (state := self._round):
            # The running statistics describe the old conditions, and the learning rate has decayed.
            self._restart_steps(state)

    def defer_restored_examples(self, positions: Array) -> None:
        self.labels.defer_restored_labels(positions)
        if self._store.drop_examples(positions) and self._model.trains_scales and self._round:
            self._restart_steps(self._round)

    def set_guidance(self, guidance: TaskGuidance) -> None:
        """Train on each task in proportion to its labels times its weight over the fleet's labels.

        The fleet's labels of a task are its demand times the fraction that gets a label.
        """
        if not self._settings.use_task_weights:
            return
        self._task_weights = np.array(guidance.weights)
        label_rates = np.array(guidance.demand_per_s)
        if len(guidance.label_fractions) == len(label_rates):
            label_rates *= guidance.label_fractions
        if label_rates.any():
            label_shares = np.maximum(label_rates / label_rates.sum(), _LABEL_SHARE_MIN)
            priorities = np.maximum(self._task_weights / label_shares, _PRIORITY_MIN)
            self._task_priorities = priorities.astype(np.float32)

    def plan_step(self, now_s: float) -> Step | None:
        """Return the next step, or `None` if there is nothing to train on until more arrives."""
        settings, costs = self._settings, self._costs
        if step := self.plan_alignment(now_s):
            return step
        if self._round is None:
            return None
        if self._aligner is not None and self._has_few_frames(self._round, now_s):
            return self._plan_pooled_step(self._round, now_s)
        if not self._is_step_due(self._round):
            return None
        slots = self._store.find_recent_slots(now_s)
        self._sample_credit = min(self._sample_credit, self._epoch_counts.max() * len(slots))
        if len(slots) == 0 or self._round.trajectory.step_count >= settings.step_count_max:
            return None
        batch = self._draw_batch(self._round.trajectory.weights, slots, now_s)
        if batch is None:
            return None
        units = self._recenter_model(self._round, slots)
        units += compute_step_units(
            self._model, costs, self._count_charged_rows(batch), self._uncharged_operations
        )
        self._uncharged_operations.total = 0.0
        return Step(units, batch, "labels", (0, self.labels.sequence), self._store.drawn_positions)

    def has_due_step(self, now_s: float) -> bool:
        """Return whether more compute would add to the update. It discards no finished step."""
        if not self.labels:
            return self.step_count == 0 and self.plan_alignment(now_s) is not None
        if self._round is None or self.step_count == 0:
            return self.plan_step(now_s) is not None
        return self._is_step_due(self._round) and self.step_count < self._settings.step_count_max

    def plan_alignment(self, now_s: float) -> Step | None:
        """A new drift is aligned first. Then labels overrule that: on this box, or in the base."""
        aligner, state = self._aligner, self._round
        if not (aligner and state and self._drifted_cameras):
            return None
        if state.has_batch_statistics and not self._is_provisional(state, now_s):
            return None
        if len(self.labels) and not self._prefers_alignment():
            return None
        frame_count = self._store.count_frames(self._store.find_recent_slots(now_s))
        has_new_drift = self._is_alarmed and (frame_count == 0 or self.is_founding)
        if aligner.has_labelled_base and not has_new_drift:
            return None
        if self._has_many_frames(now_s) and self._covers_classes(now_s):
            return None
        self._apply_estimate(state, aligner)  # of earlier rounds
        if aligner.unchecked and (step := self._plan_label_check()):
            return step
        if (frames := aligner.plan_pass()) is None:
            return None
        row_count = len(frames) // _PASS_COUNT_PER_STEP
        units = compute_step_units(self._model, self._costs, row_count, OperationCounter())
        return Step(units, Batch(frames, np.zeros(0, np.intp), np.zeros(0, np.int64)), "alignment")

    def _plan_label_check(self) -> Step | None:
        """It draws no label: the update has only the alignment."""
        counts, wrong_counts = self.labels.count_by_task(len(self.labels))
        if sum(wrong_counts) == sum(counts):  # no step can lose on labels of mistakes alone
            return None
        positions = self.labels.list_labels(0)[0][-_CHECKED_FRAME_COUNT * self._model.task_count :]
        frames = self._store.read_frames(positions, _CHECKED_FRAME_COUNT, self._task_priorities)
        if frames is None or len(frames[0].inputs) < _CHECKED_FRAME_COUNT // 2:
            return None
        row_count = 2 * len(frames[0].inputs) // _PASS_COUNT_PER_STEP
        units = compute_step_units(self._model, self._costs, row_count, OperationCounter())
        return Step(units, frames[0], "alignment")

    def run_step(self, step: Step) -> None:
        if self._round is None:
            raise RuntimeError("run_step was called before start_round")
        if step.kind == "alignment" and self._aligner is not None:
            with np.errstate(all="ignore"):
                if len(step.batch.labels):
                    self._aligner.check_labels(step.batch)
                else:
                    self._aligner.run_pass()
            self._apply_estimate(self._round, self._aligner)
            return
        if step.kind == "pooled":
            self._run_pooled_step(self._round, step)
            return
        if step.kind == "fit" and not self._round.is_fit:
            self._restart_steps(self._round)
            self._round.is_fit = True
        elif step.kind == "labels" and self._aligner and not self._round.has_batch_statistics:
            self._start_batch_statistics(self._round)
        trajectory, optimizer = self._round.trajectory, self._optimizer
        with np.errstate(all="ignore"):
            gradients, error = self._compute_gradients(self._round, step)
            optimizer.apply_step(trajectory.weights, gradients, error)
        self._uncharged_operations.add_operations(element_count=trajectory.record_step())
        credit = max(self._settings.batch_size, len(step.batch.labels))
        # A fit's first steps, and those for undrawn labels, need no credit and leave no debt.
        is_free = step.kind == "fit" or self._sample_credit < self._settings.batch_size
        self._sample_credit -= min(credit, self._sample_credit) if is_free else credit
        self._round.spent_credit += credit
        self._round.task_weight_sums += self._task_weights
        self._round.end_sequence = self.labels.sequence
        self.labels.mark_trained(step.positions, step.sequences[1])
        self._store.mark_drawn(step.positions)
        self._round.has_undrawn_labels = self._store.count_undrawn() > 0
        fit = self._round.replaced_fit
        if fit and self.step_count >= min(fit[0].record.step_count, _WHOLE_UPDATE_STEP_COUNT):
            self._round.replaced_fit = None

    def get_progress(self) -> Progress | None:
        """Return `None` if no label and no unlabelled frame counts."""
        state, label_count = self._round, self._count_update_labels()
        if state and state.replaced_fit:
            return state.replaced_fit[0]
        if state is None or not (label_count or state.estimate):
            return None
        step_count = state.trajectory.step_count
        example_counts, wrong_counts = self.labels.count_by_task(label_count, is_trained=True)
        # The newest labels wait for a drift's remaining epochs, but the steps have drawn from them.
        arrival_counts = self.labels.count_arrivals(self.labels.count_labels(state.end_sequence))
        if not (any(example_counts) or any(arrival_counts) or state.estimate):
            return None
        has_untrained = any(np.greater(arrival_counts, example_counts))
        weights = state.task_weight_sums / step_count if step_count else self._task_weights
        _, frame_count, pass_count = state.estimate or (None, 0, 0)
        record = TrainingRecord(
            example_counts,
            wrong_counts,
            tuple(weights.tolist()),
            step_count + pass_count,
            state.base_version,
            unlabelled_count=frame_count,
            is_pooled=state.is_pooled,
            arrival_counts=arrival_counts if has_untrained else (),
        )
        # A box with no wrong answer has nothing new to teach. It sends zeros, which compress to a
        # few bytes, and not nothing: its weight keeps a few other boxes from moving the model far.
        is_correct = self._policy.aggregation.weighting == "errors" and not any(wrong_counts)
        is_correct &= not state.is_pooled
        if is_correct and label_count < len(self.labels):  # the steps also drew the newer labels
            is_correct = not any(self.labels.count_by_task(len(self.labels), is_trained=True)[1])
        is_zero = (is_correct or step_count == 0) and state.estimate is None
        parameters = np.zeros(0, np.float32) if is_zero else state.trajectory.vector
        fraction = self._compute_update_fraction(state, record)
        return Progress(record, self.labels.compute_used_labels(label_count), parameters, fraction)

    def build_update(self) -> bytes | None:
        """Encode the progress so far, with no side effect. `None` as in `get_progress`."""
        progress = self.get_progress()
        return None if progress is None else self.encode_progress(progress)

    def encode_progress(self, progress: Progress) -> bytes:
        """`progress` must be from after the last step."""
        return encode_delta(
            self._model, self._policy, progress.record, self._compute_delta(progress)
        )

    def _compute_delta(self, progress: Progress) -> FloatArray | None:
        if len(progress.parameters) == 0 or self._round is None:
            return None
        if self._round.replaced_fit:
            return self._round.replaced_fit[1]
        factor = self._compute_founding_factor(progress.record.step_count)
        delta = self._round.trajectory.compute_delta(self._optimizer.finish_update, factor)
        if progress.fraction < 1:
            delta *= progress.fraction
        return delta

    def _start_batch_statistics(self, state: _Round) -> None:
        """Discard the steps that assumed other statistics. The round may end right after this."""
        fit = None
        if state.is_fit and not self._prefers_alignment() and (progress := self.get_progress()):
            parameters = progress.parameters.copy()
            fit = (progress._replace(parameters=parameters), self._compute_delta(progress))
        if state.estimate or self.step_count:
            self._restart_steps(state)
        state.has_batch_statistics, state.replaced_fit = True, fit

    def _compute_update_fraction(self, state: _Round, record: TrainingRecord) -> float:
        """Return the fraction of the round's change that its update holds."""
        if state.is_fit:
            return compute_fit_fraction(sum(record.example_counts))
        if state.has_batch_statistics and not self._prefers_alignment():
            return math.sqrt(min(record.step_count / _WHOLE_UPDATE_STEP_COUNT, 1))
        return 1.0 if self._model.trains_scales else self._prior.update_fraction

    def _compute_founding_factor(self, step_count: int) -> float:
        """Only an update that founds a variant is lengthened: later ones would overshoot."""
        has_new_drift = self.is_founding and self.new_drift_task_index is not None
        if not has_new_drift or self._model.anchoring or not self._settings.extrapolation:
            return 1.0
        if self._round is None or not self._is_step_due(self._round):
            return 1.0
        return min(max(_FOUNDING_STEP_COUNT / max(step_count, 1), 1.0), _FOUNDING_FACTOR_MAX)

    def _is_step_due(self, state: _Round) -> bool:
        return self._sample_credit >= self._settings.batch_size or state.has_undrawn_labels

    def _clear_marks(self) -> None:
        self.labels.clear_marks()
        self._store.clear_marks()

    def _restart_steps(self, state: _Round) -> None:
        self._optimizer.start_round()
        self._clear_marks()
        state.restart_steps({})
        state.scale_gradients = None

    def _apply_estimate(self, state: _Round, aligner: Aligner) -> None:
        if aligner.estimate is state.estimate:
            return
        self._restart_steps(state)
        if aligner.estimate is not None:
            aligner.apply_estimate(aligner.estimate, state.trajectory.weights)
            state.estimate = aligner.estimate

    def _prefers_alignment(self) -> bool:
        """If so, few labels wait for the variant, in whose statistics their steps are valid."""
        return self._is_stable or self.is_founding

    def _is_provisional(self, state: _Round, now_s: float) -> bool:
        """Labels can precede the first alignment, with which the drift's other boxes found it."""
        state.has_many_frames = state.has_many_frames or self._has_many_frames(now_s)
        return self._prefers_alignment() and not state.has_many_frames

    def _has_few_frames(self, state: _Round, now_s: float) -> bool:
        """Whether the labelled frames would give worse statistics than the base or alignment."""
        if state.has_batch_statistics:
            return False
        if not self._covers_classes(now_s):
            return True
        counts, wrong_counts = self.labels.count_by_task(len(self.labels))
        is_mostly_right = sum(wrong_counts) < _STATISTICS_ERROR_RATE_MIN * sum(counts)
        has_drift = self.is_late or self._drifted_cameras
        if has_drift and (state.estimate or not self._is_stable or is_mostly_right):
            return not self._has_many_frames(now_s)
        frame_count = self._store.count_frames(self._store.find_recent_slots(now_s))
        return frame_count < self._settings.scales.batch_size // 2

    def _covers_classes(self, now_s: float) -> bool:
        """The statistics of frames that lack classes would remove what tells the classes apart."""
        store = self._store
        return self._prior.covers_classes(*store.read_labels(store.find_recent_slots(now_s)))

    def _has_many_frames(self, now_s: float) -> bool:
        store = self._store
        return (
            store.count_frames(store.find_recent_slots(now_s)) >= _STATISTICS_FRAME_COUNT_MIN
            or store.count_streamed_frames(now_s - _STREAM_WINDOW_S) >= _STREAM_FRAME_COUNT_MIN
        )

    def _plan_pooled_step(self, state: _Round, now_s: float) -> Step | None:
        """Fit the recent frames if they fill a batch. Otherwise each label is in one step."""
        if state.estimate and self._prefers_alignment():
            return None
        # A drift's first labels wait a round for more. A weak variant would end the early rounds.
        is_new = self.is_founding and not self.is_late
        is_new = is_new and self.labels.count_labels(state.start_sequence) == 0
        slots = self._store.find_recent_slots(now_s)
        frame_count = self._store.count_frames(slots)
        if is_new and (frame_count < _FOUNDING_FRAME_COUNT_MIN or self._covers_classes(now_s)):
            return None
        if self.labels and frame_count >= self._settings.scales.batch_size // 2:
            return self._plan_fit_step(state, slots, now_s)
        start = state.end_sequence if state.pooled_steps else 0
        positions, sequences = self.labels.list_labels(start)
        if start == 0 and self._is_one_scene(state, positions):
            return None
        frames = self._store.read_frames(positions, STEP_FRAME_COUNT, self._task_priorities)
        if frames is None:
            return None
        batch, index = frames
        units = compute_step_units(self._model, self._costs, len(batch.inputs), OperationCounter())
        end = int(sequences[index])
        return Step(units, batch, "pooled", (start, end), self._store.drawn_positions)

    def _plan_fit_step(self, state: _Round, slots: Array, now_s: float) -> Step | None:
        step_count = self.step_count if state.is_fit else 0
        is_due = self._is_step_due(state)
        if step_count >= (self._settings.step_count_max if is_due else FIT_STEP_COUNT_MIN):
            return None
        if (batch := self._draw_batch(state.trajectory.weights, slots, now_s)) is None:
            return None
        row_count = self._count_charged_rows(batch)
        units = compute_step_units(self._model, self._costs, row_count, OperationCounter())
        return Step(units, batch, "fit", (0, self.labels.sequence), self._store.drawn_positions)

    def _is_one_scene(self, state: _Round, positions: Array) -> bool:
        """Whether several requests have labels, and all show a covered lens or a frozen frame."""
        frames = self._store.read_frames(positions, len(positions), self._task_priorities)
        if frames is None or np.bincount(frames[0].task_indices).max() < 2:
            return False
        return not _has_variation(state.trajectory.weights, frames[0].inputs)

    def _run_pooled_step(self, state: _Round, step: Step) -> None:
        model, trajectory = self._model, state.trajectory
        start, end = step.sequences
        if (steps := state.pooled_steps) is None:
            if start:  # the steps before it have been discarded
                return
            self._restart_steps(state)
            steps = PooledSteps(model, trajectory.base_weights, self._settings.scales, self._prior)
        with np.errstate(all="ignore"):
            steps.add_batch(step.batch)
        state.pooled_steps, state.end_sequence = steps, end
        self.labels.mark_trained(step.positions, end)
        counts, _ = self.labels.count_by_task(len(self.labels), is_trained=True)
        delta = steps.compute_delta(sum(counts))
        trajectory.vector[:] = model.flatten_parameters(trajectory.base_weights) + delta
        trajectory.record_step()
        state.task_weight_sums += self._task_weights

    def _count_update_labels(self) -> int:
        """Return how many of the oldest unused labels this round's update may use up."""
        state = self._round
        if state is None or not (state.trajectory.step_count or state.lacks_compute):
            return 0
        label_count = self.labels.count_labels(state.end_sequence)
        credit = self._sample_credit
        is_complete = state.lacks_compute or state.pooled_steps is not None
        if is_complete or not self._has_drift_epochs or credit < self._settings.batch_size:
            return label_count
        # The round ends before a drift's epochs do. An update needs a label, so the remaining
        # epochs keep their share of the labels. Otherwise one step would use up a whole batch.
        remaining_fraction = credit / (credit + state.spent_credit)
        return label_count - int(min(label_count, _DRIFT_EXAMPLE_COUNT) * remaining_fraction)

    def _recenter_model(self, state: _Round, slots: Array) -> float:
        """If a new drift has moved the inputs, start again for them. Return the units spent."""
        model, task_index = self._model, self.new_drift_task_index
        if task_index is None or state.has_measured_drift or model.anchoring is not None:
            return 0.0
        change = self._store.measure_change(slots, task_index)
        state.has_measured_drift = change is not None
        if change is None or not change.has_shift:
            return 0.0
        trajectory, counter = state.trajectory, self._uncharged_operations
        others = self._store.read_other_inputs(slots, task_index)
        self._clear_marks()
        state.restart_steps(
            compute_recentering(model, trajectory.base_weights, change, others, counter)
        )
        counter.add_operations(element_count=3 * model.parameter_count)
        return compute_step_units(model, self._costs, PASS_ROW_COUNT, OperationCounter())

    def _draw_batch(self, weights: Weights, slots: Array, now_s: float) -> Batch | None:
        if self._model.anchoring is None:
            priorities = self._task_priorities * self._drift_priorities
            # The credit that the undrawn labels need is reserved for them.
            credit = (self._sample_credit - self._settings.batch_size) * _RECENT_ROW_FRACTION
            is_finishing = credit - self._settings.batch_size < self._store.count_undrawn()
            return self._store.draw_batch(slots, priorities, now_s, is_finishing)
        batch_size, anchor_labels = self._settings.batch_size, None
        if self._model.trains_scales:
            batch_size, anchor_labels = (
                self._settings.scales.batch_size,
                weights[scales.ANCHOR_LABELS],
            )
        batch = self._store.draw_frames(
            slots, batch_size, self._task_priorities, anchor_labels, now_s
        )
        # A covered lens or a frozen frame has nothing to learn, and no usable statistics.
        return batch if batch and _has_variation(weights, batch.inputs) else None

    def _compute_gradients(self, state: _Round, step: Step) -> BatchGradient:
        if self._model.anchoring is None:
            return compute_gradients(
                self._model, state.trajectory.weights, step.batch, prior=self._prior
            )
        if state.scale_gradients is None:
            state.scale_gradients = ScaleGradients(
                self._model, state.trajectory.weights, self._prior
            )
        further = None
        if (tasks := self._list_preserved_tasks(step.batch)) and self._aligner:
            stable = self._aligner.stable_weights
            state.preserver = state.preserver or TaskPreserver(self._model, stable)
            further = state.preserver.create_gradient(step.batch.inputs, tasks)
        return state.scale_gradients.compute_gradients(step.batch, step.kind == "fit", further)

    def _list_preserved_tasks(self, batch: Batch) -> list[int]:
        if not (self.preserved_task_indices and self._model.trains_scales):
            return []
        tasks = self.preserved_task_indices.difference(batch.task_indices.tolist())
        specs = enumerate(self._model.spec.tasks)
        return [index for index, spec in specs if index in tasks and spec.kind != "detection"]

    def _count_charged_rows(self, batch: Batch) -> int:
        """Preserving tasks takes one more forward pass."""
        has_pass, row_count = bool(self._list_preserved_tasks(batch)), len(batch.inputs)
        return row_count + has_pass * row_count // _PASS_COUNT_PER_STEP

    def _update_drifted_tasks(self, now_s: float) -> None:
        settings, is_drifted = self._settings, self._store.find_drifted_tasks(now_s)
        self._has_drift_epochs = settings.drift_epoch_count > 0 and bool(is_drifted.any())
        example_counts = np.maximum(self._store.count_new_examples(), _DRIFT_EXAMPLE_COUNT)
        extra_epoch_counts = settings.drift_epoch_count * _DRIFT_EXAMPLE_COUNT / example_counts
        self._epoch_counts = settings.epoch_count_max + is_drifted * extra_epoch_counts
        if settings.use_task_weights:
            self._drift_priorities[:] = np.where(is_drifted, _DRIFT_PRIORITY, 1)


def _has_variation(weights: Weights, inputs: Array) -> bool:
    variation_min = float(weights[scales.ANCHOR_VARIATION][0]) / scales.DEVIATION_RATIO_MAX
    return scales.measure_variation(inputs) > variation_min


def encode_delta(
    model: Model, policy: Policy, record: TrainingRecord, delta: FloatArray | None
) -> bytes:
    """Encode an update with the policy's codec. A `delta` of `None` stands for zeros."""
    if delta is None:
        delta = np.zeros(model.parameter_count, np.float32)
    bits = policy.codec.get_update_bits(model.trains_scales)
    return encode_update(model, record, delta, bits if bits < FLOAT_BITS else None)
