"""The file with a replica's own copy of the store.

It has a header, a snapshot, and the records that were applied since. The header holds the length
and checksum of the rest, and is written once the rest is durable. So an append that a crash tore
is ignored, and a file that has lost its tail is damaged.
"""

import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from mirabel.common.errors import OperationError
from mirabel.common.files import write_atomically
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.state import Generation, State
from mirabel.coordinator.storage.disk import read_if_intact

FORMAT = 4
_HEADER = struct.Struct("<IQI")  # the format, and the length and CRC-32 of the frames
_HEADER_BYTES = 4096  # so that an append never rewrites its page
_FRAME_LENGTH = struct.Struct("<I")


class CopyFile:
    """Every method blocks, and only one may run at a time."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self.path: Path = config.data_dir / f"metadata{config.cluster_suffix}.copy"
        self._length = self._checksum = 0  # of the frames that this object has written

    def read_copy(self) -> tuple[Generation, State | None] | None:
        """Return the promise and the state, or `None` if the file is missing or damaged."""
        if (content := self._read_frames()) is None:
            return None
        frames = _split_frames(content)
        promise, state = msgspec.msgpack.decode(next(frames), type=tuple[Generation, State | None])
        if state is not None:
            for record in frames:
                state.apply_record(record)
        return promise, state

    def is_intact(self) -> bool:
        """Return whether the file still has what this object has written."""
        content = self._read_frames()
        return content is not None and zlib.crc32(content, FORMAT) == self._checksum

    def replace_copy(self, promise: Generation, state: State | None) -> None:
        content = _join_frames([msgspec.msgpack.encode((promise, state))])
        self._length, self._checksum = len(content), zlib.crc32(content, FORMAT)
        header = _HEADER.pack(FORMAT, self._length, self._checksum)
        write_atomically(self.path, header.ljust(_HEADER_BYTES, b"\0") + content, mode=0o600)

    def append_records(self, records: Sequence[bytes]) -> None:
        """Call `replace_copy` first, and again after a failure."""
        content, offset = _join_frames(records), _HEADER_BYTES + self._length
        self._length += len(content)
        self._checksum = zlib.crc32(content, self._checksum)
        header = _HEADER.pack(FORMAT, self._length, self._checksum)
        with self.path.open("r+b") as file:
            for position, chunk in ((offset, content), (0, header)):
                file.seek(position)
                file.write(chunk)
                file.flush()
                os.fdatasync(file)

    def _read_frames(self) -> bytes | None:
        content = read_if_intact(self.path)
        if len(content) <= _HEADER_BYTES:
            return None
        number, length, checksum = _HEADER.unpack_from(content)
        frames = content[_HEADER_BYTES : _HEADER_BYTES + length]
        if not frames or len(frames) < length or zlib.crc32(frames, number) != checksum:
            return None
        if number != FORMAT:
            raise OperationError(f"{self.path}: format is {number}, expected {FORMAT}")
        return frames


def _join_frames(frames: Sequence[bytes]) -> bytes:
    return b"".join(_FRAME_LENGTH.pack(len(frame)) + frame for frame in frames)


def _split_frames(content: bytes) -> Iterator[bytes]:
    end = 0
    while end < len(content):
        start = end + _FRAME_LENGTH.size
        end = start + _FRAME_LENGTH.unpack_from(content, end)[0]
        yield content[start:end]
