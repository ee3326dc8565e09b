import errno
import os
import time
from importlib import metadata
from unittest.mock import AsyncMock

import pytest

from mirabel.box.storage.outbox import Outbox
from mirabel.wire.boxes import ErrorReply
from mirabel.wire.client import RefusedError
from tests.support.waiting import wait_until_async


async def test_checkpoint_is_stored_and_uploaded(box, fleet):
    await box.boot()
    await box.send_checkpoint(b"final")
    await box.wait_for_result(1, "uploaded")
    assert fleet.uploads == [(1, b"final")]
    assert bytes(Outbox(box.data_dir).read_upload().payload) == b"final"


async def test_log_dates_each_phase_of_a_round_once(box, caplog):
    caplog.set_level("INFO")
    await box.boot()
    await box.send_checkpoint(b"final")
    await box.wait_for_result(1, "uploaded")
    phases = ("model_fetched", "round_scheduled", "update_stored", "upload_ended")
    assert sorted(event for event in caplog.messages if event in phases) == list(phases)


@pytest.mark.parametrize(
    ("is_step_pending", "result"), [(False, "nothing_new"), (True, "no_compute")]
)
async def test_box_reports_why_it_has_no_update(box, is_step_pending, result):
    await box.boot()
    await box.send_checkpoint(None, is_step_pending=is_step_pending)
    await box.wait_for_result(1, result)


async def test_restart_sends_the_stored_bytes_and_assigns_no_more_training(box, fleet):
    fleet.accepts_uploads = False
    await box.boot()
    await box.send_checkpoint(b"first")
    await wait_until_async(lambda: fleet.uploads)
    await box.boot()
    fleet.accepts_uploads = True
    await wait_until_async(lambda: box.receipts)
    assert set(fleet.uploads) == {(1, b"first")}
    assert box.channel.wait_for_job(1.0)
    assert box.channel.receive_job().stop_time_s is None


async def test_refused_update_is_not_sent_after_a_restart(box, fleet, monkeypatch):
    with monkeypatch.context() as patch:
        refuse_upload = AsyncMock(
            side_effect=RefusedError(401, ErrorReply(code="unauthorized", error=""))
        )
        patch.setattr("mirabel.wire.client.CoordinatorClient.upload_update", refuse_upload)
        await box.boot()
        await box.send_checkpoint(b"first")
        await box.wait_for_result(1, "refused")
        await box.wait_for_requests("/v1/reports", 2)
    await box.boot()
    await box.wait_for_requests("/v1/reports", 3)
    assert not fleet.uploads
    await box.wait_for_version(fleet.commit_version().version)
    await box.send_checkpoint(b"second")
    await box.wait_for_result(2, "uploaded")


async def test_stale_directive_after_a_restart_does_not_discard_the_stored_update(box, fleet):
    fleet.commit_version()
    await box.boot()
    await box.send_checkpoint(b"first")
    await wait_until_async(lambda: box.receipts)
    fleet.stale_pointer = fleet.pointers[0]
    await box.boot()
    await box.wait_for_requests("/v1/reports", 2)
    fleet.stale_pointer = None
    await wait_until_async(lambda: len(box.receipts) == 2)
    assert set(fleet.uploads) == {(2, b"first")}


async def test_box_learns_that_an_update_without_a_receipt_was_counted(box, fleet):
    fleet.set_mode("drop_receipt")
    await box.boot()
    await box.send_checkpoint(b"update")
    await wait_until_async(lambda: fleet.uploads)
    await box.stop()
    fleet.commit_version()
    await box.boot()
    await box.wait_for_result(1, "uploaded")
    assert not box.receipts


async def test_corrupt_stored_update_is_not_sent(box, fleet, caplog):
    await box.boot()
    await box.send_checkpoint(b"first")
    await wait_until_async(lambda: box.receipts)
    path = box.data_dir / "update"
    path.write_bytes(path.read_bytes().replace(b"first", b"frost"))
    await box.boot()
    await box.receive_job()
    assert fleet.uploads == [(1, b"first")]
    assert "update_file_corrupt" in caplog.messages


async def test_update_that_cannot_be_stored_is_not_sent(box, fleet, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await box.boot()
    await box.wait_for_version(1)
    monkeypatch.setattr(os, "fsync", fail_fsync)
    await box.send_checkpoint(b"update")
    await box.wait_for_result(1, "disk_error")
    assert not fleet.uploads


async def test_byte_budget_skips_an_upload_and_keeps_downloads(box, fleet):
    box.get_wall_clock_offset_s = lambda: 2_678_000 - time.time()  # the end of a month
    await box.boot(monthly_bytes_max=1_000_000)
    await box.send_checkpoint(bytes(1_000_000))
    await box.wait_for_result(1, "byte_budget")
    await box.wait_for_version(fleet.commit_version().version)
    assert not fleet.uploads


@pytest.mark.parametrize(("remaining_s", "replica_count"), [(-10, 1), (-100, 3)])
async def test_box_leaves_a_replica_only_when_its_round_outlasts_every_grace(
    box, fleet, monkeypatch, remaining_s, replica_count
):
    monkeypatch.setattr("mirabel.box.agent.reporter.get_wait_limit_s", lambda _: 60.0)
    fleet.set_remaining_s(remaining_s)
    await box.boot()
    await box.wait_for_requests("/v1/reports", 3)
    assert sum("/v1/reports" in replica.paths for replica in fleet.replicas) == replica_count


async def test_box_stays_with_the_replica_that_ends_a_long_outage(box, fleet, monkeypatch, caplog):
    caplog.set_level("INFO")
    monkeypatch.setattr("mirabel.box.agent.reporter.get_wait_limit_s", lambda _: 60.0)
    await box.boot()
    fleet.set_mode("unavailable")
    await wait_until_async(lambda: "report_failed" in caplog.messages)
    fleet.set_remaining_s(-100)
    fleet.set_mode("healthy")
    await wait_until_async(lambda: "report_recovered" in caplog.messages)
    for replica in fleet.replicas:
        replica.paths.clear()
    await box.wait_for_requests("/v1/reports", 3)
    assert sum("/v1/reports" in replica.paths for replica in fleet.replicas) == 1


async def test_box_announces_its_update_and_sends_it_again_whenever_it_is_lost(box, fleet):
    await box.boot()
    await box.send_checkpoint(b"update")
    await box.wait_for_result(1, "uploaded")
    assert fleet.reports[-1].announced_round == 1
    fleet.lost_rounds.add(1)
    for _ in range(2):
        fleet.uploads.clear()
        assert await wait_until_async(lambda: fleet.uploads) == [(1, b"update")]


async def test_report_carries_lateness_and_the_software_version(box, fleet):
    await box.boot()
    box.state.late_count[0] = 7
    await box.wait_for_requests("/v1/reports", 2)
    report = fleet.reports[-1]
    assert (report.late_count, report.software_version) == (7, metadata.version("mirabel"))


async def test_delayed_reports_carry_old_counters(box, fleet):
    box.get_report_delay_s = lambda: 0.8
    await box.boot()
    await box.wait_for_requests("/v1/reports", 1)
    box.state.offered[0] = 5
    change_time_s = time.monotonic()
    await wait_until_async(lambda: fleet.reports[-1].demand.offered[0] == 5)
    assert time.monotonic() - change_time_s >= 0.8


async def test_restarted_agent_continues_the_report_sequence(box, fleet):
    await box.boot()
    await box.wait_for_requests("/v1/reports", 2)
    await box.restart_agent()
    await box.wait_for_requests("/v1/reports", 1)
    sequences = [report.demand.sequence for report in fleet.reports]
    assert sequences == sorted(set(sequences))


async def test_suspended_upload_does_not_wait_for_a_routine_report(box, fleet, monkeypatch, caplog):
    caplog.set_level("INFO")
    monkeypatch.setattr("mirabel.box.agent.reporter.ReportPlanner.is_report_due", lambda *_: False)
    monkeypatch.setattr("mirabel.box.agent.reporter.PollPlanner.record_failure", lambda *_: None)
    fleet.accepts_uploads, healthy_mode = False, fleet.replicas[0].mode
    await box.boot()
    await box.send_checkpoint(b"update")
    await wait_until_async(lambda: fleet.uploads)
    await box.stop()
    fleet.set_remaining_s(0)
    fleet.uploads.clear()
    await box.boot()
    await wait_until_async(lambda: fleet.uploads)
    fleet.set_mode("unavailable")
    await wait_until_async(lambda: "upload_ended" in caplog.messages)
    fleet.set_mode(healthy_mode)
    fleet.accepts_uploads = True
    await wait_until_async(lambda: box.receipts)


async def test_outage_during_an_upload_is_not_taken_for_a_slow_link(box, fleet, monkeypatch):
    durations_s = []
    monkeypatch.setattr(
        "mirabel.box.agent.round_machine.UploadPlanner.record_upload",
        lambda _, __, duration_s, completed: durations_s.append(duration_s),
    )
    await box.boot()
    await box.receive_job()
    for replica in fleet.replicas:
        replica.upload_delay_s = 2.0  # no byte moves
    await box.send_checkpoint(b"update")
    await box.wait_for_result(1, "uploaded")
    assert durations_s[0] < 1.5
