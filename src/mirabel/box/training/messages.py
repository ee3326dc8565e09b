"""What the agent and the trainer tell each other."""

from typing import NamedTuple

import msgspec

from mirabel.box.storage.models import ModelFile
from mirabel.common.files import Bytes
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
    counted_round: int = 0  # the last round whose labels the agent has counted in a zero update
    agent_start_time_s: float = 0.0  # a restarted agent has none of the earlier checkpoints


class CheckpointHeader(msgspec.Struct, frozen=True, array_like=True, tag=0):
    key: RoundKey
    is_final: bool
    is_step_pending: bool  # the learner had work for which no idle units were left
    is_alarmed: bool = False  # as in the `TrainingFocus` that it was built with


class Checkpoint(NamedTuple):
    header: CheckpointHeader
    payload: Bytes | None  # `None` if nothing is worth sending


TrainerMessage = Checkpoint | TrialResult
