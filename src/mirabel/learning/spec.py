"""What a model takes and predicts."""

from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Identifier, PositiveFloat, PositiveInt, Settings

TASK_COUNT_MAX = 64
CLASS_COUNT_MAX = 4096


class TaskSpec(Settings, frozen=True):
    name: Identifier
    class_count: Annotated[int, msgspec.Meta(ge=2, le=CLASS_COUNT_MAX)]
    importance: PositiveFloat = 1.0


class ModelSpec(Settings, frozen=True):
    tasks: Annotated[tuple[TaskSpec, ...], msgspec.Meta(min_length=1, max_length=TASK_COUNT_MAX)]
    factory: str = "mirabel.learning.reference:create_backbone"
    input_name: Identifier = "image"
    input_shape: tuple[PositiveInt, ...] = (28, 28)
    input_datatype: Literal["UINT8", "FP32"] = "UINT8"

    def __post_init__(self) -> None:
        if len(set(self.task_names)) != len(self.tasks):
            raise ValueError(f"task names must be unique, got {self.task_names}")

    @property
    def task_names(self) -> tuple[str, ...]:
        return tuple(task.name for task in self.tasks)
