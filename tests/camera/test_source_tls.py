"""The verification of an https or rtsps source's certificate."""

import contextlib
import socketserver
import ssl
from unittest.mock import Mock

import pytest

from mirabel.camera.playlists import PlaylistDownloader
from mirabel.camera.source import VideoSource
from mirabel.security.certificates import create_authority, issue_certificate
from tests.support.commands import run_command
from tests.support.videos import PASSWORD, run_file_server, run_thread, write_numbered_video


class _ReportedError(Exception):
    pass


def raise_report(message):
    raise _ReportedError(message)


def create_server_context(directory, host):
    """Write its authority to `ca.pem`."""
    authority = create_authority("test")
    pair = issue_certificate(authority, "camera", [host])
    (directory / "ca.pem").write_bytes(authority.certificate_pem)
    (directory / "camera.pem").write_bytes(pair.certificate_pem + pair.key_pem)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "camera.pem")
    return context


@contextlib.contextmanager
def run_tls_server(directory, host):
    """Yield its port and the requests that it has read."""
    context, requests = create_server_context(directory, host), []

    def read_request(connection, *_):
        with contextlib.suppress(OSError), context.wrap_socket(connection, True) as stream:
            if request := stream.recv(4096):
                requests.append(request)

    def serve_requests(stop):
        while not stop.is_set():
            server.handle_request()

    with socketserver.TCPServer(("127.0.0.1", 0), read_request) as server:
        server.timeout = 0.02
        with run_thread(serve_requests):
            yield server.server_address[1], requests


@pytest.mark.parametrize("scheme", ["https", "rtsps"])
@pytest.mark.parametrize(
    ("host", "trust", "is_accepted"),
    [
        ("127.0.0.1", None, False),
        ("other.test", "option", False),
        ("127.0.0.1", "option", True),
        ("127.0.0.1", "system", True),
    ],
)
def test_only_a_verified_source_gets_a_request(
    tmp_path, monkeypatch, scheme, host, trust, is_accepted
):
    with run_tls_server(tmp_path, host) as (port, requests):
        if trust == "system":
            monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
        url = f"{scheme}://admin:{PASSWORD}@127.0.0.1:{port}/door"
        options = {"ca_file": tmp_path / "ca.pem"} if trust == "option" else {}
        with pytest.raises(_ReportedError) as error:
            next(VideoSource(url, 30.0, raise_report, **options).generate_frames())
    assert bool(requests) == is_accepted
    assert ("--source-ca-file" in str(error.value)) != is_accepted
    assert PASSWORD not in str(error.value)


@pytest.mark.parametrize(
    ("scheme", "expected"), [("rtsps", "cannot load CA certificates"), ("rtsp", "https or rtsps")]
)
def test_unusable_ca_file_is_an_error(scheme, expected):
    options = ["--box", "invalid", "--id", "a", "--source-ca-file", __file__]
    result = run_command("camera", f"{scheme}://127.0.0.1/door", *options, expected_status=2)
    assert expected in result.stderr


@pytest.mark.parametrize("is_trusted", [True, False])
def test_ca_file_applies_to_the_segments_of_a_playlist(tmp_path, is_trusted):
    other_context = create_server_context(tmp_path, "127.0.0.1")
    context = create_server_context(tmp_path, "127.0.0.1")
    write_numbered_video(tmp_path / "0.ts", range(5))
    with (
        run_file_server(tmp_path, tls_context=context) as (url, _),
        run_file_server(tmp_path, True, context if is_trusted else other_context) as (host, paths),
    ):
        playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:0.2,\n{host}/0.ts\n#EXT-X-ENDLIST\n"
        (tmp_path / "video.m3u8").write_text(playlist)
        source = VideoSource(f"{url}/video.m3u8", 30.0, raise_report, tmp_path / "ca.pem")
        if is_trusted:
            assert len(list(source.generate_frames())) == 5
        else:
            with pytest.raises(_ReportedError, match="--source-ca-file"):
                next(source.generate_frames())
    assert bool(paths) == is_trusted


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
def test_segments_are_relative_to_the_redirected_playlist(tmp_path, encoding):
    (directory := tmp_path / "door").mkdir()
    write_numbered_video(directory / "0.ts", range(5))
    playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:0.2,arrière\n0.ts\n#EXT-X-ENDLIST\n"
    (directory / "video.m3u8").write_text(playlist, encoding)
    context = create_server_context(tmp_path, "127.0.0.1")
    with run_file_server(tmp_path, tls_context=context) as (url, _):
        location = f"{url}/video.m3u8?redirect=%2Fdoor%2Fvideo.m3u8"
        source = VideoSource(location, 30.0, raise_report, tmp_path / "ca.pem")
        assert len(list(source.generate_frames())) == 5


@pytest.mark.parametrize("host", ["camera.example", "[::1]", "camera.example:8443"])
def test_password_of_an_https_playlist_is_not_offered_over_http(monkeypatch, host):
    downloader = PlaylistDownloader(None, 1.0)
    monkeypatch.setattr(downloader._opener, "open", Mock(side_effect=ConnectionRefusedError))
    downloader.open_file(f"https://admin:secret@{host}/video.m3u8", 0, {})
    find_password = downloader._passwords.find_user_password
    assert find_password("camera", f"https://{host}/0.ts") == ("admin", "secret")
    assert find_password("camera", f"http://{host.removesuffix(':8443')}/0.ts") == (None, None)
