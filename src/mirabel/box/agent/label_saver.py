"""Moves labels from the server's ring to the label log."""

import time

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord


class LabelSaver:
    def __init__(self, shared_state: SharedState, log: LabelLogWriter) -> None:
        self._shared_state = shared_state
        self._log = log
        self._unsaved: LabelRecord | None = None
        self._saved_count = 0
        self._failures = FailureLog("label_log_write")

    def count_waiting_labels(self) -> int:
        return sum(self._shared_state.labelled) - self._saved_count

    def save_labels(self, round_number: int) -> None:
        """`round_number` is as in `LabelRecord`."""
        self._saved_count = sum(self._shared_state.labelled)
        # While the disk is full, newer labels wait in the server's bounded ring.
        if self._unsaved is not None:
            self._append_record(self._unsaved)
        if self._unsaved is None and (examples := self._shared_state.read_examples()):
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
