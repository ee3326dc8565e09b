"""The `/v1/labels` route: match each label to its answer, and store the example for training."""

import functools
import reprlib
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import msgspec

from mirabel.box.serving.detections import encode_box_labels
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body, encode_reply
from mirabel.box.serving.inputs import JSON_STEP_BYTES, decode_json, predict_scan_duration
from mirabel.box.serving.jobs import Steps, wait_for
from mirabel.box.serving.label_queue import LabelQueue, LabelWrite
from mirabel.box.serving.label_replies import TIMEOUT_REPLY, LabelReply
from mirabel.box.serving.protocol import RequestId
from mirabel.box.serving.refusals import REFUSAL_REASONS
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.frame_segments import Record
from mirabel.box.storage.frames import FrameStore, StoredAnswer
from mirabel.box.storage.label_tokens import hash_id, hash_token, is_uuid
from mirabel.box.storage.recent_answers import (
    ANSWER_COUNT_MAX_PER_ID,
    AnsweredRequest,
    RecentAnswers,
)
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.detections import INT64_MAX, split_image_size
from mirabel.learning.model.spec import TaskSpec
from mirabel.scheduling.detection import AlarmPredictor

_LOOKUP_COUNT = 256  # labels per search of the stored frames
_RECENT_BODY_BYTES_MAX = 4096  # about 50 labels, which are applied without a job
_STEP_LABEL_COUNT = 32  # labels per step of a job, where each takes about a microsecond
# After a timeout, the repeat of a stored label is `accepted` for so many labels, then `unknown`.
_UNREPORTED_COUNT_MAX = 16_384
_CLASS_COUNT_MAX, _CLASS_BYTES_MAX = 1024, 64  # of the cache of decoded labels
_ERROR_RATE_PRIOR = 0.2  # until the agent has estimated it

_ID_PROBLEM = (
    "an id that is not a UUID may name several frames. Send the answer's parameters.label_token as "
    '"token", or use UUIDs as request ids, or set unique_request_ids = true in the [server] table '
    "of the box's configuration if no id ever repeats"
)

_Answer = AnsweredRequest | StoredAnswer
_Rows = tuple[bytes | bytearray, list[int]]
_WriteKey = tuple[int, int]  # the hash of a token or an id, and a task's index


class _Label(msgspec.Struct, gc=False):
    label: msgspec.Raw
    token: RequestId | None = None
    id: RequestId = ""  # ignored beside a token
    task: str | None = None

    def compute_hash(self) -> int:
        return hash_id(self.id) if self.token is None else hash_token(self.token.encode())


class _Match(msgspec.Struct, gc=False):
    answer: _Answer | LabelWrite
    request_id: str  # empty if the label named a token
    labels: list[int]  # of the body's first entry for `answer`
    entry_count: int = 0
    is_ambiguous: bool = False  # another entry has other labels


class _LabelsRequest(msgspec.Struct, gc=False):
    labels: list[_Label]


_REQUEST_DECODER = msgspec.json.Decoder(_LabelsRequest)
_VALUE_DECODER = msgspec.json.Decoder(
    int | float | str | list[bool | int | float | str | list[bool | int | str]]
)


class LabelEndpoint:
    """A label is `accepted` by exactly one reply, and only once it is on the disk."""

    def __init__(
        self,
        get_tasks: Callable[[], Mapping[int, TaskSpec]],
        class_counts_min: Mapping[int, int],
        answers: RecentAnswers,
        frames: FrameQueue | None,
        shared_state: SharedState,
        queue: LabelQueue,
        has_unique_ids: bool,
    ) -> None:
        self.counts = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0, "refused": 0}
        self._get_tasks = get_tasks
        self._class_counts_min = class_counts_min
        self._answers = answers
        self._frames = frames
        self._shared_state = shared_state
        self._queue = queue
        self._has_unique_ids = has_unique_ids
        # The writes that are waiting, or that no reply has reported, under each `_list_write_keys`.
        self._writes: OrderedDict[_WriteKey, LabelWrite] = OrderedDict()
        # These leave `_writes` between two requests, since a search may precede their marks.
        self._reported_keys: list[_WriteKey] = []
        self._unmarked_answers: dict[_WriteKey, _Answer] = {}  # of the waiting writes
        # By a task's index and a label's JSON: the task as it was then, and the class.
        self._classes: dict[tuple[int, bytes], tuple[TaskSpec, int]] = {}
        self._predictors = defaultdict[int, AlarmPredictor](AlarmPredictor)  # by task

    @property
    def is_writing(self) -> bool:
        return self._queue.is_busy

    def read_gauges(self) -> Iterator[tuple[str, str, float]]:
        yield "label_store_bytes", "Requests that await a label.", self._answers.byte_count
        if self._frames and (store := self._frames.get_store()):
            yield "stored_frames_bytes", "The size of the stored frames.", store.count_bytes()
            yield "stored_requests", "Requests stored since the start.", store.stored_count
            unstored_count = store.skipped_count + self._frames.overflow_count
            yield "unstored_requests", "Requests whose frames were not kept.", unstored_count

    def apply_recent_labels(self, head: RequestHead, body: Body, reply: LabelReply) -> bool:
        """As `apply_labels`, for a small body of first labels for distinct answers in memory.

        Return False, having changed nothing, if any entry needs more than that.
        """
        if head.is_compressed or len(body) > _RECENT_BODY_BYTES_MAX:
            return False
        self.forget_writes()
        tasks, matches = self._get_tasks(), {}
        try:
            for entry in decode_json(_REQUEST_DECODER, body, "labels").labels:
                if entry.token is not None:
                    answers = self._answers.find_by_token(entry.token.encode())
                else:  # only unique ids are indexed, but a stored frame may have this one too
                    answers = [] if self._frames else self._answers.find_by_id(entry.id)
                if len(answers) != 1:
                    return False
                answer, indices = answers[0], answers[0].task_indices
                if entry.task is not None and len(indices) > 1:
                    indices = tuple(
                        [i for i in indices if i in tasks and tasks[i].name == entry.task]
                    )
                if len(indices) != 1 or (task := tasks.get(task_index := indices[0])) is None:
                    return False
                if entry.task not in (None, task.name):
                    return False
                key = (hash_token(answer.token), task_index)
                if key in self._writes or key in matches or answer.labelled_tasks >> task_index & 1:
                    return False
                request_id = entry.id if entry.token is None else ""
                if request_id and (hash_id(request_id), task_index) in self._writes:
                    return False
                given = answer.get_answers(task_index)
                labels = self._read_labels(entry, task_index, task, given)
                matches[key] = (task, request_id, answer, labels, (answer.inputs, given))
        except HttpError:
            return False
        for key, match in matches.items():
            if write := self._start_write(key, *match):
                reply.writes.append((write, 1))
                reply.waiting_writes.append(write)
            else:
                reply.counts["dropped"] += 1
        return True

    def apply_labels(self, head: RequestHead, body: Body, reply: LabelReply) -> Steps[LabelReply]:
        """Fill in the counts and the writes of `reply`. Only one call may be in progress.

        It checks every label before it applies any, so that an error leaves nothing half done.
        """
        self.forget_writes()
        body = yield from decompress_body(head, body)
        yield predict_scan_duration(len(body))
        entries = decode_json(_REQUEST_DECODER, body, "labels").labels
        try:
            return (yield from self._apply_entries(entries, reply))
        except HttpError:
            while entries:  # freeing 2 MB of entries in one step would take 5 ms
                del entries[-_LOOKUP_COUNT:]
                yield 0.0
            raise

    def _apply_entries(self, entries: list[_Label], reply: LabelReply) -> Steps[LabelReply]:
        """Remove each of `entries` as it is checked."""
        counts, tasks = reply.counts, self._get_tasks()
        has_model = bool(self._shared_state.get_serving_version())
        task_indices = {task.name: index for index, task in tasks.items()}
        matches: dict[_WriteKey, _Match] = {}
        entry_count = len(entries)
        entries.reverse()
        while entries:  # a part at a time, which also frees them in small steps
            part = [entries.pop() for _ in range(min(len(entries), _LOOKUP_COUNT))]
            hashes = []
            for index, entry in enumerate(part):
                if not index % _STEP_LABEL_COUNT:
                    yield 0.0
                self._check_reference(entry, entry_count)
                hashes.append(entry.compute_hash())
            found = yield from self._find_answers(dict(zip(hashes, part, strict=True)))
            for entry, entry_hash in zip(part, hashes, strict=True):
                yield 0.0
                if entry.task is not None and entry.task not in task_indices:
                    _require_model(has_model)
                    name = reprlib.repr(entry.task)
                    raise _create_error(entry, f"task {name} is not one of {list(task_indices)}")
                if (answers := found[entry_hash]) is None:
                    counts["dropped"] += 1
                    continue
                task_index = task_indices.get(entry.task or "")
                match = yield from self._match_label(entry_hash, answers, task_index, tasks)
                if isinstance(match, str):
                    counts[match] += 1
                    continue
                task_index, answer = match
                if task_index not in tasks:
                    _require_model(has_model)
                    counts["unknown"] += 1
                    continue
                given: Sequence[int] = range(answer.row_count)  # only boxes need their values
                if isinstance(answer, LabelWrite):
                    given = answer.answers
                elif tasks[task_index].kind == "detection":
                    if isinstance(rows := (yield from self._read_rows(answer, task_index)), str):
                        counts[rows] += 1
                        continue
                    given = rows[1]
                try:
                    labels = self._read_labels(entry, task_index, tasks[task_index], given)
                except HttpError:
                    # A stored task and row count may be damaged, unless the checksum holds.
                    if isinstance(answer, StoredAnswer):
                        rows = yield from self._read_rows(answer, task_index)
                        if isinstance(rows, str):
                            counts[rows] += 1
                            continue
                    _require_model(has_model)
                    raise
                key = (_get_token_hash(answer), task_index)
                request_id = entry.id if entry.token is None else ""
                item = matches.setdefault(key, _Match(answer, request_id, labels))
                item.entry_count += 1
                item.is_ambiguous |= labels != item.labels
        for key, item in matches.items():
            yield 0.0
            if item.is_ambiguous:
                counts["ambiguous"] += item.entry_count
                continue
            write = yield from self._apply_label(key, item.request_id, item.answer, item.labels)
            if isinstance(write, str):
                counts[write] += item.entry_count
                continue
            writes = reply.writes if write.labels == item.labels else reply.conflicting_writes
            writes.append((write, item.entry_count))
            reply.waiting_writes.append(write)
        return reply

    def poll_writes(self) -> None:
        """Count the labels that have reached the disk, and mark their answers."""
        if not (writes := self._queue.poll_writes()):
            return
        state, marks, has_stored, has_rise = self._shared_state, [], False, False
        for write in writes:
            inputs, write.inputs = write.inputs, b""
            answer = self._unmarked_answers.pop((write.token_hash, write.task_index))
            if write.state in ("failed", "uncertain"):
                for key in _list_write_keys(write):
                    self._writes.pop(key, None)
                continue
            if isinstance(answer, AnsweredRequest):
                answer.labelled_tasks |= 1 << write.task_index
            if self._frames:
                id_hash = _get_id_hash(answer)
                marks.append(Record(id_hash, write.task_index, token_hash=write.token_hash))
            has_stored = has_stored or write.state == "stored"
            row_bytes, task_index = len(inputs) // len(write.labels), write.task_index
            for row, label in enumerate(write.labels if write.state == "stored" else ()):
                state.record_label(
                    inputs[row * row_bytes : (row + 1) * row_bytes],
                    task_index,
                    label & INT64_MAX,  # the alarms only compare labels with each other
                    write.is_wrong[row],
                    write.version,
                    write.variant,
                    write.camera,
                )
                if write.variant == STABLE and not state.drift_alarms[task_index]:
                    rate = state.normal_error_rates[task_index] or _ERROR_RATE_PRIOR
                    has_rise |= self._predictors[task_index].add_label(write.is_wrong[row], rate)
        if has_stored:
            state.set_label_log_end(self._queue.log_end)
        if has_rise:
            state.wake_agent()
        if self._frames and marks:
            self._frames.mark_labelled(marks)

    def report_labels(self, reply: LabelReply) -> bytes:
        """Return the content of `reply`, all of whose writes have ended."""
        if "uncertain" in [write.state for write, _ in reply.writes]:
            return TIMEOUT_REPLY
        counts = reply.counts
        for write, entry_count in reply.writes + reply.conflicting_writes:
            counts["unknown" if write.state in ("stored", "duplicate") else "dropped"] += (
                entry_count
            )
        for write, _ in reply.writes:
            if write.state == "stored" and not write.is_reported:
                write.is_reported = True
                self._reported_keys += _list_write_keys(write)
                counts["accepted"] += 1
                counts["unknown"] -= 1
        for name, count in counts.items():
            self.counts[name] += count
        return _encode_counts(*counts.values())

    def _read_labels(
        self, entry: _Label, task_index: int, task: TaskSpec, answers: Sequence[int]
    ) -> list[int]:
        """As `_encode_labels`, which runs only once for each spelling of a single class."""
        count_min = self._class_counts_min.get(task_index)
        if task.kind != "classification" or len(answers) > 1 or len(entry.label) > _CLASS_BYTES_MAX:
            return _encode_labels(entry, task, count_min, answers)
        known = self._classes.get(key := (task_index, bytes(entry.label)))
        if known is None or known[0] is not task:
            if len(self._classes) == _CLASS_COUNT_MAX:
                self._classes.clear()
            known = self._classes[key] = task, _encode_labels(entry, task, count_min, answers)[0]
        return [known[1]]

    def forget_writes(self) -> None:
        """Call this only while no `apply_labels` is in progress."""
        while self._reported_keys:
            self._writes.pop(self._reported_keys.pop(), None)
        while len(self._writes) > 2 * _UNREPORTED_COUNT_MAX:
            self._writes.popitem(last=False)

    def _check_reference(self, entry: _Label, entry_count: int) -> None:
        """Raise unless `entry` can name only one frame. The body has `entry_count` entries."""
        if entry.token is not None:
            return
        if not entry.id:
            raise HttpError(400, 'a label has neither "token" nor "id"; no label was accepted')
        if not (self._has_unique_ids or is_uuid(entry.id)):
            self.counts["refused"] += entry_count
            self._shared_state.record_refused_label_id()
            raise _create_error(entry, _ID_PROBLEM)

    def _find_answers(self, entries: dict[int, _Label]) -> Steps[dict[int, list[_Answer] | None]]:
        """Return the answers for each hash, newest first, or None if the stored frames fail."""
        found: dict[int, list[_Answer] | None] = {}
        for index, (entry_hash, entry) in enumerate(entries.items()):
            if not index % _STEP_LABEL_COUNT:
                yield 0.0
            if entry.token and (requests := self._answers.find_by_token(entry.token.encode())):
                found[entry_hash] = [*requests]
        missing_hashes = [entry_hash for entry_hash in entries if entry_hash not in found]
        stored_by_hash: dict[int, list[StoredAnswer] | None] | None = {}
        if self._frames and missing_hashes:
            future = self._frames.submit(lambda store: store.find_answers(missing_hashes))
            stored_by_hash = yield from wait_for(future)
        store = self._frames.get_store() if self._frames else None
        is_partial = store is not None and store.has_unreadable_index()
        # An id's search of the memory is last, so a request in both stores gets its mark in both.
        for entry_hash in missing_hashes:
            yield 0.0
            entry = entries[entry_hash]
            stored = None if stored_by_hash is None else stored_by_hash.get(entry_hash, [])
            requests = self._answers.find_by_id(entry.id) if entry.token is None else []
            if stored and requests:
                token_hashes = set(map(_get_token_hash, requests[:ANSWER_COUNT_MAX_PER_ID]))
                stored = [item for item in stored if item.record.token_hash not in token_hashes]
            if stored is None or (is_partial and not stored and not requests):
                found[entry_hash] = None
            else:
                found[entry_hash] = [*requests, *stored]
        return found

    def _match_label(
        self, entry_hash: int, answers: list[_Answer], task_index: int | None, tasks: Iterable[int]
    ) -> Steps[tuple[int, _Answer | LabelWrite] | str]:
        """Return the task and its newest answer or earlier write, or how the label is counted.

        An id has several answers for one task after a client's retry. Their frames must be equal.
        """
        if len(answers) >= ANSWER_COUNT_MAX_PER_ID:
            return "ambiguous"
        if task_index is None:
            indices = {index for answer in answers for index in answer.task_indices} or {
                index for index in tasks if (entry_hash, index) in self._writes
            }
            if len(indices) != 1:
                return "ambiguous" if indices else "unknown"
            (task_index,) = indices
        answers = [answer for answer in answers if task_index in answer.task_indices]
        if len(answers) > 1:
            inputs = None
            for answer in answers:
                if (rows := (yield from self._read_rows(answer, task_index))) == "dropped":
                    return "dropped"
                if isinstance(rows, str) or inputs not in (None, rows[0]):
                    return "ambiguous"
                inputs = rows[0]
        for key_hash in (entry_hash, *map(_get_token_hash, answers)):
            if write := self._writes.get((key_hash, task_index)):
                return task_index, write
        if not answers or any(answer.labelled_tasks >> task_index & 1 for answer in answers):
            return "unknown"
        return task_index, answers[0]

    def _read_rows(self, answer: _Answer, task_index: int) -> Steps[_Rows | str]:
        """Return the inputs and the box's answers, or how a label is counted without them."""
        yield 0.0
        if isinstance(answer, AnsweredRequest):
            return answer.inputs, answer.get_answers(task_index)

        def read_stored_rows(store: FrameStore) -> _Rows | str:
            return store.read_rows(answer) or "unknown"

        future = self._frames and self._frames.submit(read_stored_rows)
        return (future and (yield from wait_for(future))) or "dropped"

    def _apply_label(
        self, key: _WriteKey, request_id: str, answer: _Answer | LabelWrite, labels: list[int]
    ) -> Steps[LabelWrite | str]:
        """Return the write that decides how the label is counted, or how it is counted."""
        if isinstance(answer, LabelWrite):
            return answer
        if isinstance(rows := (yield from self._read_rows(answer, key[1])), str):
            return rows
        task = self._get_tasks()[key[1]]
        return self._start_write(key, task, request_id, answer, labels, rows) or "dropped"

    def _start_write(
        self,
        key: _WriteKey,
        task: TaskSpec,
        request_id: str,
        answer: _Answer,
        labels: list[int],
        rows: _Rows,
    ) -> LabelWrite | None:
        """Return None if the queue is full."""
        (token_hash, task_index), (inputs, answers) = key, rows
        values = answers
        if task.kind == "detection":
            values = [split_image_size(answer)[0] for answer in answers]
        is_wrong = list(map(task.is_wrong, values, labels))
        source = answer.record if isinstance(answer, StoredAnswer) else answer
        provenance = (source.version, source.variant, token_hash)
        write = LabelWrite(request_id, task_index, inputs, labels, is_wrong, *provenance)
        write.answers = answers
        if not isinstance(answer, StoredAnswer):
            write.camera = answer.camera
        if not self._queue.add_write(write):
            return None
        for write_key in _list_write_keys(write) if request_id else (key,):
            self._writes[write_key] = write
        self._unmarked_answers[key] = answer
        return write


@functools.lru_cache(maxsize=64)
def _encode_counts(accepted: int, unknown: int, ambiguous: int, dropped: int) -> bytes:
    rare_counts = {"ambiguous": ambiguous, "dropped": dropped}
    nonzero_counts = {name: count for name, count in rare_counts.items() if count}
    return encode_reply({"accepted": accepted, "unknown": unknown, **nonzero_counts})


def _get_token_hash(answer: _Answer | LabelWrite) -> int:
    if isinstance(answer, AnsweredRequest):
        return hash_token(answer.token)
    return answer.record.token_hash if isinstance(answer, StoredAnswer) else answer.token_hash


def _get_id_hash(answer: _Answer) -> int:
    return answer.record.id_hash if isinstance(answer, StoredAnswer) else hash_id(answer.id)


def _list_write_keys(write: LabelWrite) -> list[_WriteKey]:
    key = (write.token_hash, write.task_index)
    return [key, (hash_id(write.request_id), write.task_index)] if write.request_id else [key]


def _encode_labels(
    entry: _Label, task: TaskSpec, class_count_min: int | None, answers: Sequence[int]
) -> list[int]:
    """Return one label per row. A request of one row may omit the outer list."""
    if len(entry.label) > JSON_STEP_BYTES:
        raise _create_error(entry, f"the label exceeds {JSON_STEP_BYTES} bytes")
    try:
        if task.kind == "detection":
            return encode_box_labels(entry.label, task, answers)
        value, row_count = _VALUE_DECODER.decode(entry.label), len(answers)
        is_per_row = isinstance(value, list) and (
            task.kind != "multi_label" or (value and isinstance(value[0], list))
        )
        values = value if is_per_row else [value]
        if len(values) != row_count:
            raise ValueError(f"{len(values)} labels for {row_count} rows")
        if task.kind == "count":
            values = [int(v) if isinstance(v, float) and v.is_integer() else v for v in values]
        return [task.encode_label(item, class_count_min) for item in values]
    except ValueError as error:
        raise _create_error(entry, str(error)) from None


def _require_model(has_model: bool) -> None:
    """The version that a booted box waits for may add a label's task or class."""
    if not has_model:
        raise HttpError(503, f"refused: no_model ({REFUSAL_REASONS['no_model']})")


def _create_error(entry: _Label, problem: str) -> HttpError:
    name, value = ("id", entry.id) if entry.token is None else ("token", entry.token)
    return HttpError(400, f"{name} {reprlib.repr(value)}: {problem}; no label was accepted")
