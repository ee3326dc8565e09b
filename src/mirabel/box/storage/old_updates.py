"""Which labels an update of 0.4.0 counts. It stored only where the log ended at the time."""

import struct
from pathlib import Path

import msgspec
import numpy as np

from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.label_segments import LogPosition
from mirabel.learning.exchange.updates import read_record
from mirabel.wire.client import Upload


def find_counted_labels(
    data_dir: Path, upload: Upload, log_end: LogPosition
) -> tuple[LogPosition, LogPosition, bool]:
    """Return the start and the end of the run of records that has the update's counts, and
    whether it is the only such run.

    A run that reaches the update's round is preferred. Of several the first is taken, so that a
    few labels may count twice, but none is lost. With no run, the last two rounds' are unused.
    """
    try:
        record = read_record(upload.payload)
    except (struct.error, msgspec.DecodeError, ValueError):
        return log_end, log_end, False
    expected = np.array([record.example_counts, record.wrong_counts])
    reader, total = LabelLogReader(data_dir), np.zeros_like(expected)
    starts, runs = {total.tobytes(): LogPosition(0, 0)}, []  # by the counts of earlier labels
    first = previous = LogPosition(0, 0)
    for item in reader.read_records(log_end):
        age = min(max(upload.round - item.round, 0), 2) if item.round and item.round > 0 else 2
        if age == 2 and first == previous:
            first = reader.position
        is_task = item.examples.task_indices == np.arange(total.shape[1])[:, None]
        total += [is_task.sum(axis=1), (is_task & item.examples.is_wrong).sum(axis=1)]
        starts[total.tobytes()] = previous = reader.position
        if start := starts.get((total - expected).tobytes()):
            runs.append((age, start, reader.position))
    age_min = min((run[0] for run in runs), default=0)
    best = sorted(run[1:] for run in runs if run[0] == age_min)
    return (*best[0], len(best) == 1) if best else (first, first, False)
