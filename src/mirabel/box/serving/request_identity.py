"""Find a request's id, row count and frame, in a time that does not grow with its size."""

import re
import zlib

import msgspec

from mirabel.box.serving.http import Body
from mirabel.box.serving.inputs import JSON_STEP_BYTES

_SEARCHED_BYTES = 2048  # at each end of JSON that is not parsed
_GZIP_HEADER_BYTES = 10  # it has a time, which a retry may change
_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"')
_ID_FIELD = re.compile(rb'"id"\s*+:\s*+(%b)' % _STRING.pattern)
_SHAPE_FIELD = re.compile(rb'"shape"\s*+:\s*+\[\s*+([0-9]{1,9})')


class _Input(msgspec.Struct, gc=False):
    data: msgspec.Raw = msgspec.Raw()


class _Request(msgspec.Struct, gc=False):
    inputs: tuple[_Input]
    id: str | None = None


_decode_request = msgspec.json.Decoder(_Request).decode
_decode_string = msgspec.json.Decoder(str).decode


def identify_request(
    body: Body, json_bytes: int | None, is_compressed: bool
) -> tuple[str, memoryview]:
    """Return the id, or "" if none is found, and a part of `body` that contains the frame."""
    view = memoryview(body)
    if is_compressed:
        prefix = _decompress_prefix(view, JSON_STEP_BYTES)
        return _search_id(prefix[:json_bytes]), view[_GZIP_HEADER_BYTES:]
    text = view[:json_bytes]
    binary = view[len(text) :]
    if 0 < len(text) <= JSON_STEP_BYTES:
        try:
            request = _decode_request(text)
        except (ValueError, RecursionError):
            pass
        else:
            return request.id or "", binary or memoryview(request.inputs[0].data)
    return _search_id(text), binary or view


def is_identified_by_whole_body(body: Body, json_bytes: int | None, is_compressed: bool) -> bool:
    """Whether `identify_request` returns a part of a valid request that includes `outputs`."""
    return is_compressed or (json_bytes in (None, len(body)) and len(body) > JSON_STEP_BYTES)


def find_row_count(body: Body, json_bytes: int | None, is_compressed: bool) -> int:
    """Return the first dimension of a "shape" near either end of the JSON, or else 1."""
    view = memoryview(body)
    text = (_decompress_prefix(view, _SEARCHED_BYTES) if is_compressed else view)[:json_bytes]
    search = _SHAPE_FIELD.search
    field = search(text, 0, _SEARCHED_BYTES) or search(text[-_SEARCHED_BYTES:])
    return int(field[1]) if field else 1


def _decompress_prefix(body: memoryview, byte_count: int) -> memoryview:
    decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)
    try:
        return memoryview(decompressor.decompress(body[:byte_count], byte_count))
    except zlib.error:
        return memoryview(b"")


def _search_id(text: memoryview) -> str:
    field = _search_prefix(text[:_SEARCHED_BYTES]) or _search_suffix(text[-_SEARCHED_BYTES:])
    try:
        return _decode_string(field[1]) if field else ""
    except ValueError:
        return ""


def _search_prefix(text: memoryview) -> re.Match[bytes] | None:
    """Return the "id" field of the object that starts at the start of `text`."""
    depth = start = 0
    for field in _ID_FIELD.finditer(text):
        depth += _compute_depth_change(text[start : field.start()])
        if depth == 1:
            return field
        start = field.end()
    return None


def _search_suffix(text: memoryview) -> re.Match[bytes] | None:
    """Return the "id" field of the object that ends at the end of `text`."""
    depth, end = 0, len(text)
    for field in reversed(list(_ID_FIELD.finditer(text))):
        depth -= _compute_depth_change(text[field.end() : end])
        if depth == 1:
            return field
        end = field.start()
    return None


def _compute_depth_change(text: memoryview) -> int:
    """`text` must start and end outside JSON strings."""
    structure = _STRING.sub(b"", text)
    return structure.count(b"{") - structure.count(b"}")
