"""Map each request head to its handler. docs/box-api.md describes the routes."""

import functools
import hmac
import math
import re
import reprlib
import socket
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from mirabel import __version__
from mirabel.box.serving.connection import Connection, Handler
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import Body, HttpError, RequestHead, encode_head, encode_reply
from mirabel.box.serving.inference import InferenceEndpoint, InferenceRoute
from mirabel.box.serving.label_requests import LabelRequests
from mirabel.box.serving.metrics import CONTENT_TYPE, generate_metrics
from mirabel.box.serving.outputs import ALL_TASKS, list_outputs
from mirabel.box.serving.protocol import ENCODED_INPUT, JSON_LENGTH_HEADER, accepts_encoded_images
from mirabel.box.serving.refusals import REFUSAL_REPLIES
from mirabel.box.serving.repository import describe_statistics, list_models
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.shared_state import SharedState
from mirabel.security.label_credentials import read_label_credential
from mirabel.security.tls import is_loopback

_JSON_BYTES_DEFAULT = 2 << 20
_JSON_BYTES_PER_ELEMENT = 32
_BINARY_BYTES_DEFAULT = 8 << 20
_INDEX_REQUEST_BYTES_MAX = 4096
_MODEL_PATH = re.compile(r"/v2/models/([^/]+)(?:/versions/([^/]+))?(/ready|/infer|/config|/stats)?")
_SERVER_METADATA = {
    "name": "mirabel",
    "version": __version__,
    "extensions": ["binary_tensor_data", "model_configuration", "schedule_policy", "statistics"],
}


class Router:
    def __init__(
        self,
        settings: ServerSettings,
        listener: socket.socket,
        shared_state: SharedState,
        engine: InferenceEngine,
        inference: InferenceEndpoint,
        labels: LabelRequests,
    ) -> None:
        self._shared_state = shared_state
        self._engine = engine
        self._inference = inference
        self._labels = labels
        row_json_bytes = _JSON_BYTES_PER_ELEMENT * math.prod(inference.get_model().spec.input_shape)
        self._json_bytes_max = settings.body_bytes_max or max(_JSON_BYTES_DEFAULT, row_json_bytes)
        self._binary_bytes_max = settings.body_bytes_max or max(
            _BINARY_BYTES_DEFAULT, row_json_bytes
        )
        is_trusted = settings.allow_anonymous_labels or is_loopback(listener.getsockname()[0])
        self._needs_credential, self._credential = not is_trusted, None
        if self._needs_credential and settings.label_credential_file is not None:
            self._credential = read_label_credential(settings.label_credential_file).encode()
        self._readers: dict[str, Callable[[], bytes]] = {
            "/v2": lambda: encode_reply(_SERVER_METADATA),
            "/v2/health/live": lambda: encode_reply({"live": True}),
            "/v2/health/ready": self._describe_readiness,
            "/v2/models//stats": self._describe_statistics,  # an empty name, as over gRPC
            "/metrics": self._describe_metrics,
        }

    def route_request(self, head: RequestHead) -> Handler:
        """Return the handler for every request with `head`. It is cached with the head."""
        head.body_bytes_max = self._json_bytes_max
        try:
            return self._find_handler(head)
        except HttpError as error:
            reply = error.encode_reply()  # the traceback of `error` refers to the request's body
            return _create_handler(head, lambda: reply)

    def _find_handler(self, head: RequestHead) -> Handler:
        path = head.path.removesuffix("/")
        if path == "/v1/labels":
            _check_method(head, "POST")
            self._check_credential(head)
            return functools.partial(self._labels.handle_request, head)
        if path == "/v2/repository/index":
            _check_method(head, "POST")
            head.body_bytes_max = _INDEX_REQUEST_BYTES_MAX
            return self._list_models
        if path in self._readers:
            _check_method(head, "GET", "HEAD")
            return _create_handler(head, self._readers[path])
        match = _MODEL_PATH.fullmatch(path)
        if match is None:
            raise HttpError(404, f"no route for {reprlib.repr(path)}")
        name, version, action = match.groups()
        if action == "/infer":
            _check_method(head, "POST")
            json_bytes = _get_json_length(head)
            if json_bytes is not None and json_bytes <= self._json_bytes_max:
                head.body_bytes_max = self._binary_bytes_max
            route = InferenceRoute(head, name, json_bytes, version)
            return functools.partial(self._inference.handle_request, route)
        _check_method(head, "GET", "HEAD")
        describe = functools.partial(self._describe_model, name, version, action)
        return _create_handler(head, describe, self._engine if action is None else None)

    def _check_credential(self, head: RequestHead) -> None:
        if not self._needs_credential:
            return
        scheme, _, token = head.headers.get(b"authorization", b"").partition(b" ")
        if self._credential is None:
            problem = "the box listens off loopback, and server.label_credential_file is not set"
        elif scheme.lower() != b"bearer" or not hmac.compare_digest(
            token.strip(), self._credential
        ):
            problem = "send 'Authorization: Bearer ' and the text of server.label_credential_file"
        else:
            return
        raise HttpError(401, f"labels need a credential: {problem}", "WWW-Authenticate: Bearer\r\n")

    def _describe_readiness(self) -> bytes:
        is_ready = self._engine.closed_reason is None
        # The protocol's text names this field `live`; KServe's servers name it `ready`.
        return encode_reply({"live": is_ready, "ready": is_ready}, 200 if is_ready else 503)

    def _describe_model(self, name: str, version: str | None, action: str | None) -> bytes:
        spec, loaded = self._inference.get_model().spec, self._engine.loaded
        if (name, version, action) == ("stats", None, None) and name not in spec.task_names:
            return self._describe_statistics()
        if not loaded and action != "/ready" and name not in (*spec.task_names, ALL_TASKS):
            return REFUSAL_REPLIES["no_model"]  # the awaited version may add the task
        outputs = [output.describe_tensor(-1) for output in list_outputs(spec, name)]
        class_names = {
            task.name: task.class_names
            for task in spec.tasks
            if task.class_names and name in (task.name, ALL_TASKS)
        }
        if version is not None:
            self._inference.check_version(version)
        if action == "/stats":
            return self._describe_statistics(name)
        if action == "/ready":
            is_ready = self._engine.closed_reason is None
            return encode_reply({"name": name, "ready": is_ready}, 200 if is_ready else 503)
        shape = [-1, *spec.input_shape]
        inputs = [{"name": spec.input_name, "datatype": spec.input_datatype, "shape": shape}]
        document: dict[str, object] = {"name": name, "platform": "mirabel_safetensors"}
        if action == "/config":
            document["max_batch_size"] = self._inference.row_count_max
            if accepts_encoded_images(spec):
                inputs.append({"name": ENCODED_INPUT, "datatype": "BYTES", "shape": [-1, 1]})
            optional = {"optional": len(inputs) > 1}
            document["input"] = [_convert_to_config(tensor) | optional for tensor in inputs]
            document["output"] = [_convert_to_config(tensor) for tensor in outputs]
            text = msgspec.json.encode(class_names).decode()
            document["parameters"] = {"class_names": {"string_value": text}}
        else:
            document["class_names"] = class_names
            versions = [str(loaded.version)] if loaded else []
            document |= {"versions": versions, "inputs": inputs, "outputs": outputs}
        return encode_reply(document)

    def _describe_statistics(self, name: str | None = None) -> bytes:
        task_names = self._inference.get_model().spec.task_names
        statistics = [
            describe_statistics(item, task_names, self._engine, self._shared_state)
            for item in ([name] if name else [*task_names, ALL_TASKS])
        ]
        return encode_reply({"model_stats": statistics})

    def _list_models(
        self, connection: Connection, body: Body, arrival_s: float, now_s: float
    ) -> bytes:
        task_names = self._inference.get_model().spec.task_names
        return encode_reply(list_models(task_names, self._engine, body))

    def _describe_metrics(self) -> bytes:
        names = [task.name for task in self._inference.get_tasks().values()]
        state, counters = self._shared_state, self._engine.counters
        lines = generate_metrics(
            names, state, counters, self._labels.endpoint.counts, self._read_gauges()
        )
        body = "".join(lines).encode()
        return encode_head(200, len(body), CONTENT_TYPE) + body

    def _read_gauges(self) -> Iterator[tuple[str, str, float]]:
        version = self._shared_state.get_serving_version()
        yield "model_version", "The version that answers, or 0.", version
        yield from self._labels.endpoint.read_gauges()
        if core := self._engine.core:
            latency = core.latency
            yield "batch_overhead_seconds", "Estimated time per batch.", latency.overhead_s
            yield "batch_row_seconds", "Estimated time per row of a batch.", latency.row_s
            yield "safety_margin_seconds", "Planned slack before a deadline.", core.host.margin_s
            yield "lazy_batching", "1 while batches start as late as is safe.", core.is_lazy


def _create_handler(
    head: RequestHead, create_reply: Callable[[], bytes], engine: InferenceEngine | None = None
) -> Handler:
    """Pass `engine` if the reply names its version, and so delays a swap until it is sent."""

    def handle_request(connection: Connection, body: Body, arrival_s: float, now_s: float) -> bytes:
        try:
            reply = create_reply()
        except HttpError as error:
            reply = error.encode_reply()
        if head.method == "HEAD":
            return reply[: reply.index(b"\r\n\r\n") + 4]
        if engine is not None:
            if engine.is_swap_blocked and not connection.can_send_at_once(len(reply)):
                return REFUSAL_REPLIES["no_model"]
            connection.delay_swap_for(reply)
        return reply

    return handle_request


def _convert_to_config(tensor: dict[str, Any]) -> dict[str, object]:
    """Triton's configuration omits the batch dimension."""
    datatype = "STRING" if tensor["datatype"] == "BYTES" else tensor["datatype"]
    return {"name": tensor["name"], "data_type": f"TYPE_{datatype}", "dims": tensor["shape"][1:]}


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
