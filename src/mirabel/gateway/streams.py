"""The gateway's end of `mirabel.wire.stream`: it answers requests, and pushes directives."""

import contextlib
import math
import time
from dataclasses import dataclass
from http import HTTPStatus

import msgspec
from aiohttp import WSMsgType, hdrs, web

from mirabel.common.files import Bytes
from mirabel.coordinator.api.replies import EXPECTED_ERRORS, classify_error
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.transport.connections import upgrade_connection
from mirabel.coordinator.transport.turns import TurnQueue
from mirabel.gateway.files import FileCache
from mirabel.gateway.follower import FleetFollower
from mirabel.gateway.reports import REPORT_BYTES_MAX, ReportService
from mirabel.learning.exchange.variants import STABLE, VARIANT_COUNT_MAX
from mirabel.scheduling.cohorts import ThresholdTracker
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.security.credentials import Identity
from mirabel.wire.boxes import ErrorReply, Report
from mirabel.wire.stream import CHUNK_BYTES, STREAMED_FILE_BYTES_MAX, Frame

STREAMS_PER_BOX_MAX = 4  # a new one ends the oldest, whose box may have lost its address
DOWNLOADS_PER_ITERATION = 32
# Pushes take their turns after the downloads that are waiting. A box whose download waited for long
# would need another connection for its report.
PUSHES_PER_TURN = 32
_PUSH_RANK = 2
STANDBY_INTERVAL_COUNT = 2.5  # a stream with no report for this many intervals is a standby
# A round's end that moves forward by this part of a report interval is pushed.
SHORTENING_FRACTION_MIN = 0.1
SHORTENING_MIN_S = 0.25
_NO_DRAIN = 1 << 62  # a push must not wait for one slow box


@dataclass(slots=True, eq=False)
class _Stream:
    request: web.Request
    socket: web.WebSocketResponse
    identity: Identity
    report: Report | None = None
    reported_s: float = -math.inf
    noticed_round: int = 0

    @property
    def has_drift(self) -> bool:
        report = self.report
        return report is not None and (
            report.serving_variant != STABLE or bool(report.demand.alarm_task_indices)
        )

    async def send_frame(self, kind: Frame, payload: bytes = b"") -> None:
        await self.socket.send_bytes(kind.value + payload)

    def abort(self) -> None:
        if self.request.transport is not None:
            self.request.transport.abort()


class StreamService:
    def __init__(self, follower: FleetFollower, reports: ReportService, files: FileCache) -> None:
        self._follower = follower
        self._reports = reports
        self._files = files
        self._streams: dict[str, list[_Stream]] = {}  # by box
        self._framed_files: dict[str, bytes] = {}  # the newest, by digest
        # Reports and views take no turn, so they wait for one short iteration of the event loop.
        self._turns = TurnQueue(DOWNLOADS_PER_ITERATION)

    async def serve_stream(self, request: web.Request) -> web.StreamResponse:
        authorization = request.headers.get(hdrs.AUTHORIZATION, "")
        identity = await self._follower.authenticate(authorization)
        socket = web.WebSocketResponse(
            timeout=0, compress=False, max_msg_size=REPORT_BYTES_MAX + 2, writer_limit=_NO_DRAIN
        )
        self._follower.get_state()
        await socket.prepare(request)
        upgrade_connection()
        streams = self._streams.setdefault(identity.name, [])
        streams.append(stream := _Stream(request, socket, identity))
        if len(streams) > STREAMS_PER_BOX_MAX:
            streams[-1 - STREAMS_PER_BOX_MAX].abort()
        try:
            with contextlib.suppress(ConnectionError, UnavailableError):
                await self._send_notice(stream)  # a commit may have followed the box's last report
                async for message in socket:
                    if message.type != WSMsgType.BINARY:
                        break
                    await self._answer_request(stream, authorization, message.data)
                    await request.writer.drain()
        finally:
            streams.remove(stream)
            if not streams:
                del self._streams[identity.name]
            stream.abort()
        await socket.close(drain=False)
        # The socket keeps its last error, whose frames refer to the socket. Only a full collection
        # would free that cycle, with the connection's buffers.
        if (error := socket.exception()) is not None:
            error.__traceback__ = error.__context__ = error.__cause__ = None
        return socket

    async def push_directives(self) -> None:
        """Tell every box when a round begins, is frozen or resumed, or is shortened, forever.

        A new threshold of a cohort goes only to the boxes that it affects.
        """
        thresholds = ThresholdTracker()
        follower, pushed_key, pushed_end_s = self._follower, None, math.inf
        while True:
            await follower.has_new_view.wait()
            follower.has_new_view.clear()
            with contextlib.suppress(UnavailableError):
                state, offer = follower.get_state()
                interval_s = get_report_interval_s(state.period_s)
                key = (state.number, offer.version.version, state.is_frozen, state.is_early)
                end_s = time.monotonic() + follower.get_remaining_s()
                margin_s = max(SHORTENING_FRACTION_MIN * interval_s, SHORTENING_MIN_S)
                standby_s = time.monotonic() - STANDBY_INTERVAL_COUNT * interval_s
                has_changes = thresholds.observe_thresholds(state.guidance.cohort_thresholds)
                if key != pushed_key or (end_s < pushed_end_s - margin_s and not state.is_frozen):
                    await self._push_to_streams(self._list_streams(), standby_s)
                    pushed_key, pushed_end_s = key, end_s
                elif has_changes and not state.is_frozen:
                    streams = [
                        stream
                        for stream in self._list_streams()
                        if stream.report and thresholds.is_affected(stream.report.announcement)
                    ]
                    await self._push_to_streams(streams, standby_s)

    def count_boxes(self) -> int:
        return len(self._streams)

    def abort_streams(self) -> None:
        for stream in self._list_streams():
            stream.abort()

    def _list_streams(self) -> list[_Stream]:
        return [stream for streams in self._streams.values() for stream in streams]

    async def _push_to_streams(self, streams: list[_Stream], standby_s: float) -> None:
        streams.sort(key=lambda item: (item.reported_s < standby_s, not item.has_drift))
        for start in range(0, len(streams), PUSHES_PER_TURN):
            await self._turns.wait_for_turn(_PUSH_RANK)
            if not self._follower.has_fresh_view:
                raise UnavailableError("the gateway has no current view of the fleet")
            for stream in streams[start : start + PUSHES_PER_TURN]:
                with contextlib.suppress(ConnectionError):
                    await self._push_to_box(stream, standby_s)

    async def _push_to_box(self, stream: _Stream, standby_s: float) -> None:
        if not self._follower.is_valid(stream.identity):
            stream.abort()
        elif stream.request.protocol.writing_paused:
            return  # the reply to its next report has the news
        elif stream.report is None or stream.reported_s < standby_s:
            stream.report = None
            await self._send_notice(stream)
        else:
            await stream.send_frame(Frame.PUSH, self._reports.encode_directive(stream.report))

    async def _send_notice(self, stream: _Stream) -> None:
        state, _ = self._follower.get_state()
        if stream.noticed_round != state.number:
            stream.noticed_round = state.number
            await stream.send_frame(Frame.NOTICE, msgspec.msgpack.encode(state.number))

    async def _answer_request(self, stream: _Stream, authorization: str, frame: bytes) -> None:
        kind, payload = frame[:1], frame[1:]
        try:
            if kind == Frame.REPORT.value:
                stream.report = await self._reports.accept_report(authorization, payload)
                stream.reported_s = time.monotonic()
                await stream.send_frame(Frame.REPLY, self._reports.encode_directive(stream.report))
            elif kind == Frame.DOWNLOAD.value:
                await self._send_file(stream, authorization, payload.decode(errors="replace"))
            else:
                await stream.send_frame(Frame.USE_HTTP)
        except EXPECTED_ERRORS as error:
            status, code = classify_error(error)
            reply = (status, ErrorReply(code, str(error) or code))
            await stream.send_frame(Frame.ERROR, msgspec.msgpack.encode(reply))
            if status == HTTPStatus.UNAUTHORIZED:  # only a new stream can bring a new credential
                stream.abort()

    async def _send_file(self, stream: _Stream, authorization: str, path: str) -> None:
        identity = await self._follower.authenticate(authorization)
        is_delta = path.startswith("/v1/deltas/")
        if is_delta and (digest := self._files.find_offered_digest(path, identity.name)):
            fetch = await self._files.fetch_file(path, digest, authorization)
            if len(content := fetch.result()[1]) <= STREAMED_FILE_BYTES_MAX:
                if digest not in self._framed_files:
                    retained = list(self._framed_files.items())[-VARIANT_COUNT_MAX:]
                    self._framed_files = dict(retained) | {digest: _encode_messages(content)}
                messages = self._framed_files[digest]
                await self._turns.wait_for_turn(not stream.has_drift)
                if (transport := stream.request.transport) is not None:
                    transport.write(messages)
                return None
        return await stream.send_frame(Frame.USE_HTTP)


def _encode_messages(content: Bytes) -> bytes:
    """Return a file's binary WebSocket messages (RFC 6455), which are the same for every box."""
    parts = []
    for offset in range(0, max(len(content), 1), CHUNK_BYTES):
        chunk = content[offset : offset + CHUNK_BYTES]
        kind = Frame.CHUNK if offset + CHUNK_BYTES < len(content) else Frame.REPLY
        size = 1 + len(chunk)
        length = bytes([size]) if size < 126 else b"\x7e" + size.to_bytes(2)
        parts.append(b"\x82" + length + kind.value + chunk)
    return b"".join(parts)
