"""The `/v1/labels` route: match each label to its answer, and store the example for training."""

import reprlib
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping

import msgspec

from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body, encode_reply
from mirabel.box.serving.inputs import JSON_STEP_BYTES, decode_json, predict_scan_duration
from mirabel.box.serving.jobs import Steps, wait_for
from mirabel.box.serving.label_queue import LabelQueue, LabelWrite
from mirabel.box.serving.label_replies import TIMEOUT_REPLY, LabelReply
from mirabel.box.serving.outputs import ALL_TASKS
from mirabel.box.serving.protocol import RequestId
from mirabel.box.serving.refusals import REFUSAL_REASONS
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.frames import StoredAnswer
from mirabel.box.storage.recent_answers import (
    ANSWER_COUNT_MAX_PER_ID,
    AnsweredRequest,
    RecentAnswers,
)
from mirabel.box.storage.request_checksums import (
    ENTRY_COUNT_MAX_PER_ID,
    ChecksumEntries,
    compute_checksum,
)
from mirabel.learning.model.spec import TaskSpec

_LOOKUP_COUNT = 256  # ids per search of the stored frames
# After a timeout, the repeat of a stored label is `accepted` for so many labels, then `unknown`.
_UNREPORTED_COUNT_MAX = 16_384

_Answer = AnsweredRequest | StoredAnswer


class _Label(msgspec.Struct, gc=False):
    id: RequestId
    label: msgspec.Raw
    task: str | None = None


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
    ) -> None:
        self.counts = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0}
        self._get_tasks = get_tasks
        self._class_counts_min = class_counts_min
        self._answers = answers
        self._frames = frames
        self._shared_state = shared_state
        self._queue = queue
        # By id and task: the writes that are waiting, or that no reply has reported.
        self._writes: OrderedDict[tuple[str, int], LabelWrite] = OrderedDict()
        # These leave `_writes` between two requests, since a search may precede their marks.
        self._reported_keys: list[tuple[str, int]] = []

    @property
    def is_writing(self) -> bool:
        return self._queue.is_busy

    def read_gauges(self) -> Iterator[tuple[str, str, float]]:
        yield "label_store_bytes", "Requests that await a label.", self._answers.byte_count
        if store := self._frames and self._frames.get_store():
            yield "stored_frames_bytes", "The size of the stored frames.", store.count_bytes()
            yield "stored_requests", "Requests stored since the start.", store.stored_count
            yield "unstored_requests", "Those of which only the id was.", store.skipped_count

    def apply_labels(self, head: RequestHead, body: Body, reply: LabelReply) -> Steps[LabelReply]:
        """Fill in the counts and the writes of `reply`. Only one call may be in progress.

        It checks every label before it applies any, so that an error leaves nothing half done.
        """
        while self._reported_keys:
            self._writes.pop(self._reported_keys.pop(), None)
        while len(self._writes) > _UNREPORTED_COUNT_MAX:
            self._writes.popitem(last=False)
        body = yield from decompress_body(head, body)
        yield predict_scan_duration(len(body))
        entries = decode_json(_REQUEST_DECODER, body, "labels").labels
        counts, tasks = reply.counts, self._get_tasks()
        has_model = bool(self._shared_state.get_serving_version())
        task_indices = {task.name: index for index, task in tasks.items()}
        matches: dict[tuple[str, int], tuple[_Answer | LabelWrite, list[list[int]]]] = {}
        entries.reverse()
        while entries:  # a part at a time, which also frees them in small steps
            part = [entries.pop() for _ in range(min(len(entries), _LOOKUP_COUNT))]
            request_ids = {entry.id for entry in part}
            # This search is first, so that the second finds every answer that has an entry here.
            checksums_by_id = self._answers.checksums.find_entries(list(request_ids))
            yield 0.0
            answers_by_id = yield from self._find_answers(request_ids)
            for entry in part:
                yield 0.0
                if entry.task is not None and entry.task not in task_indices:
                    _require_model(has_model)
                    name = reprlib.repr(entry.task)
                    raise _create_error(entry, f"task {name} is not one of {list(task_indices)}")
                if answers_by_id is None:
                    counts["dropped"] += 1
                    continue
                task_index = task_indices.get(entry.task or "")
                match = yield from self._match_label(entry.id, answers_by_id[entry.id], task_index)
                if isinstance(match, str):
                    counts[match] += 1
                    continue
                task_index, answer = match
                if task_index not in tasks:
                    _require_model(has_model)
                    counts["unknown"] += 1
                    continue
                if checksums := checksums_by_id.get(entry.id):
                    name = tasks[task_index].name
                    result = yield from self._check_unanswered_frames(entry, name, match, checksums)
                    if result:
                        counts[result] += 1
                        continue
                try:
                    count_min = self._class_counts_min.get(task_index)
                    labels = _encode_labels(entry, tasks[task_index], count_min, answer.row_count)
                except HttpError:
                    if not (yield from self._is_verified(answer, task_index)):
                        counts["unknown"] += 1
                        continue
                    _require_model(has_model)
                    raise
                matches.setdefault((entry.id, task_index), (answer, []))[1].append(labels)
        for (request_id, task_index), (answer, (labels, *repeats)) in matches.items():
            yield 0.0
            if any(other != labels for other in repeats):
                counts["ambiguous"] += 1 + len(repeats)
                continue
            write = yield from self._apply_label(request_id, task_index, answer, labels)
            if isinstance(write, str):
                counts[write] += 1 + len(repeats)
                continue
            writes = reply.writes if write.labels == labels else reply.conflicting_writes
            writes.append((write, 1 + len(repeats)))
            reply.waiting_writes.append(write)
        return reply

    def poll_writes(self) -> None:
        """Count the labels that have reached the disk, and mark their answers."""
        marks, writes = [], self._queue.poll_writes()
        for write in writes:
            key, inputs, write.inputs = (write.request_id, write.task_index), write.inputs, b""
            if write.state in ("failed", "uncertain"):
                self._writes.pop(key, None)
                continue
            marks.append(key)
            self._answers.mark_labelled(*key)
            row_bytes = len(inputs) // write.row_count
            for row, label in enumerate(write.labels if write.state == "stored" else ()):
                self._shared_state.record_label(
                    inputs[row * row_bytes : (row + 1) * row_bytes],
                    write.task_index,
                    label,
                    write.is_wrong[row],
                    write.version,
                    write.variant,
                )
        if any(write.state == "stored" for write in writes):
            self._shared_state.set_label_log_end(self._queue.log_end)
        if self._frames and marks:
            self._frames.mark_labelled(marks)

    def report_labels(self, reply: LabelReply) -> bytes:
        """Return the content of `reply`, all of whose writes have ended."""
        if any(write.state == "uncertain" for write, _ in reply.writes):
            return TIMEOUT_REPLY
        counts = reply.counts
        for write, entry_count in reply.writes + reply.conflicting_writes:
            counts["unknown" if write.state in ("stored", "duplicate") else "dropped"] += (
                entry_count
            )
        for write, _ in reply.writes:
            if write.state == "stored" and not write.is_reported:
                write.is_reported = True
                self._reported_keys.append((write.request_id, write.task_index))
                counts["accepted"] += 1
                counts["unknown"] -= 1
        for name, count in counts.items():
            self.counts[name] += count
        return encode_reply({"accepted": 0, "unknown": 0, **+counts})

    def _find_answers(
        self, request_ids: set[str]
    ) -> Steps[dict[str, dict[int, list[_Answer]]] | None]:
        """Return the answers by id and task, newest first, or None if the stored frames fail."""
        # No step ends between these searches, so they cover the same requests.
        recent = {request_id: self._answers.find_requests(request_id) for request_id in request_ids}
        evicted = self._answers.find_evicted_tasks(list(request_ids))
        stored: dict[str, list[StoredAnswer]] | None = {}
        if self._frames:
            future = self._frames.submit(lambda store: store.find_answers(list(request_ids)))
            stored = yield from wait_for(future)
        if stored is None:
            return None
        found = {}
        for request_id, requests in recent.items():
            yield 0.0
            for task_index in evicted.get(request_id, ()):
                requests.append(AnsweredRequest(request_id, (task_index,), b"", [], 0, 0))
            found[request_id] = _merge_answers(requests, stored.get(request_id, []))
        return found

    def _match_label(
        self, request_id: str, answers_by_task: dict[int, list[_Answer]], task_index: int | None
    ) -> Steps[tuple[int, _Answer | LabelWrite] | str]:
        """Return the task and its newest answer or earlier write, or how the label is counted.

        An id may repeat, as in a client's retry, only if all of its frames are known to be equal.
        """
        if sum(map(len, answers_by_task.values())) >= ANSWER_COUNT_MAX_PER_ID:
            return "ambiguous"
        if task_index is None:
            if len(answers_by_task) != 1:
                return "ambiguous" if answers_by_task else "unknown"
            (task_index,) = answers_by_task
        if task_index not in answers_by_task:
            return "unknown"
        newest, *earlier = answers_by_task[task_index]
        if earlier:
            inputs, _ = yield from self._read_rows(newest, task_index)
            if not inputs:
                return "ambiguous"
            for answer in earlier:
                if (yield from self._read_rows(answer, task_index))[0] != inputs:
                    return "ambiguous"
        if write := self._writes.get((request_id, task_index)):
            return task_index, write
        if any(answer.labelled_tasks >> task_index & 1 for answer in (newest, *earlier)):
            return "unknown"
        return (task_index, newest) if newest.row_count else "unknown"

    def _check_unanswered_frames(
        self,
        entry: _Label,
        task_name: str,
        match: tuple[int, _Answer | LabelWrite],
        checksums: ChecksumEntries,
    ) -> Steps[str | None]:
        """Return how `entry` is counted if it may be for a request that got no answer."""
        (task_index, answer), model_names = match, (task_name, ALL_TASKS)
        if isinstance(answer, LabelWrite):
            return None
        if len(checksums.entries) >= ENTRY_COUNT_MAX_PER_ID or (
            entry.task is None and checksums.has_other_model(model_names)
        ):
            return "ambiguous"
        if not (unanswered := checksums.find_unanswered_checksums(model_names, task_index)):
            return None
        inputs, _ = yield from self._read_rows(answer, task_index)
        if not inputs:
            return "unknown"
        return None if unanswered == {compute_checksum(inputs)} else "ambiguous"

    def _is_verified(self, answer: _Answer | LabelWrite, task_index: int) -> Steps[bool]:
        """A stored answer's task and row count may be damaged, unless its checksum holds."""
        if not isinstance(answer, StoredAnswer):
            return True
        return bool((yield from self._read_rows(answer, task_index))[0])

    def _read_rows(
        self, answer: _Answer, task_index: int
    ) -> Steps[tuple[bytes | bytearray, list[int]]]:
        """Return the inputs and the box's answers. The inputs are empty if they are gone."""
        yield 0.0
        if isinstance(answer, AnsweredRequest):
            return answer.inputs, answer.get_answers(task_index)
        future = self._frames and self._frames.submit(lambda store: store.read_rows(answer))
        return (future and (yield from wait_for(future))) or (b"", [])

    def _apply_label(
        self, request_id: str, task_index: int, answer: _Answer | LabelWrite, labels: list[int]
    ) -> Steps[LabelWrite | str]:
        """Return the write that decides how the label is counted, or how it is counted."""
        if isinstance(answer, LabelWrite):
            return answer
        inputs, answers = yield from self._read_rows(answer, task_index)
        if not inputs:
            return "unknown"
        is_wrong = list(map(self._get_tasks()[task_index].is_wrong, answers, labels))
        write = LabelWrite(
            request_id, task_index, inputs, labels, is_wrong, answer.version, answer.variant
        )
        if not self._queue.add_write(write):
            return "dropped"
        self._writes[request_id, task_index] = write
        return write


def _merge_answers(
    recent: list[AnsweredRequest], stored: list[StoredAnswer]
) -> dict[int, list[_Answer]]:
    """Both stores drop their oldest requests first, so their i-th newest are the same request."""
    merged: dict[int, list[_Answer]] = {}
    for request in recent[:ANSWER_COUNT_MAX_PER_ID]:
        for task_index in request.task_indices:
            merged.setdefault(task_index, []).append(request)
    indices: dict[int, int] = {}
    for answer in stored:
        answers = merged.setdefault(answer.task_index, [])
        index = indices[answer.task_index] = indices.get(answer.task_index, -1) + 1
        twin = answers[index] if index < len(answers) else None
        if not (isinstance(twin, AnsweredRequest) and twin.inputs):
            answers[index : index + 1] = [answer]
    return merged


def _encode_labels(
    entry: _Label, task: TaskSpec, class_count_min: int | None, row_count: int
) -> list[int]:
    """Return one label per row. A request of one row may omit the outer list."""
    if len(entry.label) > JSON_STEP_BYTES:
        raise _create_error(entry, f"the label exceeds {JSON_STEP_BYTES} bytes")
    try:
        value = _VALUE_DECODER.decode(entry.label)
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
    return HttpError(400, f"id {reprlib.repr(entry.id)}: {problem}; no label was accepted")
