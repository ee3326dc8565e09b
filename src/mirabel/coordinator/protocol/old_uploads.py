"""Reads the open round's updates and receipts as releases before 0.5.0 stored them.

Those releases sent a receipt once a majority had the update in a log, so the round's manifest must
list it. A log segment is a sequence of records: a header and a payload, each padded to whole
blocks. The header is `MAGIC`, a checksum, a length and an `UploadEntry` in MessagePack. The
checksum also covers the segment's name, so a scan can skip damage and search for the next header.
"""

import asyncio
import re
import struct
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import blake3
import msgspec

from mirabel.common.files import Bytes, compute_digest
from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.uploads import HeldUpload
from mirabel.coordinator.storage.buffers import BLOCK_BYTES
from mirabel.coordinator.storage.disk import Disk, is_media_error

MAGIC = b"MFU1"
RECEIPTS_PREFIX = "receipts/"
_PREFIX = struct.Struct("<4s16sI")
_HEADER_BYTES_MAX = 16 * BLOCK_BYTES
_NAME_PATTERN = re.compile(r"(\d+)(-[0-9a-f]+\.segment|\.fence)")


class _Record(NamedTuple):
    disk: Disk
    segment_name: str
    offset: int
    size: int

    def read_payload(self) -> Bytes:
        return self.disk.read_blocks(self.segment_name, self.offset, self.size)

    def remove(self) -> None:
        """`OldUploadLog.prune_rounds` removes the whole segment."""


class OldUploadLog:
    def __init__(self, disk: Disk | None) -> None:
        self._disk = disk
        self._file_rounds: dict[str, int] = {}

    def load_uploads(self) -> list[HeldUpload]:
        """Return the intact records. It blocks."""
        uploads: list[HeldUpload] = []
        for name, size in self._disk.list_files().items() if self._disk else ():
            if self._disk and (match := _NAME_PATTERN.fullmatch(name)):
                self._file_rounds[name] = int(match[1])
                uploads += _scan_segment(self._disk, name, size)
        return uploads

    async def prune_rounds(self, decided_round: int) -> None:
        for name, round_number in list(self._file_rounds.items()):
            if self._disk and round_number <= decided_round:
                await asyncio.to_thread(self._disk.remove_file, name)
                del self._file_rounds[name]


class _Batch(Message, frozen=True, array_like=True):
    digests: dict[str, str]  # a prefix of each, by box
    is_seal: bool  # later batches are void
    revision: int = 0  # 0 in a page's last batch, which has the page's revision


class _Page(Message, frozen=True, array_like=True):
    format: int
    round: int
    batches: tuple[_Batch, ...]


class OldReceipts:
    """The register in the metadata store. Nothing writes it once a majority is upgraded."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._pages: list[tuple[int, _Page]] | None = None  # with their revisions

    async def read_digests(self, round_number: int) -> Mapping[str, str]:
        """Return a prefix of each receipt's digest, by box."""
        if self._pages is None:
            try:
                entries = (await self._metadata.read_prefix(RECEIPTS_PREFIX)).values()
            except MetadataUnavailableError as error:
                raise UnavailableError(f"the metadata store is unavailable: {error}") from None
            decode_page = msgspec.msgpack.Decoder(_Page).decode
            self._pages = [(entry.revision, decode_page(entry.value)) for entry in entries]
        batches = {
            batch.revision or revision: batch
            for revision, page in self._pages
            if page.round == round_number
            for batch in page.batches
        }
        digests: dict[str, str] = {}
        for _, batch in sorted(batches.items()):
            digests = batch.digests | digests
            if batch.is_seal:
                break
        return digests


def _scan_segment(disk: Disk, segment_name: str, size: int) -> Iterator[HeldUpload]:
    offset = 0
    while offset < size:
        header = _read_header(disk, segment_name, offset)
        if header is None:
            offset += BLOCK_BYTES
            continue
        entry, header_size = header
        record = _Record(disk, segment_name, offset + _pad_size(header_size), entry.size)
        offset = record.offset + _pad_size(entry.size)
        if compute_digest(_read_intact_blocks(*record)) == entry.digest:
            yield HeldUpload(entry, record)


def _pad_size(size: int) -> int:
    return size + -size % BLOCK_BYTES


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
    if checksum != blake3.blake3(segment_name.encode() + body).digest(16):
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
