"""What the protection against few classes costs cameras whose classes are only uneven."""

import numpy as np

from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.training.crowds import may_lose_answers
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the dominant class must gain by 2.5 standard errors, whatever the others gain")
def test_alignment_that_keeps_a_dominant_class_and_gains_the_others_is_uploaded():
    rows = np.arange(192)
    labels = np.where(rows < 120, 0, rows % 9 + 1)
    stable = np.where((rows < 6) | (rows >= 120), 1, 0)
    aligned = np.where((rows >= 6) & (rows < 12), 1, labels)
    arrays = (item[None] for item in (stable, aligned, rows % 10))
    assert not may_lose_answers([TaskSpec("task", 10)], *arrays)
