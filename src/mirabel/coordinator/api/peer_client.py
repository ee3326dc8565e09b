"""Calls to the other replicas over HTTP, and the failure detector that bounds them.

A request or reply body is a frame: a 4-byte little-endian length, a message of that length in
MessagePack, and the payload.
"""

import asyncio
import contextlib
import functools
import math
import struct
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from http import HTTPStatus
from http.client import HTTPException
from typing import Any

import aiohttp
import msgspec

from mirabel.common.files import Bytes
from mirabel.coordinator.api.append_batches import (
    BATCHES_IN_FLIGHT_MAX,
    AppendBatcher,
    AppendResult,
)
from mirabel.coordinator.api.blocking_client import BlockingClient
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.monitoring.last_reports import LAST_REPORTS_PATH, AgedReports
from mirabel.coordinator.protocol.messages import (
    Append,
    RefusalError,
    Reply,
    Request,
    UnavailableError,
)
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_replica_context
from mirabel.wire.boxes import ErrorReply

CALL_PATH = "/v1/replica/calls"
APPEND_PATH = "/v1/replica/appends"  # a list of `Append`, and their payloads in that order
HEARTBEAT_PATH = "/v1/replica/heartbeats"
FRAME_BYTES_MAX = 1 << 30

# Calls to a peer that misses a heartbeat are aborted, so this bounds a call to a hung peer.
HEARTBEAT_TIMEOUT_S = 1.5
# Where no other replica can take a peer's part in a majority, suspecting it early gains nothing,
# and suspecting a busy one wrongly refuses every box and aborts the close.
REQUIRED_PEER_TIMEOUT_S = 6.0
# This one applies only to a peer that answers heartbeats and not the call.
CALL_TIMEOUT_S = 60.0

_LENGTH = struct.Struct("<I")


def encode_frame_header(message: object) -> bytes:
    encoded = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(encoded)) + encoded


async def read_frame_header(
    stream: aiohttp.StreamReader, size: int, message_type: Any
) -> tuple[Any, int]:
    """Return the message of a frame of `size` bytes, and the size of the payload that follows."""
    if not _LENGTH.size <= size <= FRAME_BYTES_MAX:
        raise msgspec.DecodeError(f"the frame has {size} bytes, expected 4 to {FRAME_BYTES_MAX}")
    try:
        (message_size,) = _LENGTH.unpack(await stream.readexactly(_LENGTH.size))
        payload_size = size - _LENGTH.size - message_size
        if payload_size < 0:
            raise msgspec.DecodeError(f"a message of {message_size} bytes exceeds its frame")
        encoded = await stream.readexactly(message_size)
    except asyncio.IncompleteReadError:
        raise ConnectionResetError("the frame ended early") from None
    return msgspec.msgpack.decode(encoded, type=message_type), payload_size


@dataclass(slots=True)
class PeerState:
    url: str
    heartbeat: Heartbeat | None = None  # its last reply, or `None` if a later exchange failed
    answered_at: float = -math.inf
    call_timeouts: set[asyncio.Timeout] = field(default_factory=set)


class PeerClient:
    def __init__(
        self, config: CoordinatorConfig, secret: bytes, get_disk_fault: Callable[[], str | None]
    ) -> None:
        self._own_id = config.id
        self._get_disk_fault = get_disk_fault
        self.states = {peer.id: PeerState(peer.url.rstrip("/")) for peer in config.peers}
        self._batchers = {
            peer_id: AppendBatcher(functools.partial(self._send_appends, peer_id))
            for peer_id in self.states
        }
        credential = issue_credential(secret, Identity("replica", config.id))
        context = create_replica_context(config.tls.ca_file) if config.tls else None
        headers = {"Authorization": f"Bearer {credential}"}
        self._append_clients = {
            peer_id: BlockingClient(
                state.url, headers, context, BATCHES_IN_FLIGHT_MAX, HEARTBEAT_TIMEOUT_S
            )
            for peer_id, state in self.states.items()
        }
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context or True, limit=0, keepalive_timeout=240),
            headers=headers,
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),
            auto_decompress=False,
        )

    async def close(self) -> None:
        for client in self._append_clients.values():
            client.close()
        await self._session.close()

    def is_responsive(self, replica_id: str) -> bool:
        if replica_id == self._own_id:
            return self._get_disk_fault() is None
        heartbeat = self.states[replica_id].heartbeat
        return heartbeat is not None and heartbeat.is_recovered and heartbeat.disk_fault is None

    async def call(
        self, replica_id: str, request: Request, payload: Bytes = b""
    ) -> tuple[Reply, Bytes]:
        if isinstance(request, Append):
            return await self._batchers[replica_id].send_append(request, payload), b""
        async with self._bound_call(replica_id):
            return await self._post_frame(replica_id, CALL_PATH, request, payload, Reply)

    async def fetch_last_reports(self, replica_id: str) -> AgedReports:
        async with self._bound_call(replica_id):
            reply = await self._post_frame(replica_id, LAST_REPORTS_PATH, None, b"", AgedReports)
        reports: AgedReports = reply[0]
        return reports

    async def exchange_heartbeats(self, replica_id: str, heartbeat: Heartbeat) -> Heartbeat | None:
        """Return the peer's heartbeat. If there is none, abort the calls to that peer."""
        state = self.states[replica_id]
        loop = asyncio.get_running_loop()
        responsive_ids = list(filter(self.is_responsive, self.states))
        is_required = replica_id in responsive_ids and 2 * len(responsive_ids) == len(self.states)
        timeout_s = REQUIRED_PEER_TIMEOUT_S if is_required else HEARTBEAT_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s):
                state.heartbeat, _ = await self._post_frame(
                    replica_id, HEARTBEAT_PATH, heartbeat, b"", Heartbeat
                )
            state.answered_at = loop.time()
        except (UnavailableError, TimeoutError):
            state.heartbeat = None
            for timeout in state.call_timeouts:
                if not timeout.expired():
                    timeout.reschedule(loop.time())
        return state.heartbeat

    async def _send_appends(
        self, replica_id: str, requests: list[Append], payloads: list[Bytes]
    ) -> list[AppendResult]:
        client = self._append_clients[replica_id]
        async with self._bound_call(replica_id):
            with _convert_errors(replica_id):
                status, body = await client.post(
                    APPEND_PATH, [encode_frame_header(requests), *payloads]
                )
                if status != HTTPStatus.OK:
                    raise _decode_refusal(body)
                # This frame has no payload, so its message is all that follows the length.
                return msgspec.msgpack.decode(body[_LENGTH.size :], type=list[AppendResult])

    @contextlib.asynccontextmanager
    async def _bound_call(self, replica_id: str) -> AsyncIterator[None]:
        state = self.states[replica_id]
        timeout = asyncio.timeout(CALL_TIMEOUT_S)
        try:
            async with timeout:
                state.call_timeouts.add(timeout)
                yield
        except TimeoutError:
            raise UnavailableError(f"{replica_id} did not answer in time") from None
        finally:
            state.call_timeouts.discard(timeout)

    async def _post_frame(
        self, replica_id: str, path: str, message: object, payload: Bytes, reply_type: Any
    ) -> tuple[Any, Bytes]:
        header = encode_frame_header(message)

        async def generate_body() -> AsyncIterator[Bytes]:
            yield header
            yield payload

        with _convert_errors(replica_id):
            async with self._session.post(
                self.states[replica_id].url + path,
                data=generate_body() if payload else header,
                headers={"Content-Length": str(len(header) + len(payload))},
                allow_redirects=False,
            ) as response:
                if response.status != HTTPStatus.OK:
                    raise _decode_refusal(await response.read())
                size = response.content_length or 0
                message, _ = await read_frame_header(response.content, size, reply_type)
                return message, await response.content.read()


def _decode_refusal(body: bytes) -> RefusalError:
    reply = msgspec.json.decode(body, type=ErrorReply)
    return RefusalError(reply.code, reply.error)


@contextlib.contextmanager
def _convert_errors(replica_id: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, HTTPException, OSError, msgspec.DecodeError) as error:
        raise UnavailableError(f"{replica_id} is unreachable: {error}") from None
