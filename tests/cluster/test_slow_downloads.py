"""The operator's client, when a reply pauses for longer than its first timeout."""

import asyncio
from socket import create_connection

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.cluster import operator_client
from mirabel.cluster.operator_client import OperatorClient, OperatorConfig
from mirabel.common.toml_files import encode_toml


@pytest.mark.parametrize(
    ("prefix", "connect_duration_s"),
    [(b"", 0), (b"bl", 0), (b"", 0.3)],
    ids=["slow_disk", "stalled_link", "stalled_connect"],
)
async def test_download_succeeds_although_every_attempt_pauses(
    tmp_path, monkeypatch, prefix, connect_duration_s
):
    def connect_slowly(address, timeout_s, *arguments):
        if timeout_s < connect_duration_s:
            raise TimeoutError("timed out")
        return create_connection(address, timeout_s, *arguments)

    async def send_slowly(request):
        response = web.StreamResponse(headers={"Content-Length": "4"})
        if prefix:
            await response.prepare(request)
            await response.write(prefix)
        await asyncio.sleep(0.3)
        await response.prepare(request)
        await response.write(b"blob".removeprefix(prefix))
        return response

    monkeypatch.setattr("socket.create_connection", connect_slowly)
    monkeypatch.setattr(operator_client, "_READ_TIMEOUT_S", 0.1)
    async with RawTestServer(send_slowly, handler_cancellation=True) as server:
        urls, credential_file = (str(server.make_url("")),), tmp_path / "credential"
        config = OperatorConfig(coordinator_urls=urls, credential_file=credential_file)
        (tmp_path / "config.toml").write_bytes(encode_toml(config))
        client = OperatorClient(tmp_path / "config.toml", 10, "credential")
        assert await asyncio.to_thread(client.send_with_failover, "GET", "/blob") == b"blob"
