"""A CSV file that has one image per row and one task per column, as a spreadsheet saves it."""

import csv
import io
import re
import reprlib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import NO_LABEL, TASK_COUNT_MAX, TaskKind, TaskSpec

TABLE_BYTES_MAX = 64 << 20
TABLE_LINE_COUNT_MAX = 1_000_000
TABLE_CELL_COUNT_MAX = 16_000_000
IMAGE_SUFFIXES = (".jpg", ".jpeg", ".png")

_DELIMITERS = ",;\t|"
_HEADER_SEARCH_ROW_COUNT = 100
_HEADER_SEARCH_LENGTH = 1 << 18
_MISSING_VALUES = frozenset(["na", "n/a", "#n/a", "nan", "null", "-", "-1", "-1.0"])
_EMPTY_SET_VALUES = frozenset(["", "none"])
# pandas writes the integers of a column with gaps as 3.0, and NumPy writes 3.000e+00. "1.000" could
# also mean a thousand.
_INTEGER_PATTERN = re.compile(
    r"\+?([0-9]{1,9})(?:[.,]00?)?|([0-9](?:\.[0-9]{1,20})?e\+?[0-9]{1,2})"
)
_NUMBER_PATTERN = re.compile(r"[-+]?[0-9][0-9.,' ]*(e[-+]?[0-9]+)?")
_LIST_SEPARATOR_PATTERN = re.compile(r"[;|,]")
_DAMAGED_CELL_PATTERN = re.compile(r"[\x00-\x1f\x7f]|^#[a-z/0]+[!?]$")
_INDEX_COLUMN_PATTERN = re.compile(r"(unnamed_[0-9]+)?")
# Below this many labels, a column of distinct values may still be a task.
_IDENTIFIER_COLUMN_ROWS_MIN = 20


@dataclass(frozen=True, slots=True)
class LabelTable:
    line_numbers: list[int]
    image_names: list[str]
    columns: dict[str, list[str]]  # by task name; the values are in lower case


def normalize_task_name(title: str) -> str:
    return re.sub(r"[^\w-]+", "_", title.lower()).strip("_-")


def read_label_table(path: Path) -> LabelTable:
    """The header is the last row with two or more cells before the first that names an image."""
    with path.open("rb") as file:
        content = file.read(TABLE_BYTES_MAX + 1)
    if len(content) > TABLE_BYTES_MAX:
        raise InputError(f"the file exceeds the limit of {TABLE_BYTES_MAX} bytes")
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"byte {error.start} is not UTF-8; save the file as UTF-8 CSV") from None
    if max(text.count("\n"), text.count("\r")) > TABLE_LINE_COUNT_MAX:
        raise InputError(f"the file exceeds the limit of {TABLE_LINE_COUNT_MAX} lines")
    header, image_column, rows = _split_header(text)
    names = [normalize_task_name(title) for title in header]
    indices: dict[str, int] = {}
    for index, name in enumerate(names):
        is_task = index != image_column and not _INDEX_COLUMN_PATTERN.fullmatch(name)
        if is_task and indices.setdefault(name, index) != index:
            raise InputError(f"the column {name[:80]!r} appears twice")
    width = max(image_column, *indices.values(), 0) + 1
    # A spreadsheet repeats the header where two exports were joined.
    rows = [(line_number, cells) for line_number, cells in rows if cells != header]
    for line_number, cells in rows:
        if len(cells) < width or any(cells[width:]):
            raise InputError(f"line {line_number} has {len(cells)} cells, expected {width}")
    return LabelTable(
        [line_number for line_number, _ in rows],
        [cells[image_column] for _, cells in rows],
        {name: [cells[index].lower() for _, cells in rows] for name, index in indices.items()},
    )


def _split_header(text: str) -> tuple[list[str], int, list[tuple[int, list[str]]]]:
    """Return the header, the index of the image column, and each later row with its line."""
    candidates, start = [], text[:_HEADER_SEARCH_LENGTH]
    for delimiter in _DELIMITERS:
        header: list[str] = []
        for line_number, cells in _read_rows(start, delimiter, _HEADER_SEARCH_ROW_COUNT):
            is_image = [cell.lower().endswith(IMAGE_SUFFIXES) for cell in cells]
            if any(is_image) and header:
                candidates.append(
                    (len(header), line_number, delimiter, header, is_image.index(True))
                )
                break
            if sum(map(bool, cells)) >= 2 and not any(is_image):
                header = cells
    if not candidates:
        raise InputError(
            "expected a header that names the columns, and then rows with labels and the name of "
            f"an image file that ends in {', '.join(IMAGE_SUFFIXES)}"
        )
    _, first_line_number, delimiter, header, image_column = max(candidates)
    if text.count(delimiter) > TABLE_CELL_COUNT_MAX:
        raise InputError(f"the file exceeds the limit of {TABLE_CELL_COUNT_MAX} cells")
    rows = _read_rows(text, delimiter)
    header_index = max(
        index for index, row in enumerate(rows) if row[0] < first_line_number and row[1] == header
    )
    return header, image_column, rows[header_index + 1 :]


def _read_rows(
    text: str, delimiter: str, row_count_max: int | None = None
) -> list[tuple[int, list[str]]]:
    """Return the rows that are not empty. A search with `row_count_max` ends at a syntax error."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    rows: list[tuple[int, list[str]]] = []
    try:
        for cells in reader:
            if any(cells := [cell.strip() for cell in cells]):
                rows.append((reader.line_num, cells))
            if len(rows) == row_count_max:
                break
    except csv.Error as error:
        if row_count_max is None:
            raise InputError(f"line {reader.line_num}: {error}") from None
    return rows


def convert_columns(
    table: LabelTable, kinds: Mapping[str, TaskKind | None]
) -> list[tuple[TaskSpec, Array]]:
    """Return a task and its labels for each column in `kinds`.

    A kind of `None` means that the user did not name the column, so it must look like classes.
    """
    if not 1 <= len(kinds) <= TASK_COUNT_MAX:
        raise InputError(f"found {len(kinds)} columns of labels, expected 1 to {TASK_COUNT_MAX}")
    for name in kinds.keys() - table.columns.keys():
        raise InputError(f"there is no column {name!r}; the columns are {', '.join(table.columns)}")
    return [_convert_column(table, name, kind) for name, kind in kinds.items()]


def _convert_column(table: LabelTable, name: str, kind: TaskKind | None) -> tuple[TaskSpec, Array]:
    cells = table.columns[name]

    def describe_cell(cell: str) -> str:
        return f"line {table.line_numbers[cells.index(cell)]}: {name} = {reprlib.repr(cell)}"

    values = [
        cell
        for cell in dict.fromkeys(cells)
        if cell not in _MISSING_VALUES and (cell or kind == "multi_label")
    ]
    if not any(values):
        raise InputError(f"the column {name[:80]!r} has no label; select the tasks with --task")
    items = {value: _split_list(value) if kind == "multi_label" else [value] for value in values}
    classes = {item for value_items in items.values() for item in value_items}
    is_numeric = kind == "count" or all(map(_NUMBER_PATTERN.fullmatch, classes))
    integers = {item: _parse_integer(item) for item in classes}
    for value in values:
        if _DAMAGED_CELL_PATTERN.search(value):
            raise InputError(f"{describe_cell(value)} has a control character or a formula's error")
        if is_numeric and any(integers[item] is None for item in items[value]):
            raise InputError(f"{describe_cell(value)}, expected a whole number, such as 12")
        if kind is None and not is_numeric and _LIST_SEPARATOR_PATTERN.search(value):
            raise InputError(
                f"{describe_cell(value)} looks like a list; select the tasks with "
                f"--task {name}=multi-label or --task {name}"
            )
    label_count = sum(cell in items for cell in cells)
    if (
        kind is None
        and label_count >= _IDENTIFIER_COLUMN_ROWS_MIN
        and len(values) > label_count / 2
    ):
        raise InputError(
            f"the column {name[:80]!r} has {len(values)} distinct values in {label_count} rows, "
            "so it does not hold classes; select the tasks with --task"
        )
    if is_numeric:
        indices = {item: number for item, number in integers.items() if number is not None}
    else:
        indices = {item: index for index, item in enumerate(sorted(classes))}
    class_count = 1 if kind == "count" else max(indices.values(), default=0) + 1
    if is_numeric and kind in (None, "classification"):
        class_count = max(class_count, 2)
    class_names = [] if is_numeric else list(indices)
    if class_count == 1 and kind in (None, "classification"):
        raise InputError(f"the column {name[:80]!r} has only the class {values[0][:80]!r}")
    fields = {"name": name, "class_count": class_count, "class_names": class_names}
    try:
        task = msgspec.convert(fields | {"kind": kind or "classification"}, TaskSpec)
    except msgspec.ValidationError as error:
        raise InputError(f"the column {name[:80]!r} is not a valid task: {error}") from None
    labels_by_value = {}
    for value in values:
        label = [indices[item] if is_numeric else item for item in items[value]]
        try:
            labels_by_value[value] = task.encode_label(label if kind == "multi_label" else label[0])
        except ValueError as error:
            raise InputError(f"{describe_cell(value)}: {error}") from None
    return task, np.array([labels_by_value.get(cell, NO_LABEL) for cell in cells], np.int64)


def _parse_integer(text: str) -> int | None:
    match = _INTEGER_PATTERN.fullmatch(text)
    number = float(match[1] or match[2]) if match else 0.5
    return int(number) if number.is_integer() else None


def _split_list(value: str) -> list[str]:
    """Read "pram;dog", and also "['pram', 'dog']", as pandas writes a list."""
    items = (item.strip(" '\"") for item in _LIST_SEPARATOR_PATTERN.split(value.strip("[]")))
    return [item for item in items if item not in _EMPTY_SET_VALUES]
