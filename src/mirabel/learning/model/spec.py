"""What a model takes and predicts.

A label of any kind of task is one non-negative 64-bit integer: a class index, a count, or for a
multi-label task a bitmask in which bit `i` is class `i`. An answer is encoded in the same way.
"""

import math
import reprlib
from typing import Annotated, Any, Literal

import msgspec

from mirabel.common.structs import Fraction, Identifier, PositiveFloat, PositiveInt, Settings

TASK_COUNT_MAX = 64
CLASS_COUNT_MAX = 4096
MULTI_LABEL_CLASS_COUNT_MAX = 63
COUNT_MAX = 10_000
CLASS_NAME_LENGTH_MAX = 128
NO_LABEL = -1

TaskKind = Literal["classification", "count", "multi_label"]
ClassName = Annotated[str, msgspec.Meta(min_length=1, max_length=CLASS_NAME_LENGTH_MAX)]

_CLASS_COUNT_RANGES = {
    "classification": (2, CLASS_COUNT_MAX),
    "count": (1, 1),
    "multi_label": (1, MULTI_LABEL_CLASS_COUNT_MAX),
}


def is_wrong(answers: Any, labels: Any, tolerances: Any) -> Any:
    """The definition of a wrong answer, for integers or arrays of them.

    Only a count has a tolerance above 0, so a class or a set of classes must equal its label.
    """
    return abs(answers - labels) > tolerances * labels


class TaskSpec(Settings, frozen=True, omit_defaults=True):
    name: Identifier
    class_count: int = 1  # the task's columns in the head; a count has one
    importance: PositiveFloat = 1.0
    kind: TaskKind = "classification"
    class_names: tuple[ClassName, ...] = ()  # empty, or one for each class
    # A count is wrong if it differs from its label by more than this fraction of the label.
    count_tolerance: Fraction = 0.2

    def __post_init__(self) -> None:
        lowest, highest = _CLASS_COUNT_RANGES[self.kind]
        if not lowest <= self.class_count <= highest:
            raise ValueError(
                f"{self.kind} task {self.name} has class_count = {self.class_count}, "
                f"expected {lowest} to {highest}"
            )
        names = self.class_names
        if names and not len(names) == len(set(names)) == self.class_count:
            raise ValueError(
                f"task {self.name} has class_names = {reprlib.repr(names)}, "
                f"expected {self.class_count} distinct names"
            )

    @property
    def tolerance(self) -> float:
        return self.count_tolerance if self.kind == "count" else 0.0

    @property
    def label_max(self) -> int:
        if self.kind == "multi_label":
            return (1 << self.class_count) - 1
        return COUNT_MAX if self.kind == "count" else self.class_count - 1

    def is_wrong(self, answer: int, label: int) -> bool:
        return bool(is_wrong(answer, label, self.tolerance))

    def encode_label(self, value: object) -> int:
        """Encode a count, a class or a list of classes, or raise `ValueError`.

        A class is its index or its name.
        """
        if self.kind == "count":
            if type(value) is int and 0 <= value <= COUNT_MAX:
                return value
            raise ValueError(f"{reprlib.repr(value)} is not a count from 0 to {COUNT_MAX}")
        if self.kind == "classification":
            return self._find_class_index(value)
        if not isinstance(value, list | tuple) or len(value) > MULTI_LABEL_CLASS_COUNT_MAX:
            raise ValueError(f"{reprlib.repr(value)} is not a list of classes of {self.name}")
        return sum({1 << self._find_class_index(item) for item in value})

    def decode_label(self, label: int) -> int | list[int]:
        """Return the count, the class index, or the list of class indices."""
        if self.kind == "multi_label":
            return [index for index in range(self.class_count) if label >> index & 1]
        return label

    def _find_class_index(self, value: object) -> int:
        if type(value) is int and 0 <= value < self.class_count:
            return value
        if isinstance(value, str):
            for name in (value, value.lower()):  # the classes of a CSV file are in lower case
                if name in self.class_names:
                    return self.class_names.index(name)
        names = f" or one of {reprlib.repr(list(self.class_names))}" if self.class_names else ""
        raise ValueError(
            f"{reprlib.repr(value)} is not a class of {self.name}, "
            f"expected 0 to {self.class_count - 1}{names}"
        )


Tasks = Annotated[tuple[TaskSpec, ...], msgspec.Meta(min_length=1, max_length=TASK_COUNT_MAX)]


class ModelSpec(Settings, frozen=True):
    tasks: Tasks
    factory: str = "mirabel.learning.reference:create_backbone"
    input_name: Identifier = "image"
    input_shape: tuple[PositiveInt, ...] = (28, 28)
    input_datatype: Literal["UINT8", "FP32"] = "UINT8"

    def __post_init__(self) -> None:
        if len(set(self.task_names)) != len(self.tasks):
            raise ValueError(f"task names must be unique, got {self.task_names}")

    @property
    def input_bytes(self) -> int:
        """The size of one row."""
        return math.prod(self.input_shape) * (1 if self.input_datatype == "UINT8" else 4)

    @property
    def task_names(self) -> tuple[str, ...]:
        return tuple(task.name for task in self.tasks)


def find_task_conflict(earlier: tuple[TaskSpec, ...], later: tuple[TaskSpec, ...]) -> str | None:
    """Return why `later` is not `earlier` with tasks and classes appended, or `None` if it is."""
    for index, old in enumerate(earlier):
        if index == len(later) or later[index].name != old.name:
            return (
                f"the tasks are {', '.join(task.name for task in later)}, expected "
                f"{', '.join(task.name for task in earlier)} first, in this order"
            )
        new = later[index]
        if new.kind != old.kind:
            return f"task {old.name} is of kind {new.kind}, expected {old.kind}"
        if new.class_count < old.class_count:
            return f"task {old.name} has {new.class_count} classes, expected {old.class_count}"
        if new.class_names[: len(old.class_names)] != old.class_names:
            return (
                f"task {old.name} has the classes {reprlib.repr(list(new.class_names))}, expected "
                f"{reprlib.repr(list(old.class_names))} first, in this order"
            )
    return None
