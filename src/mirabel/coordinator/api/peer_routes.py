"""The endpoints that only other replicas may call."""

import asyncio
import io
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from aiohttp import hdrs, web
from msgspec.structs import replace

from mirabel.common.files import Bytes, compute_digest
from mirabel.common.structs import NonNegativeInt
from mirabel.coordinator.api.bodies import get_content_length, read_large_body
from mirabel.coordinator.api.peer_client import (
    BLOB_OFFSET_PATH,
    CALL_PATH,
    FRAME_BYTES_MAX,
    HEARTBEAT_PATH,
    UPLOAD_PATH,
    decode_frame,
    decode_frame_header,
    encode_frame_header,
)
from mirabel.coordinator.api.replies import RequestError, parse_parameter
from mirabel.coordinator.consensus.peers import CLUSTER_HEADER
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import (
    ModelDelta,
    Request,
    StoreBlob,
    StoreUpload,
    UnavailableError,
    UploadEntry,
)
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.coordinator.storage.spool import CompleteFile, UploadSpool, open_descriptor
from mirabel.coordinator.transport.connections import cancel_on_disconnect
from mirabel.coordinator.transport.transfers import send_frame
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.model.model import InvalidModelError
from mirabel.security.credentials import verify_authorization

VERIFICATION_THREAD_COUNT = 2
UPLOAD_HEADER_BYTES_MAX = 32 << 10  # an entry has a record of at most 4 kB, and a sketch


class PeerRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._executor = ThreadPoolExecutor(VERIFICATION_THREAD_COUNT, "verify-copies")

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(CALL_PATH, self._post_call),
            web.post(BLOB_OFFSET_PATH, self._post_blob_offset),
            web.post(UPLOAD_PATH, self._post_upload),
            web.post(HEARTBEAT_PATH, self._post_heartbeat),
        ]

    async def _post_call(self, request: web.Request) -> web.StreamResponse:
        if digest := request.query.get("digest"):
            message, payload = await self._read_resumable_frame(request, digest)
        else:
            message, payload = await self._read_frame(request, Request)
        if isinstance(message, StoreBlob) and message.delta is not None:
            payload = await self._rebuild_model(message.delta)
        if isinstance(message, StoreUpload | StoreBlob):
            digest = (
                message.entry.digest if isinstance(message, StoreUpload) else message.key.digest
            )
            await asyncio.to_thread(_check_digest, payload, digest)
        reply, content = await self._node.replica.acceptor.handle_request(message, payload)
        if isinstance(message, StoreUpload):
            self._node.replica.uploads.record_peer_copy(message.entry)
        if prefix_digest := request.query.get("prefix"):
            # The caller has that part from a cut transfer.
            offset = parse_parameter("offset", request.query.get("offset"), NonNegativeInt)
            view = memoryview(content)
            if await asyncio.to_thread(compute_digest, view[:offset]) == prefix_digest:
                reply, content = replace(reply, offset=offset), view[offset:]
        return await send_frame(request, encode_frame_header(reply), content)

    async def _rebuild_model(self, delta: ModelDelta) -> bytes:
        """The caller checks the digest, which differs if this replica has another head."""
        replica = self._node.replica
        head = replica.view.get_head()
        parent = head.current.models.get(delta.parent)
        if parent is None or parent.model not in replica.blobs:
            raise UnavailableError(f"this replica lacks variant {delta.parent} of the base version")
        model = self._node.aggregator.get_model(*await replica.read_architecture(head))
        content = await replica.archive.read_blob(parent.model)
        try:
            return await asyncio.to_thread(apply_delta, model, content, delta.content)
        except InvalidModelError as error:
            raise RequestError(400, "invalid_delta", str(error)) from None

    async def _post_blob_offset(self, request: web.Request) -> web.Response:
        digest, _ = await self._read_frame(request, str)
        offset = len(self._node.peers.partial_blobs.get_prefix(digest))
        return web.Response(body=encode_frame_header(offset))

    async def _post_upload(self, request: web.Request) -> web.Response:
        await self._verify_replica(request)
        cancel_on_disconnect()  # only the sender's reservation bounds the payload's memory
        size = get_content_length(request, FRAME_BYTES_MAX)
        if not size:
            raise RequestError(400, "wrong_size", "the frame is empty")
        spool, replica = self._node.ingest.spool, self._node.replica
        with spool.create_temporary_path() as path:
            await self._node.port.save_body(request, path, 0, is_from_box=False)
            # Cancellation does not stop the thread, and its file must not escape the index.
            keeping = asyncio.create_task(self._keep_uploads(spool, path, size))
            # A cancellation removes the file, and asyncio would log the read's error.
            keeping.add_done_callback(lambda task: task.cancelled() or task.exception())
            uploads = await asyncio.shield(keeping)
        await asyncio.gather(
            *(replica.uploads.presum_upload(*item[:2]) for item in uploads if item[2])
        )
        for entry, payload, _ in uploads:
            reply, _ = await replica.acceptor.handle_request(StoreUpload(entry), payload)
        return web.Response(body=encode_frame_header(reply))

    async def _keep_uploads(
        self, spool: UploadSpool, path: Path, size: int
    ) -> list[tuple[UploadEntry, Bytes, bool]]:
        reading = self._executor.submit(_read_uploads, spool, path, size)
        store, uploads = self._node.replica.uploads, []
        for entry, payload, file in await asyncio.wrap_future(reading):
            uploads.append((entry, payload, store.index_upload(entry, file)))
            store.record_peer_copy(entry)
        return uploads

    async def _post_heartbeat(self, request: web.Request) -> web.Response:
        heartbeat, _ = await self._read_frame(request, Heartbeat)
        return web.Response(body=encode_frame_header(self._node.answer_heartbeat(heartbeat)))

    async def _read_frame(self, request: web.Request, message_type: Any) -> tuple[Any, bytes]:
        await self._verify_replica(request)
        return decode_frame(await read_large_body(request, FRAME_BYTES_MAX), message_type)

    async def _read_resumable_frame(self, request: web.Request, digest: str) -> tuple[Any, bytes]:
        await self._verify_replica(request)
        with self._node.peers.partial_blobs.track_transfer(digest) as transfer:
            frame = await read_large_body(request, FRAME_BYTES_MAX, transfer.frame)
        message, payload = decode_frame(frame, StoreBlob | StoreUpload)
        return message, transfer.prefix[: message.offset] + payload

    async def _verify_replica(self, request: web.Request) -> None:
        """Unlike `Node.authenticate`, this works before the metadata store does."""
        node, headers = self._node, request.headers
        peer_id = verify_authorization(node.secret, headers.get(hdrs.AUTHORIZATION), "replica").name
        state = node.peers.states.get(peer_id)
        # A peer that sends no header stays verified for as long as it answers every heartbeat.
        if CLUSTER_HEADER in headers or state is None or state.heartbeat is None:
            await node.membership.verify_cluster(peer_id, headers.get(CLUSTER_HEADER))


def _read_uploads(
    spool: UploadSpool, path: Path, size: int
) -> list[tuple[UploadEntry, Bytes, CompleteFile]]:
    """Return the verified uploads of one or more spooled frames."""
    entries, payloads, ranges, offset = list[UploadEntry](), list[Bytes](), [], 0
    with open_descriptor(path) as descriptor:
        while offset < size:
            file = io.BytesIO(os.pread(descriptor, UPLOAD_HEADER_BYTES_MAX, offset))
            entries.append(entry := decode_frame_header(file, StoreUpload).entry)
            offset += file.tell()
            if size - offset < entry.size:
                message = f"{size - offset} bytes do not match the entry"
                raise RequestError(400, "wrong_size", message)
            buffer = allocate_buffer(entry.size)
            payloads.append(buffer[: os.preadv(descriptor, [buffer], offset)])
            _check_digest(payloads[-1], entry.digest)
            ranges.append((offset, entry.size))
            offset += entry.size
    return list(zip(entries, payloads, spool.keep_ranges(path, ranges), strict=True))


def _check_digest(payload: Bytes, expected_digest: str) -> None:
    if compute_digest(payload) != expected_digest:
        raise RequestError(400, "wrong_digest", f"the payload does not match {expected_digest}")
