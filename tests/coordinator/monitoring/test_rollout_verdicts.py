"""A rollout's members and verdicts, with no replica."""

from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.rounds.rollouts import DISTURBANCES, Case, count_outcomes
from mirabel.common.errors import InputError
from mirabel.coordinator.rollouts.comparison import assess_canary, find_busiest
from mirabel.coordinator.rollouts.evidence import (
    BAD,
    CANARY,
    CONDITION,
    EARLIER,
    FIRST_TASK,
    REFUSALS,
    STABLE_MODEL,
    create_counts,
)
from mirabel.coordinator.rollouts.membership import FleetBoxes, create_rollout, start_stage
from mirabel.wire.boxes import CameraStatus, DriftStatus, ModelPointer, VariantPointer
from mirabel.wire.operator import FleetState
from mirabel.wire.rollouts import POSITION_COUNT, SUSPENSION_REASON, Rollout, parse_stages
from tests.support.histories import create_digest

BOX_IDS = [f"box-{index}" for index in range(300)]


@pytest.mark.parametrize(
    "text", ["", "1,10", "0%,100%", "100%", "10%,5%", "5%,5%", "1%,101%", "nan%", "1%,,100%"]
)
def test_invalid_stages_are_refused(text):
    with pytest.raises(InputError, match="increasing percentages"):
        parse_stages(text)


def test_stages_grow_and_the_first_has_boxes_with_labels():
    boxes = FleetBoxes(BOX_IDS, BOX_IDS, BOX_IDS[:30])
    rollout = create_rollout(7, "", parse_stages("0.1%, 10 %,99.9%"), boxes)
    first, second, third = (
        set(filter(start_stage(rollout, index, boxes).includes_box, BOX_IDS)) for index in range(3)
    )
    assert (len(first), len(second), len(third)) == (1, 30, 299)
    assert first < second & set(boxes.informative_ids) and second < third


def test_stage_that_begins_with_one_reporting_box_does_not_grow_when_the_others_return():
    rollout = create_rollout(7, "", (1, 10), FleetBoxes(BOX_IDS, ["box-5"], []))
    assert (sum(map(rollout.includes_box, BOX_IDS)), rollout.box_count) == (3, 1)
    assert start_stage(rollout, 1, FleetBoxes(BOX_IDS, BOX_IDS, [])).includes_box("box-5")


@pytest.mark.parametrize("version", range(1, 21))
def test_no_stage_exceeds_its_share_of_a_growing_fleet(version):
    """Few boxes are known at the start, as in a deployment that is under way."""
    random, rollout, member_ids = Random(version), None, set()
    stages = sorted(random.sample(range(1, 34), 4))
    for index, known_count in enumerate(sorted(random.sample(range(2, 300), 4))):
        known_ids = BOX_IDS[: known_count if index else 2]
        boxes = FleetBoxes(known_ids, random.sample(known_ids, 2), [])
        rollout = start_stage(rollout or create_rollout(version, "", stages, boxes), index, boxes)
        earlier_ids, member_ids = member_ids, set(filter(rollout.includes_box, BOX_IDS))
        assert earlier_ids <= member_ids <= set(known_ids)
        assert not member_ids.isdisjoint(boxes.reporting_ids)
        share_count = len(known_ids) * stages[index] // 100
        assert share_count <= len(member_ids) <= max(share_count, len(earlier_ids) + 1)


@pytest.mark.parametrize("version", range(1, 6))
def test_large_stage_has_a_short_record_and_admits_later_boxes_within_its_share(version):
    box_ids = [f"box-{index}" for index in range(6000)]
    rollout = create_rollout(version, "", (50,), FleetBoxes(box_ids, box_ids, []))
    assert sum(map(rollout.includes_box, box_ids)) == 3000
    assert len(rollout.added_positions) < 150
    assert rollout.position_max <= POSITION_COUNT / 2


def count_all_outcomes(canary, rule="product"):
    cases = (Case(canary, 300, "dense", item) for item in DISTURBANCES)
    return sum((count_outcomes(case, range(4), rule) for case in cases), Counter())


def test_simulated_fleet_keeps_an_equal_model_that_a_pooled_test_withdraws():
    assert count_all_outcomes("equal") == {"completed": 16}
    assert count_all_outcomes("equal", "pooled").keys() & {"early", "withdrawn"}
    assert count_all_outcomes("error+49") == count_all_outcomes("no_load") == {"early": 16}


@pytest.mark.parametrize("canary", ["capacity/5", "error+15"])
def test_rollout_on_four_boxes_completes_no_bad_model(canary):
    assert "completed" not in count_outcomes(Case(canary, 4, "dense", "none"), range(1000, 1030))


@pytest.mark.parametrize("version", range(1, 11))
def test_first_stage_of_one_box_has_the_busiest_informative_one(version):
    counts, box_ids = create_counts(4, 1), BOX_IDS[:4]
    counts[:, REFUSALS, EARLIER] = [(1000, 0, 1000 * load) for load in (10, 90, 40, 20)]
    is_busy = find_busiest(counts, np.array([True, False, True, True]))
    assert is_busy.tolist() == [False, False, True, False]
    boxes = FleetBoxes(box_ids, box_ids, ["box-0", "box-2", "box-3"], ["box-2"])
    assert create_rollout(version, "", (1, 100), boxes).includes_box("box-2")


@pytest.mark.parametrize(("metric", "load"), [(REFUSALS, 2), (FIRST_TASK, 1)])
@pytest.mark.parametrize(("other_bad_count", "expected"), [(400, "undecided"), (200, "passed")])
def test_member_that_became_worse_passes_only_if_the_others_did_too(
    metric, load, other_bad_count, expected
):
    counts = create_counts(4, 1)
    counts[0, :, CANARY] = counts[1:, :, STABLE_MODEL] = counts[:, :, EARLIER] = (1000, 0, 1000)
    counts[0, metric, EARLIER, BAD], counts[0, metric, CANARY, BAD] = 50, 250
    counts[1:, metric, EARLIER] = (1000, other_bad_count, 1000 * load)
    counts[1:, metric, STABLE_MODEL] = (1000, 400, 1000 * load)
    assert assess_canary(counts, ["task"], 1).verdict == expected


@pytest.mark.parametrize(("load", "expected"), [(5, "undecided"), (20, "passed")])
def test_member_with_far_less_load_than_the_others_passes_no_model(load, expected):
    counts = create_counts(4, 1)
    counts[0, :, CANARY] = counts[1:, :, STABLE_MODEL] = (1000, 0, 1000)
    counts[0, REFUSALS, CANARY, CONDITION] *= load
    counts[1:, REFUSALS, STABLE_MODEL, CONDITION] *= 40
    assert assess_canary(counts, ["task"], 1).verdict == expected


def test_one_refusing_member_of_three_neither_withdraws_nor_passes_a_model():
    counts = create_counts(10, 1)
    counts[:3, :, CANARY] = counts[3:, :, STABLE_MODEL] = (1000, 0, 1000)
    assert assess_canary(counts, ["task"], 3).verdict == "passed"
    counts[0, REFUSALS, CANARY, BAD] = 500
    assert assess_canary(counts, ["task"], 3).verdict == "undecided"


@pytest.mark.parametrize(("wrong_count", "expected"), [(1, "passed"), (5, "undecided")])
def test_few_wrong_answers_to_a_rare_task_stop_a_stage(wrong_count, expected):
    counts = create_counts(6, 2)
    counts[0, :-1, CANARY] = counts[1:, :-1, STABLE_MODEL] = (1000, 0, 1000)
    counts[0, -1, CANARY], counts[1:, -1, STABLE_MODEL] = (5, wrong_count, 5), (5, 0.5, 5)
    status = assess_canary(counts, ["crowding", "hazards"], 1)
    assert status.verdict == expected
    assert ("hazards error" in status.reason) == (expected == "undecided")


@pytest.mark.parametrize(("faulty_count", "expected"), [(1, "undecided"), (3, "worse")])
def test_one_faulty_member_of_three_withdraws_nothing_with_few_labels(faulty_count, expected):
    counts = create_counts(10, 1)
    counts[:3, :-1, CANARY] = counts[3:, :-1, STABLE_MODEL] = (1000, 0, 1000)
    counts[:3, -1, CANARY] = counts[3:, -1, STABLE_MODEL] = (14, 0, 14)
    counts[:faulty_count, -1, CANARY, BAD] = 13
    assert assess_canary(counts, ["task"], 3).verdict == expected


def run_stage(fleet, report_count, member_changes, frozen=False, stages=(1, 100), **fields):
    """`member_changes` gives the changes to a report of box-0, which serves the canary."""
    model = ModelPointer(
        5, create_digest(5), None, (VariantPointer(1, 5, create_digest(6), None, True),)
    )
    rollout = Rollout(version=5, digest=create_digest(6), stages=stages, box_count=1, **fields)
    for uptime_s in range(10, 10 * report_count + 1, 10):
        fleet.now_s += 10
        counts = {"model_labelled": (4 * uptime_s, 0), "model_wrong": (uptime_s, 0)}
        for box_id in BOX_IDS[1:4]:
            fleet.send_report(box_id, uptime_s, fields=counts)
        changes = member_changes(uptime_s)
        fields = counts | {"serving_variant": 1} | changes.pop("fields", {})
        fleet.send_report("box-0", uptime_s, fields=fields, **changes)
        fleet.send_status(fleet=replace(FleetState(5, 75.0, frozen, model), rollout=rollout))
    return fleet.monitor.canary


DRIFT = DriftStatus(cameras=(CameraStatus("front", "drifted", 1),))


@pytest.mark.parametrize(
    ("member_changes", "expected"),
    [
        (lambda t: {}, "passed"),
        (lambda t: {"refused": (12 * t, 0)}, "worse"),
        (lambda t: {"fields": {"late_count": 10 * t}}, "worse"),
        (lambda t: {"offered": (200 * t, 0), "refused": (120 * t, 0)}, "undecided"),
        (lambda t: {"fields": {"model_wrong": (3 * t, 0)}}, "worse"),
        (lambda t: {"fields": {"model_wrong": (3 * t, 0), "drift": DRIFT}}, "undecided"),
        (lambda t: {"fields": {"model_labelled": (), "model_wrong": ()}}, "undecided"),
    ],
    ids=["equal", "refusals", "late", "surge", "errors", "drift", "no_labels"],
)
def test_verdict_follows_from_the_reports(fleet, member_changes, expected):
    canary = run_stage(fleet, 14, member_changes)
    assert (canary.status.verdict, canary.is_due) == (expected, expected != "undecided")


@pytest.mark.parametrize(
    ("gate_error", "error", "expected"),
    [
        (0.1, 1.0, "worse"),
        (0.1, 0.2, "undecided"),
        (0.2, 0.2, "passed"),
        (None, 1.0, "undecided"),
        (None, 0.0, "passed"),
    ],
)
def test_task_that_only_the_canary_has_is_compared_with_the_gate(
    fleet, gate_error, error, expected
):
    fleet.monitor.known_task_names += ("ramp",)

    def add_labels(t):
        counts = (4 * t, 0, 10 * t), (t, 0, round(10 * t * error))
        return {"fields": dict(zip(("model_labelled", "model_wrong"), counts, strict=True))}

    status = run_stage(fleet, 14, add_labels, gate_error_rates=(0.25, None, gate_error)).status
    assert status.verdict == expected
    assert ("ramp error" in status.reason) == (expected != "passed")


@pytest.mark.parametrize(("report_count", "expected"), [(2, "worse"), (9, "undecided")])
def test_one_stall_of_the_only_member_withdraws_nothing(fleet, report_count, expected):
    canary = run_stage(fleet, report_count, lambda t: {"refused": (2 * t + 150 * (t > 10), 0)})
    assert (canary.status.verdict, canary.is_due) == (expected, False)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"report_count": 11}, None),
        ({"frozen": True}, "rounds are frozen"),
        ({"stages": (1,)}, "its last stage has passed"),
        ({"stages": (0, 100)}, SUSPENSION_REASON),
    ],
)
def test_stage_that_has_passed_may_have_to_wait(fleet, options, expected):
    canary = run_stage(fleet, member_changes=lambda _: {}, **{"report_count": 14} | options)
    assert (canary.status.verdict, canary.is_due) == ("passed", False)
    assert canary.status.waiting_reason == expected
