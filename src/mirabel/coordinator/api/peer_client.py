"""Calls to the other replicas over HTTP, and the failure detector that bounds them.

A request or reply body is a frame: a 4-byte little-endian length, a message of that length in
MessagePack, and the payload.
"""

import asyncio
import contextlib
import functools
import io
import struct
import weakref
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
from msgspec.structs import replace

from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.api.partial_blobs import PartialBlobs
from mirabel.coordinator.api.upload_batches import UploadBatcher
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.peers import create_peer_headers
from mirabel.coordinator.monitoring.last_reports import LAST_REPORTS_PATH, AgedReports
from mirabel.coordinator.protocol.messages import (
    ReadBlob,
    ReadUpload,
    RefusalError,
    Reply,
    Request,
    StoreBlob,
    StoreUpload,
    UnavailableError,
)
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.transport.replica_port import ReplicaPort
from mirabel.security.credentials import AuthorizationError
from mirabel.wire.boxes import ErrorReply

CALL_PATH = "/v1/replica/calls"
UPLOAD_PATH = "/v1/replica/uploads"  # frames of `StoreUpload`, which a gateway writes to a file
HEARTBEAT_PATH = "/v1/replica/heartbeats"
BLOB_OFFSET_PATH = "/v1/replica/blob-offsets"  # a digest -> how many of its bytes have arrived
FRAME_BYTES_MAX = 1 << 30
OFFSET_QUERY_BYTES_MIN = 4 << 20  # asking for the offset costs a round trip
RESUMED_BYTES_MIN = 512 << 10
DELTA_BYTES_MAX = 512 << 10  # the transfer of a delta does not resume

# Calls to a peer that misses a heartbeat are aborted, so this bounds a call to a hung peer.
HEARTBEAT_TIMEOUT_S = 1.5
# Where no other replica can take a peer's part in a majority, suspecting it early gains nothing,
# and suspecting a busy one wrongly refuses every box and aborts the close.
REQUIRED_PEER_TIMEOUT_S = 6.0
# This one applies only to a peer that answers heartbeats, and to a call that moves no bytes.
CALL_TIMEOUT_S = 60.0

_LENGTH = struct.Struct("<I")
_forwarded_file = ContextVar[Path | None]("forwarded_file", default=None)


@contextlib.contextmanager
def forward_from_file(path: Path | None) -> Iterator[None]:
    """Send a `StoreUpload` inside this block. A gateway reads its payload from any `path`."""
    token = _forwarded_file.set(path)
    try:
        yield
    finally:
        _forwarded_file.reset(token)


def encode_frame_header(message: object) -> bytes:
    encoded = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(encoded)) + encoded


def decode_frame_header(file: BinaryIO, message_type: Any) -> Any:
    """Return a frame's message, and leave `file` at its payload."""
    size = int.from_bytes(file.read(_LENGTH.size), "little")
    if size > FRAME_BYTES_MAX or len(encoded := file.read(size)) < size:
        raise msgspec.DecodeError(f"a message of {size} bytes exceeds its frame")
    return msgspec.msgpack.decode(encoded, type=message_type)


def decode_frame(frame: bytes, message_type: Any) -> tuple[Any, bytes]:
    """Return the message and the payload."""
    file = io.BytesIO(frame)
    return decode_frame_header(file, message_type), file.read()


@dataclass(slots=True)
class PeerState:
    url: str
    heartbeat: Heartbeat | None = None  # its last reply, or `None` if a later exchange failed
    is_same_cluster: bool = False  # as of its last reply
    software_version: str | None = None  # likewise
    call_timeouts: set[asyncio.Timeout] = field(default_factory=set)
    sent_uploads: deque[tuple[int, str]] = field(default_factory=lambda: deque(maxlen=1024))


class PeerClient:
    def __init__(
        self,
        config: CoordinatorConfig,
        secret: bytes,
        port: ReplicaPort,
        get_disk_fault: Callable[[], str | None],
        verify_cluster: Callable[[str, str | None], Awaitable[None]],
    ) -> None:
        self._verify_cluster = verify_cluster
        self._own_id = config.id
        self._get_disk_fault = get_disk_fault
        self.states = {peer.id: PeerState(peer.url.rstrip("/")) for peer in config.peers}
        self._port = port
        self.partial_blobs = PartialBlobs(decode_frame)
        self._headers = create_peer_headers(config, secret)
        self._batchers = {
            key: UploadBatcher(functools.partial(self._send_upload_frames, key))
            for key in self.states
        }

    async def close(self) -> None:
        await asyncio.gather(*(item.close() for item in self._batchers.values()))

    def is_responsive(self, replica_id: str) -> bool:
        if replica_id == self._own_id:
            return self._get_disk_fault() is None
        heartbeat = self.states[replica_id].heartbeat
        return heartbeat is not None and heartbeat.is_recovered and heartbeat.disk_fault is None

    async def call(
        self, replica_id: str, request: Request, payload: Bytes = b""
    ) -> tuple[Reply, Bytes]:
        async with self._bound_call(replica_id) as restart_timeout:
            if isinstance(request, StoreUpload):
                # The first attempt takes the gateways' route, which is faster but cannot resume.
                sent_uploads = self.states[replica_id].sent_uploads
                if len(payload) >= RESUMED_BYTES_MIN:
                    if (key := (request.entry.round, request.entry.digest)) in sent_uploads:
                        return await self._store_content(
                            replica_id, request, payload, restart_timeout
                        )
                    sent_uploads.append(key)
                elif (heartbeat := self.states[replica_id].heartbeat) and heartbeat.takes_batches:
                    frame = encode_frame_header(request) + payload
                    return await self._batchers[replica_id].send_frame(frame), b""
                return await self._send_upload(replica_id, request, payload), b""
            if isinstance(request, ReadBlob | ReadUpload):
                return await self._read_content(replica_id, request, restart_timeout)
            if isinstance(request, StoreBlob) and request.delta is not None:
                if (
                    len(payload) >= RESUMED_BYTES_MIN
                    and len(request.delta.content) < DELTA_BYTES_MAX
                ):
                    # A peer that is behind, or of an older release, refuses it and gets the bytes.
                    with contextlib.suppress(RefusalError):
                        return await self._post_frame(replica_id, CALL_PATH, request, b"", Reply)
                request = replace(request, delta=None)
            if isinstance(request, StoreBlob) and len(payload) >= RESUMED_BYTES_MIN:
                return await self._store_content(replica_id, request, payload, restart_timeout)
            return await self._post_frame(
                replica_id, CALL_PATH, request, payload, Reply, restart_timeout
            )

    async def fetch_last_reports(self, replica_id: str) -> tuple[AgedReports, bytes]:
        """Return the peer's `list_reports` and `encode_figures`."""
        async with self._bound_call(replica_id):
            reply = await self._post_frame(replica_id, LAST_REPORTS_PATH, None, b"", AgedReports)
        return reply[0], bytes(reply[1])

    async def exchange_heartbeats(self, replica_id: str, heartbeat: Heartbeat) -> Heartbeat | None:
        """Return the peer's heartbeat. If there is none, abort the calls to that peer."""
        state = self.states[replica_id]
        loop = asyncio.get_running_loop()
        responsive_ids = list(filter(self.is_responsive, self.states))
        is_required = replica_id in responsive_ids and 2 * len(responsive_ids) == len(self.states)
        timeout_s = REQUIRED_PEER_TIMEOUT_S if is_required else HEARTBEAT_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s):
                reply, _ = await self._post_frame(
                    replica_id, HEARTBEAT_PATH, heartbeat, b"", Heartbeat
                )
            if state.heartbeat is None or state.heartbeat.cluster_id != reply.cluster_id:
                state.is_same_cluster = False
                await self._verify_cluster(replica_id, reply.cluster_id)
            state.heartbeat, state.is_same_cluster = reply, True
            state.software_version = reply.status.software_version
        except (UnavailableError, AuthorizationError, TimeoutError) as error:
            # A peer that is only slow may still answer calls. Otherwise its process may be gone.
            state.is_same_cluster &= isinstance(error, TimeoutError)
            state.heartbeat = None
            for timeout in state.call_timeouts:
                if not timeout.expired():
                    timeout.reschedule(loop.time())
        return state.heartbeat

    async def _read_content(
        self, replica_id: str, request: ReadBlob | ReadUpload, on_progress: Callable[[], None]
    ) -> tuple[Reply, Bytes]:
        """Repeat a cut transfer at once if it got further than the previous one."""
        key = compute_digest(msgspec.msgpack.encode(request))
        while True:
            try:
                with self.partial_blobs.track_transfer(key) as transfer:
                    path = CALL_PATH
                    if prefix := transfer.prefix:
                        digest = await asyncio.to_thread(compute_digest, prefix)
                        path += f"?offset={len(prefix)}&prefix={digest}"
                    reply, payload = await self._post_frame(
                        replica_id, path, request, b"", Reply, on_progress, transfer.frame
                    )
                return reply, prefix[: reply.offset] + payload
            except UnavailableError:
                if len(self.partial_blobs.get_prefix(key)) <= len(prefix):
                    raise

    async def _store_content(
        self,
        replica_id: str,
        request: StoreBlob | StoreUpload,
        payload: Bytes,
        on_progress: Callable[[], None],
    ) -> tuple[Reply, Bytes]:
        """Repeat a cut transfer at once if it got further than the previous one."""
        digest = request.entry.digest if isinstance(request, StoreUpload) else request.key.digest

        async def fetch_offset() -> int:
            offset = 0
            with contextlib.suppress(UnavailableError):  # the transfer then starts again
                offset, _ = await self._post_frame(replica_id, BLOB_OFFSET_PATH, digest, b"", int)
            return offset

        may_have_prefix = isinstance(request, StoreUpload) or len(payload) >= OFFSET_QUERY_BYTES_MIN
        path, offset = (
            f"{CALL_PATH}?digest={digest}",
            await fetch_offset() if may_have_prefix else 0,
        )
        while True:
            message, remainder = replace(request, offset=offset), memoryview(payload)[offset:]
            try:
                return await self._post_frame(
                    replica_id, path, message, remainder, Reply, on_progress
                )
            except RefusalError:
                raise
            except UnavailableError:
                previous_offset, offset = offset, await fetch_offset()
                if offset <= previous_offset:
                    raise

    async def _send_upload(self, replica_id: str, request: StoreUpload, payload: Bytes) -> Reply:
        url, prefix = self.states[replica_id].url + UPLOAD_PATH, encode_frame_header(request)
        with _convert_errors(replica_id):
            response = await self._port.post_file(
                url, self._headers, prefix, _forwarded_file.get(), payload
            )
            reply: Reply = _decode_response(*response, Reply)[0]
        return reply

    async def _send_upload_frames(self, replica_id: str, frames: bytes) -> Reply:
        """One reply answers them all. Its connection is then warm for the close's model too."""
        url = self.states[replica_id].url + UPLOAD_PATH
        with _convert_errors(replica_id):
            response = await self._port.transfers.post_content(url, self._headers, b"", frames)
            reply: Reply = _decode_response(*response, Reply)[0]
        return reply

    @contextlib.asynccontextmanager
    async def _bound_call(self, replica_id: str) -> AsyncIterator[Callable[[], None]]:
        state = self.states[replica_id]
        if not state.is_same_cluster:
            raise UnavailableError(f"{replica_id} has not answered as a replica of this cluster")
        timeout = asyncio.timeout(CALL_TIMEOUT_S)
        # `timeout` refers to the task, and a cancelled task to the caller's frame and its payload.
        reference = weakref.ref(timeout)

        def restart_timeout() -> None:
            if (item := reference()) and item in state.call_timeouts and not item.expired():
                item.reschedule(asyncio.get_running_loop().time() + CALL_TIMEOUT_S)

        try:
            async with timeout:
                state.call_timeouts.add(timeout)
                yield restart_timeout
        except TimeoutError:
            raise UnavailableError(f"{replica_id} did not answer in time") from None
        finally:
            state.call_timeouts.discard(timeout)

    async def _post_frame(
        self,
        replica_id: str,
        path: str,
        message: object,
        payload: Bytes,
        reply_type: Any,
        on_progress: Callable[[], None] = lambda: None,
        reply_frame: io.BytesIO | None = None,
    ) -> tuple[Any, Bytes]:
        url, prefix = self.states[replica_id].url + path, encode_frame_header(message)
        with _convert_errors(replica_id):
            response = await self._port.transfers.post_content(
                url, self._headers, prefix, payload, on_progress, reply_frame
            )
            return _decode_response(*response, reply_type)


def _decode_response(status: int, body: bytes, reply_type: Any) -> tuple[Any, bytes]:
    if status != HTTPStatus.OK:
        reply = msgspec.json.decode(body, type=ErrorReply)
        raise RefusalError(reply.code, reply.error)
    return decode_frame(body, reply_type)


@contextlib.contextmanager
def _convert_errors(replica_id: str) -> Iterator[None]:
    try:
        yield
    except (OSError, msgspec.DecodeError) as error:
        raise UnavailableError(f"{replica_id} is unreachable: {error}") from None
