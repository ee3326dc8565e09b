"""A client for the JSON gateway of the replica's own etcd member.

The member forwards requests to the etcd leader, so failing over means retrying until a new leader
is elected. The gateway encodes 64-bit integers as strings and omits fields with a zero value.
"""

import asyncio
import contextlib
import ssl
from typing import Any, NamedTuple

import aiohttp
import msgspec

from mirabel.common.files import compute_digest
from mirabel.common.structs import Message
from mirabel.coordinator.metadata import MetadataUnavailableError

RETRY_DELAY_S = 0.02
BULK_TIMEOUT_S = 30.0  # to read every key of the largest fleet on a busy machine
PAGE_RECORD_COUNT_MAX = 4096

Json = dict[str, Any]


class FutureRevisionError(MetadataUnavailableError):
    """The member has applied every committed entry, and has not reached the requested revision."""


class ReplyTooLargeError(MetadataUnavailableError):
    """The gateway of etcd 3.4.16 relays at most 4 MiB."""


class KeyRange(Message, frozen=True):
    """The fields of etcd's `RangeRequest` that select records."""

    key: bytes
    range_end: bytes = b""
    min_mod_revision: int = 0
    revision: int = 0  # 0 is the latest

    @property
    def has_all_keys(self) -> bool:
        return self.key == self.range_end == b"\0"


ALL_KEYS = KeyRange(b"\0", b"\0")


class KeyValue(Message, frozen=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0
    create_revision: int = 0
    version: int = 0  # the number of writes since `create_revision`


class RangeResult(NamedTuple):
    key_range: KeyRange  # with the revision at which it was read
    raw_records: list[Json]
    applied_revision: int = 0  # the member's newest when it answered

    def compute_digest(self) -> str:
        return compute_digest(msgspec.json.encode(self.raw_records, order="sorted"))

    def decode_records(self) -> list[KeyValue]:
        return msgspec.convert(self.raw_records, list[KeyValue], strict=False)


def parse_range_reply(key_range: KeyRange, reply: Json) -> RangeResult:
    applied_revision = int(reply["header"]["revision"])
    key_range = msgspec.structs.replace(key_range, revision=key_range.revision or applied_revision)
    return RangeResult(key_range, reply.get("kvs", []), applied_revision)


class EtcdGateway:
    def __init__(self, url: str, tls_context: ssl.SSLContext, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._url = url
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls_context))

    async def call(
        self, method: str, request: Json | KeyRange, timeout_s: float | None = None
    ) -> Json:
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
        message = f"etcd {method}: {reason}"
        if "is a future revision" in reason:
            raise FutureRevisionError(message)
        if "received message larger than max" in reason:
            raise ReplyTooLargeError(message)
        raise MetadataUnavailableError(message)

    async def read_range(self, key_range: KeyRange, timeout_s: float | None = None) -> RangeResult:
        """Read linearizably. etcd fails pending reads when the leader changes, so retry those.

        A revision never changes, so a member that has applied it needs no round trip to a quorum.
        """
        loop = asyncio.get_running_loop()
        timeout_s = timeout_s or (BULK_TIMEOUT_S if key_range.has_all_keys else self._timeout_s)
        deadline_s = loop.time() + timeout_s
        if key_range.revision:
            with contextlib.suppress(FutureRevisionError):
                return await _read_pages(self, key_range, timeout_s, is_local=True)
        while True:
            try:
                return await _read_pages(self, key_range, round(deadline_s - loop.time(), 3))
            except MetadataUnavailableError as error:
                is_late = loop.time() + 2 * RETRY_DELAY_S >= deadline_s
                if is_late or isinstance(error, FutureRevisionError):
                    raise
                await asyncio.sleep(RETRY_DELAY_S)

    async def read_local_database(self) -> RangeResult:
        """Return every key that the member has applied. This needs no quorum, and may be stale."""
        return await _read_pages(self, ALL_KEYS, self._timeout_s, is_local=True)

    async def has_quorum(self) -> bool:
        """Return whether the member is a voter that can complete a linearizable read."""
        try:
            # A peer that asks waits for one whole timeout.
            await self.read_range(KeyRange(b"quorum"), self._timeout_s / 2)
        except MetadataUnavailableError:
            return False
        return True

    async def commit_barrier(self) -> None:
        await self.call("kv/put", {"key": b"barrier"})

    async def close(self) -> None:
        await self._session.close()


async def _read_pages(
    gateway: EtcdGateway, key_range: KeyRange, timeout_s: float, is_local: bool = False
) -> RangeResult:
    """Read at one revision, in as few replies as fit. `timeout_s` applies to each of them."""
    request = msgspec.structs.asdict(key_range) | {"serializable": is_local, "limit": 0}
    raw_records: list[Json] = []
    while True:
        try:
            reply = await gateway.call("kv/range", request, timeout_s)
        except ReplyTooLargeError:
            if request["limit"] == 1:
                raise
            request["limit"] = request["limit"] // 4 or PAGE_RECORD_COUNT_MAX
            continue
        page = parse_range_reply(key_range, reply)
        key_range = page.key_range
        raw_records += page.raw_records
        if not reply.get("more"):
            return page._replace(raw_records=raw_records)
        next_key = msgspec.convert(raw_records[-1]["key"], bytes) + b"\0"
        request |= {"key": next_key, "revision": key_range.revision, "serializable": True}
