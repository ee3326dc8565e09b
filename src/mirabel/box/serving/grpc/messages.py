"""The fields of the protocol's protobuf messages that a box reads or writes.

They have a descriptor pool of their own, since tritonclient and kserve each register the same names
in the default pool. Unlike protoc's output, this table is not tied to one release of protobuf.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError

# Serializers write fields in the order of their numbers, so this much has a request's name and id.
NAME_PREFIX_BYTES = 4096
_SEARCHED_FIELD_COUNT_MAX, _SPLIT_FIELD_COUNT_MAX = 64, 24
_ID_TAG, _RAW_INPUT_TAG = 0x1A, 0x3A  # of fields 3 and 7

_Field = descriptor_pb2.FieldDescriptorProto
_VARINT, _LENGTH_DELIMITED, _FIXED_BYTES = 0, 2, {1: 8, 5: 4}  # wire types
_INTEGER_TYPES = (_Field.TYPE_INT32, _Field.TYPE_INT64, _Field.TYPE_UINT32)
_NAME_AND_VERSION = "string name 1, string version 2"
_TENSOR = "string name 1, string datatype 2, repeated int64 shape 3"
_INFERENCE = "string model_name 1, string model_version 2, string id 3, map Parameter parameters 4"
_CONFIG_TENSOR = "string name 1, DataType data_type 2"
_DATA_TYPES = "INVALID BOOL UINT8 UINT16 UINT32 UINT64 INT8 INT16 INT32 INT64 FP16 FP32 FP64 STRING"
# Each field is "[repeated|map] TYPE NAME NUMBER". The keys of a map are strings.
_MESSAGES = {
    "ServerLiveRequest": "",
    "ServerLiveResponse": "bool live 1",
    "ServerReadyRequest": "",
    "ServerReadyResponse": "bool ready 1",
    "ServerMetadataRequest": "",
    "ServerMetadataResponse": f"{_NAME_AND_VERSION}, repeated string extensions 3",
    "ModelReadyRequest": _NAME_AND_VERSION,
    "ModelReadyResponse": "bool ready 1",
    "ModelMetadataRequest": _NAME_AND_VERSION,
    "ModelMetadataResponse": "string name 1, repeated string versions 2, string platform 3, "
    "repeated Tensor inputs 4, repeated Tensor outputs 5",
    "ModelConfigRequest": _NAME_AND_VERSION,
    "ModelConfigResponse": "Config config 1",
    "Config": "string name 1, string platform 2, int32 max_batch_size 4, repeated ConfigInput "
    "input 5, repeated ConfigOutput output 6, map ConfigParameter parameters 14",
    "ConfigInput": f"{_CONFIG_TENSOR}, repeated int64 dims 4, bool optional 8",
    "ConfigOutput": f"{_CONFIG_TENSOR}, repeated int64 dims 3",
    "ConfigParameter": "string string_value 1",
    "ModelStatisticsRequest": _NAME_AND_VERSION,
    "ModelStatisticsResponse": "repeated Statistics model_stats 1",
    "Statistics": f"{_NAME_AND_VERSION}, uint64 inference_count 4, uint64 execution_count 5, "
    "Durations inference_stats 6",
    "Durations": "Duration success 1, Duration fail 2",
    "Duration": "uint64 count 1, uint64 ns 2",
    "RepositoryIndexRequest": "bool ready 2",
    "RepositoryIndexResponse": "repeated IndexEntry models 1",
    "IndexEntry": f"{_NAME_AND_VERSION}, string state 3, string reason 4",
    "ModelInferRequest": f"{_INFERENCE}, repeated Tensor inputs 5, "
    "repeated RequestedOutput outputs 6, repeated bytes raw_input_contents 7",
    "ModelInferResponse": f"{_INFERENCE}, repeated Tensor outputs 5, "
    "repeated bytes raw_output_contents 6",
    "ModelStreamInferResponse": "string error_message 1, ModelInferResponse infer_response 2",
    "Tensor": f"{_TENSOR}, Contents contents 5",
    "RequestedOutput": "string name 1, map Parameter parameters 2",
    "Contents": "repeated int32 int_contents 2, repeated int64 int64_contents 3, repeated uint32 "
    "uint_contents 4, repeated float fp32_contents 6, repeated bytes bytes_contents 8",
    "Parameter": "bool bool_param 1, int64 int64_param 2, string string_param 3, "
    "double double_param 4, uint64 uint64_param 5",
}


def _add_fields(message: descriptor_pb2.DescriptorProto, declarations: str) -> None:
    for declaration in filter(None, declarations.split(", ")):
        *modifier, type_name, name, number = declaration.split()
        label = _Field.LABEL_REPEATED if modifier else _Field.LABEL_OPTIONAL
        field = message.field.add(name=name, number=int(number), label=label)
        if modifier == ["map"]:
            entry = message.nested_type.add(name=f"{name.title()}Entry")
            entry.options.map_entry = True
            _add_fields(entry, f"string key 1, {type_name} value 2")
            field.type_name = entry.name
        elif type_name.islower():
            field.type = _Field.Type.Value(f"TYPE_{type_name.upper()}")
        else:
            field.type_name = type_name
        if message.name == "Parameter":
            field.oneof_index = 0


def _create_message_types() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="inference.proto", syntax="proto3")
    data_types = file.enum_type.add(name="DataType")
    for number, name in enumerate(_DATA_TYPES.split()):
        data_types.value.add(name=f"TYPE_{name}", number=number)
    for name, declarations in _MESSAGES.items():
        message = file.message_type.add(name=name)
        if name == "Parameter":
            message.oneof_decl.add(name="value")
        _add_fields(message, declarations)
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


def scan_fields(descriptor: Any, content: memoryview) -> Iterator[tuple[int, int]]:
    """Yield the bytes of packed integers, and of text, in each field, nested ones too.

    Raise `DecodeError` if `content` is invalid.
    """
    end = 0
    while end < len(content):
        tag, end = _read_varint(content, end)
        (number, wire_type), packed_bytes, text_bytes = divmod(tag, 8), 0, 0
        if wire_type == _VARINT:
            _, end = _read_varint(content, end)
        elif wire_type == _LENGTH_DELIMITED:
            byte_count, start = _read_varint(content, end)
            end = start + byte_count
            field = descriptor.fields_by_number.get(number) if number < 1 << 29 else None
            if field and field.message_type:
                yield from scan_fields(field.message_type, content[start:end])
            elif field and field.type in _INTEGER_TYPES:
                packed_bytes = len(content[start:end])
            elif field and field.type == _Field.TYPE_STRING:
                text_bytes = len(content[start:end])
        elif wire_type in _FIXED_BYTES:
            end += _FIXED_BYTES[wire_type]
        else:
            raise DecodeError(f"unknown wire type {wire_type}")
        yield packed_bytes, text_bytes


def find_request_names(content: memoryview) -> tuple[str, str]:
    """Return `model_name` and `id` from the start of a `ModelInferRequest`, or empty strings."""
    values, end = {}, 0
    with contextlib.suppress(DecodeError):
        for _ in range(_SEARCHED_FIELD_COUNT_MAX):
            tag, end = _read_varint(content, end)
            byte_count, start = _read_varint(content, end)
            if tag % 8 != _LENGTH_DELIMITED or (end := start + byte_count) > len(content):
                break
            values[tag // 8] = content[start:end][:NAME_PREFIX_BYTES]
    name, request_id = (str(values.get(number, b""), "utf-8", "replace") for number in (1, 3))
    return name, request_id


def split_request(content: bytes | bytearray) -> tuple[bytes, str, int] | None:
    """Return a `ModelInferRequest`'s other fields, its id, and the offset of its raw input.

    Return None unless it has few and short fields, and ends with that input.
    """
    end = id_start = id_end = 0
    try:
        for _ in range(_SPLIT_FIELD_COUNT_MAX):
            tag, byte_count = content[end], content[end + 1]
            if tag == _RAW_INPUT_TAG:
                byte_count, start = _read_varint(content, end + 1)
                if start + byte_count != len(content):
                    return None
                request_id = content[id_start + 2 : id_end].decode()
                return bytes(content[:id_start] + content[id_end:end]), request_id, start
            if tag & 0x87 != _LENGTH_DELIMITED or byte_count > 0x7F or (tag == _ID_TAG and id_end):
                return None
            if tag == _ID_TAG:
                id_start, id_end = end, end + 2 + byte_count
            end += 2 + byte_count
    except (IndexError, UnicodeDecodeError, DecodeError):
        pass
    return None


def encode_field(number: int, content: bytes) -> bytes:
    """Encode a string, bytes or a message, whose field's `number` is under 16."""
    head, byte_count = [number << 3 | _LENGTH_DELIMITED], len(content)
    while byte_count > 0x7F:
        head.append(byte_count & 0x7F | 0x80)
        byte_count >>= 7
    return bytes((*head, byte_count)) + content


def _read_varint(content: bytes | bytearray | memoryview, start: int) -> tuple[int, int]:
    """Return its value and its end."""
    value = 0
    for index, byte in enumerate(content[start : start + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, start + index + 1
    raise DecodeError("invalid varint")


MESSAGE_TYPES = _create_message_types()
