"""The reference perceptron's forward pass, with two NumPy calls for each layer.

relu(z + b) equals maximum(z, -b) + b, and that addition moves into the next layer's bias, as do the
pixels' centre and scale. A pass of this form gained about 3%: ../serving-common-path.md.
"""

import numpy as np

from mirabel.learning.reference import _multiply_matrices


def fold_perceptron(weights, layer_count=3):
    """Return a function from UINT8 rows to the features."""
    offset, layers = np.full(len(weights["layers.0.weight"]), -128, np.float32), []
    for index in range(layer_count):
        matrix = weights[f"layers.{index}.weight"]
        offset = offset @ matrix + 128 * weights[f"layers.{index}.bias"]
        layers.append((matrix, -offset))

    def compute_features(inputs):
        values = inputs.reshape(len(inputs), -1).astype(np.float32)
        for matrix, threshold in layers:
            values = _multiply_matrices(values, matrix)
            np.maximum(values, threshold, values)
        return (values + offset) / 128

    return compute_features
