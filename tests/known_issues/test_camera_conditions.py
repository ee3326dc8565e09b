"""Cameras that get or keep the wrong model, and a variant that goes untrained."""

import pytest

from tests.learning.test_camera_evidence import create_tilted_bus
from tests.learning.test_label_turns import create_night_selector, list_turn_rounds
from tests.support import conditions
from tests.support.conditions import FRONT, TILT_VARIANT, Bus, draw_frames
from tests.support.known_issues import mark_known_issue
from tests.support.selection import NIGHT, Box, create_offer


@mark_known_issue("a box of routes alone does not load the stable model for a future camera")
def test_first_named_camera_of_a_model_that_trains_whole_starts_on_the_stable_model():
    box = Box(create_offer(1, brightness=NIGHT))
    if box.run(20, [0.8, 0.1], NIGHT) != 1:
        pytest.fail(f"variant during the drift = {box.selector.variant}")
    assert FRONT in box.selector.stable_cameras


@mark_known_issue("only labels end a drift that keeps the signature")
def test_variant_ends_with_a_drift_that_keeps_the_signature(monkeypatch):
    def draw_scratched_frames(generator, condition, count):
        frames, indices = draw_frames(generator, condition, count)
        if condition == "tilt":
            frames[:, 8, 6:10] = 120
        return frames, indices

    monkeypatch.setattr(conditions, "draw_frames", draw_scratched_frames)
    bus = create_tilted_bus()
    if bus.get_models() != (TILT_VARIANT, 0):
        pytest.fail(f"models during the drift = {bus.get_models()}")
    bus.run(120, "day")
    assert bus.get_models() == (0, 0)


@mark_known_issue("a camera with no history is compared with the gate's frames until 16 labels")
def test_clean_camera_that_is_unlike_the_gates_frames_is_not_drifted():
    bus = Bus(offers=())
    bus.run(10, "haze")
    bus.post_labels(FRONT, *draw_frames(bus.generator, "haze", 15))
    bus.run(10, "haze")
    assert FRONT not in dict(bus.selector.get_focus().drifted_cameras)


@mark_known_issue("the boxes of a variant with under eight contributors take their turns together")
def test_three_of_seven_boxes_train_their_variant_in_every_round():
    selector = create_night_selector(7)
    turns = [list_turn_rounds(selector, seed, 4) for seed in range(7)]
    assert min(sum(number not in item for item in turns) for number in range(4)) >= 3
