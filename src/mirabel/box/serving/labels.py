"""Answered requests that wait for their labels, and the `/v1/labels` route."""

import reprlib
import time
from collections import deque
from collections.abc import Generator
from dataclasses import dataclass, field

import msgspec

from mirabel.box.serving.connection import Connection, PendingReply
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.http import HttpError, encode_reply
from mirabel.box.serving.inputs import JSON_ERRORS
from mirabel.box.serving.protocol import BatchResult, Layout, RequestId
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.shared_state import SharedState
from mirabel.learning.model import Model

_GENERATION_COUNT = 8
_BATCH_OVERHEAD_BYTES = 800
_REQUEST_OVERHEAD_BYTES = 200
# A large body of labels is handled in slices of this length, between inference requests.
_TIME_SLICE_S = 0.001
_JOB_COUNT_MAX = 64

# The batch, the request's first row in it, and the request's layout.
StoredRequest = tuple[BatchResult, int, Layout]


class _Label(msgspec.Struct, gc=False):
    id: RequestId
    label: int | list[int]


class _LabelsRequest(msgspec.Struct, gc=False):
    labels: list[_Label]


_decode_labels = msgspec.json.Decoder(_LabelsRequest).decode


@dataclass(slots=True)
class _Generation:
    started_at_s: float
    byte_count: int = 0
    requests: dict[str, StoredRequest] = field(default_factory=dict)


class RequestStore:
    """Requests by id. Eviction drops the oldest generation, so it costs nothing per request."""

    def __init__(self, bytes_max: int, timeout_s: float) -> None:
        self._bytes_max = bytes_max
        self._timeout_s = timeout_s
        self._generations: deque[_Generation] = deque()  # newest first
        self.byte_count = 0

    def add_requests(
        self, requests: dict[str, StoredRequest], result: BatchResult, now_s: float
    ) -> None:
        generations = self._generations
        if (
            not generations
            or generations[0].byte_count * _GENERATION_COUNT >= self._bytes_max
            or (now_s - generations[0].started_at_s) * _GENERATION_COUNT >= self._timeout_s
        ):
            self.evict_requests(now_s)
            generations.appendleft(_Generation(now_s))
        byte_count = (
            _BATCH_OVERHEAD_BYTES
            + _REQUEST_OVERHEAD_BYTES * len(requests)
            + sum(map(len, requests))
            + result.inputs.nbytes
            + result.probabilities.nbytes
        )
        generations[0].requests.update(requests)
        generations[0].byte_count += byte_count
        self.byte_count += byte_count
        if self.byte_count > self._bytes_max:
            self.evict_requests(now_s)

    def evict_requests(self, now_s: float) -> None:
        generations = self._generations
        expired_before_s = now_s - self._timeout_s * (1 + 1 / _GENERATION_COUNT)
        while generations and (
            self.byte_count > self._bytes_max or generations[-1].started_at_s < expired_before_s
        ):
            self.byte_count -= generations.pop().byte_count

    def find_request(self, request_id: str) -> StoredRequest | None:
        """Return the newest request with `request_id`."""
        for generation in self._generations:
            if request := generation.requests.get(request_id):
                return request
        return None

    def remove_request(self, request_id: str) -> None:
        for generation in self._generations:
            generation.requests.pop(request_id, None)


class LabelEndpoint:
    def __init__(
        self, model: Model, shared_state: SharedState, loop: EventLoop, settings: ServerSettings
    ) -> None:
        self.store = RequestStore(settings.label_store_bytes_max, settings.label_timeout_s)
        self.counts = {"accepted": 0, "unknown": 0, "dropped": 0}
        self._model = model
        self._shared_state = shared_state
        self._loop = loop
        self._jobs: deque[tuple[Generator[None, None, bytes], PendingReply]] = deque()

    def handle_request(
        self, connection: Connection, body: bytes, arrival_s: float, now_s: float
    ) -> bytes | PendingReply:
        if len(self._jobs) >= _JOB_COUNT_MAX:
            raise HttpError(503, f"refused: labels ({_JOB_COUNT_MAX} large bodies are waiting)")
        try:
            labels = _decode_labels(body).labels
        except JSON_ERRORS as error:
            raise HttpError(400, f"invalid labels: {str(error)[:200]}") from None
        job = self._apply_labels(labels)
        if content := _run_time_slice(job):
            return content
        reply = PendingReply(connection, None)
        self._jobs.append((job, reply))
        self._loop.defer(self._continue_job)
        return reply

    @property
    def is_busy(self) -> bool:
        return bool(self._jobs)

    def get_waiting_connections(self) -> list[Connection]:
        return [reply.connection for _, reply in self._jobs]

    def _continue_job(self) -> None:
        job, reply = self._jobs[0]
        reply.content = _run_time_slice(job)
        if reply.content is None:
            self._loop.defer(self._continue_job)
        else:
            self._jobs.popleft()
            reply.connection.flush()

    def _apply_labels(self, labels: list[_Label]) -> Generator[None, None, bytes]:
        """Check every label before applying any, so that an error leaves nothing half done."""
        checked = []
        for entry in labels:
            if request := self.store.find_request(entry.id):
                checked.append((entry.id, request, self._check_label(entry, request[2])))
            yield
        counts = {"accepted": 0, "unknown": len(labels), "dropped": 0}
        for request_id, request, values in checked:
            if self.store.find_request(request_id) is request:
                self.store.remove_request(request_id)
                counts["unknown"] -= 1
                counts["accepted" if self._append_examples(request, values) else "dropped"] += 1
            yield
        for name, count in counts.items():
            self.counts[name] += count
        if not counts["dropped"]:
            del counts["dropped"]
        return encode_reply(200, msgspec.json.encode(counts))

    def _check_label(self, entry: _Label, layout: Layout) -> list[int]:
        values = entry.label if isinstance(entry.label, list) else [entry.label]
        class_count = self._model.class_counts[layout.task_index]
        if len(values) != layout.row_count:
            problem = f"has {len(values)} labels for {layout.row_count} rows"
        elif min(values) < 0 or max(values) >= class_count:
            problem = f"has label {reprlib.repr(entry.label)}, expected 0 to {class_count - 1}"
        else:
            return values
        raise HttpError(400, f"id {reprlib.repr(entry.id)} {problem}; no label was accepted")

    def _append_examples(self, request: StoredRequest, values: list[int]) -> bool:
        """Return whether the queue to the trainer had room for every row."""
        result, first_row, layout = request
        shared_state, task_index = self._shared_state, layout.task_index
        has_room = True
        for row, label in enumerate(values, first_row):
            is_wrong = label != result.labels[row]
            has_room &= shared_state.record_label(
                result.inputs[row], task_index, label, is_wrong, result.version
            )
        return has_room


def _run_time_slice(job: Generator[None, None, bytes]) -> bytes | None:
    """Advance `job`, and return its reply if it has ended."""
    slice_end_s = time.monotonic() + _TIME_SLICE_S
    try:
        while time.monotonic() < slice_end_s:
            next(job)
    except StopIteration as stop:
        return bytes(stop.value)
    except HttpError as error:
        return error.encode_reply()
    return None
