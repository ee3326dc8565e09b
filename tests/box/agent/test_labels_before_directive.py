import asyncio
import time

import pytest

from mirabel.box.storage.label_log import LogPosition
from mirabel.box.storage.outbox import Outbox
from mirabel.common.files import compute_digest
from mirabel.wire.client import Upload
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(("period_s", "expected_round"), [(60.0, 1), (0.25, 0)])
async def test_labels_before_the_first_directive_count_unless_they_are_two_rounds_old(
    box, fleet, period_s, expected_round
):
    def flush_labels(offset):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic())

    fleet.set_mode("unavailable")
    await box.boot(round_period_s=period_s)
    flush_labels(0)  # the boot
    flush_labels(10)  # an earlier agent gave these no round, as in a freeze
    await box.restart_agent(round_period_s=period_s)
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(20)
    await asyncio.sleep(0.5)
    fleet.set_remaining_s(period_s)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert [item.round for item in box.state.list_label_flushes()] == [0, 0, expected_round]


async def test_job_identifies_a_restarted_agent(box):
    await box.boot()
    first_job = await box.receive_job()
    await box.restart_agent()
    async with asyncio.timeout(10):
        while (await box.receive_job()).agent_start_time_s == first_job.agent_start_time_s:
            pass


@pytest.mark.parametrize("trigger", ["deletion", "downgrade"])
async def test_uploaded_labels_are_not_assigned_to_a_second_round(box, fleet, trigger):
    await box.boot()
    await box.stop()
    outbox, uploaded_end = Outbox(box.data_dir), LogPosition(1, 10)
    upload = Upload(1, box.config.id, 1, compute_digest(b"update"), b"update")
    outbox.write_upload(upload, uploaded_end)
    if trigger == "deletion":
        (box.data_dir / "update").unlink()
    elif trigger == "downgrade":
        outbox.write_upload(upload)  # release 0.3.0 stores no `label_log_end`
    fleet.commit_version()
    await box.boot()
    await box.receive_job()
    assert box.state.read_boot_assignment().uploaded_end >= uploaded_end


@pytest.mark.parametrize("trigger", ["deletion", "downgrade"])
async def test_only_labels_after_the_loss_of_the_uploaded_position_are_assigned(
    box, fleet, trigger
):
    async def boot_box(segment_number):
        """Return the first segment whose unassigned labels count."""
        await box.stop()
        await box.boot()
        box.state.set_label_log_end(LogPosition(segment_number, 0))
        box.state.record_label_flush(time.monotonic())
        await box.receive_job()
        return box.state.read_boot_assignment().uploaded_end.segment_number

    assert [await boot_box(1), await boot_box(2)] == [1, 1]
    await box.send_checkpoint(b"update")
    await wait_until_async(lambda: box.receipts)
    await box.stop()
    if trigger == "deletion":
        (box.data_dir / "update").unlink()
    else:
        outbox = Outbox(box.data_dir)
        outbox.write_upload(outbox.read_upload())
    fleet.commit_version()
    assert [await boot_box(3), await boot_box(4)] == [3, 3]
