"""JPEG and PNG decoding. Datasets and requests share it, so a model serves what it trained on."""

import io

import numpy as np
from PIL import Image, ImageOps

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array

IMAGE_PIXEL_COUNT_MAX = 64_000_000

_FORMATS = ("JPEG", "PNG")
_MODES_BY_CHANNELS = {(): "L", (1,): "L", (3,): "RGB", (4,): "RGBA"}
_DECODING_ERRORS = (OSError, ValueError, SyntaxError, EOFError, Image.DecompressionBombError)


def is_image_shape(input_shape: tuple[int, ...]) -> bool:
    """Return whether the shape is `[height, width]`, or that with 1, 3 or 4 channels last."""
    return len(input_shape) >= 2 and input_shape[2:] in _MODES_BY_CHANNELS


def open_image(
    content: bytes | memoryview, pixel_count_max: int = IMAGE_PIXEL_COUNT_MAX
) -> Image.Image:
    """Parse the header only, or raise `InputError`. `size` and `format` predict the rest's cost."""
    try:
        image = Image.open(io.BytesIO(content), formats=_FORMATS)
    except Image.DecompressionBombError:
        raise InputError(f"the image exceeds the limit of {pixel_count_max} pixels") from None
    except _DECODING_ERRORS:
        raise InputError("not a JPEG or PNG image") from None
    if image.width * image.height > pixel_count_max:
        raise InputError(
            f"the image has {image.width}x{image.height} pixels, the limit is {pixel_count_max}"
        )
    return image


def decode_image(content: bytes | memoryview | Image.Image, input_shape: tuple[int, ...]) -> Array:
    """Return UINT8 pixels of `input_shape`, or raise `InputError`.

    The whole image is turned upright by its EXIF tag and resized, whatever its aspect ratio.
    `content` may be the result of `open_image`.
    """
    image = content if isinstance(content, Image.Image) else open_image(content)
    height, width = input_shape[:2]
    mode = _MODES_BY_CHANNELS[input_shape[2:]]
    try:
        # A JPEG is decoded at 1/2, 1/4 or 1/8 of its size where that suffices.
        image.draft(mode, (max(height, width),) * 2)
        image.getexif()
        image.info.pop("exif", None)  # `exif_transpose` would take 10 ms to write it anew
        ImageOps.exif_transpose(image, in_place=True)
        if image.mode.startswith("I"):  # 16-bit grey, which `convert` would clip
            image = Image.fromarray((np.asarray(image) >> 8).astype(np.uint8))
        if image.mode != mode:
            image = image.convert(mode)
        image = image.resize((width, height), Image.Resampling.BILINEAR, reducing_gap=2.0)
    except _DECODING_ERRORS as error:
        raise InputError(f"the image cannot be decoded: {error}") from None
    return np.asarray(image).reshape(input_shape)
