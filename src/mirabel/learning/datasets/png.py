"""The chunks of a PNG file. Pillow verifies neither the checksums nor the length of its pixels."""

import struct
import zlib
from collections.abc import Iterator
from typing import IO

from mirabel.common.errors import InputError

CHUNK_HEADER = struct.Struct(">I4s")  # the data's length, and the type
CHECKSUM_BYTES = 4
CHANNEL_COUNTS = {2: 3, 4: 2, 6: 4}  # by colour type; the others have one

_SIGNATURE_BYTES = 8
_IMAGE_HEADER = struct.Struct(">16xIIBB2xB")  # size, bit depth, colour type and interlace method
# The first column and row of each pass of an interlaced file, and their strides.
_ADAM7_PASSES = (
    (0, 0, 8, 8),
    (4, 0, 8, 8),
    (0, 4, 4, 8),
    (2, 0, 4, 4),
    (0, 2, 2, 4),
    (1, 0, 2, 2),
    (0, 1, 1, 2),
)
_INFLATE_STEP_BYTES = 4096  # gives at most 4.3 MB


def generate_chunks(content: memoryview) -> Iterator[tuple[bytes, int, int]]:
    """Yield each chunk's type, start and end, up to IEND. The last may end beyond `content`."""
    start, chunk_type = _SIGNATURE_BYTES, b""
    while chunk_type != b"IEND" and start + CHUNK_HEADER.size <= len(content):
        byte_count, chunk_type = CHUNK_HEADER.unpack_from(content, start)
        if not chunk_type.isalpha():  # padding, or damage that leaves the decoder short of rows
            return
        end = start + CHUNK_HEADER.size + byte_count + CHECKSUM_BYTES
        yield chunk_type, start, end
        start = end


def verify_pixel_chunks(content: memoryview) -> None:
    """Raise `InputError` if an IDAT chunk is truncated or fails its CRC-32."""
    for chunk_type, start, end in generate_chunks(content):
        if chunk_type == b"IDAT":
            verify_chunk(content, start, end)


def verify_chunk(content: memoryview, start: int, end: int) -> None:
    checksum = zlib.crc32(content[start + 4 : end - CHECKSUM_BYTES])  # the type and data
    if checksum.to_bytes(CHECKSUM_BYTES) != content[end - CHECKSUM_BYTES : end]:
        raise InputError("the image cannot be decoded: its PNG data fails a checksum")


def verify_row_count(file: IO[bytes]) -> None:
    """Raise `InputError` if the zlib stream ends before the last row. This decompresses it."""
    file.seek(0)
    content = memoryview(file.read())
    missing_bytes, decompressor = compute_stream_bytes(content), zlib.decompressobj()
    for chunk_type, start, end in generate_chunks(content):
        offset, data_end = file.seek(start + CHUNK_HEADER.size), end - CHECKSUM_BYTES
        while chunk_type == b"IDAT" and offset < data_end and missing_bytes:
            data = file.read(min(_INFLATE_STEP_BYTES, data_end - offset))
            if decompressor.eof or not data:
                break
            missing_bytes -= len(decompressor.decompress(data, missing_bytes))
            offset += len(data)
    if missing_bytes:
        raise InputError("the image cannot be decoded: its PNG data ends before the last row")


def compute_stream_bytes(content: memoryview) -> int:
    """Return the length of the decompressed rows, each of which starts with a filter byte."""
    width, height, bit_depth, colour_type, is_interlaced = _IMAGE_HEADER.unpack_from(content)
    pixel_bits = bit_depth * CHANNEL_COUNTS.get(colour_type, 1)
    byte_count = 0
    for column, row, column_stride, row_stride in (
        _ADAM7_PASSES if is_interlaced else ((0, 0, 1, 1),)
    ):
        if row_bits := len(range(column, width, column_stride)) * pixel_bits:
            byte_count += len(range(row, height, row_stride)) * (1 + (row_bits + 7) // 8)
    return byte_count
