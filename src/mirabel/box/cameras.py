"""Each camera's counters and latest frames, in shared memory. Only the server writes those.

The server copies a sampled frame and computes nothing. The agent and the trainer read the copies.
"""

import math
import mmap
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from mirabel.box.shared_memory import SharedAllocator
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.model import Model
from mirabel.learning.variants.cameras import (
    CAMERA_NAME_LENGTH_MAX,
    NAMED_CAMERAS,
    SAMPLE_INTERVAL_S,
    get_route_camera,
    get_task_mask,
)

# With every index in use, a new name takes that of a camera which has been silent for this long.
REPLACEMENT_TIMEOUT_S = 600.0
RING_FRAME_COUNT_MAX = 128

_CAMERA_COUNT = NAMED_CAMERAS.stop
_RING_FRAME_COUNT_MIN, _RING_BYTES_MAX = 4, 8 << 20
_NAME_BYTES_MAX = 4 * CAMERA_NAME_LENGTH_MAX


class CameraActivity(NamedTuple):
    camera: int
    name: str  # empty for a route
    task_mask: int  # of the tasks that a named camera has asked for
    requested_at_s: float  # of its last request, whether or not that was answered
    failed_at_s: float  # of its last request with an invalid input, or 0


class CameraTable:
    """Each reading process has its own position in the rings."""

    def __init__(self, model: Model) -> None:
        self._frame_bytes = frame_bytes = model.spec.input_bytes
        size = min(_RING_BYTES_MAX // frame_bytes, RING_FRAME_COUNT_MAX)
        self._ring_size = size = max(size, _RING_FRAME_COUNT_MIN)
        self._memory = mmap.mmap(-1, _CAMERA_COUNT * size * frame_bytes)
        values = np.frombuffer(self._memory, model.input_dtype)
        self._frames = values.reshape(_CAMERA_COUNT, size, *model.spec.input_shape)
        memory = SharedAllocator()
        self._frame_times_s = memory.allocate_floats(_CAMERA_COUNT * size)
        self._times_s = np.asarray(self._frame_times_s).reshape(_CAMERA_COUNT, size)
        self._slots = np.arange(2 * size) % size
        self._write_counts = memory.allocate_integers(_CAMERA_COUNT)
        self._request_times_s = memory.allocate_floats(_CAMERA_COUNT)
        self._failure_times_s = memory.allocate_floats(_CAMERA_COUNT)
        self._task_masks = memory.allocate_bytes(8 * _CAMERA_COUNT).cast("Q")
        self._stable_task_mask = memory.allocate_bytes(8).cast("Q")  # the agent writes it
        names = mmap.mmap(-1, _CAMERA_COUNT * _NAME_BYTES_MAX)
        self._names = np.frombuffer(names, f"S{_NAME_BYTES_MAX}")
        self._cameras_by_name: dict[str, int] = {}  # the server's
        self._intervals = [-1] * _CAMERA_COUNT  # the server's: that of each camera's last sample
        self._read_counts = [0] * _CAMERA_COUNT
        self._read_onsets_s: dict[int, float] = {}  # by camera, of the last `take_frames`

    def reserve_names(self, names: Mapping[int, str]) -> None:
        """Give cameras their indices of an earlier boot. Call this before the server starts."""
        for camera in names.keys() & NAMED_CAMERAS:
            self._names[camera] = names[camera].encode()
            self._cameras_by_name[names[camera]] = camera

    # Called in the server.

    def record_request(
        self, name: str, task_indices: tuple[int, ...], now_s: float, is_for_all_tasks: bool = False
    ) -> int | None:
        """Return the request's camera, or `None` if `name` is new and every index is in use."""
        if not name:
            camera: int | None = get_route_camera(task_indices, is_for_all_tasks)
        elif camera := self._cameras_by_name.get(name) or self._add_camera(name, now_s):
            for task_index in task_indices:
                self._task_masks[camera] |= 1 << task_index
        if camera is not None:
            self._request_times_s[camera] = now_s
        return camera

    def select_answering_camera(self, camera: int, task_indices: tuple[int, ...]) -> int:
        """Return the camera whose model answers a request: its own, or a stable task's route."""
        is_stable = len(task_indices) == 1 and self._stable_task_mask[0] >> task_indices[0] & 1
        return task_indices[0] if is_stable else camera

    def record_failure(self, camera: int, now_s: float) -> None:
        self._failure_times_s[camera] = now_s

    def add_frame(self, camera: int, inputs: bytes | bytearray, now_s: float) -> None:
        """Copy the first row of a request, unless its camera has a sample of this interval."""
        if (interval := int(now_s / SAMPLE_INTERVAL_S)) != self._intervals[camera]:
            self._intervals[camera], count = interval, self._write_counts[camera]
            slot, size = camera * self._ring_size + count % self._ring_size, self._frame_bytes
            row = inputs if len(inputs) == size else memoryview(inputs)[:size]
            self._memory[slot * size : (slot + 1) * size] = row
            self._frame_times_s[slot] = now_s
            self._write_counts[camera] = count + 1

    def _add_camera(self, name: str, now_s: float) -> int | None:
        camera = min(NAMED_CAMERAS, key=lambda x: (self._request_times_s[x], bool(self._names[x])))
        if old_name := self._names[camera].decode():
            if (time_s := self._request_times_s[camera]) and now_s < time_s + REPLACEMENT_TIMEOUT_S:
                return None
            self._cameras_by_name.pop(old_name, None)
        self._names[camera], self._task_masks[camera] = name.encode(), 0
        self._cameras_by_name[name] = camera
        return camera

    # Called in the agent or the trainer.

    def set_stable_tasks(self, task_indices: Iterable[int]) -> None:
        """The stable model answers these tasks' routes, and now also their named cameras."""
        self._stable_task_mask[0] = sum(1 << task for task in task_indices)

    def get_name(self, camera: int) -> str:
        name: str = self._names[camera].decode(errors="replace")  # it may be half written
        return name

    def list_cameras(self) -> list[CameraActivity]:
        """Return the cameras that have sent a request since the boot."""
        return [
            CameraActivity(
                camera,
                self.get_name(camera),
                self._task_masks[camera],
                time_s,
                self._failure_times_s[camera],
            )
            for camera, time_s in enumerate(self._request_times_s.tolist())
            if time_s
        ]

    def take_samples(self, camera: int, count_max: float = math.inf) -> tuple[Array, Array]:
        """Return the times and copies of the new frames, oldest first, and evenly thinned."""
        size, count = self._ring_size, self._write_counts[camera]
        start = max(self._read_counts[camera], count - size)
        self._read_counts[camera], step = count, max(math.ceil((count - start) / count_max), 1)
        start += (count - 1 - start) % step  # so that the newest is taken
        slots = self._slots[start % size : start % size + max(count - start, 0) : step]
        times_s, frames = self._times_s[camera].take(slots), self._frames[camera].take(slots, 0)
        # The server may have overwritten the oldest meanwhile, and may be writing the next.
        first = (self._write_counts[camera] - size - start) // step + 1
        return (times_s[first:], frames[first:]) if first > 0 else (times_s, frames)

    def take_frames(self, onsets_s: Iterable[tuple[int, float]]) -> tuple[Array, list[int]]:
        """Return the new frames of each (camera, onset), oldest first, and their task masks.

        After a change of onset, all of the camera's frames are new: the caller has discarded them.
        """
        all_times_s, all_frames = [np.empty(0)], [self._frames[0, :0]]
        masks: list[int] = []
        for camera, onset_s in onsets_s:
            if self._read_onsets_s.get(camera) != onset_s:
                self._read_counts[camera], self._read_onsets_s[camera] = 0, onset_s
            times_s, frames = self.take_samples(camera)
            all_times_s.append(times_s[times_s >= onset_s])
            all_frames.append(frames[times_s >= onset_s])
            masks += [get_task_mask(camera, self._task_masks[camera])] * len(all_frames[-1])
        order = np.concatenate(all_times_s).argsort()
        return np.concatenate(all_frames)[order], [masks[row] for row in order.tolist()]
