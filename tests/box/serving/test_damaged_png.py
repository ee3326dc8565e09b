"""Pillow decodes some damaged PNG files without an error. Requests and datasets refuse them."""

import io
import struct
import zlib

import numpy as np
import pytest
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
from mirabel.learning.datasets.images import decode_image
from tests.box.serving.test_encoded_images import encode_chunk

SHAPE = (28, 28)
PIXELS = np.random.default_rng(0).integers(256, size=SHAPE, dtype=np.uint8)


def decode_request(content):
    images = EncodedImages(SHAPE)
    images.add_file(content)
    return images.decode_rows()


@pytest.fixture(params=["request", "dataset"])
def decode(request):
    if request.param == "request":
        return decode_request
    return lambda content: decode_image(content, SHAPE).tobytes()


def encode_png(chunk_bytes):
    """The pixels are not compressed, so any bytes in their position can be inflated."""
    stream = zlib.compress(np.pad(PIXELS, ((0, 0), (1, 0))).tobytes(), 0)
    chunks = [(b"IHDR", struct.pack(">IIB4x", *SHAPE, 8))]
    chunks += [(b"IDAT", stream[i : i + chunk_bytes]) for i in range(0, len(stream), chunk_bytes)]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        encode_chunk(*item) for item in [*chunks, (b"IEND", b"")]
    )


def generate_damaged_files(content):
    for offset in range(len(content)):
        yield content[:offset].ljust(len(content), b"\0")
        yield content[:offset] + bytes([content[offset] ^ 0x20]) + content[offset + 1 :]


@pytest.mark.parametrize("chunk_bytes", [29, 819, 1000])
def test_png_with_a_zeroed_tail_or_a_flipped_bit_gives_no_other_pixels(decode, chunk_bytes):
    content = encode_png(chunk_bytes)
    assert decode(content) == decode(content[:-12]) == PIXELS.tobytes()
    for damaged in generate_damaged_files(content):
        try:
            pixels = decode(damaged)
        except InputError:
            continue
        assert pixels == PIXELS.tobytes()


def test_png_with_a_damaged_palette_is_refused(decode):
    Image.fromarray(PIXELS).convert("P").save(file := io.BytesIO(), "PNG")
    content = bytearray(file.getvalue())
    content[content.index(b"PLTE") + 100] ^= 1
    with pytest.raises(InputError):
        decode(bytes(content))


@pytest.mark.parametrize(("chunk_type", "offset"), [(b"PLTE", 3), (b"eXIf", 3), (b"eXIf", 23)])
def test_png_with_a_damaged_chunk_that_changes_its_pixels_is_refused(decode, chunk_type, offset):
    (exif := Image.Exif())[0x0112] = 6
    Image.fromarray(PIXELS).convert("P").save(file := io.BytesIO(), "PNG", exif=exif)
    content = bytearray(file.getvalue())
    content[content.index(chunk_type) + offset] ^= 1
    with pytest.raises(InputError):
        decode(bytes(content))
