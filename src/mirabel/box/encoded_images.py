"""Decode the JPEG and PNG files of a request, at a cost that is predicted and limited.

A request is admitted on its headers, and decoded with its batch. Both steps raise `InputError`.
Pillow parses metadata in Python, and a small file can hold seconds of it. So it gets only the
segments that determine the pixels, and the orientation.
"""

import contextlib
import functools
import itertools
import math
import struct
import zlib
from dataclasses import dataclass, field

# Pillow would import these during the first request.
from PIL import Image, JpegImagePlugin, PngImagePlugin, TiffImagePlugin  # noqa: F401

from mirabel.box.decoding_budget import STEP_BYTES, BudgetedFile, DecodingBudget
from mirabel.common.errors import InputError
from mirabel.learning.datasets import jpeg, jpeg_padding, png
from mirabel.learning.datasets.images import (
    TURNED_ORIENTATIONS,
    check_pixel_count,
    decode_colour_jpeg,
    decode_image,
    open_image,
    read_xmp_orientation,
)
from mirabel.learning.model.spec import FourthChannel

PIXEL_COUNT_MAX = 1 << 25  # 8K UHD fits

_JPEG_SEGMENT_COUNT_MAX = 256
_JPEG_TABLE_BYTES_MAX = 8192
_SCAN_HEADER_BYTES_MAX = 16  # with four channels
_CACHED_HEADER_COUNT, _CACHED_HEADER_BYTES_MAX = 64, 4096
_UNSEARCHED_BYTES_MAX, _UNSEARCHED_PIXEL_COUNT_MAX = 1 << 19, 1920 * 1080
_XMP_SEGMENT_START = b"http://ns.adobe.com/xap/1.0/\0"
_COLOUR_SEGMENT_BYTES_MAX = 16  # a longer APP0 or APP14 holds a thumbnail

_PNG_CHUNK_COUNT_MAX = 4096
_PNG_PADDING_BYTES_MAX = 1 << 16  # beyond twice the size of the decompressed rows
_PNG_START = b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR"
_PNG_HEADER = struct.Struct(">16xII9x")
_PNG_PIXEL_FORMAT = struct.Struct("24xBB")
_EXIF_KEYWORD, _XMP_KEYWORD = b"Raw profile type exif", b"XML:com.adobe.xmp"  # of text chunks

_METADATA_BYTES_MAX = 1 << 16
_EXIF_TAG_COUNT_MAX = 256
_ORIENTATION_TAG, _SHORT_TYPE = 0x0112, 3
_ORIENTATION_EXIF = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0%c\0\0\0\0\0\0"

Image.preinit()


@dataclass(slots=True)
class _JpegHeader:
    content: bytes = b""  # without metadata, up to the data of the first scan
    byte_count: int = 0  # of the original
    width: int = 0
    height: int = 0
    byte_ns: int = 0
    is_colour: bool = False
    has_one_scan: bool = False  # libjpeg decodes no further one
    is_motion_jpeg: bool = False
    exif: bytes = b""
    xmp: bytes = b""


@dataclass(slots=True)
class _StrippedFile:
    parts: list[bytes | memoryview]
    width: int = 0
    height: int = 0
    decode_ns: float = 0.0  # the coefficients are upper fits, from journal/encoded-images.md
    exif: bytes = b""
    xmp: bytes = b""
    colour_header: bytes = b""  # of a colour JPEG for a colour model, whose scans follow it
    texts: dict[bytes, tuple[bytes, bytes]] = field(default_factory=dict)  # chunk types and data


class EncodedImages:
    """The files of one request."""

    def __init__(
        self, input_shape: tuple[int, ...], fourth_channel: FourthChannel = "alpha"
    ) -> None:
        self.decode_s = 0.0  # the predicted duration of `decode_rows` on the reference CPU
        self._input_shape = input_shape
        self._fourth_channel = fourth_channel
        self._files: list[_StrippedFile] = []

    def add_file(self, content: bytes) -> None:
        if content.startswith(b"\xff\xd8\xff"):
            file = _strip_jpeg(bytes(content), self._input_shape, is_first=not self._files)
        elif content.startswith(_PNG_START) and len(content) >= _PNG_HEADER.size:
            file = _strip_png(memoryview(content))
        else:
            raise InputError("not a JPEG or PNG image")
        check_pixel_count(file.width, file.height, PIXEL_COUNT_MAX)
        self._files.append(file)
        resize_ns = 300_000 + 25 * math.prod(self._input_shape[:2]) + 120 * file.height
        self.decode_s += 1e-9 * (resize_ns + file.decode_ns)

    def list_sizes(self) -> list[tuple[int, int]]:
        """Return each upright image's width and height."""
        return [
            (file.height, file.width)
            if (file.exif or file.xmp or file.texts)
            and _read_orientation(file) in TURNED_ORIENTATIONS
            else (file.width, file.height)
            for file in self._files
        ]

    def decode_rows(self) -> bytes:
        rows, budget = [], DecodingBudget(self.decode_s)
        for file in self._files:
            orientation = _read_orientation(file) if file.exif or file.xmp or file.texts else 1
            if file.colour_header and not 2 <= orientation <= 8:
                size, scans = (file.width, file.height), bytes(file.parts[1])
                rows.append(decode_colour_jpeg(file.colour_header, scans, size, self._input_shape))
                continue
            if (content := b"".join(file.parts)).startswith(_PNG_START):
                create_file = functools.partial(BudgetedFile, budget)
                image = open_image(content, PIXEL_COUNT_MAX, create_file=create_file)
                image.decodermaxblock = STEP_BYTES  # type: ignore[attr-defined]
            else:
                image = open_image(content, PIXEL_COUNT_MAX)
            if 2 <= orientation <= 8:
                image.info["exif"] = _ORIENTATION_EXIF % orientation
            rows.append(decode_image(image, self._input_shape, self._fourth_channel).tobytes())
        return b"".join(rows)


def _strip_jpeg(content: bytes, input_shape: tuple[int, ...], is_first: bool) -> _StrippedFile:
    header_end = content.find(b"\xff\xda", 0, _CACHED_HEADER_BYTES_MAX) + _SCAN_HEADER_BYTES_MAX
    try:  # a camera's frames have the same header
        header = _strip_known_header(content[:header_end])
    except InputError:  # also if that marker was a thumbnail's
        header = _strip_jpeg_header(content)
    scans = memoryview(content)[header.byte_count :]
    file = _StrippedFile([header.content, scans], header.width, header.height)
    file.exif, file.xmp = header.exif, header.xmp
    # A search of the scans releases the GIL, which the event loop then waits for. In one small file
    # with a single scan, it could only find padding that costs a few milliseconds.
    is_small = (
        len(scans) <= _UNSEARCHED_BYTES_MAX
        and file.width * file.height <= _UNSEARCHED_PIXEL_COUNT_MAX
    )
    is_simple = is_first and is_small and header.has_one_scan and content.endswith(b"\xff\xd9")
    markers = jpeg_padding.list_markers(
        scans[-2:] if is_simple and not header.is_motion_jpeg else scans
    )
    scan_count = 1 + markers.count(jpeg.START_OF_SCAN)  # each visits every block
    file.decode_ns = header.byte_ns * len(scans) + 0.5 * file.width * file.height * (1 + scan_count)
    file.decode_ns += 8 * math.prod(jpeg.compute_reduced_size(file.width, file.height, input_shape))
    # These files are decoded three times or twice, if libjpeg warns of their padding.
    if header.is_motion_jpeg:
        file.decode_ns = 3 * file.decode_ns + 500 * jpeg_padding.count_restart_markers(markers)
    elif jpeg_padding.has_zero_padding(scans, markers):
        file.decode_ns *= 2
    if header.is_colour and input_shape[2:] == (3,):
        file.colour_header = header.content
    return file


def _strip_jpeg_header(content: bytes) -> _JpegHeader:
    view, header = memoryview(content), _JpegHeader()
    parts: list[bytes | memoryview] = [view[:2]]
    baseline_channel_count = b""
    segments = itertools.islice(jpeg.generate_segments(view), _JPEG_SEGMENT_COUNT_MAX)
    for marker, start, end in segments:
        data = view[start + jpeg.SEGMENT_HEADER_BYTES : end]
        if marker == jpeg.START_OF_SCAN:
            break
        if jpeg.is_motion_jpeg_segment(marker, view[start:end]):
            header.is_motion_jpeg = True
            parts.append(jpeg.MOTION_JPEG_SEGMENT)
        elif marker < jpeg.APP0 or (
            marker in (jpeg.APP0, jpeg.APP14) and len(data) <= _COLOUR_SEGMENT_BYTES_MAX
        ):
            parts.append(view[start:end])
        if marker in jpeg.START_OF_FRAME:
            if marker not in jpeg.HUFFMAN_DCT_FRAMES:  # a few bytes of those can take a second
                raise InputError(
                    "the JPEG is lossless, hierarchical or arithmetic-coded, "
                    "expected baseline or progressive"
                )
            header.height, header.width = int.from_bytes(data[1:3]), int.from_bytes(data[3:5])
            header.byte_ns = 10 if marker in jpeg.BASELINE_FRAMES else 40
            baseline_channel_count = bytes(data[5:6]) if marker in jpeg.BASELINE_FRAMES else b""
            header.is_colour = bytes(data[:6:5]) == b"\x08\x03"  # its bits and channels
        elif marker == jpeg.APP1 and bytes(data[:6]) == b"Exif\0\0":
            header.exif = header.exif or bytes(data)
        elif marker == jpeg.APP1 and bytes(data[: len(_XMP_SEGMENT_START)]) == _XMP_SEGMENT_START:
            header.xmp = bytes(data)
    if marker != jpeg.START_OF_SCAN or sum(map(len, parts)) > _JPEG_TABLE_BYTES_MAX:
        raise InputError("the image has too many segments or tables")
    if end > min(len(content), start + _SCAN_HEADER_BYTES_MAX):
        raise InputError("the JPEG's header is truncated or damaged")
    header.has_one_scan = bool(data) and data[:1] == baseline_channel_count
    header.content, header.byte_count = b"".join([*parts, view[start:end]]), end
    return header


_strip_known_header = functools.lru_cache(_CACHED_HEADER_COUNT)(_strip_jpeg_header)


def _strip_png(content: memoryview) -> _StrippedFile:
    width, height = _PNG_HEADER.unpack_from(content)
    file = _StrippedFile([content[: _PNG_HEADER.size]], width, height, 6 * len(content))
    bit_depth, colour_type = _PNG_PIXEL_FORMAT.unpack_from(content)
    pixel_bytes = bit_depth * png.CHANNEL_COUNTS.get(colour_type, 1) / 8
    file.decode_ns += 29 * width * height * max(1.0, pixel_bytes / 3)  # fitted to 8-bit RGB
    pixels_end, padding_bytes = None, -2 * png.compute_stream_bytes(content)
    for index, (chunk_type, start, end) in enumerate(png.generate_chunks(content)):
        if index == _PNG_CHUNK_COUNT_MAX:
            raise InputError(f"the image has too many chunks, the limit is {_PNG_CHUNK_COUNT_MAX}")
        if chunk_type == b"IDAT":
            if pixels_end not in (None, start):  # the chunk between may be one with a damaged type
                raise InputError("the image cannot be decoded: its IDAT chunks are not consecutive")
            pixels_end = end
            if (padding_bytes := padding_bytes + len(content[start:end])) > _PNG_PADDING_BYTES_MAX:
                raise InputError(f"the PNG has over {_PNG_PADDING_BYTES_MAX} bytes of padding")
        elif chunk_type != b"IEND" and end - start <= _METADATA_BYTES_MAX:
            # The decoder never sees a dropped chunk, which may be one with a damaged type.
            png.verify_chunk(content, start, end)
        data = content[start + png.CHUNK_HEADER.size : end - png.CHECKSUM_BYTES]
        data = data[:_METADATA_BYTES_MAX]
        if chunk_type in (b"IDAT", b"PLTE", b"tRNS", b"IEND"):
            file.parts.append(content[start:end])
            file.decode_ns += 6000
        elif chunk_type == b"eXIf":
            file.exif = bytes(data)
        elif chunk_type in (b"tEXt", b"zTXt", b"iTXt"):
            keyword, _, text = bytes(data).partition(b"\0")
            if keyword in (_EXIF_KEYWORD, _XMP_KEYWORD):
                file.texts[keyword] = (chunk_type, text)
    return file


def _read_png_text(file: _StrippedFile, keyword: bytes) -> bytes:
    chunk_type, text = file.texts.get(keyword, (b"tEXt", b""))
    if is_compressed := chunk_type == b"zTXt":
        text = text[1:]
    elif chunk_type == b"iTXt":  # two flags, a language and a translated keyword come first
        is_compressed, text = text.startswith(b"\1"), text[2:].split(b"\0", 2)[-1]
    with contextlib.suppress(zlib.error):
        return zlib.decompressobj().decompress(text, _METADATA_BYTES_MAX) if is_compressed else text
    return b""


def _read_orientation(file: _StrippedFile) -> int:
    """Return the orientation in the EXIF data, or else in the XMP data, as Pillow does."""
    exif = file.exif
    with contextlib.suppress(ValueError):  # ImageMagick's profile is hexadecimal after three lines
        digits = _read_png_text(file, _EXIF_KEYWORD).split(b"\n", 3)[-1].replace(b"\n", b"")
        exif = exif or bytes.fromhex(digits[: len(digits) // 2 * 2].decode())
    if tiff := exif.removeprefix(b"Exif\0\0"):
        order = "<" if tiff.startswith(b"II") else ">"
        with contextlib.suppress(struct.error):
            (start,) = struct.unpack_from(order + "4xI", tiff)
            (tag_count,) = struct.unpack_from(order + "H", tiff, start)
            for index in range(min(tag_count, _EXIF_TAG_COUNT_MAX)):
                offset = start + 2 + 12 * index
                tag, kind, value = struct.unpack_from(order + "HH4x4s", tiff, offset)
                if tag == _ORIENTATION_TAG:
                    code = "H" if kind == _SHORT_TYPE else "I"
                    return int(struct.unpack_from(order + code, value)[0])
    return read_xmp_orientation(file.xmp or _read_png_text(file, _XMP_KEYWORD))
