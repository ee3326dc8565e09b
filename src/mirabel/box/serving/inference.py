"""The inference routes: decode a request, submit it to the engine, and send its reply."""

import functools
import time
from bisect import bisect_left
from collections.abc import Sequence
from typing import Any

import msgspec

from mirabel.box.cameras import REPLACEMENT_TIMEOUT_S
from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.batches import NOT_FINITE, BatchResult, Inference
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body
from mirabel.box.serving.inputs import JSON_STEP_BYTES
from mirabel.box.serving.jobs import Job, Reply, Steps
from mirabel.box.serving.metrics import LATENCY_BOUNDS_S
from mirabel.box.serving.outputs import ALL_TASKS, Layout, encode_provenance
from mirabel.box.serving.protocol import (
    DecodedRequest,
    RequestDecoder,
    RequestTemplate,
    parse_request,
)
from mirabel.box.serving.refusals import LATE_REPLIES, REFUSAL_REPLIES
from mirabel.box.serving.row_counts import find_row_count
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.label_tokens import generate_tokens, is_uuid
from mirabel.box.storage.recent_answers import AnsweredRequest, RecentAnswers
from mirabel.common.errors import InputError
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TaskSpec, find_task_conflict
from mirabel.learning.variants.cameras import NAMED_CAMERA_COUNT_MAX

_FAILURE_REPLY = HttpError(500, "the model raised an exception; see the box's log").encode_reply()
_NOT_FINITE_REPLY = HttpError(400, "the model's output for this input is not finite").encode_reply()
_CAMERA_LIMIT_REPLY = HttpError(
    400,
    f"parameters.camera is a new name, but {NAMED_CAMERA_COUNT_MAX} other cameras, the limit, have "
    f"sent requests in the last {REPLACEMENT_TIMEOUT_S:.0f} s",
).encode_reply()


class InferenceRoute(msgspec.Struct):
    """What the head of an inference request determines."""

    head: RequestHead
    model_name: str
    json_bytes: int | None
    version: str | None
    template: RequestTemplate | None = None  # of its last request with a binary tensor


# The last item is `arrival_s`.
_UndecodedRequest = tuple[InferenceRoute, Connection, RequestDecoder, Body, float]


class _Exchange(Inference, gc=False):
    connection: Connection
    reply_index: int
    id: str
    layout: Layout
    content: bytes | None = None


class InferenceEndpoint:
    """It is also the engine's `Responder`."""

    def __init__(
        self,
        model: Model,
        engine: InferenceEngine,
        answers: RecentAnswers,
        frames: FrameQueue | None,
        deadline_s: float,
        row_count_max: int,
        has_unique_ids: bool = False,
    ) -> None:
        self._model = model
        self._engine = engine
        self._answers = answers
        self._frames = frames
        self._tokens = generate_tokens()
        self._has_unique_ids = has_unique_ids
        self._deadline_s = deadline_s
        self.row_count_max = row_count_max
        self._decoders: dict[str, RequestDecoder] = {}
        self._tasks: dict[int, TaskSpec] = {}
        # The fewest classes that each task has had, in version 1 or since the start.
        self.class_counts_min = {i: task.class_count for i, task in enumerate(model.spec.tasks)}

    def get_tasks(self) -> dict[int, TaskSpec]:
        """Return every task that was served since the start, with the most classes that it had."""
        served = self.get_model().spec.tasks
        names, later_indices = {task.name for task in served}, range(len(served), len(self._tasks))
        if any(self._tasks[index].name in names for index in later_indices):
            for index in later_indices:  # a restore has let that task move to a lower index
                del self._tasks[index], self.class_counts_min[index]
        for index, task in enumerate(served):
            known = self._tasks.get(index, task)
            smaller, larger = sorted((known, task), key=lambda t: (t.class_count, t.class_names))
            is_reused = find_task_conflict((smaller,), (larger,))  # as it may be after a restore
            self._tasks[index] = task if is_reused else larger
            if is_reused or task.class_count <= self.class_counts_min.get(index, task.class_count):
                self.class_counts_min[index] = task.class_count
        return self._tasks

    def get_model(self) -> Model:
        """Return the architecture that is served, or version 1's until there is one."""
        return self._engine.loaded.model if self._engine.loaded else self._model

    def check_version(self, version: str) -> None:
        """Raise unless a request that is admitted now can be answered by `version`."""
        newest = self._engine.next_loaded or self._engine.loaded
        if newest is None or version != str(newest.version):
            current = newest.version if newest else "none"
            raise HttpError(404, f"version {version[:32]!r} is not served; the newest is {current}")
        if self._engine.is_changing_version():
            raise HttpError(404, f"version {version!r} is not served yet; its swap is pending")

    def handle_request(
        self,
        route: InferenceRoute,
        connection: Connection,
        body: Body,
        arrival_s: float,
        now_s: float,
    ) -> Reply | Job:
        engine, decoder = self._engine, self._decoders.get(route.model_name)
        if decoder is None or engine.loaded is None or decoder.model is not engine.loaded.model:
            names = (*self._model.spec.task_names, ALL_TASKS)
            if not engine.loaded and route.model_name not in names:
                # The version that it waits for may add the task.
                engine.count_refusal("no_model", (), 1)
                return self._create_refusal("no_model", connection, arrival_s, ())
            decoder = self._get_decoder(route.model_name)
        if reason := engine.check_arrival(decoder.task_indices, arrival_s, now_s):
            return self._refuse_undecoded(reason, (route, connection, decoder, body, arrival_s))
        template = route.template
        if template and template.decoder is decoder and (request := template.match_body(body)):
            return self._submit(route, connection, request, arrival_s, now_s)
        steps = self._decode_request(route, connection, decoder, body, arrival_s)
        undecoded = (route, connection, decoder, body, arrival_s)
        check_deadline = functools.partial(self._check_arrival, undecoded)
        check_expiry = functools.partial(self._check_decoding, undecoded)
        return Job(steps, len(body), check_deadline, check_expiry=check_expiry)

    def send_answers(self, exchanges: Sequence[Any], result: BatchResult | None) -> None:
        """Without `result`, the model has raised an exception."""
        if result is None:
            for exchange in exchanges:
                self._send_error(exchange, _FAILURE_REPLY)
            return
        counters, (version, variant, _, _) = self._engine.counters, result.provenance
        plain_fields, token_fields = encode_provenance(*result.provenance)
        first_pair, answered, pipelines = 0, [], set()
        for exchange in exchanges:
            request_id, tasks = exchange.id, exchange.task_indices
            labels = result.labels[first_pair : first_pair + exchange.row_count * len(tasks)]
            token = next(self._tokens)
            fields = token_fields % token if request_id else plain_fields
            answer = exchange.layout.encode_reply(request_id, fields, result, first_pair)
            if (now_s := time.monotonic()) > exchange.deadline_s:
                content = LATE_REPLIES[self._engine.record_late_request(now_s)]
            elif exchange.error is not None:
                content = _create_image_error(exchange.error).encode_reply()
            elif NOT_FINITE in labels:
                content = _NOT_FINITE_REPLY
            else:
                content, latency_s = answer, now_s - exchange.arrival_s
                counters.latency_counts[bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
                counters.latency_sum_s += latency_s
                if request_id:
                    is_unique, rows = self._has_unique_ids or is_uuid(request_id), exchange.inputs
                    answered.append(
                        AnsweredRequest(
                            token, request_id, is_unique, tasks, rows, labels, version, variant
                        )
                    )
            if not exchange.connection.send_reply(exchange, content):
                exchange.connection.delay_swap_for(exchange)
                pipelines.add(exchange.connection)
                if now_s <= exchange.deadline_s:
                    on_sent = functools.partial(self._record_sent_answer, exchange.arrival_s)
                    exchange.connection.watch_reply(exchange.reply_index, on_sent)
            first_pair += len(labels)
        for connection in pipelines:
            connection.flush()
        if answered:
            if self._frames is not None:
                self._frames.add_requests(answered)
            self._answers.add_requests(answered, now_s)

    def send_late(self, exchanges: Sequence[Any]) -> None:
        for exchange in exchanges:
            cause = self._engine.record_late_request(time.monotonic())
            self._send_error(exchange, LATE_REPLIES[cause])

    def _send_error(self, exchange: _Exchange, content: bytes) -> None:
        exchange.content = content
        exchange.connection.flush()

    def _get_decoder(self, model_name: str) -> RequestDecoder:
        model, decoder = self.get_model(), self._decoders.get(model_name)
        if decoder is None or decoder.model is not model:
            decoder = RequestDecoder(model, model_name, self.row_count_max)
            self._decoders[model_name] = decoder
            self.get_tasks()
        return decoder

    def _create_refusal(
        self,
        reason: str,
        connection: Connection,
        arrival_s: float,
        task_indices: tuple[int, ...],
        row_count: int = 1,
    ) -> bytes:
        record, request = self._engine.record_sent_refusal, (task_indices, row_count, arrival_s)
        on_sent = functools.partial(record, *request, "pipeline")
        if not connection.watch_reply(connection.get_reply_index(), on_sent):
            record(*request, "refusal", time.monotonic())
        return REFUSAL_REPLIES[reason]

    def _record_sent_answer(self, arrival_s: float, now_s: float) -> None:
        if now_s - arrival_s > self._deadline_s:
            self._engine.record_late_request(now_s, "pipeline")

    def _refuse_undecoded(self, reason: str, request: _UndecodedRequest) -> bytes:
        route, connection, decoder, body, arrival_s = request
        row_count = find_row_count(body, route.json_bytes, route.head.is_compressed)
        if not 1 <= row_count <= self.row_count_max:
            row_count = 1
        self._engine.count_refusal(reason, decoder.task_indices, row_count)
        return self._create_refusal(reason, connection, arrival_s, decoder.task_indices, row_count)

    def _check_arrival(self, request: _UndecodedRequest, now_s: float) -> bytes | None:
        _, _, decoder, _, arrival_s = request
        reason = self._engine.check_arrival(decoder.task_indices, arrival_s, now_s)
        return self._refuse_undecoded(reason, request) if reason else None

    def _check_decoding(self, request: _UndecodedRequest, now_s: float) -> bytes | None:
        *_, arrival_s = request
        reason = self._engine.check_decoding(arrival_s, now_s)
        return self._refuse_undecoded(reason, request) if reason else None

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
        else:
            request = yield from parse_request(memoryview(body)[:json_bytes])
        if len(body) > 8 * JSON_STEP_BYTES:
            yield len(body) * 1e-9  # for the copies
        images = None
        try:
            layout = decoder.get_layout(request)
            inputs = yield from decoder.decode_inputs(request, body[json_bytes:])
            if isinstance(inputs, list):
                images, inputs = (yield from self._open_images(inputs)), b""
        except HttpError:
            cameras, name = self._engine.cameras, request.camera_name
            camera = cameras.record_request(name, decoder.task_indices, arrival_s)
            if camera is not None:
                cameras.record_failure(camera, arrival_s)
            raise
        is_small = json_bytes < len(body) <= 8 * JSON_STEP_BYTES
        if images is None and is_small and not route.head.is_compressed:
            route.template = decoder.create_template(request, bytes(body[:json_bytes]), len(body))
        if decoder.model is not self.get_model():  # a swap has changed the tasks
            layout = self._get_decoder(route.model_name).get_layout(request)
        decoded = (layout, request.id or "", request.timeout_s, request.camera_name, inputs, images)
        return self._submit(route, connection, decoded, arrival_s, time.monotonic())

    def _open_images(self, files: list[bytes]) -> Steps[EncodedImages]:
        images = EncodedImages(self._model.spec.input_shape, self._model.spec.get_fourth_channel())
        for index, file in enumerate(files):
            if index:
                yield 0.0
            try:
                images.add_file(file)
            except InputError as error:
                raise _create_image_error(str(error)) from None
        return images

    def _submit(
        self,
        route: InferenceRoute,
        connection: Connection,
        request: DecodedRequest,
        arrival_s: float,
        now_s: float,
    ) -> Reply:
        if route.version is not None and not self._engine.closed_reason:
            self.check_version(route.version)
        layout, request_id, timeout_s, camera_name, inputs, images = request
        camera = self._engine.cameras.record_request(camera_name, layout.task_indices, arrival_s)
        if camera is None:
            return _CAMERA_LIMIT_REPLY
        exchange = _Exchange(
            layout.task_indices,
            layout.row_count,
            arrival_s,
            arrival_s + (timeout_s if timeout_s < self._deadline_s else self._deadline_s),
            inputs,
            route.version is not None,
            images,
            None,
            layout.needs_probabilities,
            camera,
            connection,
            connection.get_reply_index(),
            request_id,
            layout,
        )
        engine, demand = self._engine, (layout.task_indices, layout.row_count)
        if engine.is_swap_blocked and not connection.can_send_at_once(layout.reply_bytes_max):
            reason: str | None = engine.count_refusal("no_model", *demand)
        else:
            reason = engine.submit(exchange, now_s, layout.output_s)
        return self._create_refusal(reason, connection, arrival_s, *demand) if reason else exchange


def _create_image_error(message: str) -> HttpError:
    return HttpError(400, f"invalid encoded_image: {message[:200]}")
