import os
from pathlib import Path

from tests.support.waiting import wait_until_async


async def test_agent_syncs_the_swap_log_periodically(box, monkeypatch):
    fsync, synced_names = os.fsync, []

    def record_fsync(descriptor):
        synced_names.append(Path(f"/proc/self/fd/{descriptor}").readlink().name)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_fsync)
    monkeypatch.setattr("mirabel.box.agent.swap_recorder.SYNC_INTERVAL_S", 0.1, raising=False)
    await box.boot()
    box.state.set_serving_version(1)
    await wait_until_async(
        lambda: min(map(synced_names.count, ("swaps.jsonl", "swaps.end.jsonl"))) >= 2
    )
