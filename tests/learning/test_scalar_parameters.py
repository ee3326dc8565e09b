"""A tensor with no dimensions, such as a temperature, trains like any other."""

import numpy as np

from mirabel.learning.training.adam import AdamW


def test_adam_updates_a_scalar_like_a_vector_of_one_value():
    scalar, vector = np.ones((), np.float32), np.ones(1, np.float32)
    for tensor in (scalar, vector):
        optimizer = AdamW(tensor)
        for gradient in (0.5, -0.1):
            optimizer.apply_step(np.full_like(tensor, gradient), 0.1, 0.01)
    assert scalar == vector[0] < 0.9
