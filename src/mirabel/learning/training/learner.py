"""Local training on one box. The caller owns the clock and charges each step's units."""

from dataclasses import dataclass

import numpy as np

from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model import scales
from mirabel.learning.model.backbone import Array, FloatArray, Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.policy.settings import FLOAT_BITS
from mirabel.learning.training.gradients import Batch, BatchGradient, compute_gradients
from mirabel.learning.training.operations import OperationCounter, compute_step_units
from mirabel.learning.training.optimizer import create_optimizer
from mirabel.learning.training.recentering import PASS_ROW_COUNT, compute_recentering
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.training.trajectory import Trajectory
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance

# Bounds the priority of a task that has almost no labels.
_LABEL_SHARE_MIN = 1e-3
_PRIORITY_MIN = 1e-6
# A drifted task's examples are used this many times as often as the others.
_DRIFT_PRIORITY = 3.0
# More new examples than this share the extra epochs, so that a round's steps last until its end.
_DRIFT_EXAMPLE_COUNT = 40


@dataclass(frozen=True, slots=True)
class Step:
    units: float
    batch: Batch


@dataclass(slots=True)
class _Round:
    base_version: int
    trajectory: Trajectory
    counts: Array  # by task: examples in row 0, wrong answers in row 1
    task_weight_sums: Array
    scale_gradients: ScaleGradients | None = None  # created by the first step
    has_measured_drift: bool = False
    lacks_compute: bool = False  # so it has an update even with no step

    def restart_steps(self, shifts: Weights) -> None:
        """As `Trajectory.restart`. The examples still count, once another step has run."""
        self.trajectory.restart(shifts)
        self.task_weight_sums[:] = 0
        self.lacks_compute = False


class LocalLearner:
    """Turns examples and idle compute into one update per round. Deterministic for a seed."""

    def __init__(self, model: Model, policy: Policy, costs: ComputeCosts, seed: int) -> None:
        self._model = model
        self._policy = policy
        self._settings = policy.training
        self._costs = costs
        self._uncharged_operations = OperationCounter()  # of the previous step
        self._store = ExampleStore(model, self._settings, self._uncharged_operations, seed)
        self._optimizer = create_optimizer(model, self._settings, self._uncharged_operations, seed)
        self._task_weights: Array = np.full(model.task_count, 1 / model.task_count)
        self._task_priorities: Array = np.ones(model.task_count, np.float32)
        self._epoch_counts = np.full(model.task_count, self._settings.epoch_count_max)
        self._drift_priorities = np.ones(model.task_count, np.float32)
        self._round: _Round | None = None
        self._sample_credit = 0.0  # new labels earn it and steps spend it
        # An example counts toward the round of the first step after its arrival.
        self._pending_counts: dict[int, Array] = {}  # as `_Round.counts`, by `last_round`
        self.new_drift_task_index: int | None = None  # whose drift the base model has not learned

    @property
    def step_count(self) -> int:
        return 0 if self._round is None else self._round.trajectory.step_count

    def add_examples(
        self, examples: Examples, now_s: float, *, is_counted: bool = True, last_round: int = 0
    ) -> None:
        """Without `is_counted`, the examples are trained on but add no weight to an update.

        `last_round` is the last in which they may add weight; see `expire_counts`.
        """
        model = self._model
        examples = examples.select_rows(model.can_train(examples.labels, examples.task_indices))
        if not self._settings.enabled or len(examples) == 0:
            return
        self._store.add_examples(examples, now_s)
        self._update_drifted_tasks(now_s)
        self._sample_credit += float(self._epoch_counts[examples.task_indices].sum())
        if not is_counted:
            return
        tasks, task_count = examples.task_indices, self._model.task_count
        counts = self._pending_counts.setdefault(last_round, np.zeros((2, task_count), np.int64))
        counts[0] += np.bincount(tasks, minlength=task_count)
        counts[1] += np.bincount(tasks[examples.is_wrong], minlength=task_count)

    def expire_counts(self, round_number: int) -> None:
        """Drop the weight of uncounted examples whose `last_round` is before `round_number`."""
        pending = self._pending_counts
        self._pending_counts = {key: pending[key] for key in pending if key >= round_number}

    def count_untrained_examples(self) -> None:
        """Add the examples that wait for compute to the weight of this round's update."""
        if self._round is not None:
            self._round.lacks_compute = True
            self._count_pending_examples(self._round)

    def start_round(self, base_weights: Weights, base_version: int) -> None:
        """Train from `base_weights`, which must stay valid until the next call returns."""
        model = self._model
        self._round = None  # frees two copies of the model before the next are made
        self._optimizer.start_round()
        extrapolation = 0.0 if model.anchoring else self._settings.extrapolation
        trajectory = Trajectory(model, base_weights, extrapolation)
        counts = np.zeros((2, model.task_count), np.int64)
        self._round = _Round(base_version, trajectory, counts, np.zeros(model.task_count))
        if self._pending_counts:  # labels too few to earn a step get one before they expire
            self._sample_credit = max(self._sample_credit, self._settings.batch_size)

    def discard_examples(self, task_index: int, before_s: float) -> None:
        """Declare that the task drifted at `before_s`. Its older examples are only restyled."""
        has_discarded = self._store.discard_examples(task_index, before_s)
        if has_discarded and self._model.trains_scales and (state := self._round):
            # The running statistics describe the old conditions, and the learning rate has decayed.
            self._optimizer.start_round()
            state.restart_steps({})
            state.scale_gradients = None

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
        if self._round is None or self._sample_credit < settings.batch_size:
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
            self._model, costs, len(batch.inputs), self._uncharged_operations
        )
        self._uncharged_operations.total = 0.0
        return Step(units, batch)

    def run_step(self, step: Step) -> None:
        if self._round is None:
            raise RuntimeError("run_step was called before start_round")
        trajectory, optimizer = self._round.trajectory, self._optimizer
        with np.errstate(all="ignore"):
            gradients, error = self._compute_gradients(self._round, step.batch)
            optimizer.apply_step(trajectory.weights, gradients, error)
        self._uncharged_operations.add_operations(element_count=trajectory.record_step())
        self._sample_credit -= max(self._settings.batch_size, len(step.batch.labels))
        self._round.task_weight_sums += self._task_weights
        self._count_pending_examples(self._round)

    def build_update(self) -> bytes | None:
        """Encode the progress so far, with no side effect. `None` if no new label counts."""
        if self._round is None:
            return None
        trajectory = self._round.trajectory
        example_counts, wrong_counts = map(tuple, self._round.counts.tolist())
        if not any(example_counts) or not (trajectory.step_count or self._round.lacks_compute):
            return None
        mean_weights = self._task_weights
        if trajectory.step_count:
            mean_weights = self._round.task_weight_sums / trajectory.step_count
        record = TrainingRecord(
            example_counts,
            wrong_counts,
            tuple(mean_weights.tolist()),
            trajectory.step_count,
            self._round.base_version,
        )
        update_bits = self._policy.codec.get_update_bits(self._model.trains_scales)
        bits = update_bits if update_bits < FLOAT_BITS else None
        return encode_update(self._model, record, self._compute_delta(self._round), bits)

    def _count_pending_examples(self, state: _Round) -> None:
        state.counts += sum(self._pending_counts.values())
        self._pending_counts.clear()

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
        state.restart_steps(
            compute_recentering(model, trajectory.base_weights, change, others, counter)
        )
        counter.add_operations(element_count=3 * model.parameter_count)
        return compute_step_units(model, self._costs, PASS_ROW_COUNT, OperationCounter())

    def _draw_batch(self, weights: Weights, slots: Array, now_s: float) -> Batch | None:
        if self._model.anchoring is None:
            priorities = self._task_priorities * self._drift_priorities
            return self._store.draw_batch(slots, priorities, now_s)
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
        variation_min = weights[scales.ANCHOR_VARIATION][0] / scales.DEVIATION_RATIO_MAX
        return batch if batch and scales.measure_variation(batch.inputs) > variation_min else None

    def _compute_gradients(self, state: _Round, batch: Batch) -> BatchGradient:
        if self._model.anchoring is None:
            return compute_gradients(self._model, state.trajectory.weights, batch)
        if state.scale_gradients is None:
            state.scale_gradients = ScaleGradients(self._model, state.trajectory.weights)
        return state.scale_gradients.compute_gradients(batch)

    def _update_drifted_tasks(self, now_s: float) -> None:
        settings, is_drifted = self._settings, self._store.find_drifted_tasks(now_s)
        example_counts = np.maximum(self._store.count_new_examples(), _DRIFT_EXAMPLE_COUNT)
        extra_epoch_counts = settings.drift_epoch_count * _DRIFT_EXAMPLE_COUNT / example_counts
        self._epoch_counts = settings.epoch_count_max + is_drifted * extra_epoch_counts
        if settings.use_task_weights:
            self._drift_priorities[:] = np.where(is_drifted, _DRIFT_PRIORITY, 1)

    def _compute_delta(self, state: _Round) -> FloatArray:
        # A box with no wrong answer has nothing new to teach. It sends zeros, which compress to a
        # few bytes, and not nothing: its weight keeps a few other boxes from moving the model far.
        is_correct = self._policy.aggregation.weighting == "errors" and not state.counts[1].any()
        if is_correct or state.trajectory.step_count == 0:
            return np.zeros(self._model.parameter_count, np.float32)
        return state.trajectory.compute_delta(self._optimizer.finish_update)
