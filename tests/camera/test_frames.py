"""The pixels and the capture times of a source's frames."""

import io

import av
import numpy as np
import pytest
from PIL import Image, ImageOps

from mirabel.camera.pixels import FrameConverter
from mirabel.camera.source import VideoSource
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
