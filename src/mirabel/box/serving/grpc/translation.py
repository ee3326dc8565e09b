"""Translate a gRPC message to the HTTP request with its meaning, and that request's reply back.

Validation and admission stay with the HTTP handlers. Only what HTTP cannot express is refused here.
"""

import functools
from typing import Any
from urllib.parse import quote

import msgspec
from google.protobuf.json_format import ParseDict
from google.protobuf.message import DecodeError

from mirabel.box.serving.grpc.messages import MESSAGE_TYPES, scan_fields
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
_encode_json, _decode_json = msgspec.json.Encoder().encode, msgspec.json.Decoder().decode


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
    tensor = {"name": source.name, "datatype": source.datatype, "shape": source.shape[:]}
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
    parameters = {name: _get_value(value) for name, value in request.parameters.items()}
    parameters["binary_data_output"] = True
    document = {"inputs": [tensor], "id": request.id or None, "parameters": parameters}
    if request.outputs:
        document["outputs"] = [_convert_output(output) for output in request.outputs]
    return _encode_json(document), binary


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
    document = _decode_json(body[:json_bytes])
    response = MESSAGE_TYPES[f"{method}Response"]()
    if method == STREAMING_METHOD and status != 200:  # the stream continues
        response.error_message, response.infer_response.id = document["error"], request_id
    elif method == "ModelReady" and status == 404:
        response.ready = False
    elif status != 200 and "error" in document:  # a readiness route's 503 has none
        raise HttpError(status, document["error"])
    elif method in INFERENCE_METHODS:
        answer = response.infer_response if method == STREAMING_METHOD else response
        _fill_answer(answer, document, body[json_bytes:])
    else:
        if field_name := {"ModelConfig": "config", "RepositoryIndex": "models"}.get(method):
            document = {field_name: document}
        ParseDict(document, response, ignore_unknown_fields=True)
    content: bytes = response.SerializeToString()
    return content


def _fill_answer(answer: Any, document: dict[str, Any], binary: bytes) -> None:
    answer.model_name, answer.model_version = document["model_name"], document["model_version"]
    answer.id = document["id"]
    for name, value in document["parameters"].items():
        setattr(answer.parameters[name], _PARAMETER_FIELDS.get(type(value), "string_param"), value)
    end = 0
    for output in document["outputs"]:
        answer.outputs.add(name=output["name"], datatype=output["datatype"], shape=output["shape"])
        start, end = end, end + output["parameters"]["binary_data_size"]
        answer.raw_output_contents.append(binary[start:end])
