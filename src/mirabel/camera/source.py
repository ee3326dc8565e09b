"""Read a video file at its own speed, or a stream through any number of reconnections."""

import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import av
from av.format import Flags

from mirabel.camera.decoding import DecodedFrame, FrameDecoder
from mirabel.camera.opening import SourceOpener, is_snapshot
from mirabel.camera.packets import LogRecords, PacketReader, ReceivedPacket, SourceError
from mirabel.camera.timing import (
    STALE_AGE_S,
    AgeLimit,
    ArrivalClock,
    DriftEstimator,
    PlaybackClock,
    Timeline,
    TimestampClock,
)
from mirabel.common.backoff import generate_backoffs
from mirabel.common.errors import InputError, OperationError

_RECONNECTION_DELAYS_S = (0.2, 2.0)
_KEYFRAME_INTERVAL_MAX_S = 60.0


@dataclass(frozen=True)
class SourceFrame:
    picture: av.VideoFrame | None  # None if it is damaged, lost or stale
    captured_at_s: float
    position_s: float
    display_matrix: bytes | None


@contextlib.contextmanager
def _capture_log() -> Iterator[LogRecords]:
    """FFmpeg reports most losses only in its log, and some only at the debug level."""
    av.logging.set_skip_repeated(False)
    with av.logging.Capture(local=False) as records:
        av.logging.set_level(av.logging.DEBUG)
        try:
            yield records
        finally:
            av.logging.set_level(None)


class VideoSource:
    def __init__(
        self,
        location: str,
        timeout_s: float,
        report: Callable[[str], None],
        ca_file: Path | None = None,
    ) -> None:
        """`report` gets a message when a stream fails in a new way, and when it recovers."""
        self._opener = SourceOpener(location, timeout_s, ca_file)
        self._timeout_s = timeout_s
        self._report = report
        self.is_recording = self._opener.is_file
        self._is_snapshot = self._was_live = False

    def generate_frames(self) -> Iterator[SourceFrame]:
        """Yield one item for each frame, once it is due. Only a recording ends, or raises."""
        delays, failure = generate_backoffs(*_RECONNECTION_DELAYS_S), None
        while True:
            try:
                for frame in self._read_connection():
                    if failure is not None and frame.picture is not None:
                        self._report("the source is connected")
                        delays, failure = generate_backoffs(*_RECONNECTION_DELAYS_S), None
                    yield frame
                if self.is_recording:
                    return
                reason = None if self._is_snapshot else "the stream has ended"
            except av.ExitError:
                reason = f"no data for {self._timeout_s:g} s"
            except av.FFmpegError as error:
                reason = error.strerror
            except SourceError as error:
                reason = str(error)
            if self.is_recording:  # a restart may cure a failure of the network
                error_type = InputError if self._opener.is_file else OperationError
                raise error_type(f"cannot read SOURCE as a video: {reason}")
            if reason not in (None, failure):
                self._report(f"the source has failed ({reason}); reconnecting")
            failure = reason
            time.sleep(next(delays))

    def _read_connection(self) -> Iterator[SourceFrame]:
        opened_at_s = time.monotonic()
        with _capture_log() as records:
            container = self._opener.open_container(records)
            if (stream := container.streams.best("video")) is None or not stream.cctx:
                container.close()
                raise SourceError("it has no video stream that can be decoded")
            self._is_snapshot = is_snapshot(container)
            is_live = not self._opener.is_recording(container, stream)
            # A server may play a recording in place of a camera that is down.
            self._was_live |= is_live
            self.is_recording = not self._was_live
            name, flags = container.format.name, Flags(container.format.flags)
            has_timestamps = not (Flags.no_timestamps in flags or self._is_snapshot)
            timeline = Timeline(has_timestamps, not is_live and Flags.ts_discont not in flags)
            decoder = FrameDecoder(stream, timeline, records)
            timer = _FrameTimer(is_live, has_timestamps, name, opened_at_s, self._timeout_s)
            reader = PacketReader(container, stream, records, is_live, self._opener.timeout_s)
            with contextlib.closing(reader):
                if is_live and has_timestamps:
                    reader.wait_for_burst()
                try:
                    yield from self._decode_packets(reader, decoder, timer, is_live)
                except (av.FFmpegError, SourceError):
                    yield from map(timer.wait_for_frame, decoder.drop_remaining_frames())
                    raise

    def _decode_packets(
        self, reader: PacketReader, decoder: FrameDecoder, timer: "_FrameTimer", is_live: bool
    ) -> Iterator[SourceFrame]:
        intact_at_s, decoded_at_s, has_intact_picture = time.monotonic(), math.inf, False
        for received in reader.generate_packets():
            timer.add_packet(received, reader.estimate_earliest_arrival(received))
            picture_count = decoder.picture_count
            for frame in decoder.decode_packet(received.packet, received.has_loss):
                yield timer.wait_for_frame(frame)
                if frame.picture is not None:
                    intact_at_s, has_intact_picture = time.monotonic(), True
            now_s = time.monotonic()
            if has_intact_picture and decoder.picture_count > picture_count:
                decoded_at_s = now_s
            # With no picture at all, the camera may have restarted with another codec.
            if is_live and (
                now_s - intact_at_s > _KEYFRAME_INTERVAL_MAX_S
                or now_s - decoded_at_s > self._timeout_s
            ):
                raise SourceError("no frame can be decoded")
        for frame in decoder.flush():
            yield timer.wait_for_frame(frame)
            has_intact_picture |= frame.picture is not None
        if not has_intact_picture:
            raise SourceError("no frame can be decoded")


class _FrameTimer:
    """Gives one connection's frames their times, and drops those that are stale."""

    def __init__(
        self,
        is_live: bool,
        has_timestamps: bool,
        format_name: str,
        opened_at_s: float,
        timeout_s: float,
    ) -> None:
        self._is_live, self._has_timestamps = is_live, has_timestamps
        is_segmented = is_live and format_name in ("hls", "dash")
        self._is_paced = is_segmented or not is_live
        # A segment is published once its last frame exists, and then takes its duration to play.
        self._age_max_s = STALE_AGE_S + (2 * timeout_s if is_segmented else 0.0)
        self._age_limit = AgeLimit(has_fragments="mp4" in format_name or "matroska" in format_name)
        self._opened_at_s = self._arrived_at_s = self._source_time_s = opened_at_s
        self._timeout_s = timeout_s
        self._timestamp_clock, self._playback_clock = TimestampClock(), PlaybackClock()
        self._arrival_clock = ArrivalClock()
        self._origin_s = opened_at_s  # the capture time of position 0, by the last intact frame
        self._stale_since_s, self._stale_count = math.inf, 0
        self._drift_estimator, self._byte_offset = DriftEstimator(), 0

    def add_packet(self, received: ReceivedPacket, earliest_arrival_s: float) -> None:
        self._arrived_at_s = received.arrived_at_s
        packet, timestamp_s = received.packet, received.timestamp_s
        self._age_limit.add_packet(received.arrived_at_s, timestamp_s, received.header_bytes)
        if self._has_timestamps:
            self._source_time_s = earliest_arrival_s
            # A container's offsets include its other streams and its padding.
            offset = packet.pos or 0
            self._byte_offset = offset if offset > 0 else self._byte_offset + packet.size
            if timestamp_s is not None and not (self._is_paced or received.is_read_ahead):
                self._drift_estimator.add_packet(self._arrived_at_s, timestamp_s, self._byte_offset)
        elif not received.is_read_ahead:
            self._source_time_s = self._arrival_clock.add_frame(received.arrived_at_s)

    def wait_for_frame(self, frame: DecodedFrame) -> SourceFrame:
        now_s, picture = time.monotonic(), frame.picture
        if picture is None:
            captured_at_s = self._origin_s + frame.position_s
            captured_at_s = min(captured_at_s, now_s) if self._is_live else captured_at_s
        else:
            captured_at_s = self._wait_until_due(frame, now_s)
            self._origin_s = captured_at_s - frame.position_s
            picture = picture if self._check_freshness(captured_at_s) else None
        position_s = captured_at_s - self._opened_at_s if self._is_live else frame.position_s
        return SourceFrame(picture, captured_at_s, max(0.0, position_s), frame.display_matrix)

    def _wait_until_due(self, frame: DecodedFrame, now_s: float) -> float:
        """Return the capture time, which for a recording is the time at which it is due."""
        if frame.is_discontinuous:
            self._timestamp_clock, self._playback_clock = TimestampClock(), PlaybackClock()
        if self._is_paced:
            due_at_s = self._playback_clock.add_frame(frame.position_s, self._arrived_at_s, now_s)
            time.sleep(max(0.0, due_at_s - now_s))
            if not self._is_live:
                return due_at_s
        if not self._has_timestamps:
            return self._source_time_s
        self._age_limit.add_frame(frame.position_s, frame.delay_count)
        drift = self._drift_estimator.drift
        return self._timestamp_clock.add_frame(frame.position_s, self._source_time_s, drift)

    def _check_freshness(self, captured_at_s: float) -> bool:
        now_s = time.monotonic()
        age_max_s = self._age_max_s if self._is_paced else self._age_limit.get_age_max_s()
        is_fresh = now_s - captured_at_s <= age_max_s
        self._stale_since_s = math.inf if is_fresh else min(self._stale_since_s, now_s)
        self._stale_count = 0 if is_fresh else self._stale_count + 1
        # A lower frame rate shows only after the frames that were held, and two of its own.
        count_min = (
            0 if self._is_paced or not self._has_timestamps else self._age_limit.held_count + 2
        )
        if now_s - self._stale_since_s > self._timeout_s and self._stale_count > count_min:
            if self._is_live:
                raise SourceError("the link or the decoder is slower than the stream")
            self._playback_clock = PlaybackClock()
        return is_fresh
