"""Read a dataset in any of its forms, and match its tasks and classes to a model's by name.

docs/datasets.md describes the forms and their limits.
"""

import itertools
import reprlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.files import open_replacement
from mirabel.common.progress import print_step
from mirabel.learning.datasets.array_datasets import read_array_dataset, write_archive
from mirabel.learning.datasets.coco import COCO_SUFFIX
from mirabel.learning.datasets.image_datasets import TABLE_SUFFIXES, read_image_dataset
from mirabel.learning.datasets.label_columns import has_reordered_scalars
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import map_classes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import NO_LABEL, FourthChannel, ModelSpec, TaskKind, TaskSpec

DEFAULT_IMAGE_SHAPE = (224, 224, 3)
# Every training step computes the logits of all tasks.
TOTAL_CLASS_COUNT_MAX = 8192


@dataclass(frozen=True, kw_only=True)
class DatasetOptions:
    """How to read image files. An `.npz` archive states all of this itself."""

    image_shape: tuple[int, ...] | None = None
    # What the user or the model states. An archive that states another meaning is refused.
    fourth_channel: FourthChannel | None = None
    requires_fourth_channel: bool = False  # refuse four channels whose meaning nothing states
    # The columns to read. Without any, every column is a classification task.
    task_kinds: Mapping[str, TaskKind] = field(default_factory=dict)
    known_tasks: tuple[TaskSpec, ...] = ()  # their columns are read too, as their kinds
    reads_only_known_tasks: bool = False
    directory_task_name: str | None = None  # the task of class directories, without `task_kinds`
    is_stored: bool = False  # a fleet has accepted the file, so its labels are not questioned


def read_dataset(
    path: Path, options: DatasetOptions | None = None
) -> tuple[ModelSpec, LabelledData]:
    """Read an `.npz` archive, a CSV or COCO file that lists images, or a directory of images."""
    options = options or DatasetOptions()
    try:
        if has_image_files(path):
            shape = options.image_shape or DEFAULT_IMAGE_SHAPE
            fourth_channel = _choose_fourth_channel(options, shape[2:] == (4,), None)
            spec, data = read_image_dataset(
                path,
                shape,
                options.task_kinds,
                options.known_tasks,
                reads_other_columns=not (options.task_kinds or options.reads_only_known_tasks),
                directory_task_name=options.directory_task_name,
                fourth_channel=fourth_channel or "alpha",
            )
        elif path.suffix.lower() in (".xlsx", ".xls", ".ods"):
            raise InputError("a spreadsheet is not read; save it as a UTF-8 CSV file")
        elif options.task_kinds:
            raise InputError("--task selects columns of a CSV file; an .npz file names its tasks")
        else:
            spec, data = read_array_dataset(path)
            fourth_channel = _choose_fourth_channel(
                options, spec.has_four_channels, spec.fourth_channel or None
            )
            for task, labels in zip(spec.tasks, data.labels, strict=True):
                is_optional = options.reads_only_known_tasks or _find_task(
                    task.name, options.known_tasks
                )
                if labels.max() < 0 and not is_optional:
                    raise InputError(f"task {task.name} has no label")
            if not list_labelled_tasks(spec, data):
                raise InputError("the archive has no label")
        if options.image_shape not in (None, spec.input_shape):
            raise InputError(
                f"inputs are {spec.input_datatype} {list(spec.input_shape)}, "
                f"expected the shape {list(options.image_shape or ())}"
            )
        if fourth_channel:
            spec = msgspec.structs.replace(spec, fourth_channel=fourth_channel)
        if not options.is_stored:
            _check_known_tasks(options, spec, data)
        if (class_count := sum(task.class_count for task in spec.tasks)) > TOTAL_CLASS_COUNT_MAX:
            raise InputError(
                f"the tasks have {class_count} classes in all, the limit is {TOTAL_CLASS_COUNT_MAX}"
            )
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror or error}") from None
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    return spec, data


def read_dataset_for_model(
    path: Path, spec: ModelSpec, *, exact: bool = True, required_tasks: Sequence[TaskSpec] = ()
) -> LabelledData:
    """Read data for an existing model, such as its validation set, in the model's task order.

    With `exact`, the file must have `required_tasks`, by default all of the model's, and no task or
    class that the model lacks. Without it, those are dropped. A missing task has no labels.
    """
    required_tasks = required_tasks or spec.tasks
    options = DatasetOptions(
        image_shape=spec.input_shape,
        fourth_channel=spec.get_fourth_channel() if spec.has_four_channels else None,
        known_tasks=spec.tasks,
        reads_only_known_tasks=True,
        directory_task_name=required_tasks[0].name if len(required_tasks) == 1 else None,
        is_stored=not exact,
    )
    file_spec, data = read_dataset(path, options)
    try:
        if file_spec.input_datatype != spec.input_datatype:
            raise InputError(
                f"inputs are {file_spec.input_datatype}, expected {spec.input_datatype}"
            )
        if exact:
            _check_same_tasks(spec, file_spec, required_tasks)
        return align_labels(spec.tasks, file_spec.tasks, data)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def write_dataset(path: Path, spec: ModelSpec, data: LabelledData) -> None:
    with open_replacement(path) as file:
        write_archive(file, spec, data)


def list_labelled_tasks(spec: ModelSpec, data: LabelledData) -> tuple[TaskSpec, ...]:
    return tuple(itertools.compress(spec.tasks, ((labels >= 0).any() for labels in data.labels)))


def has_image_files(path: Path) -> bool:
    """Return whether the dataset is read at any image size, which an archive is not."""
    return path.is_dir() or path.suffix.lower() in (*TABLE_SUFFIXES, COCO_SUFFIX)


def append_tasks(known: Sequence[TaskSpec], found: Sequence[TaskSpec]) -> tuple[TaskSpec, ...]:
    """Return `known`, with the classes and then the tasks that only `found` has appended."""
    tasks = []
    remaining = list(found)
    for task in known:
        if (other := _find_task(task.name, remaining)) is not None:
            remaining.remove(other)
            indices = _map_classes(task, other)
            added_names = tuple(
                name
                for name, index in zip(other.class_names, indices, strict=False)
                if index >= task.class_count
            )
            class_count = max(task.class_count, max(indices) + 1)
            try:
                task = msgspec.convert(
                    msgspec.to_builtins(task)
                    | {"class_count": class_count, "class_names": task.class_names + added_names},
                    TaskSpec,
                )
            except msgspec.ValidationError as error:
                raise InputError(str(error)) from None
        tasks.append(task)
    return (*tasks, *remaining)


def align_labels(
    tasks: Sequence[TaskSpec], file_tasks: Sequence[TaskSpec], data: LabelledData
) -> LabelledData:
    """Return `data`, whose labels are those of `file_tasks`, with labels for `tasks`."""
    labels = []
    for task in tasks:
        if (file_task := _find_task(task.name, file_tasks)) is None:
            labels.append(np.full(len(data), NO_LABEL))
        else:
            labels.append(
                _convert_labels(task, file_task, data.labels[file_tasks.index(file_task)])
            )
    return LabelledData(data.inputs, tuple(labels))


def _choose_fourth_channel(
    options: DatasetOptions, has_four_channels: bool, stated_in_file: FourthChannel | None
) -> FourthChannel | None:
    expected = options.fourth_channel
    if expected and not has_four_channels:
        raise InputError(
            f"fourth_channel = {expected!r} needs UINT8 inputs of shape [height, width, 4]"
        )
    if expected and stated_in_file not in (None, expected):
        raise InputError(f"fourth_channel = {stated_in_file!r}, expected {expected!r}")
    if has_four_channels and options.requires_fourth_channel and not (expected or stated_in_file):
        raise InputError(
            "the fourth channel could be transparency, or data such as a mask or a depth, and "
            "resizing treats them differently; pass --fourth-channel alpha or --fourth-channel data"
        )
    return expected or stated_in_file


def _check_known_tasks(options: DatasetOptions, spec: ModelSpec, data: LabelledData) -> None:
    """Refuse an index that is also a class name, and report the classes that the model lacks."""
    for task in options.known_tasks:
        file_task = _find_task(task.name, spec.tasks)
        if file_task is None or file_task.kind != task.kind or not task.class_names:
            continue
        unknown = [name for name in file_task.class_names if task.find_class_name(name) is None]
        if unknown and options.reads_only_known_tasks:
            print_step(f"The model's task {task.name} has no class {reprlib.repr(unknown)[1:-1]}")
        if not file_task.class_names and has_reordered_scalars(task):
            raise InputError(
                f"the classes of the model's task {task.name}, {reprlib.repr(task.class_names)}, "
                f"are not in numeric order; use the CSV file, or add classes_{task.name} to the "
                "archive"
            )
        if not file_task.class_names and task.kind == "classification":
            labels = np.unique(data.labels[spec.tasks.index(file_task)])
            try:
                task.check_class_indices(labels[labels >= 0].tolist())
            except ValueError as error:
                raise InputError(f"{error}, and add classes_{task.name} to the archive") from None


def _check_same_tasks(
    spec: ModelSpec, file_spec: ModelSpec, required_tasks: Sequence[TaskSpec]
) -> None:
    extended = append_tasks(spec.tasks, file_spec.tasks)
    has_required = all(_find_task(task.name, file_spec.tasks) for task in required_tasks)
    if len(extended) > len(spec.tasks) or not has_required:
        raise InputError(
            f"tasks are {', '.join(file_spec.task_names)}, expected {', '.join(spec.task_names)}"
        )
    for task, extended_task in zip(spec.tasks, extended, strict=True):
        if extended_task != task:
            unknown = (extended_task.class_count - 1, *extended_task.class_names)[-1]
            raise InputError(
                f"{task.name} contains the class {unknown!r}, "
                f"which is not among the model's {task.class_count}"
            )


def _find_task(name: str, tasks: Sequence[TaskSpec]) -> TaskSpec | None:
    """The names of CSV columns are read in lower case."""
    by_name = {task.name.lower(): task for task in tasks} | {task.name: task for task in tasks}
    return by_name.get(name) or by_name.get(name.lower())


def _map_classes(task: TaskSpec, file_task: TaskSpec) -> list[int]:
    """Return the index of each class of `file_task` in `task`, or past its end for a new class."""
    if file_task.kind != task.kind:
        raise InputError(f"task {task.name} is of kind {file_task.kind}, expected {task.kind}")
    if not file_task.class_names:
        return list(range(file_task.class_count))
    if not task.class_names:
        raise InputError(f"the model's task {task.name} has numbered classes, but these are named")
    added_indices = itertools.count(task.class_count)
    indices = map(task.find_class_name, file_task.class_names)
    return [next(added_indices) if index is None else index for index in indices]


def _convert_labels(task: TaskSpec, file_task: TaskSpec, labels: Array) -> Array:
    indices = _map_classes(task, file_task)
    if task.kind == "count":
        return labels
    if task.kind == "detection":
        return map_classes(labels, np.where(np.array(indices) < task.class_count, indices, -1))
    if task.kind == "classification":
        converted = np.array(indices)[labels]
        return np.where((labels < 0) | (converted >= task.class_count), NO_LABEL, converted)
    converted = np.zeros_like(labels)
    for file_index, index in enumerate(indices):
        if index < task.class_count:
            converted |= (labels >> file_index & 1) << index
    return np.where(labels < 0, NO_LABEL, converted)
