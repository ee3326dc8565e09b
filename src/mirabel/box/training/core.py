"""The trainer's logic, with no clock and no I/O. The real trainer and the simulator drive it."""

import contextlib
import math
import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from mirabel.box.storage.models import ModelFile
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.messages import (
    Checkpoint,
    CheckpointHeader,
    Snapshot,
    SnapshotHeader,
    TrainerMessage,
    TrainingJob,
)
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import Policy
from mirabel.learning.training.adaptation import AdaptedHeads
from mirabel.learning.training.learner import Step, encode_delta
from mirabel.learning.training.position_ranges import Ranges
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import LabelTurn
from mirabel.learning.variants.trials import Trial
from mirabel.learning.variants.variant_learner import AnyStep, LogReader, TrialStep, VariantLearner
from mirabel.scheduling.demand import TaskGuidance

# An empty checkpoint ends the box's round. A new drift's first alignment gets this long past the
# stop, since the boxes that miss a first round found separate variants.
ALIGNMENT_TIMEOUT_S = 5.0


def compute_learner_seed(box_id: str, seed: int) -> int:
    return zlib.crc32(f"{box_id} {seed}".encode())


class Progress(NamedTuple):
    wake_time_s: float  # when to call `run_next_step` again, unless a job comes first
    message: TrainerMessage | None = None  # for the agent
    has_run_step: bool = False
    has_new_snapshot: bool = False


class TrainerCore:
    def __init__(
        self,
        create_learner: Callable[[Model], VariantLearner],
        load_model_file: Callable[[ModelFile], tuple[Model, Weights]],
        device: NativeDevice,
    ) -> None:
        """`load_model_file` raises `OSError` for a file that is deleted or damaged."""
        self._create_learner = create_learner
        self._load_model_file = load_model_file
        self._device = device
        self._model: Model | None = None
        self._learner: VariantLearner | None = None
        # The learner's round, base and used labels.
        self._started: tuple[int, ModelFile, UsedLabels] | None = None
        self._turn: tuple[LabelTurn, VariantLearner] | None = None  # it trains in its place
        self._step: AnyStep | None = None
        self._is_checkpoint_sent = False
        self._finished_trial: Trial | None = None
        self.job: TrainingJob | None = None

    @property
    def uses_frames(self) -> bool:
        """Only a model that trains scales learns from unlabelled frames."""
        return self._model is not None and self._model.trains_scales

    def is_idle_under(self, job: TrainingJob) -> bool:
        """Return whether `job` repeats the current one, and neither gives labels any use yet."""
        if self.job is None or self._learner is None or self._learner.adapts_heads:
            return False
        has_work = job.stop_time_s is not None or job.trial or job.turn or job.focus.drifted_cameras
        # Below an alarm, these only describe an update.
        focus = job.focus._replace(drift_scores=self.job.focus.drift_scores)
        is_same = self.job == msgspec.structs.replace(job, focus=focus, guidance=self.job.guidance)
        return is_same and not (has_work or job.focus.is_alarmed or self.job.focus.is_alarmed)

    def accept_job(self, job: TrainingJob | None) -> bool:
        """Return true if the learner is new, and needs the label log from its start.

        That happens at the first job, when a published model changes the tasks or classes, and
        when used labels become unused.
        """
        previous_learner, self.job = self._learner, None
        if job is None:
            return False
        if self._started != (job.key.round, job.base, job.used_labels):
            try:
                self._start_round(job)
            except OSError:
                return False  # a newer job follows
        if self._learner is not None and self._model is not None:
            self._learner.set_guidance(resize_guidance(job.guidance, self._model.task_count))
            self._learner.set_focus(job.focus)
            self._learner.set_class_mix(job.class_mix)
        if self._turn is not None and job.turn is None:
            self._replace_turn(None)
        self.job = job
        return self._learner is not previous_learner

    def discard_learner(self) -> None:
        """Make the next `accept_job` create a new one."""
        self._learner = self._started = self.job = None

    def add_labels(self, examples: Examples, time_s: float, positions: Array) -> None:
        """Call this only while there is a `job`. `positions` is as in `UnusedLabels`."""
        if self._learner is None or self.job is None:
            raise RuntimeError("add_labels was called without a job")
        self._learner.track_labels(positions)
        if (rows := examples.labels >= 0).any():
            self._learner.add_examples(examples.select_rows(rows), time_s, positions[rows])
        self._learner.set_focus(self.job.focus)  # a log that is read again has outdated labels

    def restore_labels(self, read_log: LogReader, unread: Ranges, now_s: float) -> None:
        """Call this after each job's `add_labels`. `read_log` must omit the labels in `unread`."""
        if self._learner is None or (job := self.job) is None:
            return
        self._learner.set_unread_ranges(unread)
        self._learner.restore_labels(read_log, now_s)
        if job.turn is not None and (self._turn is None or self._turn[0] != job.turn[0]):
            turn, base = job.turn
            with contextlib.suppress(OSError):  # the next job tries again
                model, weights = self._load_model_file(base)
                learner = self._create_learner(model)
                learner.start_round(weights, base.version, base.variant, job.used_labels)
                learner.set_guidance(resize_guidance(job.guidance, model.task_count))
                learner.set_class_mix(job.class_mix)
                learner.track_labels(self._learner.unused_positions)
                learner.set_unread_ranges(unread)
                learner.load_turn(turn, read_log, now_s)
                self._replace_turn((turn, learner))

    def add_frames(self, frames: Array, task_masks: Sequence[int] = ()) -> None:
        """Take the unlabelled frames of the job's `focus.drifted_cameras`, oldest first."""
        if self._learner is not None and self.job is not None:
            self._learner.add_frames(frames, task_masks)

    def run_next_step(self, now_s: float) -> Progress:
        """Do at most one unit of work."""
        job, learner = self.job, self._get_training_learner()
        if job is None or learner is None:
            self._stop_training()
            return Progress(math.inf)
        if job.stop_time_s is None or now_s >= job.stop_time_s:
            if now_s >= self._get_checkpoint_time_s(job, learner):
                self._is_checkpoint_sent = True
                return Progress(now_s, self._build_checkpoint(job, learner, now_s))
            if isinstance(self._step, Step) and self._step.kind != "alignment":
                self._stop_training()
            progress = self._advance_step(job, learner, now_s, math.inf)
            due_time_s = max(self._get_checkpoint_time_s(job, learner), now_s)
            return progress._replace(wake_time_s=min(progress.wake_time_s, due_time_s))
        self._is_checkpoint_sent = False
        return self._advance_step(job, learner, now_s, job.stop_time_s)

    def get_snapshot(self) -> Snapshot | None:
        """Return the state after the last step. The next step changes its parameters.

        There is none while an alignment is awaited, which a recovered update would displace.
        """
        job, learner = self.job, self._get_training_learner()
        if job is None or learner is None or learner.is_awaiting_alignment:
            return None
        if (progress := learner.get_progress()) is None:
            return None
        record, next_used_labels, parameters, fraction = progress
        base = job.training_base if self._turn else job.base
        header = SnapshotHeader(
            job.key, base, job.focus.is_alarmed, job.used_labels, next_used_labels, record, fraction
        )
        return Snapshot(header, parameters)

    def take_adapted_heads(self) -> AdaptedHeads | None:
        """Return new heads for the server, if any. Call this after `run_next_step`."""
        return None if self._learner is None else self._learner.take_adapted_heads()

    def _get_training_learner(self) -> VariantLearner | None:
        return self._turn[1] if self._turn else self._learner

    def _replace_turn(self, turn: tuple[LabelTurn, VariantLearner] | None) -> None:
        self._stop_training()
        self._turn, self._is_checkpoint_sent = turn, False

    def _get_checkpoint_time_s(self, job: TrainingJob, learner: VariantLearner) -> float:
        if job.stop_time_s is None or self._is_checkpoint_sent:
            return math.inf
        return job.stop_time_s + (ALIGNMENT_TIMEOUT_S if learner.is_awaiting_alignment else 0)

    def _plan_trial(self, job: TrainingJob) -> TrialStep | None:
        if (
            self._learner is not None
            and job.trial is not None
            and job.trial != self._finished_trial
        ):
            with contextlib.suppress(OSError):
                weights = {file.variant: self._load_model_file(file)[1] for file in job.candidates}
                return self._learner.plan_trial(job.trial, weights)
        return None

    def _advance_step(
        self, job: TrainingJob, learner: VariantLearner, now_s: float, limit_s: float
    ) -> Progress:
        """`limit_s` is infinite once the round takes no more training."""
        if self._step is None:
            has_training = limit_s < math.inf
            self._step = self._plan_trial(job) or learner.plan_step(now_s, has_training)
            if self._step is None:
                self._device.stop_training()
                return Progress(limit_s)
            self._device.begin_step(self._step.units, now_s)
        if wait_s := self._device.get_wait_s(now_s):
            return Progress(min(now_s + wait_s, limit_s))
        if result := learner.run_step(self._step):
            self._finished_trial = result.trial
        step, self._step = self._step, None
        return Progress(now_s, result, has_run_step=True, has_new_snapshot=isinstance(step, Step))

    def _stop_training(self) -> None:
        self._step = None
        self._device.stop_training()

    def _start_round(self, job: TrainingJob) -> None:
        model, weights = self._load_model_file(job.base)
        # A learner has forgotten the labels that were used, as before a restore undid their round.
        has_regressed = self._started and _has_regressed(self._started[2], job.used_labels)
        if self._learner is None or model is not self._model or has_regressed:
            self._model, self._learner = model, self._create_learner(model)
        self._replace_turn(None)
        self._learner.start_round(weights, job.base.version, job.base.variant, job.used_labels)
        self._started = (job.key.round, job.base, job.used_labels)

    def _build_checkpoint(
        self, job: TrainingJob, learner: VariantLearner, now_s: float
    ) -> Checkpoint:
        # A trainer that had no CPU time since its last step or its job has planned no step.
        is_step_pending = isinstance(self._step, Step) or learner.has_due_step(now_s)
        if is_step_pending:
            learner.count_untrained_examples()
        progress = learner.get_progress()
        next_used_labels = progress.used_labels if progress else job.used_labels
        start = job.used_labels.get_first_unused_position()
        header = CheckpointHeader(
            job.key, is_step_pending, job.focus.is_alarmed, next_used_labels, start
        )
        return Checkpoint(header, progress and learner.encode_progress(progress))


def _has_regressed(previous: UsedLabels, used: UsedLabels) -> bool:
    if used.position < previous.position:
        return True
    return bool(used.exceptions) and not previous.find_unused(used.list_exceptions()).all()


def encode_snapshot(
    model: Model, policy: Policy, base_weights: Weights, snapshot: Snapshot
) -> Checkpoint:
    """Unlike the trainer's own update, this one is neither extrapolated nor amplified.

    It overwrites `snapshot.parameters`: on a virtual machine, new pages cost more than the rest.
    """
    header, parameters = snapshot
    delta = parameters if len(parameters) else None
    if delta is not None:
        for name, tensor in model.view_parameters(delta).items():
            tensor -= base_weights[name]
        delta *= header.fraction
    start = header.used_labels.get_first_unused_position()
    return Checkpoint(
        CheckpointHeader(header.key, True, header.is_alarmed, header.next_used_labels, start),
        encode_delta(model, policy, header.record, delta),
    )


def resize_guidance(guidance: TaskGuidance, task_count: int) -> TaskGuidance:
    """Around a publish or a rollback, the coordinators' tasks may differ from the model's."""
    padding = (0.0,) * task_count
    return msgspec.structs.replace(
        guidance,
        weights=(guidance.weights + padding)[:task_count],
        demand_per_s=(guidance.demand_per_s + padding)[:task_count],
    )
