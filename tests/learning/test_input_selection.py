"""Inputs raise alarms and choose variants, with no label or with late ones."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.learning.model.examples import Examples
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.camera_monitor import CameraMonitor
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA, NAMED_CAMERAS
from mirabel.learning.variants.late_labels import LabelRows
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.signatures import describe_frames, encode_signature
from tests.support.selection import (
    DAY,
    FOG,
    NIGHT,
    Box,
    create_offer,
    create_signature,
    draw_frames,
)

FRONT, REAR = NAMED_CAMERAS[:2]


def create_unlabelled_box(*variants, cameras=(0,), **options):
    box = Box(*variants, tasks=(), **options)
    box.cameras = cameras
    for camera in {*cameras} & {*NAMED_CAMERAS}:
        box.selector.inputs.open_camera(camera, f"camera {camera}").monitor.task_mask = 1
    return box


def add_labels(box, brightness, count):
    examples = create_examples(box, brightness, count)
    box.selector.observe_labels(examples, box.now_s)
    box.run(1, [])


def create_examples(box, brightness, count):
    zeros, frames = np.zeros(count, np.int64), draw_frames(box.generator, brightness, count)
    return Examples(frames, zeros, zeros, zeros == 0, zeros + 5, zeros)


def review_labels(box, round_number, *brightnesses, count=1):
    """The log has `count` unused labels for each of `brightnesses`."""
    assert box.selector.needs_unused_labels(round_number, UsedLabels(), box.now_s)
    frames = [draw_frames(box.generator, item, count) for item in brightnesses]
    statistics = describe_frames(np.concatenate(frames)).statistics if frames else np.zeros((0, 0))
    rows = LabelRows(statistics, np.zeros(len(statistics), np.int64))
    box.selector.observe_unused_labels(rows, round_number, box.now_s)
    return box.run(1, [])


def list_trained_conditions(box):
    select_rows = box.selector.get_focus().label_filter.select_rows
    rows = {item: select_rows(create_examples(box, item, 20)) for item in (DAY, NIGHT, FOG)}
    assert all(item.all() or not item.any() for item in rows.values())
    return [brightness for brightness, item in rows.items() if item.all()]


@pytest.mark.parametrize("day_s", [0, 60], ids=["at_boot", "later"])
def test_drift_raises_an_alarm_without_labels_until_it_ends(day_s):
    box = create_unlabelled_box()
    box.run(day_s, [])
    assert not box.selector.has_drift
    box.run(2, [], NIGHT)
    focus = box.selector.get_focus()
    ((camera, onset_s),) = focus.drifted_cameras
    assert (focus.is_alarmed, bool(focus.signature), camera) == (True, True, 0)
    assert day_s <= onset_s == focus.onsets_s[0] <= day_s + 1
    box.run(60, [], NIGHT)
    assert box.selector.get_focus().drifted_cameras == focus.drifted_cameras
    box.run(2, [])
    assert not (box.selector.has_drift or box.selector.get_focus().is_alarmed)


def test_alarm_that_makes_no_variant_stops_costing_refusals():
    box = create_unlabelled_box()
    for duration_s, expected in ((5, True), (600, False)):
        box.now_s += duration_s
        box.run(2, [], NIGHT)
        assert (box.selector.has_drift, box.selector.get_focus().is_alarmed) == (expected, True)


@pytest.mark.parametrize("brightness", [None, DAY + 15], ids=["covered", "parked"])
def test_covered_lens_and_parked_bus_raise_no_alarm(brightness):
    box = create_unlabelled_box(create_offer(1, brightness=NIGHT))
    box.run(30, [])
    scene = draw_frames(box.generator, brightness, 1) if brightness else np.zeros((1, 16, 16))
    for time_s in range(31, 120):
        frames = scene + box.generator.normal(0, 2 * bool(brightness), (8, 16, 16))
        box.selector.observe_frames(0, time_s + np.arange(8) / 8, frames)
        box.selector.review_choice(time_s + 1)
        assert (box.selector.has_drift, box.selector.requested_variant) == (False, None)


@pytest.mark.parametrize("camera", [0, ALL_TASKS_CAMERA, FRONT])
@pytest.mark.parametrize("start_variant", [0, 1, 2])
def test_new_box_follows_the_signatures_of_variants_with_no_alarm(camera, start_variant):
    offers = (create_offer(1, brightness=NIGHT), create_offer(2, brightness=FOG))
    box = create_unlabelled_box(*offers, cameras=(camera,), start_variant=start_variant)
    for brightness, expected in ((NIGHT, 1), (DAY, 0), (FOG, 2), (NIGHT, 1), (DAY, 0)):
        assert box.run(2, [], brightness) == expected
        assert not box.selector.get_focus().is_alarmed


def test_two_cameras_of_one_task_follow_their_own_inputs():
    box = create_unlabelled_box(create_offer(1, brightness=NIGHT), cameras=(FRONT, REAR))
    for front, rear in ((NIGHT, DAY), (NIGHT, NIGHT), (DAY, NIGHT), (FOG, NIGHT)):
        assert box.run(3, [], {FRONT: front, REAR: rear}) == 1
        expected = {key for key, item in ((FRONT, front), (REAR, rear)) if item != NIGHT}
        assert {*box.selector.stable_cameras} & {FRONT, REAR} == expected
        focus = box.selector.get_focus()
        assert {key for key, _ in focus.drifted_cameras} == {FRONT, REAR} - expected
        assert list_trained_conditions(box) == [NIGHT]


@pytest.mark.parametrize("trains_scales", [False, True])
def test_dusk_keeps_its_variant_and_its_onset_and_alarms_only_for_scales(trains_scales):
    box = create_unlabelled_box(create_offer(1, brightness=DAY - 25))
    box.start_version(0, trains_scales=trains_scales)
    for brightness in range(DAY - 25, NIGHT - 40, -1):
        assert box.run(2, [], brightness) == 1
    focus = box.selector.get_focus()
    assert (focus.is_alarmed, focus.onsets_s[0] < 2) == (trains_scales, True)


def test_camera_that_alternates_between_two_conditions_is_left_to_its_labels():
    box = create_unlabelled_box(create_offer(1, brightness=NIGHT))
    for box.now_s in range(100):
        frames = [
            draw_frames(box.generator, item, 1)
            for item in np.resize([DAY, DAY, NIGHT, NIGHT, NIGHT], 16)
        ]
        box.selector.observe_frames(0, box.now_s + np.arange(16) / 16, np.concatenate(frames))
        box.selector.review_choice(box.now_s + 1)
        assert box.now_s < 3 or (box.selector.requested_variant, box.selector.has_drift) == (
            None,
            False,
        )
    assert list_trained_conditions(box) == [DAY, NIGHT, FOG]
    assert box.run(10, [], NIGHT) == 1


@pytest.mark.parametrize(("night_count", "expected"), [(3, 0), (13, 1)])
def test_alternating_camera_beside_a_drifted_one_gets_the_model_of_most_of_its_scenes(
    night_count, expected
):
    box = create_unlabelled_box(create_offer(1, brightness=NIGHT), cameras=(FRONT, REAR))
    box.start_version(0, trains_scales=True)
    box.cameras, is_night = (FRONT,), np.arange(16) * 5 % 16 < night_count
    for brightness in [DAY] * 10 + [NIGHT] * 10:
        frames = [draw_frames(box.generator, NIGHT if item else DAY, 1) for item in is_night]
        box.selector.observe_frames(REAR, box.now_s + np.arange(16) / 16, np.concatenate(frames))
        box.run(1, [], brightness)
    assert [box.selector.get_camera_model(camera) for camera in (FRONT, REAR)] == [1, expected]


@pytest.mark.parametrize(("brightness", "expected"), [(DAY, {1}), (NIGHT, set())])
def test_labels_alone_move_no_other_task_of_their_camera(brightness, expected):
    box = create_unlabelled_box(create_offer(1, brightness=brightness), cameras=(FRONT,))
    box.selector.inputs.cameras[FRONT].monitor.task_mask = 0b11
    box.run(10, [])
    box.tasks, box.brightnesses[0] = (0,), brightness
    assert box.run(40, [0.8, 0.1], brightness) == 1
    assert box.selector.list_divided_tasks() == expected


def test_absent_camera_does_not_keep_the_others_from_their_variant():
    offers = (create_offer(1, brightness=NIGHT), create_offer(2, brightness=FOG))
    box = create_unlabelled_box(*offers, cameras=(FRONT, REAR))
    assert box.run(5, [], {FRONT: NIGHT, REAR: DAY}) == 1
    box.cameras = (REAR,)
    assert [box.run(10, [], FOG) for _ in range(2)] == [1, 2]


def test_box_on_a_variant_of_0_4_0_sends_a_signature_for_it():
    box = Box(create_offer(1))
    assert box.run(60, [0.9, 0.1], NIGHT) == 1
    assert box.selector.get_focus().signature


def test_drift_below_the_alarm_of_a_fixed_view_does_not_become_its_history():
    box = create_unlabelled_box()
    box.run(30, [])
    scene = draw_frames(box.generator, DAY - 35, 1)
    signature = encode_signature(describe_frames(scene).statistics[0])
    for box.now_s in range(31, 400):
        if box.now_s == 399:
            assert not box.selector.get_focus().is_alarmed
            box.start_version(0, variants=(replace(create_offer(1), signature=signature),))
        frames = scene + box.generator.normal(0, 2, (1, 16, 16))
        box.selector.observe_frames(0, np.array([box.now_s]), frames)
        box.selector.review_choice(box.now_s)
    assert box.selector.requested_variant == 1


@pytest.mark.parametrize(("trains_scales", "expected_count"), [(False, 0), (True, 60)])
def test_normal_camera_of_a_whole_model_is_not_analysed(trains_scales, expected_count):
    box = create_unlabelled_box()
    box.start_version(0, trains_scales=trains_scales)
    monitor = box.selector.inputs.open_camera(0).monitor
    monitor.add_frames = Mock(wraps=monitor.add_frames)
    box.run(60, [])
    assert (monitor.add_frames.call_count, monitor.find_fault(box.now_s)) == (expected_count, None)


@pytest.mark.parametrize("fault", ["frozen", "blank"])
def test_fault_of_a_camera_that_was_never_analysed_shows_within_15_s(fault):
    box = create_unlabelled_box()
    box.run(30, [])
    frames = draw_frames(box.generator, DAY, 1).repeat(8, axis=0) * (fault == "frozen")
    for time_s in range(30, 45):
        box.selector.observe_frames(0, time_s + np.arange(8) / 8, frames)
    assert box.selector.inputs.cameras[0].monitor.find_fault(45) == fault


@pytest.mark.parametrize("cause", ["new_variant", "labels", "timeout"])
def test_steady_camera_is_analysed_once_something_else_suggests_a_drift(cause):
    box = create_unlabelled_box()
    box.run(30, [])
    assert box.selector.inputs.cameras[0].view is None
    if cause == "new_variant":
        box.start_version(0, variants=(create_offer(1, brightness=NIGHT),))
    elif cause == "timeout":
        box.now_s += 600
    else:
        box.tasks = (0,) * 16
    box.run(3, [0.9])
    assert box.selector.inputs.cameras[0].view is not None


@pytest.mark.parametrize(("brightness", "is_due"), [(NIGHT, False), (FOG, True)])
def test_steady_camera_is_analysed_again_only_if_a_variant_has_another_drift(brightness, is_due):
    box = create_unlabelled_box()
    box.start_version(0, variants=(create_offer(1, brightness=NIGHT),))
    box.run(30, [])
    offer = replace(create_offer(1), signature=create_signature(brightness, seed=1))
    box.start_version(0, variants=(offer,))
    assert box.selector.inputs.cameras[0].is_due == is_due


def test_frames_from_before_the_gate_s_reference_raise_an_alarm_when_it_arrives():
    selector, generator = VariantSelector(2), np.random.default_rng(0)
    selector.observe_frames(0, np.arange(16) / 8, draw_frames(generator, NIGHT, 16))
    selector.start_model(Box().offer, 0, 2.0)
    selector.review_choice(2.0)
    assert selector.has_drift


def test_labels_of_a_drift_may_arrive_while_a_booted_box_downloads_a_newer_version():
    box, selector = Box(), VariantSelector(2)
    selector.inputs.accept_reference(box.offer.input_reference)
    selector.observe_frames(0, np.arange(16) / 8, draw_frames(box.generator, NIGHT, 16))
    selector.review_choice(2.0)
    selector.observe_labels(create_examples(box, NIGHT, 8), 2.0)
    selector.start_model(box.offer, 0, 3.0)
    selector.review_choice(3.0)
    assert selector.get_focus().drifted_cameras


@pytest.mark.parametrize(("error_rate", "is_alarmed"), [(0.1, False), (0.6, True)])
def test_labels_decide_whether_a_first_view_unlike_the_gate_s_is_a_drift(error_rate, is_alarmed):
    box = Box(tasks=(0,) * 8)
    box.cameras = (0,)
    box.run(4, [error_rate], FOG)
    assert bool(box.selector.get_focus().drifted_cameras) == is_alarmed
    box.tasks = ()
    box.run(3, [], NIGHT)
    assert box.selector.get_focus().drifted_cameras


def test_labels_revoke_a_variant_that_the_inputs_match():
    box = Box(replace(create_offer(1, brightness=NIGHT), error_rates=()), tasks=(0,) * 2)
    assert box.run(3, [0.4, 0.9], NIGHT) == 1
    assert box.run(120, [0.4, 0.9], NIGHT) == 0
    assert box.take_reasons() == ["inputs", "labels"]
    assert box.selector.get_focus().signature == b""  # so its update is not sent back there
    assert box.selector.get_focus().revoked_variant == 1
    box.start_version(0, variants=(replace(create_offer(1), created_version=6),))
    assert box.selector.get_focus().revoked_variant == 0


def test_tie_with_the_stable_model_revokes_a_variant_only_on_its_box():
    box = Box(replace(create_offer(1, brightness=NIGHT), error_rates=()), tasks=(0,) * 2)
    assert box.run(3, [0.0, 0.0], NIGHT) == 1
    assert box.run(120, [0.0, 0.0], NIGHT) == 0
    assert box.selector.get_focus().revoked_variant == 0


def test_drift_that_keeps_the_signature_is_learned_from_labels_and_ends_with_few():
    box = Box()
    box.run(60, [0.7])
    assert box.selector.get_focus().is_alarmed
    box.start_version(1, variants=(create_offer(1, brightness=DAY),))
    assert box.run(120, [0.7, 0.1]) == 1
    for _ in range(32):  # one label in five seconds
        for box.tasks, duration_s in (((0,), 1), ((), 4)):
            box.run(duration_s, [0.0, 0.2])
    assert box.selector.variant == 0


def test_one_late_label_trains_its_variant_while_the_cameras_keep_the_stable_model():
    offers = [create_offer(1, brightness=FOG), create_offer(2, brightness=NIGHT)]
    box = create_unlabelled_box(*offers)
    box.run(10, [])
    add_labels(box, DAY, 1)
    add_labels(box, NIGHT, 1)
    focus = box.selector.get_focus()
    assert (box.selector.variant, focus.is_late, focus.is_alarmed) == (2, True, False)
    assert {0, 1, ALL_TASKS_CAMERA} <= {*box.selector.stable_cameras}
    assert list_trained_conditions(box) == [NIGHT]
    assert box.run(600, []) == 2
    assert review_labels(box, 2) == 0
    assert not box.selector.has_drift


@pytest.mark.parametrize("count", [1, 40])
def test_unused_labels_of_two_drifts_and_of_none_take_turns(count):
    box, turns = create_unlabelled_box(create_offer(1, brightness=NIGHT)), {}
    box.run(10, [])
    for round_number in range(12):
        variant = review_labels(box, round_number, DAY, NIGHT, FOG, count=count)
        (brightness,) = list_trained_conditions(box)
        turns[brightness] = (variant, box.selector.get_focus().is_alarmed)
    assert turns == {DAY: (0, False), NIGHT: (1, False), FOG: (0, True)}


def test_late_labels_wait_while_the_box_has_a_drift_of_its_own():
    box = create_unlabelled_box()
    box.run(10, [])
    add_labels(box, FOG, 20)
    box.run(3, [], NIGHT)
    assert (list_trained_conditions(box), box.selector.get_focus().is_late) == ([NIGHT], False)
    assert not box.selector.needs_unused_labels(1, UsedLabels(), box.now_s)
    box.run(3, [])
    assert box.selector.get_focus().earlier_variants == ()
    review_labels(box, 1, FOG, count=20)
    assert list_trained_conditions(box) == [FOG]


def test_few_late_labels_among_many_only_stay_out_of_the_stable_model():
    box = create_unlabelled_box(create_offer(1, brightness=NIGHT))
    box.run(10, [])
    for _ in range(100):
        box.add_label(0, False, 5)
    add_labels(box, NIGHT, 3)
    assert not box.selector.has_drift
    assert [item for item in list_trained_conditions(box) if item != FOG] == [DAY]


@pytest.mark.parametrize("fault", [None, "frozen", "blank", "corrupt", "absent"])
def test_camera_fault_shows_within_15_s_and_ends(fault):
    monitor, generator, states, failed_at_s = CameraMonitor(), np.random.default_rng(0), [], 0.0
    for now_s in np.arange(1, 40) * 2.5:
        present = fault if 25 < now_s <= 75 else None
        frames = draw_frames(generator, DAY, 4).clip(0, 255).astype(np.uint8)
        if present == "frozen":
            frames[:] = np.arange(256).reshape(16, 16)
        elif present == "blank":
            frames = generator.integers(10, 13, frames.shape, np.uint8)
        if present == "corrupt":
            failed_at_s = now_s
        elif present != "absent":
            monitor.add_frames(now_s - np.arange(4)[::-1] / 2, frames)
        if present != "absent":
            monitor.record_requests(now_s, failed_at_s)
        states.append(monitor.find_fault(now_s + 0.1))
    assert {*states[:12], *states[32:]} == {None}
    assert {*states[15:30]} == {fault}


def test_camera_that_sends_once_a_minute_is_not_absent():
    monitor = CameraMonitor()
    for time_s in range(0, 600, 60):
        monitor.record_requests(time_s, 0)
    assert [monitor.find_fault(time_s) for time_s in (600, 1200)] == [None, "absent"]


@pytest.mark.parametrize("shape", [(1,), (7,), (3, 40), (3, 32, 32), (30, 20, 4), (2, 5, 6, 7)])
@pytest.mark.parametrize("dtype", [np.uint8, np.float32])
def test_any_input_has_finite_statistics(shape, dtype):
    frames = np.random.default_rng(0).integers(256, size=(3, *shape)).astype(dtype)
    frames[0] = 0
    statistics, _ = describe_frames(frames)
    assert np.isfinite(statistics).all()
    assert statistics[1].tolist() != statistics[2].tolist()
