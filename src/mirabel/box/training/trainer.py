"""The trainer's process: connects `TrainerCore` to the agent, the label log and the model files.

It does no network I/O, writes to no disk and holds no lock, so it may be starved, stopped or
killed at any point.
"""

import functools
import itertools
import math
import os
import time
from collections.abc import Callable
from pathlib import Path

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import LabelFlush, SharedState
from mirabel.box.storage.label_log import LOG_POSITION_MAX, LabelLogReader
from mirabel.box.storage.models import ModelFile, get_model_path
from mirabel.box.storage.task_history import read_task_history
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.core import TrainerCore, compute_learner_seed
from mirabel.box.training.device import MeteredDevice, NativeDevice
from mirabel.box.training.label_positions import read_labels, read_labels_again
from mirabel.box.training.messages import Snapshot, TrainingJob
from mirabel.box.verified_models import VerifiedModelReader
from mirabel.common.allocator import release_free_memory
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.variant_learner import VariantLearner

# A label that is dated this far ahead was written before the clock was set back, as by a boot
# without a real-time clock. It gets an age that is beyond `training.window_s`.
CLOCK_STEP_MIN_S = 10.0
UNKNOWN_AGE_S = 600.0
# While its inputs alarm, an idle trainer reads new frames this often, and otherwise at a job.
FRAME_POLL_INTERVAL_S = 0.2
DEFERRED_FLUSH_COUNT_MAX = 16


class Trainer:
    def __init__(
        self,
        data_dir: Path,
        model: Model,
        create_learner: Callable[[Model], VariantLearner],
        device: NativeDevice,
        channel: TrainerChannel,
        shared_state: SharedState,
    ) -> None:
        self._data_dir = data_dir
        self._reader = VerifiedModelReader(
            model, shared_state.trainer_read_failure_count, is_server=False
        )
        self._device = device
        self._channel = channel
        self._shared_state = shared_state
        self._core = TrainerCore(create_learner, self._map_model_file, device)
        self._label_log = LabelLogReader(data_dir)
        self._label_time_s = -math.inf
        self._task_history = read_task_history(data_dir)
        self._version = 0  # of the last job
        self._failed_files: set[ModelFile] = set()  # they are read again at the next job
        self._failures = FailureLog("training_model_load")
        self._log_failures = FailureLog("label_log_read")
        self._has_mapped_file = False
        self._has_snapshot = False  # of this process
        self._deferred_flushes: list[LabelFlush] = []  # as of the last job, if that was deferred

    def run(self) -> None:
        while True:
            wake_time_s = self.run_next_step(time.monotonic())
            if self._channel.wait_for_job(wake_time_s - time.monotonic()):
                self.accept_job(self._channel.receive_job(), time.monotonic())

    def accept_job(self, job: TrainingJob | None, now_s: float) -> None:
        flushes = self._shared_state.list_label_flushes()
        if self._can_defer_job(job, flushes):
            self._deferred_flushes = flushes
            return
        if self._deferred_flushes and self._core.job is not None:
            # These arrived under the previous job, so they are selected by its focus.
            self._read_labels(self._core.job, self._deferred_flushes, now_s)
        self._deferred_flushes = []
        self._failed_files.clear()
        if job is not None:
            self._review_task_history(job.base.version)
        if self._core.accept_job(job):
            self._label_log, self._label_time_s = LabelLogReader(self._data_dir), -math.inf
            self._task_history = read_task_history(self._data_dir)
        if (job := self._core.job) is not None:
            log, version = self._label_log, job.base.version
            self._read_labels(job, flushes, now_s)
            arguments, unread = (self._data_dir, log.position, version), log.list_unread_ranges()
            read_log = functools.partial(read_labels_again, *arguments, omitted=unread)
            self._core.restore_labels(read_log, unread, now_s)
            # A later onset discards steps, and drifted cameras start an alignment.
            if self._has_snapshot and job.focus.is_alarmed and not self._core.get_snapshot():
                self._replace_snapshot(None)
        if self._has_mapped_file:
            self._release_memory()

    def run_next_step(self, now_s: float) -> float:
        """Return when to call this again."""
        cpu_start_s, job = time.process_time(), self._core.job
        cameras = job.focus.drifted_cameras if job and self._core.uses_frames else ()
        if cameras:
            self._core.add_frames(*self._shared_state.cameras.take_frames(cameras))
        wake_time_s, message, has_run_step, has_new_snapshot = self._core.run_next_step(now_s)
        if has_new_snapshot:
            self._replace_snapshot(self._core.get_snapshot())
        if has_run_step:
            cpu_s = time.process_time() - cpu_start_s
            self._shared_state.add_training_s(self._device.get_step_duration_s(cpu_s))
        if (heads := self._core.take_adapted_heads()) is not None:
            self._shared_state.publish_heads(heads)
        if message is not None:
            self._channel.send_message(message)
            del message
            self._release_memory()
        if job and cameras and job.focus.is_alarmed:
            return min(wake_time_s, now_s + FRAME_POLL_INTERVAL_S)
        return wake_time_s

    def _review_task_history(self, version: int) -> None:
        """Among versions that the box has missed, a class may have been removed and added again."""
        previous_version, self._version = self._version, version
        if version not in (previous_version, previous_version + 1):
            history = read_task_history(self._data_dir)
            if history.changes != self._task_history.changes:
                self._core.discard_learner()

    def _replace_snapshot(self, snapshot: Snapshot | None) -> None:
        if snapshot is not None:
            self._channel.write_snapshot(snapshot)
        elif self._has_snapshot:
            self._channel.clear_snapshots()
        self._has_snapshot = snapshot is not None

    def _map_model_file(self, file: ModelFile) -> tuple[Model, Weights]:
        path = get_model_path(self._data_dir, file)
        if file in self._failed_files:
            raise OSError(f"{path} has not been repaired yet")
        try:
            model, weights = self._reader.read_model(path)
        except OSError as error:
            self._failed_files.add(file)
            if not isinstance(error, FileNotFoundError):  # the agent deletes old versions
                self._failures.record_failure(error)
            raise
        if self._core.job is None:  # the round's base, and not one file of a trial
            self._failures.record_success()
        self._has_mapped_file = True
        return model, weights

    def _can_defer_job(self, job: TrainingJob | None, flushes: list[LabelFlush]) -> bool:
        """Most boxes skip most rounds. With cold caches, a few labels cost as much as many."""
        if job is None or not self._core.is_idle_under(job) or self._label_log.error:
            return False
        position = self._label_log.position
        unread = [item.end for item in flushes if item.end > position]
        # The log evicts no segment while it is the newest.
        is_one_segment = all(end.segment_number == position.segment_number for end in unread)
        return is_one_segment and len(flushes) > 0 and len(unread) <= DEFERRED_FLUSH_COUNT_MAX

    def _read_labels(self, job: TrainingJob, flushes: list[LabelFlush], now_s: float) -> None:
        """Date labels as the agent did, since they are compared with the onsets of its alarms."""
        version = job.base.version
        reader, history, wall_time_s = self._label_log, self._task_history, time.time()
        reader.error = None
        # These precede the oldest flush, or were skipped. Only the wall clock spans a reboot.
        end = flushes[0].end if flushes else LOG_POSITION_MAX
        records = itertools.chain(
            reader.read_skipped_records(job.used_labels),
            reader.read_records(end) if end > reader.position else (),
        )
        for record, positions in read_labels(records, history, version):
            age_s = wall_time_s - record.wall_time_s
            age_s = max(age_s, 0.0) if age_s > -CLOCK_STEP_MIN_S else UNKNOWN_AGE_S
            self._label_time_s = max(self._label_time_s, now_s - age_s)
            self._core.add_labels(record.examples, self._label_time_s, positions)
        for time_s, end in flushes[1:]:
            if end > reader.position:
                for record, positions in read_labels(reader.read_records(end), history, version):
                    self._label_time_s = max(self._label_time_s, time_s)
                    self._core.add_labels(record.examples, self._label_time_s, positions)
        if reader.error is None:
            self._log_failures.record_success()
        else:
            self._log_failures.record_failure(reader.error)

    def _release_memory(self) -> None:
        self._has_mapped_file = False
        release_free_memory()


def run_trainer(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    channel: TrainerChannel,
) -> None:
    """Train until the process is killed."""
    os.nice(1)  # so that servers count its time as spare
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    device = NativeDevice()
    if config.device.kind == "metered":
        device = MeteredDevice(
            shared_state.get_idle_account,
            lambda: config.device.budget_units_per_s * hooks.get_budget_factor(),
        )
    policy = get_policy(config.fleet.policy, config.fleet.policy_overrides)
    seed = compute_learner_seed(config.id, config.seed)

    def create_learner(architecture: Model) -> VariantLearner:
        return VariantLearner(architecture, policy, config.device.costs, seed)

    Trainer(config.data_dir, model, create_learner, device, channel, shared_state).run()
