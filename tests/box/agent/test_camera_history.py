"""A camera that sends nothing after a reboot is reported."""

import asyncio
import json
import time

import pytest

from mirabel.box.agent import main
from mirabel.box.agent.camera_history import CameraHistory
from tests.support.virtual_box import InlineDisk, create_box, run_phases, run_round
from tests.support.waiting import wait_until_async


def test_dead_camera_is_still_absent_after_a_reboot(tmp_path):
    async def record_states(virtual_box):
        for _ in range(2):  # `front` keeps sending
            await run_round(virtual_box)
        report = main.Reporter.call_args.args[1](virtual_box.state.read_demand(1))
        states.append({item.id: item.state for item in report.drift.cameras})

    async def send_last_frame(virtual_box):
        virtual_box.state.cameras.record_request("door", (0,), time.monotonic())

    states = []
    with create_box(tmp_path, 0, 1 << 20) as virtual_box:
        reboot = type(virtual_box).boot
        run_phases(virtual_box, send_last_frame, record_states, reboot, record_states)
    if states[0] != {"front": "ok", "door": "absent"}:
        pytest.fail(f"states before the reboot = {states[0]}")
    assert states[1] == states[0]


@pytest.mark.parametrize(("tick_count", "expected"), [(1, {}), (9, {}), (10, {0: "absent"})])
def test_route_is_missed_only_if_it_was_in_regular_use(tmp_path, tick_count, expected):
    async def record_states(virtual_box):
        for _ in range(2):
            await run_round(virtual_box)
        report = main.Reporter.call_args.args[1](virtual_box.state.read_demand(1))
        states.append({item.id: item.state for item in report.drift.cameras})

    async def send_requests(virtual_box):
        virtual_box.clock[0] += 1
        virtual_box.state.cameras.record_request("", (0,), time.monotonic())
        await virtual_box.run_processes()

    states = []
    with create_box(tmp_path, 0, 1 << 20) as virtual_box:
        # One request after the reboot must not end the report of a dead camera.
        phases = (record_states, type(virtual_box).boot, record_states, send_requests)
        run_phases(virtual_box, *[send_requests] * tick_count, *phases, record_states)
    assert states == [{"front": "ok"} | expected] * 3


def load_history(directory, absences):
    (directory / "cameras.json").write_text(json.dumps(list(absences.items())))
    return CameraHistory(directory, lambda: True)


def test_camera_that_worked_has_time_to_start_and_a_dead_one_is_forgotten_after_a_day(tmp_path):
    history = load_history(tmp_path, {"slow": None, "broken": None, "old": 84_000, 1: 0})
    for now_s, cameras, expected in [
        (1000, {}, ["old", 1]),
        (1290, {"slow": None}, ["old", 1]),
        (1310, {"slow": None}, ["broken", "old", 1]),
        (3500, {"slow": None, 1: None}, ["broken"]),
    ]:
        history.observe_cameras(cameras, now_s)
        assert history.absent_ids == expected


def test_cameras_of_all_boots_fit_into_a_report(tmp_path):
    history = load_history(tmp_path, {f"old-{index}": 0 for index in range(97)})
    history.observe_cameras({f"new-{index}": None for index in range(32)}, 0)
    assert len(history.absent_ids) == 97 - 32


async def test_damaged_file_is_replaced(tmp_path):
    (path := tmp_path / "cameras.json").write_bytes(b"\xff[")
    history = CameraHistory(tmp_path, lambda: True)
    task = asyncio.create_task(history.save_on_change(InlineDisk()))
    history.observe_cameras({"front": None, "door": 700.0}, 0)
    await wait_until_async(lambda: path.read_bytes() == b'[["front",null],["door",600.0]]')
    task.cancel()


def test_camera_is_not_missed_while_the_box_has_no_model(tmp_path):
    (tmp_path / "cameras.json").write_text('[["front", null]]')
    history = CameraHistory(tmp_path, lambda: False)
    for now_s in (0, 1000):
        history.observe_cameras({}, now_s)
    assert history.absent_ids == []
