"""Open faults in the choice of the model that answers a camera."""

import pytest

from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from tests.support.conditions import FRONT, OFFERS, Bus
from tests.support.known_issues import mark_known_issue
from tests.support.selection import DAY, NIGHT, Box, create_offer


@mark_known_issue("a request for all tasks takes one pass of one model")
def test_labels_of_one_task_do_not_move_the_other_tasks_of_a_request_for_all():
    box = Box(create_offer(1))
    box.cameras = (ALL_TASKS_CAMERA,)
    box.run(60, [0.8, 0.1])
    assert 1 in box.selector.stable_task_indices or box.selector.variant == 0


@mark_known_issue("on the stable model alone, labels of mistakes look like a severe drift")
def test_labels_of_mistakes_that_follow_other_labels_move_no_camera():
    bus = Bus(offers=OFFERS[2:])
    bus.run(10, "day", labelled=(FRONT,))
    assert not bus.run(150, "day", labelled=(FRONT,), only_mistakes=True).any()


@mark_known_issue("labels of a camera that does not fit the box's variant of scales are not scored")
def test_wrong_labels_of_a_clean_camera_alarm_beside_a_variant_of_scales():
    box, brightnesses = Box(create_offer(1, brightness=NIGHT), tasks=(0, 1)), {0: NIGHT, 1: DAY}
    box.start_version(0, trains_scales=True)
    box.run(60, [0.1, 0.1])
    if box.run(60, {0: [0.7, 0.1], 1: [0.1, 0.9]}, brightnesses) != 1:
        pytest.fail("the night camera did not move to variant 1")
    box.run(120, {0: [0.7, 0.1], 1: [0.95, 0.95]}, brightnesses)
    assert 1 in box.selector.alarms.list_tasks()


@mark_known_issue("labels with no right answer count only if they outnumber the usual errors")
def test_few_labels_of_a_drift_in_which_every_answer_is_wrong_raise_an_alarm():
    box = Box()
    for second in range(1, 121):
        box.selector.request_counts = [20 * second, 0]
        box.run(1, [1.0])
    assert box.selector.is_alarmed
