"""A link whose round trip exceeds the client's timeout."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirabel.wire.client import CoordinatorClient, UnavailableError, create_session

TIMEOUT_S = 0.4


async def test_timeout_stays_raised_until_a_reply_is_fast():
    delay_s = 1.2 * TIMEOUT_S

    async def get_version(request):
        await asyncio.sleep(delay_s)
        return web.json_response({"version": 1, "digest": "0" * 64})

    application = web.Application()
    application.router.add_get("/v1/versions/1", get_version)
    async with TestServer(application) as server, create_session() as session:
        client = CoordinatorClient(session, [str(server.make_url(""))], "credential", TIMEOUT_S)
        with pytest.raises(UnavailableError, match="timeout"):
            await client.read_version(1)
        for _ in range(3):
            assert (await client.read_version(1)).version == 1
        delay_s = 0
        for _ in range(3):
            await client.read_version(1)
        delay_s = 1.2 * TIMEOUT_S
        with pytest.raises(UnavailableError, match="timeout"):
            await client.read_version(1)


async def test_first_read_outlasts_a_queue_at_every_replica():
    requests = []

    async def get_model(request):
        requests.append(request)
        await asyncio.sleep(2.5 * TIMEOUT_S)
        return web.json_response({"version": 1, "digest": "0" * 64})

    application = web.Application()
    application.router.add_get("/{replica}/v1/model", get_model)
    async with TestServer(application) as server, create_session() as session:
        urls = [str(server.make_url(f"/{name}")) for name in "abc"]
        client = CoordinatorClient(session, urls, "credential", TIMEOUT_S)
        assert (await client.read_current_model()).version == 1
    assert len(requests) <= len(urls)
