import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.common.files import compute_digest
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Health, Report
from mirabel.wire.client import (
    CoordinatorClient,
    RefusedError,
    ReplicaFailedError,
    UnavailableError,
    Upload,
    create_session,
)
from mirabel.wire.upload_connection import Progress
from tests.support.fake_coordinator import BOX_ID, serve_fake_fleet
from tests.support.learning import load_small_model
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop
from tests.support.waiting import wait_until_async

# The client's timeouts are real.
pytestmark = pytest.mark.cluster

PAYLOAD = bytes(range(256)) * 4000
UPLOAD = Upload(1, BOX_ID, 1, compute_digest(PAYLOAD), PAYLOAD)
REPORT = Report(BOX_ID, DemandReport(1, 1, 1.0, *[(0, 0, 0)] * 5), 1, 0.0, 0.0)


@pytest.fixture
async def fleet():
    async with serve_fake_fleet(load_small_model()) as fleet:
        yield fleet


@pytest.fixture
async def client(fleet):
    async with create_session() as session:
        yield CoordinatorClient(session, fleet.urls, fleet.credential, timeout_s=0.4)


@pytest.mark.parametrize("mode", ["hung", "unavailable"])
async def test_client_fails_over_and_stays_with_the_healthy_replica(fleet, client, mode):
    fleet.replicas[0].mode = mode
    assert [await client.read_current_model() for _ in range(2)] == fleet.pointers * 2
    assert len(fleet.replicas[0].paths) == 1


async def test_error_in_a_background_task_of_an_upload_reaches_its_caller(client, monkeypatch):
    monkeypatch.setattr(client, "_select_attempt", mock.AsyncMock(side_effect=KeyError("injected")))
    with pytest.raises(KeyError):
        async with asyncio.timeout(5):
            await client.upload_update(UPLOAD)


async def test_reports_return_to_the_first_replica_once_it_answers(fleet, client, monkeypatch):
    monkeypatch.setattr("mirabel.wire.client.REBALANCE_INTERVAL_S", 0.0)
    current_urls = []
    for mode in ("unavailable", "unavailable", "healthy"):
        fleet.replicas[0].mode = mode
        await client.send_report(REPORT)
        current_urls.append(client.current_url)
    assert current_urls == [fleet.urls[1], fleet.urls[1], fleet.urls[0]]


async def test_request_fails_when_no_replica_is_available(fleet, client):
    fleet.set_mode("unavailable")
    with pytest.raises(UnavailableError, match="HTTP 503"):
        await client.read_current_model()
    assert not client.is_connected


@pytest.mark.parametrize("mode", ["hung", "unavailable"])
async def test_error_tells_whether_any_replica_replied(fleet, client, mode):
    fleet.set_mode("hung")
    fleet.replicas[1].mode = mode
    with pytest.raises(UnavailableError) as caught:
        await client.read_current_model()
    assert isinstance(caught.value, ReplicaFailedError) == (mode == "unavailable")


async def test_refusal_is_not_retried(fleet, client):
    with pytest.raises(RefusedError) as raised:
        await client.upload_update(UPLOAD._replace(round=9))
    assert (raised.value.status, len(fleet.list_paths("/"))) == (409, 1)


REQUESTS = {
    "report": lambda client: client.send_report(REPORT),
    "read": lambda client: client.read_current_model(),
    "upload": lambda client: client.upload_update(UPLOAD),
}


@pytest.mark.parametrize("kind", REQUESTS)
async def test_a_credential_that_a_majority_refuses_is_not_retried(fleet, client, kind):
    client.credential = "revoked"
    with pytest.raises(RefusedError, match="HTTP 401"):
        await REQUESTS[kind](client)
    assert [len(replica.paths) for replica in fleet.replicas] == [1, 1, 0]


@pytest.mark.parametrize("kind", REQUESTS)
async def test_one_replica_that_refuses_the_credential_is_left(fleet, client, monkeypatch, kind):
    monkeypatch.setattr("mirabel.wire.client.REBALANCE_INTERVAL_S", 0.0)
    fleet.replicas[0].mode = "other_secret"
    for _ in range(2):
        (result,) = await asyncio.gather(REQUESTS[kind](client), return_exceptions=True)
        assert not isinstance(result, Exception)
        assert client.current_url != fleet.urls[0]


async def test_cut_download_resumes_without_repeating_bytes(fleet, client):
    expected = fleet.get_model_bytes(1)
    fleet.replicas[0].cut_after_bytes = len(expected) // 5
    content = bytearray()
    await client.download_file(f"/v1/models/{fleet.pointers[0].digest}", content, len(expected))
    assert content == expected
    assert sum(replica.transferred_bytes for replica in fleet.replicas) == len(expected)


@contextlib.asynccontextmanager
async def serve_handler(handler):
    async with RawTestServer(handler) as server, create_session() as session:
        yield CoordinatorClient(session, [str(server.make_url(""))], "credential", timeout_s=0.2)


def test_a_finished_download_leaves_no_timer_that_fails_the_next_request():
    async def send_prefix(request):
        return web.Response(body=PAYLOAD[: int(request.path[1:])])

    async def download_twice(size):
        async with serve_handler(send_prefix) as client:
            for delay_s in (0.3, 0):
                await client.download_file(f"/{size}", content := bytearray(), size)
                assert content == PAYLOAD[:size]
                await asyncio.sleep(delay_s)

    async def download_sizes():
        await asyncio.gather(*map(download_twice, range(100_000, len(PAYLOAD), 25_000)))

    # aiohttp leaves its timer if the last bytes of a body are the ones that fill its buffer. Only
    # uvloop reads enough in one iteration for that.
    uvloop.run(download_sizes())


async def test_a_download_times_out_in_a_pause_but_not_while_it_progresses():
    offsets = []

    async def send_slowly(request):
        offsets.append(request.http_range.start)
        if len(offsets) == 1:
            response = web.StreamResponse(headers={"Content-Length": "100"})
            await response.prepare(request)
            for _ in range(8):
                await response.write(b"x")
                await asyncio.sleep(0.04)
        await asyncio.Event().wait()

    async with serve_handler(send_slowly) as client:
        with pytest.raises(UnavailableError, match="timeout"):
            await client.download_file("/file", bytearray(), 100)
    assert offsets == [None, 8]


@pytest.mark.parametrize("is_head_queued", [False, True])
async def test_a_queued_download_waits_longer_for_its_first_chunk(monkeypatch, is_head_queued):
    monkeypatch.setattr("mirabel.wire.client.QUEUED_DOWNLOAD_TIMEOUT_FACTOR", 100)

    async def send_after_delay(request):
        response = web.StreamResponse(headers={"Content-Length": "5"})
        await asyncio.sleep(0.5 * is_head_queued)
        await response.prepare(request)
        await asyncio.sleep(0.5 * (not is_head_queued))
        await response.write(b"model")
        return response

    content = bytearray()
    async with serve_handler(send_after_delay) as client:
        await client.download_file("/file", content, 100)
    assert content == b"model"


async def test_download_above_the_limit_is_abandoned(fleet, client):
    content = bytearray()
    with pytest.raises(UnavailableError, match="exceeds the limit of 100 bytes"):
        await client.download_file(f"/v1/models/{fleet.pointers[0].digest}", content, 100)
    assert not content


async def test_missing_file_is_requested_from_every_replica(fleet, client):
    with pytest.raises(RefusedError, match="HTTP 404"):
        await client.download_file("/v1/models/missing", bytearray(), 100)
    assert [len(replica.paths) for replica in fleet.replicas] == [1, 1, 1]


async def test_cut_upload_resumes_without_repeating_bytes(fleet, client):
    fleet.replicas[0].cut_after_bytes = 300_000
    receipt = await client.upload_update(UPLOAD)
    assert receipt.digest == UPLOAD.digest
    assert fleet.uploads == [(1, PAYLOAD)]
    assert [replica.transferred_bytes for replica in fleet.replicas] == [len(PAYLOAD), 0, 0]


@pytest.mark.parametrize("mode", ["hung", "unavailable", "drop_receipt"])
async def test_upload_sends_the_same_bytes_to_another_replica(fleet, client, mode):
    fleet.replicas[0].mode = mode
    await client.upload_update(UPLOAD)
    assert set(fleet.uploads) == {(1, PAYLOAD)}
    assert fleet.replicas[1].transferred_bytes == len(PAYLOAD)


async def test_upload_to_a_slow_healthy_replica_is_not_repeated(fleet, client):
    fleet.replicas[0].upload_delay_s = 0.7
    await client.upload_update(UPLOAD)
    assert fleet.list_paths("/v1/health")
    assert len(fleet.list_paths("/v1/rounds/")) == 1


async def test_receipt_from_an_overloaded_replica_is_not_lost_to_a_failover(fleet, client):
    fleet.set_mode("overloaded")
    for replica in fleet.replicas:
        replica.upload_delay_s = 0.7
    async with asyncio.timeout(10):
        await client.upload_update(UPLOAD)
    assert len(fleet.list_paths("/v1/rounds/")) <= len(fleet.replicas)


async def test_update_is_not_sent_repeatedly_into_an_outage(fleet, client):
    fleet.set_mode("unavailable")
    task = asyncio.create_task(client.upload_update(UPLOAD))
    await wait_until_async(lambda: len(fleet.list_paths("/v1/health")) >= 2)
    assert len(fleet.list_paths("/v1/rounds/")) == len(fleet.replicas)
    fleet.set_mode("healthy")
    assert (await task).digest == UPLOAD.digest


def test_probes_become_rare_in_a_long_outage(monkeypatch):
    probe_times_s = []

    def refuse_connection(method, url, **_):
        probe_times_s.append(asyncio.get_running_loop().time())
        raise ConnectionRefusedError

    async def upload_for_a_minute():
        clock = SimpleNamespace(monotonic=asyncio.get_running_loop().time)
        monkeypatch.setattr("mirabel.wire.client.time", clock)
        client = CoordinatorClient(SimpleNamespace(request=refuse_connection), "abc", "credential")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client.upload_update(UPLOAD), 60)

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        runner.run(upload_for_a_minute())
    assert sum(time_s < 2 for time_s in probe_times_s) >= 6
    assert 5 <= sum(time_s > 20 for time_s in probe_times_s) <= 21


def test_probes_become_rare_while_an_upload_is_queued(monkeypatch):
    client = CoordinatorClient(None, "abc", "credential")
    client.put_update = lambda *_: asyncio.sleep(60)
    client._check_health = mock.AsyncMock(return_value=True)
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        monkeypatch.setattr("mirabel.wire.client.time", clock)
        runner.run(client.upload_update(UPLOAD))
    assert client._check_health.call_count == 5  # after 1, 3, 7, 15 and 31 s


def test_no_attempt_starts_after_the_upload_has_ended(monkeypatch):
    async def time_out_when_cancelled(url):
        """A request that is cancelled just as it times out raises only the timeout."""
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(100)

    async def upload_and_wait():
        await client.upload_update(UPLOAD)
        client._check_health = mock.AsyncMock(return_value=None)
        await asyncio.sleep(60)

    client = CoordinatorClient(None, "abc", "credential")
    client.put_update = mock.Mock(side_effect=lambda *_: asyncio.sleep(5))
    client._check_health = time_out_when_cancelled
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        monkeypatch.setattr("mirabel.wire.client.time", clock)
        runner.run(upload_and_wait())
    assert client.put_update.call_count == 1


@pytest.mark.parametrize(
    ("stall_s", "expected_s", "expected_urls"),
    [
        pytest.param(1.5, 20, "a", id="a slow handshake"),
        pytest.param(20, 20, "ab", id="a hung replica"),
        pytest.param(1.5, 5, "ab", id="overdue"),
    ],
)
def test_a_failed_probe_repeats_only_a_stalled_or_overdue_upload(
    monkeypatch, stall_s, expected_s, expected_urls
):
    urls = []

    async def put_update(url, upload, offset, connection):
        urls.append(url)
        connection.was_opened = True
        connection.read_progress = lambda: Progress(int(1000 * max(0, clock.monotonic() - stall_s)))
        await asyncio.sleep(18)

    async def get_health(url, reply_type):
        if url.startswith("a"):
            await asyncio.sleep(2)
            raise UnavailableError("timeout")
        return Health()

    client = CoordinatorClient(None, "abc", "credential")
    client.put_update, client._get = put_update, get_health
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        clock = SimpleNamespace(monotonic=runner.get_loop().time)
        monkeypatch.setattr("mirabel.wire.client.time", clock)
        runner.run(client.upload_update(UPLOAD, expected_s))
    assert "".join(urls) == expected_urls
