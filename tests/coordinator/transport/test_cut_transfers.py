"""A blob crosses a link between replicas although no connection lasts for all of it."""

import asyncio
import contextlib
from random import Random
from types import SimpleNamespace

import pytest

from mirabel.coordinator.api.peer_client import PeerClient, PeerState
from mirabel.coordinator.protocol.messages import ReadBlob, StoreBlob, UnavailableError
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.security.credentials import read_secret
from mirabel.security.tls import create_replica_context
from tests.support.coordinators import run_embedded_replica

CONNECTION_BYTES_MAX = 2 << 20


async def relay_bytes(reader, writer):
    byte_count = 0
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while byte_count < CONNECTION_BYTES_MAX and (chunk := await reader.read(1 << 16)):
            writer.write(chunk)
            await writer.drain()
            byte_count += len(chunk)


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize(("store_link", "read_link"), [("cut", "direct"), ("direct", "cut")])
async def test_cut_transfer_continues(tmp_path, worker_count, store_link, read_link):
    async def relay_connection(reader, writer):
        peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", config.port)
        await asyncio.gather(relay_bytes(reader, peer_writer), relay_bytes(peer_reader, writer))

    async def retry_call(*arguments):
        for _ in range(50):
            with contextlib.suppress(UnavailableError):
                return (await client.call(*arguments))[1]
        return None

    content = Random(0).randbytes(5 << 20)
    key = BlobKey.from_content(1000, "dataset", content)
    async with (
        run_embedded_replica(tmp_path, worker_count=worker_count) as replica,
        await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy,
        contextlib.AsyncExitStack() as stack,
    ):
        config, url = replica.config, replica.urls[0]
        transfers = Transfers(config.tls and create_replica_context(config.tls.ca_file))
        stack.push_async_callback(transfers.close)
        frontend = SimpleNamespace(transfers=transfers)
        client = PeerClient(config, read_secret(config.secret_file), frontend, None, None)
        proxy_url = f"{url.rpartition(':')[0]}:{proxy.sockets[0].getsockname()[1]}"
        for link, link_url in (("direct", url), ("cut", proxy_url)):
            client.states[link] = PeerState(link_url, is_same_cluster=True)
        assert await retry_call(store_link, StoreBlob(key), content) == b""
        assert await retry_call(read_link, ReadBlob(key)) == content
