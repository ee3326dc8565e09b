"""One record per offered request, in compressed blocks.

A record holds what the client observed, not a verdict: `classify_outcomes` is the only code that
decides what is late. A file is a sequence of blocks, each an 8-byte payload length and a zstd frame
with a checksum, followed by a zero length and the number of requests that the shard scheduled.
"""

import struct
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from enum import IntEnum
from pathlib import Path

import numpy as np
import zstandard
from numpy.typing import NDArray

from mirabel.common.errors import InputError
from mirabel.harness.history.run import get_history_directory

REQUEST_DTYPE = np.dtype(
    [
        ("scheduled_us", "<i8"),  # the scheduled arrival
        ("send_lag_us", "<u4"),  # from the scheduled arrival to just before the send or connect
        ("latency_us", "<u4"),  # from the scheduled arrival to the reply, error or timeout
        ("box_index", "<u4"),
        ("version", "<u4"),  # the answer's model_version; 0 if it named none
        ("status", "<u2"),  # the HTTP status, STATUS_NO_REPLY or STATUS_NO_CONNECTION
        ("task_index", "u1"),
        ("correct", "?"),  # the answer's label equals the true label
    ]
)
Requests = NDArray[np.void]

STATUS_NO_REPLY = 0
STATUS_NO_CONNECTION = 1
STATUS_ANSWERED = 200
STATUS_REFUSED = 503
STATUS_EXPIRED = 504

BLOCK_RECORD_COUNT = 30_000  # a power of two would alias in the cache during the transposition
_BLOCK_BYTES_MAX = 2 << 20
_PENDING_BLOCK_COUNT_MAX = 128
_OPAQUE_DTYPE = np.dtype((np.void, REQUEST_DTYPE.itemsize))  # copied whole, not field by field
_INTEGER = struct.Struct("<Q")


class Outcome(IntEnum):
    CORRECT = 0
    WRONG = 1
    REFUSED = 2
    LATE = 3
    LOST = 4
    UNREACHABLE = 5


OUTCOME_NAMES = tuple(outcome.name.lower() for outcome in Outcome)


def classify_outcomes(requests: Requests, deadline_ms: float) -> NDArray[np.uint8]:
    """Return each request's `Outcome`. A status outside the protocol, such as 500, is lost."""
    status = requests["status"]
    answered, refused = status == STATUS_ANSWERED, status == STATUS_REFUSED
    overdue = requests["latency_us"] > deadline_ms * 1000
    outcomes = np.full(len(requests), Outcome.LOST, np.uint8)
    np.copyto(outcomes, ~requests["correct"], where=answered)
    outcomes[refused] = Outcome.REFUSED
    outcomes[((answered | refused) & overdue) | (status == STATUS_EXPIRED)] = Outcome.LATE
    outcomes[status == STATUS_NO_CONNECTION] = Outcome.UNREACHABLE
    return outcomes


class RequestWriter:
    """Appends one shard's records, in any order. Create it after any fork.

    A thread compresses and writes, so `append_requests` costs one copy. It blocks only when the
    disk is `_PENDING_BLOCK_COUNT_MAX` blocks (4 million records) behind.
    """

    def __init__(self, directory: Path, shard_name: str) -> None:
        self._file = (get_history_directory(directory) / f"{shard_name}.requests").open("xb")
        self._compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
        self._executor = ThreadPoolExecutor(1, "history")
        self._pending: deque[Future[None]] = deque()
        self._block = np.empty(BLOCK_RECORD_COUNT, _OPAQUE_DTYPE)
        self._block_length = 0

    def append_requests(self, requests: Requests) -> None:
        """Copy `requests`, an array of `REQUEST_DTYPE`."""
        requests = requests.astype(REQUEST_DTYPE, casting="no", copy=False).view(_OPAQUE_DTYPE)
        while len(requests):
            count = min(len(requests), BLOCK_RECORD_COUNT - self._block_length)
            self._block[self._block_length : self._block_length + count] = requests[:count]
            self._block_length += count
            requests = requests[count:]
            if self._block_length == BLOCK_RECORD_COUNT:
                self._submit_block()

    def close(self, scheduled_count: int) -> None:
        """Finish the file. The check fails unless it holds `scheduled_count` records."""
        with self._file, self._executor:
            if self._block_length:
                self._submit_block()
            for future in self._pending:
                future.result()
            self._file.write(_INTEGER.pack(0) + _INTEGER.pack(scheduled_count))

    def _submit_block(self) -> None:
        pending = self._pending
        while pending and (pending[0].done() or len(pending) >= _PENDING_BLOCK_COUNT_MAX):
            pending.popleft().result()
        pending.append(self._executor.submit(self._write_block, self._block[: self._block_length]))
        self._block = np.empty(BLOCK_RECORD_COUNT, _OPAQUE_DTYPE)
        self._block_length = 0

    def _write_block(self, block: Requests) -> None:
        # Transposing puts equal byte positions together; most of those runs are nearly constant.
        planes = np.ascontiguousarray(block.view(np.uint8).reshape(len(block), -1).T)
        payload = self._compressor.compress(planes.data)
        self._file.write(_INTEGER.pack(len(payload)) + payload)


class RequestFile:
    """One shard's records. `scheduled_count` stays `None` if the writer never closed the file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.record_count = 0
        self.scheduled_count: int | None = None

    def read_blocks(self) -> Iterator[Requests]:
        """Yield every complete block. The counts are final once the iterator is exhausted."""
        self.record_count = 0
        with self.path.open("rb") as file:
            while len(header := file.read(_INTEGER.size)) == _INTEGER.size:
                (length,) = _INTEGER.unpack(header)
                if length > _BLOCK_BYTES_MAX:
                    raise InputError(f"{self.path}: corrupt block length {length}")
                expected_length = length or _INTEGER.size
                if len(payload := file.read(expected_length)) < expected_length:
                    return
                if length == 0:
                    (self.scheduled_count,) = _INTEGER.unpack(payload)
                    return
                block = self._decode_block(payload)
                self.record_count += len(block)
                yield block

    def _decode_block(self, payload: bytes) -> Requests:
        try:
            if zstandard.frame_content_size(payload) > _BLOCK_BYTES_MAX:
                raise ValueError(f"the content exceeds {_BLOCK_BYTES_MAX} bytes")
            planes = np.frombuffer(zstandard.decompress(payload), np.uint8)
            rows = np.ascontiguousarray(planes.reshape(REQUEST_DTYPE.itemsize, -1).T)
        except (zstandard.ZstdError, ValueError) as error:
            raise InputError(
                f"{self.path}: corrupt block after record {self.record_count}: {error}"
            ) from None
        return rows.reshape(-1).view(REQUEST_DTYPE)


def list_request_files(directory: Path) -> list[RequestFile]:
    paths = sorted(get_history_directory(directory).glob("*.requests"))
    return [RequestFile(path) for path in paths]
