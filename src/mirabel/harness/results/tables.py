"""timeline.csv, task_weights.csv and rounds.jsonl."""

import csv
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.harness.checks.run_check import CheckedRun
from mirabel.harness.history.events import TaskWeightSample
from mirabel.harness.history.requests import OUTCOME_NAMES
from mirabel.harness.history.timeline import NO_VERSION

TIMELINE_COLUMNS = ("second", "box_index", "task", "offered", *OUTCOME_NAMES)
TIMELINE_COLUMNS += ("min_version", "max_version")


def write_timeline(path: Path, checked: CheckedRun) -> None:
    """Write a row for each second, box and task with a request. No answer means empty versions."""
    timeline = checked.timeline
    task_names = np.array(checked.run.task_names, object)
    with path.open("w") as file:
        file.write(",".join(TIMELINE_COLUMNS) + "\n")
        for second, counts in enumerate(timeline.counts):
            offered = counts.sum(axis=2)
            cells = np.nonzero(offered)
            rows = np.empty((len(cells[0]), len(TIMELINE_COLUMNS)), object)
            rows[:, 0], rows[:, 1], rows[:, 2] = second, cells[0], task_names[cells[1]]
            rows[:, 3], rows[:, 4:-2] = offered[cells], counts[cells]
            rows[:, -2] = min_versions = timeline.min_versions[second][cells]
            rows[:, -1] = timeline.max_versions[second][cells]
            rows[min_versions == NO_VERSION, -2:] = ""
            # Task names are identifiers, so no field needs quoting.
            row_format = ",".join(["%s"] * len(TIMELINE_COLUMNS)) + "\n"
            file.write(row_format * len(rows) % tuple(rows.ravel().tolist()))


def resample_task_weights(checked: CheckedRun) -> NDArray[np.float64]:
    """Return the newest weights at the end of each second; NaN before the first sample."""
    samples = checked.events.get_events(TaskWeightSample)
    weights = np.array([[np.nan] * len(checked.run.task_names), *(s.weights for s in samples)])
    ends_s = np.arange(1, checked.timeline.second_count + 1)
    return weights[np.searchsorted([sample.time_s for sample in samples], ends_s)]


def write_task_weights(path: Path, checked: CheckedRun) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(("second", "task", "weight"))
        for second, weights in enumerate(resample_task_weights(checked)):
            if not np.isnan(weights).any():
                for task, weight in zip(checked.run.task_names, weights, strict=True):
                    writer.writerow((second, task, f"{weight:.8f}"))


def write_rounds(path: Path, checked: CheckedRun) -> None:
    manifests = [event.manifest for event in checked.events.get_first_manifests().values()]
    path.write_bytes(msgspec.json.Encoder().encode_lines(manifests))
