"""The agent's reports wait for no disk, and a boot learns the coordinators' time."""

import threading
import time

import pytest

from mirabel.box.serving.settings import ServerSettings
from mirabel.box.storage.frames import FrameSettings
from mirabel.wire.boxes import Directive
from tests.support.fake_coordinator import FakeReplica
from tests.support.waiting import wait_until_async

SIGNATURE = "0" * 32


@pytest.mark.parametrize(
    "target",
    [
        "mirabel.box.agent.byte_budget.write_atomically",
        "mirabel.box.agent.swap_recorder.write_provisional_end",
        "mirabel.box.agent.witness.write_sector",
    ],
)
async def test_box_reports_while_its_disk_hangs(box, fleet, monkeypatch, caplog, target):
    def wait_for_release(*_):
        is_blocked.set()
        has_timed_out.append(not is_released.wait(10))

    is_blocked, is_released, has_timed_out = threading.Event(), threading.Event(), []
    monkeypatch.setattr(target, wait_for_release)
    monkeypatch.setattr("mirabel.box.agent.concurrency.STALL_TIMEOUT_S", 0.05)
    monkeypatch.setattr(
        "tests.support.fake_coordinator.Directive",
        lambda *args, **fields: Directive(*args, **fields | {"signature": SIGNATURE}),
    )
    try:
        await box.boot(monthly_bytes_max=10**9)
        await wait_until_async(is_blocked.is_set)
        box.state.offered[0] = 5
        await wait_until_async(lambda: fleet.reports and fleet.reports[-1].demand.offered[0] == 5)
        if "swap" not in target:
            await wait_until_async(lambda: "disk_stalled" in caplog.messages)
        assert not has_timed_out
    finally:
        is_released.set()


async def test_box_that_boots_from_its_floor_learns_the_coordinators_time(
    box, fleet, tmp_path, monkeypatch
):
    async def handle_report(replica, request):
        reply = await original(replica, request)
        reply.headers["Date"] = "none"  # the coordinators' directives have no date
        return reply

    original = FakeReplica._handle_report
    monkeypatch.setattr(FakeReplica, "_handle_report", handle_report)
    options = {"version_floor_file": tmp_path / "floor"}
    await box.boot(**options)
    await box.wait_for_version(1)
    await box.boot(server=ServerSettings(stored_frames=FrameSettings()), **options)
    time_s = await wait_until_async(box.state.read_coordinator_clock)
    assert time_s == pytest.approx(time.time(), abs=5)
