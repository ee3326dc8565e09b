"""Inference requests and replies of the Open Inference Protocol, in JSON and binary tensors."""

import math
import re
import reprlib
import secrets
import struct
from typing import Annotated, Any, TypeVar

import msgspec

from mirabel.box.serving.http import HttpError
from mirabel.box.serving.inputs import JSON_ERRORS, Inputs, check_inputs, convert_data, defer_text
from mirabel.box.serving.pixel_text import PixelText, find_array
from mirabel.common.structs import NonNegativeInt
from mirabel.learning.backbone import Array, FloatArray
from mirabel.learning.model import Model

K = TypeVar("K")
V = TypeVar("V")

LABEL_OUTPUT = "label"
PROBABILITIES_OUTPUT = "probabilities"
JSON_LENGTH_HEADER = b"inference-header-content-length"

_ID_LENGTH_MAX = 1024
RequestId = Annotated[str, msgspec.Meta(max_length=_ID_LENGTH_MAX)]

_CACHE_COUNT_MAX = 256
_CACHED_ENVELOPE_BYTES_MAX = 1024
# The start of a document whose first field is an id of printable ASCII with no escapes.
_LEADING_ID = re.compile(rb'\{"id": ?"([ !#-\[\]-~]{0,%d})"' % _ID_LENGTH_MAX)
# Replaces text that was cut out of a document, to show which field that text belongs to. It is
# random, so that no request holds it by itself.
_MARKER = secrets.randbits(62)
# Per value. It bounds the memory and the conversion time of text that is admitted unvalidated.
_PIXEL_TEXT_BYTES_MAX = len("255, ")
_JSON_REPLY = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
_BINARY_REPLY = (
    b"HTTP/1.1 200 OK\r\nContent-Type: application/octet-stream\r\nContent-Length: %d\r\n"
    b"Inference-Header-Content-Length: %d\r\n\r\n%b%b"
)


class _InputParameters(msgspec.Struct, frozen=True, gc=False):
    binary_data_size: NonNegativeInt | None = None


class _Input(msgspec.Struct, gc=False):
    name: str
    shape: tuple[NonNegativeInt, ...]
    datatype: str
    parameters: _InputParameters | None = None
    data: list[Any] | None = None

    def get_binary_bytes(self) -> int | None:
        return self.parameters.binary_data_size if self.parameters else None


class _OutputParameters(msgspec.Struct, frozen=True, gc=False):
    binary_data: bool | None = None
    classification: int = 0


class _Output(msgspec.Struct, frozen=True, gc=False):
    name: str
    parameters: _OutputParameters | None = None


class _RequestParameters(msgspec.Struct, gc=False):
    timeout: NonNegativeInt = 0  # microseconds; 0 selects the fleet's deadline
    binary_data_output: bool = False


class _Request(msgspec.Struct, gc=False):
    inputs: tuple[_Input]
    id: RequestId | None = None
    parameters: _RequestParameters | None = None
    outputs: tuple[_Output, ...] | None = None

    def get_parameters(self) -> _RequestParameters:
        return self.parameters or _RequestParameters()


_decode_request = msgspec.json.Decoder(_Request).decode
_encode_json = msgspec.json.Encoder().encode


class BatchResult(msgspec.Struct, frozen=True, gc=False):
    version: int
    inputs: Array
    probabilities: FloatArray
    labels: list[int]


class Layout:
    """The validated shape of a request and of its reply, which many requests share."""

    __slots__ = (
        "_class_count",
        "_outputs",
        "_pack_labels",
        "_template",
        "input_bytes",
        "row_count",
        "task_index",
    )

    def __init__(
        self, model: Model, task_index: int, row_count: int, is_binary_by_output: dict[str, bool]
    ) -> None:
        self.task_index = task_index
        self.row_count = row_count
        self.input_bytes = (
            row_count * math.prod(model.spec.input_shape) * model.input_dtype.itemsize
        )
        self._class_count = model.class_counts[task_index]
        self._pack_labels = struct.Struct(f"<{row_count}q").pack
        self._outputs = [
            (name == LABEL_OUTPUT, is_binary) for name, is_binary in is_binary_by_output.items()
        ]
        tensors = {
            tensor["name"]: tensor for tensor in describe_outputs(model, task_index, row_count)
        }
        for name, is_binary in is_binary_by_output.items():
            byte_count = row_count * (8 if name == LABEL_OUTPUT else 4 * self._class_count)
            tensors[name] |= (
                {"parameters": {"binary_data_size": byte_count}}
                if is_binary
                else {"data": msgspec.Raw(b"%b")}
            )
        # Task names are identifiers, so the only % signs in the template are its fields.
        self._template = _encode_json(
            {
                "model_name": model.spec.task_names[task_index],
                "model_version": "%d",
                "id": msgspec.Raw(b"%b"),
                "outputs": [tensors[name] for name in is_binary_by_output],
            }
        )

    def encode_reply(self, request_id: str, result: BatchResult, first_row: int) -> bytes:
        end_row = first_row + self.row_count
        fields: tuple[int | bytes, ...] = (result.version, _encode_json(request_id))
        binary = b""
        for is_label, is_binary in self._outputs:
            if is_label:
                labels = result.labels[first_row:end_row]
                data = self._pack_labels(*labels) if is_binary else _encode_json(labels)
            else:
                values = result.probabilities[first_row:end_row, : self._class_count]
                data = values.tobytes() if is_binary else _encode_json(values.ravel().tolist())
            if is_binary:
                binary += data
            else:
                fields += (data,)
        text = self._template % fields
        if binary:
            return _BINARY_REPLY % (len(text) + len(binary), len(text), text, binary)
        return _JSON_REPLY % (len(text), text)


# The id, the layout, the input and the timeout in microseconds.
DecodedRequest = tuple[str, Layout, Inputs, int]
# A request's JSON without its leading id and its data, which a client repeats: whether it had such
# an id, the text up to the data, and the text after the data, or None if that is binary.
_Envelope = tuple[bool, bytes, bytes | None]
# The id if it is not the leading one, the layout, the input's shape and the timeout.
_EnvelopeFields = tuple[str, Layout, tuple[int, ...], int]


class RequestDecoder:
    """Decodes the inference requests of one task."""

    def __init__(self, model: Model, task_index: int, row_count_max: int) -> None:
        self._model = model
        self._task_index = task_index
        self._row_count_max = row_count_max
        self._has_float_inputs = model.input_dtype.kind == "f"
        self._layouts: dict[tuple[object, ...], Layout] = {}
        self._envelopes: dict[_Envelope, _EnvelopeFields] = {}
        self._raw_layout = Layout(
            model, task_index, 1, {LABEL_OUTPUT: True, PROBABILITIES_OUTPUT: True}
        )

    def decode_request(self, body: bytes, json_bytes: int | None) -> DecodedRequest:
        """Raise `HttpError` if `body` is invalid.

        `json_bytes` is the value of the Inference-Header-Content-Length header.
        """
        id_end, request_id = 0, None
        if id_match := _LEADING_ID.match(body):
            id_end, request_id = id_match.end(), id_match[1].decode()
        envelope: _Envelope
        if json_bytes:
            envelope, data = (id_end > 0, body[id_end:json_bytes], None), body[json_bytes:]
        elif json_bytes is None and not self._has_float_inputs and (span := find_array(body)):
            start, end = span
            envelope, data = (id_end > 0, body[id_end:start], body[end:]), body[start:end]
        else:
            return self._decode_document(body, json_bytes)
        if fields := self._envelopes.get(envelope) or self._decode_envelope(envelope):
            other_id, layout, shape, timeout_us = fields
            request_id, count = request_id or other_id, layout.input_bytes
            if json_bytes and len(data) == count:
                if self._has_float_inputs:
                    check_inputs(data, shape, self._model.input_dtype)
                return request_id, layout, data, timeout_us
            if not json_bytes and 2 * count - 1 <= len(data) <= _PIXEL_TEXT_BYTES_MAX * count:
                inputs = defer_text(PixelText(data, shape, count), len(body))
                return request_id, layout, inputs, timeout_us
        return self._decode_document(body, json_bytes)

    def _decode_envelope(self, envelope: _Envelope) -> _EnvelopeFields | None:
        """Return None unless what was cut out of `envelope` is the request's id and its data."""
        has_id, head, tail = envelope
        document = b'{"id":"%d"%b' % (_MARKER, head) if has_id else head
        if tail is not None:
            document += b"%d%b" % (_MARKER, tail)
        try:
            request = _decode_request(document)
        except JSON_ERRORS:
            return None
        tensor, layout = request.inputs[0], self._get_layout(request)
        expected = (None, layout.input_bytes) if tail is None else ([_MARKER], None)
        if (tensor.data, tensor.get_binary_bytes()) != expected or (
            has_id and request.id != str(_MARKER)
        ):
            return None
        fields = (
            "" if has_id else request.id or "",
            layout,
            tensor.shape,
            request.get_parameters().timeout,
        )
        if len(document) <= _CACHED_ENVELOPE_BYTES_MAX:
            _add_entry(self._envelopes, envelope, fields)
        return fields

    def _decode_document(self, body: bytes, json_bytes: int | None) -> DecodedRequest:
        dtype = self._model.input_dtype
        if json_bytes is None:
            json_bytes = len(body)
        elif json_bytes == 0:
            shape = (1, *self._model.spec.input_shape)
            return "", self._raw_layout, check_inputs(body, shape, dtype), 0
        elif json_bytes > len(body):
            raise HttpError(
                400, f"Inference-Header-Content-Length {json_bytes} exceeds the body ({len(body)})"
            )
        try:
            request = _decode_request(body[:json_bytes])
        except JSON_ERRORS as error:
            raise HttpError(400, f"invalid inference request: {str(error)[:200]}") from None
        tensor, layout = request.inputs[0], self._get_layout(request)
        binary, binary_bytes = body[json_bytes:], tensor.get_binary_bytes()
        if (binary_bytes is None) == (tensor.data is None):
            raise HttpError(400, "the input needs either data or parameters.binary_data_size")
        if len(binary) != (binary_bytes or 0):
            raise HttpError(
                400, f"{len(binary)} bytes follow the JSON, but binary_data_size is {binary_bytes}"
            )
        if tensor.data is None:
            inputs = check_inputs(binary, tensor.shape, dtype)
        else:
            inputs = convert_data(tensor.data, tensor.shape, dtype)
        return request.id or "", layout, inputs, request.get_parameters().timeout

    def _get_layout(self, request: _Request) -> Layout:
        tensor, is_binary = request.inputs[0], request.get_parameters().binary_data_output
        key = (tensor.name, tensor.shape, tensor.datatype, request.outputs, is_binary)
        if key not in self._layouts:
            _add_entry(self._layouts, key, self._create_layout(request))
        return self._layouts[key]

    def _create_layout(self, request: _Request) -> Layout:
        spec, tensor = self._model.spec, request.inputs[0]
        for field, actual, expected in (
            ("name", tensor.name, spec.input_name),
            ("datatype", tensor.datatype, spec.input_datatype),
        ):
            if actual != expected:
                raise HttpError(
                    400, f"input {field} is {reprlib.repr(actual)}, expected {expected!r}"
                )
        if tensor.shape[1:] != spec.input_shape or tensor.shape[:1] in ((), (0,)):
            raise HttpError(
                400,
                f"input shape is {reprlib.repr(list(tensor.shape))}, "
                f"expected {[-1, *spec.input_shape]} with at least one row",
            )
        row_count = tensor.shape[0]
        if row_count > self._row_count_max:
            raise HttpError(413, f"{row_count} rows exceed batch_rows_max={self._row_count_max}")
        outputs = _select_outputs(request.outputs, request.get_parameters().binary_data_output)
        return Layout(self._model, self._task_index, row_count, outputs)


def _add_entry(cache: dict[K, V], key: K, value: V) -> None:
    if len(cache) >= _CACHE_COUNT_MAX:
        cache.clear()
    cache[key] = value


def _select_outputs(outputs: tuple[_Output, ...] | None, is_binary: bool) -> dict[str, bool]:
    """Return, for each requested output in order, whether it is binary."""
    available = dict.fromkeys((LABEL_OUTPUT, PROBABILITIES_OUTPUT), is_binary)
    selected = {}
    for output in outputs or ():
        if output.name not in available:
            raise HttpError(
                400,
                f"unknown output {reprlib.repr(output.name)}, expected one of {list(available)}",
            )
        if output.name in selected:
            raise HttpError(400, f"output {output.name!r} is requested twice")
        parameters = output.parameters or _OutputParameters()
        if parameters.classification:
            raise HttpError(400, "the classification extension is not supported")
        selected[output.name] = (
            is_binary if parameters.binary_data is None else parameters.binary_data
        )
    return selected or available


def describe_outputs(model: Model, task_index: int, row_count: int) -> list[dict[str, Any]]:
    class_count = model.class_counts[task_index]
    return [
        {"name": LABEL_OUTPUT, "datatype": "INT64", "shape": [row_count]},
        {"name": PROBABILITIES_OUTPUT, "datatype": "FP32", "shape": [row_count, class_count]},
    ]
