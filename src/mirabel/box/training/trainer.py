"""The trainer: feeds the label log to the learner, runs its steps and checkpoints its update.

It does no network I/O, writes no file and holds no lock, so it may be starved, stopped or killed
at any point.
"""

import math
import mmap
import os
import time
import zlib
from pathlib import Path

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.training.channel import (
    Assignment,
    Checkpoint,
    CheckpointHeader,
    RoundKey,
    TrainerChannel,
)
from mirabel.box.training.device import MeteredDevice, NativeDevice
from mirabel.common.allocator import release_free_memory
from mirabel.learning.learner import LocalLearner, Step
from mirabel.learning.model import Model
from mirabel.learning.policies import get_policy

# The host may give this process no CPU time near the round's end. The agent then sends the update
# as it was at the last of these fractions of the training window.
CHECKPOINT_FRACTIONS = (0.4, 0.8)


class Trainer:
    def __init__(
        self,
        data_dir: Path,
        model: Model,
        learner: LocalLearner,
        device: NativeDevice,
        channel: TrainerChannel,
        shared_state: SharedState,
    ) -> None:
        self._shared_state = shared_state
        self._model = model
        self._learner = learner
        self._device = device
        self._channel = channel
        self._label_log = LabelLogReader(data_dir)
        self._assignment: Assignment | None = None
        self._round_key: RoundKey | None = None
        self._base_file: mmap.mmap | None = None  # the learner holds views of it
        self._start_time_s = 0.0
        self._label_time_s = -math.inf
        self._step: Step | None = None
        self._checkpoint_count = 0  # how many of CHECKPOINT_FRACTIONS have passed
        self._final_compress: bool | None = None  # set once the final checkpoint is sent

    def run(self) -> None:
        while True:
            if self._channel.wait_for_assignment(self.advance(time.monotonic())):
                self.accept_assignment(self._channel.receive_assignment(), time.monotonic())

    def accept_assignment(self, assignment: Assignment | None, now_s: float) -> None:
        if assignment is not None and assignment.key != self._round_key:
            try:
                self._start_round(assignment, now_s)
            except FileNotFoundError:
                # The agent has pruned the base, so a newer assignment follows.
                assignment = None
        if assignment is not None:
            self._learner.set_guidance(assignment.guidance)
            self._read_labels(assignment.key.round, now_s)
        self._assignment = assignment

    def advance(self, now_s: float) -> float | None:
        """Do at most one unit of work. Return how long to wait for an assignment before more."""
        assignment = self._assignment
        if assignment is None:
            self._stop_training()
            return None
        if now_s >= assignment.stop_time_s:
            if self._final_compress != assignment.compress:
                self._send_checkpoint(assignment, is_final=True)
                self._final_compress = assignment.compress
            self._stop_training()
            return None
        self._final_compress = None
        window_s = assignment.stop_time_s - self._start_time_s
        times_s = [self._start_time_s + window_s * part for part in CHECKPOINT_FRACTIONS]
        passed_count = sum(now_s >= time_s for time_s in times_s)
        if passed_count > self._checkpoint_count:
            self._checkpoint_count = passed_count
            self._send_checkpoint(assignment, is_final=False)
            return 0.0
        next_time_s = [*times_s, assignment.stop_time_s][passed_count]
        return min(self._advance_step(now_s), next_time_s - now_s)

    def _advance_step(self, now_s: float) -> float:
        if self._step is None:
            self._step = self._learner.plan_step(now_s)
            if self._step is None:
                self._device.stop_training()
                return math.inf
            self._device.begin_step(self._step.units, now_s)
        if wait_s := self._device.get_wait_s(now_s):
            return wait_s
        cpu_start_s = time.process_time()
        self._learner.run_step(self._step)
        self._step = None
        cpu_s = time.process_time() - cpu_start_s
        self._shared_state.add_training_s(self._device.get_step_duration_s(cpu_s))
        return 0.0

    def _stop_training(self) -> None:
        self._step = None
        self._device.stop_training()

    def _start_round(self, assignment: Assignment, now_s: float) -> None:
        with Path(assignment.base_path).open("rb") as file:
            self._base_file = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        weights = self._model.deserialize(self._base_file)
        self._stop_training()
        self._learner.start_round(weights, assignment.key.base_version)
        self._round_key = assignment.key
        self._start_time_s = now_s
        self._checkpoint_count = 0
        self._final_compress = None
        self._release_memory()

    def _read_labels(self, round_number: int, now_s: float) -> None:
        # Only the wall clock spans a reboot. If it steps, labels seem older or newer than they are.
        wall_time_s = time.time()
        for record in self._label_log.read_records():
            age_s = max(wall_time_s - record.wall_time_s, 0.0)
            self._label_time_s = max(self._label_time_s, now_s - age_s)
            # A label adds weight to one round only, however often the log is read.
            is_counted = record.round >= round_number
            self._learner.add_examples(record.examples, self._label_time_s, is_counted=is_counted)

    def _send_checkpoint(self, assignment: Assignment, *, is_final: bool) -> None:
        header = CheckpointHeader(assignment.key, is_final, self._step is not None)
        payload = self._learner.build_update(assignment.compress)
        self._channel.send_checkpoint(Checkpoint(header, payload))
        del payload
        self._release_memory()

    def _release_memory(self) -> None:
        # Only a checkpoint reads the base. Until then its pages are ordinary page cache.
        if self._base_file is not None:
            self._base_file.madvise(mmap.MADV_DONTNEED)
        release_free_memory()


def run_trainer(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    channel: TrainerChannel,
) -> None:
    """Train until the process is killed."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    device = NativeDevice()
    if config.device.kind == "metered":
        device = MeteredDevice(
            shared_state.get_idle_account,
            lambda: config.device.budget_units_per_s * hooks.get_budget_factor(),
        )
    policy = get_policy(config.fleet.policy, config.fleet.policy_overrides)
    seed = zlib.crc32(f"{config.id} {config.seed}".encode())
    learner = LocalLearner(model, policy, config.device.costs, seed)
    Trainer(config.data_dir, model, learner, device, channel, shared_state).run()
