"""A gateway whose link to its replica is slow or cut."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from aiohttp import TCPConnector, web
from aiohttp.test_utils import RawTestServer

from mirabel.coordinator.transport.transfers import Transfers
from mirabel.gateway import files, upstream
from mirabel.gateway.relay import Relay
from tests.support.waiting import wait_until_async

CONTENT = bytes(range(100))


@contextlib.asynccontextmanager
async def connect_replicas(*handlers):
    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(handler)) for handler in handlers]
        link = upstream.ReplicaLink([str(item.make_url("")) for item in servers], "", TCPConnector)
        stack.push_async_callback(link.close)
        yield link


async def start_file(request, byte_count):
    response = web.StreamResponse(headers={"Content-Length": str(len(CONTENT)), "ETag": '"a"'})
    await response.prepare(request)
    await response.write(CONTENT[:byte_count])
    return response


def create_named_handler(name):
    async def handle_request(_):
        return web.Response(text=name)

    return handle_request


async def read_replica_name(link):
    async with link.send_request("GET", "/name", {}) as reply:
        return await reply.text()


async def test_download_that_moves_bytes_survives_a_failover():
    async def send_slowly(request):
        response = await start_file(request, 10)
        await asyncio.sleep(0.01)
        link.fail_over()
        for start in range(10, len(CONTENT), 10):
            await asyncio.sleep(0.03)
            await response.write(CONTENT[start : start + 10])
        return response

    async with connect_replicas(send_slowly, create_named_handler("next")) as link:
        assert await link.fetch_file("/v1/models/a", "") == ("a", CONTENT)
        assert await read_replica_name(link) == "next"


async def test_transfer_ends_once_the_former_replica_is_silent(monkeypatch):
    async def stop_sending(request):
        await start_file(request, 10)
        await asyncio.sleep(0.01)
        link.fail_over()
        await asyncio.Event().wait()

    monkeypatch.setattr(upstream, "PAUSE_DURATION_MAX_S", 0.2)
    async with connect_replicas(stop_sending, stop_sending) as link:
        with pytest.raises(ConnectionError):
            await link.fetch_file("/v1/models/a", "")


@pytest.mark.parametrize(
    ("digest", "expected_ranges"), [("a", ["bytes=40-"]), ("b", ["bytes=40-", None])]
)
async def test_cut_fetch_resumes_on_another_replica_if_the_content_is_the_same(
    digest, expected_ranges
):
    ranges, transfers = [], Transfers(None)

    async def send_prefix(request):
        response = await start_file(request, 40)
        await asyncio.sleep(0.05)
        request.transport.close()
        return response

    async def send_rest(request):
        ranges.append(request.headers.get("Range"))
        return await transfers.send_content(request, digest, CONTENT)

    async with connect_replicas(send_prefix, send_rest) as link:
        with pytest.raises(ConnectionError):
            await link.fetch_file("/v1/deltas/a", "")
        link.fail_over()
        for _ in expected_ranges:
            (result,) = await asyncio.gather(
                link.fetch_file("/v1/deltas/a", ""), return_exceptions=True
            )
    await transfers.close()
    assert (result, ranges) == ((digest, CONTENT), expected_ranges)


async def test_slow_fetch_is_cached_from_its_end_although_its_box_has_left(monkeypatch):
    paths, is_finished = [], asyncio.Event()

    async def fetch_file(path, authorization):
        paths.append(path)
        await asyncio.sleep(0.3)
        is_finished.set()
        return "a", CONTENT

    monkeypatch.setattr(files, "CACHE_DURATION_S", 0.25)
    cache = files.FileCache(Mock(), Mock(fetch_file=fetch_file))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.01):
            await cache.fetch_file("/v1/models/a", "a", "")
    await is_finished.wait()
    await asyncio.sleep(0)
    await cache.fetch_file("/v1/models/a", "a", "")
    assert len(paths) == 1


async def test_gateway_returns_to_its_preferred_replica_once_that_is_ready(monkeypatch):
    statuses = [503, 503, 200]

    async def handle_request(request):
        status = statuses.pop(0) if request.path == "/readyz" else 200
        return web.Response(status=status, text="preferred")

    async def has_returned():
        return await read_replica_name(link) == "preferred"

    monkeypatch.setattr(upstream, "RETURN_INTERVAL_S", 0.01)
    async with connect_replicas(handle_request, create_named_handler("next")) as link:
        link.fail_over()
        returning = asyncio.create_task(link.return_to_preferred_replica())
        await wait_until_async(has_returned)
        returning.cancel()
    assert not statuses


async def test_relay_stops_reading_a_body_before_its_handler_returns():
    """aiohttp then reads the rest itself, and a second reader is an error."""
    outcome = asyncio.get_running_loop().create_future()

    async def drop_connection(request):
        await request.content.readany()
        request.transport.abort()
        return web.Response()

    async def relay_request(request):
        with contextlib.suppress(ConnectionError):
            await Relay(link, Mock(), None).relay_request(request)
        with contextlib.ExitStack() as stack:
            stack.push(lambda _, error, __: outcome.set_result(error) or True)
            async with asyncio.timeout(0.01):
                await request.content.readany()
        return web.Response()

    async with connect_replicas(drop_connection) as link, RawTestServer(relay_request) as server:
        _, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
        error = await outcome
        writer.close()
    assert isinstance(error, TimeoutError)


@pytest.mark.parametrize("has_successor", [False, True])
async def test_upload_at_a_paused_replica_ends_only_if_another_answers(monkeypatch, has_successor):
    async def answer_late(request):
        await request.read()
        link.fail_over()
        if has_successor:
            await link.fetch_view(None)
        await asyncio.sleep(30 if has_successor else 0.6)
        return web.Response(status=202)

    async def send_view(_):
        return web.Response(body=b"")

    monkeypatch.setattr(upstream, "PAUSE_DURATION_MAX_S", 0.1)
    monkeypatch.setattr(
        upstream.msgspec.msgpack, "decode", lambda *_, **__: Mock(waiting_reason="")
    )
    async with connect_replicas(answer_late, send_view) as link:
        with pytest.raises(ConnectionError) if has_successor else contextlib.nullcontext():
            async with asyncio.timeout(10), link.send_request("PUT", "/", {}, CONTENT) as reply:
                assert reply.status == 202
