"""Find the positions of 64-bit hashes in a growing list, in logarithmic time and 12 bytes each."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

_UNSORTED_COUNT_MAX = 4096


class HashIndex:
    def __init__(self, hashes: ArrayLike = ()) -> None:
        self._sorted_hashes = np.empty(0, np.uint64)
        self._sorted_positions = np.empty(0, np.uint32)
        self._unsorted_hashes: list[int] = []
        self._merge_hashes(np.asarray(hashes, np.uint64))

    def __len__(self) -> int:
        return len(self._sorted_hashes) + len(self._unsorted_hashes)

    def append_hash(self, value: int) -> None:
        self._unsorted_hashes.append(value)
        if len(self._unsorted_hashes) == _UNSORTED_COUNT_MAX:
            self._merge_hashes(np.array(self._unsorted_hashes, np.uint64))
            self._unsorted_hashes.clear()

    def find_positions(self, hashes: NDArray[np.uint64]) -> dict[int, list[int]]:
        """Return the ascending positions of each distinct `hashes[i]` that has any, by `i`."""
        starts = self._sorted_hashes.searchsorted(hashes, "left")
        stops = self._sorted_hashes.searchsorted(hashes, "right")
        found = {
            index: self._sorted_positions[starts[index] : stops[index]].tolist()
            for index in np.flatnonzero(stops > starts).tolist()
        }
        indices = {value: index for index, value in enumerate(hashes.tolist())}
        for position, value in enumerate(self._unsorted_hashes, len(self._sorted_hashes)):
            if value in indices:
                found.setdefault(indices[value], []).append(position)
        return found

    def _merge_hashes(self, hashes: NDArray[np.uint64]) -> None:
        order = hashes.argsort(kind="stable")
        targets = self._sorted_hashes.searchsorted(hashes[order], "right")
        positions = len(self._sorted_hashes) + order
        self._sorted_positions = np.insert(self._sorted_positions, targets, positions)
        self._sorted_hashes = np.insert(self._sorted_hashes, targets, hashes[order])
