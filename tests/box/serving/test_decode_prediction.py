import struct
import zlib

import pytest

from mirabel.box.encoded_images import EncodedImages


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
