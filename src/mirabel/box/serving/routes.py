"""Map each request head to its handler. docs/box-api.md describes the routes."""

import functools
import importlib.metadata
import re
import reprlib
from collections.abc import Callable, Iterator

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST

from mirabel.box.serving.connection import Connection, Handler
from mirabel.box.serving.engine import InferenceEngine, InferenceRoute
from mirabel.box.serving.http import HttpError, RequestHead, encode_reply
from mirabel.box.serving.labels import LabelEndpoint
from mirabel.box.serving.metrics import encode_metrics
from mirabel.box.serving.protocol import JSON_LENGTH_HEADER, RequestDecoder, describe_outputs
from mirabel.box.shared_state import SharedState
from mirabel.learning.model import Model

_MODEL_PATH = re.compile(r"/v2/models/([^/]+)(?:/versions/([^/]+))?(/ready|/infer)?")
_SERVER_METADATA = {
    "name": "mirabel",
    "version": importlib.metadata.version("mirabel"),
    "extensions": ["binary_tensor_data", "schedule_policy"],
}


def _encode_json_reply(value: object, is_ok: bool = True) -> bytes:
    return encode_reply(200 if is_ok else 503, msgspec.json.encode(value))


class Router:
    def __init__(
        self,
        model: Model,
        shared_state: SharedState,
        engine: InferenceEngine,
        labels: LabelEndpoint,
        row_count_max: int,
    ) -> None:
        self._model = model
        self._shared_state = shared_state
        self._engine = engine
        self._labels = labels
        self._decoders = [
            RequestDecoder(model, index, row_count_max) for index in range(model.task_count)
        ]
        self._readers: dict[str, Callable[[], bytes]] = {
            "/v2": lambda: _encode_json_reply(_SERVER_METADATA),
            "/v2/health/live": lambda: _encode_json_reply({"live": True}),
            "/v2/health/ready": self._describe_readiness,
            "/metrics": self._describe_metrics,
        }

    def route_request(self, head: RequestHead) -> Handler:
        """Return the handler for every request with `head`. It is cached with the head."""
        try:
            return self._find_handler(head)
        except HttpError as error:
            return _create_handler(head, error.encode_reply)

    def _find_handler(self, head: RequestHead) -> Handler:
        path = head.path.removesuffix("/")
        if path == "/v1/labels":
            _check_method(head, "POST")
            return self._labels.handle_request
        if path in self._readers:
            _check_method(head, "GET", "HEAD")
            return _create_handler(head, self._readers[path])
        match = _MODEL_PATH.fullmatch(path)
        if match is None:
            raise HttpError(404, f"no route for {reprlib.repr(path)}")
        name, version, action = match.groups()
        task_names = self._model.spec.task_names
        if name not in task_names:
            raise HttpError(404, f"unknown model {name[:64]!r}, expected one of {list(task_names)}")
        task_index = task_names.index(name)
        if action == "/infer":
            _check_method(head, "POST")
            decoder = self._decoders[task_index]
            route = InferenceRoute(task_index, decoder, _get_json_length(head), version)
            return functools.partial(self._engine.admit_request, route)
        _check_method(head, "GET", "HEAD")
        describe = self._describe_model_readiness if action else self._describe_model
        return _create_handler(head, functools.partial(describe, task_index, version))

    def _describe_readiness(self) -> bytes:
        is_ready = self._engine.closed_reason is None
        # The protocol's text names this field `live`; KServe's servers name it `ready`.
        return _encode_json_reply({"live": is_ready, "ready": is_ready}, is_ready)

    def _describe_model_readiness(self, task_index: int, version: str | None) -> bytes:
        if version is not None:
            self._engine.check_version(version)
        is_ready = self._engine.closed_reason is None
        name = self._model.spec.task_names[task_index]
        return _encode_json_reply({"name": name, "ready": is_ready}, is_ready)

    def _describe_model(self, task_index: int, version: str | None) -> bytes:
        if version is not None:
            self._engine.check_version(version)
        spec, loaded = self._model.spec, self._engine.loaded
        shape = [-1, *spec.input_shape]
        return _encode_json_reply(
            {
                "name": spec.task_names[task_index],
                "versions": [str(loaded.version)] if loaded else [],
                "platform": "mirabel_safetensors",
                "inputs": [
                    {"name": spec.input_name, "datatype": spec.input_datatype, "shape": shape}
                ],
                "outputs": describe_outputs(self._model, task_index, -1),
            }
        )

    def _describe_metrics(self) -> bytes:
        text = encode_metrics(
            self._model.spec.task_names,
            self._shared_state,
            self._engine.counters,
            self._labels.counts,
            self._read_gauges(),
        )
        return encode_reply(200, text, CONTENT_TYPE_LATEST)

    def _read_gauges(self) -> Iterator[tuple[str, str, float]]:
        version = self._shared_state.get_serving_version()
        yield "model_version", "The version that answers, or 0.", version
        yield "label_store_bytes", "Requests that await a label.", self._labels.store.byte_count
        if scheduler := self._engine.scheduler:
            latency = scheduler.latency
            yield "batch_overhead_seconds", "Estimated time per batch.", latency.overhead_s
            yield "batch_row_seconds", "Estimated time per row of a batch.", latency.row_s
            yield "safety_margin_seconds", "Planned slack before a deadline.", scheduler.margin_s
            yield "lazy_batching", "1 while batches start as late as is safe.", scheduler.is_lazy


def _create_handler(head: RequestHead, create_reply: Callable[[], bytes]) -> Handler:
    def handle_request(
        connection: Connection, body: bytes, arrival_s: float, now_s: float
    ) -> bytes:
        try:
            reply = create_reply()
        except HttpError as error:
            reply = error.encode_reply()
        return reply[: reply.index(b"\r\n\r\n") + 4] if head.method == "HEAD" else reply

    return handle_request


def _check_method(head: RequestHead, *methods: str) -> None:
    if head.method not in methods:
        allowed = ", ".join(methods)
        raise HttpError(
            405, f"method is {head.method}, expected {allowed}", f"Allow: {allowed}\r\n"
        )


def _get_json_length(head: RequestHead) -> int | None:
    value = head.headers.get(JSON_LENGTH_HEADER)
    if value is None:
        return None
    if not value.isdigit() or len(value) > 18:
        raise HttpError(400, "Inference-Header-Content-Length must be a non-negative integer")
    return int(value)
