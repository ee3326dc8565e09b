"""A set of 64-bit hashes in 8 MiB, with false positives and no false negatives."""

import numpy as np
from numpy.typing import NDArray

_BIT_COUNT = 1 << 26  # 100,000 hashes give 0.15% of false positives


class HashFilter:
    """One thread may add hashes while another matches them."""

    def __init__(self) -> None:
        self._bits = np.zeros(_BIT_COUNT // 8, np.uint8)

    def add_hash(self, value: int) -> None:
        self._bits[value % _BIT_COUNT // 8] |= 1 << value % 8

    def match_hashes(self, hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
        return (self._bits[hashes % _BIT_COUNT // 8] >> hashes % 8 & 1).astype(bool)
