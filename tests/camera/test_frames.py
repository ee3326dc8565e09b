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
    assert_frame_equals(
        next(VideoSource(str(path), 5.0, print).generate_frames()), expected_picture
    )


def assert_frame_equals(frame, expected_picture):
    content = FrameConverter(INPUT_SHAPE).convert_frame(frame.picture, frame.display_matrix)
    pixels = np.frombuffer(content, np.uint8)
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


def test_orientation_message_applies_to_the_following_frames(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.camera.source.STALE_AGE_S", 60.0)
    with av.open(write_video(tmp_path / "clip.h264", 13)) as container:
        description = "h264_metadata=display_orientation=insert:rotate=90"
        insertion = av.bitstream.BitStreamFilterContext(description, container.streams.video[0])
        packets = [bytes(new) for packet in container.demux() for new in insertion.filter(packet)]
    (path := tmp_path / "turned.h264").write_bytes(b"".join(packets))
    path.write_bytes(path.read_bytes() + (tmp_path / "clip.h264").read_bytes())
    frames = list(VideoSource(str(path), 5.0, print).generate_frames())
    for index in range(13):
        assert_frame_equals(frames[index], np.rot90(create_picture(index)))
    assert_frame_equals(frames[14], create_picture(1))


def convert_flat_frame(values, pixel_format, range_code, matrix_code=2, primaries_code=2):
    frame = av.VideoFrame(16, 16, pixel_format)
    for plane, value in zip(frame.planes, values, strict=True):
        data_type = np.dtype("<u2" if "10" in pixel_format else "u1")
        plane.update(np.full(plane.buffer_size // data_type.itemsize, round(value), data_type))
    frame.color_range, frame.colorspace = range_code, matrix_code
    frame.color_primaries = primaries_code
    return list(FrameConverter((1, 1, 3)).convert_frame(frame, None))


@pytest.mark.parametrize(
    ("pixel_format", "range_code", "values"),
    [
        ("gray", 1, (16, 235)),
        ("gray10le", 1, (64, 940)),
        ("gray", 2, (0, 255)),
        ("gray", 0, (0, 255)),
    ],
)
def test_range_of_grey_video_is_applied(pixel_format, range_code, values):
    actual = [convert_flat_frame([value], pixel_format, range_code)[0] for value in values]
    assert actual == pytest.approx([0, 255], abs=1)


@pytest.mark.parametrize("range_code", [1, 2])
@pytest.mark.parametrize("matrix_code", [8, 10, 12])
@pytest.mark.parametrize("colour", [(200, 90, 60), (70, 180, 220)])
def test_matrix_that_the_scaler_lacks_is_applied(colour, matrix_code, range_code):
    """The formulas are those of ITU-T H.273."""
    red, green, blue = rgb = np.array(colour) / 255
    weights = np.array([0.2627, 0.678, 0.0593])  # of BT.2020, whose primaries have the code 9
    if matrix_code == 8:
        y, u, v = (red + 2 * green + blue) / 4, (2 * green - red - blue) / 4, (red - blue) / 2
    elif matrix_code == 10:
        y = 1.099 * (weights @ ((rgb + 0.099) / 1.099) ** (1 / 0.45)) ** 0.45 - 0.099
        u = (blue - y) / (1.5816 if blue > y else 1.9404)
        v = (red - y) / (0.9936 if red > y else 1.7184)
    else:
        y = weights @ rgb
        u, v = (blue - y) / 1.8814, (red - y) / 1.4746
    luma, scale = (16 + 219 * y, 224) if range_code == 1 else (255 * y, 255)
    values = luma, 128 + scale * u, 128 + scale * v
    actual = convert_flat_frame(values, "yuv420p", range_code, matrix_code, primaries_code=9)
    assert actual == pytest.approx(colour, abs=3)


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
