import asyncio
import json
import time

import pytest

from mirabel.coordinator.rounds import deadline
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async


def advance_uptime(monkeypatch, offset_s):
    monkeypatch.setattr(
        deadline, "_read_uptime_s", lambda: time.clock_gettime(time.CLOCK_BOOTTIME) + offset_s
    )


@pytest.mark.parametrize(("outage_s", "expected_s"), [(700, 300), (5000, 10)])
async def test_restart_keeps_the_deadline_but_leaves_time_to_upload(
    tmp_path, monkeypatch, outage_s, expected_s
):
    async def read_remaining_s():
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        return status.fleet.remaining_s < 500 and status.fleet.remaining_s

    async def is_saved():
        return path.exists() and b'"sequence":2' in path.read_bytes()

    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        path = replica.config.data_dir / "deadline"
        await asyncio.to_thread(replica.operator.resume_fleet)
        await wait_until_async(is_saved)
        await replica.stop()
        advance_uptime(monkeypatch, outage_s)
        await replica.start()
        assert expected_s - 5 < await wait_until_async(read_remaining_s) <= expected_s


async def test_deadline_of_an_earlier_head_does_not_shorten_the_round(tmp_path):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.stop()
        path = replica.config.data_dir / "deadline"
        path.write_bytes(stale := b'{"format":1,"sequence":1,"ends_at":0}')
        await replica.start()
        await wait_until_async(lambda: asyncio.to_thread(lambda: path.read_bytes() != stale))
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert status.fleet.remaining_s > 900


@pytest.mark.cluster
async def test_a_restarted_replicas_clock_does_not_shorten_a_running_round(tmp_path, monkeypatch):
    async with run_embedded_replicas(tmp_path, 3) as (*_, replica):
        path = replica.config.data_dir / "deadline"
        await replica.decide_round(1)
        await asyncio.to_thread(replica.operator.resume_fleet)
        for offset_s in (0, 5000):  # the first restart leaves the open round's deadline on disk
            await replica.stop()
            saved = path.read_bytes()
            advance_uptime(monkeypatch, offset_s)
            await replica.start()
            await wait_until_async(lambda saved=saved: path.read_bytes() != saved)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[2])
        assert status.fleet.remaining_s > 500


async def test_wrong_clock_after_a_restart_of_every_replica_shortens_no_round(
    tmp_path, monkeypatch
):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        path = replica.config.data_dir / "deadline"
        await asyncio.to_thread(replica.operator.resume_fleet)
        await wait_until_async(lambda: path.exists() and b'"sequence":2' in path.read_bytes())
        await replica.stop()
        saved_content = path.read_bytes()
        monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 3600)
        await replica.start()
        await wait_until_async(lambda: path.read_bytes() != saved_content)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert status.fleet.remaining_s > 500


@pytest.mark.parametrize(
    ("fields", "expected_s"),
    [
        ({"format": 2, "remaining_s": 300, "boot_id": "another", "uptime_s": -5000}, 300),
        ({"format": 1, "ends_at": 0}, 1000),
    ],
    ids=["reboot", "upgrade"],
)
async def test_outage_of_unknown_length_does_not_shorten_the_round(tmp_path, fields, expected_s):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        path = replica.config.data_dir / "deadline"
        await wait_until_async(lambda: path.exists() and b'"sequence":2' in path.read_bytes())
        await replica.stop()
        path.write_text(saved := json.dumps(fields | {"sequence": 2}))
        await replica.start()
        await wait_until_async(lambda: path.read_text() != saved)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert expected_s - 60 < status.fleet.remaining_s <= expected_s
