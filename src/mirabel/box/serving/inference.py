"""The inference routes: decode any request, and submit it to the engine."""

import functools
import math
import time
from collections.abc import Mapping

import msgspec

from mirabel.box.cameras import REPLACEMENT_TIMEOUT_S
from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.answers import Exchange, create_image_error
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.detections import DetectionLayout
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import Body, HttpError, RequestHead, decompress_body
from mirabel.box.serving.inputs import JSON_STEP_BYTES
from mirabel.box.serving.jobs import Job, Reply, Steps
from mirabel.box.serving.outputs import ALL_TASKS, Layout
from mirabel.box.serving.protocol import (
    Request,
    RequestDecoder,
    RequestKind,
    TemplateTable,
    parse_request,
)
from mirabel.box.serving.refusals import REFUSAL_REPLIES
from mirabel.box.serving.row_counts import find_fields
from mirabel.box.serving.task_defaults import TaskDefaults
from mirabel.common.errors import InputError
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TaskSpec, find_task_conflict
from mirabel.learning.variants.cameras import NAMED_CAMERA_COUNT_MAX
from mirabel.scheduling.arrivals import get_route
from mirabel.scheduling.settings import DEFAULT_PRIORITY, TaskServingSettings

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


# The last item is `arrival_s`.
_UndecodedRequest = tuple[InferenceRoute, Connection, RequestDecoder, Body, float]


class InferenceEndpoint:
    def __init__(
        self,
        model: Model,
        engine: InferenceEngine,
        deadline_s: float,
        row_count_max: int,
        task_settings: Mapping[str, TaskServingSettings] | None = None,
    ) -> None:
        self._model = model
        self._engine = engine
        # `Intake` matches the first. The second has requests that need their connection or route.
        self.templates, self._other_templates = TemplateTable(), TemplateTable()
        self._defaults = TaskDefaults(task_settings or {}, deadline_s)
        self.row_count_max = row_count_max
        self._decoders: dict[str, RequestDecoder] = {}
        self._tasks: dict[int, TaskSpec] = {}
        self._merged_model: Model | None = None  # the last whose tasks `_tasks` has taken
        # The fewest classes that each task has had, in version 1 or since the start.
        self.class_counts_min = {i: task.class_count for i, task in enumerate(model.spec.tasks)}

    def get_tasks(self) -> dict[int, TaskSpec]:
        """Return every task that was served since the start, with the most classes that it had."""
        if (model := self.get_model()) is self._merged_model:
            return self._tasks
        self._merged_model, served = model, model.spec.tasks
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
        engine, table = self._engine, self._select_table(route)
        if not engine.loaded and route.model_name not in (*self._model.spec.task_names, ALL_TASKS):
            engine.count_refusal("no_model", (), 1)  # the awaited version may add the task
            return self._create_refusal("no_model", connection, arrival_s, ())
        decoder = self._get_decoder(route.model_name)
        reason = engine.check_arrival(decoder.task_indices, arrival_s, now_s)
        templates = table.by_size.get(len(route.head.text) + len(body))
        if templates and table.model is decoder.model:
            data = route.head.text + body
            for template in templates:
                if match := template.match_body(data):
                    if reason:
                        return self._refuse(reason, connection, arrival_s, template.kind)
                    return self._submit(route, connection, template.kind, match, arrival_s, now_s)
        if reason:
            return self._refuse_undecoded(reason, (route, connection, decoder, body, arrival_s))
        steps = self._decode_request(route, connection, decoder, body, arrival_s)
        undecoded = (route, connection, decoder, body, arrival_s)
        check_deadline = functools.partial(self._check_arrival, undecoded)
        check_expiry = functools.partial(self._check_decoding, undecoded)
        return Job(steps, len(body), check_deadline, 0.0, check_expiry, route.model_name)

    def _select_table(self, route: InferenceRoute) -> TemplateTable:
        is_plain = route.head.keep_alive and route.head.body_bytes is not None
        return self.templates if is_plain and route.version is None else self._other_templates

    def _get_decoder(self, model_name: str) -> RequestDecoder:
        model, decoder = self.get_model(), self._decoders.get(model_name)
        if decoder is None or decoder.model is not model:
            decoder = RequestDecoder(model, model_name, self.row_count_max)
            self._decoders[model_name] = decoder
            self.get_tasks()
        return decoder

    def _refuse(
        self, reason: str, connection: Connection, arrival_s: float, kind: RequestKind
    ) -> bytes:
        tasks, row_count = kind.layout.task_indices, kind.layout.row_count
        self._engine.count_refusal(reason, tasks, row_count)
        return self._create_refusal(reason, connection, arrival_s, tasks, row_count, kind.timeout_s)

    def _create_refusal(
        self,
        reason: str,
        connection: Connection,
        arrival_s: float,
        task_indices: tuple[int, ...],
        row_count: int = 1,
        timeout_s: float = math.inf,
    ) -> bytes:
        record = functools.partial(self._engine.record_sent_refusal, timeout_s=timeout_s)
        if connection.replies:
            on_sent = functools.partial(record, task_indices, row_count, arrival_s, "pipeline")
            if connection.watch_reply(connection.get_reply_index(), on_sent):
                return REFUSAL_REPLIES[reason]
        record(task_indices, row_count, arrival_s, "refusal", time.monotonic())
        return REFUSAL_REPLIES[reason]

    def _refuse_undecoded(self, reason: str, request: _UndecodedRequest) -> bytes:
        route, connection, decoder, body, arrival_s = request
        tasks = decoder.task_indices
        row_count, timeout_s, output_names = find_fields(
            body, route.json_bytes, route.head.is_compressed, len(tasks) > 1
        )
        if row_count is None:  # decompressing all of it would cost as much as an answer
            row_count = decoder.compressed_row_count if route.head.is_compressed else 1
        if not 1 <= row_count <= self.row_count_max:
            row_count = 1
        if len(tasks) == 1:  # otherwise its outputs select the tasks, and so their deadline
            timeout_s = self._defaults.get_timeout_s((route.model_name,), timeout_s)
        elif output_names:
            tasks = decoder.find_output_tasks(output_names) or tasks
        self._engine.count_refusal(reason, tasks, row_count)
        return self._create_refusal(reason, connection, arrival_s, tasks, row_count, timeout_s)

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
        images, is_for_all_tasks = None, decoder.selects_all_tasks(request)
        try:
            layout = decoder.get_layout(request)
            if route.head.is_compressed:
                decoder.compressed_row_count = layout.row_count
            inputs = yield from decoder.decode_inputs(request, body[json_bytes:])
            if isinstance(inputs, list):
                images, inputs = (yield from self._open_images(inputs)), b""
        except HttpError:
            cameras, name = self._engine.cameras, request.camera_name
            camera = cameras.record_request(name, decoder.task_indices, arrival_s, is_for_all_tasks)
            if camera is not None:
                cameras.record_failure(camera, arrival_s)
            raise
        if decoder.model is not self.get_model():  # a swap has changed the tasks
            layout = self._get_decoder(route.model_name).get_layout(request)
        kind = self._describe_request(request, layout)
        kind.is_for_all_tasks = is_for_all_tasks
        is_current = decoder.model is self.get_model()
        is_plain = images is None and not route.head.is_compressed and is_current
        is_plain &= not kind.image_sizes  # the intake of templates does not copy them
        if is_plain and json_bytes < len(body) <= 8 * JSON_STEP_BYTES:
            text, size = route.head.text + body[:json_bytes], len(route.head.text) + len(body)
            if template := decoder.create_template(kind, request, text, size):
                self._select_table(route).add_template(decoder.model, template)
        content, now_s = (request.id or "", inputs), time.monotonic()
        return self._submit(route, connection, kind, content, arrival_s, now_s, images)

    def _describe_request(self, request: Request, layout: Layout) -> RequestKind:
        tasks = self.get_model().spec.tasks
        names = [tasks[index].name for index in layout.task_indices]
        timeout_s = self._defaults.get_timeout_s(names, request.timeout_s)
        priority = self._defaults.get_priority(names, request.priority)
        kind = RequestKind(layout, timeout_s, request.camera_name, priority)
        if request.image_size and isinstance(layout, DetectionLayout):
            kind.image_sizes = (request.image_size,) * layout.row_count
        is_default = (timeout_s, priority) == (self._defaults.deadline_s, DEFAULT_PRIORITY)
        if is_default and layout.row_count == 1 and not layout.output_s:
            kind.route = get_route(layout.task_indices)
        return kind

    def _open_images(self, files: list[bytes]) -> Steps[EncodedImages]:
        images = EncodedImages(self._model.spec.input_shape, self._model.spec.get_fourth_channel())
        for index, file in enumerate(files):
            if index:
                yield 0.0
            try:
                images.add_file(file)
            except InputError as error:
                raise create_image_error(str(error)) from None
        return images

    def _submit(
        self,
        route: InferenceRoute,
        connection: Connection,
        kind: RequestKind,
        content: tuple[str, Body],
        arrival_s: float,
        now_s: float,
        images: EncodedImages | None = None,
    ) -> Reply:
        """Admit or refuse a valid request. `content` is its id and its rows."""
        engine, layout, is_pinned = self._engine, kind.layout, route.version is not None
        if route.version is not None and not engine.closed_reason:
            self.check_version(route.version)
        if arrival_s > kind.recorded_until_s and not kind.record_camera(engine.cameras, arrival_s):
            return _CAMERA_LIMIT_REPLY
        if engine.is_swap_blocked and not connection.can_send_at_once(layout.reply_bytes_max):
            return self._refuse("no_model", connection, arrival_s, kind)
        exchange = Exchange(
            layout.task_indices,
            layout.row_count,
            arrival_s,
            arrival_s + kind.timeout_s,
            content[1],
            is_pinned,
            images,
            None,
            layout.needs_probabilities,
            kind.camera,
            connection,
            connection.get_reply_index() if connection.replies else connection.flushed_count,
            content[0],
            kind,
            None,
            image_sizes=kind.image_sizes,
        )
        is_pipelined = exchange.reply_index > connection.flushed_count
        if reason := engine.submit(exchange, now_s, layout.output_s, kind.priority, is_pipelined):
            rows = (layout.task_indices, layout.row_count)
            return self._create_refusal(reason, connection, arrival_s, *rows, kind.timeout_s)
        return exchange
