import pytest

from mirabel.wire.manifest import CountedUpdate, RejectedUpdate
from tests.support.histories import create_digest, create_manifest

UPDATE = CountedUpdate("box-0000", create_digest(101), 0.5)
REJECTION = RejectedUpdate("box-0000", "invalid")
SKIPPED = {"status": "skipped", "reason": "gate", "version": 1}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, {}),
        (SKIPPED, {}),
        (SKIPPED | {"updates": (), "rejected": (REJECTION,)}, {}),
        ({"updates": (UPDATE, UPDATE)}, {"listed_twice": 1}),
        ({"rejected": (REJECTION,)}, {"listed_twice": 1}),
        ({"updates": ()}, {"receipt_dropped": 1}),
        (SKIPPED | {"updates": ()}, {"receipt_dropped": 1}),
        ({"updates": (), "rejected": (REJECTION,)}, {"receipt_not_counted": 1}),
        (
            {"updates": (CountedUpdate("box-0000", create_digest(7), 1),)},
            {"different_update_counted": 1},
        ),
        (
            {"updates": (CountedUpdate("box-0000", UPDATE.digest, -1),)},
            {"invalid_update_weight": 1},
        ),
        ({"task_weights": {}}, {"invalid_task_weights": 1}),
        ({"task_weights": {"crowding": 0.5, "hazards": 0.4}}, {"invalid_task_weights": 1}),
        ({"task_weights": {"crowding": 1.5, "hazards": -0.5}}, {"invalid_task_weights": 1}),
    ],
)
def test_manifest_is_checked_against_a_receipt(history, changes, expected):
    history.add_receipt(1, "box-0000", UPDATE.digest)
    history.add_receipt(1, "box-0000", UPDATE.digest)  # a retry gets the same receipt again
    history.add_rounds(create_manifest(1, **changes))
    assert history.count_violations() == expected


def test_update_counted_in_two_rounds_is_caught(history):
    history.add_rounds(create_manifest(1), create_manifest(2, updates=(UPDATE,)))
    assert history.count_violations() == {"counted_in_two_rounds": 1}


@pytest.mark.parametrize(("number", "expected"), [(2, {}), (3, {"receipt_dropped": 1})])
def test_only_the_open_round_may_lack_a_manifest(history, number, expected):
    history.add_rounds(create_manifest(1))
    history.add_receipt(number, "box-0000", UPDATE.digest)
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("crash_round", "disk", "is_excused"),
    [
        (4, "empty", True),
        (4, "old", True),
        (4, "kept", False),
        (1, "old", False),
        (5, "old", False),
    ],
)
def test_only_a_box_wiped_in_that_round_may_have_another_update_counted(
    history, crash_round, disk, is_excused
):
    crash_s = (crash_round - 0.5) * history.run.round_period_s
    history.add_injection("crash", crash_s, crash_s + 1, disk=disk)
    history.add_receipt(4, "box-0000", create_digest(7))
    history.add_rounds(*map(create_manifest, range(1, 6)))
    assert history.count_violations() == ({} if is_excused else {"different_update_counted": 1})
