"""Frames that the camera relay misjudges as fresh, stale, intact or damaged."""

import contextlib

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.camera.timing import (
    STALE_AGE_S,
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


@mark_known_issue("a queue that grows by frames, at an even rate, looks like slow timestamps")
def test_frames_of_an_overloaded_transcoder_have_true_times():
    clock, estimator = TimestampClock(), DriftEstimator()
    for index in range(1000):  # it forwards 23 of 25 frames/s, with a large keyframe in every 25
        estimator.add_packet(index / 23, index / 25, 1000 * index + 20_000 * (index // 25))
        assert clock.add_frame(index / 25, index / 23, estimator.drift) - index / 25 <= STALE_AGE_S
