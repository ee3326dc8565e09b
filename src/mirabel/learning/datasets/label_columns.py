"""Turn a table's column into a task and its labels.

A cell is only text, so the whole column decides whether it holds names, indices or masks.
`TaskSpec.encode_label` then reads each value, as it does for a request.
"""

import contextlib
import re
import reprlib
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.datasets.label_tables import LabelTable
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import (
    NO_LABEL,
    TASK_COUNT_MAX,
    TaskKind,
    TaskSpec,
    normalize_class_name,
)

_EMPTY_SET_VALUES = frozenset(["", "none"])
_MASK_VALUES = {"0": False, "1": True, "false": False, "true": True}
_BOOLEAN_WORDS = ({"true", "false"}, {"yes", "no"})
# pandas writes the integers of a column with gaps as 3.0, and NumPy writes 3.000e+00.
# "1.000" could also mean a thousand.
_INTEGER_PATTERN = re.compile(
    r"\+?([0-9]{1,9})(?:[.,]00?)?|([0-9](?:\.[0-9]{1,20})?e\+?[0-9]{1,2})"
)
_NUMBER_PATTERN = re.compile(r"[-+]?[0-9][0-9.,' ]*(e[-+]?[0-9]+)?")
_SEPARATOR_PATTERN = re.compile(r"[;|,]")
_COLLECTION_PATTERN = re.compile(
    r"""\[.*\]|\{.*\}|\((?:['"]|[0-9.]+,|np\.).*\)|(?:set)?\(\)""", re.DOTALL
)
_QUOTED_ITEM_PATTERN = re.compile(r"""(?:np\.str_\()?(?:'([^']*)'|"([^"]*)")\)?""")
_NUMPY_SCALAR_PATTERN = re.compile(r"np\.(?:(?:u?int|float)[0-9]+\(([^()]*)\)|(True|False)_)")
_DAMAGED_CELL_PATTERN = re.compile(r"[\x00-\x1f\x7f]|^#[A-Za-z/0]+[!?]$")
_NOT_A_LIST = "is not a list of classes, such as pram;dog"
# Below this many labels, a column of distinct values may still be a task.
_IDENTIFIER_COLUMN_ROWS_MIN = 20

_Items = dict[str, list[str]]  # the normalized classes in each distinct cell that has a label


class _Choices(msgspec.Struct, forbid_unknown_fields=True):
    """A cell of Label Studio's CSV export."""

    choices: list[str]


_JSON_DECODER = msgspec.json.Decoder(list[str] | _Choices)


def convert_columns(
    table: LabelTable, kinds: Mapping[str, TaskKind | None], known_tasks: Sequence[TaskSpec]
) -> list[tuple[TaskSpec, Array]]:
    """Return a task and its labels for each column in `kinds`.

    A kind of `None` means that the user did not name the column, so it must look like classes.
    """
    if not 1 <= len(kinds) <= TASK_COUNT_MAX:
        raise InputError(f"found {len(kinds)} columns of labels, expected 1 to {TASK_COUNT_MAX}")
    for name in kinds.keys() - table.columns.keys():
        raise InputError(f"there is no column {name!r}; the columns are {', '.join(table.columns)}")
    known = {task.name.lower(): task for task in known_tasks}
    return [_Column(table, name, kind, known.get(name)).convert() for name, kind in kinds.items()]


def has_reordered_scalars(task: TaskSpec) -> bool:
    """Return whether a class is named like `np.int64(2)`, as by 0.3.0, but has another index."""
    matches = enumerate(map(_NUMPY_SCALAR_PATTERN.fullmatch, task.class_names))
    return any(match and match[1] and _parse_integer(match[1]) != index for index, match in matches)


class _Column:
    def __init__(
        self, table: LabelTable, name: str, kind: TaskKind | None, known_task: TaskSpec | None
    ) -> None:
        self._table = table
        self._name = name
        self._kind = kind
        self._known_task = known_task
        self._cells = table.columns[name]

    def convert(self) -> tuple[TaskSpec, Array]:
        if self._kind is None:
            self._refuse_identifiers()
        items = self._split_cells(unwraps_scalars=True)
        known_names = self._known_task.class_names if self._known_task else ()
        if self._kind == "multi_label":
            self._refuse_incomplete_masks(items)
        if self._kind == "multi_label" and _has_only_masks(items):
            task, labels = self._convert_masks(items)
        elif any(map(_NUMPY_SCALAR_PATTERN.fullmatch, known_names)):
            # Version 0.3.0 read np.int64(2) as a class name, which need not have the index 2.
            task, labels = self._convert_classes(self._split_cells(unwraps_scalars=False))
        else:
            task, labels = self._convert_classes(items)
        return task, np.array([labels.get(cell, NO_LABEL) for cell in self._cells], np.int64)

    def _refuse_identifiers(self) -> None:
        missing = self._table.missing_values | {""}
        labels = [cell for cell in map(str.lower, self._cells) if cell not in missing]
        if _IDENTIFIER_COLUMN_ROWS_MIN <= len(labels) < 2 * (value_count := len(set(labels))):
            raise self._create_error(
                f"has {value_count} distinct values in {len(labels)} rows, so it does not hold "
                "classes; select the tasks with --task"
            )

    def _split_cells(self, unwraps_scalars: bool) -> _Items:
        items, is_set = {}, self._kind == "multi_label"
        missing_cells = []
        for cell in dict.fromkeys(self._cells):
            if normalize_class_name(cell) in self._table.missing_values:
                continue
            with self._describe_errors(cell):
                classes = self._find_known_class(cell) or _split_cell(cell, is_set, unwraps_scalars)
                if is_set and self._is_missing_mask(classes):
                    missing_cells.append(cell)
                    continue
                if len(classes) > 1 and not is_set:
                    raise ValueError(f"has {len(classes)} classes; {self._suggest_multi_label()}")
            if classes or is_set:
                items[cell] = classes
        if not any(items):
            raise self._create_error("has no label; select the tasks with --task")
        if missing_cells and not _has_only_masks(items):
            with self._describe_errors(missing_cells[0]):
                raise ValueError("could mean no class or no label; write [] or NA, respectively")
        return items

    def _is_missing_mask(self, classes: list[str]) -> bool:
        """Return whether every value is missing. Raise if only some values of a mask are."""
        known, values = self._known_task, set(classes)
        missing = values & self._table.missing_values
        if not missing or (known and None not in map(known.find_class_name, missing)):
            return False
        if values != missing and values - missing <= _MASK_VALUES.keys():
            raise ValueError("is a mask with a missing value; label every class, or write NA")
        return values == missing

    def _find_known_class(self, cell: str) -> list[str]:
        """A model's class may have a name that looks like a list or a number."""
        if self._known_task is None or self._kind == "multi_label":
            return []
        index = self._known_task.find_class_name(cell)
        return [] if index is None else [self._known_task.class_names[index]]

    def _refuse_incomplete_masks(self, items: _Items) -> None:
        """Without its empty values, a mask could pass for a list of the indices 0 and 1."""
        if not all(item in _MASK_VALUES for cell_items in items.values() for item in cell_items):
            return
        for cell in filter(_has_empty_mask_value, items):
            with self._describe_errors(cell):
                raise ValueError(
                    "is a mask with None or an empty value; write 0 for an absent class, or NA "
                    "as the whole cell for no label"
                )

    def _convert_masks(self, items: _Items) -> tuple[TaskSpec, dict[str, int]]:
        class_count, known = max(map(len, items.values())), self._known_task
        if known and known.class_count != class_count:
            raise self._create_error(
                f"holds masks of {class_count} classes, expected {known.class_count}"
            )
        task = self._create_task(class_count, known.class_names if known else ())
        return task, {
            cell: task.encode_label([_MASK_VALUES[item] for item in mask]) if mask else 0
            for cell, mask in items.items()
        }

    def _convert_classes(self, items: _Items) -> tuple[TaskSpec, dict[str, int]]:
        classes = sorted({item for cell_items in items.values() for item in cell_items})
        known = self._known_task
        has_known_names = known and None not in map(known.find_class_name, classes)
        is_numeric = self._kind == "count" or (
            not has_known_names and all(map(_NUMBER_PATTERN.fullmatch, classes))
        )
        values: dict[str, list[int] | list[str]] = dict(items)
        if is_numeric:
            for cell, cell_items in items.items():
                with self._describe_errors(cell):
                    values[cell] = indices = list(map(_require_integer, cell_items))
                    if known:
                        known.check_class_indices(indices)
        self._check_classes(items, classes, is_numeric)
        if self._kind == "count":
            task = self._create_task(1, ())
        elif is_numeric:
            highest = max(map(_require_integer, classes), default=0)
            task = self._create_task(max(highest + 1, 1 if self._kind == "multi_label" else 2), ())
        elif known and known.class_names:
            names = (*known.class_names, *(c for c in classes if known.find_class_name(c) is None))
            task = self._create_task(len(names), names)
        else:
            task = self._create_task(len(classes), classes)
        labels = {}
        for cell, value in values.items():
            with self._describe_errors(cell):
                labels[cell] = self._encode_cell(task, value)
        return task, labels

    def _encode_cell(self, task: TaskSpec, value: list[int] | list[str]) -> int:
        if task.kind != "multi_label":
            return task.encode_label(value[0])
        # The column does not hold masks, so distinct numbers are classes.
        if len(set(value)) == len(value):
            return sum({1 << task.find_class_index(item) for item in value})
        return task.encode_label(value)

    def _check_classes(self, items: _Items, classes: list[str], is_numeric: bool) -> None:
        """Refuse a column that was probably meant in another way."""
        name, kind = self._name, self._kind
        if kind is None and not is_numeric:
            for cell in filter(_SEPARATOR_PATTERN.search, items):
                with self._describe_errors(cell):
                    raise ValueError(
                        f"looks like a list; {self._suggest_multi_label()} or --task {name}"
                    )
        if not is_numeric:
            self._refuse_masks(items, classes)
        if kind == "multi_label" and max(map(len, items.values())) < 2:
            words = set(classes)
            for phrase in (item for item in classes if " " in item and words >= {*item.split()}):
                raise self._create_error(
                    f"has the class {phrase[:80]!r}, and each of its words as a class; separate "
                    "classes with semicolons"
                )
        if kind in (None, "classification") and len(classes) == 1:
            if classes == ["1"] and {"-1", "-1.0"} & set(self._cells):
                raise self._create_error(
                    "has only -1 and 1, and -1 means no label; write 0 for a class, or else NA"
                )
            if self._known_task is None:
                raise self._create_error(f"has only the class {classes[0][:80]!r}")

    def _refuse_masks(self, items: _Items, classes: list[str]) -> None:
        """Refuse a column whose class names would be the values of its masks."""
        known = self._known_task
        has_known_names = known and None not in map(known.find_class_name, classes)
        has_one_length = len(set(map(len, items.values())) - {0}) == 1
        for cell, cell_items in items.items():
            values = set(cell_items)
            is_boolean = len(cell_items) > 1 and any(values <= words for words in _BOOLEAN_WORDS)
            may_be_mask = not has_known_names and (has_one_length or values <= _MASK_VALUES.keys())
            # Repeated missing values are padding, as in dog;NA;NA.
            names = [item for item in cell_items if item not in self._table.missing_values]
            if is_boolean or (may_be_mask and len(set(names)) < len(names)):
                with self._describe_errors(cell):
                    raise ValueError(
                        "is a mask, but other cells are not masks of the same length, or a value "
                        "is not 0, 1, true or false"
                    )

    def _create_task(self, class_count: int, class_names: Sequence[str]) -> TaskSpec:
        fields = {"name": self._name, "class_count": class_count, "class_names": class_names}
        try:
            return msgspec.convert(fields | {"kind": self._kind or "classification"}, TaskSpec)
        except msgspec.ValidationError as error:
            raise self._create_error(f"is not a valid task: {error}") from None

    def _suggest_multi_label(self) -> str:
        return f"select the tasks with --task {self._name}=multi-label"

    def _create_error(self, problem: str) -> InputError:
        return InputError(f"the column {self._name[:80]!r} {problem}")

    @contextlib.contextmanager
    def _describe_errors(self, cell: str) -> Iterator[None]:
        try:
            yield
        except ValueError as error:
            line_number = self._table.line_numbers[self._cells.index(cell)]
            description = f"line {line_number}: {self._name} = {reprlib.repr(cell)}"
            raise InputError(f"{description}: {error}") from None


def _split_cell(cell: str, is_set: bool, unwraps_scalars: bool) -> list[str]:
    """Return the normalized classes."""
    names = _split_values(cell, is_set, unwraps_scalars)
    return [name for name in names if name and not (is_set and name in _EMPTY_SET_VALUES)]


def _has_empty_mask_value(cell: str) -> bool:
    """An empty cell, a bare `none` and separators after the last value do not count."""
    values = _split_values(cell, is_set=True, unwraps_scalars=True)
    if len(values) == 1 and not _COLLECTION_PATTERN.fullmatch(cell):
        return False
    while any(values) and not values[-1]:
        values.pop()
    return not _EMPTY_SET_VALUES.isdisjoint(values)


def _split_values(cell: str, is_set: bool, unwraps_scalars: bool) -> list[str]:
    """Return the normalized values. Brackets make a list in a column of any kind."""
    if _COLLECTION_PATTERN.fullmatch(cell):
        items = _split_collection(cell, unwraps_scalars)
    elif is_set:
        items = [item.strip(" '\"") for item in _SEPARATOR_PATTERN.split(cell)]
        if any(sum(map(item.count, "([{")) != sum(map(item.count, ")]}")) for item in items):
            raise ValueError(_NOT_A_LIST)
    else:
        items = [cell]
    if any(_DAMAGED_CELL_PATTERN.search(item.strip()) for item in items):
        raise ValueError("has a control character or a formula's error")
    return list(map(_normalize_item, items))


def _split_collection(cell: str, unwraps_scalars: bool) -> list[str]:
    """Read JSON, or a list, set, tuple or array as Python prints it."""
    with contextlib.suppress(msgspec.MsgspecError):
        value = _JSON_DECODER.decode(cell)
        return value.choices if isinstance(value, _Choices) else value
    content = cell.removeprefix("set")[1:-1]
    quoted = [single or double for single, double in _QUOTED_ITEM_PATTERN.findall(content)]
    rest = _QUOTED_ITEM_PATTERN.sub("", content)
    if re.search(r"[^\s,]" if quoted else r"""[][{}:'"]""", rest):
        raise ValueError(_NOT_A_LIST)
    if unwraps_scalars:
        rest = _NUMPY_SCALAR_PATTERN.sub(r"\1\2", rest)
    words, literals = rest.replace(",", " ").split(), {*_MASK_VALUES, "nan"}
    if all(_NUMBER_PATTERN.fullmatch(word) or word.lower() in literals for word in words):
        has_gap = not quoted and re.search(r"(?:^|,)\s*,", rest)
        return ["", *words] if has_gap else quoted + words
    return _SEPARATOR_PATTERN.split(rest)


def _normalize_item(item: str) -> str:
    """3.0 is the class 3, but 03 can be the name of a route."""
    name = normalize_class_name(item)
    number = None if name.isdigit() or name.startswith("+") else _parse_integer(name)
    return name if number is None else str(number)


def _has_only_masks(items: _Items) -> bool:
    """Lists of one length with only 0 and 1 would, as indices, nearly all mean the same.

    Empty cells are masks with no class, unless the other cells are valid lists of indices too.
    """
    lengths = set(map(len, items.values()))
    values = {item for cell_items in items.values() for item in cell_items}
    if not values <= {"0", "1"} or any(len(set(item)) < len(item) for item in items.values()):
        lengths.discard(0)
    return len(lengths) == 1 and min(lengths) > 1 and values <= _MASK_VALUES.keys()


def _parse_integer(text: str) -> int | None:
    match = _INTEGER_PATTERN.fullmatch(text)
    number = float(match[1] or match[2]) if match else 0.5
    return int(number) if number.is_integer() else None


def _require_integer(text: str) -> int:
    if (number := _parse_integer(text)) is None:
        raise ValueError("expected a whole number, such as 12")
    return number
