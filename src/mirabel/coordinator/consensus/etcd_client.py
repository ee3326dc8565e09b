"""A client for the JSON gateway of the replica's own etcd member.

The member forwards requests to the etcd leader, so failing over means retrying until a new leader
is elected. The gateway encodes 64-bit integers as strings and omits fields with a zero value.
"""

import asyncio
import ssl
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp
import msgspec

from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataUnavailableError

RETRY_DELAY_S = 0.02

Json = dict[str, Any]


class KeyValue(Message, frozen=True):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0
    create_revision: int = 0
    version: int = 0  # the number of writes since `create_revision`


def decode_records(raw_records: list[Json]) -> list[KeyValue]:
    return msgspec.convert(raw_records, list[KeyValue], strict=False)


class EtcdGateway:
    def __init__(self, url: str, tls_context: ssl.SSLContext, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._url = url
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context), timeout=aiohttp.ClientTimeout()
        )

    async def call(self, method: str, request: Json, timeout_s: float | None = None) -> Json:
        """Send `request` once. After `MetadataUnavailableError` its outcome is unknown."""
        if self._session.closed:
            raise MetadataUnavailableError("the replica is stopping")
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        content = msgspec.json.encode(request)  # bytes become Base64, as the gateway expects
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.post(f"{self._url}/v3/{method}", data=content) as response,
            ):
                body = await response.read()
            if response.status == 200:
                return msgspec.json.decode(body, type=Json)
            reason = body[:200].decode(errors="replace")
        except TimeoutError:
            reason = f"no reply within {timeout_s} s"
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            reason = str(error)
        raise MetadataUnavailableError(f"etcd {method}: {reason}")

    async def read_range(self, request: Json, timeout_s: float | None = None) -> list[KeyValue]:
        """Read linearizably. etcd fails pending reads when the leader changes, so retry those."""
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + (timeout_s or self._timeout_s)
        while True:
            try:
                reply = await self.call("kv/range", request, round(deadline_s - loop.time(), 3))
                return decode_records(reply.get("kvs", []))
            except MetadataUnavailableError:
                if loop.time() + 2 * RETRY_DELAY_S >= deadline_s:
                    raise
                await asyncio.sleep(RETRY_DELAY_S)

    async def watch_key(self, key: bytes, start_revision: int) -> AsyncGenerator[KeyValue, None]:
        """Yield each write of `key`. It ends if the connection does, and raises if etcd refuses."""
        # Without `fragment`, a batch can exceed the 4 MiB that the gateway of etcd 3.4.16 relays.
        request = {"key": key, "start_revision": start_revision, "fragment": True}
        content, pending = msgspec.json.encode({"create_request": request}), b""
        try:
            async with self._session.post(f"{self._url}/v3/watch", data=content) as response:
                async for chunk in response.content.iter_any():
                    *lines, pending = (pending + chunk).split(b"\n")
                    for line in lines:
                        if (result := msgspec.json.decode(line).get("result")) is None:
                            return
                        if result.get("canceled"):
                            raise MetadataUnavailableError(f"etcd ended the watch: {result}")
                        events = result.get("events", ())
                        for record in decode_records([event["kv"] for event in events]):
                            yield record
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return

    async def has_quorum(self) -> bool:
        """Return whether the member can complete a linearizable read."""
        try:
            await self.read_range({"key": b"quorum"})
        except MetadataUnavailableError:
            return False
        return True

    async def close(self) -> None:
        await self._session.close()
