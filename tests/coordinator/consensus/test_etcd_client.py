"""Reads through a scripted etcd gateway."""

import contextlib
import ssl

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.coordinator.consensus.etcd_client import ALL_KEYS, EtcdGateway, KeyRange, KeyValue
from mirabel.coordinator.consensus.etcd_store import EtcdStore
from mirabel.coordinator.metadata import MetadataUnavailableError


@contextlib.asynccontextmanager
async def serve_gateway(answer_range):
    """`answer_range(key_range, limit)` returns the fields of the reply."""

    async def handle_request(request):
        fields = await request.json()
        reply = answer_range(msgspec.convert(fields, KeyRange), fields.get("limit"))
        return web.json_response(msgspec.to_builtins(reply))

    async with RawTestServer(handle_request) as server:
        gateway = EtcdGateway(str(server.make_url("")), ssl.create_default_context(), 5)
        try:
            yield gateway
        finally:
            await gateway.close()


@pytest.mark.parametrize("revision", [0, 7])
async def test_range_above_the_gateways_limit_is_read_in_pages_of_one_revision(revision):
    records = [KeyValue(b"key-%03d" % index) for index in range(100)]
    revisions = []

    def answer_range(key_range, limit):
        remaining = [record for record in records if record.key >= key_range.key]
        if len(page := remaining[: limit or None]) > 30:
            raise web.HTTPTooManyRequests(text="grpc: received message larger than max")
        latest_revision = 7 + len(revisions)
        revisions.append(key_range.revision or latest_revision)
        return {"header": {"revision": latest_revision}, "kvs": page, "more": page != remaining}

    result = None
    async with serve_gateway(answer_range) as gateway:
        with contextlib.suppress(MetadataUnavailableError):
            key_range = msgspec.structs.replace(ALL_KEYS, revision=revision)
            result = await gateway.read_range(key_range, timeout_s=5)
    assert result and result.decode_records() == records
    assert {result.key_range.revision, *revisions} == {7}


async def test_stale_read_is_repeated_at_the_newest_revision_of_the_majority():
    confirmed_values = []

    def answer_range(key_range, limit):
        revision = key_range.revision or 5
        records = [KeyValue(b"key", b"%d" % revision, revision)] if key_range.key == b"key" else []
        return {"header": {"revision": revision}, "kvs": records}

    async def confirm_result(result):
        confirmed_values.append(result.decode_records()[0].value)
        return 6

    async with serve_gateway(answer_range) as gateway:
        assert (await EtcdStore(gateway, confirm_result).read_key("key")).value == b"6"
    assert confirmed_values == [b"5", b"6"]
