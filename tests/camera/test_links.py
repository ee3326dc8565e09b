"""Numbered frames over faulty links. `MIRABEL_ALL_LINKS=1` selects every combination."""

import os

import pytest

from tests.support.video_links import check_faulty_link

pytestmark = pytest.mark.cluster

_SOURCES = [
    *(("rtsp", "rtsp", codec) for codec in ("libx264", "libx265", "mpeg4", "mjpeg")),
    *((scheme, "mpegts", codec) for scheme in ("udp", "tcp") for codec in ("libx264", "libx265")),
    *(("http", name, "libx264") for name in ("mpegts", "mp4", "matroska", "flv")),
    ("http", "mpjpeg", "mjpeg"),
    ("tcp", "h264", "libx264"),
]
_ALL_CASES = [
    *((*source, "stall") for source in _SOURCES),
    *((*source, "slow") for source in _SOURCES if source[1] not in ("mpjpeg", "h264")),
    *((*source, "loss") for source in _SOURCES if source[0] in ("rtsp", "udp")),
]
_CASES = [("rtsp", "rtsp", "mpeg4", "loss"), ("http", "mpegts", "libx264", "stall")]


@pytest.mark.parametrize(
    ("scheme", "format_name", "codec", "fault"),
    _ALL_CASES if os.environ.get("MIRABEL_ALL_LINKS") else _CASES,
)
def test_pictures_have_their_true_index_and_time(tmp_path, scheme, format_name, codec, fault):
    check_faulty_link(tmp_path, scheme, format_name, codec, fault)
