"""The controller's input and output. Per-task tuples are in the order of the model's tasks."""

from mirabel.common.structs import Message, NonNegativeFloat, NonNegativeInt


class DemandReport(Message, frozen=True):
    """One box's counters. They are cumulative since boot, so a lost report loses nothing."""

    boot_id: NonNegativeInt  # random; a new value means that the counters restarted at zero
    sequence: NonNegativeInt
    uptime_s: NonNegativeFloat
    offered: tuple[NonNegativeInt, ...]
    refused: tuple[NonNegativeInt, ...]
    labelled: tuple[NonNegativeInt, ...]
    wrong: tuple[NonNegativeInt, ...]
    backlog: tuple[NonNegativeInt, ...]  # rows admitted and not yet answered; not cumulative
    # The tasks whose error is clearly above what their served model should have; see `detection`.
    alarm_task_indices: tuple[NonNegativeInt, ...] = ()


class TaskGuidance(Message, frozen=True, omit_defaults=True):
    """The fleet's split of leftover compute, and the demand that it was computed from."""

    weights: tuple[float, ...]  # sums to 1
    demand_per_s: tuple[float, ...]
    label_fractions: tuple[float, ...] = ()  # labels per offered request; empty if unknown
    cohort_thresholds: dict[int, float] = {}  # noqa: RUF012 (by group; see `cohorts`)
    # An update of the stable model should arrive this much earlier, to leave time for the gate.
    stable_lead_s: float = 0.0
