"""Read a video file at its own speed, or a stream through any number of reconnections.

A URL can hold a password in several places, so no message has any part of it. FFmpeg's errors
quote the URL, except in `strerror`.
"""

import math
import re
import ssl
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import av

from mirabel.camera.timing import STALE_AGE_S, CaptureClock
from mirabel.common.backoff import generate_backoffs
from mirabel.common.errors import InputError
from mirabel.security.tls import create_client_context

_STREAM_SCHEMES = ("rtsp", "rtsps", "http", "https", "tcp", "udp")
_SCHEME = re.compile(r"([a-zA-Z]+)://")
# The default analysis reads ahead for up to 5 s, and those frames would be stale.
_STREAM_OPTIONS = {"analyzeduration": "300000", "fpsprobesize": "0"}
_RECONNECTION_DELAYS_S = (0.2, 2.0)
_KEYFRAME_INTERVAL_MAX_S = 60.0
_WAIT_MIN_S = 0.002  # a read that took longer, beyond its CPU time, has waited for the source
_DEFAULT_FRAMES_PER_S = 25


@dataclass(frozen=True)
class SourceFrame:
    picture: av.VideoFrame | None  # None if it is damaged or stale
    captured_at_s: float
    position_s: float


class _SourceError(Exception):
    pass


def _create_tls_options(ca_file: Path | None) -> dict[str, str]:
    """PyAV's GnuTLS reads the system's authorities from a path that only some systems have."""
    if ca_file:
        create_client_context(ca_file)  # raises `InputError`; FFmpeg would ignore an invalid file
    path = ca_file or ssl.get_default_verify_paths().cafile
    return {"tls_verify": "1"} | ({"ca_file": str(path)} if path else {})


class VideoSource:
    def __init__(
        self,
        location: str,
        timeout_s: float,
        report: Callable[[str], None],
        ca_file: Path | None = None,
    ) -> None:
        """`report` gets a message when a stream fails in a new way, and when it recovers."""
        self._timeout_s = timeout_s
        self._report = report
        match = _SCHEME.match(location)
        scheme = match[1].lower() if match else "file"
        self._is_file = self.is_recording = scheme == "file"
        self._is_http, self._is_snapshot = scheme.startswith("http"), False
        self._options = {} if self._is_file else dict(_STREAM_OPTIONS)
        if scheme.startswith("rtsp"):
            self._options["rtsp_flags"] = "prefer_tcp"
        if scheme in ("https", "rtsps"):
            self._options |= _create_tls_options(ca_file)
        elif ca_file:
            raise InputError("--source-ca-file needs an https or rtsps SOURCE")
        if scheme in _STREAM_SCHEMES:
            self._url = scheme + location[len(scheme) :]
            return
        path = location[match.end() :] if match else location
        if not self._is_file or not Path(path).exists():
            name = "" if re.search("[:@?]", location) else f" {location}"
            schemes = ", ".join(_STREAM_SCHEMES)
            raise InputError(f"SOURCE{name} is neither a file nor a URL with one of {schemes}")
        self._url = f"file:{path}"

    def generate_frames(self) -> Iterator[SourceFrame]:
        """Yield each frame once it is due. Only a recording ends, or raises `InputError`."""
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
            except _SourceError as error:
                reason = str(error)
            if self.is_recording:
                raise InputError(f"cannot read SOURCE as a video: {reason}")
            if reason not in (None, failure):
                self._report(f"the source has failed ({reason}); reconnecting")
            failure = reason
            time.sleep(next(delays))

    def _open_container(self) -> av.container.InputContainer:
        """FFmpeg raises EIO for a rejected certificate, and names the cause only in its log."""
        timeout_s = None if self._is_file else self._timeout_s
        av.logging.set_skip_repeated(False)
        with av.logging.Capture(local=False) as records:
            av.logging.set_level(av.logging.ERROR if "tls_verify" in self._options else None)
            try:
                return av.open(self._url, container_options=self._options, timeout=timeout_s)
            except av.FFmpegError:
                if any(name == "tls" and "certificate" in text for _, name, text in records):
                    raise _SourceError(
                        "its certificate is untrusted, expired or for another host; "
                        "check --source-ca-file"
                    ) from None
                raise
            finally:
                av.logging.set_level(None)

    def _read_connection(self) -> Iterator[SourceFrame]:
        opened_at_s = time.monotonic()
        with self._open_container() as container:
            if (stream := container.streams.best("video")) is None or not stream.cctx:
                raise _SourceError("it has no video stream that can be decoded")
            self._is_snapshot = container.format.name.endswith(("_pipe", "image2"))
            if self._is_http and container.duration and not self._is_snapshot:
                self.is_recording = True
            if stream.cctx.name == "mjpeg":  # it would return a truncated frame as an intact one
                stream.cctx.options = {"err_detect": "explode"}
            clock, stale_since_s = CaptureClock(self.is_recording, opened_at_s), math.inf
            for picture, has_waited in self._decode_stream(container, stream):
                now_s = time.monotonic()
                if picture is None:
                    yield SourceFrame(None, now_s, clock.position_s)
                    continue
                rate = stream.cctx.framerate or _DEFAULT_FRAMES_PER_S
                captured_at_s = clock.add_frame(picture.time, float(1 / rate), has_waited, now_s)
                if is_fresh := now_s - captured_at_s <= STALE_AGE_S:
                    time.sleep(max(0.0, captured_at_s - now_s))
                    stale_since_s = math.inf
                elif now_s - (stale_since_s := min(stale_since_s, now_s)) > self._timeout_s:
                    if not self.is_recording:
                        raise _SourceError("decoding is slower than the stream")
                    clock.restart(now_s)
                # A stream's timestamps may be FFmpeg's invention.
                position_s = clock.position_s if self.is_recording else captured_at_s - opened_at_s
                yield SourceFrame(picture if is_fresh else None, captured_at_s, position_s)

    def _decode_stream(
        self, container: av.container.InputContainer, stream: av.VideoStream
    ) -> Iterator[tuple[av.VideoFrame | None, bool]]:
        """Yield each picture, or None if it is damaged, and whether its read has waited."""
        has_picture, is_intact, packets = False, True, container.demux()
        read_at_s = decoded_at_s = time.monotonic()
        waited_s = 0.0
        while True:
            idle_s = time.monotonic() - time.thread_time()
            if (packet := next(packets, None)) is None:
                break
            now_s = time.monotonic()
            waited_s += now_s - time.thread_time() - idle_s
            if packet.stream is stream:
                try:
                    pictures = stream.decode(packet)
                except av.FFmpegError:
                    pictures = [None]
                for picture in pictures:
                    # Damage spreads to the pictures that are predicted from it.
                    is_valid = picture is not None and not picture.is_corrupt
                    is_intact = is_valid and (is_intact or picture.key_frame)
                    yield picture if is_intact else None, waited_s > _WAIT_MIN_S
                read_at_s, waited_s = time.monotonic(), 0.0
                if pictures and is_intact:
                    has_picture, decoded_at_s = True, read_at_s
            elif now_s - read_at_s > self._timeout_s and not self.is_recording:
                raise _SourceError(f"no video for {self._timeout_s:g} s")  # but audio, for example
            if now_s - decoded_at_s > _KEYFRAME_INTERVAL_MAX_S:
                break
        if not has_picture:
            raise _SourceError("no frame can be decoded")
