"""Decode the JPEG and PNG files of a request, at a cost that is predicted and limited.

Call these functions off the event loop. They raise `InputError`.
"""

import contextlib
import math
import sys
import time
from collections.abc import Iterator, Sequence

# Pillow would import these during the first request.
from PIL import Image, JpegImagePlugin, MpoImagePlugin, PngImagePlugin  # noqa: F401

from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import decode_image, open_image

PIXEL_COUNT_MAX = 1 << 25  # 8K UHD fits

_HEADER_CPU_MAX_S = 0.05
# Python calls and returns. A camera's file with EXIF data takes about 1,500 in each phase.
_EVENT_COUNT_MAX = 8000
_EVENT_COUNT_PER_IMAGE = 2000
_BYTES_PER_EVENT = 64  # a PNG's data can be split into chunks of a few kilobytes
_START_OF_SCAN = b"\xff\xda"

Image.preinit()


class _LimitExceeded(BaseException):
    """Pillow's parsers catch `Exception`."""


def open_images(
    contents: Sequence[bytes], input_shape: tuple[int, ...]
) -> tuple[list[Image.Image], float]:
    """Parse the headers, and predict the duration of `decode_images` on the reference CPU."""
    images, duration_s = [], 0.0
    with _limit_work(len(contents), 0, _HEADER_CPU_MAX_S):
        for content in contents:
            images.append(open_image(content, PIXEL_COUNT_MAX))
            duration_s += _predict_duration(images[-1], content, input_shape)
    return images, duration_s


def decode_images(
    images: list[Image.Image],
    contents: Sequence[bytes],
    input_shape: tuple[int, ...],
    cpu_max_s: float,
) -> bytes:
    """Return the rows. `images` is emptied on the way, so one full-size image exists at a time."""
    with _limit_work(len(contents), sum(map(len, contents)), cpu_max_s):
        return b"".join([decode_image(images.pop(0), input_shape).tobytes() for _ in contents])


def _predict_duration(image: Image.Image, content: bytes, input_shape: tuple[int, ...]) -> float:
    """The coefficients are upper fits; journal/encoded-images.md has the measurements."""
    pixel_count = image.width * image.height
    resize_ns = 200_000 + min(5 * pixel_count, 1_200_000) + 25 * math.prod(input_shape[:2])
    if image.format == "PNG":
        return 1e-9 * (resize_ns + 24 * pixel_count + 2 * len(content))
    byte_ns = 40 if image.info.get("progressive") else 10
    scan_count = content.count(_START_OF_SCAN)  # each scan visits every block
    return 1e-9 * (resize_ns + byte_ns * len(content) + 0.4 * pixel_count * (1 + scan_count))


@contextlib.contextmanager
def _limit_work(image_count: int, byte_count: int, cpu_max_s: float) -> Iterator[None]:
    """Interrupt Pillow in this thread after `cpu_max_s`, or after too many Python calls.

    Pillow parses markers, chunks and EXIF tags in Python, holding the GIL, and a small file can
    hold hundreds of thousands of them. A profile hook bounds every such loop at once.
    """
    event_count = _EVENT_COUNT_MAX + _EVENT_COUNT_PER_IMAGE * image_count
    event_count += byte_count // _BYTES_PER_EVENT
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
