"""The inference routes: decode a request, submit it to the engine, and send its reply."""

import functools
import time
from bisect import bisect_left
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from mirabel.box.serving.batches import Answer, BatchResult, Inference
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body
from mirabel.box.serving.inputs import JSON_STEP_BYTES
from mirabel.box.serving.jobs import Job, Reply, Steps
from mirabel.box.serving.metrics import LATENCY_BOUNDS_S
from mirabel.box.serving.outputs import ALL_TASKS, Layout, encode_provenance
from mirabel.box.serving.protocol import (
    Request,
    RequestDecoder,
    parse_request,
    parse_short_request,
)
from mirabel.box.serving.refusals import LATE_REPLIES, REFUSAL_REPLIES
from mirabel.box.storage.recent_answers import RecentAnswers
from mirabel.learning.model import Model

_FAILURE_REPLY = HttpError(500, "the model raised an exception; see the box's log").encode_reply()
_NOT_FINITE_REPLY = HttpError(400, "the model's output for this input is not finite").encode_reply()


class InferenceRoute(msgspec.Struct, frozen=True):
    """What the head of an inference request determines."""

    head: RequestHead
    model_name: str
    json_bytes: int | None
    version: str | None


class _Exchange(Inference, gc=False):
    connection: Connection
    id: str
    layout: Layout
    content: bytes | None = None


class InferenceEndpoint:
    """It is also the engine's `Responder`."""

    def __init__(
        self,
        model: Model,
        engine: InferenceEngine,
        answers: RecentAnswers[Answer],
        deadline_s: float,
        row_count_max: int,
    ) -> None:
        self._model = model
        self._engine = engine
        self._answers = answers
        self._deadline_s = deadline_s
        self.row_count_max = row_count_max
        self._decoders: dict[str, RequestDecoder] = {}
        # Every task that has been served, with the most classes that it has had.
        self.tasks = dict(enumerate(model.spec.tasks))

    def get_model(self) -> Model:
        """Return the architecture that is served, or version 1's until there is one."""
        return self._engine.loaded.model if self._engine.loaded else self._model

    def check_version(self, version: str) -> None:
        """Raise unless a request that is admitted now can be answered by `version`."""
        newest = self._engine.next_loaded or self._engine.loaded
        if newest is None or newest is not self._engine.loaded or version != str(newest.version):
            current = newest.version if newest else "none"
            raise HttpError(404, f"version {version[:32]!r} is not served; the newest is {current}")

    def handle_request(
        self,
        route: InferenceRoute,
        connection: Connection,
        body: Body,
        arrival_s: float,
        now_s: float,
    ) -> Reply | Job:
        engine, decoder = self._engine, self._decoders.get(route.model_name)
        if decoder is None or not engine.loaded or decoder.model is not engine.loaded.model:
            if not engine.loaded and route.model_name not in (
                *self._model.spec.task_names,
                ALL_TASKS,
            ):
                return REFUSAL_REPLIES["no_model"]  # the version that it waits for may add the task
            decoder = self._get_decoder(route.model_name)
        if reason := engine.check_arrival(decoder.task_indices, arrival_s, now_s):
            return REFUSAL_REPLIES[reason]
        json_bytes = route.json_bytes
        # The usual request, a short one with a binary input, needs no job.
        if (
            json_bytes
            and json_bytes <= len(body) <= JSON_STEP_BYTES
            and not route.head.is_compressed
        ):
            request = parse_short_request(body[:json_bytes])
            layout = decoder.get_layout(request)
            if (inputs := decoder.get_binary_inputs(request, body[json_bytes:])) is not None:
                return self._submit(route, connection, request, layout, inputs, arrival_s, now_s)
        steps = self._decode_request(route, connection, decoder, body, arrival_s)
        return Job(steps, len(body), functools.partial(self._check_arrival, decoder, arrival_s))

    def send_answers(self, exchanges: Sequence[Any], result: BatchResult | None) -> int:
        """Return how many were late."""
        if result is None or not exchanges:
            _send_replies(exchanges, _FAILURE_REPLY)
            return 0
        counters, provenance = self._engine.counters, encode_provenance(result)
        late_count = first_row = first_pair = id_bytes = stored_count = 0
        tables = self._answers.get_newest_tables(time.monotonic())
        connection = exchanges[0].connection
        for exchange in exchanges:
            if exchange.connection is not connection:
                connection.flush()  # consecutive replies of a pipeline need only one write
                connection = exchange.connection
            request_id, row_count = exchange.id, exchange.row_count
            end_pair = first_pair + row_count * len(exchange.task_indices)
            content = exchange.layout.encode_reply(request_id, provenance, result, first_pair)
            if (now_s := time.monotonic()) > exchange.deadline_s:
                content = LATE_REPLIES[self._engine.record_late_request(now_s)]
                late_count += 1
            elif result.is_finite or np.isfinite(result.probabilities[first_pair:end_pair]).all():
                latency_s = now_s - exchange.arrival_s
                counters.latency_counts[bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
                counters.latency_sum_s += latency_s
                for task_index in exchange.task_indices if request_id else ():
                    tables[task_index][request_id] = (result, first_row, first_pair, row_count)
                    first_pair += row_count
                    id_bytes += len(request_id)
                    stored_count += 1
            else:
                content = _NOT_FINITE_REPLY
            exchange.content = content
            first_row, first_pair = first_row + row_count, end_pair
        connection.flush()
        if stored_count:
            byte_count = id_bytes + result.inputs.nbytes + result.probabilities.nbytes
            self._answers.record_batch(stored_count, byte_count)
        return late_count

    def send_late(self, exchanges: Sequence[Any]) -> None:
        for exchange in exchanges:
            cause = self._engine.record_late_request(time.monotonic())
            _send_replies([exchange], LATE_REPLIES[cause])

    def _get_decoder(self, model_name: str) -> RequestDecoder:
        model, decoder = self.get_model(), self._decoders.get(model_name)
        if decoder is None or decoder.model is not model:
            decoder = RequestDecoder(model, model_name, self.row_count_max)
            self._decoders[model_name] = decoder
            for index, task in enumerate(model.spec.tasks):
                if task.class_count >= self.tasks.get(index, task).class_count:
                    self.tasks[index] = task
        return decoder

    def _check_arrival(
        self, decoder: RequestDecoder, arrival_s: float, now_s: float
    ) -> bytes | None:
        reason = self._engine.check_arrival(decoder.task_indices, arrival_s, now_s)
        return REFUSAL_REPLIES[reason] if reason else None

    def _decode_request(
        self,
        route: InferenceRoute,
        connection: Connection,
        decoder: RequestDecoder,
        body: Body,
        arrival_s: float,
    ) -> Steps[Reply]:
        body = yield from decompress_body(route.head, body)
        json_bytes = len(body) if route.json_bytes is None else route.json_bytes
        if json_bytes > len(body):
            raise HttpError(
                400, f"Inference-Header-Content-Length {json_bytes} exceeds the body ({len(body)})"
            )
        if route.json_bytes == 0:
            request = decoder.create_raw_request(len(body))
        elif json_bytes <= JSON_STEP_BYTES:
            request = parse_short_request(body[:json_bytes])
        else:
            request = yield from parse_request(memoryview(body)[:json_bytes])
        decoder.get_layout(request)
        if len(body) > 8 * JSON_STEP_BYTES:
            yield len(body) * 1e-9  # for the copies
        inputs = yield from decoder.decode_inputs(request, body[json_bytes:])
        layout = self._get_decoder(route.model_name).get_layout(request)  # a swap may have passed
        return self._submit(route, connection, request, layout, inputs, arrival_s, time.monotonic())

    def _submit(
        self,
        route: InferenceRoute,
        connection: Connection,
        request: Request,
        layout: Layout,
        inputs: Body,
        arrival_s: float,
        now_s: float,
    ) -> Reply:
        timeout_s, is_pinned = self._deadline_s, route.version is not None
        if request.parameters and request.parameters.timeout:
            timeout_s = min(timeout_s, request.parameters.timeout * 1e-6)
        if route.version is not None and not self._engine.closed_reason:
            self.check_version(route.version)
        exchange = _Exchange(
            layout.task_indices,
            layout.row_count,
            arrival_s,
            arrival_s + timeout_s,
            inputs,
            is_pinned,
            connection,
            request.id or "",
            layout,
        )
        reason = self._engine.submit(exchange, now_s)
        return REFUSAL_REPLIES[reason] if reason else exchange


def _send_replies(exchanges: Sequence[_Exchange], content: bytes) -> None:
    for exchange in exchanges:
        exchange.content = content
        exchange.connection.flush()
