"""Boxes of one drift that a close separates, and those of two drifts that it joins."""

import pytest

from mirabel.learning.exchange.sketches import encode_sketch
from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.variants.lifecycle import RoundUpdates, route_updates
from tests.learning.test_closing import create_base, draw_vectors
from tests.learning.test_founding import route_single_frames
from tests.support.known_issues import mark_known_issue
from tests.support.selection import DAY, NIGHT


def count_routes(cosine):
    sketches = map(encode_sketch, draw_vectors(0, 3, cosine, 50_000))
    base = create_base(
        *(
            {"private_box_ids": frozenset(box_id), "sketch": sketch}
            for box_id, sketch in zip("abc", sketches, strict=True)
        )
    )
    summaries = {
        box_id: UpdateSummary(TrainingRecord((9,), (3,), (1.0,), 5, 9, number), 1.0)
        for number, box_id in enumerate("abc", 1)
    }
    return len(route_updates(base.table, 10, RoundUpdates(summaries, {*summaries}), True).routes)


@mark_known_issue("private variants with no signature merge only above a cosine of 0.25")
def test_private_variants_whose_first_updates_differ_much_merge():
    if (route_count := count_routes(cosine=0.5)) != 1:
        pytest.fail(f"route_count = {route_count} for updates that agree")
    assert count_routes(cosine=0.17) == 1


@mark_known_issue("a single frame joins the nearest group within the spread of one frame")
def test_single_late_frame_of_a_milder_drift_does_not_join_the_variant():
    routing = route_single_frames([NIGHT] * 3 + [NIGHT + 20], seed=0, label_count=1)
    assert routing.rejected.keys() == {"3"}


@mark_known_issue("one of three single frames can be too far from the others by chance")
def test_three_single_late_frames_of_one_drift_are_not_split():
    assert not route_single_frames([(DAY + NIGHT) // 2] * 3, seed=127, label_count=1).rejected
