import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirabel.common.connection_pool import LifoConnector

BURST_SIZE = 4


async def test_sequential_requests_after_a_burst_use_one_connection():
    barrier = asyncio.Barrier(BURST_SIZE)

    async def get_client_port(request):
        if request.path == "/burst":
            await barrier.wait()
        return web.json_response(request.transport.get_extra_info("peername")[1])

    application = web.Application()
    application.router.add_get("/{name}", get_client_port)
    async with (
        TestServer(application) as server,
        aiohttp.ClientSession(connector=LifoConnector()) as session,
    ):

        async def read_port(path):
            async with session.get(server.make_url(path)) as response:
                return await response.json()

        burst_ports = set(await asyncio.gather(*(read_port("/burst") for _ in range(BURST_SIZE))))
        later_ports = {await read_port("/single") for _ in range(2 * BURST_SIZE)}
    assert len(burst_ports) == BURST_SIZE
    assert len(later_ports) == 1
    assert later_ports < burst_ports
