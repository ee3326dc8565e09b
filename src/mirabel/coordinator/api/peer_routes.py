"""The endpoints that only other replicas may call."""

import asyncio
from typing import Any

from aiohttp import hdrs, web

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.api.append_batches import AppendResult
from mirabel.coordinator.api.bodies import (
    STALL_TIMEOUT_S,
    BodyReader,
    get_content_length,
    open_body,
)
from mirabel.coordinator.api.peer_client import (
    APPEND_PATH,
    CALL_PATH,
    FRAME_BYTES_MAX,
    HEARTBEAT_PATH,
    encode_frame_header,
    read_frame_header,
)
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import Append, RefusalError, Reply, Request, StoreBlob
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.security.credentials import verify_authorization
from mirabel.wire.boxes import ErrorReply


class PeerRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CALL_PATH, self._post_call),
            web.post(APPEND_PATH, self._post_appends),
            web.post(HEARTBEAT_PATH, self._post_heartbeat),
        ]

    async def _post_call(self, request: web.Request) -> web.Response:
        message, payload_size = await self._read_message(request, Request)
        with open_body(request) as body:
            payload = await _read_payload(body, payload_size)
        reply, content = await self._handle_call(message, payload)
        return web.Response(body=encode_frame_header(reply) + content)

    async def _post_appends(self, request: web.Request) -> web.Response:
        appends, payload_size = await self._read_message(request, list[Append])
        if not appends or payload_size != sum(append.entry.size for append in appends):
            raise RequestError(400, "wrong_size", f"{payload_size} bytes do not match the entries")
        tasks = []
        try:
            # Each upload is written while the next is being received.
            with open_body(request) as body:
                for append in appends:
                    payload = await _read_payload(body, append.entry.size)
                    tasks.append(asyncio.create_task(self._try_append(append, payload)))
        finally:
            results = await asyncio.gather(*tasks)
        return web.Response(body=encode_frame_header(results))

    async def _post_heartbeat(self, request: web.Request) -> web.Response:
        heartbeat, _ = await self._read_message(request, Heartbeat)
        self._node.observe_heartbeat(heartbeat)
        return web.Response(body=encode_frame_header(self._node.create_heartbeat()))

    async def _try_append(self, append: Append, payload: Bytes) -> AppendResult:
        try:
            return AppendResult((await self._handle_call(append, payload))[0])
        except (RefusalError, RequestError) as error:
            return AppendResult(None, ErrorReply(error.code, str(error)))

    async def _handle_call(self, message: Request, payload: Bytes) -> tuple[Reply, Bytes]:
        if isinstance(message, Append | StoreBlob):
            expected = message.entry.digest if isinstance(message, Append) else message.key.digest
            if await asyncio.to_thread(compute_digest, payload) != expected:
                raise RequestError(400, "wrong_digest", f"the payload does not match {expected}")
        return await self._node.replica.acceptor.handle_request(message, payload)

    async def _read_message(self, request: web.Request, message_type: Any) -> tuple[Any, int]:
        verify_authorization(self._node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        size = get_content_length(request, FRAME_BYTES_MAX)
        async with asyncio.timeout(STALL_TIMEOUT_S):
            return await read_frame_header(request.content, size, message_type)


async def _read_payload(body: BodyReader, size: int) -> Bytes:
    payload = allocate_buffer(size)
    if await body.receive_into(payload, STALL_TIMEOUT_S) < size:
        raise TimeoutError(f"the payload of {size} bytes did not arrive")
    return payload
