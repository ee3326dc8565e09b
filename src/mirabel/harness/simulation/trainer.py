"""A simulated box's trainer: the product's `TrainerCore`, paid from the server's idle units."""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from mirabel.box.training.core import TrainerCore, compute_learner_seed, encode_snapshot
from mirabel.box.training.device import MeteredDevice
from mirabel.box.training.messages import Checkpoint, TrainerMessage, TrainingJob
from mirabel.cluster.plan import format_box_id
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import Crash
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import select_outages
from mirabel.harness.simulation.server import Label, build_examples
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.adaptation import AdaptedHeads
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.meter import IdleAccount

_LOG_LABEL_COUNT = 4096  # at least this many stay in the log


class SimulatedTrainer:
    def __init__(
        self,
        context: SimulationContext,
        versions: VersionCache,
        box_index: int,
        conditions: BoxConditions,
        get_idle_units: Callable[[float], float],
        take_frames: Callable[[Iterable[tuple[int, float]]], tuple[Array, list[int]]],
    ) -> None:
        self._context = context
        self._versions = versions
        self._conditions = conditions
        self._get_idle_units = get_idle_units
        self._take_frames = take_frames
        self._seed = compute_learner_seed(format_box_id(box_index), box_index)
        outages = select_outages(conditions.events, "box", "trainer")
        self._can_restart = any(isinstance(outage, Crash) for outage in outages)
        self._log = deque[tuple[list[Label], float, int]]()  # each with its first position
        self._label_count = 0  # the position of the newest label
        self._now_s = 0.0
        self.training_s = 0.0  # cumulative device time
        self.restart(keeps_log=True)

    def restart(self, keeps_log: bool) -> None:
        context = self._context
        costs = context.scenario.compute.costs
        self._device = MeteredDevice(self._get_idle_account, self._get_budget)
        self._core = TrainerCore(
            lambda model: VariantLearner(model, context.policy, costs, self._seed),
            lambda file: (context.model, self._versions.weights[file.digest]),
            self._device,
        )
        if not keeps_log:
            self._log.clear()
        self._unread = deque(self._log)
        self.wake_time_s = math.inf

    def append_labels(self, labels: list[Label], now_s: float) -> None:
        if labels and self._context.policy.training.enabled:
            self._unread.append((labels, now_s, self._label_count + 1))
            self._label_count += len(labels)
            self._log.append(self._unread[-1])
            start = self._label_count - _LOG_LABEL_COUNT
            while not self._can_restart and len(self._log) > 1 and self._log[1][2] < start:
                self._log.popleft()

    def get_log_end_position(self) -> int:
        return self._label_count

    def read_log(self, start_position: int) -> Iterator[tuple[Examples, Array]]:
        entries = [entry for entry in self._log if entry[2] + len(entry[0]) > start_position]
        if labels := [label for entry in entries for label in entry[0]]:
            examples = build_examples(labels, self._context.pools.inputs)
            yield examples, entries[0][2] + np.arange(len(labels))

    def accept_job(self, job: TrainingJob | None, now_s: float) -> None:
        self._now_s = self.wake_time_s = now_s
        self._core.accept_job(job)
        while self._unread and self._core.job is not None:
            labels, time_s, first_position = self._unread.popleft()
            examples = build_examples(labels, self._context.pools.inputs)
            self._core.add_labels(examples, time_s, first_position + np.arange(len(labels)))
        self._core.restore_labels(self.read_log, (), now_s)

    def run_next_step(self, now_s: float) -> TrainerMessage | None:
        self._now_s, job = now_s, self._core.job
        if job and job.focus.drifted_cameras:
            self._core.add_frames(*self._take_frames(job.focus.drifted_cameras))
        self.wake_time_s, message, has_run_step, _ = self._core.run_next_step(now_s)
        if has_run_step:
            self.training_s += self._device.get_step_duration_s(0.0)
        return message

    def recover_update(self, job: TrainingJob) -> Checkpoint | None:
        """Encode the last finished step, as the agent of a late trainer does."""
        snapshot, context = self._core.get_snapshot(), self._context
        if snapshot is None or not snapshot.header.is_valid_for(job):
            return None
        weights = self._versions.weights[snapshot.header.base.digest]
        snapshot = snapshot._replace(parameters=snapshot.parameters.copy())
        return encode_snapshot(context.model, context.policy, weights, snapshot)

    def take_adapted_heads(self) -> AdaptedHeads | None:
        return self._core.take_adapted_heads()

    def _get_budget(self) -> float:
        conditions = self._conditions
        return conditions.budget_units_per_s * conditions.get_budget_factor(self._now_s)

    def _get_idle_account(self) -> IdleAccount:
        return IdleAccount(self._get_idle_units(self._now_s), self._now_s, self._get_budget())
