"""Passes samples of each camera's frames from the server to the agent, in shared memory."""

import mmap
from collections.abc import Iterator

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.model import Model
from mirabel.learning.variants.signatures import (
    ALL_TASKS_CAMERA,
    FRAME_INTERVAL_S,
    SAMPLE_VALUE_COUNT,
    WINDOW_FRAME_COUNT,
    list_sample_indices,
)

_CAMERA_COUNT = ALL_TASKS_CAMERA + 1


class FrameSamples:
    """A ring for each camera. A torn row only adds noise to a mean, so rows have no checksum."""

    def __init__(self, model: Model) -> None:
        self._dtype, self._indices = model.input_dtype, list_sample_indices(model.spec.input_shape)
        # The server copies a frame that is smaller than the indices whole. The agent samples it.
        self._is_whole = model.spec.input_bytes <= self._indices.nbytes
        sample_bytes = SAMPLE_VALUE_COUNT * self._dtype.itemsize
        self._row_bytes = model.spec.input_bytes if self._is_whole else sample_bytes
        self._memory = mmap.mmap(-1, _CAMERA_COUNT * WINDOW_FRAME_COUNT * self._row_bytes)
        values = np.frombuffer(self._memory, self._dtype)
        self._rows = values.reshape(_CAMERA_COUNT, WINDOW_FRAME_COUNT, -1)
        self._write_counts = memoryview(mmap.mmap(-1, 8 * _CAMERA_COUNT)).cast("q")
        self._intervals = [-1] * _CAMERA_COUNT  # the server's: that of each camera's last sample
        self._read_counts = [0] * _CAMERA_COUNT  # the agent's

    def add_frame(
        self, task_indices: tuple[int, ...], inputs: bytes | bytearray, now_s: float
    ) -> None:
        """Sample the first row of a request, unless its camera has a sample of this interval."""
        camera = task_indices[0] if len(task_indices) == 1 else ALL_TASKS_CAMERA
        if (interval := int(now_s / FRAME_INTERVAL_S)) != self._intervals[camera]:
            self._intervals[camera], count = interval, self._write_counts[camera]
            if not self._is_whole:
                inputs = np.frombuffer(inputs, self._dtype).take(self._indices).tobytes()
            start = (camera * WINDOW_FRAME_COUNT + count % WINDOW_FRAME_COUNT) * self._row_bytes
            self._memory[start : start + self._row_bytes] = inputs[: self._row_bytes]
            self._write_counts[camera] = count + 1

    def take_samples(self) -> Iterator[tuple[int, Array]]:
        """Yield each camera that has new samples, with those samples, oldest first."""
        for camera, count in enumerate(self._write_counts.tolist()):
            if count > self._read_counts[camera]:
                indices = np.arange(
                    max(self._read_counts[camera], count - WINDOW_FRAME_COUNT), count
                )
                self._read_counts[camera] = count
                rows = self._rows[camera, indices % WINDOW_FRAME_COUNT]
                yield camera, rows.take(self._indices, axis=1) if self._is_whole else rows
