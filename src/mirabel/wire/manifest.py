"""The durable record of one round."""

from typing import Literal

from mirabel.common.structs import Message


class CountedUpdate(Message, frozen=True):
    box_id: str
    digest: str
    weight: float  # the box's coefficient in the backbone's average


class RejectedUpdate(Message, frozen=True):
    box_id: str
    reason: str


class Manifest(Message, frozen=True, kw_only=True):
    round: int
    status: Literal["committed", "skipped"]
    reason: str | None = None
    version: int  # equals base_version if the round was skipped
    base_version: int
    model_digest: str
    task_weights: dict[str, float]
    updates: tuple[CountedUpdate, ...] = ()
    rejected: tuple[RejectedUpdate, ...] = ()
    commit_delay_s: float
