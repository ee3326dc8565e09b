"""Find a refused request's row count, in a time that does not grow with its size."""

import re
import zlib

from mirabel.box.serving.http import Body

_SEARCHED_BYTES = 2048  # at each end of JSON that is not parsed
_INFLATED_BYTES = 32 << 10  # about 0.1 ms
_SHAPE_FIELD = re.compile(rb'"shape"\s*+:\s*+\[\s*+([0-9]{1,9})')


def find_row_count(body: Body, json_bytes: int | None, is_compressed: bool) -> int | None:
    """Return the first dimension of a "shape" near either end of the JSON, if it has one there."""
    view = memoryview(body)
    text = (_decompress_prefix(view) if is_compressed else view)[:json_bytes]
    search = _SHAPE_FIELD.search
    field = search(text, 0, _SEARCHED_BYTES) or search(text[-_SEARCHED_BYTES:])
    return int(field[1]) if field else None


def _decompress_prefix(body: memoryview) -> memoryview:
    decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)
    try:
        return memoryview(decompressor.decompress(body[:_INFLATED_BYTES], _INFLATED_BYTES))
    except zlib.error:
        return memoryview(b"")
