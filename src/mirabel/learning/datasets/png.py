"""The chunks of a PNG file. Pillow verifies neither checksum of the pixel data."""

import struct
import zlib
from collections.abc import Iterator

from mirabel.common.errors import InputError

CHUNK_HEADER = struct.Struct(">I4s")  # the data's length, and the type
CHECKSUM_BYTES = 4

_SIGNATURE_BYTES = 8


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
            checksum = zlib.crc32(content[start + 4 : end - CHECKSUM_BYTES])  # the type and data
            if checksum.to_bytes(CHECKSUM_BYTES) != content[end - CHECKSUM_BYTES : end]:
                raise InputError("the image cannot be decoded: its PNG data fails a checksum")
