"""Decode the JPEG and PNG files of a request, at a cost that is predicted and limited.

A request is admitted on its headers, and decoded with its batch. Both steps raise `InputError`.
"""

import contextlib
import math
import struct
import sys
import time
from collections.abc import Iterator

import numpy as np

# Pillow would import these during the first request.
from PIL import Image, JpegImagePlugin, MpoImagePlugin, PngImagePlugin  # noqa: F401

from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import decode_image, open_image

PIXEL_COUNT_MAX = 1 << 25  # 8K UHD fits

# Pillow's Python code reads only the header of a JPEG, so a short one needs no limit on its work.
_SHORT_HEADER_BYTES = 2048
_HEADER_CPU_MAX_S = 0.02
# Python calls and returns. A camera's file with EXIF data takes about 1,500 in each phase.
_EVENT_COUNT_MAX = 10_000
_BYTES_PER_EVENT = 64  # a PNG's data can be split into chunks of a few kilobytes
_START_OF_SCAN = 0xDA  # after 0xFF
_PNG_SIGNATURE_BYTES, _PNG_CHECKSUM_BYTES = 8, 4
_PNG_CHUNK_HEADER = struct.Struct(">I4s")
_COMPRESSED_CHUNK_TYPES = (b"zTXt", b"iTXt", b"iCCP")
_DEFLATE_RATIO_MAX = 1032
_EVENTS_PER_CHUNK_MIN = 8

Image.preinit()


class _LimitExceeded(BaseException):
    """Pillow's parsers catch `Exception`."""


class EncodedImages:
    """The files of one request."""

    def __init__(self, input_shape: tuple[int, ...], cpu_max_s: float) -> None:
        self.decode_s = 0.0  # the predicted duration of `decode_rows` on the reference CPU
        self._input_shape = input_shape
        self._cpu_max_s = cpu_max_s
        self._files: list[tuple[bytes, bool]] = []  # each with whether its header is short

    def add_file(self, content: bytes) -> None:
        """Parse the header only."""
        try:
            image = open_image(content[:_SHORT_HEADER_BYTES], PIXEL_COUNT_MAX, ("JPEG",))
            has_short_header = True
        except InputError:
            cpu_before_s = time.thread_time()
            with _limit_work(0, _HEADER_CPU_MAX_S):
                image, has_short_header = open_image(content, PIXEL_COUNT_MAX), False
            self.decode_s += time.thread_time() - cpu_before_s  # the decoder parses it again
        self._files.append((content, has_short_header))
        self.decode_s += _predict_duration(image, content, self._input_shape)

    def decode_rows(self) -> bytes:
        rows, cpu_end_s = [], time.thread_time() + self._cpu_max_s
        for content, has_short_header in self._files:
            limit = _limit_work(len(content), cpu_end_s - time.thread_time())
            with contextlib.nullcontext() if has_short_header else limit:
                rows.append(decode_image(content, self._input_shape).tobytes())
        return b"".join(rows)


def _predict_duration(image: Image.Image, content: bytes, input_shape: tuple[int, ...]) -> float:
    """The coefficients are upper fits; journal/encoded-images.md has the measurements."""
    pixel_count = image.width * image.height
    resize_ns = 300_000 + 25 * math.prod(input_shape[:2]) + 120 * image.height
    if image.format == "PNG":
        data_ns = 29 * pixel_count + 2 * len(content)
        return 1e-9 * (resize_ns + data_ns) + _predict_chunk_duration(content)
    byte_ns = 40 if image.info.get("progressive") else 10
    # Each scan visits every block. `bytes.count` would take a tenth of the decoding time.
    data = np.frombuffer(content, np.uint8)
    scan_count = int(np.count_nonzero((data[:-1] == 0xFF) & (data[1:] == _START_OF_SCAN)))
    return 1e-9 * (resize_ns + byte_ns * len(content) + 0.5 * pixel_count * (1 + scan_count))


def _predict_chunk_duration(content: bytes) -> float:
    """Return the time for a PNG's chunks from its first data on, which its header does not show."""
    offset, duration_ns = _PNG_SIGNATURE_BYTES, 0
    for _ in range(_compute_event_limit(len(content)) // _EVENTS_PER_CHUNK_MIN):
        if offset + _PNG_CHUNK_HEADER.size > len(content):
            break
        byte_count, chunk_type = _PNG_CHUNK_HEADER.unpack_from(content, offset)
        offset += _PNG_CHUNK_HEADER.size + byte_count + _PNG_CHECKSUM_BYTES
        if duration_ns or chunk_type == b"IDAT":
            duration_ns += 6000
            if chunk_type in _COMPRESSED_CHUNK_TYPES:
                expanded_bytes = min(_DEFLATE_RATIO_MAX * byte_count, PngImagePlugin.MAX_TEXT_CHUNK)
                duration_ns += 2 * expanded_bytes
    return 1e-9 * duration_ns


def _compute_event_limit(byte_count: int) -> int:
    return _EVENT_COUNT_MAX + byte_count // _BYTES_PER_EVENT


@contextlib.contextmanager
def _limit_work(byte_count: int, cpu_max_s: float) -> Iterator[None]:
    """Interrupt Pillow in this thread after `cpu_max_s`, or after too many Python calls.

    Pillow parses markers, chunks and EXIF tags in Python, holding the GIL, and a small file can
    hold hundreds of thousands of them. A profile hook bounds every such loop at once.
    """
    event_count = _compute_event_limit(byte_count)
    cpu_end_s = time.thread_time() + cpu_max_s

    def count_event(frame: object, event: str, argument: object) -> None:
        nonlocal event_count
        event_count -= 1
        if event_count < 0 or (not event_count % 8 and time.thread_time() > cpu_end_s):
            raise _LimitExceeded

    sys.setprofile(count_event)
    try:
        yield
    except _LimitExceeded:
        cause = "has too many segments or tags" if event_count < 0 else "takes too long to decode"
        raise InputError(f"the image {cause}") from None
    except InputError:
        raise
    except Exception as error:  # Pillow documents only some of what a damaged file raises
        raise InputError(f"the image cannot be decoded: {error!r}") from None
    finally:
        sys.setprofile(None)
