"""Find a refused request's rows, timeout and outputs, in a time that its size does not raise."""

import math
import re
import zlib

from mirabel.box.serving.http import Body

_SEARCHED_BYTES = 2048  # at each end of JSON that is not parsed
_INFLATED_BYTES = 32 << 10  # about 0.1 ms
_SHAPE_FIELD = re.compile(rb'"shape"\s*+:\s*+\[\s*+([0-9]{1,9})')
_TIMEOUT_FIELD = re.compile(rb'"timeout"\s*+:\s*+([1-9][0-9]{0,18})')
_OUTPUTS_FIELD = re.compile(rb'"outputs"\s*+:\s*+\[([^\][\0]*+)\]')
_NAME_FIELD = re.compile(rb'"name"\s*+:\s*+"([^"]*+)"')


def find_fields(
    body: Body, json_bytes: int | None, is_compressed: bool, finds_outputs: bool
) -> tuple[int | None, float, list[bytes]]:
    """Return the first dimension of a "shape", or None, and the "timeout" in seconds, or infinity.

    With `finds_outputs`, the third value has the names in "outputs". Only the two ends of the JSON
    are searched.
    """
    view = memoryview(body)
    text = (_decompress_prefix(view) if is_compressed else view)[:json_bytes]
    if len(text) > 2 * _SEARCHED_BYTES:
        text = memoryview(b"\0".join((text[:_SEARCHED_BYTES], text[-_SEARCHED_BYTES:])))
    shape, timeout = _SHAPE_FIELD.search(text), _TIMEOUT_FIELD.search(text)
    timeout_s = 1e-6 * int(timeout[1]) if timeout else math.inf
    outputs = _OUTPUTS_FIELD.search(text) if finds_outputs else None
    names = _NAME_FIELD.findall(outputs[1]) if outputs else []
    return int(shape[1]) if shape else None, timeout_s, names


def _decompress_prefix(body: memoryview) -> memoryview:
    decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)
    try:
        return memoryview(decompressor.decompress(body[:_INFLATED_BYTES], _INFLATED_BYTES))
    except zlib.error:
        return memoryview(b"")
