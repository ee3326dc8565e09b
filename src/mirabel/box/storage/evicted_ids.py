"""Hashes of the ids whose requests have left the memory, so that a repeated id is still noticed."""

from collections import deque
from collections.abc import Sequence

import numpy as np

from mirabel.box.storage.hash_index import HashIndex

# A million answers take 13 MiB, and last 14 hours at 20 a second.
_CHUNK_COUNT_MAX = 17
_CHUNK_ANSWER_COUNT = 1 << 16


def _hash_id(request_id: str) -> int:
    return hash(request_id) % 2**64


class EvictedIds:
    def __init__(self) -> None:
        # The hashes, and the task's index at each position. The oldest chunk is last.
        self._chunks: deque[tuple[HashIndex, bytearray]] = deque(maxlen=_CHUNK_COUNT_MAX)

    def add_id(self, request_id: str, task_indices: Sequence[int]) -> None:
        if not self._chunks or len(self._chunks[0][1]) >= _CHUNK_ANSWER_COUNT:
            self._chunks.appendleft((HashIndex(), bytearray()))
        id_hashes, tasks = self._chunks[0]
        for task_index in task_indices:
            id_hashes.append_hash(_hash_id(request_id))
            tasks.append(task_index)

    def find_task_indices(self, request_ids: Sequence[str], count_max: int) -> dict[str, list[int]]:
        """Return the tasks of at most `count_max` answers of each distinct id that has any."""
        found: dict[str, list[int]] = {}
        hashes = np.array(list(map(_hash_id, request_ids)), np.uint64)
        for id_hashes, tasks in self._chunks:
            for index, positions in id_hashes.find_positions(hashes, count_max).items():
                task_indices = found.setdefault(request_ids[index], [])
                task_indices += [tasks[p] for p in positions[: count_max - len(task_indices)]]
        return found
