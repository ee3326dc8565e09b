"""A box with no drift wakes its trainer less often in a round that it skips."""

from unittest.mock import Mock

from mirabel.wire.boxes import Directive
from tests.support.waiting import wait_until_async


async def test_idle_box_sends_few_jobs_until_its_round_is_no_longer_early(box, fleet, monkeypatch):
    flags = {"is_early": True}
    monkeypatch.setattr(
        "tests.support.fake_coordinator.Directive", lambda **fields: Directive(**fields | flags)
    )
    await box.boot()
    assert (await box.receive_job()).stop_time_s is None
    monkeypatch.setattr(box.channel, "send_job", send_job := Mock())
    await box.wait_for_requests("/v1/reports", 8)
    assert 1 <= send_job.call_count < 8

    flags["is_early"] = False
    await box.wait_for_requests("/v1/reports", 2)
    await wait_until_async(lambda: send_job.call_args.args[0].stop_time_s is not None)
