"""Download an HLS source's files for FFmpeg, which passes no TLS option on to their connections."""

import io
import re
import ssl
import urllib.request
from pathlib import Path
from urllib.parse import unquote, urljoin, urlsplit

import av

from mirabel.camera.box_client import CONNECTION_ERRORS

_FILE_BYTES_MAX = 256 << 20
_PLAYLIST_URL = re.compile(r'^[^#\s].*|(?<=URI=")[^"]+', re.MULTILINE)


def _resolve_urls(playlist: bytes, base_url: str) -> bytes:
    """FFmpeg does not learn of a redirect, and would resolve them against the former URL."""
    text = playlist.decode(errors="surrogateescape")
    text = _PLAYLIST_URL.sub(lambda url: urljoin(base_url, url[0]), text)
    return text.encode(errors="surrogateescape")


class PlaylistDownloader:
    def __init__(self, ca_file: Path | None, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._passwords = urllib.request.HTTPPasswordMgrWithDefaultRealm()
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file)),
            urllib.request.HTTPCookieProcessor(),
            urllib.request.HTTPDigestAuthHandler(self._passwords),
            urllib.request.HTTPBasicAuthHandler(self._passwords),
        )

    def open_file(self, url: str, _flags: int, options: dict[str, str]) -> io.BytesIO:
        """Log a failure as FFmpeg does, and return no bytes: PyAV would print an exception."""
        try:
            return io.BytesIO(self._download_file(url, options))
        except (*CONNECTION_ERRORS, ValueError) as error:
            if isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError):
                av.logging.log(av.logging.ERROR, "tls", "The certificate was rejected")
            av.logging.log(av.logging.WARNING, "hls", "Failed to open segment")
            return io.BytesIO()

    def _download_file(self, url: str, options: dict[str, str]) -> bytes:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https"):
            raise ValueError("the URL's scheme is neither http nor https")
        host = parts.netloc.rpartition("@")[2]
        if parts.username:
            credentials = unquote(parts.username), unquote(parts.password or "")
            # With no port, the password would also match a redirect from https to http.
            port = ":443" if parts.scheme == "https" and not parts.port else ""
            self._passwords.add_password(None, f"{parts.scheme}://{host}{port}/", *credentials)
        request = urllib.request.Request(parts._replace(netloc=host).geturl())
        start, end = int(options.get("offset", 0)), int(options.get("end_offset", 0))
        if end:
            request.add_header("Range", f"bytes={start}-{end - 1}")
        with self._opener.open(request, timeout=self._timeout_s) as response:
            content: bytes = response.read(_FILE_BYTES_MAX)
            if response.length or response.read(1):
                raise ValueError(f"the file is truncated, or has over {_FILE_BYTES_MAX} bytes")
            if response.url != request.full_url and content.startswith(b"#EXTM3U"):
                return _resolve_urls(content, response.url)
            return content[start:end] if end and response.status != 206 else content
