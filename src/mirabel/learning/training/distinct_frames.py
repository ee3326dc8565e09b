"""The newest unlabelled frames, without those of a covered lens or a parked bus."""

import math
from collections import deque
from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array, FloatArray

# A thumbnail averages runs of values, which removes sensor noise. A run is whole pixels.
_RUN_LENGTH_MIN, _THUMBNAIL_SIZE_MAX = 12, 512
_THUMBNAIL_COUNT = 512
# A frame repeats another if they differ by under this fraction of its own contrast.
_REPEAT_DIFFERENCE_MAX = 0.5


class DistinctFrames:
    def __init__(self, frame_count_max: int) -> None:
        self.frames = deque[tuple[Array, int]](maxlen=frame_count_max)  # each with its task mask
        self._thumbnails = deque[FloatArray](maxlen=_THUMBNAIL_COUNT)

    def add_frames(self, frames: Array, task_masks: Sequence[int], contrast_min: float) -> None:
        """`contrast_min` is a standard deviation, in the frames' units."""
        known = np.array(self._thumbnails)
        for frame, task_mask in zip(frames, task_masks, strict=True):
            thumbnail = _create_thumbnail(frame)
            if not (contrast := thumbnail.std()) > contrast_min:  # or it is not finite
                continue
            known = known.reshape(-1, len(thumbnail))
            difference = (known - thumbnail).std(axis=1).min(initial=np.inf)
            if difference > max(_REPEAT_DIFFERENCE_MAX * contrast, contrast_min):
                self.frames.append((frame.copy(), task_mask))
                self._thumbnails.append(thumbnail)
                known = np.vstack([known, thumbnail])


def _create_thumbnail(frame: Array) -> FloatArray:
    length = _RUN_LENGTH_MIN * math.ceil(frame.size / (_RUN_LENGTH_MIN * _THUMBNAIL_SIZE_MAX))
    length = min(length, frame.size)
    runs = frame.ravel()[: frame.size - frame.size % length].reshape(-1, length)
    thumbnail: FloatArray = runs.mean(axis=1, dtype=np.float32)
    return thumbnail
