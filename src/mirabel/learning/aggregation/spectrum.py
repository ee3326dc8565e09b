"""The server's preconditioner: it lengthens the weak singular directions of an averaged update.

A box's learning rate is limited by its noise, so in one round it converges along a few directions
and barely moves along the rest. The fleet's average has little noise and can go further along
those. This is a damped form of the orthogonalisation in Muon and Shampoo, and it needs no data. See
journal/server-step.md.
"""

import numpy as np

from mirabel.learning.model.backbone import FloatArray

# Most singular values are noise, so their median estimates it. Values up to this multiple of the
# median get no gain, which makes the step shorter in a small fleet.
_NOISE_RATIO = 1.5
# The eigendecomposition is cubic in the shorter side, and it delays the commit.
_SIDE_MAX = 1024


def flatten_spectrum(matrix: FloatArray, gain_max: float, exponent: float) -> FloatArray:
    """Multiply each singular value `s` by up to `min(largest / s, gain_max) ** exponent`."""
    if matrix.shape[0] < matrix.shape[1]:
        return flatten_spectrum(matrix.T, gain_max, exponent).T
    if matrix.shape[1] > _SIDE_MAX:
        return matrix
    gram = matrix.T @ matrix
    if not (gram.any() and np.isfinite(gram).all()):
        return matrix
    energies, vectors = np.linalg.eigh(gram)
    # Below this floor, an eigenvalue is the rounding error of float32.
    energies = np.maximum(energies, energies[-1] * 1e-6)
    gains = np.minimum(np.sqrt(energies[-1] / energies), gain_max) ** exponent
    signal_shares = np.maximum(1 - _NOISE_RATIO**2 * np.median(energies) / energies, 0)
    gains = 1 + (gains - 1) * signal_shares
    flattened: FloatArray = matrix @ ((vectors * gains) @ vectors.T)
    return flattened
