"""Requests for votes, to peers that are slow or silent."""

import asyncio
import contextlib
import math
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.confirmed_store import ConfirmedStore
from mirabel.coordinator.consensus.interfaces import Environment
from mirabel.coordinator.consensus.messages import Confirm, Cursor, Join, PeerError, Vote
from mirabel.coordinator.consensus.peers import PeerClient
from mirabel.coordinator.consensus.state import Generation, create_seed
from mirabel.security.credentials import generate_secret
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop
from tests.support.replicas import create_configs

STATE = create_seed(Generation(1, "a"), None)


def run_confirmations(peer_count, get_reply_time_s):
    """Read four times a second for 20 s of virtual time.

    `get_reply_time_s(peer_index, request_time_s)` returns when that peer answers. Return the times
    of each peer's requests, and the duration of each read.
    """
    request_times_s = [[] for _ in range(peer_count)]

    async def send_request(peer_id, request, *_):
        index, now_s = int(peer_id), asyncio.get_running_loop().time()
        request_times_s[index].append(now_s)
        await asyncio.sleep(min(get_reply_time_s(index, now_s) - now_s, 100))
        return Vote(request.position)

    async def measure_read_s(store, start_s):
        await asyncio.sleep(start_s)
        await store.read_key("absent")
        return asyncio.get_running_loop().time() - start_s

    async def read_repeatedly():
        peer_ids, peers = tuple(map(str, range(peer_count))), AsyncMock(send_request=send_request)
        environment = Environment("own", peer_ids, "", 1.0, AsyncMock(), None, peers, str)
        await (acceptor := Acceptor(environment)).install_state(STATE, Cursor())
        store = ConfirmedStore(environment, acceptor)
        durations_s = await asyncio.gather(*(measure_read_s(store, i / 4) for i in range(80)))
        await store.close()
        return durations_s

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return request_times_s, runner.run(read_repeatedly())


@pytest.mark.parametrize(("peer_count", "silent_count"), [(2, 1), (4, 1), (4, 2)])
def test_silent_peer_gets_one_request_at_a_time_until_it_votes(peer_count, silent_count):
    def get_reply_time_s(index, time_s):
        return (max(time_s, 15) if index < silent_count else time_s) + 0.01

    request_times_s, durations_s = run_confirmations(peer_count, get_reply_time_s)
    assert max(durations_s) < 0.1
    for times_s in request_times_s[:silent_count]:
        assert 3 <= sum(1.1 < time_s < 15 for time_s in times_s) <= 4  # each lasts for 3 s
        assert sum(time_s > 15.9 for time_s in times_s) == 16


def test_silent_peer_is_asked_once_its_vote_is_needed():
    """Peer 0 loses the requests that are sent before 5 s, and peer 1 all later ones."""

    def get_reply_time_s(index, time_s):
        return math.inf if (time_s < 5) == (index == 0) else time_s + 0.01

    assert max(run_confirmations(2, get_reply_time_s)[1]) < 0.6


@contextlib.asynccontextmanager
async def serve_peers(directory, *handlers):
    """Yield a client, and the address of the peer that each of `handlers` answers for."""
    with PortReservation() as ports:
        config = create_configs(directory, ports, 3)[0]
    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(item)) for item in handlers]
        peers = [
            msgspec.structs.replace(peer, url=str(server.make_url("")))
            for peer, server in zip(config.peers, servers, strict=False)
        ]
        config = msgspec.structs.replace(config, replicas=(config.address, *peers))
        stack.push_async_callback((client := PeerClient(config, generate_secret())).close)
        yield client, *peers


async def test_requests_to_a_paused_peer_do_not_delay_another_peers_confirmation(tmp_path):
    request, is_resumed = Confirm(STATE.position), asyncio.Event()

    async def answer_when_resumed(_):
        await is_resumed.wait()
        return web.Response(status=503)

    async def confirm(_):
        return web.Response(body=msgspec.msgpack.encode(Vote(STATE.position)))

    async with serve_peers(tmp_path, answer_when_resumed, confirm) as (client, paused_peer, peer):
        pending = (client.send_request(paused_peer.id, request, Vote, 30) for _ in range(120))
        votes = asyncio.gather(*pending, return_exceptions=True)
        await asyncio.sleep(0)
        try:
            assert await client.send_request(peer.id, request, Vote, 3) == Vote(STATE.position)
        finally:
            is_resumed.set()
            await votes


async def test_join_outlasts_its_timeout_while_the_copy_arrives(tmp_path):
    async def send_slowly(request):
        await (response := web.StreamResponse()).prepare(request)
        content = msgspec.msgpack.encode(Vote(STATE.position))
        for part in np.array_split(np.frombuffer(content, np.uint8), 8):
            await asyncio.sleep(0.2)
            await response.write(part.tobytes())
        return response

    async with serve_peers(tmp_path, send_slowly) as (client, peer):
        assert await client.send_request(peer.id, Join("", ""), Vote, 1) == Vote(STATE.position)
        with pytest.raises(PeerError, match="no reply within"):
            await client.send_request(peer.id, Confirm(STATE.position), Vote, 0.3)


async def test_request_after_the_close_is_a_peer_error(tmp_path):
    async with serve_peers(tmp_path, AsyncMock()) as (client, peer):
        await client.close()
        with pytest.raises(PeerError, match="stopping"):
            await client.send_request(peer.id, Confirm(STATE.position), Vote, 3)
