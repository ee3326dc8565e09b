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


async def test_round_ends_on_time_after_a_reboot_of_every_machine(tmp_path, monkeypatch):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        path = replica.config.data_dir / "deadline"
        await asyncio.to_thread(replica.operator.resume_fleet)
        await wait_until_async(lambda: path.exists() and b'"sequence":2' in path.read_bytes())
        await replica.stop()
        saved = json.dumps(json.loads(path.read_text()) | {"boot_id": "earlier"})
        path.write_text(saved)
        monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 700)
        await replica.start()
        await wait_until_async(lambda: path.read_text() != saved)
        status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
        assert status.fleet.remaining_s <= 300


async def reboot_replicas(replicas, outages_s):
    """Return each one's remaining time. Its clock shows its element of `outages_s`."""
    paths = [replica.config.data_dir / "deadline" for replica in replicas]
    await asyncio.to_thread(replicas[0].operator.resume_fleet)
    await wait_until_async(
        lambda: all(path.exists() and b'"sequence":2' in path.read_bytes() for path in paths)
    )
    await asyncio.gather(*(replica.stop() for replica in replicas))
    for path, outage_s in zip(paths, outages_s, strict=True):
        fields = {"boot_id": "earlier", "unix_time_s": time.time() - outage_s}
        path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    await asyncio.gather(*(replica.start() for replica in replicas))
    await wait_until_async(lambda: all("earlier" not in path.read_text() for path in paths))
    operator = replicas[0].operator
    statuses = [await asyncio.to_thread(operator.get_replica_status, x) for x in replicas[0].urls]
    return [status.fleet.remaining_s for status in statuses]


async def test_single_replica_takes_a_long_outage_for_a_wrong_clock(tmp_path):
    async with run_embedded_replica(tmp_path, round_period_s=1000.0) as replica:
        assert (await reboot_replicas([replica], [3600]))[0] > 900


@pytest.mark.cluster
async def test_one_wrong_clock_does_not_move_the_end_after_a_reboot(tmp_path):
    async with run_embedded_replicas(tmp_path, 3, round_period_s=1000.0) as replicas:
        assert all(200 < x <= 300 for x in await reboot_replicas(replicas, [3600, 700, 700]))
