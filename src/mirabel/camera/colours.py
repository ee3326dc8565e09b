"""Scale a frame to full-range RGB, including the ranges and matrices that FFmpeg's scaler lacks."""

from collections.abc import Callable

import av
import numpy as np
from av.video.reformatter import ColorRange, Interpolation, VideoReformatter
from numpy.typing import NDArray

_INTERPOLATION = Interpolation.AREA | Interpolation.ACCURATE_RND | Interpolation.FULL_CHR_H_INT
# The codes of ITU-T H.273.
_BT709, _BT601, _YCGCO, _BT2020, _BT2020_CONSTANT, _FROM_PRIMARIES = 1, 6, 8, 9, 10, 12
_MATRICES_BY_PRIMARIES = {1: _BT709, 5: _BT601, 6: _BT601, 9: _BT2020}
_BT2020_WEIGHTS = (0.2627, 0.678, 0.0593)

_Plane = NDArray[np.floating]


class ConversionError(Exception):
    pass


def convert_to_rgb(
    reformatter: VideoReformatter, frame: av.VideoFrame, size: tuple[int, int]
) -> NDArray[np.uint8]:
    """`size` is a width and a height. This may change the matrix that `frame` states."""
    matrix, is_limited = frame.colorspace, frame.color_range == ColorRange.MPEG
    is_grey = frame.format.name.startswith(("gray", "ya"))
    convert_planes = None if is_grey or frame.format.is_rgb else _PLANE_CONVERTERS.get(matrix)
    if convert_planes or is_grey:
        frame.colorspace = _BT601
    elif matrix == _FROM_PRIMARIES:
        frame.colorspace = _MATRICES_BY_PRIMARIES.get(frame.color_primaries, matrix)
    try:
        pixels = reformatter.reformat(
            frame,
            *size,
            "yuv444p" if convert_planes else "rgb24",
            interpolation=_INTERPOLATION,
            dst_color_range=ColorRange.JPEG if convert_planes else None,
            threads=1,
        ).to_ndarray()
    except av.FFmpegError:
        raise ConversionError(
            f"dropping {frame.format.name} frames with colour matrix {matrix} of ITU-T H.273, "
            "which cannot be converted to RGB"
        ) from None
    if convert_planes:
        planes = convert_planes(pixels[0] / 255, *((pixels[1:] - 128.0) / 255))
        return _quantise_values(np.stack(planes, -1))
    if is_grey and is_limited:  # the scaler takes grey as full range
        return _quantise_values((pixels - 16.0) / 219)
    return np.asarray(pixels, np.uint8)


def _quantise_values(values: _Plane) -> NDArray[np.uint8]:
    return np.asarray(np.rint(255 * values.clip(0, 1)), np.uint8)


def _convert_ycgco(luma: _Plane, green: _Plane, orange: _Plane) -> list[_Plane]:
    return [luma - green + orange, luma + green, luma - green - orange]


def _convert_constant_luminance(luma: _Plane, u: _Plane, v: _Plane) -> list[_Plane]:
    """By table 4 of BT.2020, luma is the transfer function of a sum of linear colours."""
    red = luma + v * np.where(v > 0, 0.9936, 1.7184)
    blue = luma + u * np.where(u > 0, 1.5816, 1.9404)
    red_weight, green_weight, blue_weight = _BT2020_WEIGHTS
    green = _linearise_values(luma) - red_weight * _linearise_values(red)
    green = ((green - blue_weight * _linearise_values(blue)) / green_weight).clip(0, 1)
    return [red, np.where(green < 0.018, 4.5 * green, 1.099 * green**0.45 - 0.099), blue]


def _linearise_values(values: _Plane) -> _Plane:
    values = values.clip(0, 1)
    return np.where(values < 0.081, values / 4.5, ((values + 0.099) / 1.099) ** (1 / 0.45))


_PLANE_CONVERTERS: dict[int, Callable[[_Plane, _Plane, _Plane], list[_Plane]]] = {
    _YCGCO: _convert_ycgco,
    _BT2020_CONSTANT: _convert_constant_luminance,
}
