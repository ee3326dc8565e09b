"""Frames that the camera relay misjudges as fresh, stale, intact or damaged."""

import contextlib

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.camera.timing import STALE_AGE_S, AgeLimit, ArrivalClock, TimestampClock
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


@mark_known_issue("timestamps that run slow look like a slow link")
def test_camera_with_slow_timestamps_has_no_stale_frame():
    clock = TimestampClock()
    for index in range(1000):  # 24 frames/s, with the timestamps of 25
        assert index / 24 - clock.add_frame(index / 25, index / 24) <= STALE_AGE_S


@mark_known_issue("leading pictures lack their reference, and mark their group as damaged")
def test_first_group_of_an_open_gop_stream_is_intact(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.camera.source.STALE_AGE_S", 60.0)
    path = write_numbered_video(
        tmp_path / "clip.ts", range(30), b_frame_count=3, x264_parameters="open-gop=1"
    )
    with av.open(path) as container:
        offsets = [packet.pos for packet in container.demux() if packet.is_keyframe]
    path.write_bytes(path.read_bytes()[offsets[1] :])
    frames = VideoSource(str(path), 5.0, print).generate_frames()
    numbers = [read_frame_number(frame.picture) for frame in frames if frame.picture]
    assert numbers == list(range(10, 30))


@mark_known_issue("the age limit does not allow for the frames that B-frames hold back")
def test_camera_with_b_frames_may_lower_its_frame_rate():
    clock, limit = TimestampClock(), AgeLimit(has_fragments=False)
    times_s = [index / 10 for index in (*range(100), *range(100, 300, 10))]
    for time_s, decoded_at_s in zip(times_s, times_s[6:], strict=False):
        limit.add_frame(time_s)
        age_s = decoded_at_s - clock.add_frame(time_s, decoded_at_s)
    assert age_s <= limit.get_age_max_s()


@mark_known_issue("with no timestamps, a much lower frame rate looks like a link that stalls")
def test_camera_without_timestamps_may_lower_its_frame_rate():
    clock = ArrivalClock()
    times_s = [index / 10 for index in (*range(100), *range(100, 300, 10), *range(300, 400))]
    assert {time_s for time_s in times_s if clock.add_frame(time_s) != time_s} <= {11.0, 12.0}


@mark_known_issue("stalls that are longer than the time between them look like long fragments")
def test_flapping_link_does_not_raise_the_age_limit_of_short_fragments():
    limit = AgeLimit(has_fragments=True)
    for index in range(200):  # the link works for the first second of every four
        time_s = index / 10
        limit.add_packet(time_s if time_s % 4 < 1 else time_s // 4 * 4 + 4)
    assert limit.get_age_max_s() <= STALE_AGE_S + 0.1
