"""Figures and warnings after a replica's restart, outage or error."""

import asyncio
import json
import random
import time
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from mirabel.coordinator.fleet.gateways import GATEWAY_REPORT_PATH
from mirabel.coordinator.monitoring.last_reports import (
    encode_figures,
    encode_last_reports,
    keep_last_reports,
    restore_figures,
)
from mirabel.coordinator.monitoring.live_errors import LiveErrors, SavedLiveErrors
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.wire.boxes import ModelPointer
from mirabel.wire.operator import GatewayReport
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.test_outdated_state import read_warnings
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.histories import create_digest
from tests.support.waiting import wait_until_async


async def test_restarted_replica_still_lists_a_gateway_that_has_died(tmp_path):
    async def list_gateway_ids():
        _, body = await replica.send_request("GET", "/dashboard/data.json")
        return [item["id"] for item in json.loads(body)["gateways"]]

    async with run_embedded_replica(tmp_path, round_period_s=1.0) as replica:
        body = msgspec.json.encode(GatewayReport("https://north", True, 1, 0, "0.5.0"))
        await replica.send_request("POST", GATEWAY_REPORT_PATH, "north", "gateway", data=body)
        await wait_until_async(list_gateway_ids)
        (path := replica.config.data_dir / "last-reports").unlink(missing_ok=True)
        await wait_until_async(path.exists)  # the replica has saved its soft state again
        await replica.stop()
        await replica.start()
        assert await list_gateway_ids() == ["north"]


async def test_returning_replica_does_not_take_an_old_late_request_for_a_new_one(
    tmp_path, monkeypatch
):
    stopped, returned = MonitoredFleet(), MonitoredFleet()
    stopped.send_report("box-0", 10, refused=(0, 0))
    (tmp_path / "last-reports").write_bytes(encode_last_reports(stopped.monitor))
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 3600)
    config = SimpleNamespace(data_dir=tmp_path, restore=None)
    task = asyncio.create_task(keep_last_reports(returned.monitor, config))
    await wait_until_async(lambda: bool(returned.monitor.telemetry.indices))
    task.cancel()
    returned.send_status()
    returned.send_report("box-0", 3610, refused=(0, 0), fields={"late_count": 1})
    assert returned.read_states() == {"box-0": "serving"}


async def test_lasting_error_in_the_monitor_does_not_leave_old_warnings_as_current(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(FleetMonitor, "list_warnings", method := Mock(return_value=("old",)))
    async with run_embedded_replica(tmp_path) as replica:
        await wait_until_async(lambda: read_warnings(replica))
        method.reset_mock()
        method.side_effect = ValueError("injected")
        await wait_until_async(lambda: method.call_count > 1)
        assert await read_warnings(replica) != ("old",)


@pytest.mark.parametrize(("outage_s", "expected"), [(100, "late"), (3600, "serving")])
def test_late_request_is_new_only_after_a_short_outage(fleet, outage_s, expected):
    fleet.send_status()
    fleet.send_report("box-0", 10, refused=(0, 0))
    fleet.now_s += outage_s
    fleet.send_status()
    fleet.send_report("box-0", 10 + outage_s, refused=(0, 0), fields={"late_count": 1})
    assert fleet.read_states() == {"box-0": expected}
    fleet.send_report("box-0", 20 + outage_s, refused=(0, 0), fields={"late_count": 2})
    assert fleet.read_states() == {"box-0": "late"}


def test_late_request_of_a_box_that_was_out_of_coverage_is_new(fleet):
    fleet.send_report("box-0", 10)
    for fleet.now_s in range(0, 600, 2):
        fleet.send_status()
    fleet.send_report("box-0", 610, fields={"late_count": 1})
    assert fleet.read_states() == {"box-0": "late"}


def test_restart_keeps_a_dead_gateway_silent_and_gives_a_live_one_time(fleet):
    def read_states():
        return [item.state for item in restarted.monitor.list_gateways()]

    report, restarted = GatewayReport("https://north", True, 1, 0, "0.5.0"), MonitoredFleet()
    fleet.monitor.gateways.observe_report("dead", report)
    fleet.now_s += 10
    fleet.monitor.gateways.observe_report("live", report)
    restore_figures(restarted.monitor, encode_figures(fleet.monitor), elapsed_s=20)
    restarted.now_s += 60
    restarted.send_status()
    assert read_states() == ["silent", "waiting"]
    restarted.now_s += 6
    assert read_states() == ["silent", "silent"]


@pytest.mark.parametrize("seed", range(3))
def test_restarts_do_not_change_the_live_error(seed):
    generator, names = random.Random(seed), ("a", "b")
    running, restarted, version, command_version = LiveErrors(0), LiveErrors(0), 1, 0
    for step in range(400):
        if generator.random() < (0.6, 0.2, 0.02)[seed]:
            version += 1
            command_version = version if generator.random() < 0.1 else command_version
        model = ModelPointer(version, create_digest(version), command_version=command_version)
        row = (max(version - generator.randrange(2), 1), 0, step % 2, 400, generator.randrange(200))
        for errors in (running, restarted):
            errors.observe_model(model, step)
            errors.add_labels(np.array([row]), version)
        if generator.random() < 0.1:
            content, restarted = msgspec.msgpack.encode(restarted.export_state()), LiveErrors(0)
            restarted.observe_model(model, step)
            for _ in range(2):  # from its file, and from a peer
                restarted.adopt_state(msgspec.msgpack.decode(content, type=SavedLiveErrors))
            restarted.adopt_state(SavedLiveErrors())  # from a peer with an empty disk
        assert restarted.compare_with_baseline(0, names) == running.compare_with_baseline(0, names)
    assert restarted.list_errors(names) == running.list_errors(names)
    assert len(running.export_state().interval_keys) <= 130


@pytest.mark.cluster
async def test_replica_that_was_down_learns_of_a_dead_gateway_from_a_peer(tmp_path):
    async def list_gateway_ids():
        _, body = await last.send_request("GET", "/dashboard/data.json")
        return [item["id"] for item in json.loads(body)["gateways"]]

    async with run_embedded_replicas(tmp_path, 3) as (first, _, last):
        body = msgspec.json.encode(GatewayReport("https://north", True, 1, 0, "0.5.0"))
        await first.send_request("POST", GATEWAY_REPORT_PATH, "north", "gateway", data=body)
        await last.stop()
        await last.start()
        assert await wait_until_async(list_gateway_ids) == ["north"]
