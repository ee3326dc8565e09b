"""A label's position: an integer that orders the labels of the log, across restarts.

A record's last label has the position of the record's end, and each label before it one less.
"""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from mirabel.box.storage.label_log import (
    LabelLogReader,
    LabelRecord,
    LogPosition,
    merge_records,
    pack_position,
    unpack_position,
)
from mirabel.box.storage.task_history import TaskHistory, read_task_history
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples


def read_labels(
    reader: LabelLogReader, end: LogPosition, history: TaskHistory, version: int
) -> Iterator[tuple[LabelRecord, Array]]:
    """Yield the next labels before `end`, masked for `version`, and their positions."""
    positions: list[int] = []

    def mask_records() -> Iterator[LabelRecord]:
        for record in reader.read_records(end):
            stop = pack_position(reader.position) + 1
            positions.extend(range(stop - len(record.examples), stop))
            yield record._replace(examples=history.mask_labels(record.examples, version))

    for record in merge_records(mask_records()):
        row_count = len(record.examples)
        yield record, np.array(positions[:row_count], np.int64)
        del positions[:row_count]


def read_labels_again(
    data_dir: Path, end: LogPosition, version: int, first_position: int
) -> Iterator[tuple[Examples, Array]]:
    """As `read_labels`, from the start of the segment that has `first_position`."""
    reader = LabelLogReader(data_dir, unpack_position(first_position).segment_number)
    for record, positions in read_labels(reader, end, read_task_history(data_dir), version):
        yield record.examples, positions
