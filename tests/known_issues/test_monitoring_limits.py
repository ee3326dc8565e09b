"""Figures and reasons that are not yet what the manual promises."""

import time
from unittest.mock import Mock

import pytest

from mirabel.coordinator.monitoring.snapshot import build_snapshot
from mirabel.coordinator.storage.monitored_disk import MonitoredDisk
from tests.box.serving.test_late_requests import (
    DEADLINE_MS,
    INFERENCE,
    read_counters,
    read_outcomes,
    send_inference,
)
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.monitoring.test_outages import run_replica
from tests.support.serving import run_server_process


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@expect_failure("a box reports every 10 s, and its rates count until a report is 5 s overdue")
def test_rates_of_a_dead_box_end_with_its_report_interval():
    fleet = MonitoredFleet()
    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s)
    run_replica(fleet, 12)
    assert not build_snapshot(fleet.monitor)["current"]["offered_per_s"]


@pytest.mark.cluster
@pytest.mark.xfail(
    reason="requests that are read together get the earliest possible arrival",
    strict=False,  # a stall of the host makes the second request late too
    raises=AssertionError,
)
def test_timely_request_behind_a_late_one_is_not_counted_as_late(tmp_path):
    with run_server_process(tmp_path, deadline_ms=DEADLINE_MS) as server:
        client = server.connect()
        client.send_request(INFERENCE)
        with server.pause(0):
            requests = [send_inference(client)]
            time.sleep(2.1)
            requests += [send_inference(client) for _ in range(3)]
        assert read_outcomes(requests)["late"] == read_counters(server)["late"]


@expect_failure("only one operation of over 3 s is a fault")
def test_disk_whose_every_write_takes_2_s_reports_a_fault(monkeypatch):
    clock, faults = Mock(**{"monotonic.return_value": 0.0}), []

    def write_slowly(*_):
        clock.monotonic.return_value += 2.0
        faults.append(disk.get_fault())

    monkeypatch.setattr("mirabel.coordinator.storage.monitored_disk.time", clock)
    disk = MonitoredDisk(Mock(write_blocks=write_slowly))
    for _ in range(60):
        disk.write_blocks("probe", 0, [b"\0"])
    assert any(faults)
