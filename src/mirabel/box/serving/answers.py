"""Send a batch's replies, and keep what its labels, its cameras and the metrics need."""

import functools
import time
from bisect import bisect_left
from collections.abc import Sequence
from typing import Any

from mirabel.box.serving.batches import NOT_FINITE, BatchResult, Inference
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import HttpError
from mirabel.box.serving.metrics import LATENCY_BOUNDS_S
from mirabel.box.serving.outputs import encode_provenance
from mirabel.box.serving.protocol import RequestKind
from mirabel.box.serving.refusals import LATE_REPLIES
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.label_tokens import generate_tokens, is_uuid
from mirabel.box.storage.recent_answers import AnsweredRequest, RecentAnswers

_FAILURE_REPLY = HttpError(500, "the model raised an exception; see the box's log").encode_reply()
_NOT_FINITE_REPLY = HttpError(400, "the model's output for this input is not finite").encode_reply()


class Exchange(Inference, gc=False):
    """A request, and the position of its reply."""

    connection: Connection
    reply_index: int
    id: str
    kind: RequestKind
    route: int | None  # as in `ReplayCore.submit_requests`
    content: bytes | None = None


def create_image_error(message: str) -> HttpError:
    return HttpError(400, f"invalid encoded_image: {message[:200]}")


class AnswerSender:
    """The engine's `Responder`."""

    def __init__(
        self,
        engine: InferenceEngine,
        answers: RecentAnswers,
        frames: FrameQueue | None,
        has_unique_ids: bool,
    ) -> None:
        self._engine = engine
        self._answers = answers
        self._frames = frames
        self._has_unique_ids = has_unique_ids
        self._tokens = generate_tokens()

    def send_answers(self, exchanges: Sequence[Any], result: BatchResult | None) -> None:
        """Without `result`, the model has raised an exception."""
        if result is None:
            for exchange in exchanges:
                self._engine.counters.count_failure(exchange.task_indices, exchange.row_count)
                exchange.content = _FAILURE_REPLY
                exchange.connection.flush()
            return
        counters, cameras = self._engine.counters, self._engine.cameras
        version, variant, _, _ = result.provenance
        plain_fields, token_fields = encode_provenance(*result.provenance)
        first_pair, answered, pipelines = 0, [], []
        for exchange in exchanges:
            request_id, layout, token = exchange.id, exchange.kind.layout, next(self._tokens)
            camera = exchange.kind.source_camera
            fields = token_fields % token if request_id else plain_fields
            content = layout.encode_reply(request_id, fields, result, first_pair)
            labels = result.labels[first_pair : (first_pair := first_pair + layout.pair_count)]
            now_s = time.monotonic()
            if now_s > exchange.deadline_s or exchange.error is not None or NOT_FINITE in labels:
                content = self._encode_failure(exchange, now_s)
            else:
                latency_s = now_s - exchange.arrival_s
                counters.latency_counts[bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
                counters.latency_sum_s += latency_s
                if request_id:
                    is_unique = self._has_unique_ids or is_uuid(request_id)
                    tasks, inputs = layout.task_indices, exchange.inputs
                    answered.append(
                        AnsweredRequest(
                            token,
                            request_id,
                            is_unique,
                            tasks,
                            inputs,
                            labels,
                            version,
                            variant,
                            camera,
                        )
                    )
            if not exchange.connection.send_reply(exchange, content):
                self._watch_pipeline(exchange, now_s)
                pipelines.append(exchange.connection)
            if exchange.error is None:
                cameras.add_frame(camera, exchange.inputs, exchange.arrival_s)
            else:
                cameras.record_failure(camera, exchange.arrival_s)
        if pipelines:
            for connection in set(pipelines):
                connection.flush()
        if answered:
            if self._frames is not None:
                self._frames.add_requests(answered)
            self._answers.add_requests(answered, now_s)

    def send_late(self, exchanges: Sequence[Any]) -> None:
        for exchange in exchanges:
            self._engine.counters.count_failure(exchange.task_indices, exchange.row_count)
            exchange.content = LATE_REPLIES[self._engine.record_late_request(time.monotonic())]
            exchange.connection.flush()

    def _encode_failure(self, exchange: Exchange, now_s: float) -> bytes:
        self._engine.counters.count_failure(exchange.task_indices, exchange.row_count)
        if now_s > exchange.deadline_s:
            return LATE_REPLIES[self._engine.record_late_request(now_s)]
        if exchange.error is not None:
            return create_image_error(exchange.error).encode_reply()
        return _NOT_FINITE_REPLY

    def _watch_pipeline(self, exchange: Exchange, now_s: float) -> None:
        exchange.connection.delay_swap_for(exchange)
        if now_s <= exchange.deadline_s:
            on_sent = functools.partial(self._record_sent_answer, exchange.deadline_s)
            exchange.connection.watch_reply(exchange.reply_index, on_sent)

    def _record_sent_answer(self, deadline_s: float, now_s: float) -> None:
        if now_s > deadline_s:
            self._engine.record_late_request(now_s, "pipeline")
