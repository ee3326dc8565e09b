"""The model file: safetensors, with a description of the tasks in the metadata key `mirabel`.

Format 1 lists each task's class count. Format 2 adds kinds, class names and the input. Format 3
adds the scaled layers of an anchored model, and format 4 detection tasks. A model is written in
the lowest format that can hold it, so that every release rebuilds the same bytes from a delta. A
format 1 file that is not a version may also state its input, in a field that older releases ignore.
"""

import base64
import functools
import math
import re
from collections.abc import Mapping
from mmap import mmap
from typing import Any, BinaryIO, Literal, NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.common.structs import Identifier, NonNegativeInt, PositiveInt
from mirabel.learning.model.backbone import CERTIFICATE, CLASS_MOMENTS, INT8_RANGES, Array, Weights
from mirabel.learning.model.scales import Anchoring
from mirabel.learning.model.spec import FourthChannel, ModelSpec, Tasks, TaskSpec

NEWEST_FORMAT = DETECTION_FORMAT = 4
HEADER_BYTES_MAX = 64 << 20
# `fit` adds this on request, so that a new fleet does not try INT8. No version has it.
FP32_METADATA = {"mirabel.precision": "fp32"}
# `fit` adds this if `--precision` led to INT8, so that `publish` may change a fleet's precision.
INT8_METADATA = {"mirabel.precision": "int8"}
# `fit` lists the classes that had no training row here, as JSON by task. No version has the key.
UNTRAINED_CLASSES_KEY = "mirabel.untrained_classes"
# In format 3, a file with this tensor holds only the parameters. The tensor is the digest of the
# base file, which has the others, and it passes unchanged from each version to the next.
BASE_DIGEST = "base.digest"

# Release 0.4.0 refuses a file with an unknown tensor, and drops other metadata when it applies a
# delta. So a file has these tensors as the first members of the JSON object in `INT8_RANGES`, where
# that release ignores them. Without ranges, the object has a version that it serves in float32.
_EMBEDDED_NAMES = {b"certificate": CERTIFICATE, b"class_moments": CLASS_MOMENTS}
_MEMBER_PATTERN = re.compile(rb'\{"(%s)":"([A-Za-z0-9+/]*={0,2})",' % b"|".join(_EMBEDDED_NAMES))
_NO_RANGES = b'{"format_version":0}'

_LENGTH_BYTES = 8
_METADATA_KEY = "mirabel"
_DTYPES = {"BOOL": np.dtype(np.bool), "C64": np.dtype("<c8"), "BF16": np.dtype("<u2")} | {
    f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}")
    for kind, sizes in (("f", (2, 4, 8)), ("i", (1, 2, 4, 8)), ("u", (1, 2, 4, 8)))
    for size in sizes
}


class InvalidModelError(InputError):
    """A model file does not match the model's format, tasks or tensors."""


class TensorType(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]

    def __str__(self) -> str:
        return f"{self.dtype} {list(self.shape)}"


class InputType(NamedTuple):
    name: Identifier
    shape: tuple[PositiveInt, ...]
    datatype: Literal["UINT8", "FP32"]


class ModelDescription(NamedTuple):
    tasks: tuple[TaskSpec, ...]
    input: InputType | None  # format 1 need not state it
    anchoring: Anchoring | None = None
    fourth_channel: FourthChannel = "alpha"


class _Format1(msgspec.Struct, tag_field="format", tag=1, omit_defaults=True):
    tasks: dict[Identifier, int]
    input: InputType | None = None


class _Format2(msgspec.Struct, tag_field="format", tag=2, omit_defaults=True, kw_only=True):
    tasks: Tasks
    input: InputType
    fourth_channel: FourthChannel = "alpha"


class _Format3(_Format2, tag=3, kw_only=True):
    anchoring: Anchoring


class _Format4(_Format2, tag=DETECTION_FORMAT, kw_only=True):
    anchoring: Anchoring | None = None

    def __post_init__(self) -> None:
        maps = {task.feature_map for task in self.tasks if task.kind == "detection"}
        if (
            None in maps
            or maps != {task.feature_map for task in self.tasks} - {None}
            or len(maps) != 1
        ):
            raise ValueError("expected the same feature_map in each detection task, and no other")


class _TensorEntry(msgspec.Struct):
    dtype: str
    shape: tuple[NonNegativeInt, ...]
    data_offsets: tuple[NonNegativeInt, NonNegativeInt]


_TENSOR_ENTRIES_TYPE = dict[str, _TensorEntry]
_HEADER_DECODER = msgspec.json.Decoder(dict[str, Any])
_DESCRIPTION_DECODER: msgspec.json.Decoder[_Format1 | _Format2] = msgspec.json.Decoder(
    _Format1 | _Format2 | _Format3 | _Format4
)


def describe_model(spec: ModelSpec, anchoring: Anchoring | None = None) -> ModelDescription:
    """Return what a file says of `spec`. A task's importance is a setting of the fleet."""
    tasks = tuple(msgspec.structs.replace(task, importance=1.0) for task in spec.tasks)
    fourth_channel = spec.get_fourth_channel()
    if (anchoring, fourth_channel) == (None, "alpha") and all(
        task.class_count > 1 and task == TaskSpec(task.name, task.class_count) for task in tasks
    ):
        return ModelDescription(tasks, None)
    return ModelDescription(tasks, get_input_type(spec), anchoring, fourth_channel)


def get_input_type(spec: ModelSpec) -> InputType:
    return InputType(spec.input_name, spec.input_shape, spec.input_datatype)


def encode_model(
    spec: ModelSpec,
    weights: Weights,
    anchoring: Anchoring | None = None,
    metadata: Mapping[str, str] | None = None,
    *,
    states_input: bool = False,
) -> bytes:
    """Without `metadata`, equal specs and weights give equal bytes."""
    return encode_tensors(
        weights, _create_metadata(spec, anchoring, states_input) | {**(metadata or {})}
    )


def _create_metadata(
    spec: ModelSpec, anchoring: Anchoring | None, states_input: bool
) -> dict[str, str]:
    tasks, input_type, _, channel = describe_model(spec, anchoring)
    description: _Format1 | _Format2 = _Format1(
        {task.name: task.class_count for task in tasks},
        get_input_type(spec) if states_input else None,
    )
    if input_type is not None and spec.feature_map:
        description = _Format4(
            tasks=tasks, input=input_type, fourth_channel=channel, anchoring=anchoring
        )
    elif input_type is not None:
        description = (
            _Format3(tasks=tasks, input=input_type, fourth_channel=channel, anchoring=anchoring)
            if anchoring
            else _Format2(tasks=tasks, input=input_type, fourth_channel=channel)
        )
    # safetensors writes metadata keys in hash order, so a version has only one.
    return {_METADATA_KEY: msgspec.json.encode(description).decode()}


def read_header(file: BinaryIO) -> bytes:
    """Return the bytes before the tensors. `decode_description` needs no others."""
    prefix = file.read(_LENGTH_BYTES)
    return prefix + file.read(min(int.from_bytes(prefix, "little"), HEADER_BYTES_MAX))


def encode_version_header(
    spec: ModelSpec, anchoring: Anchoring | None, header: bytes
) -> tuple[bytes, dict[str, int]]:
    """Return `header` with a version's metadata, and its tensors' byte counts in their order."""
    entries = _convert_entries(_decode_header(header)[0])
    text = msgspec.json.encode({"__metadata__": _create_metadata(spec, anchoring, False)} | entries)
    text += b" " * (-len(text) % _LENGTH_BYTES)
    byte_counts = {name: x.data_offsets[1] - x.data_offsets[0] for name, x in entries.items()}
    return len(text).to_bytes(_LENGTH_BYTES, "little") + text, byte_counts


def encode_tensors(weights: Weights, metadata: dict[str, str] | None = None) -> bytes:
    tensors = {name: np.asarray(tensor, order="C") for name, tensor in weights.items()}
    for key, name in reversed(_EMBEDDED_NAMES.items()):
        ranges = tensors[INT8_RANGES].tobytes() if INT8_RANGES in tensors else _NO_RANGES
        if (tensor := tensors.pop(name, None)) is not None and ranges.startswith(b"{"):
            member = b'{"%s":"%s",' % (key, base64.b64encode(tensor.tobytes()))
            tensors[INT8_RANGES] = np.frombuffer(member + ranges[1:], np.uint8)
    return safetensors.numpy.save(tensors, metadata=metadata)


def decode_metadata(buffer: Bytes | mmap) -> dict[str, str]:
    entries, _ = _decode_header(buffer)
    try:
        return msgspec.convert(entries.get("__metadata__"), dict[str, str] | None) or {}
    except msgspec.ValidationError as error:
        raise InvalidModelError(f"the metadata is not text: {error}") from None


def decode_description(buffer: Bytes | mmap) -> ModelDescription | None:
    """Return `None` for a safetensors file that another program wrote."""
    if _METADATA_KEY not in (metadata := decode_metadata(buffer)):
        return None
    return _parse_description(metadata[_METADATA_KEY])


@functools.lru_cache(1)  # versions have the same text until a publish
def _parse_description(text: str) -> ModelDescription:
    try:
        description = _DESCRIPTION_DECODER.decode(text)
        if isinstance(description, _Format2):
            if len({task.name for task in description.tasks}) < len(description.tasks):
                raise InvalidModelError("the metadata names a task twice")
            anchoring = getattr(description, "anchoring", None)
            return ModelDescription(
                description.tasks, description.input, anchoring, description.fourth_channel
            )
        tasks = [{"name": name, "class_count": count} for name, count in description.tasks.items()]
        return ModelDescription(msgspec.convert(tasks, Tasks), description.input)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidModelError(
            f"the metadata is not of model format 1 to {NEWEST_FORMAT}: {str(error)[:200]}"
        ) from None


def decode_tensors(buffer: Bytes | mmap) -> dict[str, Array]:
    """Return views of `buffer`. The safetensors library would copy, holding the GIL."""
    entries, offset = _decode_header(buffer)
    tensors, data_start = {}, offset
    for name, entry in _convert_entries(entries).items():
        if (dtype := _DTYPES.get(entry.dtype)) is None:
            raise InvalidModelError(
                f"tensor {name[:80]!r} is {entry.dtype[:20]!r}; save it as float32"
            )
        count = math.prod(entry.shape)
        end = offset + count * dtype.itemsize
        if entry.data_offsets != (offset - data_start, end - data_start) or end > len(buffer):
            raise InvalidModelError(f"the file is truncated or damaged at tensor {name[:80]!r}")
        try:
            tensors[name] = np.frombuffer(buffer, dtype, count, offset).reshape(entry.shape)
        except ValueError as error:
            raise InvalidModelError(f"tensor {name[:80]!r}: {error}") from None
        if entry.dtype == "BF16":  # the upper half of a float32; only imported files have it
            tensors[name] = np.asarray(tensors[name].astype(np.uint32) << 16).view(np.float32)
        offset = end
    if offset != len(buffer):
        raise InvalidModelError(f"the file has {len(buffer) - offset} bytes after its last tensor")
    if INT8_RANGES in tensors:
        tensors |= _split_embedded_tensors(tensors.pop(INT8_RANGES))
    return tensors


def get_base_digest(weights: Weights) -> str | None:
    return weights[BASE_DIGEST].tobytes().hex() if BASE_DIGEST in weights else None


def get_tensor_types(weights: Weights) -> dict[str, TensorType]:
    return {name: TensorType(tensor.dtype, tensor.shape) for name, tensor in weights.items()}


def find_tensor_mismatch(weights: Weights, expected: Mapping[str, TensorType]) -> str | None:
    actual = get_tensor_types(weights)
    for name, tensor_type in expected.items():
        if actual.get(name) != tensor_type:
            return f"tensor {name!r} is {actual.get(name, 'missing')}, expected {tensor_type}"
    optional_names = {INT8_RANGES, BASE_DIGEST, *_EMBEDDED_NAMES.values()}
    if unknown_names := actual.keys() - expected.keys() - optional_names:
        return f"the model has no tensor {min(unknown_names)[:80]!r}"
    return None


def _split_embedded_tensors(tensor: Array) -> dict[str, Array]:
    content, parts = tensor.tobytes(), {}
    for _ in _EMBEDDED_NAMES:
        if (match := _MEMBER_PATTERN.match(content)) and len(match[2]) % 4 == 0:
            parts[_EMBEDDED_NAMES[match[1]]] = base64.b64decode(match[2])
            content = b"{" + content[match.end() :]
    if not parts:
        return {INT8_RANGES: tensor}
    parts[INT8_RANGES] = content
    return {
        name: np.frombuffer(part, np.uint8) for name, part in parts.items() if part != _NO_RANGES
    }


def _convert_entries(entries: dict[str, Any]) -> dict[str, _TensorEntry]:
    """Return a header's tensors in the order of their data."""
    entries.pop("__metadata__", None)
    try:
        tensor_entries = msgspec.convert(entries, _TENSOR_ENTRIES_TYPE)
    except msgspec.ValidationError as error:
        raise InvalidModelError(f"not a safetensors file: {error}") from None
    return dict(sorted(tensor_entries.items(), key=lambda item: item[1].data_offsets))


def _decode_header(buffer: Bytes | mmap) -> tuple[dict[str, Any], int]:
    """Return the header's entries, and the offset at which the tensors start."""
    header_end = _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES], "little")
    if header_end <= min(len(buffer), HEADER_BYTES_MAX):
        try:
            header = _HEADER_DECODER.decode(buffer[_LENGTH_BYTES:header_end])
        except (msgspec.DecodeError, ValueError, RecursionError):
            pass
        else:
            return header, header_end
    raise InvalidModelError(f"the file ({len(buffer)} bytes) has no safetensors header")
