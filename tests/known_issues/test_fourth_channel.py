"""A PNG's fourth channel may hold a mask or a depth instead of transparency."""

import io

import pytest
from PIL import Image

from mirabel.learning.datasets.images import decode_image


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the resize multiplies by channel 4")
def test_resizing_keeps_four_channels_independent():
    Image.new("RGBA", (32, 32), (200, 100, 50, 0)).save(file := io.BytesIO(), "PNG")
    assert (decode_image(file.getvalue(), (16, 16, 4)) == (200, 100, 50, 0)).all()
