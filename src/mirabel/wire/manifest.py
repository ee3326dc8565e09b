"""The durable record of one round."""

from typing import Literal

from mirabel.common.structs import Message

ABSENT_ID_COUNT_MAX = 300  # for each reason


class CountedUpdate(Message, frozen=True):
    box_id: str
    digest: str
    weight: float  # the box's coefficient in the average of its variant's backbone
    variant: int = 0
    note: str | None = None  # why it was limited or isolated; docs/variants.md lists the codes
    label_marks: tuple[tuple[int, int], ...] = ()  # as in `TrainingRecord`


class RejectedUpdate(Message, frozen=True):
    box_id: str
    reason: str
    digest: str | None = None  # unknown if no replica had the update, or before release 0.4.0
    note: str | None = None  # "no_compute" if the update had no step
    dropped_label_count: int = 0  # a box of 0.4.0 does not train on them again


class VariantRecord(Message, frozen=True, kw_only=True):
    """One of a version's models, other than the stable one."""

    variant: int
    created_version: int
    model_digest: str
    canary_tag: str | None = None  # KEY=VALUE, or `ROLLOUT_TAG`
    gate_accuracies: dict[str, float] | None = None  # of a canary, in the round that publishes it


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
    decided_at: str | None = None  # RFC 3339, by the deciding replica's clock; informational
    variants: tuple[VariantRecord, ...] = ()  # all that `version` holds
    # The stable candidate's accuracy on the gate's data, by task, also if the gate refused it.
    gate_accuracies: dict[str, float] | None = None
    # In a publish or a promotion: the accuracy of the stable model before it, on the same data.
    previous_gate_accuracies: dict[str, float] | None = None
    # The known boxes that sent no update, by reason, up to `ABSENT_ID_COUNT_MAX` of each.
    absent: dict[str, tuple[str, ...]] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    absent_counts: dict[str, int] = {}  # noqa: RUF012 (of all of them; empty before 0.5.0)
    # The reasons for the previous round that boxes reported only after it was decided.
    previously_absent: dict[str, tuple[str, ...]] = {}  # noqa: RUF012
    # With small steps on, one or two boxes made a part of a public step, such as a task's head.
    has_small_part: bool = False
