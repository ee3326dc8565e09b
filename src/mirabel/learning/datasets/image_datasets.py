"""Datasets as image files: listed in a CSV file, or sorted into one directory per class."""

import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError, create_read_error
from mirabel.common.progress import print_step, report_progress
from mirabel.learning.datasets.array_datasets import DATASET_BYTES_MAX
from mirabel.learning.datasets.coco import COCO_SUFFIX, read_coco_file
from mirabel.learning.datasets.image_files import (
    is_hidden,
    is_split_name,
    list_class_directories,
    locate_images,
)
from mirabel.learning.datasets.images import (
    DATASET_FORMATS,
    decode_image,
    has_deep_pixels,
    is_image_shape,
    open_image,
)
from mirabel.learning.datasets.label_columns import convert_columns
from mirabel.learning.datasets.label_tables import LabelTable, normalize_task_name, read_label_table
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import NO_LABEL, FourthChannel, ModelSpec, TaskKind, TaskSpec

IMAGE_FILE_BYTES_MAX = 64 << 20
TABLE_SUFFIXES = (".csv", ".tsv", ".txt")

_DECODING_BATCH_SIZE = 256
_14_BIT_LEVEL_MAX = 63  # of 255. One such image may be dark, so only a whole dataset is refused


def read_image_dataset(
    path: Path,
    input_shape: tuple[int, ...],
    task_kinds: Mapping[str, TaskKind],
    known_tasks: Sequence[TaskSpec],
    reads_other_columns: bool,
    directory_task_name: str | None,
    fourth_channel: FourthChannel,
) -> tuple[ModelSpec, LabelledData]:
    """Read the columns in `task_kinds`, those of `known_tasks` that exist, and perhaps the rest."""
    if not is_image_shape(input_shape):
        raise InputError(f"image files cannot give inputs of shape {list(input_shape)}")
    table_file = _find_table_file(path) if path.is_dir() else path
    selected = {normalize_task_name(name): kind for name, kind in task_kinds.items()}
    # By name, whether the task is required.
    detections = {task.name: False for task in known_tasks if task.kind == "detection"}
    detections = {name: False for name in detections if name.lower() not in selected}
    detections |= {name: True for name, kind in selected.items() if kind == "detection"}
    # The tasks that a file of one task could hold.
    names = list(selected or ([directory_task_name] if directory_task_name else detections))
    is_detection = len(names) == 1 and names[0] in detections
    if coco_file := _find_coco_file(table_file or path, is_detection, bool(selected)):
        if not is_detection:
            raise InputError("a COCO file holds one task; name it with --task NAME=detection")
        task, by_file = read_coco_file(coco_file, names[0])
        inputs = _decode_files(list(by_file), input_shape, fourth_channel)
        data = LabelledData(inputs, (np.array(list(by_file.values()), object),))
        return ModelSpec((task,), input_shape=input_shape), data
    if table_file is None:
        task_name = next(iter(task_kinds), directory_task_name)
        directory, table = path, list_class_directories(path, task_name)
        if task_name is None and known_tasks:
            _check_directory_task(next(iter(table.columns)), known_tasks, reads_other_columns)
    else:
        directory, table = table_file.parent, read_label_table(table_file)
    kinds: dict[str, TaskKind | None] = dict.fromkeys(table.columns if reads_other_columns else ())
    kinds |= {
        task.name.lower(): task.kind for task in known_tasks if task.name.lower() in table.columns
    }
    kinds = {name: kind for name, kind in (kinds | selected).items() if kind != "detection"}
    coco_files = {
        name: file
        for name, is_required in detections.items()
        if (file := directory / f"{name}{COCO_SUFFIX}").is_file() or is_required
    }
    columns = convert_columns(table, kinds, known_tasks) if kinds or not coco_files else []
    tasks, labels = tuple(task for task, _ in columns), tuple(column for _, column in columns)
    if ignored := [name for name in table.columns if name not in kinds]:
        print_step(f"{path}: the columns {', '.join(ignored)[:200]} are not read")
    files = locate_images(directory, table)
    files, labels = _merge_repeated_images(table, files, tasks, labels)
    for name, file in coco_files.items():
        task, files, labels = _join_coco_file(file, name, files, labels)
        tasks += (task,)
    inputs = _decode_files(files, input_shape, fourth_channel)
    return ModelSpec(tasks, input_shape=input_shape), LabelledData(inputs, labels)


def _find_coco_file(path: Path, is_detection: bool, is_required: bool) -> Path | None:
    """A directory stands for its only JSON file, if it is read for a detection task."""
    if not (path.is_dir() and is_detection):
        return path if path.suffix.lower() == COCO_SUFFIX else None
    files = [file for file in path.glob(f"*{COCO_SUFFIX}") if not is_hidden(file.name)]
    if is_required and len(files) != 1:
        raise InputError(f"the directory has {len(files)} JSON files; pass that of the annotations")
    return files[0] if len(files) == 1 else None


def _join_coco_file(
    path: Path, task_name: str, files: list[Path], labels: tuple[Array, ...]
) -> tuple[TaskSpec, list[Path], tuple[Array, ...]]:
    """Append the file's task to a table's `labels`, and the images that only it lists."""
    if not path.is_file():
        raise InputError(f"expected the boxes of {task_name} in the COCO file {path}")
    try:
        task, by_file = read_coco_file(path, task_name)
    except InputError as error:
        raise InputError(f"{path.name}: {error}") from None
    by_file = {file.resolve(): label for file, label in by_file.items()}
    column = [by_file.pop(file.resolve(), NO_LABEL) for file in files] + list(by_file.values())
    labels = tuple(np.append(item, np.full(len(by_file), NO_LABEL)) for item in labels)
    return task, [*files, *by_file], (*labels, np.array(column, object))


def _check_directory_task(name: str, known_tasks: Sequence[TaskSpec], may_be_new: bool) -> None:
    """A directory such as `train` could hold a new task or one of the model's."""
    known_names = [task.name.lower() for task in known_tasks]
    if name not in known_names and (is_split_name(name) or not may_be_new):
        raise InputError(
            f"the directory's name {name!r} is not a task of the model "
            f"({', '.join(known_names)}); name its task with --task"
        )


def _find_table_file(directory: Path) -> Path | None:
    names = sorted(
        path.name
        for path in directory.iterdir()
        if path.suffix.lower() in (".csv", ".tsv") and not is_hidden(path.name)
    )
    if len(names) > 1:
        raise InputError(f"the directory holds {', '.join(names[:5])}; pass the path of one")
    return directory / names[0] if names else None


def _merge_repeated_images(
    table: LabelTable, files: list[Path], tasks: Sequence[TaskSpec], labels: tuple[Array, ...]
) -> tuple[list[Path], tuple[Array, ...]]:
    """Keep one row for each file, so that no image is both trained on and held out."""
    first_rows: dict[Path, int] = {}
    for row, file in enumerate(files):
        if (first := first_rows.setdefault(file, row)) == row:
            continue
        for task, column in zip(tasks, labels, strict=True):
            if column[first] == NO_LABEL:
                column[first] = column[row]
            elif column[row] != NO_LABEL and task.kind == "multi_label":
                column[first] |= column[row]
            elif column[row] not in (NO_LABEL, column[first]):
                raise InputError(
                    f"lines {table.line_numbers[first]} and {table.line_numbers[row]} give "
                    f"{file.name!r} different labels for {task.name}"
                )
    rows = list(first_rows.values())
    if len(rows) < len(files):
        print_step(
            f"{len(files) - len(rows):,} rows repeat an image, and are merged with its first"
        )
    return list(first_rows), tuple(column[rows] for column in labels)


def _decode_files(
    files: list[Path], input_shape: tuple[int, ...], fourth_channel: FourthChannel
) -> Array:
    if (byte_count := len(files) * math.prod(input_shape)) > DATASET_BYTES_MAX:
        raise InputError(
            f"{len(files)} images of shape {list(input_shape)} take {byte_count} bytes, and the "
            f"limit is {DATASET_BYTES_MAX}; use fewer or a smaller --image-size"
        )
    inputs = np.empty((len(files), *input_shape), np.uint8)
    deep_peaks: list[int] = []  # the brightest level of each 16-bit image

    def decode_file(row: int) -> None:
        try:
            if files[row].stat().st_size > IMAGE_FILE_BYTES_MAX:
                raise InputError(f"the file exceeds the limit of {IMAGE_FILE_BYTES_MAX} bytes")
            image = open_image(files[row].read_bytes(), formats=DATASET_FORMATS)
            is_deep = has_deep_pixels(image)
            inputs[row] = decode_image(image, input_shape, fourth_channel, allows_14_bits=True)
            if is_deep:
                deep_peaks.append(int(np.atleast_3d(inputs[row])[..., :3].max()))
        except (InputError, OSError) as error:
            raise create_read_error(error, f"{str(files[row])!r}: {error}") from None

    with (
        report_progress("Reading images", len(files)) as advance,
        ThreadPoolExecutor(count_available_cores()) as executor,
    ):
        for start in range(0, len(files), _DECODING_BATCH_SIZE):
            rows = range(start, min(start + _DECODING_BATCH_SIZE, len(files)))
            advance(len(list(executor.map(decode_file, rows))))
    if 0 < max(deep_peaks, default=0) <= _14_BIT_LEVEL_MAX:
        raise InputError(
            f"none of the {len(deep_peaks):,} 16-bit images exceeds a quarter of the range, as "
            "from a 14-bit camera; scale their values to 0-65535, or save them with 8 bits"
        )
    return inputs
