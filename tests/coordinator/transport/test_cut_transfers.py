"""A payload crosses a link between replicas although no connection lasts for all of it."""

import asyncio
import contextlib
from random import Random
from types import SimpleNamespace

import pytest

from mirabel.common.files import compute_digest
from mirabel.coordinator.api import partial_blobs
from mirabel.coordinator.api.peer_client import (
    PeerClient,
    PeerState,
    decode_frame,
    encode_frame_header,
    forward_from_file,
)
from mirabel.coordinator.protocol.messages import (
    ReadBlob,
    ReadUpload,
    StoreBlob,
    StoreUpload,
    UnavailableError,
    UploadEntry,
)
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


@contextlib.asynccontextmanager
async def connect_client(directory, worker_count):
    """Yield a client whose peers "direct" and "cut" are the same replica."""

    async def relay_connection(reader, writer):
        peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", config.port)
        await asyncio.gather(relay_bytes(reader, peer_writer), relay_bytes(peer_reader, writer))

    async def post_file(url, headers, prefix, path, content):
        return await transfers.post_content(url, headers, prefix, content)

    async with (
        run_embedded_replica(directory, worker_count=worker_count) as replica,
        await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy,
        contextlib.AsyncExitStack() as stack,
    ):
        config, url = replica.config, replica.urls[0]
        transfers = Transfers(config.tls and create_replica_context(config.tls.ca_file))
        stack.push_async_callback(transfers.close)
        frontend = SimpleNamespace(transfers=transfers, post_file=post_file)
        client = PeerClient(config, read_secret(config.secret_file), frontend, None, None)
        proxy_url = f"{url.rpartition(':')[0]}:{proxy.sockets[0].getsockname()[1]}"
        for link, link_url in (("direct", url), ("cut", proxy_url)):
            client.states[link] = PeerState(link_url, is_same_cluster=True)
        yield client


async def retry_call(client, *arguments):
    for _ in range(50):
        with contextlib.suppress(UnavailableError):
            return (await client.call(*arguments))[1]
    return None


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize(("store_link", "read_link"), [("cut", "direct"), ("direct", "cut")])
async def test_cut_transfer_continues(tmp_path, worker_count, store_link, read_link):
    content = Random(0).randbytes(5 << 20)
    key = BlobKey.from_content(1000, "dataset", content)
    async with connect_client(tmp_path, worker_count) as client:
        assert await retry_call(client, store_link, StoreBlob(key), content) == b""
        assert await retry_call(client, read_link, ReadBlob(key)) == content


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize(("store_link", "read_link"), [("cut", "direct"), ("direct", "cut")])
async def test_cut_transfer_of_an_update_continues(tmp_path, worker_count, store_link, read_link):
    content = Random(0).randbytes(5 << 20)
    entry = UploadEntry(1, "box-a", compute_digest(content), len(content), b"")
    async with connect_client(tmp_path, worker_count) as client:
        with forward_from_file(tmp_path / "unused"):
            assert await retry_call(client, store_link, StoreUpload(entry), content) == b""
        assert await retry_call(client, read_link, ReadUpload(entry)) == content


async def test_oldest_cut_transfers_are_dropped_beyond_the_limit(monkeypatch):
    monkeypatch.setattr(partial_blobs, "RETAINED_BYTES_MAX", 250)
    blobs = partial_blobs.PartialBlobs(decode_frame)
    for digest in "abc":
        with contextlib.suppress(ConnectionError), blobs.track_transfer(digest) as transfer:
            transfer.frame.write(encode_frame_header({}) + bytes(100))
            raise ConnectionError
    assert [len(blobs.get_prefix(digest)) for digest in "abc"] == [0, 100, 100]


async def test_blob_of_3_mb_crosses_in_one_call(tmp_path):
    content = Random(0).randbytes(3 << 20)
    key = BlobKey.from_content(1000, "model", content)
    async with connect_client(tmp_path, 0) as client:
        await client.call("cut", StoreBlob(key), content)
        assert await retry_call(client, "direct", ReadBlob(key)) == content
