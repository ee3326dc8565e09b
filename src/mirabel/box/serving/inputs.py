"""Turn the input tensors of requests into the bytes of a batch."""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from mirabel.box.serving.http import HttpError
from mirabel.box.serving.pixel_text import PixelText, convert_texts

# A request's rows, either validated or as text that `join_inputs` validates.
Inputs = bytes | bytearray | PixelText

JSON_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

_UINT8 = np.dtype(np.uint8)
# The temporary arrays of a larger group leave the cache, and cause page faults in every batch.
_GROUP_VALUE_COUNT = 32_768


def convert_data(
    data: list[Any], shape: tuple[int, ...], dtype: np.dtype[Any]
) -> bytes | bytearray:
    """Return a decoded JSON array as bytes of `dtype`, or raise `HttpError`."""
    if dtype == _UINT8:
        try:
            return check_inputs(bytearray(data), shape, dtype)
        except (TypeError, ValueError):
            pass  # nested, not integers, or out of range
    try:
        values = np.array(data)
    except ValueError:
        raise HttpError(400, "input data is nested unevenly or too deeply") from None
    if values.dtype.kind not in "biuf":
        raise HttpError(400, "input data must hold only numbers")
    if values.ndim > 1 and values.shape[0] != shape[0]:
        raise HttpError(400, f"input data is nested as {values.shape}, but shape is {shape}")
    with np.errstate(all="ignore"):
        converted = values.astype(dtype)
    if dtype == _UINT8 and not np.array_equal(converted, values):
        raise HttpError(400, "UINT8 input data must hold integers from 0 to 255")
    return check_inputs(converted.tobytes(), shape, dtype)


def check_inputs(
    inputs: bytes | bytearray, shape: tuple[int, ...], dtype: np.dtype[Any]
) -> bytes | bytearray:
    if len(inputs) != math.prod(shape) * dtype.itemsize:
        raise HttpError(
            400,
            f"the input holds {len(inputs) / dtype.itemsize:.10g} elements, "
            f"which does not match shape {list(shape)}",
        )
    if dtype.kind == "f" and not np.isfinite(np.frombuffer(inputs, dtype)).all():
        raise HttpError(400, "the input holds a value that is not a finite FP32")
    return inputs


def join_inputs(parts: Sequence[Inputs]) -> tuple[bytes, dict[int, bytes]]:
    """Return the rows of all `parts`, and error replies by index. An invalid part gives zeros."""
    try:
        return b"".join(parts), {}  # type: ignore[arg-type]
    except TypeError:
        pass  # some parts are text
    rows = [b"" if isinstance(part, PixelText) else part for part in parts]
    error_replies = {}
    for texts in _group_texts(parts):
        values, offset = convert_texts(texts.values()), 0
        for index, text in texts.items():
            end = offset + text.value_count
            try:
                rows[index] = values[offset:end] if values else _convert_text(text)
            except HttpError as error:
                rows[index], error_replies[index] = bytes(text.value_count), error.encode_reply()
            offset = end
    return b"".join(rows), error_replies


def _group_texts(parts: Sequence[Inputs]) -> Iterator[dict[int, PixelText]]:
    """Yield the texts by their index in `parts`, in groups that are converted together."""
    texts, value_count = {}, 0
    for index, part in enumerate(parts):
        if isinstance(part, PixelText):
            texts[index] = part
            value_count += part.value_count
            if value_count >= _GROUP_VALUE_COUNT:
                yield texts
                texts, value_count = {}, 0
    if texts:
        yield texts


def _convert_text(part: PixelText) -> bytes | bytearray:
    try:
        data = msgspec.json.decode(b"[%b]" % part.text)
    except JSON_ERRORS as error:
        raise HttpError(400, f"invalid input data: {str(error)[:200]}") from None
    return convert_data(data, part.shape, _UINT8)
