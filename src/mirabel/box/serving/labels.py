"""The `/v1/labels` route: match each label to its answer, and queue the example for training."""

import reprlib
from collections.abc import Callable, Iterator, Mapping

import msgspec

from mirabel.box.serving.connection import Connection
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body, encode_reply
from mirabel.box.serving.inputs import JSON_STEP_BYTES, decode_json, predict_scan_duration
from mirabel.box.serving.jobs import Job, Reply, Steps, wait_for
from mirabel.box.serving.protocol import RequestId
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.frames import StoredAnswer
from mirabel.box.storage.recent_answers import (
    ANSWER_COUNT_MAX_PER_ID,
    AnsweredRequest,
    RecentAnswers,
)
from mirabel.learning.model.spec import TaskSpec

_LOOKUP_COUNT = 256  # ids per search of the stored frames
# A step with a duration waits for the jobs before it, so it sees their marks and their rows.
_EXCLUSIVE_STEP_S = 1e-9

_Answer = AnsweredRequest | StoredAnswer


class _Label(msgspec.Struct, gc=False):
    id: RequestId
    label: msgspec.Raw
    task: str | None = None


class _LabelsRequest(msgspec.Struct, gc=False):
    labels: list[_Label]


_REQUEST_DECODER = msgspec.json.Decoder(_LabelsRequest)
_VALUE_DECODER = msgspec.json.Decoder(int | str | list[bool | int | str | list[bool | int | str]])


class LabelEndpoint:
    def __init__(
        self,
        get_tasks: Callable[[], Mapping[int, TaskSpec]],
        answers: RecentAnswers,
        frames: FrameQueue | None,
        shared_state: SharedState,
    ) -> None:
        self.counts = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0}
        self._get_tasks = get_tasks
        self._answers = answers
        self._frames = frames
        self._shared_state = shared_state

    def handle_request(
        self, head: RequestHead, connection: Connection, body: Body, arrival_s: float, now_s: float
    ) -> Job:
        return Job(self._apply_labels(head, body), len(body))

    def read_gauges(self) -> Iterator[tuple[str, str, float]]:
        yield "label_store_bytes", "Requests that await a label.", self._answers.byte_count
        if store := self._frames and self._frames.get_store():
            yield "stored_frames_bytes", "The size of the stored frames.", store.count_bytes()
            yield "stored_requests", "Requests stored since the start.", store.stored_count
            yield "unstored_requests", "Those of which only the id was.", store.skipped_count

    def _apply_labels(self, head: RequestHead, body: Body) -> Steps[Reply]:
        """Check every label before applying any, so that an error leaves nothing half done."""
        body = yield from decompress_body(head, body)
        yield predict_scan_duration(len(body)) + _EXCLUSIVE_STEP_S
        entries = decode_json(_REQUEST_DECODER, body, "labels").labels
        counts, tasks = dict.fromkeys(self.counts, 0), self._get_tasks()
        task_indices = {task.name: index for index, task in tasks.items()}
        matches: dict[tuple[str, int], tuple[_Answer, list[list[int]]]] = {}
        entries.reverse()
        while entries:  # a part at a time, which also frees them in small steps
            part = [entries.pop() for _ in range(min(len(entries), _LOOKUP_COUNT))]
            answers_by_id = yield from self._find_answers({entry.id for entry in part})
            for entry in part:
                yield 0.0
                if entry.task is not None and entry.task not in task_indices:
                    name = reprlib.repr(entry.task)
                    raise _create_error(entry, f"task {name} is not one of {list(task_indices)}")
                task_index = task_indices.get(entry.task or "")
                match = yield from self._match_label(answers_by_id[entry.id], task_index)
                if isinstance(match, str) or match[0] not in tasks:
                    counts[match if isinstance(match, str) else "unknown"] += 1
                    continue
                task_index, answer = match
                labels = _encode_labels(entry, tasks[task_index], answer.row_count)
                matches.setdefault((entry.id, task_index), (answer, []))[1].append(labels)
        for (request_id, task_index), (answer, (labels, *repeats)) in matches.items():
            yield 0.0
            if any(other != labels for other in repeats):
                counts["ambiguous"] += 1 + len(repeats)
                continue
            outcome = yield from self._apply_label(request_id, task_index, answer, labels)
            counts[outcome] += 1
            counts["unknown" if outcome == "accepted" else outcome] += len(repeats)
        if self._frames and matches:
            yield self._frames.submit(lambda store: None)  # the marks precede the reply
        for name, count in counts.items():
            self.counts[name] += count
        fields = {name: n for name, n in counts.items() if n or name in ("accepted", "unknown")}
        return encode_reply(fields)

    def _find_answers(self, request_ids: set[str]) -> Steps[dict[str, dict[int, list[_Answer]]]]:
        """Return the answers by id and task, newest first, from memory and then from the disk."""
        # No step ends between these two searches, so they cover the same requests.
        recent = {request_id: self._answers.find_requests(request_id) for request_id in request_ids}
        stored: dict[str, list[StoredAnswer]] = {}
        if self._frames:
            future = self._frames.submit(lambda store: store.find_answers(list(request_ids)))
            stored = (yield from wait_for(future)) or {}
        found = {}
        for request_id, requests in recent.items():
            yield 0.0
            found[request_id] = _merge_answers(requests, stored.get(request_id, []))
        return found

    def _match_label(
        self, answers_by_task: dict[int, list[_Answer]], task_index: int | None
    ) -> Steps[tuple[int, _Answer] | str]:
        """Return the task and its newest answer, or how the label is counted.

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
        return "unknown" if newest.labelled_tasks >> task_index & 1 else (task_index, newest)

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
        self, request_id: str, task_index: int, answer: _Answer, labels: list[int]
    ) -> Steps[str]:
        """Return how the label is counted. Only `accepted` consumes the answer."""
        content, answers = yield from self._read_rows(answer, task_index)
        if not content:
            return "unknown"
        if not self._shared_state.can_record_labels(len(labels)):
            return "dropped"
        if isinstance(answer, AnsweredRequest):
            answer.labelled_tasks |= 1 << task_index
        if self._frames:
            self._frames.submit(lambda store: store.mark_labelled(request_id, task_index))
        task, row_bytes = self._get_tasks()[task_index], len(content) // len(labels)
        for row, label in enumerate(labels):
            is_wrong = task.is_wrong(answers[row], label)
            inputs = content[row * row_bytes : (row + 1) * row_bytes]
            self._shared_state.record_label(
                inputs, task_index, label, is_wrong, answer.version, answer.variant
            )
            yield 0.0
        return "accepted"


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


def _encode_labels(entry: _Label, task: TaskSpec, row_count: int) -> list[int]:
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
        return [task.encode_label(item) for item in values]
    except ValueError as error:
        raise _create_error(entry, str(error)) from None


def _create_error(entry: _Label, problem: str) -> HttpError:
    return HttpError(400, f"id {reprlib.repr(entry.id)}: {problem}; no label was accepted")
