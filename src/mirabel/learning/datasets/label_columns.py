"""Turn a table's column into a task and its labels.

A cell is only text, so the whole column decides whether it holds names, indices or masks.
`TaskSpec.encode_label` then reads each value, as it does for a request.
"""

import contextlib
import reprlib
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.datasets.label_cells import (
    NUMBER_PATTERN,
    NUMPY_SCALAR_PATTERN,
    SEPARATOR_PATTERN,
    parse_integer,
    split_cell,
)
from mirabel.learning.datasets.label_tables import LabelTable
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.spec import (
    NO_LABEL,
    TASK_COUNT_MAX,
    TaskKind,
    TaskSpec,
    normalize_class_name,
)

_MASK_VALUES = {"0": False, "1": True, "false": False, "true": True}
_FLAGS = {*_MASK_VALUES, "yes", "no"}
# Spreadsheets and forms write a mask's zero as one of these words, which name no class.
_NEGATIONS = {
    *("no", "nein", "non", "nee", "nej", "nei", "nie", "ne", "nem", "nu", "não", "nao", "нет"),
    *("όχι", "否", "いいえ", "아니요", "false", "falsch", "faux", "falso"),
    *("onwaar", "falskt", "usann", "epätosi", "fałsz", "nepravda", "hamis", "ложь"),
}
# Without its opposite, such a word may name a class, as of a traffic light.
_NEGATIONS_BY_OPPOSITE = {"on": "off", "present": "absent"}
# Below this many labels, a column of distinct values may still be a task.
_IDENTIFIER_COLUMN_ROWS_MIN = 20

_Items = dict[str, list[str]]  # the normalized classes in each distinct cell that has a label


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
    matches = enumerate(map(NUMPY_SCALAR_PATTERN.fullmatch, task.class_names))
    return any(match and match[1] and parse_integer(match[1]) != index for index, match in matches)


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
        # A stored model may have a class named np.int64(2), which need not have the index 2.
        known_names = self._known_task.class_names if self._known_task else ()
        items = self._split_cells(not any(map(NUMPY_SCALAR_PATTERN.fullmatch, known_names)))
        if self._kind == "multi_label":
            task, labels = self._convert_lists(items)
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
        items, is_list = {}, self._kind == "multi_label"
        for cell in dict.fromkeys(self._cells):
            if normalize_class_name(cell) in self._table.missing_values:
                continue
            with self._describe_errors(cell):
                values = self._find_known_class(cell) or split_cell(cell, is_list, unwraps_scalars)
                if is_list:
                    items[cell] = [] if values == ["none"] else values
                elif len(values) > 1:
                    raise ValueError(f"has {len(values)} classes; {self._suggest_multi_label()}")
                elif any(values):
                    items[cell] = values
        if not any(items):
            raise self._create_error("has no label; select the tasks with --task")
        return items

    def _find_known_class(self, cell: str) -> list[str]:
        """A model's class may have a name that looks like a list or a number."""
        if self._known_task is None or self._kind == "multi_label":
            return []
        index = self._known_task.find_class_name(cell)
        return [] if index is None else [self._known_task.class_names[index]]

    def _convert_lists(self, items: _Items) -> tuple[TaskSpec, dict[str, int]]:
        """If one cell's items have a meaning by position, every cell must be a mask."""
        known_names = self._known_task.class_names if self._known_task else ()
        normalized_names = set(map(normalize_class_name, known_names))
        missing = self._table.missing_values - normalized_names
        labelled = {
            cell: values for cell, values in items.items() if not values or {*values} - missing
        }
        mask_cell = _find_positional_cell(labelled, normalized_names, self._cells)
        # Among masks, a list of only missing values is no label.
        for cell, values in (labelled if mask_cell else items).items():
            if not {"", "none", *missing}.isdisjoint(values):
                with self._describe_errors(cell):
                    raise ValueError(
                        "has an empty or missing item; write only the classes that are present, "
                        "a mask of 0 and 1, [] for no class, or NA as the whole cell for no label"
                    )
        if mask_cell is None:
            return self._convert_classes(items)
        with self._describe_errors(mask_cell):
            _check_masks(labelled, class_count := len(labelled[mask_cell]))
            if self._known_task and self._known_task.class_count != class_count:
                raise ValueError(
                    f"is a mask of {class_count} classes, expected {self._known_task.class_count}"
                )
        task = self._create_task(class_count, known_names)
        return task, {
            cell: sum(_MASK_VALUES[value] << index for index, value in enumerate(mask))
            for cell, mask in labelled.items()
        }

    def _convert_classes(self, items: _Items) -> tuple[TaskSpec, dict[str, int]]:
        classes = sorted({item for cell_items in items.values() for item in cell_items})
        known = self._known_task
        has_known_names = known and None not in map(known.find_class_name, classes)
        is_numeric = self._kind == "count" or (
            not has_known_names and all(map(NUMBER_PATTERN.fullmatch, classes))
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
        return sum({1 << task.find_class_index(item) for item in value})

    def _check_classes(self, items: _Items, classes: list[str], is_numeric: bool) -> None:
        """Refuse a column that was probably meant in another way."""
        name, kind = self._name, self._kind
        if kind is None and not is_numeric:
            for cell in filter(SEPARATOR_PATTERN.search, items):
                with self._describe_errors(cell):
                    raise ValueError(
                        f"looks like a list; {self._suggest_multi_label()} or --task {name}"
                    )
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


def _find_positional_cell(items: _Items, known_names: set[str], cells: Sequence[str]) -> str | None:
    """Return a cell that would lose information if it were read as a set of classes."""
    lists = {tuple(values) for values in items.values() if values}
    has_one_length = len(set(map(len, lists))) == 1
    has_only_pairs = lists <= {("0", "1"), ("1", "0")}
    # Indices ascend and end in no gap, so either sign makes 0 and 1 alone a ragged mask.
    is_ragged_mask = all({*values} <= {"0", "1"} for values in lists) and (
        ("1", "0") in lists or any(SEPARATOR_PATTERN.fullmatch(cell.strip()[-1:]) for cell in items)
    )
    is_ragged_word_mask = _resembles_ragged_mask([items[cell] for cell in cells if items.get(cell)])
    opposites = _NEGATIONS_BY_OPPOSITE.keys() & {value for values in lists for value in values}
    negations = {*_NEGATIONS, *(_NEGATIONS_BY_OPPOSITE[word] for word in opposites)} - known_names
    for cell, values in items.items():
        distinct = set(values)
        has_repeat = len(distinct) < len(values)
        if len(values) > 1 and distinct <= _FLAGS:
            if has_repeat or has_only_pairs or is_ragged_mask or distinct != {"0", "1"}:
                return cell
        elif has_repeat and not distinct.isdisjoint(negations):
            return cell
        elif has_one_length and not distinct <= known_names:
            is_swapped_pair = len(values) == len(lists) == 2 and (values[1], values[0]) in lists
            if has_repeat or is_swapped_pair:
                return cell
        elif is_ragged_word_mask and has_repeat and not distinct <= known_names:
            return cell
    return None


def _resembles_ragged_mask(rows: Sequence[list[str]]) -> bool:
    """Return whether lists of two words have lengths that a list of objects would not have.

    Such a list often has one item. A mask has its full length in most rows, or is cut after its
    last class that is present.
    """
    if len({value for values in rows for value in values}) != 2:
        return False
    length_counts = Counter(map(len, rows))
    [(common_length, row_count)] = length_counts.most_common(1)
    has_usual_length = common_length > 1 and 2 * row_count > len(rows)
    return has_usual_length or 1 not in length_counts or len({row[-1] for row in rows}) == 1


def _check_masks(items: _Items, class_count: int) -> None:
    """Raise `ValueError` unless the cells can only be masks of `class_count` classes."""
    remedy = "write each class name once, or true or false for every class"
    for cell, values in items.items():
        if values and (len(values) != class_count or not _MASK_VALUES.keys() >= set(values)):
            raise ValueError(
                f"could be a mask, but {reprlib.repr(cell)} is not {class_count} values that are "
                f"0, 1, true or false; {remedy}"
            )
    # As class indices, a column of only 0;1 and 1;0 would have one label in every row.
    masks = set(map(tuple, items.values()))
    if masks <= {("0", "1"), ("1", "0"), ()} and masks != {("0", "1"), ("1", "0")}:
        raise ValueError(f"could be a mask or the classes 0 and 1; {remedy}")


def _require_integer(text: str) -> int:
    if (number := parse_integer(text)) is None:
        raise ValueError("expected a whole number, such as 12")
    return number
