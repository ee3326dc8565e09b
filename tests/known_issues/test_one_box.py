"""Admission, priorities and fairness within one box."""

import pytest

from tests.scheduling.test_workers import ROW_S, create_core
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import DEADLINE_S


def require(condition, message):
    if not condition:
        pytest.fail(message)


@mark_known_issue("a box with several workers never postpones a batch for its input")
def test_backlog_of_input_goes_before_a_batch_that_has_slack():
    can_postpone = []
    for core in map(create_core, (1, 2)):
        core.submit("first", (0,), 1, 0.0, DEADLINE_S, 0.0)
        core.finish_batch(ROW_S, ROW_S, batch=core.start_batch(0.0))
        core.has_backlog = lambda: True
        core.submit("second", (0,), 1, ROW_S, ROW_S + DEADLINE_S, ROW_S)
        can_postpone.append(core.can_postpone_batch(ROW_S))
    require(can_postpone[0], "one worker does not postpone either")
    assert can_postpone[1]
