"""When a box gives a round to the labels that its own training would not take."""

import itertools
import random

import numpy as np
from msgspec.structs import replace

from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import (
    ROUND_INTERVAL,
    LabelTurn,
    TurnSchedule,
    has_recent_drift,
)
from mirabel.learning.variants.late_labels import describe_unused_labels
from mirabel.learning.variants.selection import TrainingFocus
from tests.support.conditions import FRONT, NIGHT_VARIANT, OFFERS, TICK_S, Bus, draw_frames


def create_night_selector(contributor_count):
    bus = Bus(offers=(replace(OFFERS[0], contributor_count=contributor_count),))
    bus.run(10, "night")
    assert bus.selector.variant == NIGHT_VARIANT
    return bus.selector


def list_turn_rounds(selector, seed, round_count):
    schedule = TurnSchedule(random.Random(seed).random)
    return {number for number in range(round_count) if schedule.is_turn_round(selector, number)}


def test_300_boxes_with_waiting_labels_train_their_variant_in_each_of_20_rounds():
    selector = create_night_selector(300)
    turns = [list_turn_rounds(selector, seed, 20) for seed in range(300)]
    assert min(sum(number not in item for item in turns) for number in range(20)) > 120
    assert all(sorted(x // ROUND_INTERVAL for x in item) == [*range(5)] for item in turns)


def test_any_three_boxes_meet_in_a_turn_and_those_of_a_small_variant_in_each():
    large, small = map(create_night_selector, (300, 3))
    turns = [list_turn_rounds(large, seed, 120) for seed in range(12)]
    assert all(set.intersection(*triple) for triple in itertools.combinations(turns, 3))
    assert list_turn_rounds(small, 0, 12) == list_turn_rounds(Bus().selector, 1, 12) == {1, 5, 9}


def test_few_normal_labels_wait_for_a_bounded_time_while_the_drift_has_many():
    selector, positions = create_night_selector(6), np.arange(60).tobytes()
    schedule, admitted = TurnSchedule(random.random), []
    late = LabelTurn(2, TrainingFocus(variant_task_indices=(0,)), positions, 0.0)
    for number in range(24):
        selector.drift_label_count += 1500
        if schedule.is_turn_round(selector, number):
            admitted.append(
                schedule.admit_turn(selector, LabelTurn(0, TrainingFocus(), positions, 0.0))
            )
            assert schedule.admit_turn(selector, late)
    assert admitted == [False] * 5 + [True]


def test_box_that_leaves_its_late_labels_may_take_that_round_s_turn():
    bus = Bus()
    bus.run(10, "day")
    bus.post_labels(FRONT, *draw_frames(bus.generator, "night", 40))
    bus.run(TICK_S, "day")
    assert bus.selector.variant == NIGHT_VARIANT
    assert bus.selector.needs_unused_labels(1, UsedLabels(), bus.now_s)
    bus.selector.observe_unused_labels(describe_unused_labels([], UsedLabels()), 1, bus.now_s)
    bus.selector.review_choice(bus.now_s)
    assert not has_recent_drift(bus.selector, bus.now_s - 1)
