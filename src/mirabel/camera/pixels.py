"""Convert a decoded frame to a model's input, as a box would convert a file of that frame."""

import struct

from av import VideoFrame
from av.video.reformatter import VideoReformatter
from PIL import Image

from mirabel.camera.colours import convert_to_rgb
from mirabel.learning.datasets.images import decode_image

# FFmpeg scales and converts in one pass, to this multiple of the input's size. The datasets' filter
# does the rest, so that the model sees frames like those that it was trained on.
_OVERSAMPLING = 2
_DISPLAY_MATRIX = struct.Struct("2i4x2i")  # the first two rows and columns


class FrameConverter:
    def __init__(self, input_shape: tuple[int, ...]) -> None:
        self._input_shape = input_shape
        self._reformatter = VideoReformatter()

    def convert_frame(self, frame: VideoFrame, display_matrix: bytes | None) -> bytes:
        """Return upright, full-range RGB or grey pixels, by the frame's own colour metadata."""
        transpositions = _list_transpositions(display_matrix)
        height, width = (_OVERSAMPLING * side for side in self._input_shape[:2])
        if Image.Transpose.TRANSPOSE in transpositions:
            height, width = width, height
        size = min(width, frame.width), min(height, frame.height)
        image = Image.fromarray(convert_to_rgb(self._reformatter, frame, size))
        for transposition in transpositions:
            image = image.transpose(transposition)
        return decode_image(image, self._input_shape).tobytes()


def get_upright_size(frame: VideoFrame, display_matrix: bytes | None) -> tuple[int, int]:
    """Return the width and height after the display matrix."""
    is_transposed = Image.Transpose.TRANSPOSE in _list_transpositions(display_matrix)
    return (frame.height, frame.width) if is_transposed else (frame.width, frame.height)


def _list_transpositions(matrix: bytes | None) -> list[Image.Transpose]:
    """The matrix displays pixel (x, y) at (ax + cy, bx + dy). Angles round to quarter turns."""
    if matrix is None:
        return []
    a, b, c, d = _DISPLAY_MATRIX.unpack_from(matrix)
    is_transposed = abs(b) > abs(a)
    conditions = {
        Image.Transpose.TRANSPOSE: is_transposed,
        Image.Transpose.FLIP_LEFT_RIGHT: (c if is_transposed else a) < 0,
        Image.Transpose.FLIP_TOP_BOTTOM: (b if is_transposed else d) < 0,
    }
    return [transposition for transposition, applies in conditions.items() if applies]
