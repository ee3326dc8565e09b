"""Turn the input tensors of requests into the bytes of a batch, in bounded steps."""

import functools
import math
import re
import time
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
import numpy as np

from mirabel.box.serving.http import Body, HttpError
from mirabel.box.serving.jobs import Steps

T = TypeVar("T")

# JSON is turned into objects at most this much at a time. Longer text is only scanned for its
# structure, as `msgspec.Raw`, which allocates nothing.
JSON_STEP_BYTES = 32 << 10

_TEXT_BYTES_PER_ELEMENT_MAX = 128  # enough for nested arrays with one indented number per line
_REFERENCE_SCAN_S_PER_BYTE = 7e-9
_NESTED_START = re.compile(rb"\[\s*\[")
_NOT_STRUCTURE = bytes(set(range(256)) - set(b"[],"))
# Products of smaller values and weights are subnormal, which is many times slower on some CPUs.
_MAGNITUDE_MIN = 1e-30
_UINT8 = np.dtype(np.uint8)
_decode_integers = msgspec.json.Decoder(list[int]).decode
_BASE64_DECODER = msgspec.json.Decoder(list[bytes | tuple[bytes]])  # flat, or nested as [n, 1]
_decode_floats = msgspec.json.Decoder(list[float]).decode


def decode_json(
    decoder: "msgspec.json.Decoder[T]", text: Body | memoryview | msgspec.Raw, subject: str
) -> T:
    try:
        return decoder.decode(text)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HttpError(400, f"invalid {subject}: {str(error)[:200]}") from None


def predict_scan_duration(byte_count: int) -> float:
    return byte_count * _measure_scan_duration_per_byte() if byte_count > JSON_STEP_BYTES else 0.0


def get_cpu_slowdown() -> float:
    """Return how much longer this CPU takes than the one that the cost constants are from."""
    return _measure_scan_duration_per_byte() / _REFERENCE_SCAN_S_PER_BYTE


def measure_present_slowdown() -> float:
    """As `get_cpu_slowdown`, with the present clock rate and interruptions. It takes about 1 ms."""
    return sorted(_time_scan() for _ in range(3))[1] / _REFERENCE_SCAN_S_PER_BYTE


@functools.cache
def _measure_scan_duration_per_byte() -> float:
    return min(_time_scan() for _ in range(3))


def _time_scan() -> float:
    """Return the CPU time for each byte, with a margin."""
    text = b"[%b0]" % (b"[[[[[[0]]]]]]," * 4096)  # nesting is the slowest to scan
    start_s = time.thread_time()
    msgspec.json.decode(text, type=msgspec.Raw)
    return 1.5 * (time.thread_time() - start_s) / len(text)


def check_inputs(inputs: Body, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Body:
    if len(inputs) != math.prod(shape) * dtype.itemsize:
        raise _create_count_error(f"{len(inputs) / dtype.itemsize:.10g} elements", shape)
    return check_finite(inputs, dtype)


def check_finite(inputs: Body, dtype: np.dtype[Any]) -> Body:
    """Return `inputs`, with zeros for the magnitudes below `_MAGNITUDE_MIN`."""
    if dtype is _UINT8:
        return inputs
    values = np.frombuffer(inputs, dtype)
    magnitudes = np.abs(values)
    if not math.isfinite(magnitudes.max()):
        raise HttpError(400, "the input holds a value that is not a finite FP32")
    is_tiny = (magnitudes < _MAGNITUDE_MIN) & (magnitudes > 0)
    return np.where(is_tiny, 0, values).tobytes() if is_tiny.any() else inputs


def convert_data(data: msgspec.Raw, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Steps[Body]:
    """Return a JSON array of numbers, flat or nested by leading dimensions, as bytes of `dtype`."""
    text, element_count = memoryview(data), math.prod(shape)
    if text[0] != ord("["):
        raise HttpError(400, "input data must be an array")
    if len(text) > _TEXT_BYTES_PER_ELEMENT_MAX * element_count + JSON_STEP_BYTES:
        raise _create_count_error(f"{len(text)} bytes of text", shape)
    is_nested = _NESTED_START.match(text[:JSON_STEP_BYTES])
    inputs, structure = bytearray(), bytearray()
    for index, part in enumerate(_split_elements(text[1:-1])):
        if index:
            yield 0.0
        if is_nested:
            structure += part.translate(None, _NOT_STRUCTURE) + b","
            part = part.translate(None, b"[]")
        inputs += _convert_numbers(b"[%b]" % part, dtype)
        if len(inputs) > element_count * dtype.itemsize:
            raise _create_count_error(f"more than {element_count} elements", shape)
    rows = check_inputs(inputs, shape, dtype)
    if is_nested and b"[" + structure[:-1] + b"]" not in _list_structures(shape):
        raise HttpError(400, f"input data is nested unevenly, or not as shape {list(shape)}")
    return rows


def split_files(data: msgspec.Raw | None, binary: Body, file_count: int) -> Steps[list[bytes]]:
    """Return the elements of a BYTES tensor: base64 strings in `data`, or else in `binary`."""
    files, offset = [], 0
    if data is not None:
        yield predict_scan_duration(len(data))
        if bytes(data).count(b",") == file_count - 1:
            elements = decode_json(_BASE64_DECODER, data, "base64 input")
            files = [item[0] if isinstance(item, tuple) else item for item in elements]
    while offset < len(binary) and len(files) < file_count:
        start = offset + 4
        offset = start + int.from_bytes(binary[offset:start], "little")
        files.append(bytes(memoryview(binary)[start:offset]))
    if len(files) != file_count or offset != len(binary):
        raise HttpError(
            400, f"the input does not hold the {file_count} BYTES elements of its shape"
        )
    return files


def _split_elements(text: memoryview) -> Iterator[bytes]:
    """Split `text` at commas into parts of at most `JSON_STEP_BYTES`."""
    while len(text) > JSON_STEP_BYTES:
        part, comma, _ = bytes(text[:JSON_STEP_BYTES]).rpartition(b",")
        if not comma or not part.strip(b"[] \t\r\n"):
            raise HttpError(400, "input data must hold only numbers")
        yield part
        text = text[len(part) + 1 :]
    yield bytes(text)


def _convert_numbers(text: bytes, dtype: np.dtype[Any]) -> Body:
    if dtype.kind == "u":
        try:
            return bytearray(_decode_integers(text))
        except ValueError:
            pass  # not integers, or out of range
    try:
        values = np.array(_decode_floats(text))
    except ValueError:
        raise HttpError(400, "input data must hold only numbers, evenly nested") from None
    with np.errstate(all="ignore"):
        converted = values.astype(dtype)
    if dtype.kind == "u" and not np.array_equal(converted, values):
        raise HttpError(400, "UINT8 input data must hold integers from 0 to 255")
    return converted.tobytes()


def _list_structures(shape: tuple[int, ...]) -> Iterator[bytes]:
    """Yield the brackets and commas of each nesting of `shape` by its leading dimensions."""
    for depth in range(len(shape) - 1, 0, -1):
        structure = b"[%b]" % (b"," * (math.prod(shape[depth:]) - 1))
        for size in reversed(shape[:depth]):
            structure = b"[%b]" % b",".join([structure] * size)
        yield structure


def _create_count_error(content: str, shape: tuple[int, ...]) -> HttpError:
    return HttpError(400, f"the input holds {content}, which does not match shape {list(shape)}")
