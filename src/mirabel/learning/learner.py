"""Local training on one box. The caller owns the clock and charges each step's units."""

from dataclasses import dataclass

import numpy as np

from mirabel.common.files import Bytes
from mirabel.learning.backbone import Array, Weights
from mirabel.learning.examples import Examples
from mirabel.learning.model import Model
from mirabel.learning.optimization import Batch, apply_sgd_step, compute_gradients
from mirabel.learning.policies import Policy
from mirabel.learning.store import ExampleStore
from mirabel.learning.updates import TrainingRecord, encode_update
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance


@dataclass(frozen=True, slots=True)
class Step:
    units: float
    batch: Batch


class LocalLearner:
    """Turns examples and idle compute into one update per round. Deterministic for a seed."""

    def __init__(self, model: Model, policy: Policy, costs: ComputeCosts, seed: int) -> None:
        self._model = model
        self._policy = policy
        self._settings = policy.training
        self._costs = costs
        self._generator = np.random.default_rng(seed)
        self._store = ExampleStore(
            model, self._settings.store_bytes_max, self._settings.replay_window_s
        )
        self._task_weights: Array = np.full(model.task_count, 1 / model.task_count)
        self._task_priorities: Array = np.ones(model.task_count)
        self._base_weights: Weights | None = None
        self._base_version = 0
        self._weights: Weights = {}
        self._reset_counters()

    def add_examples(self, examples: Examples, now_s: float) -> None:
        if not self._settings.enabled or len(examples) == 0:
            return
        self._store.add_examples(examples, now_s)
        tasks, task_count = examples.task_indices, self._model.task_count
        is_wrong = examples.probabilities.argmax(axis=1) != examples.labels
        self._example_counts += np.bincount(tasks, minlength=task_count)
        self._wrong_counts += np.bincount(tasks[is_wrong], minlength=task_count)

    def start_round(
        self,
        base_weights: Weights,
        base_version: int,
        now_s: float,
        sent_update: Bytes | None = None,
    ) -> None:
        """Discard local progress. `base_weights` must stay valid until the next call."""
        if self._base_weights is not None:
            self._reset_counters()
        self._base_weights, self._base_version = base_weights, base_version
        self._weights = {}

    def set_guidance(self, guidance: TaskGuidance) -> None:
        if not self._settings.use_task_weights:
            return
        self._task_weights = np.array(guidance.weights)
        demand = np.array(guidance.demand_per_s)
        if demand.any():
            self._task_priorities = self._task_weights / np.maximum(demand, 1e-3 * demand.sum())

    def plan_step(self, now_s: float, remaining_s: float) -> Step | None:
        """Return the next step, or `None` if there is nothing to train on until more arrives."""
        settings = self._settings
        if self._base_weights is None or self._step_count >= settings.step_count_max:
            return None
        recent = self._store.find_recent_slots(now_s - settings.window_s)
        if (self._step_count + 1) * settings.batch_size > settings.epoch_count_max * len(recent):
            return None
        slots = self._sample_slots(recent, settings.batch_size)
        history = self._store.find_history_slots(now_s - settings.replay_window_s)
        replay_count = self._generator.binomial(len(slots), settings.replay_fraction)
        for index in range(replay_count):
            tasks = self._store.task_indices
            if len(same_task := history[tasks[history] == tasks[slots[index]]]):
                slots[index] = same_task[self._generator.integers(len(same_task))]
        units = self._costs.batch_overhead_units + self._costs.training_units * len(slots)
        return Step(units, self._store.get_batch(slots))

    def run_step(self, step: Step) -> None:
        model, settings = self._model, self._settings
        if self._base_weights is None:
            raise RuntimeError("run_step was called before start_round")
        if not self._weights:
            vector = model.flatten_parameters(self._base_weights)
            self._weights = model.replace_parameters(self._base_weights, vector)
        gradients = compute_gradients(model, self._weights, step.batch)
        apply_sgd_step(self._weights, gradients, settings.learning_rate, settings.gradient_norm_max)
        self._step_count += 1
        self._task_weight_sums += self._task_weights

    def build_update(self, compress: bool) -> bytes | None:
        """Encode the progress so far, with no side effect.

        With `compress`, return `None` if nothing is worth sending. Without it, return the full
        float32 update whenever a round has started.
        """
        if self._base_weights is None or (compress and self._step_count == 0):
            return None
        delta = self._model.flatten_parameters(self._weights or self._base_weights)
        for name, tensor in self._model.view_parameters(delta).items():
            tensor -= self._base_weights[name]
        has_trained = self._step_count > 0
        record = TrainingRecord(
            tuple((self._example_counts * has_trained).tolist()),
            tuple((self._wrong_counts * has_trained).tolist()),
            tuple(np.minimum(self._task_weight_sums / max(self._step_count, 1), 1).tolist()),
            self._step_count,
            self._base_version,
        )
        bits = self._policy.codec.update_bits if compress else None
        return encode_update(self._model, record, delta, bits)

    def _reset_counters(self) -> None:
        self._step_count = 0
        self._example_counts = np.zeros(self._model.task_count, np.int64)
        self._wrong_counts = np.zeros(self._model.task_count, np.int64)
        self._task_weight_sums = np.zeros(self._model.task_count)

    def _sample_slots(self, slots: Array, count: int) -> Array:
        cumulative = np.cumsum(self._task_priorities[self._store.task_indices[slots]] + 1e-30)
        indices: Array = cumulative.searchsorted(self._generator.random(count) * cumulative[-1])
        return slots[indices]
