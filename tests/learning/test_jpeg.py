"""Damaged and unusual JPEG files, in a dataset and in a request."""

import io
import re
import struct

import numpy as np
import pytest
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import decode_image

SHAPE = (24, 24, 3)
END_OF_IMAGE = b"\xff\xd9"
UNUSED_BYTES = bytes(range(1, 13))


def encode_jpeg(size=(320, 180), mode="RGB", **options):
    pixels = np.random.default_rng(0).integers(0, 256, (18, 32, 3), np.uint8)
    file = io.BytesIO()
    Image.fromarray(pixels).resize(size).convert(mode).save(file, "JPEG", **options)
    return file.getvalue()


def encode_lossless_jpeg(width, height):
    """Return a grey image in which each pixel is one zero bit: no difference from 128."""
    segments = {
        0xC3: struct.pack(">BHHB", 8, height, width, 1) + b"\1\x11\0",
        0xC4: bytes([0, 1] + [0] * 16),
        0xDA: b"\1\1\0\1\0\0",
    }
    header = [struct.pack(">BBH", 255, key, len(data) + 2) + data for key, data in segments.items()]
    return b"".join([b"\xff\xd8", *header, bytes(width * height // 8), END_OF_IMAGE])


def find_scan_data(file):
    start = file.index(b"\xff\xda") + 2
    return start + int.from_bytes(file[start : start + 2])


def decode_request_file(file):
    images = EncodedImages(SHAPE)
    images.add_file(file)
    return images.decode_rows()


def decode_dataset_file(file):
    return decode_image(file, SHAPE).tobytes()


@pytest.mark.parametrize("decode_file", [decode_request_file, decode_dataset_file])
@pytest.mark.parametrize("options", [{}, {"progressive": True}, {"restart_marker_rows": 1}])
@pytest.mark.parametrize("lost_part", ["scan", "end", "middle"])
def test_file_that_lacks_pixel_data_is_rejected(decode_file, options, lost_part):
    file = encode_jpeg(**options)
    start = find_scan_data(file)
    damaged = {
        "scan": file[:start] + END_OF_IMAGE,
        "end": file[: start + 300] + END_OF_IMAGE,
        "middle": file[: start + 100] + file[start + 700 :],
    }[lost_part]
    with pytest.raises(InputError, match="damaged"):
        decode_file(damaged)


@pytest.mark.parametrize("decode_file", [decode_request_file, decode_dataset_file])
def test_harmless_flaws_of_a_header_are_accepted_and_hide_no_damage(decode_file):
    file = encode_jpeg()
    start = find_scan_data(file)
    for flawed in (
        file.replace(b"JFIF\0\1", b"JFIF\0\3"),
        file[:20] + bytes(5) + file[20:],
        file[: start - 3] + bytes(3) + file[start:],  # the scan's parameters
        file[: file.index(b"\xff\xc4")] + file[file.index(b"\xff\xda") :],  # MJPEG has no tables
        file + bytes(100),
    ):
        assert decode_file(flawed) == decode_file(file)
        with pytest.raises(InputError, match="damaged"):
            decode_file(flawed[:2000] + END_OF_IMAGE)


@pytest.mark.parametrize("mode", ["L", "RGB", "CMYK"])
@pytest.mark.parametrize("size", [(1, 1), (7, 5), (47, 45), (91, 333), (641, 363)])
@pytest.mark.parametrize(("shape", "input_mode"), [(SHAPE, "RGB"), (SHAPE[:2], "L")])
def test_pixels_equal_those_of_pillow(mode, size, shape, input_mode):
    file = encode_jpeg(size, mode)
    image = Image.open(io.BytesIO(file))
    image.draft(input_mode, (22, 22))
    image = image.convert(input_mode).resize(shape[:2], Image.Resampling.BILINEAR, reducing_gap=2)
    np.testing.assert_array_equal(decode_image(file, shape), image)


def test_lossless_file_is_rejected_before_admission_and_read_in_a_dataset():
    file = encode_lossless_jpeg(640, 360)
    with pytest.raises(InputError, match="lossless"):
        EncodedImages(SHAPE).add_file(file)
    assert set(decode_dataset_file(file)) == {128}


def test_file_that_cannot_be_reduced_is_predicted_at_its_full_size():
    square, strip = EncodedImages(SHAPE), EncodedImages(SHAPE)
    file = encode_jpeg()
    square.add_file(file.replace(struct.pack(">HH", 180, 320), struct.pack(">HH", 1600, 1600), 1))
    strip.add_file(file.replace(struct.pack(">HH", 180, 320), struct.pack(">HH", 40, 64000), 1))
    assert strip.decode_s > 4 * square.decode_s


def test_long_run_of_fill_bytes_before_a_marker_is_skipped():
    file = encode_jpeg()
    assert decode_request_file(file[:20] + b"\xff" * 5000 + file[20:]) == decode_request_file(file)


@pytest.mark.parametrize("decode_file", [decode_request_file, decode_dataset_file])
@pytest.mark.parametrize("attribute", [b"tiff:Orientation='3'", b'tiff:Orientation = "3"'])
def test_xmp_orientation_may_have_single_quotes_or_spaces(decode_file, attribute):
    expected = decode_file(encode_jpeg(xmp=b'<x tiff:Orientation="3"/>'))
    assert decode_file(encode_jpeg(xmp=b"<x %b/>" % attribute)) == expected
    assert expected != decode_file(encode_jpeg())


def encode_webcam_frame(unused_bytes=b"", **options):
    """Return a Motion JPEG frame with `unused_bytes` after each entropy-coded segment."""
    file = encode_jpeg(**options).replace(b"JFIF", b"AVI1", 1)
    return re.sub(rb"\xff[\xd0-\xd7\xd9]", lambda marker: unused_bytes + marker[0], file)


@pytest.mark.parametrize("decode_file", [decode_request_file, decode_dataset_file])
@pytest.mark.parametrize("options", [{}, {"restart_marker_blocks": 5}])
def test_unused_bytes_after_complete_pixel_data_are_accepted(decode_file, options):
    file = encode_jpeg(**options)
    assert decode_file(encode_webcam_frame(UNUSED_BYTES, **options)) == decode_file(file)
    for zero_count in (*range(1, 20), 4000):
        assert decode_file(file[:-2] + bytes(zero_count) + END_OF_IMAGE) == decode_file(file)


@pytest.mark.parametrize("decode_file", [decode_request_file, decode_dataset_file])
def test_unused_bytes_hide_no_missing_pixel_data(decode_file):
    frame, file = encode_webcam_frame(UNUSED_BYTES, restart_marker_blocks=5), encode_jpeg()
    offsets = [marker.start() for marker in re.finditer(rb"\xff[\xd0-\xd7]", frame)]
    for damaged in (
        frame[:-2],
        frame[:-150] + END_OF_IMAGE,
        frame[: offsets[20]] + END_OF_IMAGE,
        frame[: offsets[20] - 150] + frame[offsets[20] :],
        frame[: offsets[20] + 2] + frame[offsets[21] :],
        frame[: offsets[20]] + frame[offsets[21] :],
        frame[: offsets[20]] + frame[offsets[28] :],  # the markers' numbers repeat after 8
        encode_webcam_frame(UNUSED_BYTES * 10),
        file[:-2] + UNUSED_BYTES + END_OF_IMAGE,
        file[:-500] + bytes(20_000) + END_OF_IMAGE,
    ):
        with pytest.raises(InputError, match="damaged"):
            decode_file(damaged)


def test_repeated_decoding_of_a_padded_file_is_predicted():
    def predict_decode_s(file):
        images = EncodedImages(SHAPE)
        images.add_file(file)
        return images.decode_s

    file = encode_jpeg((1280, 720))
    for padded in (file.replace(b"JFIF", b"AVI1", 1), file[:-2] + bytes(9) + END_OF_IMAGE):
        assert predict_decode_s(padded) > 1.5 * predict_decode_s(file)
