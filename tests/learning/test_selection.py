"""A box's choice of a variant. A model here is its error rate on the box's labels."""

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA
from mirabel.learning.variants.trials import Trial, TrialResult, TrialScore
from mirabel.scheduling.detection import SCORE_MAX
from tests.support import selection
from tests.support.selection import DAY, FOG, NIGHT, create_offer, draw_frames


class Box(selection.Box):
    def add_frames(self, camera, brightness, count=8):
        # The time limits below were set for the sequence of labels that this draw leaves.
        self.generator.normal(size=(count, 768))
        super().add_frames(camera, brightness, count)


def meet_night(*variants, **options):
    """Return a box that has had a day on the stable model, and then a night on variant 1."""
    box = Box(create_offer(1), *variants, **options)
    box.run(60, [0.1, 0.3, 0.9])
    assert box.run(90, [0.7, 0.2, 0.9], NIGHT) == 1
    assert box.take_reasons() == ["labels"]
    return box


def test_a_box_without_a_drift_tries_nothing():
    box = Box(create_offer(1))
    assert (box.run(600, [0.1, 0.3]), box.trials) == (0, [])
    assert box.selector.stable_task_indices == box.selector.get_focus().clean_task_indices == ()


def test_a_drifted_box_moves_to_the_best_variant_for_its_task_and_then_tries_no_more():
    box = Box(create_offer(1, 30), create_offer(2), create_offer(3, task_indices=(1,)))
    box.run(100, [0.1, 0.3, 0.3, 0.3])
    assert box.run(25, [0.9, 0.3, 0.0, 0.0], NIGHT) == 2
    box.run(600, [0.9, 0.3, 0.0, 0.0], NIGHT)
    assert {trial.variants for trial in box.trials if trial.created_at_s > 200} == set()
    assert box.trials[0].variants == (1, 2)


def test_a_box_that_no_variant_fits_stays_and_tries_every_32_labels_and_in_each_version():
    box = Box(create_offer(1))
    assert box.run(300, [0.7, 0.7]) == 0
    assert 8 <= len(box.trials) <= 10
    box.start_version(0)
    assert box.run(1, [0.7, 0.1]) == 1


def test_inputs_alone_end_a_drift_and_find_its_variant_again():
    box = meet_night()
    box.tasks = ()
    assert [box.run(3, [], brightness) for brightness in (DAY, NIGHT, FOG, DAY)] == [0, 1, 0, 0]
    assert box.take_reasons() == ["inputs"] * 3
    assert box.selector.get_focus().onsets_s[0] > 150


def test_a_box_that_has_never_seen_the_day_leaves_its_variant_when_the_inputs_change():
    box = Box(create_offer(1), start_variant=1)
    assert box.run(600, [0.7, 0.2], NIGHT) == 1
    assert box.run(3, [0.7, 0.2], DAY) == 0
    assert box.run(300, [0.7, 0.2], DAY) == 1
    assert box.take_reasons() == ["inputs", "labels"]


def test_inputs_halfway_to_a_variant_s_conditions_change_nothing():
    box = meet_night()
    box.tasks = ()
    box.run(3, [], DAY)
    assert box.run(30, [], (DAY + NIGHT) / 2 - 3) == 0


def test_rebooted_box_keeps_its_clean_camera_on_the_stable_model():
    box = Box(create_offer(1, task_indices=(0, 1)), start_variant=1, tasks=(0, 1))
    box.run(20, {0: [0.7, 0.2], 1: [0.1, 0.3]}, {0: NIGHT, 1: DAY})
    assert box.selector.task_indices == {0}


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("stable_error", "expected"), [(0.1, {0}), (0.7, {0, 1})])
def test_camera_with_no_labels_keeps_the_stable_model_until_they_show_a_drift(
    stable_error, expected, seed
):
    box = Box(create_offer(1, task_indices=(0, 1)), seed=seed)
    box.cameras = (0, 1)
    box.run(60, [0.1, 0.3])
    error_rates = {0: [0.7, 0.2], 1: [stable_error, 0.3]}
    box.run(60, error_rates, {0: NIGHT, 1: DAY})
    assert box.selector.task_indices == {0}
    box.tasks = (0, 1)
    box.run(200, error_rates, {0: NIGHT, 1: DAY})
    assert box.selector.task_indices == expected
    box.trials.clear()
    box.run(200, error_rates, {0: NIGHT, 1: DAY})
    assert (1,) not in {trial.task_indices for trial in box.trials}


@pytest.mark.parametrize(("cameras", "expected_count"), [((0, 1), 4), ((ALL_TASKS_CAMERA,), 0)])
def test_undecided_trials_of_one_camera_are_30_s_apart_and_need_its_route(cameras, expected_count):
    offer = replace(create_offer(1, task_indices=(0, 1)), error_rates=(0.6, 0.6))
    box = Box(offer, start_variant=1, tasks=(0, 1) * 8)
    box.cameras = cameras
    assert box.run(100, [0.6, 0.6]) == 1
    times_s = [trial.created_at_s for trial in box.trials if len(trial.task_indices) == 1]
    assert len(times_s) == expected_count


def test_a_false_alarm_does_not_move_a_clean_camera_to_the_variant():
    box = Box(create_offer(1), start_variant=1, tasks=(0, 1))
    box.run(20, {0: [0.7, 0.1], 1: [0.0, 0.0]})
    while box.selector.alarms.detectors[1].score < 10:
        box.add_label(1, True, 5)
    box.run(30, {0: [0.7, 0.1], 1: [0.0, 0.0]})
    assert box.selector.stable_task_indices == (1,)
    assert {trial.task_indices for trial in box.trials} == {(0,)}


def test_new_conditions_that_are_nearest_to_a_variant_s_do_not_move_a_camera_back_and_forth():
    box = meet_night()
    box.tasks = ()
    box.run(3, [], DAY)
    box.run(4, [], NIGHT - 30)
    box.take_reasons()
    assert (box.run(30, [], NIGHT - 30), box.take_reasons()) == (0, [])


def test_a_rollback_to_a_younger_variant_raises_no_alarm():
    box = Box(create_offer(1), start_variant=1)
    box.run(200, [0.8, 0.2])
    box.start_version(1, variants=(replace(create_offer(1), error_rates=()),))
    box.run(100, [0.8, 0.5])
    assert box.selector.alarms.list_tasks() == ()


def test_the_frames_of_a_drift_do_not_become_the_stable_model_s_signature():
    box = Box(create_offer(1))
    box.run(40, [0.1, 0.9])
    box.run(200, [0.7, 0.9], NIGHT)
    box.start_version(1)
    box.run(40, [0.7, 0.2], NIGHT)
    assert [box.run(3, [0.1, 0.1], brightness) for brightness in (DAY, NIGHT)] == [0, 1]


def test_labels_veto_a_signature_for_good():
    box = meet_night()
    assert box.run(300, [0.7, 0.2], DAY) == 1
    assert box.take_reasons() == ["inputs", "labels"]


def test_the_signature_of_an_evicted_variant_is_forgotten():
    box = meet_night()
    box.run(3, [0.1, 0.1])
    box.start_version(0, variants=(replace(create_offer(1), created_version=6),))
    assert box.run(10, [0.1, 0.1], NIGHT) == 0


def test_a_box_returns_when_its_variant_is_withdrawn():
    box = meet_night()
    box.start_version(0, variants=())
    assert (box.take_reasons(), box.selector.task_indices) == (["withdrawn"], set())
    assert box.selector.get_focus().onsets_s[0] == box.now_s


@pytest.mark.parametrize("error_rates", [[0.5, 0.25], [0.6, 0.6]], ids=["better", "young"])
def test_a_box_stays_on_its_variant_in_mid_drift_and_tries_every_30_s(error_rates):
    offer = replace(create_offer(1), error_rates=(error_rates[1],))
    box = Box(offer, start_variant=1, tasks=(0,) * 4, error_rate=0.27)
    assert box.run(240, error_rates) == 1
    assert 6 <= len(box.trials) <= 8
    assert box.take_reasons() == []


def test_a_drift_without_a_signature_ends_after_two_ties():
    box = Box(create_offer(1), start_variant=1)
    assert [box.run(40, [0.02, 0.02]) for _ in range(2)] == [1, 0]


def test_the_stable_model_is_tried_every_15_minutes_although_the_signature_rules_it_out():
    box = meet_night()
    for error_rates, expected in (([0.9, 0.0], (1, 1)), ([0.0, 0.0], (0, 2))):
        box.now_s, box.trials = box.now_s + 900, []
        assert (box.run(70, error_rates, NIGHT), len(box.trials)) == expected
    assert not box.selector.has_drift


@pytest.mark.parametrize(("drift_duration_s", "tie_count"), [(60, 2), (240, 3)])
def test_a_long_series_of_trials_needs_a_third_tie(drift_duration_s, tie_count):
    box = Box(create_offer(1), start_variant=1)
    box.run(drift_duration_s, [0.7, 0.0])
    assert box.run(30 * tie_count - 5, [0.0, 0.0]) == 1
    assert box.run(35, [0.0, 0.0]) == 0


def test_a_model_that_is_a_little_worse_does_not_tie():
    box = Box(create_offer(1), start_variant=1)
    for _ in range(3):
        box.wait_for_trial([0.0, 0.0])
        result = TrialResult(box.selector.trial, (TrialScore(0, -0.58, 0.06),))
        box.selector.record_trial(result, box.now_s)
    assert box.selector.requested_variant is None


def test_a_box_returns_at_once_if_its_variant_alarms_and_the_stable_model_wins():
    box = Box(create_offer(1), start_variant=1)
    assert box.run(20, [0.02, 0.9]) == 0
    assert Box(create_offer(1), start_variant=1).run(60, [0.6, 0.6]) == 1  # it is still drifted
    # The stable model is far better, and the alarm keeps the drift out of it.
    box = Box(create_offer(1), start_variant=1)
    assert box.run(60, [0.6, 1.0]) == 0
    assert (box.run(30, [0.6, 1.0]), box.selector.get_focus().is_alarmed) == (0, True)


@pytest.mark.parametrize(("z_score", "expected"), [(2.0, None), (3.0, 0)])
def test_a_stable_model_that_still_errs_as_in_the_drift_must_win_clearly(z_score, expected):
    box = Box(create_offer(1), start_variant=1)
    box.wait_for_trial([0.7, 0.2])
    result = TrialResult(box.selector.trial, (TrialScore(0, z_score, 0.5),))
    box.selector.record_trial(result, box.now_s)
    assert box.selector.requested_variant == expected


@pytest.mark.parametrize(("error_rates", "expected"), [([0.0, 1.0], 0), ([0.7, 0.2], 1)])
def test_four_labels_end_a_harmful_variant_whose_drift_has_no_signature(error_rates, expected):
    variants = []
    for seed in range(5):
        box = Box(create_offer(1), start_variant=1, seed=seed)
        for _ in range(4):
            box.tasks = (0,)
            box.run(1, error_rates)
            box.tasks = ()
            box.run(15, error_rates)
        variants.append(box.selector.variant)
    assert variants == [expected] * 5


def test_a_box_with_no_compute_for_a_trial_moves_to_the_largest_variant():
    box = Box(create_offer(1, 3), create_offer(2, 30))
    assert box.run(30, [0.7, 0.2, 0.2], has_compute=False) == 2
    assert box.run(60, [0.1, 0.2, 0.9], has_compute=False) == 2
    assert box.take_reasons() == ["untested"]


def test_an_uncertain_alarm_waits_for_its_trial():
    box = Box(create_offer(1))
    box.wait_for_trial([1.0])
    box.tasks = ()
    assert box.run(30, [], has_compute=False) == 0


def test_a_trial_ends_when_the_box_is_tagged_for_a_canary_of_the_same_version():
    box = Box(create_offer(1))
    box.wait_for_trial([1.0])
    box.selector.start_model(ModelPointer(box.offer.version, ""), 0, box.now_s)
    assert (box.run(10, [1.0], has_compute=False), box.selector.trial) == (0, None)


def test_an_uncertain_alarm_moves_no_box_although_a_variant_would_win_on_its_rows():
    box = Box(create_offer(1))
    while not box.selector.alarms.list_tasks():
        assert box.run(1, [1.0, 0.0]) == 0
    box.tasks = ()
    assert (box.run(30, [1.0, 0.0]), box.trials) == (0, [])


def test_a_trial_uses_the_served_model_s_rows_since_the_onset():
    box = Box()
    for box.now_s, variant in ((1, 0), (2, 1), (3, 0)):
        box.add_label(0, True, 5, variant)
    assert [row.time_s for row in box.rows.select_rows(Trial(5, (1,), (0,), 2, 3), 0)] == [3]


@pytest.mark.parametrize(("start", "expected"), [(1, 2), (2, 2)])
def test_a_box_leaves_its_variant_for_an_equal_one_of_more_boxes(start, expected):
    box = Box(create_offer(1, 5), create_offer(2, 30), start_variant=start)
    assert box.run(100, [0.7, 0.2, 0.2]) == expected
    assert len(box.take_reasons()) == (start != expected)


@pytest.mark.parametrize(("error_rate", "trial_count_max"), [(0.7, 1), (0.4, 9)])
def test_a_box_stays_away_from_a_larger_variant_that_is_worse(error_rate, trial_count_max):
    box = Box(create_offer(1, 5), create_offer(2, 30), start_variant=1)
    assert box.run(300, [0.7, 0.2, error_rate]) == 1
    assert 1 <= sum(2 in trial.variants for trial in box.trials) <= trial_count_max


@pytest.mark.parametrize(("is_harmless", "expected"), [(False, (1,)), (True, ())])
def test_a_clean_camera_stays_on_the_stable_model_unless_the_variant_is_harmless(
    is_harmless, expected
):
    box = Box(replace(create_offer(1), is_harmless=is_harmless), tasks=(0, 1))
    assert box.run(60, {0: [0.7, 0.2], 1: [0.1, 0.1]}) == 1
    assert box.selector.stable_task_indices == expected
    assert box.selector.get_focus().clean_task_indices == (1,)
    box.run(30, {0: [0.7, 0.2], 1: [0.7, 0.7]})
    assert (box.selector.task_indices, box.selector.stable_task_indices) == ({0, 1}, ())


def test_tasks_that_share_a_camera_are_never_clean():
    box = Box(create_offer(1))
    box.cameras = (ALL_TASKS_CAMERA,)
    box.run(60, [0.1, 0.3])
    assert box.run(60, [0.7, 0.2], NIGHT) == 1
    assert (box.selector.stable_task_indices, box.selector.get_focus().clean_task_indices) == (
        (),
        (),
    )
    assert box.run(3, [0.1, 0.1], DAY) == 0


@pytest.mark.parametrize("is_harmless", [False, True])
def test_each_camera_follows_its_own_inputs(is_harmless):
    box = Box(replace(create_offer(1, task_indices=(0, 1)), is_harmless=is_harmless), tasks=(0, 1))
    box.run(60, [0.1, 0.3])
    box.run(90, [0.7, 0.2], NIGHT)
    box.tasks = ()
    for brightness, expected in (((NIGHT, DAY), {0}), ((NIGHT, NIGHT), {0, 1})):
        box.take_reasons()
        box.run(4, [], dict(enumerate(brightness)))
        assert (box.selector.task_indices, box.take_reasons()) == (expected, ["inputs"])
        assert set(box.selector.stable_task_indices) == {0, 1} - expected
    assert box.selector.get_focus().onsets_s[0] < 150  # camera 0 keeps its labels


def test_a_box_joins_a_variant_of_two_tasks_with_only_its_drifted_camera():
    box = Box(create_offer(1, task_indices=(0, 1)), tasks=(0, 1))
    assert box.run(600, {0: [0.7, 0.2], 1: [0.1, 0.7]}) == 1
    assert (box.selector.stable_task_indices, box.take_reasons()) == ((1,), ["labels"])


@pytest.mark.parametrize(
    ("cameras", "outcomes", "expected"),
    [
        ((0, 1), [False], {0}),
        ((0, 1), [True] * 4, {0, 1}),
        ((0, 1), [], {0}),
        ((ALL_TASKS_CAMERA,), [False], {0, 1}),
    ],
    ids=["clean", "suspected", "unlabelled", "shared"],
)
def test_only_a_camera_s_own_labels_move_it_to_the_variant(cameras, outcomes, expected):
    box = Box(create_offer(1, task_indices=(0, 1)))
    box.cameras = cameras
    box.wait_for_trial([1, 0])
    for is_wrong in outcomes:
        box.add_label(1, is_wrong, 5)
    assert box.selector.alarms.list_tasks() == (0,)
    assert (box.run(1, [1, 0]), box.selector.task_indices) == (1, expected)


def test_an_alarm_ends_when_its_task_gets_no_more_labels():
    box = Box(tasks=(0, 1))
    box.run(60, [0.7])
    box.tasks = (0,)  # as after a rollback that removes task 1
    for duration_s, expected in ((590, (0, 1)), (20, (0,))):
        box.run(duration_s, [0.7])
        assert box.selector.alarms.list_tasks() == expected


def test_two_cameras_do_not_take_turns_on_two_variants():
    box = Box(create_offer(1), create_offer(2, task_indices=(1,)), tasks=(0, 1))
    day, night = [0.1, 0.3, 0.3], [0.8, 0.1, 0.1]
    for rates, brightness in (((night, day), (NIGHT, DAY)), ((day, night), (DAY, NIGHT))):
        box.run(60, day)
        box.run(60, dict(enumerate(rates)), dict(enumerate(brightness)))
    assert box.selector.variant == 2
    box.tasks = ()
    box.take_reasons()
    assert (box.run(30, [], NIGHT), box.take_reasons()) == (2, [])
    assert box.run(5, [], {0: NIGHT, 1: DAY}) == 1


def test_a_camera_that_never_drifted_does_not_keep_its_box_on_the_variant():
    box = Box(create_offer(1, task_indices=(0, 1)))
    box.cameras = (0, 1)
    box.run(60, [0.1, 0.3])
    assert box.run(90, [0.7, 0.2], {0: NIGHT, 1: DAY}) == 1
    assert box.run(3, [0.1, 0.1]) == 0


@pytest.mark.parametrize(("version", "variant", "is_alarmed"), [(5, 0, 0), (6, 1, 0), (6, 0, 1)])
def test_late_labels_for_another_model_raise_no_alarm(version, variant, is_alarmed):
    box = Box()
    box.start_version(0, command_version=6)
    box.run(5, [0.1])
    for _ in range(40):
        box.add_label(0, True, version, variant)
    assert len(box.selector.alarms.list_tasks()) == is_alarmed


def test_labels_that_always_come_a_round_late_raise_an_alarm():
    box = Box()
    box.start_version(0)
    for _ in range(10):
        box.add_label(0, True, 5)
    assert box.selector.alarms.list_tasks() == (0,)


def test_a_variant_s_detector_expects_the_error_of_its_other_boxes():
    offers = [replace(create_offer(1), error_rates=(rate, None)) for rate in (0.6, 0.1)]
    box = Box(offers[0], start_variant=1)
    box.run(300, [0.9, 0.6])
    assert box.selector.alarms.list_tasks() == ()
    box.start_version(1, variants=(offers[1],))
    box.run(30, [0.9, 0.6])
    assert box.selector.alarms.list_tasks() == (0,)


def test_a_box_that_errs_10_points_more_than_its_variant_s_others_raises_no_alarm():
    box = Box(replace(create_offer(1), error_rates=(0.1,)), start_variant=1)
    for index in range(400):
        box.add_label(0, index % 5 == 0, 5, 1)
    assert box.selector.alarms.list_tasks() == ()


def test_a_trial_that_has_not_run_ends_with_its_alarm():
    box = Box(create_offer(1))
    box.wait_for_trial([1.0])
    box.run(30, [0.0], has_compute=False)
    assert box.selector.trial is None


def test_a_drift_is_learned_from_its_alarm_until_the_box_leaves_its_variant():
    box, states = Box(), []
    for duration_s, variant, rates in (
        (50, 0, [0.1]),
        (30, 0, [0.7]),
        (320, 1, [0.7, 0.1]),
    ):
        box.start_version(variant, variants=(create_offer(1),) * variant)
        box.run(duration_s, rates)
        states.append(box.selector.has_drift)
    assert states == [False, True, True]
    assert 45 <= box.selector.get_focus().onsets_s[0] <= 55
    box.start_version(0)
    assert not box.selector.has_drift


@settings(max_examples=12, deadline=None)
@given(
    strategies.lists(
        strategies.tuples(
            strategies.sets(strategies.integers(1, 3)),  # the variants that are offered
            strategies.integers(0, 3),  # the one that the box is assigned, if it is offered
            strategies.lists(strategies.sampled_from([0.05, 0.8]), min_size=4, max_size=4),
            strategies.sampled_from([DAY, NIGHT, FOG]),
            strategies.booleans(),
        ),
        max_size=6,
    )
)
def test_the_choice_is_always_offered_and_settles(rounds):
    box = Box(tasks=(0, 1))
    for numbers, assigned, rates, brightness, has_compute in rounds:
        variant = assigned or box.selector.variant
        offers = tuple(create_offer(key, task_indices=(key % 2,)) for key in numbers)
        box.start_version(variant if variant in numbers else 0, variants=offers)
        assert box.run(40, rates, brightness, has_compute) in {0, *numbers}
        selector = box.selector
        assert bool(selector.task_indices) == bool(selector.variant)
        assert selector.task_indices.isdisjoint(selector.stable_task_indices)
        assert selector.trial is None or set(selector.trial.variants) <= {0, *numbers}
        assert len(selector.take_switches()) <= 8


@pytest.mark.parametrize(
    ("noise", "labels", "is_alarmed"), [(3, [0], False), (20, [0], True), (3, [0, 0, 1, 1], True)]
)
def test_nearly_equal_frames_with_one_label_are_one_piece_of_evidence(noise, labels, is_alarmed):
    box, generator, ones = Box(), np.random.default_rng(0), np.ones(40, np.int64)
    inputs = generator.normal(120, 25, (16, 16)) + generator.normal(0, noise, (40, 16, 16))
    examples = Examples(
        inputs, np.arange(40) % 2, np.resize(labels, 40), ones > 0, 5 * ones, 0 * ones
    )
    box.selector.observe_labels(examples, 1.0)
    assert bool(box.selector.alarms.list_tasks()) == is_alarmed


def test_an_alarm_that_ends_leaves_no_drift_and_the_next_gets_its_own_trials():
    box = Box(create_offer(1))
    box.run(60, [0.7, 0.9])
    box.run(120, [0.0, 0.9])
    assert not box.selector.has_drift
    assert box.run(30, [0.7, 0.1]) == 1


def test_a_move_between_variants_ends_the_alarm_on_the_first():
    box = Box(create_offer(1), create_offer(2), start_variant=1)
    box.run(20, [1, 1, 0], has_compute=False)
    box.start_version(2)
    assert (box.selector.task_indices, box.selector.alarms.list_tasks()) == ({0}, ())


def test_a_founder_moves_its_alarmed_tasks_too_and_no_task_that_the_version_lacks():
    box = Box(tasks=(1,))
    box.run(10, [1])
    box.start_version(1, variants=(create_offer(1, task_indices=(0, 2)),))
    assert box.selector.task_indices == {0, 1}
    assert box.selector.get_focus().variant_task_indices == (0, 1)


def test_a_published_task_has_a_detector_once_it_is_offered():
    box = Box()
    for error_rates, expected in (((0.1,) * 2, ()), ((0.1,) * 3, (2,))):
        box.start_version(0, error_rates=error_rates)
        for _ in range(200):
            box.add_label(2, True, box.offer.version)
        assert box.selector.alarms.list_tasks() == expected
    assert max(box.selector.get_focus().drift_scores) == SCORE_MAX


def test_no_trial_runs_without_new_labels_of_the_variant_s_tasks():
    box = Box(create_offer(1), start_variant=1, tasks=())
    box.run(60, [])
    for _ in range(40):
        box.add_label(1, False, 5, 1)
    box.run(1, [])
    assert box.trials == []


def test_a_choice_by_labels_stands_while_its_model_is_downloaded():
    box = meet_night(create_offer(2))
    box.run(25, [1, 1, 0], NIGHT, has_compute=False)
    selector = box.selector
    selector.record_trial(TrialResult(selector.trial, (TrialScore(2, 3.0, 0.0),)), box.now_s)
    for _ in range(40):
        box.add_label(0, True, 5, 1)
    box.add_frames(0, DAY, 24)
    selector.review_choice(box.now_s + 30)
    assert (selector.requested_variant, selector.trial) == (2, None)


def test_a_variant_that_lost_in_one_drift_is_tried_again_in_the_next():
    box = meet_night(create_offer(2, 20))
    box.run(100, [0.7, 0.2, 0.9], NIGHT)
    assert box.run(10, [0.1, 0.3, 0.3]) == 0
    assert box.run(3, [0.1, 0.1, 0.1], NIGHT) == 1
    assert box.run(100, [0.7, 0.3, 0.0], NIGHT) == 2


def test_a_clean_camera_leaves_a_harmless_variant_once_the_gate_skips_its_task():
    offer = replace(create_offer(1), is_harmless=True)
    box = Box(offer, start_variant=1, tasks=(0, 1))
    box.run(5, [0.1, 0.1])
    box.start_version(1, variants=(replace(offer, task_indices=(0, 1)),))
    assert box.selector.stable_task_indices == (1,)


def test_a_founder_switches_even_if_the_new_variant_has_the_number_of_its_old_one():
    box = Box(create_offer(1), start_variant=1)
    box.start_version(1, variants=(replace(create_offer(1, task_indices=(1,)), created_version=6),))
    assert (box.take_reasons(), box.selector.task_indices) == (["assigned"], {1})


def test_an_assignment_replaces_a_choice_whose_model_has_not_arrived():
    box = meet_night(create_offer(2))
    box.add_frames(0, DAY, 24)
    box.selector.review_choice(box.now_s)
    assert box.selector.requested_variant == 0
    box.start_version(2)
    assert (box.take_reasons(), box.selector.task_indices) == (["assigned"], {0})


def test_a_drift_that_its_signature_finds_outdates_the_earlier_labels():
    box = meet_night()
    box.run(50, [0.1, 0.3])
    assert box.run(3, [0.7, 0.2], NIGHT) == 1
    assert box.selector.get_focus().onsets_s[0] > 200


def test_a_trial_that_waits_for_compute_is_not_replaced():
    box = Box(create_offer(1), start_variant=1)
    box.wait_for_trial([0.7, 0.2])
    trial = box.selector.trial
    box.run(40, [0.7, 0.2], has_compute=False)
    assert box.selector.trial == trial


@pytest.mark.parametrize(
    ("start", "z_score", "expected"), [(0, 1.0, 2), (0, 0.6, None), (1, 1.0, None)]
)
def test_less_evidence_moves_a_box_from_the_stable_model_than_from_a_variant(
    start, z_score, expected
):
    box = Box(create_offer(1), create_offer(2), start_variant=start)
    box.wait_for_trial([1.0, 1.0])
    result = TrialResult(box.selector.trial, (TrialScore(2, z_score, 0.5),))
    box.selector.record_trial(result, box.now_s)
    assert box.selector.requested_variant == expected


def test_one_camera_s_alarm_does_not_keep_another_from_recording_its_signature():
    box = Box(create_offer(1, task_indices=(0, 1)), start_variant=1, tasks=(0, 1))
    box.run(60, {0: [0.7, 0.1], 1: [1.0, 1.0]}, NIGHT)
    assert box.run(3, [0.1, 0.1], {0: DAY, 1: NIGHT}) == 0


def test_a_failed_second_camera_keeps_its_alarm_on_a_variant_for_another_task():
    offer = replace(create_offer(1), error_rates=(0.2, 0.8))  # the second is this box's own
    box, rates = Box(offer, start_variant=1, tasks=(0, 1)), {0: [0.7, 0.2], 1: [0.8, 0.8]}
    while 1 not in box.selector.task_indices:
        box.run(1, rates)
    for _ in range(60):
        assert box.selector.get_focus().is_alarmed
        box.run(1, rates)


def test_a_founder_keeps_a_camera_with_clean_labels_on_the_stable_model():
    box = Box(tasks=(0, 1))
    box.run(20, {0: [1], 1: [0]})
    box.start_version(1, variants=(create_offer(1, task_indices=(0, 1)),))
    assert box.selector.stable_task_indices == (1,)


def add_wrong_labels(box, brightness):
    """Add labels for 20 frames that the stable model answered wrongly."""
    zeros = np.zeros(20, np.int64)
    inputs = draw_frames(box.generator, brightness, 20)
    examples = Examples(inputs, zeros, zeros, zeros == 0, zeros + 5, zeros)
    box.selector.observe_labels(examples, box.now_s)
    box.selector.review_choice(box.now_s)


@pytest.mark.parametrize("camera", [0, ALL_TASKS_CAMERA])
@pytest.mark.parametrize(
    ("labelled", "present", "expected"), [(NIGHT, DAY, 0), (NIGHT, NIGHT, 1), (DAY, DAY, 1)]
)
def test_late_labels_of_an_ended_drift_found_a_variant_for_its_return(
    camera, labelled, present, expected
):
    box = Box(tasks=())
    box.cameras = (camera,)
    for brightness in (DAY, DAY, DAY, labelled, present):
        box.run(30, [], brightness)
    add_wrong_labels(box, labelled)
    assert box.selector.get_focus().is_alarmed
    box.start_version(1, variants=(create_offer(1, brightness=labelled),))
    box.run(1, [], present)
    assert box.selector.get_camera_model(camera) == expected
    add_wrong_labels(box, labelled)
    assert not box.selector.get_focus().is_alarmed
    steps = ((30, present, expected), (4, labelled, 1), (26, labelled, 1))
    for duration_s, brightness, model in steps:
        box.run(duration_s, [], brightness, has_compute=False)
        assert box.selector.get_camera_model(camera) == model


def test_a_box_that_loses_a_private_variant_returns_to_its_public_parent_with_no_label():
    box = Box(tasks=())
    box.cameras = (0,)
    box.run(30, [], DAY)
    public, private = create_offer(1, brightness=NIGHT), create_offer(2, 1, brightness=NIGHT)
    for variants in ((public,), (public, private)):
        box.start_version(len(variants), variants=variants)
        assert box.run(30, [], NIGHT) == len(variants)
    box.start_version(0, variants=(public,))
    assert box.run(2, [], NIGHT) == 1


@pytest.mark.parametrize("seed", range(5))
def test_drift_in_the_first_round_of_a_variant_raises_an_alarm(seed):
    box = Box(replace(create_offer(1), error_rates=()), start_variant=1, seed=seed)
    for error_rate in (0.1, 0.7):
        box.run(60, [1.0, error_rate], has_compute=False)
    assert box.selector.alarms.list_tasks() == (0,)


@pytest.mark.parametrize("error_rate", [0.1, 0.5, 0.9])
def test_constant_error_in_the_first_round_of_a_variant_raises_no_alarm(error_rate):
    offer = replace(create_offer(1), error_rates=())
    box = Box(offer, start_variant=1)
    box.run(60, [1.0, 0.0], has_compute=False)
    box.start_version(1, variants=(replace(offer, created_version=6),))  # it reuses the number
    for _ in range(120):
        box.run(1, [1.0, error_rate], has_compute=False)
        assert box.selector.alarms.list_tasks() == ()
