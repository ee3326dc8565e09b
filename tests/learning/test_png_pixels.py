"""A PNG file gives all of its pixels, or an error."""

import io
import struct
import zlib

import numpy as np
import pytest
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import decode_image

# The pass of each pixel of an 8x8 block, from the PNG specification.
PASS_ROWS = ["16462646", "77777777", "56565656", "77777777", "36463646"]
PASS_NUMBERS = np.array([list(map(int, row)) for row in PASS_ROWS + PASS_ROWS[1:4]])


def encode_chunk(chunk_type, data):
    return len(data).to_bytes(4) + chunk_type + data + zlib.crc32(chunk_type + data).to_bytes(4)


def encode_black_png(width, height, pixel_format, is_interlaced, missing_row_count):
    bit_depth, colour_type, channel_count = pixel_format
    passes = np.tile(PASS_NUMBERS, (2, 2))[:height, :width] * is_interlaced
    pixel_counts = [int((row == number).sum()) for number in range(8) for row in passes]
    rows = [bytes(1 + (n * channel_count * bit_depth + 7) // 8) for n in pixel_counts if n]
    stream = zlib.compress(b"".join(rows[: len(rows) - missing_row_count]))
    header = struct.pack(">IIBBxxB", width, height, bit_depth, colour_type, is_interlaced)
    chunks = [(b"IHDR", header), (b"IDAT", stream[:3]), (b"IDAT", stream[3:]), (b"IEND", b"")]
    if colour_type == 3:
        chunks.insert(1, (b"PLTE", bytes(3)))
    return b"\x89PNG\r\n\x1a\n" + b"".join(encode_chunk(*chunk) for chunk in chunks)


def decode_request(content, input_shape):
    images = EncodedImages(input_shape)
    images.add_file(content)
    return np.frombuffer(images.decode_rows(), np.uint8).reshape(input_shape)


@pytest.mark.parametrize("is_interlaced", [False, True])
@pytest.mark.parametrize("pixel_format", [(1, 0, 1), (4, 3, 1), (8, 2, 3), (8, 4, 2), (16, 0, 1)])
@pytest.mark.parametrize("decode", [decode_image, decode_request])
def test_png_whose_stream_ends_a_row_early_is_rejected(decode, pixel_format, is_interlaced):
    for size in [(16, 16), (5, 11), (1, 2), (9, 3)]:
        assert not decode(encode_black_png(*size, pixel_format, is_interlaced, 0), (4, 4, 3)).any()
        with pytest.raises(InputError, match="cannot be decoded"):
            decode(encode_black_png(*size, pixel_format, is_interlaced, 1), (4, 4, 3))


def test_large_png_with_a_black_last_row_is_accepted():
    pixels = np.random.default_rng(0).integers(0, 2, (1200, 1200, 3), np.uint8)
    pixels[600:] = 0
    Image.fromarray(pixels).save(file := io.BytesIO(), "PNG")
    assert (decode_image(file.getvalue(), pixels.shape) == pixels).all()


@pytest.mark.parametrize("pixel_format", [(16, 2, 3), (16, 4, 2), (16, 6, 4)])
@pytest.mark.parametrize("decode", [decode_image, decode_request])
def test_black_16_bit_colour_png_is_accepted(decode, pixel_format):
    assert not decode(encode_black_png(8, 8, pixel_format, False, 0), (4, 4, 3)).any()
