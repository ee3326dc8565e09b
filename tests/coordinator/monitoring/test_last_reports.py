"""The reports that a restored replica reads from its backup."""

import asyncio
import time
from unittest.mock import MagicMock

import pytest

from mirabel.coordinator.monitoring import last_reports


async def restore_saved_reports(monitor, config):
    task = asyncio.create_task(last_reports.keep_last_reports(monitor, config))
    while not (last_reports.list_reports(monitor) or task.done()):
        await asyncio.wait([task], timeout=0.001)
    task.cancel()


@pytest.mark.parametrize("boot_id", [1, 2])
@pytest.mark.parametrize(("backup_age_s", "expected_count"), [(60, 1), (600, 0)])
async def test_late_requests_since_an_old_backup_are_not_new(
    fleet, tmp_path, monkeypatch, boot_id, backup_age_s, expected_count
):
    fleet.send_report("box-0", 10)
    reader, config, path = MagicMock(), MagicMock(data_dir=tmp_path), tmp_path / "last-reports"
    reader().__enter__().index.last_reports = last_reports.encode_last_reports(fleet.monitor)
    monkeypatch.setattr(last_reports, "BackupReader", reader)
    monkeypatch.setattr(last_reports, "time", MagicMock(time=lambda: time.time() + backup_age_s))
    for _ in range(2):  # the restore, and a restart before the box reports
        fleet = type(fleet)()
        await restore_saved_reports(fleet.monitor, config)
        path.write_bytes(last_reports.encode_last_reports(fleet.monitor))
    fleet.send_report("box-0", 700, boot_id=boot_id, fields={"late_count": 1})
    assert fleet.monitor.telemetry.get_totals().late == expected_count
    assert (fleet.read_states()["box-0"] == "late") == bool(expected_count)
    fleet.send_report("box-0", 710, boot_id=boot_id, fields={"late_count": 2})
    assert fleet.monitor.telemetry.get_totals().late == expected_count + 1
