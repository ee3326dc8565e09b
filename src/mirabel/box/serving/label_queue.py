"""Append labels to the label log in a thread. Labels that arrive together share one fsync."""

import functools
import time
import zlib
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Literal

import numpy as np

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.config import BoxConfig
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import (
    SEGMENT_COUNT,
    LabelLogReader,
    LabelLogWriter,
    LabelRecord,
    LogPosition,
)
from mirabel.box.storage.label_tokens import hash_id
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec

# By default the log holds this many rows, within these sizes.
LOG_ROW_COUNT = 8192
LOG_BYTES_MIN = 8 << 20
LOG_BYTES_MAX = 256 << 20
# Bounds the copies that block the event loop, unless one label's rows are larger.
RECORD_BYTES_MAX = 1 << 20
_RECORD_ROW_COUNT_MAX = 256

# `duplicate`: an earlier boot stored the label. `failed`: the log does not have it.
# `uncertain`: the log may have it, but an fsync failed.
WriteState = Literal["waiting", "stored", "duplicate", "failed", "uncertain"]


@dataclass(slots=True)
class LabelWrite:
    """The rows of one label. They are stored together or not at all."""

    request_id: str  # empty if the label named a token
    task_index: int
    inputs: bytes | bytearray
    labels: list[int]
    is_wrong: list[bool]
    version: int
    variant: int
    token_hash: int = 0
    state: WriteState = "waiting"
    is_reported: bool = False  # a reply has counted it as accepted

    @property
    def row_count(self) -> int:
        return len(self.labels)

    def compute_keys(self) -> list[int]:
        """Return what identifies a repeat. A frame that is sent again has only the same id."""
        texts = [f"{self.task_index} {self.token_hash}"] if self.token_hash else []
        if self.request_id:
            texts.append(f"{self.task_index} {zlib.crc32(self.inputs)} {self.request_id}")
        return list(map(hash_id, texts))


def compute_log_bytes_max(spec: ModelSpec) -> int:
    return min(max(LOG_ROW_COUNT * spec.input_bytes, LOG_BYTES_MIN), LOG_BYTES_MAX)


class LabelQueue:
    """Only the event loop may call the public methods. None of them blocks."""

    def __init__(self, config: BoxConfig, model: Model, shared_state: SharedState) -> None:
        self._model = model
        self._shared_state = shared_state
        bytes_max = config.label_log_bytes_max or compute_log_bytes_max(model.spec)
        record_bytes_max = min(bytes_max // SEGMENT_COUNT, RECORD_BYTES_MAX)
        self._record_row_count_max = min(
            record_bytes_max // model.spec.input_bytes, _RECORD_ROW_COUNT_MAX
        )
        self._writes: deque[LabelWrite] = deque()  # those of the running append come first
        self._row_count = 0
        self._append: Future[list[WriteState]] | None = None
        self.log_end = LogPosition(0, 0)  # of the writes that `poll_writes` has returned
        flushes = shared_state.list_label_flushes()
        segment_number_min = flushes[-1].end.segment_number if flushes else 1
        # While an append runs, only the thread uses these.
        self._log = LabelLogWriter(config.data_dir, bytes_max, segment_number_min)
        self._failures = FailureLog("label_log_write")
        self._reader = LabelLogReader(config.data_dir)
        self._earlier_keys: dict[int, int] = {}  # with their segments' numbers
        self._durable_keys: dict[int, set[int]] = {}  # of the segments that were needed, by number
        self._worker = BackgroundWorker(shared_state.announcement_descriptor)
        self._worker.submit(self._read_keys)

    @property
    def is_busy(self) -> bool:
        return bool(self._writes)

    def add_write(self, write: LabelWrite) -> bool:
        """Return False if too many rows wait for the disk or for the agent.

        The agent wakes the trainer, so without that limit a burst could evict unread labels.
        """
        if not self._shared_state.can_record_labels(self._row_count + write.row_count):
            return False
        self._writes.append(write)
        self._row_count += write.row_count
        return True

    def poll_writes(self) -> list[LabelWrite]:
        """Return the writes that have just ended, and start the next append."""
        ended = []
        if self._append is not None and self._append.done():
            for state in self._append.result():
                ended.append(write := self._writes.popleft())
                write.state = state
                self._row_count -= write.row_count
            self._append, self.log_end = None, self._log.end
        if self._append is None and self._writes:
            writes: list[LabelWrite] = []
            row_count = 0
            for write in self._writes:
                row_count += write.row_count
                if writes and row_count > self._record_row_count_max:
                    break
                writes.append(write)
            self._append = self._worker.submit(functools.partial(self._append_labels, writes))
        return ended

    def _read_keys(self) -> None:
        """A frame that is sent again, or was stored before a crash, lacks the mark of its label."""
        for record in self._reader.read_records():
            self._earlier_keys |= dict.fromkeys(record.keys, self._reader.position.segment_number)
            time.sleep(0)  # releases the GIL to the event loop

    def _find_earlier_state(self, key: int) -> WriteState | None:
        """Return `None` for a new label. An earlier server may have died before its fsync."""
        if (number := self._earlier_keys.get(key)) is None:
            return None
        if number not in self._durable_keys:
            try:
                self._durable_keys[number] = self._reader.read_durable_keys(number)
            except OSError as error:
                self._failures.record_failure(error)
                return "uncertain"
        return "duplicate" if key in self._durable_keys[number] else None

    def _append_labels(self, writes: Sequence[LabelWrite]) -> list[WriteState]:
        new_writes, new_keys, earlier_states = [], [], []
        for write in writes:
            keys = write.compute_keys()
            earlier_states.append(next(filter(None, map(self._find_earlier_state, keys)), None))
            if earlier_states[-1] is None:
                new_writes.append(write)
                new_keys += keys
        state: WriteState = "stored"
        if new_writes:
            examples = self._build_examples(new_writes)
            try:
                self._log.append_record(LabelRecord(time.time(), examples, new_keys))
            except OSError as error:
                self._failures.record_failure(error)
                state = "uncertain" if self._log.has_unconfirmed_record else "failed"
            else:
                self._failures.record_success()
        return [earlier_state or state for earlier_state in earlier_states]

    def _build_examples(self, writes: Sequence[LabelWrite]) -> Examples:
        row_counts = [write.row_count for write in writes]
        inputs = np.frombuffer(b"".join(w.inputs for w in writes), self._model.input_dtype)
        return Examples(
            inputs=inputs.reshape(-1, *self._model.spec.input_shape),
            task_indices=np.array([w.task_index for w in writes], np.int64).repeat(row_counts),
            labels=np.array([label for w in writes for label in w.labels], np.int64),
            is_wrong=np.array([is_wrong for w in writes for is_wrong in w.is_wrong], np.bool),
            versions=np.array([w.version for w in writes], np.int64).repeat(row_counts),
            variants=np.array([w.variant for w in writes], np.int8).repeat(row_counts),
        )
