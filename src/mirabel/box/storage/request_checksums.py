"""Checksums of requests' frames by id, so that an id whose other frame got no answer is noticed.

The answer to a binary tensor needs no entry, because its checksum follows from its rows.
`source_hash` is the SipHash of `hash`, with a key that changes only with Python's minor version.
"""

import functools
from array import array
from collections import deque
from collections.abc import Collection, Sequence
from importlib.util import source_hash
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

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
# `saved_at_s` is the wall time at which the entry was first written to a file, or 0.
RECORD_DTYPE = np.dtype([("id_hash", "<u8"), ("entry", "<u8"), ("saved_at_s", "<u4")])


def compute_checksum(content: bytes | bytearray | memoryview) -> int:
    """Of more than `_BLOCK_COUNT_MAX` blocks, only evenly spaced ones and the length count.

    CRC-32 is constant for data that ends with its own CRC-32.
    """
    if (byte_count := len(content)) > _BLOCK_COUNT_MAX * _BLOCK_BYTES:
        view, last_start = memoryview(content), byte_count - _BLOCK_BYTES
        starts = (index * last_start // (_BLOCK_COUNT_MAX - 1) for index in range(_BLOCK_COUNT_MAX))
        content = b"".join(view[start : start + _BLOCK_BYTES] for start in starts)
    return (int.from_bytes(source_hash(content)) + byte_count) & 0xFFFFFFFF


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
        # The ids' hashes, the entry at each position, and `saved_at_s` of each imported entry.
        # The oldest chunk is last.
        self._chunks: deque[tuple[HashIndex, array[int], array[int]]] = deque(
            maxlen=_CHUNK_COUNT_MAX
        )
        self._recent_keys: set[int] = set()

    def import_records(self, records: NDArray[np.void]) -> None:
        """Call this before any entry is added. `records` is from `export_records`."""
        for start in range(0, len(records), _CHUNK_ENTRY_COUNT):
            part = records[start : start + _CHUNK_ENTRY_COUNT]
            entries = array("Q", part["entry"].astype(np.uint64).tobytes())
            times_s = array("I", part["saved_at_s"].astype(np.uint32).tobytes())
            self._chunks.appendleft((HashIndex(part["id_hash"]), entries, times_s))

    def export_records(self) -> NDArray[np.void]:
        """Return every entry as `RECORD_DTYPE`, oldest first."""
        parts = [np.zeros(0, RECORD_DTYPE)]
        for id_hashes, entries, times_s in reversed(self._chunks):
            parts.append(part := np.zeros(len(entries), RECORD_DTYPE))
            part["id_hash"], part["entry"] = id_hashes.list_hashes(), entries
            part["saved_at_s"][: len(times_s)] = times_s
        return np.concatenate(parts)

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
        for id_hashes, chunk_entries, _ in self._chunks:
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
            self._chunks.appendleft((HashIndex(), array("Q"), array("I")))
        id_hashes, entries, _ = self._chunks[0]
        id_hashes.append_hash(id_hash)
        entries.append(entry)


def _hash_id(request_id: str) -> int:
    return int.from_bytes(source_hash(request_id.encode()))


@functools.lru_cache(maxsize=128)
def _hash_model_name(model_name: str) -> int:
    return _REQUEST_FLAG | _hash_id(ascii(model_name)) % _REQUEST_FLAG
