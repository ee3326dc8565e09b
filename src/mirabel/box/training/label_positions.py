"""Reads labels with their positions, which `label_segments` defines."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from mirabel.box.storage.label_log import LabelLogReader, LabelRecord, merge_records
from mirabel.box.storage.label_segments import LogPosition, unpack_position
from mirabel.box.storage.task_history import TaskHistory, read_task_history
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.position_ranges import Ranges, find_in_ranges


def read_labels(
    records: Iterable[LabelRecord], history: TaskHistory, version: int, needs_times: bool = True
) -> Iterator[tuple[LabelRecord, Array]]:
    """Yield the labels of `records`, masked for `version`, and their positions."""
    positions: list[int] = []

    def list_positions() -> Iterator[LabelRecord]:
        for record in records:
            stop = record.position + 1
            positions.extend(range(stop - len(record.examples), stop))
            yield record

    for record in merge_records(list_positions(), needs_times):
        row_count, examples = len(record.examples), history.mask_labels(record.examples, version)
        yield record._replace(examples=examples), np.array(positions[:row_count], np.int64)
        del positions[:row_count]


def read_labels_again(
    data_dir: Path, end: LogPosition, version: int, first_position: int, omitted: Ranges = ()
) -> Iterator[tuple[Examples, Array]]:
    """As `read_labels`, from the start of the segment that has `first_position`."""
    reader = LabelLogReader(data_dir, unpack_position(first_position).segment_number)
    history = read_task_history(data_dir)
    for record, positions in read_labels(reader.read_records(end), history, version, False):
        if not (is_omitted := find_in_ranges(omitted, positions)).any():
            yield record.examples, positions
        elif not is_omitted.all():
            yield record.examples.select_rows(~is_omitted), positions[~is_omitted]
