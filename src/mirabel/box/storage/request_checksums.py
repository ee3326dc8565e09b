"""Checksums of requests' frames by id, so that an id whose other frame got no answer is noticed.

The answer to a binary tensor needs no entry, because its checksum follows from its rows.
"""

from array import array
from collections import deque
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.box.storage.hash_index import HashIndex

# A million entries take 20 MiB.
_CHUNK_COUNT_MAX = 17
_CHUNK_ENTRY_COUNT = 1 << 16
_DEDUPLICATED_ENTRY_COUNT = 1 << 13  # divides `_CHUNK_ENTRY_COUNT`
ENTRY_COUNT_MAX_PER_ID = 512  # bounds the work of one label
# These bound the work of one refusal.
_BLOCK_COUNT_MAX = 64
_BLOCK_BYTES = 4096
# An entry's low 32 bits are the checksum. The others are an answered task's index, or this flag
# and a hash of the requested model's name.
_REQUEST_FLAG = 1 << 31
# The task index of an answer to `_all` whose checksum covers `outputs`. It settles every task.
ANY_TASK_INDEX = _REQUEST_FLAG - 1


def compute_checksum(content: bytes | bytearray | memoryview) -> int:
    """Of more than `_BLOCK_COUNT_MAX` blocks, only evenly spaced ones and the length count.

    It is valid only in this process. CRC-32 is constant for data that ends with its own CRC-32.
    """
    if (byte_count := len(content)) > _BLOCK_COUNT_MAX * _BLOCK_BYTES:
        view, last_start = memoryview(content), byte_count - _BLOCK_BYTES
        starts = (index * last_start // (_BLOCK_COUNT_MAX - 1) for index in range(_BLOCK_COUNT_MAX))
        content = b"".join(view[start : start + _BLOCK_BYTES] for start in starts)
    return (hash(bytes(content)) + byte_count) % 2**32


class ChecksumEntries(NamedTuple):
    """The entries of one id."""

    entries: list[int]

    def find_unanswered_checksums(self, model_names: Collection[str], task_index: int) -> set[int]:
        """Return those that were sent to any of `model_names` and have no entry of an answer."""
        scopes = set(map(_hash_model_name, model_names))
        requested = {entry % 2**32 for entry in self.entries if entry >> 32 in scopes}
        indices = (task_index, ANY_TASK_INDEX)
        return requested - {entry % 2**32 for entry in self.entries if entry >> 32 in indices}

    def has_other_model(self, model_names: Collection[str]) -> bool:
        scopes = {entry >> 32 for entry in self.entries if entry >> 32 & _REQUEST_FLAG}
        return not scopes.issubset(map(_hash_model_name, model_names))


class RequestChecksums:
    """It has its own bound, so that refusals never evict an answered id."""

    def __init__(self) -> None:
        # The ids' hashes, and the entry at each position. The oldest chunk is last.
        self._chunks: deque[tuple[HashIndex, array[int]]] = deque(maxlen=_CHUNK_COUNT_MAX)
        self._recent_keys: set[int] = set()

    def add_request(self, request_id: str, model_name: str, checksum: int) -> None:
        self._add_entry(request_id, _hash_model_name(model_name) << 32 | checksum)

    def add_answer(self, request_id: str, task_indices: Sequence[int], checksum: int) -> None:
        for task_index in task_indices:
            self._add_entry(request_id, task_index << 32 | checksum)

    def find_entries(self, request_ids: Sequence[str]) -> dict[str, ChecksumEntries]:
        """Return at most `ENTRY_COUNT_MAX_PER_ID` entries of each distinct id that has any."""
        found: dict[str, ChecksumEntries] = {}
        hashes = np.array(list(map(_hash_id, request_ids)), np.uint64)
        count_max = ENTRY_COUNT_MAX_PER_ID
        for id_hashes, chunk_entries in self._chunks:
            for index, positions in id_hashes.find_positions(hashes, count_max).items():
                entries = found.setdefault(request_ids[index], ChecksumEntries([])).entries
                entries += [chunk_entries[p] for p in positions[: count_max - len(entries)]]
        return found

    def _add_entry(self, request_id: str, entry: int) -> None:
        id_hash = _hash_id(request_id)
        if (key := id_hash << 64 | entry) in self._recent_keys:
            return
        self._recent_keys.add(key)
        if len(self._recent_keys) == _DEDUPLICATED_ENTRY_COUNT:
            self._recent_keys.clear()
        if not self._chunks or len(self._chunks[0][1]) == _CHUNK_ENTRY_COUNT:
            self._chunks.appendleft((HashIndex(), array("Q")))
        id_hashes, entries = self._chunks[0]
        id_hashes.append_hash(id_hash)
        entries.append(entry)


def _hash_id(request_id: str) -> int:
    return hash(request_id) % 2**64


def _hash_model_name(model_name: str) -> int:
    return _REQUEST_FLAG | hash(model_name) % _REQUEST_FLAG
