"""Calls to replicas with DNS names, while lookups hang or fail."""

import asyncio
import socket
import threading
import uuid
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.coordinator.config import ReplicaAddress
from mirabel.coordinator.consensus.messages import PeerError
from mirabel.coordinator.transport.gateway_pool import ProcessSettings, SharedSettings
from mirabel.gateway.__main__ import _serve_until_parent_exits
from mirabel.wire.client import create_session
from mirabel.wire.resolver import LastAddressResolver
from tests.coordinator.consensus.test_peers import serve_peers
from tests.support.waiting import wait_until_async


class Nameserver:
    """Replaces `socket.getaddrinfo`. A name's record is an address or an error number."""

    def __init__(self):
        self.records, self.blocked_names, self.lookup_counts = {}, set(), Counter()
        self.unblocked = threading.Event()

    def add_name(self):
        name = f"{uuid.uuid4().hex}.test"  # the process keeps each name's addresses
        self.records[name] = "127.0.0.1"
        return name

    def get_address_info(self, host, port, *arguments, **options):
        self.lookup_counts[host] += 1
        if host in self.blocked_names:
            self.unblocked.wait(20)
        if isinstance(record := self.records.get(host, host), int):
            raise socket.gaierror(record, "lookup failed")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (record, port))]


@pytest.fixture
def nameserver(monkeypatch):
    server = Nameserver()
    monkeypatch.setattr(socket, "getaddrinfo", server.get_address_info)
    yield server
    server.unblocked.set()


@pytest.fixture
async def port():
    async def answer_request(request):
        return web.Response()

    async with RawTestServer(answer_request) as server:
        yield server.port


async def resolve_name(name):
    (result,) = await asyncio.wait_for(LastAddressResolver().resolve(name), 5)
    return result["host"]


async def test_peer_with_a_hung_lookup_delays_no_call_to_another(nameserver, port, tmp_path):
    healthy, dead = (
        ReplicaAddress(id=name, url=f"http://{name}:{port}")
        for name in (nameserver.add_name(), nameserver.add_name())
    )
    nameserver.blocked_names.add(dead.id)
    async with serve_peers(tmp_path) as (client,):
        calls = [client.send_command(dead, "probe") for _ in range(50)]
        errors = await asyncio.gather(*calls, return_exceptions=True)
        assert {type(error) for error in errors} == {PeerError}
        await client.send_command(healthy, "probe")
    assert nameserver.lookup_counts[dead.id] == 1


async def test_new_session_reaches_a_replica_while_its_lookup_hangs(nameserver, port):
    name = nameserver.add_name()
    for _ in range(3):
        async with create_session() as session, asyncio.timeout(5):
            assert (await session.get(f"http://{name}:{port}")).status == 200
        nameserver.blocked_names.add(name)


async def test_lookup_that_outlasts_its_caller_serves_the_next(nameserver):
    name = nameserver.add_name()
    nameserver.blocked_names.add(name)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(LastAddressResolver().resolve(name), 0.05)
    asyncio.get_running_loop().call_later(0.05, nameserver.unblocked.set)
    assert await resolve_name(name) == "127.0.0.1"
    assert nameserver.lookup_counts[name] == 1


async def test_only_a_nameservers_answer_replaces_the_last_address(nameserver, monkeypatch):
    monkeypatch.setattr("mirabel.wire.resolver._REFRESH_TIMEOUT_S", 5)
    name, addresses = nameserver.add_name(), []
    for nameserver.records[name] in ("127.0.0.1", "127.0.0.2", socket.EAI_AGAIN):
        addresses.append(await resolve_name(name))
    assert addresses == ["127.0.0.1", "127.0.0.2", "127.0.0.2"]
    nameserver.records[name] = socket.EAI_NONAME
    async with create_session() as session:
        with pytest.raises(aiohttp.ClientConnectorDNSError):
            await session.get(f"http://{name}")
    with pytest.raises(socket.gaierror):
        await resolve_name(name)


async def test_gateway_knows_its_peers_addresses_before_its_first_copy(nameserver, port, tmp_path):
    name = nameserver.add_name()
    url = f"http://{name}:{port}"
    replica_end, gateway_end = socket.socketpair()
    shared = SharedSettings(
        node_id="replica-0",
        log_level="INFO",
        credential="",
        replica_urls=(url,),
        replica_address=str(tmp_path / "socket"),
    )
    settings = ProcessSettings(
        shared=shared,
        index=0,
        process_count=1,
        channel_descriptor=gateway_end.detach(),
        listening_descriptors=[],
        tls_descriptors=[],
    )
    with replica_end:
        serving = asyncio.create_task(_serve_until_parent_exits(settings))
        await wait_until_async(lambda: nameserver.lookup_counts[name])
    await serving
    nameserver.blocked_names.add(name)
    async with create_session() as session, asyncio.timeout(5):
        assert (await session.get(url)).status == 200


async def test_call_is_cancelled_as_its_lookup_ends(nameserver, monkeypatch):
    name = nameserver.add_name()
    await resolve_name(name)
    lookup = asyncio.Future()
    monkeypatch.setattr(asyncio, "wrap_future", lambda _: lookup)
    monkeypatch.setattr("mirabel.wire.resolver.time", SimpleNamespace(monotonic=lambda: 0.0))
    call = asyncio.create_task(LastAddressResolver().resolve(name))
    await asyncio.sleep(0)
    lookup.set_result(None)
    call.cancel()
    with pytest.raises(asyncio.CancelledError):
        await call
