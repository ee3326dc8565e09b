"""Each box's counts of failed loads, refusals and wrong answers, by the model that caused them.

The table is indexed by box, metric, period and field. It is soft state, which every replica
derives from the reports.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mirabel.coordinator.monitoring.report_batches import (
    BOX_COUNTER_COUNT,
    FAULTY_CAMERA_STATES,
    REPEAT_DURATION_MAX_S,
    TASK_COUNTER_COUNT,
    ReportBatch,
    Table,
)
from mirabel.learning.exchange.variants import STABLE

Counts = NDArray[np.float32]

LOADS, REFUSALS, FIRST_TASK = range(3)  # the metrics; each task's error is one
# The periods. The last two begin with the stage. For errors, variants count in neither.
EARLIER, STABLE_MODEL, CANARY = range(3)
# The fields. A condition is at least 1, and is higher where any model would do worse: it is the
# offered rate for refusals, and `DRIFT_CONDITION` for the errors of a box with an unusual camera.
COUNT, BAD, CONDITION = range(3)  # the last is summed over the observations
DRIFT_CONDITION = 4.0
EARLIER_COUNTS_MAX = (12, 3000, 200)  # by metric; newer observations replace older ones
_UNUSUAL_CAMERAS = [i for i, name in enumerate(FAULTY_CAMERA_STATES) if name != "absent"]


class Trial(NamedTuple):
    """One stage of one canary."""

    variant: int
    created_version: int
    stage_index: int


def create_counts(box_count: int, task_count: int) -> Counts:
    return np.zeros((box_count, FIRST_TASK + task_count, 3, 3), np.float32)


def start_period(counts: Counts) -> None:
    """Move the stable model's counts to `EARLIER`, and forget the canary's."""
    limits = np.array(EARLIER_COUNTS_MAX, np.float32)[
        np.minimum(np.arange(counts.shape[1]), FIRST_TASK)
    ]
    old, new = counts[:, :, EARLIER], counts[:, :, STABLE_MODEL]
    old *= ((limits - new[..., COUNT]) / np.maximum(old[..., COUNT], 1)).clip(0, 1)[..., None]
    old += new
    counts[:, :, STABLE_MODEL:] = 0


def add_evidence(
    counts: Counts,
    indices: NDArray[np.intp],
    batch: ReportBatch,
    previous: Table,
    trial: Trial | None,
    task_count: int,
) -> None:
    """`indices` and `previous` have the index and the last status of each box of `batch`.

    `task_count` is the stable model's. `counts` also has the tasks that a canary adds.
    """

    def find_periods(versions: NDArray[np.int64], variants: NDArray[np.int64]) -> NDArray[np.intp]:
        if trial is None:
            return np.full(len(versions), STABLE_MODEL)
        is_canary = (variants == trial.variant) & (versions >= trial.created_version)
        return np.where(is_canary, CANARY, STABLE_MODEL)

    statuses, elapsed_s = batch.rows["status"], batch.rows["elapsed_s"]
    periods = find_periods(statuses["version"], statuses["variant"])
    is_new, has_failed = elapsed_s >= REPEAT_DURATION_MAX_S, statuses["failed_version"] > 0
    failed_periods = find_periods(statuses["failed_version"], statuses["failed_variant"])
    loads = np.column_stack([is_new, is_new & has_failed, is_new])
    counts[indices, LOADS, np.where(has_failed, failed_periods, periods)] += loads

    # An interval with a swap between the two, or with a boot, describes neither model.
    is_whole = periods == find_periods(previous["version"], previous["variant"])
    is_whole &= is_new & (previous["version"] > 0) & (batch.rows["baseline"] > 0)
    usage = batch.counts[:, BOX_COUNTER_COUNT : BOX_COUNTER_COUNT + TASK_COUNTER_COUNT * task_count]
    offered, refused = (usage[:, start::TASK_COUNTER_COUNT].sum(axis=1) for start in (0, 1))
    refused = np.minimum(refused + batch.counts[:, BOX_COUNTER_COUNT - 1], offered)  # or late
    offered_per_s = np.maximum(offered / np.maximum(elapsed_s, REPEAT_DURATION_MAX_S), 1)
    refusals = np.column_stack([offered, refused, offered * offered_per_s])
    counts[indices, REFUSALS, periods] += refusals * is_whole[:, None]

    rows, versions, variants, task_indices, labelled, wrong = batch.labels.T
    periods = find_periods(versions, variants)
    is_used = (periods == CANARY) | ((variants == STABLE) & (task_indices < task_count))
    is_used &= FIRST_TASK + task_indices < counts.shape[1]
    if trial is not None:
        periods[versions < trial.created_version] = EARLIER
    is_unusual = statuses["camera_counts"][rows][:, _UNUSUAL_CAMERAS].any(axis=1)
    conditions = np.where(is_unusual, DRIFT_CONDITION, 1.0)
    errors = np.column_stack([labelled, np.minimum(wrong, labelled), labelled * conditions])
    cells = (indices[rows][is_used], FIRST_TASK + task_indices[is_used], periods[is_used])
    np.add.at(counts, cells, errors[is_used])
