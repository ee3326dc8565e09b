"""Translate a gRPC message to the HTTP request with its meaning, and that request's reply back.

Validation and admission stay with the HTTP handlers. Only what HTTP cannot express is refused here.
"""

import functools
from typing import Any
from urllib.parse import quote

import msgspec
from google.protobuf.json_format import ParseDict
from google.protobuf.message import DecodeError

from mirabel.box.serving.grpc.messages import (
    MESSAGE_TYPES,
    encode_field,
    scan_fields,
    split_request,
)
from mirabel.box.serving.http import Body, HttpError
from mirabel.box.serving.inputs import JSON_STEP_BYTES
from mirabel.box.serving.jobs import Steps

STREAMING_METHOD = "ModelStreamInfer"
# The HTTP method and path of each gRPC method. `{model}` includes the version, if one is named.
ROUTES = {
    "ModelInfer": "POST /v2/models/{model}/infer",
    STREAMING_METHOD: "POST /v2/models/{model}/infer",
    "ServerLive": "GET /v2/health/live",
    "ServerReady": "GET /v2/health/ready",
    "ServerMetadata": "GET /v2",
    "ModelReady": "GET /v2/models/{model}/ready",
    "ModelMetadata": "GET /v2/models/{model}",
    "ModelConfig": "GET /v2/models/{model}/config",
    "ModelStatistics": "GET /v2/models/{model}/stats",
    "RepositoryIndex": "POST /v2/repository/index",
}

INFERENCE_METHODS = ("ModelInfer", STREAMING_METHOD)
_PARAMETER_FIELDS = {bool: "bool_param", int: "int64_param", float: "double_param"}
_NAME_LENGTH_MAX = 256  # no task or version is longer, so a truncated one is unknown too
_ENTRY_COUNT_MAX = 1024
_FIELD_COUNT_MAX = 8 * _ENTRY_COUNT_MAX  # an output with a parameter has six
_UNSCANNED_BYTES_MAX = 1 << 16
_STEP_ELEMENT_COUNT, _STEP_FIELD_COUNT = 8192, 256
_BYTE_S, _PACKED_BYTE_S, _STEP_S = 1e-9, 1.2e-8, 0.001
_JSON_LENGTH_HEADER = b"Inference-Header-Content-Length: "
_REPEATED_BYTES_MAX = 1 << 18  # a longer message is copied in a job
_ID_FIELD, _RAW_OUTPUT_FIELD, _INFER_RESPONSE_FIELD = 3, 6, 2
_PLACEHOLDER = msgspec.Raw(b"\0")  # JSON escapes that byte everywhere else


class _Answer(msgspec.Struct, gc=False):
    model_name: str
    model_version: str
    id: str
    parameters: dict[str, Any]
    outputs: msgspec.Raw


_encode_json, _decode_json = msgspec.json.Encoder().encode, msgspec.json.Decoder().decode
_decode_answer = msgspec.json.Decoder(_Answer).decode


def parse_message(method: str, content: Body) -> Steps[Any]:
    name = "ModelInferRequest" if method == STREAMING_METHOD else f"{method}Request"
    try:
        if len(content) > _UNSCANNED_BYTES_MAX:
            yield from _wait_for_parsing_time(name, memoryview(content))
        return MESSAGE_TYPES[name].FromString(memoryview(content))
    except DecodeError:
        raise HttpError(400, f"the message is not a valid {name}") from None


def _wait_for_parsing_time(name: str, content: memoryview) -> Steps[None]:
    """Parsing cannot be interrupted, and millions of fields or integers take 0.1 to 0.2 s."""
    duration_s, total_text_bytes = _BYTE_S * len(content), 0
    fields = scan_fields(MESSAGE_TYPES[name].DESCRIPTOR, content)
    for count, (packed_bytes, text_bytes) in enumerate(fields, 1):
        duration_s += _PACKED_BYTE_S * packed_bytes
        # JSON would take up to six times as much, only to exceed the handler's lower limit.
        if (total_text_bytes := total_text_bytes + text_bytes) > _UNSCANNED_BYTES_MAX:
            raise HttpError(
                413, f"the text outside the input's data exceeds {JSON_STEP_BYTES} bytes"
            )
        if count > _FIELD_COUNT_MAX:
            raise _create_count_error()
        if count % _STEP_FIELD_COUNT == 0:
            yield 0.0
    if duration_s > _STEP_S:
        yield duration_s


def translate_request(method: str, request: Any) -> Steps[tuple[bytes, bytes]]:
    """Return the head and the body of the HTTP request."""
    if method in INFERENCE_METHODS:
        text, binary = yield from _encode_inference(request)
        names = request.model_name, request.model_version
    else:
        is_index = method == "RepositoryIndex"
        text, binary = _encode_json({"ready": request.ready}) if is_index else b"", b""
        names = getattr(request, "name", ""), getattr(request, "version", "")
    name, version = (item[:_NAME_LENGTH_MAX] for item in names)
    return encode_request_head(method, name, version, len(text), len(binary)), text + binary


def translate_repeated_request(content: Body) -> tuple[str, bytes, bytes] | None:
    """Return the id, and the result of `translate_request`, for a usual inference call.

    A client's calls differ only in their id and raw input, so the rest is translated once.
    """
    if len(content) > _REPEATED_BYTES_MAX or (parts := split_request(content)) is None:
        return None
    other_fields, request_id, start = parts
    if (template := _create_request_template(other_fields)) is None:
        return None
    (name, version, text), binary_bytes = template, len(content) - start
    text %= binary_bytes, _encode_json(request_id or None)
    head = encode_request_head("ModelInfer", name, version, len(text), binary_bytes)
    return request_id, head, text + memoryview(content)[start:]


@functools.lru_cache(maxsize=256)
def _create_request_template(content: bytes) -> tuple[str, str, bytes] | None:
    """Return the model's name and version, and JSON that takes the input's size and the id."""
    try:
        request = MESSAGE_TYPES["ModelInferRequest"].FromString(content)
    except DecodeError:
        return None
    if len(request.inputs) != 1 or request.inputs[0].HasField("contents"):
        return None
    if len(request.inputs[0].shape) + len(request.outputs) > _ENTRY_COUNT_MAX // 2:
        return None
    tensor = _describe_tensor(request.inputs[0]) | {
        "parameters": {"binary_data_size": _PLACEHOLDER}
    }
    text = _encode_document(request, tensor, _PLACEHOLDER).replace(b"%", b"%%")
    text = text.replace(b"\0", b"%d", 1).replace(b"\0", b"%b")
    return request.model_name, request.model_version, text


@functools.lru_cache(maxsize=256)
def encode_request_head(
    method: str, name: str, version: str, json_bytes: int, binary_bytes: int
) -> bytes:
    # The router unquotes a path before it splits it, so a slash is quoted twice.
    name, version = (quote(item.replace("/", "%2F")) for item in (name, version))
    line = ROUTES[method].format(model=f"{name}/versions/{version}" if version else name)
    head = f"{line} HTTP/1.1\r\nContent-Length: {json_bytes + binary_bytes}\r\n".encode()
    return b"%b%b%d\r\n\r\n" % (head, _JSON_LENGTH_HEADER, json_bytes)


def _encode_inference(request: Any) -> Steps[tuple[bytes, bytes]]:
    """Return the JSON, and the binary tensor that follows it."""
    inputs, raw_inputs = request.inputs, request.raw_input_contents
    if len(inputs) != 1 or len(raw_inputs) > 1:
        counts = f"{len(inputs)} inputs and {len(raw_inputs)} raw_input_contents"
        raise HttpError(400, f"the request has {counts}, expected one input")
    source, binary = inputs[0], b""
    entry_count = len(source.shape) + len(request.parameters) + len(request.outputs)
    entry_count += len(source.contents.bytes_contents)
    if entry_count > _ENTRY_COUNT_MAX:
        raise _create_count_error()
    tensor = _describe_tensor(source)
    if raw_inputs:
        binary = raw_inputs[0]
        tensor["parameters"] = {"binary_data_size": len(binary)}
    for field, values in source.contents.ListFields():
        if len(tensor) > 3:
            raise HttpError(400, f"the input has both {field.name} and other contents")
        if field.name == "bytes_contents":
            binary = b"".join([len(file).to_bytes(4, "little") + file for file in values])
            tensor["parameters"] = {"binary_data_size": len(binary)}
        else:
            tensor["data"] = yield from _encode_numbers(values)
    return _encode_document(request, tensor, request.id or None), binary


def _describe_tensor(source: Any) -> dict[str, Any]:
    return {"name": source.name, "datatype": source.datatype, "shape": source.shape[:]}


def _encode_document(request: Any, tensor: dict[str, Any], request_id: object) -> bytes:
    parameters = {name: _get_value(value) for name, value in request.parameters.items()}
    parameters["binary_data_output"] = True
    document = {"inputs": [tensor], "id": request_id, "parameters": parameters}
    if request.outputs:
        document["outputs"] = [_convert_output(output) for output in request.outputs]
    return _encode_json(document)


def _create_count_error() -> HttpError:
    entries = "dimensions, parameters, outputs and files"
    return HttpError(413, f"the request has over {_ENTRY_COUNT_MAX} {entries}")


def _encode_numbers(values: Any) -> Steps[msgspec.Raw]:
    parts = []
    for start in range(0, len(values), _STEP_ELEMENT_COUNT):
        if start:
            yield 0.0
        parts.append(_encode_json(values[start : start + _STEP_ELEMENT_COUNT])[1:-1])
    return msgspec.Raw(b"[%b]" % b",".join(parts))


def _convert_output(output: Any) -> dict[str, Any]:
    if "classification" not in output.parameters:
        return {"name": output.name}
    parameters = {"classification": _get_value(output.parameters["classification"])}
    return {"name": output.name, "parameters": parameters}


def _get_value(parameter: Any) -> object:
    field_name = parameter.WhichOneof("value")
    return field_name and getattr(parameter, field_name)


def translate_reply(method: str, request_id: str, reply: bytes) -> bytes:
    """Return the response message for the HTTP `reply`, or raise its error as an `HttpError`."""
    head, _, body = reply.partition(b"\r\n\r\n")
    status = int(head[9:12])
    json_length = head.partition(_JSON_LENGTH_HEADER)[2].partition(b"\r\n")[0]
    json_bytes = int(json_length or len(body))
    if status == 200 and method in INFERENCE_METHODS:
        answer = _encode_answer(_decode_answer(body[:json_bytes]), body[json_bytes:])
        return encode_field(_INFER_RESPONSE_FIELD, answer) if method == STREAMING_METHOD else answer
    document = _decode_json(body[:json_bytes])
    response = MESSAGE_TYPES[f"{method}Response"]()
    if method == STREAMING_METHOD and status != 200:  # the stream continues
        response.error_message, response.infer_response.id = document["error"], request_id
    elif method == "ModelReady" and status == 404:
        response.ready = False
    elif status != 200 and "error" in document:  # a readiness route's 503 has none
        raise HttpError(status, document["error"])
    else:
        if field_name := {"ModelConfig": "config", "RepositoryIndex": "models"}.get(method):
            document = {field_name: document}
        ParseDict(document, response, ignore_unknown_fields=True)
    content: bytes = response.SerializeToString()
    return content


def _encode_answer(answer: _Answer, binary: bytes) -> bytes:
    """A message's fields may come in any order, so those that answers share are encoded once."""
    token = answer.parameters.pop("label_token", "")
    names, parameters = (answer.model_name, answer.model_version), (*answer.parameters.items(),)
    shared, sizes = _encode_shared_fields(*names, parameters, bytes(answer.outputs))
    parts, end = [shared, encode_field(_ID_FIELD, answer.id.encode())], 0
    if token:
        parts += _encode_token_start(len(token)), token.encode()
    for byte_count in sizes:
        parts.append(encode_field(_RAW_OUTPUT_FIELD, binary[end : (end := end + byte_count)]))
    return b"".join(parts)


@functools.lru_cache(maxsize=256)
def _encode_shared_fields(
    name: str, version: str, parameters: tuple[tuple[str, object], ...], outputs: bytes
) -> tuple[bytes, tuple[int, ...]]:
    """Also return the size of each output's data. `outputs` is JSON."""
    answer, sizes = MESSAGE_TYPES["ModelInferResponse"](model_name=name, model_version=version), []
    for key, value in parameters:
        setattr(answer.parameters[key], _PARAMETER_FIELDS.get(type(value), "string_param"), value)
    for output in _decode_json(outputs):
        answer.outputs.add(name=output["name"], datatype=output["datatype"], shape=output["shape"])
        sizes.append(output["parameters"]["binary_data_size"])
    return answer.SerializeToString(), tuple(sizes)


@functools.cache
def _encode_token_start(length: int) -> bytes:
    """Return what precedes a label token of `length` ASCII characters."""
    parameters = {"label_token": {"string_param": "0" * length}}
    content: bytes = MESSAGE_TYPES["ModelInferResponse"](parameters=parameters).SerializeToString()
    return content[:-length]
