import os
from pathlib import Path

import pytest

from tests.support.waiting import wait_until_async


@pytest.fixture
def synced_names(monkeypatch):
    fsync, synced_names = os.fsync, []

    def record_fsync(descriptor):
        synced_names.append(Path(f"/proc/self/fd/{descriptor}").readlink().name)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_fsync)
    return synced_names


async def test_agent_syncs_the_swap_log_periodically(box, monkeypatch, synced_names):
    monkeypatch.setattr("mirabel.box.agent.swap_recorder.SYNC_INTERVAL_S", 0.1, raising=False)
    await box.boot()
    box.state.set_serving_version(1)
    await wait_until_async(
        lambda: min(map(synced_names.count, ("swaps.jsonl", "swaps.end.jsonl"))) >= 2
    )


async def test_agent_syncs_the_swap_log_as_it_stops_and_starts(box, synced_names):
    await box.boot()
    await box.wait_for_version(1)
    box.state.set_serving_version(1)
    synced_names.clear()
    await box.stop()
    assert {"swaps.jsonl", "swaps.end.jsonl"} <= {*synced_names}
    synced_names.clear()
    await box.boot()  # a killed agent would have synced nothing
    await wait_until_async(lambda: {"swaps.jsonl", "swaps.end.jsonl"} <= {*synced_names})
