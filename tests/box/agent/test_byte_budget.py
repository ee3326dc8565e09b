import asyncio
import calendar
import socket
from datetime import UTC, datetime

import pytest

from mirabel.box.agent.byte_budget import DAY_S, WRITE_AHEAD_BYTES, ByteBudget, Priority
from mirabel.box.agent.traffic import TrafficMeter

MEGABYTE = 1_000_000


def open_budget(directory, *date):
    """Open a budget of 1 MB a day in April, for a model of 0.1 MB."""
    wall_time_s = datetime(*date, tzinfo=UTC).timestamp()
    budget = ByteBudget(directory, 30 * MEGABYTE, lambda: wall_time_s, lambda: 0.0)
    budget.model_bytes = 100_000
    return budget


def spend_bytes(budget, byte_count):
    budget.add_bytes(byte_count)
    budget.write_usage(budget.get_unsaved_usage())


def test_budget_accrues_through_the_month(tmp_path):
    budget = open_budget(tmp_path, 2030, 4, 10)
    assert budget.allows_transfer(Priority.DOWNLOAD, 10 * MEGABYTE - 1)
    assert not budget.allows_transfer(Priority.DOWNLOAD, 10 * MEGABYTE + 1)


def test_uploads_stop_first_and_downloads_last(tmp_path):
    budget = open_budget(tmp_path, 2030, 4, 1)
    allowed = []
    for byte_count in (850_000, 100_000, 100_000):
        budget.add_bytes(byte_count)
        allowed.append({priority for priority in Priority if budget.allows_transfer(priority, 1)})
    assert allowed == [{Priority.DOWNLOAD, Priority.REPORT}, {Priority.DOWNLOAD}, set()]


def test_restart_keeps_the_counted_bytes(tmp_path):
    budget = open_budget(tmp_path, 2030, 4, 1)
    spend_bytes(budget, MEGABYTE - WRITE_AHEAD_BYTES)
    budget.add_bytes(WRITE_AHEAD_BYTES)
    assert budget.get_unsaved_usage() is None
    assert not open_budget(tmp_path, 2030, 4, 1).allows_transfer(Priority.DOWNLOAD, 1)


def test_only_a_later_month_resets_the_count(tmp_path):
    spend_bytes(open_budget(tmp_path, 2030, 4, 30), 30 * MEGABYTE)
    assert not open_budget(tmp_path, 1970, 1, 1).allows_transfer(Priority.DOWNLOAD, 1)
    assert open_budget(tmp_path, 2030, 5, 1).allows_transfer(Priority.UPLOAD, 1)


@pytest.mark.parametrize("first_date", [(1970, 1, 1), (2030, 4, 30)])
def test_clock_that_restarts_in_1970_still_accrues_the_budget(tmp_path, first_date):
    spend_bytes(open_budget(tmp_path, *first_date), 30 * MEGABYTE)
    uptime_s, spent_bytes = 0, []

    def get_uptime_s():
        return uptime_s

    for _ in range(45):  # one boot a day
        uptime_s = 0
        budget = ByteBudget(tmp_path, 30 * MEGABYTE, get_uptime_s, get_uptime_s)
        budget.model_bytes = 100_000
        uptime_s, byte_count = DAY_S, 0
        while budget.allows_transfer(Priority.DOWNLOAD, 10_000):
            budget.add_bytes(10_000)
            byte_count += 10_000
        budget.write_usage(budget.get_unsaved_usage())
        spent_bytes.append(byte_count)
    assert 8 * MEGABYTE < sum(spent_bytes[-10:]) < 11 * MEGABYTE


def test_file_of_the_first_release_keeps_its_count(tmp_path):
    content = f'{{"format_version":1,"month":{12 * 2030 + 3},"used_bytes":{10 * MEGABYTE}}}'
    (tmp_path / "traffic.json").write_text(content)
    assert not open_budget(tmp_path, 2030, 4, 11).allows_transfer(Priority.DOWNLOAD, 2 * MEGABYTE)
    assert open_budget(tmp_path, 2030, 4, 13).allows_transfer(Priority.DOWNLOAD, 2 * MEGABYTE)


def test_changed_digit_does_not_silence_the_box(tmp_path):
    spend_bytes(open_budget(tmp_path, 2030, 4, 10), MEGABYTE)
    path = tmp_path / "traffic.json"
    path.write_text(path.read_text().replace('"month":24', '"month":25'))
    spend_bytes(open_budget(tmp_path, 2030, 4, 11), 0)
    assert open_budget(tmp_path, 2030, 4, 12).allows_transfer(Priority.UPLOAD, 1000)


def test_corrupt_file_forfeits_only_the_past_allowance(tmp_path):
    (tmp_path / "traffic.json").write_text("{")
    budget = open_budget(tmp_path, 2030, 4, 10)
    assert not budget.allows_transfer(Priority.DOWNLOAD, 1000)
    budget.write_usage(budget.get_unsaved_usage())
    assert open_budget(tmp_path, 2030, 4, 11).allows_transfer(Priority.UPLOAD, 1000)


async def test_meter_counts_payload_and_headers_of_a_closed_connection():
    async def send_reply(reader, writer):
        await reader.readexactly(5000)
        writer.write(bytes(20_000))
        writer.close()

    meter = TrafficMeter()
    async with await asyncio.start_server(send_reply, "127.0.0.1") as server:
        connection = meter.create_socket((socket.AF_INET, socket.SOCK_STREAM, 0, "", None))
        connection.connect(server.sockets[0].getsockname())
        reader, writer = await asyncio.open_connection(sock=connection)
        writer.write(bytes(5000))
        await reader.read()
        writer.close()
        await writer.wait_closed()
    sent_bytes, received_bytes = meter.collect_bytes()
    assert 5000 + 4 * 52 <= sent_bytes < 6000
    assert 20_000 + 4 * 52 <= received_bytes < 21_000
    assert meter.collect_bytes() == (0, 0)


def test_reports_leave_most_of_what_accrues_to_a_waiting_download(tmp_path):
    now_s, report_counts = calendar.timegm((2026, 1, 2, 0, 0, 0)), [0] * 4
    budget = ByteBudget(tmp_path, 31_000_000, lambda: now_s, lambda: 0.0)
    budget.add_bytes(2_000_000)
    budget.save_for_download(3_000_000)
    for hour in range(96):
        now_s += 3600
        while budget.allows_transfer(Priority.REPORT, 10_000):
            budget.add_bytes(10_000)
            report_counts[hour // 24] += 1
    assert budget.allows_transfer(Priority.DOWNLOAD, 3_000_000)
    assert min(report_counts) >= 9
    budget.save_for_download(0)
    assert budget.allows_transfer(Priority.UPLOAD, 2_000_000)


@pytest.mark.parametrize("used_bytes", [15 * MEGABYTE, 29_950_000, 31 * MEGABYTE])
def test_box_that_is_ahead_of_its_budget_reports_within_the_monthly_limit(tmp_path, used_bytes):
    start_s, uptime_s, report_count = datetime(2030, 4, 1, tzinfo=UTC).timestamp(), 0, 0
    budget = ByteBudget(tmp_path, 30 * MEGABYTE, lambda: start_s, lambda: uptime_s)
    budget.add_bytes(used_bytes)
    while uptime_s < 10 * DAY_S:
        if budget.admit_report(1000):
            assert not budget.allows_new_version()
            budget.add_bytes(20_000)
            report_count += 1
        uptime_s += 60
    # A tenth of ten days' bytes pays for 49 reports.
    assert report_count == min(49, max(0, 30 * MEGABYTE - used_bytes) // 20_000)
