"""A simulated box's trainer: the product's `LocalLearner`, paid from the trace's idle units."""

import numpy as np

from mirabel.harness.conditions import BoxConditions
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.serving import ServingTrace
from mirabel.learning.backbone import Weights
from mirabel.learning.learner import LocalLearner, Step


class SimulatedTrainer:
    def __init__(
        self,
        context: SimulationContext,
        box_index: int,
        conditions: BoxConditions,
        trace: ServingTrace,
    ) -> None:
        self._context = context
        self._conditions = conditions
        self._trace = trace
        self._seed = context.scenario.seed * context.scenario.box_count + box_index
        self._now_s = 0.0
        self._stop_s = 0.0
        self._step: Step | None = None
        self._step_end_s = 0.0
        self.training_s = 0.0  # cumulative device time
        self.reset_learner()

    def reset_learner(self) -> None:
        """Forget all labels and progress."""
        context = self._context
        costs = context.scenario.compute.costs
        self.learner = LocalLearner(context.model, context.policy, costs, self._seed)
        self._step = None

    def start_round(self, weights: Weights, version: int, now_s: float, stop_s: float) -> None:
        self.learner.start_round(weights, version)
        self._now_s, self._stop_s, self._step = now_s, stop_s, None

    def skip_to(self, time_s: float) -> None:
        """Let the time until `time_s` pass without training."""
        self._now_s, self._step = time_s, None

    def advance(self, until_s: float) -> None:
        """Run the steps that complete by `until_s`. A step that the round's stop cuts is lost."""
        while self._now_s < self._stop_s:
            if self._step is None:
                self._step = self.learner.plan_step(self._now_s)
                if self._step is None:
                    break
                self._step_end_s = self._find_completion_time(self._step.units)
            if self._step_end_s > min(until_s, self._stop_s):
                break
            self.learner.run_step(self._step)
            factor = self._conditions.get_budget_factor(self._now_s)
            self.training_s += self._step.units / (self._conditions.budget_units_per_s * factor)
            self._now_s, self._step = self._step_end_s, None
        self._now_s = until_s

    def _find_completion_time(self, units: float) -> float:
        times_s, idle_units = self._trace.tick_times_s, self._trace.idle_units
        end_units = np.interp(self._now_s, times_s, idle_units) + units
        return max(self._now_s, float(np.interp(end_units, idle_units, times_s, right=np.inf)))
