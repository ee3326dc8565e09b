"""Reads through a scripted etcd gateway."""

import contextlib
import ssl

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.coordinator.consensus.etcd_client import EtcdGateway, KeyValue
from mirabel.coordinator.consensus.etcd_import import read_all_records


@contextlib.asynccontextmanager
async def serve_gateway(answer_range):
    """`answer_range(key, limit)` returns the fields of the reply."""

    async def handle_request(request):
        fields = await request.json()
        reply = answer_range(msgspec.convert(fields["key"], bytes), fields.get("limit"))
        return web.json_response(msgspec.to_builtins(reply))

    async with RawTestServer(handle_request) as server:
        gateway = EtcdGateway(str(server.make_url("")), ssl.create_default_context(), 5)
        try:
            yield gateway
        finally:
            await gateway.close()


async def test_database_above_the_gateways_limit_is_imported_in_pages():
    records = [KeyValue(b"key-%03d" % index) for index in range(100)]

    def answer_range(key, limit):
        remaining = [record for record in records if record.key >= key]
        if len(page := remaining[:limit]) > 30:
            raise web.HTTPTooManyRequests(text="grpc: received message larger than max")
        return {"header": {"revision": 7}, "kvs": page, "more": page != remaining}

    async with serve_gateway(answer_range) as gateway:
        assert await read_all_records(gateway) == records
