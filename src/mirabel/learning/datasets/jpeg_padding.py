"""Distinguish a camera's padding of a baseline JPEG scan from damage.

libjpeg gives the same warning for both, and reports only a file's first warning.
"""

import re

import numpy as np

_EXTRANEOUS_BYTES_WARNING = re.compile(r"(\d+) extraneous bytes before marker 0x(d[0-79])")
_SCAN_END = re.compile(rb"\xff[^\0\xd0-\xd7\xff]")
_RESTART_MARKER = re.compile(rb"(\xff[\xd0-\xd7])")
_END_OF_IMAGE = b"\xff\xd9"
_RESTART_COUNT_MAX = 8192
_WEBCAM_PADDING_BYTES_MAX = 32
# libjpeg reads up to 8 bytes ahead, and pixel data may itself end with a zero or two.
_CONSUMED_ZERO_COUNT_MAX = 10
_PROBE_BYTES = bytes(range(0xE0, 0x60, -1))


def list_markers(scan: memoryview) -> bytes:
    """Return each byte that follows 0xFF."""
    values = np.frombuffer(scan, np.uint8)
    return bytes(values[1:][values[:-1] == 0xFF])


def has_zero_padding(scan: memoryview, markers: bytes) -> bool:
    """Return whether a zero that is not byte stuffing precedes an end-of-image marker."""
    if markers.count(_END_OF_IMAGE[1]) == 1 and len(scan) >= 4 and scan[-2:] == _END_OF_IMAGE:
        return scan[-3] == 0 and scan[-4] != 0xFF
    values = np.frombuffer(scan, np.uint8)
    is_end = (values[2:-1] == 0xFF) & (values[3:] == 0xD9)
    return bool((is_end & (values[1:-2] == 0) & (values[:-3] != 0xFF)).any())


def count_restart_markers(markers: bytes) -> int:
    return len(markers) - len(markers.translate(None, bytes(range(0xD0, 0xD8))))


def is_zero_padding_warning(warning: str, scan: bytes) -> bool:
    """Return whether `warning` is only of zeros between complete pixel data and the file's end."""
    match = _EXTRANEOUS_BYTES_WARNING.search(warning)
    if not match or match[2] != "d9" or (data := _read_entropy_coded_data(scan)) is None:
        return False
    zero_count = len(data) - len(data.rstrip(b"\0"))
    return 0 <= zero_count - int(match[1]) <= _CONSUMED_ZERO_COUNT_MAX


def create_probe_scan(warning: str, scan: bytes) -> bytes | None:
    """Return a scan that decodes to the pixels of `scan` only if that lacks no pixel data.

    Each restart interval is extended, and one is appended. The decoder skips those bytes after
    complete data, and otherwise reads pixels from them. Return None if `warning` is not of a
    webcam's few unused bytes, or if a restart marker is missing.
    """
    match = _EXTRANEOUS_BYTES_WARNING.search(warning)
    if not match or int(match[1]) > _WEBCAM_PADDING_BYTES_MAX:
        return None
    if (data := _read_entropy_coded_data(scan)) is None:
        return None
    parts = _RESTART_MARKER.split(data, _RESTART_COUNT_MAX)
    intervals = parts[::2]
    markers = [b"\xff%c" % (0xD0 + index % 8) for index in range(len(intervals))]
    if len(intervals) > _RESTART_COUNT_MAX or parts[1::2] != markers[:-1]:
        return None
    extended = [
        interval.rstrip(b"\xff") + _PROBE_BYTES + marker
        for interval, marker in zip(intervals, markers, strict=True)
    ]
    return b"".join([*extended, _PROBE_BYTES, _END_OF_IMAGE])


def _read_entropy_coded_data(scan: bytes) -> bytes | None:
    """Return None unless the end-of-image marker follows the data."""
    end = _SCAN_END.search(scan)
    return scan[: end.start()].rstrip(b"\xff") if end and end[0] == _END_OF_IMAGE else None
