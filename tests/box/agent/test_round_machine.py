import math
from random import Random

import pytest
from msgspec.structs import replace

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.round_machine import (
    CancelUpload,
    QueryUpload,
    RecoverUpdate,
    RoundMachine,
    SendUpload,
    StoreUpdate,
    UploadOutcome,
    UploadResult,
)
from mirabel.box.storage.models import ModelFile
from mirabel.box.training.messages import Checkpoint, CheckpointHeader, RoundKey
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.alarms import TaskAlarms
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.report_timing import PollPlanner
from mirabel.wire.boxes import Directive, ModelPointer, UploadStatus
from mirabel.wire.client import Upload

BASE = ModelFile(1, 0, "a")
KEY = RoundKey(5, 1)
UPLOAD = Upload(5, "box", 1, "digest", b"update")


def create_directive(remaining_s, round_number=5, version=1, frozen=False):
    pointer = ModelPointer(version, "a")
    return Directive(round_number, remaining_s, 10.0, frozen, pointer, TaskGuidance((1.0,), (1.0,)))


def create_checkpoint(key=KEY):
    return Checkpoint(CheckpointHeader(key, False), UPLOAD.payload)


@pytest.fixture
def machine():
    machine = RoundMachine(120.0, ModelPlanner([BASE], BASE, VariantSelector(3)), None)
    assert machine.accept_directive(create_directive(120.0), 0.0) == []
    return machine


def start_upload(machine):
    assert machine.accept_checkpoint(create_checkpoint(), 108.0) == [StoreUpdate(KEY, b"update")]
    (effect,) = machine.finish_store(UPLOAD)
    assert (type(effect), effect.upload) == (SendUpload, UPLOAD)


def test_last_step_is_recovered_once_and_only_when_the_upload_is_due(machine):
    job, due_s = machine.get_job(), machine.wake_time_s
    assert 100 < job.stop_time_s < due_s < 110
    assert machine.handle_timer(due_s - 0.1) == []
    assert machine.handle_timer(due_s) == [RecoverUpdate(job)]
    assert machine.handle_timer(due_s) == []
    assert machine.finish_recovery(KEY, create_checkpoint(), due_s) == [StoreUpdate(KEY, b"update")]
    assert machine.get_job().stop_time_s is None


@pytest.mark.parametrize(("trains_scales", "stop_time_s"), [(False, 90.8), (True, 108.0)])
def test_model_of_scales_does_not_stop_early_for_a_whole_models_bytes(trains_scales, stop_time_s):
    models = ModelPlanner([BASE], BASE, VariantSelector(3))
    machine = RoundMachine(120.0, models, None, update_bytes=2_000_000)
    pointer = ModelPointer(1, "a", trains_scales=trains_scales)
    machine.accept_directive(replace(create_directive(120.0), model=pointer), 0.0)
    assert machine.get_job().stop_time_s == pytest.approx(stop_time_s, abs=0.1)


def test_checkpoint_of_a_late_trainer_is_uploaded_until_the_round_ends(machine):
    machine.handle_timer(110.0)
    assert machine.finish_recovery(KEY, None, 110.0) == [UploadResult(5, "trainer_late")]
    assert machine.accept_checkpoint(create_checkpoint(), 119.0) == [StoreUpdate(KEY, b"update")]


@pytest.mark.parametrize("is_alarmed", [False, True])
def test_a_checkpoint_from_before_an_alarm_is_not_uploaded(machine, is_alarmed, monkeypatch):
    monkeypatch.setattr(VariantSelector, "_list_drift_scores", lambda _: (20, 0, 0))
    checkpoint = Checkpoint(CheckpointHeader(KEY, False, is_alarmed), b"1")
    (effect,) = machine.accept_checkpoint(checkpoint, 115.0)
    assert type(effect) is (StoreUpdate if is_alarmed else RecoverUpdate)


def test_trainer_that_needs_seconds_to_finish_is_stopped_earlier(machine):
    final_flags = []
    for round_number in range(6, 10):
        key, start_s = RoundKey(round_number, 1), 120.0 * round_number
        machine.accept_directive(create_directive(120.0, round_number), start_s)
        final_s = machine.get_job().stop_time_s + 6
        final_flags.append(final_s < machine.wake_time_s)
        if final_flags[-1]:
            machine.accept_checkpoint(create_checkpoint(key), final_s)
        else:
            machine.finish_recovery(key, create_checkpoint(key), machine.wake_time_s)
    assert final_flags == [False, False, True, True]


def test_round_takes_one_update_whatever_the_trainer_sends_later(machine):
    assert machine.accept_checkpoint(create_checkpoint(key=RoundKey(4, 1)), 1.0) == []
    start_upload(machine)
    assert machine.accept_checkpoint(create_checkpoint(), 109.0) == []
    assert machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0) == [(5, "uploaded", "digest")]
    assert machine.accept_directive(create_directive(500.0), 110.0) == []
    assert machine.accept_checkpoint(create_checkpoint(), 111.0) == []
    assert machine.accept_directive(create_directive(120.0, 6), 122.0) == [QueryUpload(UPLOAD)]


def test_upload_is_suspended_in_an_outage_and_resumes_if_the_round_is_still_open(machine):
    start_upload(machine)
    assert machine.handle_timer(machine.wake_time_s) == [CancelUpload(UPLOAD)]
    machine.finish_upload(UPLOAD, UploadOutcome.UNREACHABLE, 16.0)
    assert machine.wake_time_s == math.inf
    assert machine.accept_directive(create_directive(30.0, frozen=True), 210.0) == []
    (effect,) = machine.accept_directive(create_directive(30.0), 220.0)
    assert (type(effect), effect.upload) == (SendUpload, UPLOAD)


def test_next_round_cancels_the_upload_and_a_slow_link_moves_the_stop_time(machine):
    lead_s = 120 - machine.get_job().stop_time_s
    start_upload(machine)
    effects = machine.accept_directive(create_directive(118.0, 6), 122.0)
    assert effects == [CancelUpload(UPLOAD), QueryUpload(UPLOAD)]
    machine.finish_upload(UPLOAD, UploadOutcome.TOO_LATE, 14.0)
    assert machine.last_result.code == "unfinished"
    machine.accept_status(UPLOAD, UploadStatus("absent"))
    assert 240 - machine.get_job().stop_time_s > lead_s + 28


def test_update_that_becomes_durable_after_its_round_is_not_sent(machine):
    machine.accept_checkpoint(create_checkpoint(), 108.0)
    machine.accept_directive(create_directive(118.0, 6), 122.0)
    assert machine.finish_store(UPLOAD) == []


def test_box_without_the_base_version_does_not_train_and_says_so_once(machine):
    machine.accept_directive(create_directive(120.0, 6, version=2), 120.0)
    assert machine.get_job() is None
    assert machine.handle_timer(239.0) == [UploadResult(6, "model_not_downloaded")]
    assert machine.handle_timer(239.5) == []


def test_slow_upload_leaves_training_time_in_a_short_round(machine, monkeypatch):
    monkeypatch.setattr(VariantSelector, "has_drift", True)
    start_upload(machine)
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 30.0)
    machine.accept_directive(create_directive(0.0), 120.0)
    machine.accept_directive(create_directive(23.0, 6), 121.0)
    machine.accept_status(UPLOAD, UploadStatus("counted", "digest"))
    assert machine.get_job().stop_time_s > 126


def test_update_of_a_round_that_a_restore_undid_uses_up_no_label(machine):
    machine.accept_checkpoint(create_checkpoint(), 108.0)
    machine.finish_store(UPLOAD, UsedLabels(7))
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0)
    assert machine.accept_directive(create_directive(120.0, 3, version=1000), 500.0) == []
    assert machine.used_labels.position == 0


def test_no_update_replaces_one_that_has_no_verdict(machine):
    start_upload(machine)
    machine.accept_directive(create_directive(118.0, 6), 122.0)
    assert machine.get_job() is None
    effects = machine.accept_checkpoint(create_checkpoint(RoundKey(6, 1)), 239.0)
    assert effects == [UploadResult(6, "unreachable")]


@pytest.mark.parametrize(
    ("has_drift", "duration_s", "is_sent"),
    [(False, 30, False), (True, 30, True), (False, 110, True)],
)
def test_only_a_box_with_a_drift_uploads_in_a_short_round(
    machine, has_drift, duration_s, is_sent, monkeypatch
):
    monkeypatch.setattr(VariantSelector, "has_drift", has_drift)
    key = RoundKey(6, 1)
    machine.accept_directive(create_directive(119.0, 6), 121.0)
    machine.accept_directive(create_directive(duration_s - 5.0, 6), 125.0)
    effects = machine.accept_checkpoint(create_checkpoint(key=key), 108.0 + duration_s)
    effects += machine.handle_timer(119.0 + duration_s)
    assert effects == [StoreUpdate(key, b"update") if is_sent else UploadResult(6, "early_round")]


@pytest.mark.parametrize(("rollback_s", "heard_s"), [(20.0, 65.0), (80.0, 125.0)])
def test_a_full_round_that_a_box_hears_of_late_is_not_taken_for_an_early_one(
    machine, rollback_s, heard_s
):
    key, end_s = RoundKey(6, 1), rollback_s + 120
    machine.accept_directive(create_directive(end_s - heard_s, 6), heard_s)
    effects = machine.accept_checkpoint(create_checkpoint(key=key), end_s - 12)
    assert effects == [StoreUpdate(key, b"update")]


def test_a_quiet_box_does_not_upload_when_its_first_round_is_shortened(machine):
    machine.accept_directive(create_directive(12.0), 38.0)
    assert machine.accept_checkpoint(create_checkpoint(), 39.0) == []
    assert machine.handle_timer(machine.wake_time_s) == [UploadResult(5, "early_round")]


@pytest.mark.parametrize("has_drift", [False, True])
def test_only_a_box_with_a_drift_trains_and_announces_in_an_early_round(
    machine, has_drift, monkeypatch
):
    machine.accept_directive(create_directive(22.0), 28.0)
    monkeypatch.setattr(VariantSelector, "has_drift", has_drift)
    assert (machine.get_job().stop_time_s is not None) == has_drift
    assert machine.get_announced_round(log_end_position=1) == 5 * has_drift


@pytest.mark.parametrize(
    ("alarmed", "remaining_s", "is_urgent"),
    [((0,), 6.0, True), ((), 6.0, False), ((0,), 59.0, False)],
)
def test_a_box_with_an_alarm_has_shorter_margins_in_a_shortened_round(
    machine, alarmed, remaining_s, is_urgent, monkeypatch
):
    monkeypatch.setattr(VariantSelector, "has_drift", True)
    lead_s = 120.0 - machine.get_job().stop_time_s
    monkeypatch.setattr(TaskAlarms, "list_tasks", lambda _: alarmed)
    machine.accept_directive(create_directive(remaining_s), 60.0)
    expected_s = 60.0 + remaining_s - lead_s + 1.8 * is_urgent
    assert machine.get_job().stop_time_s == pytest.approx(expected_s)
    polls = PollPlanner(120.0, lambda: 1.0)
    polls.record_reply(0.0, 0.0, machine.is_urgent)
    assert polls.poll_time_s == pytest.approx(1.5 if is_urgent else 4.6)
    machine.accept_directive(create_directive(120.0, 6), 125.0)
    assert not machine.is_urgent


@pytest.mark.parametrize("heard_s", [40.0, 100.0])
def test_a_box_with_labels_trains_for_most_of_the_notice_of_an_early_end(
    machine, heard_s, monkeypatch
):
    monkeypatch.setattr(VariantSelector, "has_drift", True)
    monkeypatch.setattr(TaskAlarms, "list_tasks", lambda _: (0,))
    machine.observe_labels((1,), log_end_position=1, now_s=heard_s)
    assert machine.accept_directive(create_directive(8.0), heard_s) == []
    assert machine.get_job().stop_time_s > heard_s + 4


@pytest.mark.parametrize(("heard_s", "expected_s"), [(110, 142), (139, 161), (175, 197)])
def test_upload_continues_while_directives_show_its_round_still_open(machine, heard_s, expected_s):
    start_upload(machine)
    assert machine.accept_directive(create_directive(120.0 - heard_s), heard_s) == []
    assert machine.handle_timer(expected_s - 1) == []
    assert machine.handle_timer(expected_s) == [CancelUpload(UPLOAD)]


def test_update_that_the_replicas_lost_is_sent_again_each_time(machine):
    start_upload(machine)
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0)
    assert machine.accept_directive(create_directive(10.0), 110.0) == []
    directive = replace(create_directive(9.0), lacks_update=True)
    assert [effect.upload for effect in machine.accept_directive(directive, 111.0)] == [UPLOAD]
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0)
    assert [effect.is_repeat for effect in machine.accept_directive(directive, 112.0)] == [True]


def test_box_announces_an_update_while_it_has_labels_or_an_undecided_update(machine):
    machine.accept_directive(create_directive(120.0), 0.0)
    assert [machine.get_announced_round(position) for position in (0, 1)] == [0, UPLOAD.round]
    start_upload(machine)
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0)
    assert machine.get_announced_round(0) == UPLOAD.round


def test_box_withdraws_its_announcement_while_its_trainer_is_late(machine):
    machine.handle_timer(110.0)
    assert machine.get_announced_round(1) == UPLOAD.round
    machine.finish_recovery(KEY, None, 110.0)
    assert machine.get_announced_round(1) == 0
    machine.accept_checkpoint(create_checkpoint(), 119.0)
    assert machine.get_announced_round(1) == UPLOAD.round


@pytest.mark.parametrize("due_s", [110.0, 121.0], ids=["slow recovery", "late timer"])
def test_starved_agent_uploads_after_the_end_while_the_round_is_open(machine, due_s):
    assert [type(effect) for effect in machine.handle_timer(due_s)] == [RecoverUpdate]
    assert machine.accept_directive(create_directive(-2.0), 122.0) == []
    assert machine.get_announced_round(1) == UPLOAD.round
    assert machine.finish_recovery(KEY, create_checkpoint(), 124.0) == [StoreUpdate(KEY, b"update")]


def test_slow_recovery_starts_earlier_in_the_next_round(machine):
    due_s = machine.wake_time_s
    machine.handle_timer(due_s)
    machine.finish_recovery(KEY, create_checkpoint(), due_s + 8)
    machine.accept_directive(create_directive(120.0, 6), 120.0)
    assert machine.wake_time_s - 120 == pytest.approx(due_s - 12, abs=0.1)


def test_box_announces_nothing_for_a_round_that_ended_before_it_heard_of_it(machine):
    machine.accept_directive(create_directive(-1.0, 6), 241.0)
    assert machine.get_announced_round(1) == 0


@pytest.mark.parametrize("outcome", [UploadOutcome.ACCEPTED, UploadOutcome.UNREACHABLE])
def test_box_awaits_a_directive_throughout_a_long_outage(machine, outcome):
    start_upload(machine)
    if outcome is UploadOutcome.UNREACHABLE:
        machine.handle_timer(machine.wake_time_s)
    machine.finish_upload(UPLOAD, outcome, 1.0)
    assert [machine.is_awaiting_directive(time_s) for time_s in (119, 150, 999)] == [0, 1, 1]


def test_accepted_update_that_the_commit_omits_is_late_and_keeps_its_labels(machine):
    start_upload(machine)
    machine.finish_store(UPLOAD, UsedLabels(7))
    machine.finish_upload(UPLOAD, UploadOutcome.ACCEPTED, 1.0)
    assert machine.accept_status(UPLOAD, UploadStatus("absent")) == [
        UploadResult(UPLOAD.round, "late")
    ]
    assert machine.used_labels.position == 0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_stored_update_is_resent_to_a_round_that_is_open_after_its_end(machine, is_restarted):
    start_upload(machine)
    assert machine.handle_timer(142.0) == [CancelUpload(UPLOAD)]
    machine.finish_upload(UPLOAD, UploadOutcome.UNREACHABLE, 34.0)
    if is_restarted:
        machine = RoundMachine(120.0, ModelPlanner([BASE], BASE, VariantSelector(3)), UPLOAD)
    assert machine.handle_timer(143.0) == []
    (effect,) = machine.accept_directive(create_directive(-27.0), 147.0)
    assert (type(effect), effect.upload) == (SendUpload, UPLOAD)
    assert machine.handle_timer(169.0) == [CancelUpload(UPLOAD)]
    machine.finish_upload(UPLOAD, UploadOutcome.UNREACHABLE, 22.0)
    assert len(machine.accept_directive(create_directive(-61.0), 181.0)) == 1


@pytest.mark.parametrize("outcome", [UploadOutcome.REFUSED, UploadOutcome.TOO_LATE])
def test_refused_update_is_not_resent_to_a_round_that_is_open_after_its_end(machine, outcome):
    start_upload(machine)
    machine.finish_upload(UPLOAD, outcome, 1.0)
    directive = replace(create_directive(-27.0), lacks_update=True)
    assert machine.accept_directive(directive, 147.0) == []


def play_hidden_link(period_s, transfers_s):
    """Return each upload's start and end, relative to its round's end. It shows no progress."""
    machine = RoundMachine(period_s, ModelPlanner([BASE], BASE, VariantSelector(3)), None)
    intervals_s = []
    for number, transfer_s in enumerate(transfers_s, 1):
        end_s, upload = number * (period_s + 2), UPLOAD._replace(round=number)
        directive = replace(create_directive(period_s, number), upload_lead_s=0.0)
        machine.accept_directive(directive, end_s - period_s)
        machine.accept_status(machine._pending_upload or upload, UploadStatus("absent"))
        start_s = machine.wake_time_s
        machine.accept_checkpoint(create_checkpoint(RoundKey(number, 1)), start_s - 1)
        machine.finish_store(upload)
        stop_s = min(start_s + transfer_s, end_s + 2)
        outcome = UploadOutcome.ACCEPTED if stop_s < end_s + 2 else UploadOutcome.TOO_LATE
        machine.finish_upload(upload, outcome, 0.3, (start_s, stop_s))
        intervals_s.append((start_s - end_s, start_s + transfer_s - end_s))
    return intervals_s


@pytest.mark.parametrize("seed", range(20))
def test_link_that_shows_no_progress_is_on_time_from_the_fourth_round(seed):
    random = Random(seed)
    period_s = random.choice([30.0, 60.0, 120.0])
    typical_s = random.uniform(0.02, 0.35) * period_s
    transfers_s = [typical_s * random.uniform(0.85, 1.15) for _ in range(15)]
    assert all(end_s <= 0 for _, end_s in play_hidden_link(period_s, transfers_s)[3:])


def test_one_missed_round_moves_only_the_next_upload():
    intervals_s = play_hidden_link(120.0, [0.3, 0.3, 500, 0.3, 0.3, 0.3, 0.3])
    starts_s = [start_s for start_s, _ in intervals_s]
    assert starts_s[1] - 30 <= starts_s[3] < starts_s[1] - 5
    assert starts_s[4] > starts_s[1] - 0.5


@pytest.mark.parametrize("trains_scales", [False, True])
def test_one_missed_round_takes_no_training_time_from_an_early_round(machine, trains_scales):
    machine.observe_labels((0,), 1, 0.0)
    start_upload(machine)
    machine.finish_upload(UPLOAD, UploadOutcome.TOO_LATE, 0.05, (108.0, 150.0))
    pointer = ModelPointer(1, "a", trains_scales=trains_scales)
    directive = replace(create_directive(12.0, 6), model=pointer, upload_lead_s=0.0, is_early=True)
    machine.accept_directive(directive, 150.0)
    assert machine.wake_time_s > 159


@pytest.mark.parametrize(("is_command", "expected_weight"), [(True, 1.0), (False, 0.25)])
def test_round_that_a_command_ends_is_no_missed_invitation(is_command, expected_weight):
    models = ModelPlanner([BASE], BASE, VariantSelector(3))
    machine = RoundMachine(120.0, models, None, draw_fraction=lambda: 0.0)
    machine.observe_labels((0,), 1, 0.0)
    for number in range(1, 4):
        directive = create_directive(120.0, number, version=number)
        pointer = replace(directive.model, command_version=number * is_command)
        guidance = replace(directive.guidance, cohort_thresholds={0: 20.0})
        machine.accept_directive(replace(directive, model=pointer, guidance=guidance), number)
    assert machine.invitation.candidacy.weight == expected_weight
