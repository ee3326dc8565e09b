"""The `/v1/labels` route: match each label to its answer, and queue the example for training."""

import functools
import reprlib
from collections.abc import Callable, Iterator, Mapping

import msgspec
import numpy as np

from mirabel.box.serving.batches import Answer
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body, encode_reply
from mirabel.box.serving.inputs import JSON_STEP_BYTES, decode_json, predict_scan_duration
from mirabel.box.serving.jobs import Job, Reply, Steps, wait_for
from mirabel.box.serving.protocol import RequestId
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.frames import FrameStore, StoredAnswer
from mirabel.box.storage.recent_answers import RecentAnswers
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TaskSpec

_LOOKUP_COUNT = 256  # ids per search of the stored frames
# A step with a duration waits for the jobs before it, whose marks the search must see.
_EXCLUSIVE_STEP_S = 1e-9


class _Label(msgspec.Struct, gc=False):
    id: RequestId
    label: msgspec.Raw
    task: str | None = None


class _LabelsRequest(msgspec.Struct, gc=False):
    labels: list[_Label]


_REQUEST_DECODER = msgspec.json.Decoder(_LabelsRequest)
_VALUE_DECODER = msgspec.json.Decoder(int | str | list[int | str | list[int | str]])


class LabelEndpoint:
    def __init__(
        self,
        model: Model,
        get_tasks: Callable[[], Mapping[int, TaskSpec]],
        answers: RecentAnswers[Answer],
        frames: FrameQueue | None,
        shared_state: SharedState,
    ) -> None:
        self.counts = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0}
        self._model = model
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
        yield predict_scan_duration(len(body)) + (_EXCLUSIVE_STEP_S if self._frames else 0.0)
        entries = decode_json(_REQUEST_DECODER, body, "labels").labels
        counts, tasks = dict.fromkeys(self.counts, 0), self._get_tasks()
        task_indices = {task.name: index for index, task in tasks.items()}
        matches: dict[tuple[str, int], tuple[Answer | StoredAnswer, list[int]]] = {}
        entries.reverse()
        while entries:  # a part at a time, which also frees them in small steps
            part = [entries.pop() for _ in range(min(len(entries), _LOOKUP_COUNT))]
            stored = yield from self._find_stored_answers([entry.id for entry in part])
            for entry in part:
                yield 0.0
                if entry.task is not None and entry.task not in task_indices:
                    name = reprlib.repr(entry.task)
                    raise _create_error(entry, f"task {name} is not one of {list(task_indices)}")
                match = self._match_label(
                    entry.id, task_indices.get(entry.task or ""), stored.get(entry.id, [])
                )
                if isinstance(match, str) or match[0] not in tasks:
                    counts[match if isinstance(match, str) else "unknown"] += 1
                    continue
                task_index, answer, row_count = match
                labels = _encode_labels(entry, tasks[task_index], row_count)
                counts["unknown"] += (entry.id, task_index) in matches
                matches.setdefault((entry.id, task_index), (answer, labels))
        for (request_id, task_index), (answer, labels) in matches.items():
            yield 0.0
            outcome = yield from self._apply_label(request_id, task_index, answer, labels)
            counts[outcome] += 1
        if self._frames and matches:
            yield self._frames.submit(lambda store: None)  # the marks precede the reply
        for name, count in counts.items():
            self.counts[name] += count
        fields = {name: n for name, n in counts.items() if n or name in ("accepted", "unknown")}
        return encode_reply(200, msgspec.json.encode(fields))

    def _find_stored_answers(self, request_ids: list[str]) -> Steps[dict[str, list[StoredAnswer]]]:
        if self._frames is None:
            return {}
        future = self._frames.submit(lambda store: store.find_answers(request_ids))
        return (yield from wait_for(future)) or {}

    def _match_label(
        self, request_id: str, task_index: int | None, stored: list[StoredAnswer]
    ) -> tuple[int, Answer | StoredAnswer, int] | str:
        """Return the task, the answer and its row count, or how the label is counted."""
        recent = self._answers.find_answers(request_id)
        if task_index is None:
            task_indices = recent.keys() | {answer.record.task_index for answer in stored}
            if len(task_indices) != 1:
                return "ambiguous" if task_indices else "unknown"
            (task_index,) = task_indices
        stored = [answer for answer in stored if answer.record.task_index == task_index]
        answered = [answer for answer in stored if answer.record.row_count]
        if len(answered) > 1:
            return "ambiguous"
        if len(stored) > len(answered):
            return "unknown"  # it is marked as labelled
        if answer := recent.get(task_index):
            return task_index, answer, answer[3]
        if answered and answered[0].record.inputs_offset >= 0:
            return task_index, answered[0], answered[0].record.row_count
        return "unknown"

    def _apply_label(
        self, request_id: str, task_index: int, answer: Answer | StoredAnswer, labels: list[int]
    ) -> Steps[str]:
        """Return how the label is counted."""
        frames, model = self._frames, self._model
        if isinstance(answer, StoredAnswer):
            read = functools.partial(FrameStore.read_rows, answer=answer)
            if not frames or not (rows := (yield from wait_for(frames.submit(read)))):
                return "unknown"
            inputs = np.frombuffer(rows[0], model.input_dtype).reshape(-1, *model.spec.input_shape)
            answers, version, variant = rows[1], answer.record.version, answer.record.variant
        elif self._answers.take_answer(request_id, task_index, answer):
            result, first_row, first_pair, row_count = answer
            inputs, version, variant = result.inputs[first_row:], result.version, result.variant
            answers = result.labels[first_pair : first_pair + row_count]
        else:
            return "unknown"
        if frames:
            frames.submit(lambda store: store.mark_labelled(request_id, task_index))
        task, has_room = self._get_tasks()[task_index], True
        for row, label in enumerate(labels):
            is_wrong = task.is_wrong(answers[row], label)
            has_room &= self._shared_state.record_label(
                inputs[row], task_index, label, is_wrong, version, variant
            )
            yield 0.0
        return "accepted" if has_room else "dropped"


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
