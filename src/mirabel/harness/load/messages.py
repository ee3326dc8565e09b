"""The load generator's side of the box's HTTP interface."""

import re
import secrets

import msgspec
import numpy as np

from mirabel.harness.data.pools import ScenePools
from mirabel.harness.history.requests import STATUS_ANSWERED, STATUS_REFUSED
from mirabel.harness.load.client import STATUS_INVALID_REPLY

METRICS_REQUEST = b"GET /metrics HTTP/1.1\r\nHost: box\r\n\r\n"
_ID_DIGIT_COUNT = 16
_DEVICE_TIME_PATTERN = re.compile(
    rb"^mirabel_box_(serving|training)_seconds_total (\S+)", re.MULTILINE
)

LabelEntry = tuple[int, object]  # a request's id and its label


class _Output(msgspec.Struct, gc=False):
    data: tuple[int | bool, ...]  # an index or a count, or a flag for each class


class _Answer(msgspec.Struct, gc=False):
    id: str
    model_version: str
    outputs: tuple[_Output]


class _Refusal(msgspec.Struct, gc=False):
    error: str


_decode_answer = msgspec.json.Decoder(_Answer).decode
_decode_refusal = msgspec.json.Decoder(_Refusal).decode


def create_first_request_id() -> int:
    """Return a random id. Its successors have the same width, and differ from other runs' ids."""
    smallest_id: int = 10 ** (_ID_DIGIT_COUNT - 1)
    return smallest_id + secrets.randbelow(8 * smallest_id)


class InferenceEncoder:
    """Encodes one-row requests with a binary input, which ask only for the label."""

    def __init__(self, pools: ScenePools) -> None:
        spec = pools.spec
        self._row_bytes = pools.inputs[0].nbytes
        input_bytes = pools.inputs.reshape(-1).view(np.uint8)
        input_bytes[::4096].max()  # takes the page faults before traffic starts
        self._inputs = input_bytes.data
        tensor = {
            "name": spec.input_name,
            "shape": [1, *spec.input_shape],
            "datatype": spec.input_datatype,
            "parameters": {"binary_data_size": self._row_bytes},
        }
        header = msgspec.json.encode(
            {"id": "%d", "inputs": [tensor], "outputs": [{"name": "label"}]}
        )
        header_bytes = len(header % create_first_request_id())
        self._templates = [
            b"POST /v2/models/%b/infer HTTP/1.1\r\nHost: box\r\n"
            b"Inference-Header-Content-Length: %d\r\nContent-Length: %d\r\n\r\n%b%%b"
            % (name.encode(), header_bytes, header_bytes + self._row_bytes, header)
            for name in spec.task_names
        ]

    def encode_request(self, task_index: int, row: int, request_id: int) -> bytes:
        start = row * self._row_bytes
        image = self._inputs[start : start + self._row_bytes]
        return self._templates[task_index] % (request_id, image)


def parse_reply(status: int, body: bytes, request_id: int) -> tuple[int, int, int | None]:
    """Return the status, version and label. A reply that breaks the protocol gets status 502."""
    try:
        if status == STATUS_ANSWERED:
            answer = _decode_answer(body)
            version = int(answer.model_version)
            if answer.id != str(request_id) or not 0 <= version < 2**32:
                return STATUS_INVALID_REPLY, 0, None
            first, *others = answer.outputs[0].data
            if type(first) is int and not others:
                return status, version, first
            if not all(type(flag) is bool for flag in (first, *others)):
                return STATUS_INVALID_REPLY, 0, None
            return status, version, sum(flag << bit for bit, flag in enumerate((first, *others)))
        if status == STATUS_REFUSED and not _decode_refusal(body).error.startswith("refused: "):
            return STATUS_INVALID_REPLY, 0, None
    except (msgspec.DecodeError, ValueError):
        return STATUS_INVALID_REPLY, 0, None
    return status, 0, None


def encode_labels(labels: list[LabelEntry]) -> bytes:
    """Encode a request to /v1/labels."""
    entries = [{"id": str(request_id), "label": label} for request_id, label in labels]
    body = msgspec.json.encode({"labels": entries})
    head = b"POST /v1/labels HTTP/1.1\r\nHost: box\r\nContent-Length: %d\r\n\r\n" % len(body)
    return head + body


def parse_device_times(metrics: bytes) -> tuple[float, float] | None:
    """Return the seconds that a box has spent on serving and on training."""
    values = dict(_DEVICE_TIME_PATTERN.findall(metrics))
    return (float(values[b"serving"]), float(values[b"training"])) if len(values) == 2 else None
