"""What a model takes and predicts.

A label of any kind of task is one non-negative 64-bit integer: a class index, a count, or for a
multi-label task a bitmask in which bit `i` is class `i`. A detection task's is wider: see
detections.py. An answer is encoded in the same way.
"""

import functools
import itertools
import math
import reprlib
import unicodedata
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, Any, Literal

import msgspec

from mirabel.common.structs import Fraction, Identifier, PositiveFloat, PositiveInt, Settings
from mirabel.learning.model.detections import find_wrong_detections, is_wrong_detection

TASK_COUNT_MAX = 64
CLASS_COUNT_MAX = 4096
MULTI_LABEL_CLASS_COUNT_MAX = 63
DETECTION_CLASS_COUNT_MAX = 256
COUNT_MAX = 10_000
CLASS_NAME_LENGTH_MAX = 128
NO_LABEL = -1

TaskKind = Literal["classification", "count", "multi_label", "detection"]
# Resizing weights the colours by "alpha". "data", such as a mask or a depth, is resized alone.
FourthChannel = Literal["alpha", "data"]
ClassName = Annotated[str, msgspec.Meta(min_length=1, max_length=CLASS_NAME_LENGTH_MAX)]
_MapSize = Annotated[int, msgspec.Meta(ge=1, le=4096)]

_INVISIBLE_CHARACTERS = dict.fromkeys(map(ord, "\u00ad\u200b\u200e\u200f\u2060\ufeff"))
_CLASS_COUNT_RANGES = {
    "classification": (2, CLASS_COUNT_MAX),
    "count": (1, 1),
    "multi_label": (1, MULTI_LABEL_CLASS_COUNT_MAX),
    "detection": (1, DETECTION_CLASS_COUNT_MAX),
}


def is_wrong(answers: Any, labels: Any, tolerances: Any) -> Any:
    """The definition of a wrong answer, for integers or arrays of them.

    Only a count has a tolerance above 0, so a class or a set of classes must equal its label.
    """
    return abs(answers - labels) > tolerances * labels


def normalize_class_name(name: str) -> str:
    """Letter case, Unicode form, spacing and a final period do not distinguish classes."""
    visible = name.translate(_INVISIBLE_CHARACTERS)
    name = " ".join(unicodedata.normalize("NFKC", visible).lower().split())
    return name.rstrip(". ") or name


@functools.lru_cache(maxsize=4 * TASK_COUNT_MAX)
def _index_class_names(names: tuple[str, ...]) -> dict[str, int]:
    """Map each name to its index, and each normalized name that only one class has."""
    normalized = list(map(normalize_class_name, names))
    counts = Counter(normalized)
    indices = {name: index for index, name in enumerate(normalized) if counts[name] == 1}
    return indices | {name: index for index, name in enumerate(names)}


@functools.lru_cache(maxsize=4 * TASK_COUNT_MAX)
def _index_folded_class_names(names: tuple[str, ...]) -> dict[str, int]:
    """Map each case-folded name that only one class has to its index."""
    counts = Counter(folded := list(map(str.casefold, names)))
    return {name: index for index, name in enumerate(folded) if counts[name] == 1}


class FeatureMap(Settings, frozen=True):
    """The output of the backbone's submodule that a detection task's head reads."""

    module: str
    shape: tuple[_MapSize, _MapSize, _MapSize]  # height, width and channels


class TaskSpec(Settings, frozen=True, omit_defaults=True):
    name: Identifier
    class_count: int = 1  # the task's columns in the head; a count has one
    importance: PositiveFloat = 1.0
    kind: TaskKind = "classification"
    class_names: tuple[ClassName, ...] = ()  # empty, or one for each class
    # A count is wrong if it differs from its label by more than this fraction of the label.
    count_tolerance: Fraction = 0.2
    feature_map: FeatureMap | None = None  # of a detection task; `load_model` chooses it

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
        """For a detection task, the highest class."""
        if self.kind == "multi_label":
            return (1 << self.class_count) - 1
        return COUNT_MAX if self.kind == "count" else self.class_count - 1

    def is_wrong(self, answer: int, label: int) -> bool:
        if self.kind == "detection":
            return is_wrong_detection(answer, label)
        return bool(is_wrong(answer, label, self.tolerance))

    def find_wrong(self, answers: Any, labels: Any) -> Any:
        """As `is_wrong`, for arrays."""
        if self.kind == "detection":
            return find_wrong_detections(answers, labels)
        return is_wrong(answers, labels, self.tolerance)

    def encode_label(self, value: object, class_count_min: int | None = None) -> int:
        """Encode a count, a class or a set of classes, or raise `ValueError`.

        A class is its index or its name. A set is a list of classes, or one boolean per class.
        Files and requests share this reader, and it refuses a value that has two meanings.
        With `class_count_min`, booleans may omit the classes that were appended after that many.
        """
        if self.kind == "count":
            if type(value) is int and 0 <= value <= COUNT_MAX:
                return value
            raise ValueError(f"{reprlib.repr(value)} is not a count from 0 to {COUNT_MAX}")
        if self.kind == "classification":
            return self.find_class_index(value)
        if not isinstance(value, list | tuple) or len(value) > MULTI_LABEL_CLASS_COUNT_MAX:
            raise ValueError(f"{reprlib.repr(value)} is not a list of classes of {self.name}")
        return self._encode_class_set(value, class_count_min or self.class_count)

    def decode_label(self, label: int) -> int | str | list[str] | list[bool]:
        """Return a value that `encode_label` accepts for `label`."""
        if self.kind != "multi_label":
            return self.class_names[label] if self.class_names else label
        mask = [bool(label >> index & 1) for index in range(self.class_count)]
        return list(itertools.compress(self.class_names, mask)) if self.class_names else mask

    def find_class_name(self, name: str) -> int | None:
        """Return the index of the class with this name."""
        indices = _index_class_names(self.class_names)
        return indices[name] if name in indices else indices.get(normalize_class_name(name))

    def check_class_indices(self, indices: Iterable[int]) -> None:
        """Raise `ValueError` if one of `indices` is also the name of another class."""
        for index in indices:
            if self.find_class_name(str(index)) not in (None, index):
                raise ValueError(
                    f"{index} could be the class '{index}' of {self.name}, or an index of "
                    f"{reprlib.repr(list(self.class_names))}; write class names as strings"
                )

    def _encode_class_set(self, items: Sequence[object], class_count_min: int) -> int:
        has_mask_length = class_count_min <= len(items) <= self.class_count
        types = set(map(type, items))
        if types == {bool} and has_mask_length:
            return sum(1 << index for index, is_present in enumerate(items) if is_present)
        if bool in types:
            raise ValueError(
                f"{reprlib.repr(items)} is not a mask of {self.name}, "
                f"expected {self.class_count} booleans"
            )
        is_binary = types == {int} and set(items) <= {0, 1}
        if is_binary and (has_mask_length or len(set(items)) < len(items)):
            raise ValueError(
                f"{reprlib.repr(items)} could be a mask or class indices of {self.name}; "
                "write class names, or true or false for each class"
            )
        return sum({1 << self.find_class_index(item) for item in items})

    def find_class_index(self, value: object) -> int:
        """Read an index or a name, or raise `ValueError`."""
        if type(value) is int and 0 <= value < self.class_count:
            self.check_class_indices([value])
            return value
        if isinstance(value, str) and (index := self.find_class_name(value)) is not None:
            return index
        if isinstance(value, str):  # upper case can change the letters, as from "ß" to "SS"
            folded_indices = _index_folded_class_names(self.class_names)
            if value.casefold() in folded_indices:
                return folded_indices[value.casefold()]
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
    # Unset means "alpha", and is not encoded, since a node of 0.4.0 refuses the key.
    fourth_channel: FourthChannel | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if len(set(self.task_names)) != len(self.tasks):
            raise ValueError(f"task names must be unique, got {self.task_names}")
        with_maps = [task for task in self.tasks if task.feature_map]
        if any((t.kind, t.feature_map) != ("detection", self.feature_map) for t in with_maps):
            raise ValueError("only detection tasks have a feature_map, and all have the same")
        if self.fourth_channel and not self.has_four_channels:
            raise ValueError(
                f"fourth_channel = {self.fourth_channel!r} needs a UINT8 input of shape [height, "
                f"width, 4], got {self.input_datatype} {list(self.input_shape)}"
            )

    @property
    def feature_map(self) -> FeatureMap | None:
        return next((task.feature_map for task in self.tasks if task.feature_map), None)

    @property
    def has_four_channels(self) -> bool:
        return self.input_datatype == "UINT8" and self.input_shape[2:] == (4,)

    def get_fourth_channel(self) -> FourthChannel:
        return self.fourth_channel or "alpha"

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
