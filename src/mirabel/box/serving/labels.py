"""The `/v1/labels` route: match each label to its answer, and queue the example for training."""

import reprlib
from collections.abc import Mapping

import msgspec

from mirabel.box.serving.batches import Answer
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body, encode_reply
from mirabel.box.serving.inputs import JSON_STEP_BYTES, decode_json, predict_scan_duration
from mirabel.box.serving.jobs import Job, Reply, Steps
from mirabel.box.serving.protocol import RequestId
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.recent_answers import RecentAnswers
from mirabel.learning.spec import TaskSpec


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
        tasks: Mapping[int, TaskSpec],
        answers: RecentAnswers[Answer],
        shared_state: SharedState,
    ) -> None:
        """`tasks` holds each task that has been served, with the most classes that it has had."""
        self.counts = {"accepted": 0, "unknown": 0, "ambiguous": 0, "dropped": 0}
        self._tasks = tasks
        self._answers = answers
        self._shared_state = shared_state

    def handle_request(
        self, head: RequestHead, connection: Connection, body: Body, arrival_s: float, now_s: float
    ) -> Job:
        return Job(self._apply_labels(head, body), len(body))

    def _apply_labels(self, head: RequestHead, body: Body) -> Steps[Reply]:
        """Check every label before applying any, so that an error leaves nothing half done."""
        body = yield from decompress_body(head, body)
        yield predict_scan_duration(len(body))
        entries = decode_json(_REQUEST_DECODER, body, "labels").labels
        counts, checked = dict.fromkeys(self.counts, 0), []
        task_indices = {task.name: index for index, task in self._tasks.items()}
        entries.reverse()
        while entries:  # popping frees the entries one at a time
            yield 0.0
            entry = entries.pop()
            answers = self._answers.find_answers(entry.id)
            if entry.task is not None:
                if (index := task_indices.get(entry.task)) is None:
                    task = reprlib.repr(entry.task)
                    raise _create_error(entry, f"task {task} is not one of {list(task_indices)}")
                answers = {index: answers.get(index)}
            if len(answers) > 1:
                counts["ambiguous"] += 1
                continue
            task_index, answer = answers.popitem() if answers else (0, None)
            if answer is None:
                counts["unknown"] += 1
            else:
                labels = _encode_labels(entry, self._tasks[task_index], row_count=answer[3])
                checked.append((entry.id, task_index, answer, labels))
        for request_id, task_index, answer, labels in checked:
            if self._answers.take_answer(request_id, task_index, answer):
                has_room = yield from self._append_examples(task_index, answer, labels)
                counts["accepted" if has_room else "dropped"] += 1
            else:
                counts["unknown"] += 1
                yield 0.0
        for name, count in counts.items():
            self.counts[name] += count
        fields = {name: n for name, n in counts.items() if n or name in ("accepted", "unknown")}
        return encode_reply(200, msgspec.json.encode(fields))

    def _append_examples(self, task_index: int, answer: Answer, labels: list[int]) -> Steps[bool]:
        """Return whether the queue to the trainer had room for every row."""
        result, first_row, first_pair, _ = answer
        shared_state, task, has_room = self._shared_state, self._tasks[task_index], True
        for offset, label in enumerate(labels):
            row, pair = first_row + offset, first_pair + offset
            is_wrong = task.is_wrong(result.labels[pair], label)
            has_room &= shared_state.record_label(
                result.inputs[row], task_index, label, is_wrong, result.version, result.variant
            )
            yield 0.0
        return has_room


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
