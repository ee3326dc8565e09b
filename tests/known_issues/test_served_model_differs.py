"""Cases in which a box's answer is not that of the user's float model on the user's frame."""

import io

import numpy as np
import pytest
from PIL import Image

from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.backbone import INT8_RANGES
from tests.learning.test_served_weights import Dense, draw_weights, load_model


@pytest.mark.xfail(reason="INT8 rounds each activation", strict=True, raises=AssertionError)
def test_int8_probabilities_equal_the_float_models():
    model = load_model(Dense)
    weights = draw_weights(model, 1)
    frames = np.random.default_rng(0).integers(256, size=(500, 4, 6), dtype=np.uint8)
    ranges = next(model.backbone.generate_int8_candidates(weights, frames)).ranges
    actual = model.prepare(weights | {INT8_RANGES: ranges}).predict_all(frames)
    np.testing.assert_allclose(actual, model.prepare(weights).predict_all(frames), atol=1e-4)


@pytest.mark.xfail(
    reason="one 14-bit frame has the bytes of a dark 16-bit frame",
    strict=True,
    raises=AssertionError,
)
def test_a_white_frame_of_a_14_bit_camera_is_white():
    file = io.BytesIO()
    Image.new("I;16", (2, 2), 2**14 - 1).save(file, "PNG")
    assert decode_image(file.getvalue(), (2, 2)).min() == 255
