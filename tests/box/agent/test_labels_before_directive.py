import asyncio
import time

import pytest

from mirabel.box.storage.label_log import LogPosition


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
    box.state.label_round[0] = 0
    flush_labels(10)  # an earlier agent gave these no round, as in a freeze
    await box.restart_agent(round_period_s=period_s)
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(20)
    await asyncio.sleep(0.5)
    fleet.set_remaining_s(period_s)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert [item.round for item in box.state.list_label_flushes()[1:]] == [0, expected_round]


async def test_job_identifies_a_restarted_agent(box):
    await box.boot()
    first_job = await box.receive_job()
    await box.restart_agent()
    async with asyncio.timeout(10):
        while (await box.receive_job()).agent_start_time_s == first_job.agent_start_time_s:
            pass
