"""Moves labels from the server's ring to the label log."""

import time
from collections.abc import Callable

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.config import BoxConfig
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import SEGMENT_COUNT, LabelLogWriter, LabelRecord
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import ModelSpec

# By default the log holds this many rows, within these sizes.
LOG_ROW_COUNT = 8192
LOG_BYTES_MIN = 8 << 20
LOG_BYTES_MAX = 256 << 20
# Bounds the copies that the agent and the trainer make, unless one row is larger.
RECORD_BYTES_MAX = 4 << 20


def compute_log_bytes_max(spec: ModelSpec) -> int:
    return min(max(LOG_ROW_COUNT * spec.input_bytes, LOG_BYTES_MIN), LOG_BYTES_MAX)


class LabelSaver:
    def __init__(self, config: BoxConfig, shared_state: SharedState) -> None:
        self._shared_state = shared_state
        bytes_max = config.label_log_bytes_max or compute_log_bytes_max(config.fleet.model)
        self._log = LabelLogWriter(config.data_dir, bytes_max)
        self._record_bytes_max = min(bytes_max // SEGMENT_COUNT, RECORD_BYTES_MAX)
        self._unsaved: LabelRecord | None = None
        self._saved_count = 0
        self._failures = FailureLog("label_log_write")

    def count_waiting_labels(self) -> int:
        return sum(self._shared_state.labelled) - self._saved_count

    def save_labels(
        self, round_number: int, observe: Callable[[Examples], None] = lambda _: None
    ) -> None:
        """`round_number` is as in `LabelRecord`. `observe` gets each example once."""
        self._saved_count = sum(self._shared_state.labelled)
        # While the disk is full, newer labels wait in the server's bounded ring.
        if self._unsaved is not None:
            self._append_record(self._unsaved)
        while self._unsaved is None and (
            examples := self._shared_state.read_examples(self._record_bytes_max)
        ):
            observe(examples)
            self._append_record(LabelRecord(time.time(), examples, round_number))

    def _append_record(self, record: LabelRecord) -> None:
        try:
            self._log.append_record(record)
        except OSError as error:
            self._failures.record_failure(error)
            self._unsaved = record
        else:
            self._failures.record_success()
            self._unsaved = None
