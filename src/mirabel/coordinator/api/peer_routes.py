"""The endpoints that only other replicas may call."""

import asyncio
from typing import Any

from aiohttp import hdrs, web

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.api.bodies import STALL_TIMEOUT_S, get_content_length, receive_body
from mirabel.coordinator.api.peer_client import (
    CALL_PATH,
    FRAME_BYTES_MAX,
    HEARTBEAT_PATH,
    encode_frame_header,
    read_frame_header,
)
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import Append, Request, StoreBlob
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.security.credentials import verify_authorization


class PeerRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CALL_PATH, self._post_call),
            web.post(HEARTBEAT_PATH, self._post_heartbeat),
        ]

    async def _post_call(self, request: web.Request) -> web.Response:
        message, payload = await self._read_request(request, Request)
        if isinstance(message, Append | StoreBlob):
            expected = message.entry.digest if isinstance(message, Append) else message.key.digest
            if await asyncio.to_thread(compute_digest, payload) != expected:
                raise RequestError(400, "wrong_digest", f"the payload does not match {expected}")
        reply, content = await self._node.replica.acceptor.handle_request(message, payload)
        return web.Response(body=encode_frame_header(reply) + content)

    async def _post_heartbeat(self, request: web.Request) -> web.Response:
        heartbeat, _ = await self._read_request(request, Heartbeat)
        self._node.observe_heartbeat(heartbeat)
        return web.Response(body=encode_frame_header(self._node.create_heartbeat()))

    async def _read_request(self, request: web.Request, message_type: Any) -> tuple[Any, Bytes]:
        verify_authorization(self._node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        size = get_content_length(request, FRAME_BYTES_MAX)
        async with asyncio.timeout(STALL_TIMEOUT_S):
            message, payload_size = await read_frame_header(request.content, size, message_type)
        payload = allocate_buffer(payload_size)
        if await receive_body(request, payload, STALL_TIMEOUT_S) < payload_size:
            raise TimeoutError(f"the payload of {payload_size} bytes did not arrive")
        return message, payload
