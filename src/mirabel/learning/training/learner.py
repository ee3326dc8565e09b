"""Local training on one box. The caller owns the clock and charges each step's units."""

from dataclasses import dataclass
from typing import NamedTuple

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
from mirabel.learning.training.unused_labels import UnusedLabels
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


class Progress(NamedTuple):
    """What an update would hold now."""

    record: TrainingRecord
    end_position: int  # of the newest label that `record` counts
    parameters: FloatArray  # a view that the next step changes, or empty for an update of zeros


@dataclass(slots=True)
class _Round:
    base_version: int
    trajectory: Trajectory
    task_weight_sums: Array
    end_position: int = 0  # of the newest label that preceded a step
    spent_credit: float = 0.0
    scale_gradients: ScaleGradients | None = None  # created by the first step
    has_measured_drift: bool = False
    lacks_compute: bool = False  # so it has an update even with no step

    def restart_steps(self, shifts: Weights) -> None:
        """As `Trajectory.restart`. The examples still count, once another step has run."""
        self.trajectory.restart(shifts)
        self.task_weight_sums[:] = 0
        self.spent_credit = 0.0
        self.lacks_compute = False


class LocalLearner:
    """Turns examples and idle compute into one update per round. Deterministic for a seed.

    Every round trains on a label and counts it, until `start_round` is told that it is used up.
    """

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
        self._unused_labels = UnusedLabels(model.task_count)
        self._last_position = 0
        self._has_drift_epochs = False
        self.new_drift_task_index: int | None = None  # whose drift the base model has not learned
        if self._settings.enabled:
            # A PyTorch backbone counts its operations once, which takes about 2 s. In the first
            # step, that would outlast the early round that the first labels cause.
            compute_step_units(model, costs, 1, OperationCounter())

    @property
    def step_count(self) -> int:
        return 0 if self._round is None else self._round.trajectory.step_count

    def add_examples(
        self, examples: Examples, now_s: float, positions: Array | None = None
    ) -> None:
        """`positions` is as in `UnusedLabels`. By default they follow the previous call's."""
        if positions is None:
            positions = self._last_position + 1 + np.arange(len(examples))
        rows = self._model.can_train(examples.labels, examples.task_indices)
        examples, positions = examples.select_rows(rows), positions[rows]
        if not self._settings.enabled or len(examples) == 0:
            return
        self._last_position = int(positions[-1])
        self._unused_labels.add_labels(examples, positions)
        self._store.add_examples(examples, now_s, positions)
        self._update_drifted_tasks(now_s)
        self._sample_credit += float(self._epoch_counts[examples.task_indices].sum())

    def count_untrained_examples(self) -> None:
        """Add the examples that wait for compute to the weight of this round's update."""
        if self._round is not None:
            self._round.lacks_compute, self._round.end_position = True, self._last_position

    def start_round(
        self, base_weights: Weights, base_version: int, used_position: int | None = None
    ) -> None:
        """Train from `base_weights`, which must stay valid until the next call returns.

        `used_position` is the `end_position` of the last counted update. By default, the previous
        round's update was counted.
        """
        model, labels = self._model, self._unused_labels
        if used_position is None:
            used_position = labels.get_last_position(self._count_update_labels())
        labels.use_labels(used_position)
        self._store.used_position = used_position
        self._round = None  # frees two copies of the model before the next are made
        self._optimizer.start_round()
        extrapolation = 0.0 if model.anchoring else self._settings.extrapolation
        trajectory = Trajectory(model, base_weights, extrapolation)
        self._round = _Round(base_version, trajectory, np.zeros(model.task_count))
        if labels:  # earlier steps on them are lost, and labels too few to earn a step get one
            credit = float(self._epoch_counts @ labels.count_by_task(len(labels))[0])
            self._sample_credit = max(self._sample_credit, credit, self._settings.batch_size)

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
        credit = max(self._settings.batch_size, len(step.batch.labels))
        self._sample_credit -= credit
        self._round.spent_credit += credit
        self._round.task_weight_sums += self._task_weights
        self._round.end_position = self._last_position

    def get_progress(self) -> Progress | None:
        """Return `None` if no label counts."""
        state, label_count = self._round, self._count_update_labels()
        if state is None or label_count == 0:
            return None
        step_count = state.trajectory.step_count
        example_counts, wrong_counts = self._unused_labels.count_by_task(label_count)
        weights = state.task_weight_sums / step_count if step_count else self._task_weights
        record = TrainingRecord(
            example_counts, wrong_counts, tuple(weights.tolist()), step_count, state.base_version
        )
        # A box with no wrong answer has nothing new to teach. It sends zeros, which compress to a
        # few bytes, and not nothing: its weight keeps a few other boxes from moving the model far.
        is_correct = self._policy.aggregation.weighting == "errors" and not any(wrong_counts)
        parameters = state.trajectory.vector[: 0 if is_correct or step_count == 0 else None]
        return Progress(record, self._unused_labels.get_last_position(label_count), parameters)

    def build_update(self) -> bytes | None:
        """Encode the progress so far, with no side effect. `None` if no label counts."""
        progress = self.get_progress()
        return None if progress is None else self.encode_progress(progress)

    def encode_progress(self, progress: Progress) -> bytes:
        """`progress` must be from after the last step."""
        delta = None
        if len(progress.parameters) and self._round is not None:
            delta = self._round.trajectory.compute_delta(self._optimizer.finish_update)
        return encode_delta(self._model, self._policy, progress.record, delta)

    def _count_update_labels(self) -> int:
        """Return how many of the oldest unused labels this round's update counts."""
        state = self._round
        if state is None or not (state.trajectory.step_count or state.lacks_compute):
            return 0
        label_count = self._unused_labels.count_labels(state.end_position)
        credit = self._sample_credit
        if state.lacks_compute or not self._has_drift_epochs or credit < self._settings.batch_size:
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
        self._has_drift_epochs = settings.drift_epoch_count > 0 and bool(is_drifted.any())
        example_counts = np.maximum(self._store.count_new_examples(), _DRIFT_EXAMPLE_COUNT)
        extra_epoch_counts = settings.drift_epoch_count * _DRIFT_EXAMPLE_COUNT / example_counts
        self._epoch_counts = settings.epoch_count_max + is_drifted * extra_epoch_counts
        if settings.use_task_weights:
            self._drift_priorities[:] = np.where(is_drifted, _DRIFT_PRIORITY, 1)


def encode_delta(
    model: Model, policy: Policy, record: TrainingRecord, delta: FloatArray | None
) -> bytes:
    """Encode an update with the policy's codec. A `delta` of `None` stands for zeros."""
    if delta is None:
        delta = np.zeros(model.parameter_count, np.float32)
    bits = policy.codec.get_update_bits(model.trains_scales)
    return encode_update(model, record, delta, bits if bits < FLOAT_BITS else None)
