"""What the agent and the trainer tell each other."""

from typing import NamedTuple

import msgspec

from mirabel.box.storage.models import ModelFile
from mirabel.common.files import Bytes
from mirabel.learning.exchange.updates import TrainingRecord
from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import LabelTurn
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.trials import Trial, TrialResult
from mirabel.scheduling.demand import TaskGuidance


class RoundKey(NamedTuple):
    round: int
    base_version: int


class TrainingJob(msgspec.Struct, frozen=True, array_like=True):
    key: RoundKey
    base: ModelFile  # what the box serves
    focus: TrainingFocus
    trial: Trial | None
    candidates: tuple[ModelFile, ...]  # the files of `trial.variants`
    guidance: TaskGuidance
    stop_time_s: float | None  # on the monotonic clock; `None` if the round takes no more updates
    used_labels: UsedLabels = UsedLabels()  # by the counted updates
    turn: tuple[LabelTurn, ModelFile] | None = None  # with its base; it replaces `base`'s training
    class_mix: tuple[bytes, ...] = ()  # as in `ModelPointer`

    @property
    def training_base(self) -> ModelFile:
        return self.turn[1] if self.turn else self.base


class CheckpointHeader(msgspec.Struct, frozen=True, array_like=True, tag=0):
    key: RoundKey
    is_step_pending: bool  # the learner had work for which no idle units were left
    is_alarmed: bool = False  # as in the `TrainingFocus` that it was built with
    next_used_labels: UsedLabels = UsedLabels()  # once the update has counted
    start_position: int = 0  # it counts no earlier label


class Checkpoint(NamedTuple):
    """The round's encoded update."""

    header: CheckpointHeader
    payload: Bytes | None  # `None` if nothing is worth sending


class SnapshotHeader(msgspec.Struct, frozen=True, array_like=True):
    key: RoundKey
    base: ModelFile
    is_alarmed: bool
    used_labels: UsedLabels
    next_used_labels: UsedLabels
    record: TrainingRecord
    fraction: float = 1.0  # of the parameters' change that the update holds

    def is_valid_for(self, job: TrainingJob) -> bool:
        """Steps from before an alarm would count in the model that the box should leave."""
        expected = (job.key, job.training_base, job.used_labels)
        is_same = (self.key, self.base, self.used_labels) == expected
        return is_same and (self.is_alarmed or not job.focus.is_alarmed)


class Snapshot(NamedTuple):
    """The trainer's state after a step, from which the agent can encode an update."""

    header: SnapshotHeader
    parameters: FloatArray  # empty for an update of zeros


TrainerMessage = Checkpoint | TrialResult
