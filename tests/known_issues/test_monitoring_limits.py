"""Figures and reasons that are not yet what the manual promises."""

from unittest.mock import Mock

import pytest

from mirabel.coordinator.storage.monitored_disk import MonitoredDisk


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@expect_failure("only one operation of over 3 s is a fault")
def test_disk_whose_every_write_takes_2_s_reports_a_fault(monkeypatch):
    clock, faults = Mock(**{"monotonic.return_value": 0.0}), []

    def write_slowly(*_):
        clock.monotonic.return_value += 2.0
        faults.append(disk.get_fault())

    monkeypatch.setattr("mirabel.coordinator.storage.monitored_disk.time", clock)
    disk = MonitoredDisk(Mock(write_probe=write_slowly))
    for _ in range(60):
        disk.write_probe()
    assert any(faults)
