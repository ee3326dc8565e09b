"""A variant answers a camera only while that camera's frames or labels favour it."""

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.learning.model.examples import CameraExamples, Examples
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA, UNKNOWN_CAMERA
from mirabel.learning.variants.late_labels import describe_unused_labels
from tests.support.conditions import (
    DAY_REFERENCE,
    FRONT,
    GLARE_VARIANT,
    LIGHTINGS,
    MIXED_REFERENCE,
    MIXES,
    NIGHT_VARIANT,
    OFFERS,
    REAR,
    TICK_S,
    TILT_VARIANT,
    Bus,
    create_offer,
    create_reference,
    draw_frames,
)

SETTLING_TICK_COUNT = round(10 / TICK_S)


def create_night_bus(rear="night", labelled=(), **options):
    bus = Bus(**options)
    bus.run(10, "day")
    bus.run(10, "night", rear, labelled)
    assert bus.get_models()[0] == NIGHT_VARIANT
    return bus


def create_tilted_bus(rear="day", labelled=(FRONT,), **options):
    bus = Bus(**options)
    bus.run(10, "day", labelled=labelled)
    bus.run(30, "tilt", rear, labelled)
    return bus


@pytest.mark.parametrize("trains_scales", [False, True])
@pytest.mark.parametrize("conditions", ["shadows", "lamps", "fog", "lamps haze", "lamps fog"])
def test_night_variant_ends_with_the_night(conditions, trains_scales):
    bus = create_night_bus(trains_scales=trains_scales)
    for condition in conditions.split():
        bus.run(10, condition)
    assert bus.get_models() == (0, 0)
    assert not bus.run(30, condition).any()


def test_night_variant_stays_under_a_few_lamps():
    assert (create_night_bus().run(60, "few_lamps").mean(axis=0) < -0.35).all()


@pytest.mark.parametrize("has_reboot", [False, True])
@pytest.mark.parametrize("has_labels", [False, True])
def test_gate_data_with_night_frames_does_not_keep_the_night_variant_by_day(has_labels, has_reboot):
    bus = create_night_bus()
    bus.start_version(input_reference=MIXED_REFERENCE)
    bus.run(20, "night", labelled=(FRONT,) * has_labels)
    assert not has_labels or bus.get_models()[0] == NIGHT_VARIANT
    if has_reboot:
        bus.reboot()
    bus.run(5, "day")
    assert bus.get_models() == (0, 0)


@pytest.mark.parametrize("labelled", [(FRONT,), (FRONT, REAR)])
def test_drift_that_only_labels_show_moves_only_its_camera(labelled):
    bus = create_tilted_bus(labelled=labelled)
    assert bus.get_models() == (TILT_VARIANT, 0)
    bus.reboot()
    for condition in ("tilt", "shadows"):
        bus.run(20, condition, "day")
        assert bus.get_models()[1] == 0
        assert condition != "tilt" or bus.get_models()[0] == TILT_VARIANT


def test_late_labels_move_no_camera_although_the_gate_s_data_has_their_condition():
    bus = Bus()
    bus.start_version(input_reference=MIXED_REFERENCE)
    bus.run(10, "day")
    bus.post_labels(FRONT, *draw_frames(bus.generator, "night", 40))
    assert not bus.run(20, "day").any()


@pytest.mark.parametrize("trains_scales", [False, True])
def test_new_camera_has_the_stable_model_before_its_first_frame(trains_scales):
    bus = create_night_bus(trains_scales=trains_scales)
    assert ALL_TASKS_CAMERA in bus.selector.stable_cameras
    for _ in range(2):
        assert (bus.get_models(), REAR + 1 in bus.selector.stable_cameras) == ((1, 1), True)
        bus.reboot()


def test_few_scenes_move_no_box_since_its_label_filter_needs_a_view():
    bus = Bus()
    bus.selector.observe_frames(0, np.arange(3.0), draw_frames(bus.generator, "night", 3)[0])
    bus.selector.review_choice(3.0)
    assert bus.selector.requested_variant is None


@pytest.mark.parametrize("rear", ["day", "night"])
def test_drift_that_only_labels_show_has_no_signature_that_other_frames_match(rear):
    bus = Bus(offers=())
    bus.start_version(input_reference=create_reference("haze"))
    bus.run(60, "day", labelled=(FRONT,))
    bus.run(20, "tilt", rear, (FRONT,))
    assert bus.selector.alarms.list_labelled_tasks() == (0,)
    assert bus.selector.get_focus().signature == b""


def test_founder_moves_only_the_camera_whose_labels_alarmed():
    bus = create_tilted_bus(offers=())
    bus.start_version(TILT_VARIANT, variants=OFFERS)
    assert bus.get_models() == (TILT_VARIANT, 0)


def test_second_camera_joins_and_leaves_by_its_own_labels():
    bus = create_tilted_bus()
    for rear, expected in (("tilt", TILT_VARIANT), ("day", 0)):
        bus.run(60, "tilt", rear, (FRONT, REAR))
        assert bus.get_models() == (TILT_VARIANT, expected)


@pytest.mark.parametrize(("condition", "expected"), [("day", 0), ("night", NIGHT_VARIANT)])
def test_labels_of_mistakes_alone_leave_the_choice_to_the_frames(condition, expected):
    bus = Bus()
    bus.run(150, condition, labelled=(FRONT, REAR), only_mistakes=True)
    bus.selector.take_switches()
    bus.run(60, condition, labelled=(FRONT, REAR), only_mistakes=True)
    assert (bus.get_models(), bus.selector.take_switches()) == ((expected,) * 2, [])
    bus.run(30, "tilt", labelled=(FRONT, REAR))
    assert bus.get_models() == (TILT_VARIANT,) * 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("condition", "expected"), [("day", 0), ("night", NIGHT_VARIANT)])
def test_first_labels_of_mistakes_alone_move_no_camera(condition, expected, seed):
    bus = Bus(seed)
    bus.run(10, condition)
    for _ in range(60):
        bus.run(TICK_S, condition, labelled=(FRONT, REAR), only_mistakes=True)
        assert (bus.get_models(), bus.selector.is_alarmed) == ((expected,) * 2, False)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("condition", "expected"), [("day", False), ("tilt", True)])
def test_labels_of_more_mistakes_than_usual_alarm_after_hours_with_none(condition, expected, seed):
    bus = Bus(seed, offers=())
    bus.request_count = 20 * 3600 * 8
    bus.run(30 if expected else 600, condition, labelled=(FRONT, REAR), only_mistakes=True)
    assert bus.selector.is_alarmed == expected


def test_lower_error_rate_of_a_new_version_does_not_delay_an_alarm_by_mistakes():
    bus = Bus(offers=())
    bus.request_count = 20 * 3600 * 8
    bus.run(10, "day", labelled=(FRONT, REAR), only_mistakes=True)
    bus.start_version(error_rates=(0.04,))
    bus.run(80, "tilt", labelled=(FRONT, REAR), only_mistakes=True)
    assert bus.selector.is_alarmed


def test_batch_of_earlier_mistakes_raises_no_alarm():
    bus = Bus(offers=())
    for _ in range(4):
        bus.run(20, "day")
        bus.request_count += 2000
        for _ in range(5):
            frames, indices = draw_frames(bus.generator, "day", 400)
            bus.post_labels(FRONT, frames, indices, only_mistakes=True)
        bus.run(TICK_S, "day")
        assert not bus.selector.is_alarmed


def test_first_labels_of_more_mistakes_than_usual_raise_an_alarm():
    bus = Bus(offers=())
    bus.run(30, "tilt", labelled=(FRONT, REAR), only_mistakes=True)
    assert bus.selector.is_alarmed


def test_trial_of_one_camera_does_not_keep_another_from_its_variant():
    bus = create_tilted_bus()
    bus.run(10, "tilt", "night", (FRONT,))
    assert bus.get_models() == (TILT_VARIANT, 0)
    bus.run(120, "day", "night", (FRONT,))
    assert bus.get_models() == (0, NIGHT_VARIANT)


def test_variant_that_lost_a_trial_does_not_hide_another_for_the_same_frames():
    harmful = replace(create_offer(GLARE_VARIANT, "night"), error_rates=(0.3,))
    bus = Bus(offers=(harmful,))
    bus.run(200, "night", labelled=(FRONT,))
    assert (bus.get_models(), bus.selector.get_focus().revoked_variant) == ((0, 0), GLARE_VARIANT)
    bus.run(10, "day")
    bus.start_version(variants=(OFFERS[0], harmful))
    bus.run(10, "night")
    assert bus.get_models() == (NIGHT_VARIANT,) * 2


def test_labels_with_no_camera_move_none_of_two():
    bus = Bus()
    for _ in range(8):
        bus.run(TICK_S, "tilt", "day")
        bus.post_labels(UNKNOWN_CAMERA, *draw_frames(bus.generator, "tilt", 10))
    assert (bus.get_models(), bus.selector.has_drift) == ((0, 0), False)


def test_alarm_by_labels_ends_with_the_frames_that_raised_it():
    bus = Bus(offers=())
    bus.run(20, "night", labelled=(FRONT,))
    assert bus.selector.alarms.list_labelled_tasks() == (0,)
    bus.run(5, "day")
    assert not bus.selector.get_focus().is_alarmed


def test_box_with_no_compute_takes_no_untested_variant_of_other_frames():
    bus = Bus(offers=OFFERS[:2])
    bus.has_compute = False
    assert not bus.run(30, "tilt", labelled=(FRONT,)).any()


def test_camera_leaves_its_variant_while_the_next_one_cannot_be_downloaded():
    bus = create_night_bus(rear="day")
    bus.has_coverage = False
    bus.run(5, "glare", "day")
    assert (bus.selector.requested_variant, bus.get_models()) == (GLARE_VARIANT, (0, 0))


@pytest.mark.parametrize("labelled", [(), (FRONT, REAR)])
def test_assignment_to_the_variant_of_another_drift_moves_no_camera(labelled):
    bus = create_night_bus(labelled=labelled, offers=OFFERS[:1])
    bus.start_version(2, variants=(OFFERS[0], replace(create_offer(2, "fog"), created_version=6)))
    assert bus.get_models() == (0, 0)
    bus.run(TICK_S, "night")
    assert bus.get_models() == (NIGHT_VARIANT,) * 2


def test_reboot_during_training_on_late_labels_moves_no_camera():
    bus = Bus()
    bus.run(10, "day")
    bus.post_labels(FRONT, *draw_frames(bus.generator, "night", 40))
    bus.run(TICK_S, "day")
    assert (bus.selector.variant, bus.get_models()) == (NIGHT_VARIANT, (0, 0))
    bus.reboot()
    assert (bus.selector.task_indices, bus.get_models()) == (set(), (0, 0))


@pytest.mark.parametrize("label_count", [1, 100])
def test_late_labels_of_an_unknown_drift_stay_out_of_the_present_drift_s_variant(label_count):
    bus = create_night_bus(labelled=(FRONT,))
    frames, indices = draw_frames(bus.generator, "bright_fog", label_count)
    bus.post_labels(FRONT, frames, indices)
    bus.run(10, "night", labelled=(FRONT,))
    frames = np.concatenate([frames, draw_frames(bus.generator, "night", 100)[0]])
    examples = Examples(frames, *[np.zeros(len(frames), np.int64)] * 5)
    is_selected = bus.selector.get_focus().label_filter.select_rows(examples)
    assert is_selected.tolist() == [False] * label_count + [True] * 100


@pytest.mark.parametrize("seed", range(12))
def test_no_sequence_of_conditions_makes_a_camera_worse_than_the_stable_model(seed):
    """Only labels show the end of a tilt, so a tilted camera has them for the next phase too."""
    bus, generator = Bus(seed, trains_scales=seed % 2 == 0), np.random.default_rng([seed, 1])
    bus.run(10, "day")
    conditions = ["day", "day"]
    for _ in range(8):
        event = generator.choice(
            ["none", "reboot", "gate_data", "late_labels", "labels", "mistakes"]
        )
        if event == "reboot":
            bus.reboot()
        elif event == "gate_data":
            bus.start_version(
                input_reference=(DAY_REFERENCE, MIXED_REFERENCE)[generator.integers(2)]
            )
        elif event == "late_labels":
            late = draw_frames(generator, generator.choice(["night", "glare", "fog"]), 40)
            bus.post_labels(FRONT, *late)
            bus.selector.review_choice(bus.now_s)
        previous, conditions = conditions, generator.choice([*LIGHTINGS, *MIXES], 2).tolist()
        has_tilt = "tilt" in previous + conditions
        labelled = (FRONT, REAR) if has_tilt else (FRONT,) * (event == "labels")
        if "tilt" in previous:
            bus.run(60, *conditions, labelled)
        only_mistakes = event == "mistakes" and not has_tilt
        if only_mistakes:  # after other labels, the first ones look like a drift
            bus.run(150, *conditions, labelled := (FRONT, REAR), only_mistakes)
        losses = bus.run(40, *conditions, labelled, only_mistakes)[SETTLING_TICK_COUNT:].mean(
            axis=0
        )
        assert (losses <= 0.005).all(), (previous, conditions, event, losses)


def post_correct_labels(bus, condition, frame_count, repeat_count=1):
    frames = draw_frames(bus.generator, condition, frame_count)[0].repeat(repeat_count, axis=0)
    zeros = np.zeros(len(frames), np.int64)
    columns = (zeros.astype(bool), zeros + bus.pointer.version, zeros, zeros + FRONT)
    bus.selector.observe_labels(CameraExamples(frames, zeros, zeros, *columns), bus.now_s)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("condition", "frame_count", "repeat_count", "is_drifted"),
    [("night", 16, 1, False), ("night", 3, 7, True), ("fog", 3, 7, True), ("fog", 8, 2, True)],
)
def test_only_correct_labels_of_several_frames_like_a_first_view_make_it_normal(
    condition, frame_count, repeat_count, is_drifted, seed
):
    """Fog and night are both far from the gate's frames, and in a similar direction."""
    bus = Bus(seed, offers=())
    bus.run(TICK_S, "night", "day")
    post_correct_labels(bus, condition, frame_count, repeat_count)
    bus.run(10, "night", "day")
    assert bus.selector.list_drifted_cameras() == [FRONT] * is_drifted


def test_wrong_labels_of_an_ended_drift_do_not_count_against_the_next_view():
    bus = Bus(offers=())
    bus.run(20, "night", "day", labelled=(FRONT,))
    for _ in range(3):
        bus.run(TICK_S, "fog", "day")
        post_correct_labels(bus, "fog", 16)
    bus.run(TICK_S, "fog", "day")
    assert bus.selector.list_drifted_cameras() == []


def test_late_labels_stay_out_of_the_present_variant_after_a_reboot():
    bus = create_night_bus(labelled=(FRONT,))
    frames, indices = draw_frames(bus.generator, "bright_fog", 100)
    bus.post_labels(FRONT, frames, indices)
    examples = Examples(frames, *[np.zeros(100, np.int64)] * 5)
    bus.reboot()
    for _ in range(4):
        bus.run(TICK_S, "night", labelled=(FRONT,))
        if bus.selector.needs_unused_labels(1, UsedLabels(), bus.now_s):
            rows = describe_unused_labels([(examples, np.arange(1, 101))], UsedLabels())
            bus.selector.observe_unused_labels(rows, 1, bus.now_s)
    label_filter = bus.selector.get_focus().label_filter
    assert label_filter.select_rows(examples).sum() == 0
    own = Examples(draw_frames(bus.generator, "night", 100)[0], *[np.zeros(100, np.int64)] * 5)
    assert label_filter.select_rows(own).all()
