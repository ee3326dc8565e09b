"""Frames that the camera relay misjudges as fresh, stale, intact or damaged."""

import contextlib

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.camera.timing import (
    STALE_AGE_S,
    AgeLimit,
    ArrivalClock,
    DriftEstimator,
    TimestampClock,
)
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


@mark_known_issue("if all frames have one size, slow timestamps look like a slow link")
def test_camera_with_slow_timestamps_and_equal_frames_has_no_stale_frame():
    clock, estimator = TimestampClock(), DriftEstimator()
    for index in range(1000):  # 24 frames/s, with the timestamps of 25
        estimator.add_packet(index / 24, index / 25, 1000 * index)
        assert index / 24 - clock.add_frame(index / 25, index / 24, estimator.drift) <= STALE_AGE_S


@mark_known_issue("with no timestamps, a much lower frame rate looks like a link that stalls")
def test_camera_without_timestamps_may_lower_its_frame_rate():
    clock = ArrivalClock()
    times_s = [index / 10 for index in (*range(100), *range(100, 300, 10), *range(300, 400))]
    assert {time_s for time_s in times_s if clock.add_frame(time_s) != time_s} <= {11.0, 12.0}


@mark_known_issue("with no regular fragments before them, stalls look like long fragments")
def test_link_that_flaps_from_the_start_does_not_raise_the_age_limit_of_long_fragments():
    limit = AgeLimit(has_fragments=True)
    for index in range(200):  # fragments of 1 s, on a link that delivers them every 4 s
        limit.add_packet(index // 40 * 4 + 4, index / 10)
    assert limit.get_age_max_s() <= STALE_AGE_S + 1.1
