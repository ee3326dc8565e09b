import asyncio
import math

import msgspec
import pytest
from msgspec.structs import replace

from mirabel.coordinator.rounds.closing_rule import ClosingRule, RoundProgress, UploadActivity
from mirabel.coordinator.rounds.old_boxes import SLOW_ROUND_COUNT, SlowOldBoxes, adapt_directive
from mirabel.learning.exchange import updates
from mirabel.scheduling.demand import DemandReport, TaskGuidance
from mirabel.wire.boxes import Directive, ModelPointer, Report
from tests.support.coordinators import run_embedded_replica

PERIOD_S, UPDATE_BYTES = 120.0, 100_000
DEMAND = DemandReport(1, 1, 1.0, *[(0, 0)] * 5)
OLD_REPORT = Report("box-a", DEMAND, 1, 0.0, 0.0, software_version="0.4.0")
ALARMED_REPORT = replace(OLD_REPORT, demand=replace(DEMAND, alarm_task_indices=(0,)))
DIRECTIVE = Directive(
    1, 100.0, 2.4, False, ModelPointer(1, "0" * 64), TaskGuidance((1.0,), (1.0,)), lacks_update=True
)


def compute_old_start_s(directive, measured_s):
    """Return the time until the upload's start, by the planner of release 0.4.0."""
    lead_s = min(directive.upload_lead_s + 1.5 * measured_s, 2 / 3 * PERIOD_S)
    return directive.remaining_s - lead_s


@pytest.mark.parametrize("measured_s", [0.0, 4.0, 80.0])
@pytest.mark.parametrize(
    ("report", "is_early", "remaining_s", "expected_s"),
    [(OLD_REPORT, False, 100.0, 96.4), (ALARMED_REPORT, True, 6.0, 4.2)],
)
def test_old_box_uploads_just_before_the_end_whatever_it_has_measured(
    measured_s, report, is_early, remaining_s, expected_s
):
    directive = replace(DIRECTIVE, remaining_s=remaining_s)
    directive = adapt_directive(directive, report, is_early, PERIOD_S, UPDATE_BYTES)
    assert compute_old_start_s(directive, measured_s) == pytest.approx(expected_s)


def test_old_box_without_a_drift_is_not_due_in_an_early_round():
    directive = replace(DIRECTIVE, remaining_s=6.0)
    directive = adapt_directive(directive, OLD_REPORT, True, PERIOD_S, UPDATE_BYTES)
    assert compute_old_start_s(directive, 80.0) > 30


@pytest.mark.parametrize(
    ("is_old", "idle_s", "is_early", "expected_s"),
    [
        *((True, 0.1, is_early, 120) for is_early in (False, True)),
        *((True, 3.0, is_early, 0) for is_early in (False, True)),
        *((False, 0.1, is_early, 2) for is_early in (False, True)),
    ],
)
def test_round_waits_for_an_old_box_while_its_upload_progresses(
    is_old, idle_s, expected_s, is_early
):
    activity = UploadActivity(started_box_ids=("box-a",), idle_s=idle_s)
    progress = RoundProgress(
        {}, ("box-b",), [activity], lambda _: 0.0, math.inf, True, is_early, False, lambda _: is_old
    )
    rule = ClosingRule(PERIOD_S)
    assert next(s for s in range(200) if rule.should_close(progress, s)) == expected_s


@pytest.mark.parametrize(
    ("result", "upload_round", "remaining_s", "expected_s"),
    [
        pytest.param("uploaded", 4, -1.5, 20.0, id="still sending"),
        pytest.param("unfinished", 4, 100.0, 20.0, id="cut off"),
        pytest.param("nothing_new", 5, -1.5, 96.4, id="idle in a late round"),
        pytest.param("uploaded", 4, -0.5, 96.4, id="just late"),
    ],
)
def test_old_box_with_a_late_upload_starts_its_next_ones_early(
    result, upload_round, remaining_s, expected_s
):
    boxes = SlowOldBoxes()

    def compute_start_s(round_number):
        directive = replace(DIRECTIVE, round=round_number)
        is_slow = boxes.observe_report(OLD_REPORT, directive, PERIOD_S)
        adapted = adapt_directive(directive, OLD_REPORT, False, PERIOD_S, UPDATE_BYTES, is_slow)
        return compute_old_start_s(adapted, 0.0)

    report = replace(OLD_REPORT, upload_round=upload_round, upload_result=result)
    boxes.observe_report(report, replace(DIRECTIVE, round=5, remaining_s=remaining_s), PERIOD_S)
    assert compute_start_s(6) == pytest.approx(expected_s)
    assert compute_start_s(6 + SLOW_ROUND_COUNT) == pytest.approx(96.4)


@pytest.mark.parametrize(("report", "is_slow"), [(OLD_REPORT, False), (ALARMED_REPORT, True)])
def test_late_early_round_marks_only_a_box_that_was_due_as_slow(report, is_slow):
    directive = replace(DIRECTIVE, remaining_s=-5.0)
    assert SlowOldBoxes().observe_report(report, directive, PERIOD_S, is_early=True) == is_slow


async def test_only_an_old_box_that_has_yet_to_upload_gets_a_later_end(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        period_s, client = replica.config.fleet.round_period_s, replica.create_client("box-a")
        await asyncio.to_thread(replica.operator.resume_fleet)
        old = await client.send_report(OLD_REPORT)
        current = await client.send_report(replace(OLD_REPORT, announced_round=0))
        await replica.send_upload(replica.create_upload("box-a"))
        uploaded = await client.send_report(OLD_REPORT)
    assert old.remaining_s > current.remaining_s + period_s / 2
    assert uploaded.remaining_s <= current.remaining_s


def test_early_round_does_not_wait_for_an_old_box_that_it_then_omits():
    upload_duration_s = 17
    activity = UploadActivity(started_box_ids=("old",), idle_s=0.1)
    progress = RoundProgress(
        {}, ("a", "b", "c"), [activity], lambda _: 0.0, math.inf, True, True, False, lambda _: True
    )
    rule = ClosingRule(120.0)
    waited_s = next(s for s in range(200) if rule.should_close(progress, s))
    assert waited_s <= 2 or waited_s >= upload_duration_s


def create_old_update(model, seed):
    """That release has the record's first nine fields."""
    header, body = updates._split_payload(updates.create_random_update(model, seed))
    return updates._pack_header(msgspec.structs.astuple(header.record)[:9], header.quantized) + body


async def test_manifest_counts_the_labels_that_a_rejected_old_box_drops(tmp_path):
    async with run_embedded_replica(tmp_path, shares_small_steps=False) as replica:
        round_number, version = await replica.get_open_round()
        for box_id, payload in {"old": create_old_update(replica.model, 1), "new": None}.items():
            await replica.send_upload(replica.create_upload(box_id, round_number, version, payload))
        manifest = await replica.decide_round(round_number)
    counts = {item.box_id: item.dropped_label_count for item in manifest.rejected}
    assert counts == {"old": 100 * replica.model.task_count, "new": 0}
