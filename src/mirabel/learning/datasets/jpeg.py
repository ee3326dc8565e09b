"""Decode a JPEG file, and reject it if its pixel data is damaged.

libjpeg reports missing or corrupt data as a warning and invents the pixels. Pillow discards those
warnings, so simplejpeg decodes instead, to the same pixels.
"""

import functools
import math
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
import simplejpeg
from PIL import Image
from PIL.JpegImagePlugin import JpegImageFile

from mirabel.common.errors import InputError
from mirabel.learning.datasets.jpeg_padding import create_probe_scan, is_zero_padding_warning
from mirabel.learning.model.backbone import Array

START_OF_SCAN, APP0, APP1, APP14 = 0xDA, 0xE0, 0xE1, 0xEE
START_OF_FRAME = {*range(0xC0, 0xD0), 0xDE} - {0xC4, 0xC8, 0xCC}
BASELINE_FRAMES = (0xC0, 0xC1)
HUFFMAN_DCT_FRAMES = (*BASELINE_FRAMES, 0xC2)
SEGMENT_HEADER_BYTES = 4
MOTION_JPEG_SEGMENT = b"\xff\xe0\0\6AVI1"

_DCT_FRAMES = (*HUFFMAN_DCT_FRAMES, 0xC9, 0xCA)  # libjpeg can reduce no others
# A JPEG may be decoded this much smaller than the input, so 16:9 frames reach 160x90 for 96 px.
_REDUCED_FRACTION_MIN = 0.9
_PADDING_BYTES_MAX = 1 << 16  # between the segments, in all
_SEGMENT = re.compile(rb"\xff([\xc0-\xcf\xda-\xfe])(..)", re.DOTALL)
_JFIF_SEGMENT = b"\xff\xe0\0\x10JFIF\0\1\1\0\0\1\0\1\0\0"
_BASELINE_SCAN_PARAMETERS = b"\0\x3f\0"


class _NormalizedFile(NamedTuple):
    header: bytes  # up to the data of the first scan
    scans: bytes
    frame_marker: int
    is_motion_jpeg: bool


def is_motion_jpeg_segment(marker: int, segment: memoryview) -> bool:
    return marker == APP0 and bytes(segment[SEGMENT_HEADER_BYTES:][:4]) == b"AVI1"


def generate_segments(
    content: memoryview, padding_bytes_max: int = _PADDING_BYTES_MAX
) -> Iterator[tuple[int, int, int]]:
    """Yield the marker, start and end of each segment, up to the header of the first scan."""
    marker, end = 0, 2
    while marker != START_OF_SCAN:
        if not (segment := _SEGMENT.search(content, end, end + padding_bytes_max)):
            raise InputError("the JPEG's header is truncated or damaged")
        padding_bytes_max -= segment.start() - end
        marker, end = segment[1][0], segment.start(2) + max(int.from_bytes(segment[2]), 2)
        yield marker, segment.start(), end


def compute_reduced_size(width: int, height: int, input_shape: tuple[int, ...]) -> tuple[int, int]:
    """Return the size at the smallest scale of 1/8, 1/4, 1/2 and 1 that `input_shape` allows."""
    ratio = min(width, height) // math.ceil(_REDUCED_FRACTION_MIN * max(input_shape[:2]))
    divisor = next((divisor for divisor in (8, 4, 2) if divisor <= ratio), 1)
    return math.ceil(width / divisor), math.ceil(height / divisor)


def decode_jpeg(header: JpegImageFile, input_shape: tuple[int, ...], mode: str) -> Image.Image:
    """Return the image that Pillow has opened as `header`, reduced for `input_shape` and `mode`."""
    assert header.fp is not None
    header.fp.seek(0)
    file = _normalize_header(memoryview(header.fp.read()))
    size = header.size
    if file.frame_marker in _DCT_FRAMES:
        size = compute_reduced_size(*size, input_shape)
    if (header.mode, mode) != ("RGB", "L") or file.frame_marker not in _DCT_FRAMES:
        mode = header.mode
    image = _decode_file(file, size, mode)
    image.info = header.info
    return image


def decode_colour_scans(header: bytes, scans: bytes, reduced_size: tuple[int, int]) -> Image.Image:
    """As `decode_jpeg`, for a short `header` that states three channels of 8 bits and the DCT."""
    return _decode_file(_normalize_known_header(header)._replace(scans=scans), reduced_size, "RGB")


@functools.lru_cache(maxsize=64)
def _normalize_known_header(header: bytes) -> _NormalizedFile:
    return _normalize_header(memoryview(header))


def _decode_file(file: _NormalizedFile, size: tuple[int, int], mode: str) -> Image.Image:
    colorspace = "GRAY" if mode == "L" else mode
    decode_content = functools.partial(
        simplejpeg.decode_jpeg, colorspace=colorspace, min_width=size[0], min_height=size[1]
    )
    try:
        pixels = _decode_pixels(file, decode_content)
    except ValueError as error:
        raise InputError(f"the JPEG is truncated, damaged or unsupported: {error}") from None
    raw_mode = "CMYK;I" if mode == "CMYK" else mode  # Adobe's files hold inverted values
    image = Image.new(mode, (pixels.shape[1], pixels.shape[0]), None)  # a fill releases the GIL
    image.frombytes(pixels.data, "raw", raw_mode)
    return image


def _decode_pixels(file: _NormalizedFile, decode_content: Callable[..., Array]) -> Array:
    """Raise libjpeg's first warning as `ValueError`, unless padding has caused it."""
    content = file.header + file.scans
    try:
        return decode_content(content)
    except ValueError as error:
        if file.frame_marker not in BASELINE_FRAMES:
            raise
        if is_zero_padding_warning(str(error), file.scans):
            return decode_content(content, strict=False)
        if file.is_motion_jpeg and (probe_scan := create_probe_scan(str(error), file.scans)):
            pixels = decode_content(content, strict=False)
            if np.array_equal(pixels, decode_content(file.header + probe_scan, strict=False)):
                return pixels
        raise


def _normalize_header(content: memoryview) -> _NormalizedFile:
    """Return the file without the harmless flaws of its header that libjpeg warns of."""
    parts: list[bytes | memoryview] = [content[:2]]
    frame_marker, is_motion_jpeg = 0, False
    for marker, start, end in generate_segments(content, len(content)):
        segment = content[start:end]
        is_motion_jpeg |= is_motion_jpeg_segment(marker, segment)
        if marker in START_OF_FRAME:
            frame_marker = marker
        if marker == START_OF_SCAN and frame_marker in BASELINE_FRAMES:
            parts += segment[: -len(_BASELINE_SCAN_PARAMETERS)], _BASELINE_SCAN_PARAMETERS
        elif marker < APP0 or marker == APP14:
            parts.append(segment)
        elif marker == APP0 and bytes(segment).startswith(b"JFIF\0", SEGMENT_HEADER_BYTES):
            parts.append(_JFIF_SEGMENT)
    return _NormalizedFile(b"".join(parts), bytes(content[end:]), frame_marker, is_motion_jpeg)
