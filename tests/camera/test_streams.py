"""Which sources are streams, and how a stream recovers."""

import contextlib
import http.server
import itertools
import threading
import time

import av
import pytest

from mirabel.camera.source import VideoSource
from mirabel.cluster.ports import PortReservation
from tests.support.videos import (
    add_numbered_stream,
    create_numbered_frame,
    generate_ticks,
    read_frame_number,
    run_mjpeg_camera,
    run_thread,
    write_numbered_video,
)

pytestmark = pytest.mark.untimed


class _FileHandler(http.server.SimpleHTTPRequestHandler):
    def send_header(self, keyword, value):
        if keyword == "Content-Length" and not self.server.sends_length:
            keyword, value = "Transfer-Encoding", "chunked"
        super().send_header(keyword, value)

    def copyfile(self, source, target):
        content = source.read()
        chunks = b"%x\r\n%s\r\n0\r\n\r\n" % (len(content), content)
        target.write(content if self.server.sends_length else chunks)

    def log_message(self, *_):
        self.server.paths.append(self.path)


@contextlib.contextmanager
def run_file_server(directory, sends_length=True):
    """Yield its URL, and the paths that it was asked for."""

    def create_handler(*arguments):
        return _FileHandler(*arguments, directory=directory)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), create_handler) as server:
        server.sends_length, server.paths = sends_length, []
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", server.paths
        finally:
            server.shutdown()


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
