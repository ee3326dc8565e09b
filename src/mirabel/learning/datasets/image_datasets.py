"""Datasets as image files: listed in a CSV file, or sorted into one directory per class."""

import math
import os
import unicodedata
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError
from mirabel.common.progress import report_progress
from mirabel.learning.datasets.array_datasets import DATASET_BYTES_MAX
from mirabel.learning.datasets.images import decode_image, is_image_shape
from mirabel.learning.datasets.label_tables import (
    IMAGE_SUFFIXES,
    LabelTable,
    convert_columns,
    normalize_task_name,
    read_label_table,
)
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import NO_LABEL, ModelSpec, TaskKind, TaskSpec

IMAGE_FILE_BYTES_MAX = 64 << 20
IMAGE_FILE_COUNT_MAX = 2_000_000
TABLE_SUFFIXES = (".csv", ".tsv", ".txt")

_DECODING_BATCH_SIZE = 256


def read_image_dataset(
    path: Path,
    input_shape: tuple[int, ...],
    task_kinds: Mapping[str, TaskKind],
    known_tasks: Sequence[TaskSpec],
    reads_other_columns: bool,
) -> tuple[ModelSpec, LabelledData]:
    """Read the columns in `task_kinds`, those of `known_tasks` that exist, and perhaps the rest."""
    if not is_image_shape(input_shape):
        raise InputError(f"image files cannot give inputs of shape {list(input_shape)}")
    table_file = _find_table_file(path) if path.is_dir() else path
    if table_file is None:
        names = [*task_kinds, *(task.name for task in known_tasks)]
        directory, table = path, _list_class_directories(path, names)
    else:
        directory, table = table_file.parent, read_label_table(table_file)
    kinds: dict[str, TaskKind | None] = dict.fromkeys(table.columns if reads_other_columns else ())
    kinds |= {
        task.name.lower(): task.kind for task in known_tasks if task.name.lower() in table.columns
    }
    kinds |= {normalize_task_name(name): kind for name, kind in task_kinds.items()}
    tasks, labels = zip(*convert_columns(table, kinds), strict=True)
    locator = _ImageLocator(directory)
    files = list(map(locator.locate_file, table.image_names, table.line_numbers))
    files, labels = _merge_repeated_images(table, files, tasks, labels)
    inputs = _decode_files(files, input_shape)
    return ModelSpec(tasks, input_shape=input_shape), LabelledData(inputs, labels)


def _is_hidden(name: str) -> bool:
    """Match what file managers, archivers and spreadsheets leave beside the user's files."""
    return name.startswith((".", "~$", "__MACOSX"))


def _find_table_file(directory: Path) -> Path | None:
    names = sorted(
        path.name
        for path in directory.iterdir()
        if path.suffix.lower() in (".csv", ".tsv") and not _is_hidden(path.name)
    )
    if len(names) > 1:
        raise InputError(f"the directory holds {', '.join(names[:5])}; pass the path of one")
    return directory / names[0] if names else None


def _list_image_files(directory: Path) -> Iterator[Path]:
    """Yield paths relative to `directory`, in sorted order."""
    visited, entry_count = set(), 0
    for parent, subdirectories, names in os.walk(directory, followlinks=True):
        if (real_path := os.path.realpath(parent)) in visited:
            subdirectories.clear()
            continue
        visited.add(real_path)
        if (entry_count := entry_count + len(names)) > IMAGE_FILE_COUNT_MAX:
            raise InputError(f"{directory} holds more than {IMAGE_FILE_COUNT_MAX} files")
        subdirectories[:] = sorted(name for name in subdirectories if not _is_hidden(name))
        relative_parent = Path(parent).relative_to(directory)
        for name in sorted(names):
            if name.lower().endswith(IMAGE_SUFFIXES) and not _is_hidden(name):
                yield relative_parent / name


def _list_class_directories(directory: Path, task_names: Sequence[str]) -> LabelTable:
    files = list(_list_image_files(directory))
    if not files or any(len(file.parts) == 1 for file in files):
        raise InputError(
            "expected a CSV file of labels, or only subdirectories of JPEG or PNG files, "
            "one for each class"
        )
    name = task_names[0] if len(task_names) == 1 else directory.resolve().name
    return LabelTable(
        list(range(1, len(files) + 1)),
        [str(file) for file in files],
        {normalize_task_name(name): [file.parts[0].lower() for file in files]},
    )


class _ImageLocator:
    """Finds the file that a row means, although its path may come from another machine."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files_by_name: dict[str, list[Path]] | None = None

    def locate_file(self, name: str, line_number: int) -> Path:
        relative_path = Path(name.replace("\\", "/"))
        if os.path.isfile(path := self._directory / relative_path):  # noqa: PTH113 (never raises)
            return path
        if self._files_by_name is None:
            self._files_by_name = defaultdict(list)
            for file in _list_image_files(self._directory):
                self._files_by_name[_fold_parts(file)[0]].append(file)
        parts = _fold_parts(relative_path)
        # One of the two paths must end with the other.
        matches = [
            file
            for file in self._files_by_name.get(parts[0] if parts else "", ())
            if all(map(str.__eq__, parts, _fold_parts(file)))
        ]
        if len(matches) == 1:
            return self._directory / matches[0]
        if matches:
            problem = f"could be {matches[0]} or {matches[1]}; write its directory too"
        else:
            problem = f"is not an image file in {self._directory}"
        raise InputError(f"line {line_number}: {name[:200]!r} {problem}")


def _fold_parts(path: Path) -> list[str]:
    """Return the components from last to first, as Windows and macOS compare them."""
    return [unicodedata.normalize("NFC", part).lower() for part in reversed(path.parts)]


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
    return list(first_rows), tuple(column[rows] for column in labels)


def _decode_files(files: list[Path], input_shape: tuple[int, ...]) -> Array:
    if (byte_count := len(files) * math.prod(input_shape)) > DATASET_BYTES_MAX:
        raise InputError(
            f"{len(files)} images of shape {list(input_shape)} take {byte_count} bytes, and the "
            f"limit is {DATASET_BYTES_MAX}; use fewer or a smaller --image-size"
        )
    inputs = np.empty((len(files), *input_shape), np.uint8)

    def decode_file(row: int) -> None:
        try:
            if files[row].stat().st_size > IMAGE_FILE_BYTES_MAX:
                raise InputError(f"the file exceeds the limit of {IMAGE_FILE_BYTES_MAX} bytes")
            inputs[row] = decode_image(files[row].read_bytes(), input_shape)
        except (InputError, OSError) as error:
            raise InputError(f"{str(files[row])!r}: {error}") from None

    with (
        report_progress("Reading images", len(files)) as advance,
        ThreadPoolExecutor(count_available_cores()) as executor,
    ):
        for start in range(0, len(files), _DECODING_BATCH_SIZE):
            rows = range(start, min(start + _DECODING_BATCH_SIZE, len(files)))
            advance(len(list(executor.map(decode_file, rows))))
    return inputs
