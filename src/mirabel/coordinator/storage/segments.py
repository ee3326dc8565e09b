"""The format of an upload log segment.

A segment is a sequence of records. A record is a header and a payload, each padded to whole
blocks. The header is `MAGIC`, a checksum, a length and an `UploadEntry` in MessagePack; the entry's
digest covers the payload.

The checksum also covers the segment's name, which has a random part that no box learns. A scan can
therefore skip damage and search for the next header without mistaking a payload for one.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import blake3
import msgspec

from mirabel.common.files import Bytes, compute_digest
from mirabel.common.structs import Digest, Identifier, Message, PositiveInt
from mirabel.coordinator.storage.buffers import BLOCK_BYTES
from mirabel.coordinator.storage.disk import Disk, is_media_error

MAGIC = b"MFU1"  # the last character is the format's version
_PREFIX = struct.Struct("<4s16sI")
_HEADER_BYTES_MAX = 16 * BLOCK_BYTES


class UploadEntry(Message, frozen=True, array_like=True):
    round: PositiveInt
    box_id: Identifier
    digest: Digest
    size: PositiveInt
    summary: bytes  # what the aggregator needs to weight the update without reading it


class StoredUpload(NamedTuple):
    entry: UploadEntry
    segment_name: str
    offset: int  # of the payload


def pad_size(size: int) -> int:
    return size + -size % BLOCK_BYTES


def encode_header(segment_name: str, entry: UploadEntry) -> bytes:
    body = msgspec.msgpack.encode(entry)
    if _PREFIX.size + len(body) > _HEADER_BYTES_MAX:
        raise ValueError(f"the header has {len(body)} bytes; the limit is {_HEADER_BYTES_MAX}")
    return _PREFIX.pack(MAGIC, _compute_checksum(segment_name, body), len(body)) + body


def read_payload(disk: Disk, upload: StoredUpload) -> Bytes | None:
    """Return the payload, or `None` if it does not match its digest."""
    payload = disk.read_blocks(upload.segment_name, upload.offset, upload.entry.size)
    return payload if compute_digest(payload) == upload.entry.digest else None


def scan_segment(disk: Disk, segment_name: str, size: int) -> Iterator[StoredUpload | None]:
    """Yield each intact record, and `None` for each torn or corrupt block or payload."""
    offset = 0
    while offset < size:
        header = _read_header(disk, segment_name, offset)
        if header is None:
            offset += BLOCK_BYTES
            yield None
            continue
        entry, header_size = header
        upload = StoredUpload(entry, segment_name, offset + pad_size(header_size))
        offset = upload.offset + pad_size(entry.size)
        payload = _read_intact_blocks(disk, segment_name, upload.offset, entry.size)
        yield upload if compute_digest(payload) == entry.digest else None


def _read_header(disk: Disk, segment_name: str, offset: int) -> tuple[UploadEntry, int] | None:
    """Read only the header's own blocks, so that a later unreadable block does not hide it."""
    content = _read_intact_blocks(disk, segment_name, offset, BLOCK_BYTES)
    if len(content) < _PREFIX.size:
        return None
    magic, checksum, body_size = _PREFIX.unpack_from(content)
    header_size = _PREFIX.size + body_size
    if magic != MAGIC or header_size > _HEADER_BYTES_MAX:
        return None
    if header_size > len(content):
        content = _read_intact_blocks(disk, segment_name, offset, header_size)
    body = bytes(content[_PREFIX.size : header_size])
    if checksum != _compute_checksum(segment_name, body):
        return None
    return msgspec.msgpack.decode(body, type=UploadEntry), header_size


def _read_intact_blocks(disk: Disk, segment_name: str, offset: int, size: int) -> Bytes:
    """Return no bytes if the range has a block that the device cannot read."""
    try:
        return disk.read_blocks(segment_name, offset, size)
    except OSError as error:
        if not is_media_error(error):
            raise
        return b""


def _compute_checksum(segment_name: str, body: bytes) -> bytes:
    return blake3.blake3(segment_name.encode() + body).digest(16)
