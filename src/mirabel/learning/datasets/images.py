"""Image decoding. Datasets and requests share it, so a model serves what it trained on."""

import contextlib
import io
import re
import warnings
from collections.abc import Callable
from pathlib import Path

import numpy as np
from PIL import ExifTags, Image, ImageOps
from PIL.JpegImagePlugin import JpegImageFile
from PIL.PngImagePlugin import PngImageFile

from mirabel.common.errors import InputError
from mirabel.learning.datasets.jpeg import compute_reduced_size, decode_colour_scans, decode_jpeg
from mirabel.learning.datasets.png import verify_pixel_chunks, verify_row_count
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import FourthChannel

IMAGE_PIXEL_COUNT_MAX = 64_000_000

REQUEST_FORMATS = ("JPEG", "PNG")
DATASET_FORMATS = (*REQUEST_FORMATS, "WEBP", "BMP", "TIFF", "GIF")
TURNED_ORIENTATIONS = (5, 6, 7, 8)  # these swap the width and the height

_16_BIT_PATTERN = re.compile(";16[BLN]")  # Pillow's raw modes, by byte order
_XMP_ORIENTATION = re.compile(rb"""tiff:Orientation\s*(?:=\s*["']|>)\s*([0-9])""")
_PHOTOMETRIC_INTERPRETATION_TAG = 262
_MODES_BY_CHANNELS = {(): "L", (1,): "L", (3,): "RGB", (4,): "RGBA"}

# Pillow warns of each malformed EXIF tag, and only the orientation matters here.
warnings.filterwarnings("ignore", category=UserWarning, module=r"PIL\.TiffImagePlugin")


def is_image_shape(input_shape: tuple[int, ...]) -> bool:
    """Return whether the shape is `[height, width]`, or that with 1, 3 or 4 channels last."""
    return len(input_shape) >= 2 and input_shape[2:] in _MODES_BY_CHANNELS


def open_image(
    content: bytes | memoryview,
    pixel_count_max: int = IMAGE_PIXEL_COUNT_MAX,
    formats: tuple[str, ...] = REQUEST_FORMATS,
    create_file: Callable[[bytes | memoryview], io.BytesIO] = io.BytesIO,
) -> Image.Image:
    """Parse the header and verify a PNG's checksums, or raise `InputError`."""
    try:
        image = Image.open(create_file(content), formats=formats)
    except Image.DecompressionBombError:
        raise InputError(f"the image exceeds the limit of {pixel_count_max} pixels") from None
    except Exception:
        raise InputError(f"not a {', '.join(formats[:-1])} or {formats[-1]} image") from None
    check_pixel_count(image.width, image.height, pixel_count_max)
    if image.format == "PNG":
        verify_pixel_chunks(memoryview(content))
    return image


def check_pixel_count(width: int, height: int, pixel_count_max: int) -> None:
    if width * height > pixel_count_max:
        raise InputError(f"the image has {width}x{height} pixels, the limit is {pixel_count_max}")


def has_deep_pixels(image: Image.Image) -> bool:
    """Return whether an image that is not yet loaded has over 8 bits per channel."""
    # Pillow opens 16-bit colour in an 8-bit mode.
    return image.mode[0] in "IF" or bool(_16_BIT_PATTERN.search(str(getattr(image, "tile", ""))))


def read_xmp_orientation(xmp: bytes) -> int:
    match = _XMP_ORIENTATION.search(xmp)
    return int(match[1]) if match else 1


def read_upright_size(path: Path) -> tuple[tuple[int, int], bool]:
    """Return the upright width and height, and whether the stored ones are swapped."""
    try:
        with Image.open(path, formats=DATASET_FORMATS) as image:
            is_turned = False
            with contextlib.suppress(Exception):  # as in `decode_image`, which reports any damage
                check_pixel_count(*image.size, IMAGE_PIXEL_COUNT_MAX)
                if image.format == "TIFF":
                    image.load()
                is_turned = _find_orientation(image) in TURNED_ORIENTATIONS
            return (image.size[::-1] if is_turned else image.size), is_turned
    except Exception as error:
        raise InputError(f"the image cannot be read: {error}") from None


def _find_orientation(image: Image.Image) -> object:
    """Also record that of the XMP data in the image's EXIF tags."""
    exif = image.getexif()
    if isinstance(xmp := image.info.get("xmp"), bytes) and image.format != "TIFF":
        # Pillow misses some forms of XML. It has already turned a TIFF while loading it.
        exif.setdefault(ExifTags.Base.Orientation, read_xmp_orientation(xmp))
    return exif.get(ExifTags.Base.Orientation)


def decode_image(
    content: bytes | memoryview | Image.Image,
    input_shape: tuple[int, ...],
    fourth_channel: FourthChannel = "alpha",
    *,
    allows_14_bits: bool = False,
) -> Array:
    """Return UINT8 pixels of `input_shape`, or raise `InputError`.

    The whole image is turned upright by its EXIF tag and resized, whatever its aspect ratio.
    `content` may be the result of `open_image`. `allows_14_bits` is for a caller that has other
    images, from which it can tell a dark 16-bit image from a 14-bit one.
    """
    image = content if isinstance(content, Image.Image) else open_image(content)
    height, width = input_shape[:2]
    mode = _MODES_BY_CHANNELS[input_shape[2:]]
    if fourth_channel == "data" and not image.has_transparency_data:
        raise InputError(
            f"the image's mode is {image.mode}, expected RGBA: the model's fourth channel is data"
        )
    try:
        if isinstance(image, JpegImageFile):
            image = decode_jpeg(image, input_shape, mode)
        is_deep = has_deep_pixels(image)
        if isinstance(image, PngImageFile):
            _load_png(image)
        image.load()
        with contextlib.suppress(Exception):  # malformed EXIF has no orientation, as in a viewer
            _find_orientation(image)
            image.info.pop("exif", None)  # `exif_transpose` would take 10 ms to write it anew
            ImageOps.exif_transpose(image, in_place=True)
        if is_deep:
            image = _reduce_bit_depth(image, 1 << (12 if allows_14_bits else 14))
        if image.mode != mode:
            image = image.convert(mode)
        if fourth_channel == "data":  # Pillow would multiply the colours by it
            image = Image.merge(
                mode, [_resize_image(band, width, height) for band in image.split()]
            )
        else:
            image = _resize_image(image, width, height)
    except InputError:
        raise
    except Exception as error:  # Pillow documents only some of what a damaged file raises
        raise InputError(f"the image cannot be decoded: {error}") from None
    return np.asarray(image).reshape(input_shape)


def decode_colour_jpeg(
    header: bytes, scans: bytes, size: tuple[int, int], input_shape: tuple[int, ...]
) -> bytes:
    """Return the pixels of `decode_image` for an upright colour JPEG and a colour model.

    It skips Pillow's parsers, which hold the GIL, so that several threads can decode at once.
    """
    image = decode_colour_scans(header, scans, compute_reduced_size(*size, input_shape))
    return _resize_image(image, input_shape[1], input_shape[0]).tobytes()


def _resize_image(image: Image.Image, width: int, height: int) -> Image.Image:
    return image.resize((width, height), Image.Resampling.BILINEAR, reducing_gap=2.0)


def _load_png(image: PngImageFile) -> None:
    """Pillow leaves missing rows zero, so other files need no second decompression."""
    if image.fp is None:  # an earlier call has loaded it
        return
    file = image.fp
    last_row = image.crop((0, image.height - 1, image.width, image.height))
    if image.info.get("interlace") or not any(last_row.tobytes()):
        verify_row_count(file)


def _reduce_bit_depth(image: Image.Image, peak_min: int) -> Image.Image:
    """Keep the high byte. Scaling by the peak would give each frame another brightness."""
    if image.mode in ("I", "F"):
        raise InputError("the image has 32 bits per pixel, expected 8 or 16")
    pixels = np.asarray(image)
    is_grey = pixels.ndim == 2
    peak = int(pixels.max() if is_grey else pixels[..., :3].max())
    if peak and not is_grey:  # Pillow has dropped the low bytes
        peak = peak << 8 | 0xFF
    if 0 < peak < peak_min:
        raise InputError(
            f"the 16-bit image has no value above {peak}, as from a 10-bit to 14-bit camera, so it "
            "would be too dark; scale its values to 0-65535, or save it with 8 bits"
        )
    if is_grey and getattr(image, "tag_v2", {}).get(_PHOTOMETRIC_INTERPRETATION_TAG) == 0:
        pixels = ~pixels  # 0 is white in this TIFF; Pillow inverts only up to 8 bits
    return Image.fromarray((pixels >> 8).astype(np.uint8)) if is_grey else image
