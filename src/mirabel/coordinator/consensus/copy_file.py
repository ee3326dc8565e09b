"""The file with a replica's own copy of the store.

It has a header, a snapshot, and the records that were applied since. The header holds the length
and checksum of the rest, and is written once the rest is durable. So an append that a crash tore
is ignored, and a file that has lost its tail is damaged.

The header's page also has two slots for the `DiskMemory`, which appends use in turn. The header
names the current one. Release 0.5.0 ignores them, and writes zeros there.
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
from mirabel.coordinator.consensus.incarnations import DiskMemory
from mirabel.coordinator.consensus.state import Generation, State
from mirabel.coordinator.storage.disk import evict_from_cache, read_if_intact

FORMAT = 4
# The format; the length and CRC-32 of the frames; the offset, length and CRC-32 of the memory.
_HEADER = struct.Struct("<IQIHHI")
_SLOT_OFFSETS = (512, 2560)  # they share no sector; five replicas take under 1,200 bytes
_HEADER_BYTES = 4096  # so that an append never rewrites its page
_FRAME_LENGTH = struct.Struct("<I")


class CopyFile:
    """Every method blocks, and only one may run at a time."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self.path: Path = config.data_dir / f"metadata{config.cluster_suffix}.copy"
        self._length = self._checksum = 0  # of the frames that this object has written
        self._slot_index = 0
        self.memory = DiskMemory()  # `read_copy` sets it, and each write saves it

    def read_copy(self) -> tuple[Generation, State | None] | None:
        """Return the promise and the state, or `None` if the file is missing or damaged."""
        if (content := self._read_frames()) is None:
            return None
        frames = _split_frames(content[0])
        self.memory = (
            msgspec.msgpack.decode(content[1], type=DiskMemory) if content[1] else DiskMemory()
        )
        promise, state = msgspec.msgpack.decode(next(frames), type=tuple[Generation, State | None])
        if state is not None:
            for record in frames:
                state.apply_record(record)
        return promise, state

    def is_intact(self) -> bool:
        """Return whether the device still has what this object has written."""
        evict_from_cache(self.path)
        content = self._read_frames()
        return content is not None and zlib.crc32(content[0], FORMAT) == self._checksum

    def replace_copy(self, promise: Generation, state: State | None) -> None:
        content = _join_frames([msgspec.msgpack.encode((promise, state))])
        self._length, self._checksum = len(content), zlib.crc32(content, FORMAT)
        header, slot_offset, memory = self._create_header()
        page = (header.ljust(slot_offset, b"\0") + memory).ljust(_HEADER_BYTES, b"\0")
        write_atomically(self.path, page + content, mode=0o600)

    def append_records(self, records: Sequence[bytes]) -> None:
        """Call `replace_copy` first, and again after a failure."""
        content, offset = _join_frames(records), _HEADER_BYTES + self._length
        self._length += len(content)
        self._checksum = zlib.crc32(content, self._checksum)
        header, slot_offset, memory = self._create_header()
        with self.path.open("r+b") as file:
            for chunks in ({slot_offset: memory, offset: content}, {0: header}):
                for position, chunk in chunks.items():
                    file.seek(position)
                    file.write(chunk)
                file.flush()
                os.fdatasync(file)

    def _create_header(self) -> tuple[bytes, int, bytes]:
        """Return the next header, and the offset and content of the slot that it names."""
        self._slot_index ^= 1
        offset, memory = _SLOT_OFFSETS[self._slot_index], msgspec.msgpack.encode(self.memory)
        fields = (self._length, self._checksum, offset, len(memory), zlib.crc32(memory))
        return _HEADER.pack(FORMAT, *fields), offset, memory

    def _read_frames(self) -> tuple[bytes, bytes] | None:
        """Return the frames and the encoded memory."""
        content = read_if_intact(self.path)
        if len(content) <= _HEADER_BYTES:
            return None
        number, length, checksum, offset, memory_length, memory_checksum = _HEADER.unpack_from(
            content
        )
        frames = content[_HEADER_BYTES : _HEADER_BYTES + length]
        if not frames or len(frames) < length or zlib.crc32(frames, number) != checksum:
            return None
        if number != FORMAT:
            raise OperationError(f"{self.path}: format is {number}, expected {FORMAT}")
        memory = content[offset : offset + memory_length]
        return (frames, memory) if zlib.crc32(memory) == memory_checksum else None


def _join_frames(frames: Sequence[bytes]) -> bytes:
    return b"".join(_FRAME_LENGTH.pack(len(frame)) + frame for frame in frames)


def _split_frames(content: bytes) -> Iterator[bytes]:
    end = 0
    while end < len(content):
        start = end + _FRAME_LENGTH.size
        end = start + _FRAME_LENGTH.unpack_from(content, end)[0]
        yield content[start:end]
