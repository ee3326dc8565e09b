"""A box on a slow link recovers late from an outage. All times are virtual."""

import asyncio
import contextlib
from unittest.mock import MagicMock, Mock

import msgspec
import pytest

from mirabel.coordinator.rounds.closing_rule import FAILOVER_DURATION_S
from mirabel.wire.boxes import Health
from mirabel.wire.client import CoordinatorClient, UnavailableError, _Attempt
from mirabel.wire.upload_connection import Progress
from tests.wire.test_quorum_return import (
    REPLIES,
    UPLOAD,
    OutageSession,
    measure_success_time_s,
    send_reports,
)

ROUND_TRIP_S = 1.0


class DistantSession(OutageSession):
    """A refused connection takes one round trip, and a request on a new one takes three."""

    def __init__(self, silent_urls, return_time_s):
        super().__init__(silent_urls, return_time_s, delay_s=3 * ROUND_TRIP_S)

    @contextlib.asynccontextmanager
    async def request(self, *arguments, **options):
        try:
            async with super().request(*arguments, **options) as response:
                yield response
        except ConnectionRefusedError:
            await asyncio.sleep(ROUND_TRIP_S)
            raise


def measure_directive_delay_max_s(monkeypatch, silent_urls):
    return max(
        measure_success_time_s(monkeypatch, DistantSession(silent_urls, time_s), send_reports)
        - time_s
        for time_s in range(20, 90)
    )


def test_upload_with_a_round_trip_of_1_s_reaches_a_returned_quorum(monkeypatch):
    limit_s = FAILOVER_DURATION_S - ROUND_TRIP_S / 2  # the PUT's headers must still arrive
    assert measure_directive_delay_max_s(monkeypatch, "") <= limit_s
    assert measure_directive_delay_max_s(monkeypatch, "c") <= limit_s


@pytest.mark.parametrize(
    ("round_trip_s", "probe_s", "expected_url"),
    [
        pytest.param(None, 0.2, "b", id="the replica's link has just filled"),
        pytest.param(None, 0.9, "a", id="the box's link has just filled"),
        pytest.param(0.8, 0.2, "b", id="the replica's link is congested"),
        pytest.param(0.8, 0.9, "a", id="the box's link is congested"),
        pytest.param(0.05, 0.01, "a", id="the replica is only busy"),
    ],
)
def test_overdue_upload_leaves_a_congested_replica(
    monkeypatch, round_trip_s, probe_s, expected_url
):
    async def watch_upload(client):
        attempt = _Attempt("a", asyncio.get_running_loop().create_future())
        progress = Progress(1, 0.0, round_trip_s) if round_trip_s else Progress(1, 1.0, 0.001)
        attempt.connection = Mock(read_progress=lambda: progress)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client._wait_while_healthy(attempt, UPLOAD, 0.0), 2.5)
        urls.append(client.current_url)

    urls = []
    measure_success_time_s(monkeypatch, OutageSession("", 0, probe_s), watch_upload)
    assert urls == [expected_url]


def measure_abort_time_s(monkeypatch, slow_reply_s):
    """Return when a client aborts a stalled upload whose replica answers each probe in 0.6 s."""

    async def watch_stalled_upload(client):
        async def read_received_bytes(*_):
            return 1

        task = asyncio.get_running_loop().create_future()
        attempt = _Attempt("a")
        attempt.task = task
        attempt.connection = Mock(read_progress=lambda: Progress(1), abort=task.cancel)
        client._slow_reply_s, client._read_received_bytes = slow_reply_s, read_received_bytes
        await client._wait_while_healthy(attempt, UPLOAD, expected_s=50.0)

    monkeypatch.setitem(REPLIES, "GET", msgspec.json.encode(Health(has_upload_backlog=False)))
    return measure_success_time_s(monkeypatch, OutageSession("", 0, 0.6), watch_stalled_upload)


def test_stalled_upload_reconnects_within_10_s_after_one_slow_reply(monkeypatch):
    assert measure_abort_time_s(monkeypatch, slow_reply_s=0.0) < 10
    assert measure_abort_time_s(monkeypatch, slow_reply_s=4.0) < 10


async def test_upload_that_gets_408_discards_its_unsent_bytes():
    session, connection = MagicMock(), Mock(retry_delay_s=0.0)
    session.request().__aenter__.return_value = MagicMock(status=408)
    with pytest.raises(UnavailableError, match="HTTP 408"):
        await CoordinatorClient(session, "a", "credential").put_update("a", UPLOAD, 0, connection)
    assert connection.abort.called
