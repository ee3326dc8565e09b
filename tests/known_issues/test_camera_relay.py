"""Frames that the camera relay cannot tell from fresh or intact ones."""

import contextlib

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.common.errors import InputError
from tests.support.known_issues import mark_known_issue
from tests.support.video_links import check_faulty_link
from tests.support.videos import read_frame_number, write_numbered_video


@pytest.mark.cluster
@pytest.mark.untimed
@mark_known_issue("with no timestamps, a slow link looks like a slow camera")
def test_mjpeg_over_http_has_true_times_on_a_slow_link(tmp_path):
    check_faulty_link(tmp_path, "http", "mpjpeg", "mjpeg", "slow")


@mark_known_issue("FFmpeg's H.265 decoder notices only some damage inside a slice")
def test_h265_damage_that_no_container_reports_is_dropped(tmp_path):
    with av.open(write_numbered_video(tmp_path / "clip.hevc", range(3), "libx265")) as container:
        packets = [bytes(packet) for packet in container.demux()]
    keyframe, path = packets[0], tmp_path / "damaged.hevc"
    for start in range(len(keyframe) - 1000, len(keyframe) - 100, 100):
        path.write_bytes(keyframe[:start] + keyframe[start + 50 :] + b"".join(packets[1:]))
        with contextlib.suppress(InputError):  # no frame is intact
            for index, frame in enumerate(VideoSource(str(path), 5.0, print).generate_frames()):
                assert frame.picture is None or read_frame_number(frame.picture) == index
