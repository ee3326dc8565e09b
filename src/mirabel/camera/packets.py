"""Read a container's video packets in a thread, and record their arrival and the losses."""

import re
import threading
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import av
from av.stream import Discard

from mirabel.camera.timing import GAP_MAX_S

LogRecords = list[tuple[int, str, str]]

# A stream's queue holds a whole HLS segment, or the frames that a server replays at a connection.
_QUEUE_BYTES_MAX = 32 << 20
_STREAM_QUEUE_COUNT_MAX = 2048
_RECORDING_QUEUE_COUNT_MAX = 16
_READ_AHEAD_S = 0.02  # a packet that is returned this soon was read during the opening
_BURST_POLL_S = 0.1
_BURST_GAIN_MIN_S = 0.02
_END_WAIT_S = 0.01
_TIMEOUT_MARGIN_S = 0.5  # lets FFmpeg's own timeout expire first
_NEW_PID_MESSAGE = "reusing existing video stream"
# Demuxers report these losses only in FFmpeg's log.
_LOSS_PATTERN = (
    r"RTP: missed|RTP: PT=\w+: bad cseq|Failed to open segment|skipping \d+ segments"
    f"|{_NEW_PID_MESSAGE}"
)


class SourceError(Exception):
    pass


@dataclass
class ReceivedPacket:
    packet: "av.Packet[av.VideoStream]"
    arrived_at_s: float
    is_read_ahead: bool  # if so, it arrived at an unknown time during the opening
    has_loss: bool  # bytes are missing in it, or next to it
    header_bytes: int  # the most bytes between two packets of any stream, since the previous one

    @property
    def timestamp_s(self) -> float | None:
        timestamp = self.packet.pts if self.packet.dts is None else self.packet.dts
        return None if timestamp is None else float(timestamp * self.packet.time_base)


class PacketReader:
    """Owns `container`, and closes it after `close`."""

    def __init__(
        self,
        container: av.container.InputContainer,
        stream: av.VideoStream,
        opening_records: LogRecords,
        is_live: bool,
        timeout_s: float | None,
    ) -> None:
        self._container, self._stream = container, stream
        self._is_live = is_live
        self._timeout_s = timeout_s and timeout_s + _TIMEOUT_MARGIN_S
        self._count_max = _STREAM_QUEUE_COUNT_MAX if is_live else _RECORDING_QUEUE_COUNT_MAX
        pattern = _LOSS_PATTERN
        self._is_playlist = container.format.name == "hls"
        if self._is_playlist:
            pattern += "|Stream ends prematurely"
        else:
            pattern += f"|Continuity check failed for pid {stream.id} "
        if any(text.startswith(_NEW_PID_MESSAGE) for _, _, text in opening_records):
            pattern += "|Continuity check failed for pid 0 "  # where the file was spliced
        self._loss_pattern = re.compile(pattern)
        self._has_opening_loss = is_live and self._has_loss(opening_records)
        self._condition = threading.Condition()
        self._queue: deque[ReceivedPacket] = deque()
        self._queue_bytes = 0
        self._error: Exception | None = None
        self._has_ended = self._is_closed = False
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def wait_for_burst(self) -> None:
        """Return once packets arrive no faster than their timestamps advance, or at the timeout."""
        end_s, offset_s = time.monotonic() + (self._timeout_s or 0.0), float("inf")
        while time.monotonic() < end_s:
            time.sleep(_BURST_POLL_S)
            if not self._queue or (timestamp_s := (last := self._queue[-1]).timestamp_s) is None:
                return
            previous_offset_s, offset_s = offset_s, last.arrived_at_s - timestamp_s
            if previous_offset_s - offset_s < _BURST_GAIN_MIN_S:
                return

    def estimate_earliest_arrival(self, received: ReceivedPacket) -> float:
        """Return when `received` would have arrived with the delay of the newest packet."""
        newest = self._queue[-1] if self._queue else received
        start_s, end_s = received.timestamp_s, newest.timestamp_s
        if start_s is None and self._queue:  # RTSP's first packet has no timestamp
            start_s = self._queue[0].timestamp_s
        if start_s is None or end_s is None or not 0.0 < end_s - start_s <= GAP_MAX_S:
            return received.arrived_at_s
        return min(received.arrived_at_s, newest.arrived_at_s - (end_s - start_s))

    def generate_packets(self) -> Iterator[ReceivedPacket]:
        # At a disconnection, FFmpeg's parser returns the part of a frame that it has. Other
        # decoders detect that.
        checks_end = self._is_live and self._stream.cctx.name == "hevc"
        while True:
            with self._condition:
                if not self._condition.wait_for(self._has_event, self._timeout_s):
                    assert self._timeout_s
                    raise SourceError(f"no video for {self._timeout_s - _TIMEOUT_MARGIN_S:g} s")
                if not self._queue:
                    break
                received = self._queue.popleft()
                self._queue_bytes -= received.packet.size
                self._condition.notify_all()
                if checks_end and self._condition.wait_for(self._has_event, _END_WAIT_S):
                    received.has_loss |= not self._queue
            yield received
        if self._error:
            raise self._error

    def close(self) -> None:
        with self._condition:
            if not self._has_ended:
                # PyAV skips the packets of a stream that appears after the opening, and restarts
                # its timeout at each. The timeout expires only if the demuxer discards them.
                for program in self._container.programs:
                    program.discard = Discard.all
            self._is_closed = True
            self._condition.notify_all()
        self._thread.join(self._timeout_s)

    def _has_event(self) -> bool:
        return bool(self._queue) or self._has_ended

    def _has_space(self) -> bool:
        is_full = len(self._queue) >= self._count_max or self._queue_bytes >= _QUEUE_BYTES_MAX
        return self._is_closed or not is_full

    def _has_loss(self, records: LogRecords) -> bool:
        return any(self._loss_pattern.match(text) for _, _, text in records)

    def _has_counter_restart(self, records: LogRecords) -> bool:
        """Each HLS segment may restart the MPEG-TS counters, which FFmpeg takes for a loss."""
        texts = [text for _, _, text in records if text.startswith("Continuity check failed")]
        return self._is_playlist and bool(texts) and all(t.endswith(" got 0\n") for t in texts)

    def _run(self) -> None:
        with av.logging.Capture() as records, self._container:
            try:
                self._read_packets(records)
            except Exception as error:
                self._error = error
            with self._condition:
                self._has_ended = True
                self._condition.notify_all()
                self._condition.wait_for(lambda: self._is_closed)

    def _read_packets(self, records: LogRecords) -> None:
        started_at_s, had_loss, offset = time.monotonic(), False, 0
        is_transport_stream = self._container.format.name == "mpegts"
        header_bytes = end_offset = 0
        for packet in self._container.demux():
            if self._is_closed:
                return
            start_offset = end_offset if packet.pos is None else packet.pos
            header_bytes = max(header_bytes, start_offset - end_offset)
            end_offset = start_offset + packet.size
            if packet.stream is not self._stream or not packet.size:
                records[:] = [record for record in records if self._has_loss([record])][:1]
                continue
            if is_transport_stream and packet.pos is not None:
                if packet.pos < offset:  # the last frame of a former PID, flushed at the end
                    continue
                offset = packet.pos
            now_s = time.monotonic()
            is_read_ahead = now_s - started_at_s < _READ_AHEAD_S
            is_corrupt = packet.is_corrupt and not self._has_counter_restart(records)
            has_loss = is_corrupt or self._has_loss(records)
            has_loss |= is_read_ahead and self._has_opening_loss
            records.clear()
            # A parser returns a frame once the next has begun, so the loss may be in either.
            received = ReceivedPacket(
                packet, now_s, is_read_ahead, has_loss or had_loss, header_bytes
            )
            had_loss, header_bytes = has_loss, 0
            with self._condition:
                self._queue.append(received)
                self._queue_bytes += packet.size
                self._condition.notify_all()
                self._condition.wait_for(self._has_space)
