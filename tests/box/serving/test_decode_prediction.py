import contextlib
import io
import itertools
import struct
import time
import zlib

import numpy as np
import pytest
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.inputs import get_cpu_slowdown
from mirabel.common.errors import InputError


def predict_decode_s(bit_depth, colour_type):
    images = EncodedImages((28, 28))
    header = b"IHDR" + struct.pack(">IIBB3x", 1280, 720, bit_depth, colour_type)
    images.add_file(b"\x89PNG\r\n\x1a\n\0\0\0\r" + header + zlib.crc32(header).to_bytes(4))
    return images.decode_s


@pytest.mark.parametrize(
    ("bit_depth", "colour_type", "pixel_bytes"), [(8, 6, 4), (16, 2, 6), (16, 6, 8)]
)
def test_predicted_time_of_a_png_follows_its_bytes_per_pixel(bit_depth, colour_type, pixel_bytes):
    ratio = predict_decode_s(bit_depth, colour_type) / predict_decode_s(8, 2)
    assert ratio == pytest.approx(pixel_bytes / 3, rel=0.05)


def encode_padded_png(side, block_count):
    """Return a black image whose stream starts with 8 * `block_count` empty Huffman blocks."""

    def encode_chunk(content):
        return struct.pack(">I", len(content) - 4) + content + zlib.crc32(content).to_bytes(4)

    # An empty deflate block with dynamic codes (RFC 1951, 3.2.7), as values and bit counts.
    lengths = [0, 0, 1, 2, *[0] * 13, 2]
    fields = [(0, 1), (2, 2), (0, 10), (14, 4), *[(length, 3) for length in lengths]]
    fields += [(0, 1), (127, 7), (0, 1), (107, 7), (3, 2), (1, 2), (0, 1)]
    bits = [value >> index & 1 for value, count in fields * 8 for index in range(count)]
    pixels = zlib.compress(bytes(side * (side + 1)))
    pixels = pixels[:2] + np.packbits(bits, bitorder="little").tobytes() * block_count + pixels[2:]
    assert zlib.decompress(pixels) == bytes(side * (side + 1))
    chunks = (b"IHDR" + struct.pack(">IIB4x", side, side, 8), b"IDAT" + pixels, b"IEND")
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(encode_chunk, chunks))


def test_png_of_empty_huffman_blocks_is_refused_before_its_admission():
    with pytest.raises(InputError, match="padding"):
        EncodedImages((28, 28)).add_file(encode_padded_png(28, 10_000))


@pytest.mark.parametrize(("side", "block_count", "file_count"), [(1000, 20_000, 1), (28, 700, 40)])
def test_padding_within_the_limit_is_decoded_in_about_twice_its_prediction(
    side, block_count, file_count
):
    images, file = EncodedImages((28, 28)), encode_padded_png(side, block_count)
    for _ in range(file_count):
        images.add_file(file)
    predicted_s, start_s = images.decode_s * max(1.0, get_cpu_slowdown()), time.thread_time()
    with contextlib.suppress(InputError):
        images.decode_rows()
    assert time.thread_time() - start_s < 2.5 * predicted_s + 0.05


def test_png_with_a_little_padding_is_decoded():
    images = EncodedImages((28, 28))
    images.add_file(encode_padded_png(28, 10))
    assert images.decode_rows() == bytes(28 * 28)


def create_noisy_images():
    output, images = io.BytesIO(), EncodedImages((28, 28))
    pixels = np.random.default_rng(0).integers(0, 32, (480, 640, 3), np.uint8)
    Image.fromarray(pixels).save(output, "PNG")
    images.add_file(output.getvalue())
    return images


def test_ordinary_png_is_decoded_after_the_cpu_slows_down(monkeypatch):
    images, get_thread_time = create_noisy_images(), time.thread_time
    expected = images.decode_rows()
    get_cpu_slowdown()
    monkeypatch.setattr(time, "thread_time", lambda: 30 * get_thread_time())
    assert images.decode_rows() == expected


def test_ordinary_png_is_decoded_although_the_host_stalls_repeatedly(monkeypatch):
    images, get_thread_time = create_noisy_images(), time.thread_time
    expected, call_counts = images.decode_rows(), itertools.count()
    get_cpu_slowdown()

    def get_stalled_time():
        return get_thread_time() + 0.1 * min(next(call_counts) // 8, 4)

    monkeypatch.setattr(time, "thread_time", get_stalled_time)
    assert images.decode_rows() == expected
