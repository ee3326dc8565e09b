"""The load generator's side of the box's HTTP interface."""

import functools
import itertools
import re
import secrets
import struct

import msgspec
import numpy as np

from mirabel.harness.data.pools import ScenePools
from mirabel.harness.events import ALL_TASKS
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
)
from mirabel.harness.load.client import STATUS_INVALID_REPLY
from mirabel.learning.model.detections import decode_boxes, encode_boxes
from mirabel.learning.model.spec import TaskSpec

METRICS_REQUEST = b"GET /metrics HTTP/1.1\r\nHost: box\r\n\r\n"
_ID_DIGIT_COUNT = 16
_BOX_OUTPUTS = ["boxes", "scores", "classes"]
_DEVICE_TIME_PATTERN = re.compile(
    rb"^mirabel_box_(serving|training)_seconds_total (\S+)", re.MULTILINE
)


class LabelEntry(msgspec.Struct, omit_defaults=True, gc=False):
    task: str
    label: object
    token: str | None = None
    id: str | None = None  # for a server that issues no tokens, such as a box of 0.4.0


class _Parameters(msgspec.Struct, frozen=True, gc=False):
    label_token: str | None = None


class _Output(msgspec.Struct, gc=False):
    data: tuple[int | bool | float, ...]  # an index or a count, a flag for each class, or boxes
    name: str = ""


class _Answer(msgspec.Struct, gc=False):
    id: str
    model_version: str
    outputs: msgspec.Raw
    parameters: _Parameters = _Parameters()


class _Refusal(msgspec.Struct, gc=False):
    error: str


_decode_answer = msgspec.json.Decoder(_Answer).decode
_decode_outputs = msgspec.json.Decoder(list[_Output]).decode
_decode_refusal = msgspec.json.Decoder(_Refusal).decode


def create_first_request_id() -> int:
    """Return a random id. Its successors have the same width, and differ from other runs' ids."""
    smallest_id: int = 10 ** (_ID_DIGIT_COUNT - 1)
    return smallest_id + secrets.randbelow(8 * smallest_id)


class InferenceEncoder:
    """Encodes one-row requests with a binary input, which ask only for the labels."""

    def __init__(self, pools: ScenePools) -> None:
        spec, self._jpeg_files = pools.spec, pools.jpeg_files
        tensor = {"name": "encoded_image", "shape": [1], "datatype": "BYTES"}
        if self._jpeg_files is None:
            self._row_bytes = pools.inputs[0].nbytes
            input_bytes = pools.inputs.reshape(-1).view(np.uint8)
            input_bytes[::4096].max()  # takes the page faults before traffic starts
            self._inputs = input_bytes.data
            shape = [1, *spec.input_shape]
            tensor = {"name": spec.input_name, "shape": shape, "datatype": spec.input_datatype}
        self._tensor = tensor
        self._routes = [
            (task.name, _BOX_OUTPUTS if task.kind == "detection" else ["label"])
            for task in spec.tasks
        ]
        all_names = [f"{task}.{name}" for task, names in self._routes for name in names]
        self._routes.append((ALL_TASKS, all_names))
        self._templates: dict[tuple[int, int], bytes] = {}

    def encode_request(self, route: int, row: int, request_id: int) -> bytes:
        tensor: bytes | memoryview
        if self._jpeg_files is None:
            start = row * self._row_bytes
            tensor = self._inputs[start : start + self._row_bytes]
        else:
            tensor = struct.pack("<I", len(self._jpeg_files[row])) + self._jpeg_files[row]
        key = (route, len(tensor))
        return (self._templates.get(key) or self._create_template(*key)) % (request_id, tensor)

    def _create_template(self, route: int, tensor_bytes: int) -> bytes:
        """The template takes the id and the tensor."""
        route_name, output_names = self._routes[route]
        inputs = [self._tensor | {"parameters": {"binary_data_size": tensor_bytes}}]
        outputs = [{"name": name} for name in output_names]
        placeholder = "0" * _ID_DIGIT_COUNT
        header = msgspec.json.encode({"id": placeholder, "inputs": inputs, "outputs": outputs})
        head = (
            f"POST /v2/models/{route_name}/infer HTTP/1.1\r\nHost: box\r\n"
            f"Inference-Header-Content-Length: {len(header)}\r\n"
            f"Content-Length: {len(header) + tensor_bytes}\r\n\r\n"
        )
        header = header.replace(b"%", b"%%").replace(placeholder.encode(), b"%d", 1)
        template = self._templates[route, tensor_bytes] = head.encode() + header + b"%b"
        return template


def parse_reply(
    status: int, body: bytes, request_id: int, task_count: int, image_size: tuple[int, int] = (1, 1)
) -> tuple[int, int, tuple[int, ...], str | None]:
    """Return the status, the version, the labels and the label token.

    The labels of any reply but an answer are 0. A reply that breaks the protocol gets status 502.
    """
    try:
        if status == STATUS_ANSWERED:
            answer = _decode_answer(body)
            version, labels = (
                int(answer.model_version),
                _read_labels(bytes(answer.outputs), image_size),
            )
            if answer.id == str(request_id) and 0 <= version < 2**32 and len(labels) == task_count:
                return status, version, labels, answer.parameters.label_token
        elif status != STATUS_REFUSED or _decode_refusal(body).error.startswith("refused: "):
            return status, 0, (0,) * task_count, None
    except (msgspec.DecodeError, ValueError):
        pass
    return STATUS_INVALID_REPLY, 0, (0,) * task_count, None


@functools.lru_cache(maxsize=4096)
def _read_labels(content: bytes, image_size: tuple[int, int]) -> tuple[int, ...]:
    labels, outputs = [], iter(_decode_outputs(content))
    for output in outputs:
        if output.name.rpartition(".")[2] == _BOX_OUTPUTS[0]:
            scores, classes = (np.array(item.data) for item in itertools.islice(outputs, 2))
            corners = np.reshape(output.data, (-1, 4)) / (image_size * 2)
            labels.append(encode_boxes(corners, scores, classes))
        elif 0 <= (label := _read_label(output)) < 2**63:
            labels.append(label)
        else:
            raise ValueError(f"label = {label}: expected a value from 0 to 2**63 - 1")
    return tuple(labels)


def _read_label(output: _Output) -> int:
    first, *others = output.data
    if type(first) is int and not others:
        return first
    if not all(type(flag) is bool for flag in output.data):
        raise ValueError(f"data = {output.data}: expected one integer, or flags")
    return sum(int(flag) << bit for bit, flag in enumerate(output.data))


def describe_label(task: TaskSpec, label: int, image_size: tuple[int, int]) -> object:
    """Return the value to post. `image_size` is the request's width and height."""
    if task.kind != "detection":
        return task.decode_label(label)
    corners, scores, classes = decode_boxes(label)
    columns = ((corners * (image_size * 2)).tolist(), (scores == 0).tolist(), classes.tolist())
    return [
        {"box": box, "class": task.decode_label(index), "crowd": is_crowd}
        for box, is_crowd, index in zip(*columns, strict=True)
    ]


def must_post_again(status: int, body: bytes) -> bool:
    """Return whether this outcome of a request to /v1/labels leaves a label unconfirmed."""
    if status == STATUS_ANSWERED:
        return b'"dropped"' in body
    return status in (STATUS_NO_CONNECTION, STATUS_NO_REPLY, STATUS_REFUSED, 504)


def encode_labels(labels: list[LabelEntry]) -> bytes:
    """Encode a request to /v1/labels."""
    body = msgspec.json.encode({"labels": labels})
    head = b"POST /v1/labels HTTP/1.1\r\nHost: box\r\nContent-Length: %d\r\n\r\n" % len(body)
    return head + body


def parse_device_times(metrics: bytes) -> tuple[float, float] | None:
    """Return the seconds that a box has spent on serving and on training."""
    values = dict(_DEVICE_TIME_PATTERN.findall(metrics))
    return (float(values[b"serving"]), float(values[b"training"])) if len(values) == 2 else None
