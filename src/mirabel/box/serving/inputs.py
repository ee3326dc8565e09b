"""Turn the input tensors of requests into the bytes of a batch."""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from mirabel.box.serving.http import HttpError
from mirabel.box.serving.pixel_text import PixelText, convert_texts

# A request's rows, either validated or as text that `convert_group` validates.
Inputs = bytes | bytearray | PixelText

JSON_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

_UINT8 = np.dtype(np.uint8)
# Texts are converted once this many values wait. The scheduler does not plan for that work, so it
# must stay well within the safety margin even through the library, which takes up to 4 ms.
GROUP_VALUE_COUNT = 32_768
# Decoding blocks the loop. From this size on, it must fit in the slack of the admitted requests.
LARGE_JSON_BYTES = 128 << 10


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


def convert_group(texts: Sequence[PixelText]) -> Iterator[bytes | bytearray | HttpError]:
    """Yield the rows of each text, or its error."""
    values, offset = convert_texts(texts), 0
    for text in texts:
        end = offset + text.value_count
        try:
            yield values[offset:end] if values else _convert_text(text)
        except HttpError as error:
            yield HttpError(error.status, str(error))  # a traceback would form a reference cycle
        offset = end


def defer_text(text: PixelText, json_bytes: int) -> Inputs:
    """Return `text` for `convert_group`, so that a refused request costs no conversion.

    The text of a large document is converted now, when the engine has made time for it.
    """
    if json_bytes < LARGE_JSON_BYTES:
        return text
    return convert_texts([text]) or _convert_text(text)


def _convert_text(part: PixelText) -> bytes | bytearray:
    try:
        data = msgspec.json.decode(b"[%b]" % part.text)
    except JSON_ERRORS as error:
        raise HttpError(400, f"invalid input data: {str(error)[:200]}") from None
    return convert_data(data, part.shape, _UINT8)
