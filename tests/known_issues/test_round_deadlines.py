"""Rounds that end before their updates have arrived."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np

from mirabel.coordinator import deadline
from tests.coordinator.test_round_timer import ScheduledUploads, measure_close_delay_s
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@mark_known_issue("the grace period ends after 20 s although the backlog is draining")
def test_round_waits_for_a_backlog_of_25_s():
    assert measure_close_delay_s(a=ScheduledUploads(np.linspace(-4, 25, 6000))) >= 25


@mark_known_issue("only the wall clock tells how long every replica was down")
async def test_wrong_clock_after_a_restart_of_every_replica_shortens_no_round(
    tmp_path, monkeypatch
):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        path = replica.config.data_dir / "deadline"
        await asyncio.to_thread(replica.operator.resume_fleet)
        await wait_until_async(lambda: path.exists() and b'"sequence":2' in path.read_bytes())
        await replica.stop()
        saved_content = path.read_bytes()
        monkeypatch.setattr(deadline, "time", SimpleNamespace(time=lambda: time.time() + 3600))
        await replica.start()
        await wait_until_async(lambda: path.read_bytes() != saved_content)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert status.fleet.remaining_s > 500
