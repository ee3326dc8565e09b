"""Append labels to the label log in a thread. Labels that arrive together share one fsync."""

import contextlib
import os
import queue
import threading
import time
import zlib
from collections import deque
from collections.abc import Sequence
from typing import Literal

import msgspec

from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.config import BoxConfig
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_keys import LabelKeys
from mirabel.box.storage.label_log import (
    SEGMENT_COUNT,
    LabelLogReader,
    LabelLogWriter,
    RowFields,
    pack_record,
)
from mirabel.box.storage.label_segments import LogPosition
from mirabel.box.storage.label_tokens import hash_id
from mirabel.box.storage.outbox import Outbox
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.variants.cameras import UNKNOWN_CAMERA

# By default the log holds this many rows, within these sizes.
LOG_ROW_COUNT = 8192
LOG_BYTES_MIN = 8 << 20
LOG_BYTES_MAX = 256 << 20
# Bounds the copies that block the event loop, unless one label's rows are larger.
RECORD_BYTES_MAX = 1 << 20
_RECORD_ROW_COUNT_MAX = 256
_UNMARKED_SEGMENT_COUNT = 2  # the newest, whose frames' marks a power cut may have lost

# `duplicate`: an earlier boot stored the label. `failed`: the log does not have it.
# `uncertain`: the log may have it, but an fsync failed.
WriteState = Literal["waiting", "stored", "duplicate", "failed", "uncertain"]


class LabelWrite(msgspec.Struct, gc=False, eq=False):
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
    answers: Sequence[int] = ()  # a repeated label's boxes need the sizes of their images
    camera: int = UNKNOWN_CAMERA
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
        # Each append ends with an edge on it. The count cannot overflow, so nothing reads it.
        self.wake_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._is_appending = False
        # An executor's futures and locks would take longer than the write and the fsync.
        self._groups = queue.SimpleQueue[list[LabelWrite]]()
        self._result: list[WriteState] | Exception | None = None  # set by the thread
        self.log_end = LogPosition(0, 0)  # of the writes that `poll_writes` has returned
        segment_number_min = max(shared_state.get_released_log_end().segment_number, 1)
        # While an append runs, only the thread uses these.
        self._log = LabelLogWriter(
            config.data_dir,
            bytes_max,
            segment_number_min,
            Outbox(config.data_dir).read_used_labels,
        )
        self._failures = FailureLog("label_log_write")
        self._reader = LabelLogReader(config.data_dir)
        self._earlier_keys: dict[int, int] = {}  # with their segments' numbers
        self._durable_keys: dict[int, set[int]] = {}  # of the segments that were needed, by number
        self._data_dir = config.data_dir
        self._stores_frames = config.server.stored_frames is not None
        self._last_keys: LabelKeys | None = None
        threading.Thread(target=self._append_groups, name="labels", daemon=True).start()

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
        if (result := self._result) is not None:
            if isinstance(result, Exception):
                raise result
            for state in result:
                ended.append(write := self._writes.popleft())
                write.state = state
                self._row_count -= write.row_count
            self._result, self._is_appending, self.log_end = None, False, self._log.end
        if self._writes and not self._is_appending:
            writes: list[LabelWrite] = []
            row_count = 0
            for write in self._writes:
                row_count += write.row_count
                if writes and row_count > self._record_row_count_max:
                    break
                writes.append(write)
            self._is_appending = True
            self._groups.put(writes)
        return ended

    def _append_groups(self) -> None:
        with contextlib.suppress(Exception):  # unreadable keys cost only the detection of repeats
            self._read_keys()
        while True:
            try:
                self._result = self._append_labels(self._groups.get())
            except Exception as error:
                self._result = error
            os.eventfd_write(self.wake_descriptor, 1)

    def _read_keys(self) -> None:
        """A frame that is sent again, or was stored before a crash, lacks the mark of its label."""
        for record in self._reader.read_records():
            self._earlier_keys |= dict.fromkeys(record.keys, self._reader.position.segment_number)
            time.sleep(0)  # releases the GIL to the event loop
        if self._stores_frames:
            self._last_keys = LabelKeys(self._data_dir)
            numbers = sorted(set(self._earlier_keys.values()))[-_UNMARKED_SEGMENT_COUNT:]
            read_keys = self._reader.read_durable_keys
            self._last_keys.add_keys([key for number in numbers for key in read_keys(number)])

    def _find_earlier_state(self, key: int) -> WriteState | None:
        """Return `None` for a new label. An earlier server may have died before its fsync."""
        if self._last_keys and key in self._last_keys:
            return "duplicate"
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
        rows: list[RowFields] = []
        inputs, new_keys, earlier_states = [], [], []
        for write in writes:
            keys, earlier_state = write.compute_keys(), None
            if self._earlier_keys or self._last_keys:
                earlier_state = next(filter(None, map(self._find_earlier_state, keys)), None)
            earlier_states.append(earlier_state)
            if earlier_state is None:
                inputs.append(write.inputs)
                new_keys += keys
                for row, label in enumerate(write.labels):
                    is_wrong = write.is_wrong[row]
                    rows.append((write.task_index, label, write.version, is_wrong, write.variant))
        state: WriteState = "stored"
        if rows:
            row_type = (self._model.input_dtype, self._model.spec.input_shape)
            body = pack_record(time.time(), rows, b"".join(inputs), new_keys, *row_type)
            try:
                self._log.append_body(body, len(rows))
            except OSError as error:
                self._failures.record_failure(error)
                state = "uncertain" if self._log.has_unconfirmed_record else "failed"
            else:
                self._failures.record_success()
        return [earlier_state or state for earlier_state in earlier_states]
