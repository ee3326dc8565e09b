"""The agent's view of the cameras' frames."""

from collections.abc import Iterator

from mirabel.box.cameras import CameraTable
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.learning.variants.cameras import get_route_camera
from mirabel.learning.variants.signatures import WINDOW_FRAME_COUNT, list_sample_indices


class FrameSamples:
    def __init__(self, cameras: CameraTable) -> None:
        self._cameras = cameras

    def take_samples(self) -> Iterator[tuple[int, Array]]:
        """Yield each route that has new frames, with samples of those, oldest first."""
        for item in self._cameras.list_cameras():
            if len(frames := self._cameras.take_samples(item.camera, WINDOW_FRAME_COUNT)[1]):
                tasks = tuple(i for i in range(TASK_COUNT_MAX) if item.task_mask >> i & 1)
                samples = frames.reshape(len(frames), -1)[:, list_sample_indices(frames.shape[1:])]
                yield get_route_camera(tasks) if tasks else item.camera, samples
