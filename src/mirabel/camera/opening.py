"""Check a source's location, and open it with FFmpeg.

A URL can hold a password in several places, so no message has any part of it. FFmpeg's errors
quote the URL, except in `strerror`, and so does its log.
"""

import errno
import os
import re
import ssl
import warnings
from collections.abc import Callable
from pathlib import Path

import av

from mirabel.camera.packets import LogRecords, SourceError
from mirabel.camera.playlists import PlaylistDownloader
from mirabel.common.errors import InputError
from mirabel.security.tls import create_client_context

_STREAM_SCHEMES = ("rtsp", "rtsps", "http", "https", "tcp", "udp")
_SCHEME = re.compile(r"([a-zA-Z]+)://")
# PyAV's default invents presentation times, which are out of order with B-frames.
# The second option follows MPEG-TS video that moves to another PID of its program.
_COMMON_OPTIONS = {"fflags": "-genpts", "merge_pmt_versions": "1"}
# The default analysis reads ahead for up to 5 s, and HLS starts three segments in the past.
_STREAM_OPTIONS = {"analyzeduration": "300000", "fpsprobesize": "0", "live_start_index": "-1"}
# FFmpeg logs a lost RTP packet only with a reordering queue, and does not name its stream.
_RTSP_OPTIONS = {"allowed_media_types": "video"}
_RTSP_TCP_OPTIONS = {"rtsp_transport": "tcp", "reorder_queue_size": "2"}


def _create_tls_options(ca_file: Path | None) -> dict[str, str]:
    """PyAV's GnuTLS reads the system's authorities from a path that only some systems have."""
    if ca_file:
        create_client_context(ca_file)  # raises `InputError`; FFmpeg would ignore an invalid file
    path = ca_file or ssl.get_default_verify_paths().cafile
    return {"tls_verify": "1"} | ({"ca_file": str(path)} if path else {})


def _has_certificate_error(records: LogRecords) -> bool:
    return any(
        level <= av.logging.ERROR and name == "tls" and "certificate" in text
        for level, name, text in records
    )


class SourceOpener:
    def __init__(self, location: str, timeout_s: float, ca_file: Path | None) -> None:
        match = _SCHEME.match(location)
        self._scheme = scheme = match[1].lower() if match else "file"
        self.is_file, self.is_http = scheme == "file", scheme.startswith("http")
        self._ca_file = ca_file
        self.timeout_s = None if self.is_file else timeout_s
        self._options = _COMMON_OPTIONS | ({} if self.is_file else _STREAM_OPTIONS)
        # FFmpeg would use `http_proxy`, and no option reaches all of its nested connections.
        os.environ["no_proxy"] = "*"
        if scheme in ("https", "rtsps"):
            self._options |= _create_tls_options(ca_file)
        elif ca_file:
            raise InputError("--source-ca-file needs an https or rtsps SOURCE")
        if scheme in _STREAM_SCHEMES:
            self._url = scheme + location[len(scheme) :]
            return
        path = location[match.end() :] if match else location
        if not self.is_file or not Path(path).exists():
            name = "" if re.search("[:@?]", location) else f" {location}"
            schemes = ", ".join(_STREAM_SCHEMES)
            raise InputError(f"SOURCE{name} is neither a file nor a URL with one of {schemes}")
        self._url = f"file:{path}"

    def open_container(self, records: LogRecords) -> av.container.InputContainer:
        """`records` receives FFmpeg's log, which alone names a rejected certificate."""
        try:
            if self._scheme == "https":
                return self._open_https(records)
            return self._open_rtsp() if self._scheme.startswith("rtsp") else self._open({})
        except av.FFmpegError:
            if _has_certificate_error(records):
                raise SourceError(
                    "its certificate is untrusted, expired or for another host; "
                    "check --source-ca-file"
                ) from None
            raise

    def _open_https(self, records: LogRecords) -> av.container.InputContainer:
        """FFmpeg verifies a playlist's files by GnuTLS's own authorities, whatever the options."""
        try:
            container = self._open({})
            if container.format.name != "hls" or not self._ca_file:
                return container
            container.close()
        except av.FFmpegError:
            if not (_has_certificate_error(records) and any(r[1] == "hls" for r in records)):
                raise
        records.clear()
        assert self.timeout_s
        return self._open({}, "hls", PlaylistDownloader(self._ca_file, self.timeout_s).open_file)

    def _open_rtsp(self) -> av.container.InputContainer:
        """Use UDP if the camera refuses TCP, or confirms it with another transport."""
        try:
            return self._open(_RTSP_OPTIONS | _RTSP_TCP_OPTIONS)
        except av.FFmpegError as error:
            is_refused = error.errno == errno.EPROTONOSUPPORT
            if self._scheme == "rtsps" or not (is_refused or type(error) is av.InvalidDataError):
                raise
        return self._open(_RTSP_OPTIONS)

    def _open(
        self,
        options: dict[str, str],
        format_name: str | None = None,
        open_file: Callable[[str, int, dict[str, str]], object] | None = None,
    ) -> av.container.InputContainer:
        with warnings.catch_warnings(action="ignore", category=av.error.UnusedOptionWarning):
            return av.open(
                self._url,
                "r",
                format_name,
                container_options=self._options | options,
                timeout=self.timeout_s,
                io_open=open_file,
            )

    def is_recording(self, container: av.container.InputContainer, stream: av.VideoStream) -> bool:
        """Return whether the source has an end. A snapshot's URL gives a new picture each time."""
        name = container.format.name
        if not self.is_http or is_snapshot(container) or name == "mpjpeg":
            return self.is_file
        if name not in ("hls", "dash") and (container.size or 0) > 0:  # else it is a playlist's
            return True
        # A fragmented MP4 stream has the duration of the fragments that were read so far.
        brands = container.metadata.get("compatible_brands", "")
        is_fragmented = "mp4" in name and (not stream.frames or re.search("iso[56]|dash", brands))
        return bool(container.duration) and not is_fragmented


def is_snapshot(container: av.container.InputContainer) -> bool:
    return bool(container.format.name.endswith(("_pipe", "image2")))
