"""Which sources are streams, and how a stream recovers."""

import base64
import contextlib
import itertools
import re
import socketserver
import threading
import time
from pathlib import Path
from urllib.parse import quote

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.cluster.ports import PortReservation
from tests.support.videos import (
    FRAMES_PER_S,
    add_numbered_stream,
    create_numbered_frame,
    generate_ticks,
    read_frame_number,
    run_file_server,
    run_mjpeg_camera,
    run_rtsp_camera,
    run_thread,
    write_numbered_video,
)

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


def read_frames(url, count, timeout_s=5.0):
    with contextlib.closing(VideoSource(url, timeout_s, print).generate_frames()) as frames:
        return list(itertools.islice(frames, count))


@pytest.mark.parametrize(
    ("name", "movflags", "sends_length", "is_recording"),
    [
        ("clip.mp4", "empty_moov+default_base_moof+frag_every_frame", False, False),
        ("clip.mp4", "frag_keyframe", False, False),
        ("clip.mp4", "faststart", False, True),
        ("clip.mp4", "empty_moov+frag_every_frame", True, True),
        ("clip.h264", None, True, True),
        ("clip.ts", None, True, True),
        ("clip.ts", None, False, False),
    ],
)
def test_only_a_source_with_an_end_plays_once(tmp_path, name, movflags, sends_length, is_recording):
    write_numbered_video(
        tmp_path / name, range(5), muxer_options=movflags and {"movflags": movflags}
    )
    with run_file_server(tmp_path, sends_length) as (url, _):
        assert len(read_frames(f"{url}/{name}", 6)) == (5 if is_recording else 6)


def test_live_playlist_plays_at_its_own_speed_with_capture_times(tmp_path):
    write_numbered_video(tmp_path / "0.ts", range(20))
    (tmp_path / "live.m3u8").write_text("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:0.8,\n0.ts\n")
    with run_file_server(tmp_path) as (url, _):
        frames = read_frames(f"{url}/live.m3u8", 15, timeout_s=2.0)
    assert [read_frame_number(frame.picture) for frame in frames] == list(range(15))
    assert frames[-1].captured_at_s - frames[0].captured_at_s == pytest.approx(14 / 25, abs=0.1)


def test_http_proxy_gets_no_request(tmp_path, monkeypatch):
    with run_file_server(tmp_path) as (proxy_url, paths), run_mjpeg_camera(50) as (url, _):
        monkeypatch.setenv("http_proxy", proxy_url)
        monkeypatch.setenv("no_proxy", "")
        frames = VideoSource(url, 5.0, pytest.fail).generate_frames()
        with contextlib.closing(frames):
            next(frames)
    assert not paths


def test_stream_recovers_after_its_video_moves_to_another_program():
    has_moved, messages = threading.Event(), []

    def send_video(stop):
        ticks, end_s = generate_ticks(stop), time.monotonic() + 20
        for pid in (256, 300):
            options = {
                "mpegts_start_pid": str(pid),
                "mpegts_service_id": str(pid),
                "flush_packets": "1",
            }
            with av.open(
                f"{url}?pkt_size=1316", "w", "mpegts", container_options=options
            ) as output:
                stream = add_numbered_stream(output, "libx264")
                for index in ticks:
                    output.mux(stream.encode(create_numbered_frame(index + 1000 * (pid == 300))))
                    if (pid == 256 and has_moved.is_set()) or time.monotonic() > end_s:
                        break

    def report(message):
        messages.append(message)
        assert len(messages) <= 2

    with PortReservation() as ports:
        url = f"udp://127.0.0.1:{ports.reserve_port()}"
        frames = VideoSource(url, 1.0, report).generate_frames()
        with run_thread(send_video), contextlib.closing(frames):
            for frame in frames:
                has_moved.set()
                if frame.picture and read_frame_number(frame.picture) >= 1000:
                    break
    assert messages[0] == "the source has failed (no video for 1 s); reconnecting"


def record_rtsp_requests(credentials, create_reply):
    """Return the requests of one attempt. `create_reply` gives a status, headers and a body."""
    requests = []

    def reply_to_requests(connection, *_):
        while request := connection.recv(1 << 16).decode():
            requests.append(request)
            status, headers, body = create_reply(request)
            sequence = re.search(r"CSeq: (\d+)", request)[1]
            head = f"RTSP/1.0 {status}\r\nCSeq: {sequence}\r\nContent-Length: {len(body)}\r\n"
            connection.sendall(f"{head}{headers}\r\n{body}".encode())

    def stop_reconnecting(message):
        raise InterruptedError(message)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), reply_to_requests) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        url = f"rtsp://{credentials}127.0.0.1:{server.server_address[1]}/door"
        try:
            with pytest.raises(InterruptedError):
                next(VideoSource(url, 5.0, stop_reconnecting).generate_frames())
        finally:
            server.shutdown()
    return "".join(requests)


@pytest.mark.parametrize("tcp_status", ["200 OK", "461 Unsupported Transport"])
def test_rtsp_falls_back_to_udp(tcp_status):
    def create_reply(request):
        if request.startswith("SETUP"):
            status = tcp_status if "RTP/AVP/TCP" in request else "503 Service Unavailable"
            return status, "Transport: RTP/AVP;unicast\r\n", ""
        return "200 OK", "", "v=0\r\nm=video 0 RTP/AVP 26\r\n" * request.startswith("DESCRIBE")

    transports = re.findall(r"Transport: RTP/AVP/(\w+)", record_rtsp_requests("", create_reply))
    assert transports == ["TCP", "UDP"]


def test_password_that_is_encoded_by_the_manual_is_unchanged():
    manual = (Path(__file__).parents[2] / "docs" / "video.md").read_text()
    characters = re.findall("`(.)`", re.search("Percent-encode (.*) in a password", manual)[1])
    password = "Bus%4ever@a/b?c#d"
    encoded = "".join(quote(item, safe="") if item in characters else item for item in password)
    reply = "401 Unauthorized", 'WWW-Authenticate: Basic realm="camera"\r\n', ""
    requests = record_rtsp_requests(f"admin:{encoded}@", lambda _: reply)
    assert base64.b64encode(f"admin:{password}".encode()).decode() in requests


def test_first_frame_of_a_slow_rtsp_camera_has_its_true_time(tmp_path):
    """The opening reads several frames ahead, and the first has no timestamp."""
    capture_times_s = {}

    def send_video(container, stop):
        stream = add_numbered_stream(container, "libx264", x264_parameters="keyint=1")
        for index in generate_ticks(stop, 2):
            capture_times_s[index] = time.monotonic()
            frame = create_numbered_frame(index)
            frame.pts = index * FRAMES_PER_S // 2
            container.mux(stream.encode(frame))

    with run_rtsp_camera(tmp_path, send_video) as (url, _):
        frames = VideoSource(url, 5.0, print).generate_frames()
        with contextlib.closing(frames):
            frame = next(frame for frame in frames if frame.picture)
    # FFmpeg's parser holds each frame for 0.5 s.
    assert frame.captured_at_s - capture_times_s[read_frame_number(frame.picture)] < 1.4
