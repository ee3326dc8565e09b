"""Convert the JSON text of many UINT8 values at once, with array operations.

A JSON library branches on every digit, which for an image costs more than the reference model
does. This module handles only the text that JSON encoders write by default, and leaves any other
to the library. See journal/serving-request-path.md.
"""

import itertools
import re
from collections.abc import Collection
from typing import final

import msgspec
import numpy as np

_ARRAY_START = re.compile(rb'"data": ?\[(?=\d{1,3},)')
# Two values, so that three bytes precede each later comma. Only the second appears in `values`.
_PADDING = b"0,0"
# With fewer values, the fixed cost of the array operations exceeds what they save.
_VALUE_COUNT_MIN = 2500
_COMMA, _SPACE, _ZERO = b", 0"


@final
class PixelText(msgspec.Struct, frozen=True, gc=False):
    """The text between the brackets of a JSON array, which has not been validated."""

    text: bytes
    shape: tuple[int, ...]
    value_count: int  # the product of `shape`


def find_array(document: bytes) -> tuple[int, int] | None:
    """Return the start and end of the text in a `data` array that begins with a small integer."""
    if match := _ARRAY_START.search(document):
        end = document.find(b"]", match.end())
        if end > 0:
            return match.end(), end
    return None


def convert_texts(texts: Collection[PixelText]) -> bytes | None:
    """Return the values of all `texts` in order, or None if they need a JSON library."""
    value_counts = [*itertools.accumulate(entry.value_count for entry in texts)]
    if value_counts[-1] < _VALUE_COUNT_MIN:
        return None
    text = b",".join([_PADDING, *[entry.text for entry in texts], b""])
    characters = np.frombuffer(text, np.uint8)
    digits = characters - _ZERO
    is_digit, is_comma = digits < 10, characters == _COMMA
    digit_count, comma_count = np.count_nonzero(is_digit), np.count_nonzero(is_comma)
    space_count = 0
    if _SPACE in text:
        space_count = int(np.count_nonzero(is_comma[:-1] & (characters[1:] == _SPACE)))
    if digit_count + comma_count + space_count != len(text):
        return None

    # Element `i` of these arrays describes the value that ends at `text[i + 2]`, if there is one.
    is_end = is_digit[2:-1] & is_comma[3:]
    digits *= is_digit.view(np.uint8)
    sums = digits[:-3] * is_digit[1:-2].view(np.uint8)
    sums *= 10
    sums += digits[1:-2]
    sums *= is_end.view(np.uint8)
    tens_max = sums.max()
    sums *= 10
    sums += digits[2:-1]
    ends = is_end.nonzero()[0]
    values = sums.take(ends)

    # A leading zero, a fourth digit, or a value of 256 to 259, which wraps around, would leave a
    # digit that the values do not account for.
    value_digit_count = len(values) + np.count_nonzero(values > 9) + np.count_nonzero(values > 99)
    text_ends = [*itertools.accumulate(len(entry.text) + 1 for entry in texts)]
    is_valid = (
        len(values) == comma_count - 1 == value_counts[-1] + 1
        and value_digit_count == digit_count - 1
        and tens_max <= 25
        and ends.take(value_counts).tolist() == text_ends
    )
    return values[1:].tobytes() if is_valid else None
