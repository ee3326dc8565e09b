"""What the agent and the trainer tell each other."""

from typing import NamedTuple

import msgspec

from mirabel.box.storage.models import ModelFile
from mirabel.common.files import Bytes
from mirabel.learning.exchange.variants import VariantRequest, VersionOffer
from mirabel.scheduling.demand import TaskGuidance


class RoundKey(NamedTuple):
    round: int
    base_version: int


class TrainingJob(msgspec.Struct, frozen=True, array_like=True):
    key: RoundKey
    base: ModelFile  # what the box serves
    offer: VersionOffer
    candidates: tuple[ModelFile, ...]  # the variants that the learner asked to try
    guidance: TaskGuidance
    stop_time_s: float | None  # on the monotonic clock; `None` if the round takes no more updates


class CheckpointHeader(msgspec.Struct, frozen=True, array_like=True, tag=0):
    key: RoundKey
    is_final: bool
    is_step_pending: bool  # the learner had work for which no idle units were left


class Checkpoint(NamedTuple):
    header: CheckpointHeader
    payload: Bytes | None  # `None` if nothing is worth sending


class RequestChange(msgspec.Struct, frozen=True, array_like=True, tag=1):
    request: VariantRequest | None


TrainerMessage = Checkpoint | RequestChange
