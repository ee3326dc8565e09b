"""The pixels and the capture times of a source's frames."""

import io

import av
import numpy as np
import pytest
from PIL import Image, ImageOps

from mirabel.camera.pixels import FrameConverter
from mirabel.camera.source import VideoSource
from mirabel.camera.timing import STALE_AGE_S, CaptureClock, RateLimiter
from tests.support.videos import create_picture, run_mjpeg_camera, write_video

INPUT_SHAPE = (16, 24, 3)


def assert_first_frame_equals(path, expected_picture):
    frame = next(VideoSource(str(path), 5.0, print).generate_frames())
    pixels = np.frombuffer(FrameConverter(INPUT_SHAPE).convert_frame(frame.picture), np.uint8)
    expected = np.array(Image.fromarray(expected_picture).resize((24, 16)))
    centres = np.s_[4::8, 6::12]  # of the quadrants
    np.testing.assert_allclose(
        pixels.reshape(INPUT_SHAPE)[centres], expected[centres] * 1.0, atol=3
    )


@pytest.mark.parametrize("is_mirrored", [False, True])
@pytest.mark.parametrize("quarter_turns", range(4))
def test_display_matrix_is_applied(tmp_path, quarter_turns, is_mirrored):
    def configure(stream):
        stream.set_display_rotation(90 * quarter_turns, hflip=is_mirrored)

    expected = np.rot90(create_picture(0), quarter_turns)
    path = write_video(tmp_path / "clip.mp4", 2, configure=configure)
    assert_first_frame_equals(path, expected[:, ::-1] if is_mirrored else expected)


@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation_of_mjpeg_is_applied(tmp_path, orientation):
    path, exif = tmp_path / "clip.mjpeg", Image.Exif()
    exif[0x0112] = orientation
    Image.fromarray(create_picture(0)).save(path, "JPEG", exif=exif, quality=95)
    expected = np.array(ImageOps.exif_transpose(Image.open(path)))
    path.write_bytes(path.read_bytes() * 3)
    assert_first_frame_equals(path, expected)


@pytest.mark.parametrize("pixel_format", ["yuv420p", "yuv420p10le"])
@pytest.mark.parametrize(("matrix", "matrix_code"), [("ITU709", 1), ("ITU601", 6)])
@pytest.mark.parametrize(("colour_range", "range_code"), [("MPEG", 1), ("JPEG", 2)])
def test_colour_range_and_matrix_are_applied(
    tmp_path, colour_range, range_code, matrix, matrix_code, pixel_format
):
    def configure(stream):
        stream.cctx.pix_fmt = pixel_format
        stream.cctx.color_range, stream.cctx.colorspace = range_code, matrix_code

    conversion = {"dst_color_range": colour_range, "dst_colorspace": matrix}
    path = write_video(tmp_path / "clip.h264", 2, configure=configure, **conversion)
    assert_first_frame_equals(path, create_picture(0))


def list_dropped_frames(path):
    frames = VideoSource(str(path), 5.0, print).generate_frames()
    return [index for index, frame in enumerate(frames) if frame.picture is None]


def test_truncated_jpeg_is_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.camera.source.STALE_AGE_S", 60.0)
    pixels = np.random.default_rng(0).integers(256, size=(96, 128, 3), dtype=np.uint8)
    Image.fromarray(pixels).save(file := io.BytesIO(), "JPEG")
    content = file.getvalue()
    (path := tmp_path / "clip.mjpeg").write_bytes(content * 2 + content[:3000] + content * 2)
    assert list_dropped_frames(path) == [2]


def test_frames_that_refer_to_a_damaged_one_are_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.camera.source.STALE_AGE_S", 60.0)
    with av.open(write_video(tmp_path / "clip.h264", 22)) as container:
        packets = [bytes(packet) for packet in container.demux()]
    packets[10] = packets[10][:-20]  # a keyframe; the next is 15, at a change of scene
    (path := tmp_path / "damaged.h264").write_bytes(b"".join(packets))
    assert list_dropped_frames(path) == list(range(10, 15))


def test_position_in_a_stream_without_timestamps_is_in_seconds():
    with run_mjpeg_camera(frames_per_s=10) as (url, _):
        frames = VideoSource(url, 60.0, print).generate_frames()
        first, *_, last = [next(frames) for _ in range(10)]
        frames.close()
    assert last.position_s - first.position_s == pytest.approx(
        last.captured_at_s - first.captured_at_s
    )


@pytest.mark.parametrize("timestamp_step_s", [0.1, 0.1001, 0.0999, 0.04, 0.0])
def test_only_a_backlog_is_stale_whatever_the_camera_clock(timestamp_step_s):
    clock = CaptureClock(is_recording=False, opened_at_s=0.0)

    def is_stale(index, now_s, has_waited):
        return (
            now_s - clock.add_frame(index * timestamp_step_s, 0.04, has_waited, now_s) > STALE_AGE_S
        )

    assert not any(is_stale(index, 0.1 * index, True) for index in range(10_000))
    assert all(is_stale(index, 1003.0, index == 10_000) for index in range(10_000, 10_024))
    for index in range(10_024, 10_032):
        is_stale(index, max(1003.0, 0.1 * index), index > 10_030)
    assert not any(is_stale(index, 0.1 * index, True) for index in range(10_032, 10_100))


def test_frames_that_a_slow_opening_has_read_ahead_are_stale():
    clock = CaptureClock(is_recording=False, opened_at_s=0.0)
    assert [clock.add_frame(index, 1.0, False, 2.0) for index in range(3)] == [0.0, 1.0, 2.0]


def test_slow_camera_without_timestamps_has_no_stale_frame():
    clock = CaptureClock(is_recording=False, opened_at_s=0.0)
    times_s = [0.0, 1.0, 2.2, 2.9, 4.0, 5.5]
    assert [clock.add_frame(None, 0.04, True, now_s) for now_s in times_s] == pytest.approx(times_s)


@pytest.mark.parametrize(("limit", "expected_count"), [(1, 10), (7, 70), (30, 300), (100, 300)])
def test_rate_limit_keeps_its_rate(limit, expected_count):
    limiter = RateLimiter(limit)
    assert sum(limiter.accept_frame(round(index / 30, 3)) for index in range(300)) == expected_count
