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
    TrainerMessage,
    TrainingJob,
)
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.training.adaptation import AdaptedHeads
from mirabel.learning.training.learner import Step
from mirabel.learning.variants.trials import Trial
from mirabel.learning.variants.variant_learner import AnyStep, TrialStep, VariantLearner
from mirabel.scheduling.demand import TaskGuidance

# The host may give the trainer no CPU time near the round's end. The agent then sends the update
# as it was at the last of these fractions of the training window.
CHECKPOINT_FRACTIONS = (0.4, 0.8)


def compute_learner_seed(box_id: str, seed: int) -> int:
    return zlib.crc32(f"{box_id} {seed}".encode())


class Progress(NamedTuple):
    wake_time_s: float  # when to call `run_next_step` again, unless a job comes first
    message: TrainerMessage | None = None  # for the agent
    has_run_step: bool = False


class TrainerCore:
    def __init__(
        self,
        create_learner: Callable[[Model], VariantLearner],
        load_model_file: Callable[[ModelFile], tuple[Model, Weights]],
        device: NativeDevice,
        checkpoint_fractions: Sequence[float] = CHECKPOINT_FRACTIONS,
    ) -> None:
        """`load_model_file` raises `OSError` for a file that is deleted or damaged."""
        self._create_learner = create_learner
        self._load_model_file = load_model_file
        self._device = device
        self._checkpoint_fractions = checkpoint_fractions
        self._model: Model | None = None
        self._learner: VariantLearner | None = None
        self._started: tuple[int, ModelFile] | None = None  # the learner's round and base
        self._first_round, self._creation_time_s = 0, 0.0  # of the learner
        self._start_time_s = 0.0
        self._counted_round = 0  # of the job that started the round
        self._step: AnyStep | None = None
        self._checkpoint_count = 0  # how many of the fractions have passed
        self._is_final_sent = False
        self._agent_start_time_s = 0.0  # of the agent that got the checkpoints
        self._finished_trial: Trial | None = None
        self.job: TrainingJob | None = None

    def accept_job(self, job: TrainingJob | None, now_s: float) -> bool:
        """Return true if the learner is new, and needs the label log from its start.

        That happens at the first job, and when a published model changes the tasks or classes.
        """
        previous_learner, self.job = self._learner, None
        if job is None:
            return False
        if self._started != (job.key.round, job.base):
            try:
                self._start_round(job, now_s)
            except OSError:
                return False  # a newer job follows
        if self._learner is not None and self._model is not None:
            self._learner.set_guidance(resize_guidance(job.guidance, self._model.task_count))
            self._learner.set_focus(job.focus)
        if job.agent_start_time_s != self._agent_start_time_s:
            self._agent_start_time_s = job.agent_start_time_s
            self._checkpoint_count, self._is_final_sent = 0, False
        self.job = job
        return self._learner is not previous_learner

    def add_labels(
        self, examples: Examples, time_s: float, round_number: int, is_new: bool = False
    ) -> None:
        """Call this only while there is a `job`. `round_number` is as in `LabelRecord`.

        `is_new` says that no earlier learner had these labels.
        """
        if self._learner is None or self.job is None:
            raise RuntimeError("add_labels was called without a job")
        # A label adds weight to one round only, however often the log is read: its own, or the
        # next unless an earlier learner or the agent may have uploaded it.
        is_new |= round_number > self._first_round or time_s > self._creation_time_s
        last_round = round_number + (is_new and round_number != self.job.counted_round)
        is_counted = round_number > 0 and round_number - 1 <= self.job.key.round <= last_round
        self._learner.add_examples(examples, time_s, is_counted=is_counted, last_round=last_round)
        self._learner.set_focus(self.job.focus)  # a log that is read again has outdated labels

    def run_next_step(self, now_s: float) -> Progress:
        """Do at most one unit of work."""
        job, learner = self.job, self._learner
        if job is None or learner is None:
            self._stop_training()
            return Progress(math.inf)
        if job.stop_time_s is None or now_s >= job.stop_time_s:
            if job.stop_time_s is not None and not self._is_final_sent:
                self._is_final_sent = True
                return Progress(now_s, self._build_checkpoint(job, learner, True))
            if isinstance(self._step, Step):
                self._stop_training()
            return self._advance_step(job, learner, now_s, math.inf)
        self._is_final_sent = False
        window_s = job.stop_time_s - self._start_time_s
        times_s = [self._start_time_s + window_s * part for part in self._checkpoint_fractions]
        passed_count = sum(now_s >= time_s for time_s in times_s)
        if passed_count > self._checkpoint_count:
            self._checkpoint_count = passed_count
            return Progress(now_s, self._build_checkpoint(job, learner, False))
        return self._advance_step(job, learner, now_s, [*times_s, job.stop_time_s][passed_count])

    def take_adapted_heads(self) -> AdaptedHeads | None:
        """Return new heads for the server, if any. Call this after `run_next_step`."""
        return None if self._learner is None else self._learner.take_adapted_heads()

    def _plan_trial(self, job: TrainingJob, learner: VariantLearner) -> TrialStep | None:
        if job.trial is not None and job.trial != self._finished_trial:
            with contextlib.suppress(OSError):
                weights = {file.variant: self._load_model_file(file)[1] for file in job.candidates}
                return learner.plan_trial(job.trial, weights)
        return None

    def _advance_step(
        self, job: TrainingJob, learner: VariantLearner, now_s: float, limit_s: float
    ) -> Progress:
        """`limit_s` is infinite once the round takes no more training."""
        if self._step is None:
            has_training = limit_s < math.inf
            self._step = self._plan_trial(job, learner) or learner.plan_step(now_s, has_training)
            if self._step is None:
                self._device.stop_training()
                return Progress(limit_s)
            self._device.begin_step(self._step.units, now_s)
        if wait_s := self._device.get_wait_s(now_s):
            return Progress(min(now_s + wait_s, limit_s))
        if result := learner.run_step(self._step):
            self._finished_trial = result.trial
        self._step = None
        return Progress(now_s, result, has_run_step=True)

    def _stop_training(self) -> None:
        self._step = None
        self._device.stop_training()

    def _start_round(self, job: TrainingJob, now_s: float) -> None:
        model, weights = self._load_model_file(job.base)
        if self._learner is None or model is not self._model:
            self._model, self._learner = model, self._create_learner(model)
            self._first_round, self._creation_time_s = job.key.round, now_s
        self._stop_training()
        # The labels of `counted_round` may be waiting to count in the round after it.
        has_agent_counted = job.counted_round > self._counted_round
        self._learner.expire_counts(max(job.key.round, has_agent_counted * (job.counted_round + 2)))
        self._counted_round = job.counted_round
        self._learner.start_round(weights, job.base.version, job.base.variant)
        self._started, self._start_time_s = (job.key.round, job.base), now_s
        self._checkpoint_count, self._is_final_sent = 0, False

    def _build_checkpoint(
        self, job: TrainingJob, learner: VariantLearner, is_final: bool
    ) -> Checkpoint:
        if isinstance(self._step, Step):
            learner.count_untrained_examples()
        header = CheckpointHeader(job.key, is_final, self._step is not None, job.focus.is_alarmed)
        return Checkpoint(header, learner.build_update())


def resize_guidance(guidance: TaskGuidance, task_count: int) -> TaskGuidance:
    """Around a publish or a rollback, the coordinators' tasks may differ from the model's."""
    padding = (0.0,) * task_count
    return msgspec.structs.replace(
        guidance,
        weights=(guidance.weights + padding)[:task_count],
        demand_per_s=(guidance.demand_per_s + padding)[:task_count],
    )
