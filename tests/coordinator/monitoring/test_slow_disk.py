"""A slow disk shows everywhere, and still takes part in rounds."""

import asyncio
import json
from unittest.mock import Mock

import pytest

from mirabel.coordinator.storage import monitored_disk
from tests.coordinator.test_outdated_state import read_warnings
from tests.support.coordinators import run_embedded_replica
from tests.support.metrics import parse_metrics
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(
    ("durations_s", "expected"),
    [
        ([2.0] * 60, True),
        ([0.7, 0.7, 0.01] * 5, True),
        ([0.3] * 60, False),
        ([2.9] * 7, False),
        ([2.0] * 60 + [0.01] * 8, False),
    ],
)
def test_disk_is_slow_while_most_of_its_probes_are(monkeypatch, durations_s, expected):
    clock = Mock(**{"monotonic.return_value": 0.0})

    def write_slowly():
        clock.monotonic.return_value += durations_s[index]

    monkeypatch.setattr(monitored_disk, "time", clock)
    disk = monitored_disk.MonitoredDisk(Mock(write_probe=write_slowly))
    for index in range(len(durations_s)):  # noqa: B007
        disk.write_probe()
    assert (disk.is_slow, disk.get_fault()) == (expected, None)


async def test_slow_disk_is_reported_and_its_replica_commits(tmp_path, monkeypatch):
    monkeypatch.setattr(monitored_disk, "PROBE_COUNT", 1)
    monkeypatch.setattr(monitored_disk, "PROBE_DURATION_MAX_S", 0.0)
    async with run_embedded_replica(tmp_path) as replica:
        (warning,) = await wait_until_async(lambda: read_warnings(replica))
        assert warning.startswith("a replica's disk is slow")
        _, body = await replica.send_request("GET", "/metrics")
        assert parse_metrics(body.decode())[("mirabel_coordinator_fault",)] == 1
        _, body = await replica.send_request("GET", "/dashboard/data.json")
        assert json.loads(body)["warnings"] == ["a replica's disk is slow"]
        await replica.send_upload(replica.create_upload("box-0"))
        await asyncio.to_thread(replica.operator.resume_fleet)
        assert len((await replica.end_round(1)).updates) == 1
