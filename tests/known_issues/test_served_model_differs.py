"""Cases in which a box's answer is not that of the user's float model on the user's frame."""

import numpy as np
import pytest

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
