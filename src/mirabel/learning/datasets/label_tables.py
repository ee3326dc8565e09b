"""A CSV file that has one image per row and one task per column, as a spreadsheet saves it."""

import csv
import io
import re
from dataclasses import dataclass
from pathlib import Path

from mirabel.common.errors import InputError
from mirabel.common.progress import print_step
from mirabel.learning.model.spec import normalize_class_name

TABLE_BYTES_MAX = 64 << 20
TABLE_LINE_COUNT_MAX = 1_000_000
TABLE_CELL_COUNT_MAX = 16_000_000
# These find the image column. A file's content decides whether it can be decoded.
IMAGE_SUFFIXES = (
    *(".jpg", ".jpeg", ".jpe", ".jfif", ".png", ".webp", ".bmp", ".tif", ".tiff", ".gif"),
    *(".heic", ".avif"),
)

_DELIMITERS = ",;\t|"
_HEADER_SEARCH_ROW_COUNT = 100
_HEADER_SEARCH_LENGTH = 1 << 18
_MISSING_VALUES = frozenset(["na", "n/a", "#n/a", "<na>", "nan", "null", "\\n", "-", "-1", "-1.0"])
_INDEX_COLUMN_PATTERN = re.compile(r"(unnamed_[0-9]+)?")
_IMAGE_TITLE_PATTERN = re.compile("file|image|img|path|name|photo|picture|frame|url")
_PLAIN_IMAGE_TITLE_PATTERN = re.compile(rf"(({_IMAGE_TITLE_PATTERN.pattern}|id)s?[-_ ]?)+")
_FILE_NAME_PATTERN = re.compile(r"[/\\]|[0-9]{2}|\.\w{2,4}$")

_Row = tuple[int, list[str]]  # the first line's number, and the cells


@dataclass(frozen=True, slots=True)
class LabelTable:
    line_numbers: list[int]
    image_names: list[str]
    columns: dict[str, list[str]]  # by task name
    missing_values: frozenset[str] = frozenset()  # normalized cells that mean no label


def normalize_task_name(title: str) -> str:
    return re.sub(r"[^\w-]+", "_", normalize_class_name(title)).strip("_-")


def read_label_table(path: Path) -> LabelTable:
    """Every row below the header is returned, or is an error."""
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
    # An empty surplus cell may be the last column's, if an unquoted separator has shifted the row.
    may_be_shifted = len(indices) > 1 and len({len(cells) for _, cells in rows}) > 1
    for line_number, cells in rows:
        if (
            len(cells) < width
            or any(cells[width:])
            or (may_be_shifted and len(cells) > len(header))
        ):
            raise InputError(f"line {line_number} has {len(cells)} cells, expected {width}")
    return LabelTable(
        [line_number for line_number, _ in rows],
        [cells[image_column] for _, cells in rows],
        {name: [cells[index] for _, cells in rows] for name, index in indices.items()},
        _MISSING_VALUES,
    )


def _split_header(text: str) -> tuple[list[str], int, list[_Row]]:
    """Return the header, the index of the image column, and the later rows."""
    candidates, start = [], text[:_HEADER_SEARCH_LENGTH]
    for delimiter in _DELIMITERS:
        rows = _read_rows(start, delimiter, _HEADER_SEARCH_ROW_COUNT)
        if found := _find_header(rows):
            candidates.append((len(rows[found[0]][1]), *found, delimiter))
    if not candidates:
        raise InputError(
            "expected a header that names the columns, and then rows with labels and the name of "
            "an image file, such as frame.jpg"
        )
    _, header_index, image_column, delimiter = max(candidates)
    if text.count(delimiter) > TABLE_CELL_COUNT_MAX:
        raise InputError(f"the file exceeds the limit of {TABLE_CELL_COUNT_MAX} cells")
    rows = _read_rows(text, delimiter)
    _check_titles(rows[:header_index], rows[header_index], image_column)
    return rows[header_index][1], image_column, rows[header_index + 1 :]


def _check_titles(titles: list[_Row], header: _Row, image_column: int) -> None:
    """If a title is as wide as `header`, the latter could be a data row that has no image."""
    header_line, names = header
    if not _PLAIN_IMAGE_TITLE_PATTERN.fullmatch(names[image_column].lower()):
        last_column = max(index for index, name in enumerate(names) if name)
        for line_number, cells in titles:
            if any(cells[last_column:]):
                raise InputError(
                    f"the header could be line {line_number} or line {header_line}; remove the "
                    "title above the header, or the row with no image below it"
                )
    if titles:
        print_step(f"The header is line {header_line}, and the lines above it are not read")


def _find_header(rows: list[_Row]) -> tuple[int, int] | None:
    """Return the indices of the header and of the image column.

    Above the first image can be titles, the header, and data rows with no valid image. The header
    is the row that least resembles data. A tie goes to the first, so that a wrong choice makes the
    real header an invalid row, and never hides a row.
    """
    first_image = next(
        (
            (index, column)
            for index, (_, cells) in enumerate(rows)
            for column, cell in enumerate(cells)
            if cell.lower().endswith(IMAGE_SUFFIXES) and len(cells) >= 2 and index
        ),
        None,
    )
    if first_image is None:
        return None
    (first_index, image_column), ranks = first_image, []
    for index, (_, cells) in enumerate(rows[:first_index]):
        title = "".join(cells[image_column : image_column + 1]).lower()
        is_title = title not in ("", *_MISSING_VALUES) and not _FILE_NAME_PATTERN.search(title)
        has_label = any(
            cell and cell == other
            for _, others in rows[first_index:]
            if others != cells
            for cell, other in zip(cells, others, strict=False)
        )
        is_data = title.endswith(IMAGE_SUFFIXES) or (has_label and not is_title)
        if sum(map(bool, cells)) >= 2 and not is_data:
            has_keyword = bool(_IMAGE_TITLE_PATTERN.search(title))
            ranks.append((is_title, not has_label, has_keyword, sum(map(bool, cells)), -index))
    return (-max(ranks)[-1], image_column) if ranks else None


def _read_rows(text: str, delimiter: str, row_count_max: int | None = None) -> list[_Row]:
    """Return the rows that are not empty. A search with `row_count_max` raises no error."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True)
    rows: list[_Row] = []
    line_number = 1
    try:
        for cells in reader:
            if reader.line_num > line_number and row_count_max is None:
                _check_quoted_lines(cells, delimiter)
            if any(cells := [cell.strip() for cell in cells]):
                rows.append((line_number, cells))
            if len(rows) == row_count_max:
                break
            line_number = reader.line_num + 1
    except csv.Error as error:
        if row_count_max is None:
            raise InputError(f"line {line_number}: {error}; is a quote not closed?") from None
    return rows


def _check_quoted_lines(cells: list[str], delimiter: str) -> None:
    """A stray quote is valid CSV if another follows, so `strict=True` would not find it."""
    for line in (line for cell in cells for line in cell.lower().splitlines()[1:]):
        parts = line.split(delimiter)
        if len(parts) > 1 and any(part.strip(' "').endswith(IMAGE_SUFFIXES) for part in parts):
            raise csv.Error(f"a quoted cell contains the row {line[:80]!r}")
