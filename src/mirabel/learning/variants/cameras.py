"""The indices of a box's cameras: one for each task's route, one for `_all`, then the named."""

from mirabel.learning.model.spec import TASK_COUNT_MAX

ALL_TASKS_CAMERA = TASK_COUNT_MAX
NAMED_CAMERA_COUNT_MAX = 32
NAMED_CAMERAS = range(ALL_TASKS_CAMERA + 1, ALL_TASKS_CAMERA + 1 + NAMED_CAMERA_COUNT_MAX)
UNKNOWN_CAMERA = -1  # of a label whose frame was stored on the disk
CAMERA_NAME_LENGTH_MAX = 64
SAMPLE_INTERVAL_S = 0.04  # at most one frame of a camera is sampled in this time


def get_route_camera(task_indices: tuple[int, ...], is_for_all_tasks: bool) -> int:
    """Return the camera of a request that names none. It must not change if a task is added."""
    return ALL_TASKS_CAMERA if is_for_all_tasks or len(task_indices) != 1 else task_indices[0]


def get_task_mask(camera: int, named_task_mask: int) -> int:
    """Return the tasks that `camera` asks for. Only a named one needs `named_task_mask`."""
    if camera > ALL_TASKS_CAMERA:
        return named_task_mask
    return -1 if camera == ALL_TASKS_CAMERA else 1 << camera
