"""See journal/bug-incomplete-masks-read-as-indices.md."""

import contextlib

from mirabel.common.errors import InputError
from tests.learning.test_mask_columns import read_column
from tests.support.known_issues import mark_known_issue


@mark_known_issue("empty values are dropped, and `yes` is then the only class")
def test_masks_of_yes_and_gaps_are_read_by_position_or_refused(tmp_path):
    with contextlib.suppress(InputError):
        assert read_column(tmp_path, "yes;;", ";yes;", ";;yes")[1] == [1, 2, 4]
