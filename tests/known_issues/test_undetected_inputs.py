"""Datasets that give wrong answers, and that no check refuses."""

import contextlib

from mirabel.common.errors import InputError
from tests.learning.test_mask_columns import read_column
from tests.support.known_issues import mark_known_issue


@mark_known_issue("with other words, the column is a valid list with one item for each object")
def test_ragged_masks_with_no_word_for_no_do_not_become_class_names(tmp_path):
    cells = "taken", "free;taken;free", "free", "free;free;taken", "taken;taken"
    with contextlib.suppress(InputError):  # a refusal is right too
        class_names, _ = read_column(tmp_path, *cells)
        assert "free" not in class_names
