"""The values of a mask never become class names."""

import csv

import numpy as np
import pytest
from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import DatasetOptions, read_dataset
from mirabel.learning.model.spec import NO_LABEL, TaskSpec


def read_column(directory, *cells, known_tasks=()):
    rows = [(f"{index}.png", cell) for index, cell in enumerate(cells)]
    for name, _ in rows:
        Image.new("L", (2, 2)).save(directory / name)
    with (directory / "labels.csv").open("w", newline="") as file:
        csv.writer(file).writerows([("file", "objects"), *rows])
    options = DatasetOptions(
        image_shape=(2, 2), task_kinds={"objects": "multi_label"}, known_tasks=known_tasks
    )
    spec, data = read_dataset(directory, options)
    return spec.tasks[0].class_names, [label for label in data.labels[0] if label != NO_LABEL]


@pytest.mark.parametrize(
    ("one", "zero"),
    [
        ("np.int64(1)", "np.int64(0)"),
        ("np.uint8(1)", "np.uint8(0)"),
        ("np.float32(1.0)", "np.float32(0.0)"),
        ("np.True_", "np.False_"),
    ],
)
def test_numpy_scalars_are_read_as_their_values(tmp_path, one, zero):
    cells = f"[{one}, {zero}, {zero}]", f"({zero}, {one}, {one})"
    assert read_column(tmp_path, *cells) == ((), [0b001, 0b110])


@pytest.mark.parametrize(
    "cell", ["[nan, nan, nan]", "[nan nan nan]", "NA;NA;NA", "[np.float64(nan)]"]
)
def test_a_list_of_missing_values_is_no_label(tmp_path, cell):
    assert read_column(tmp_path, "[1, 0, 0]", "[0, 1, 1]", cell) == ((), [0b001, 0b110])


@pytest.mark.parametrize(
    "cells",
    [
        ("1;0;NA", "0;1;NA"),
        ("[1, 0]", "[0, 1]", "[1, nan]"),
        ("[1, 0, 0]", "[0, 1, 1]", "unknown"),
        ("yes;no", "no;yes"),
        ("y;n;n", "n;y;n", ""),
        ("[tensor(1), tensor(0), tensor(0)]", "[tensor(0), tensor(1), tensor(0)]"),
    ],
)
def test_an_unreadable_column_of_masks_is_refused(tmp_path, cells):
    with pytest.raises(InputError, match="mask"):
        read_column(tmp_path, *cells)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (("dog;dog;pram", "dog"), (("dog", "pram"), [0b11, 0b01])),
        (("dog;", "dog; pram;", "None"), (("dog", "pram"), [0b01, 0b11, 0])),
        (("car;red", "red;car", "bus;red"), (("bus", "car", "red"), [0b110, 0b110, 0b101])),
        (("0;1", "1;0"), ((), [0b10, 0b01])),
        (("0;1", "1;2"), ((), [0b011, 0b110])),
        (("false;true", ""), ((), [0b10, 0])),
    ],
)
def test_lists_with_one_meaning_are_read(tmp_path, cells, expected):
    assert read_column(tmp_path, *cells) == expected


@pytest.mark.parametrize(
    "cells",
    [
        ("yes;;", ";yes;", ";;yes"),
        ("x;-;-", "-;x;-"),
        ("dog;NA", "pram"),
        ("ja;nein", "nein;ja"),
        ("yes;yes", "yes;"),
        ("0;1", "1;0", ""),
        ("2;0;0", "0;1;3"),
        ("1;0", "0;1", "1;"),
        ("1;0", "0;1", "1"),
        ("0;1", "1;"),
    ],
)
def test_a_cell_with_two_meanings_is_named(tmp_path, cells):
    with pytest.raises(InputError, match=f"line 2: objects = '{cells[0]}': "):
        read_column(tmp_path, *cells)


def test_a_models_class_may_be_named_like_a_missing_value(tmp_path):
    task = TaskSpec("objects", 2, kind="multi_label", class_names=("eu", "na"))
    assert read_column(tmp_path, "eu;na", "na;eu", known_tasks=(task,))[1] == [0b11, 0b11]


@pytest.mark.parametrize(
    "cells", [("['bike', 'dog']", "[nan]"), ("[2, 3]", "[-1]"), ("dog", "NA;NA")]
)
def test_a_list_of_missing_values_among_classes_is_refused(tmp_path, cells):
    with pytest.raises(InputError, match=r"line 3: .* empty or missing item"):
        read_column(tmp_path, *cells)


@pytest.mark.parametrize("cell", ["[None, None, None]", "[None]", ";;", "1;;0;0"])
def test_a_mask_with_empty_values_is_refused(tmp_path, cell):
    with pytest.raises(InputError, match=r"line 4: .* empty or missing item"):
        read_column(tmp_path, "[1, 0, 0]", "[0, 1, 1]", cell)


def test_numpy_scalars_match_the_class_names_of_a_model(tmp_path):
    names = tuple(sorted(f"np.int64({index})" for index in range(12)))
    task = TaskSpec("objects", 12, kind="multi_label", class_names=names)
    cells = "[np.int64(2)]", "[np.int64(0), np.int64(10)]"
    assert read_column(tmp_path, *cells, known_tasks=(task,)) == (names, [0b10000, 0b101])


@pytest.mark.parametrize(
    "cells",
    [("[1, None, None]", "[None, 1, None]"), ("1;;", ";1;"), ("[1, 0]", "[0, 1]", "[None, None]")],
)
def test_masks_with_empty_values_are_not_read_as_indices(tmp_path, cells):
    with pytest.raises(InputError, match="empty or missing item"):
        read_column(tmp_path, *cells)


def test_unnamed_columns_do_not_match_numpy_scalars_by_index(tmp_path):
    np.savez(tmp_path / "data.npz", inputs=np.eye(12), multilabels_objects=np.eye(12))
    names = [f"np.int64({index})" for index in range(12)]

    def read_archive(class_names):
        task = TaskSpec("objects", 12, kind="multi_label", class_names=tuple(class_names))
        return read_dataset(tmp_path / "data.npz", DatasetOptions(known_tasks=(task,)))[0].tasks[0]

    assert read_archive(names).kind == "multi_label"
    with pytest.raises(InputError, match="classes_objects"):
        read_archive(sorted(names))


@pytest.mark.parametrize("cells", [("[1, , ]", "[, 1, ]"), ("[1,,0]", "[0,,1]")])
def test_bracketed_masks_with_gaps_are_refused(tmp_path, cells):
    with pytest.raises(InputError, match="empty or missing item"):
        read_column(tmp_path, *cells)


def test_trailing_commas_and_spaces_are_not_gaps(tmp_path):
    assert read_column(tmp_path, "(1,)", "[0, 1, ]", "[ ]", "[0  1]", "[0]")[1] == [2, 3, 0, 3, 1]


@pytest.mark.parametrize(
    "cells",
    [
        ("ja;nein;nein", "nein;ja", "nein;nein;ja"),
        ("oui;non;non", "non;oui;non", "oui;non;non", "non", ""),
        ("FALSCH;FALSCH;WAHR", "WAHR", "FALSCH;WAHR"),
        ("n;n;y;n", "y;n", "n;y;n"),
        ("ja;nein;nein", "nein;ja", "nein;unklar;ja"),
        ("nein;ja;nein", "ja", "nein", "nein;nein;ja", "ja;ja"),
        ("Não;Sim;Não", "Sim", "Não", "talvez;Sim"),
        ("no;maybe;no", "yes", "no", "maybe;yes"),
    ],
)
def test_masks_in_words_of_different_lengths_do_not_become_class_names(tmp_path, cells):
    with pytest.raises(InputError, match=f"line 2: objects = '{cells[0]}': could be a mask"):
        read_column(tmp_path, *cells)


def test_lists_with_one_item_for_each_object_are_read(tmp_path):
    cells = "dog", "pram;dog;dog", "pram", "dog;dog", "", "dog;pram", "dog"
    assert read_column(tmp_path, *cells) == (("dog", "pram"), [1, 3, 2, 1, 0, 3, 1])
    task = TaskSpec("objects", 2, kind="multi_label", class_names=("dog", "pram"))
    assert read_column(tmp_path, "dog;dog", "pram;dog;dog", known_tasks=(task,))[1] == [1, 3]


@pytest.mark.parametrize(("name", "opposite"), [("off", "on"), ("absent", "present")])
def test_word_that_may_name_a_class_shows_a_mask_only_beside_its_opposite(tmp_path, name, opposite):
    class_names, _ = read_column(tmp_path, f"green;green;{name}", "red", f"{name};{name}")
    assert set(class_names) == {"green", "red", name}
    with pytest.raises(InputError, match="could be a mask"):
        read_column(tmp_path, f"{name};{opposite};{name}", opposite, f"unknown;{name}")
