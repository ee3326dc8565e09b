"""Video files, live streams and `mirabel camera` processes for tests."""

import contextlib
import http.server
import io
import json
import socket
import subprocess
import threading
import time
from urllib.parse import unquote

import av
import numpy as np
from PIL import Image

from mirabel.cluster.ports import PortReservation
from tests.support.commands import COMMAND
from tests.support.waiting import wait_until

FRAMES_PER_S = 25
PASSWORD = "hunter2"
_DURATION_MAX_S = 120


def create_picture(index):
    """Return RGB quadrants of four colours, of which one varies with `index`."""
    colours = [[(200, 30, 30), (30, 200, 30)], [(30, 30, 200), (20 + 7 * index % 220,) * 3]]
    return np.array(colours, np.uint8).repeat(48, 0).repeat(64, 1)


def add_video_stream(container, codec="libx264"):
    options = {"tune": "zerolatency", "g": "10", "crf": "10"} if codec == "libx264" else {}
    stream = container.add_stream(codec, FRAMES_PER_S, options)
    stream.cctx.width, stream.cctx.height = 128, 96
    stream.cctx.pix_fmt = "yuvj420p" if codec == "mjpeg" else "yuv420p"
    return stream


def encode_picture(stream, index, **conversion):
    frame = av.VideoFrame.from_ndarray(create_picture(index), "rgb24")
    frame = frame.reformat(format=stream.cctx.pix_fmt, **conversion)
    frame.pts = index
    return stream.encode(frame)


def write_video(path, frame_count, codec="libx264", configure=None, **conversion):
    with av.open(path, "w") as container:
        stream = add_video_stream(container, codec)
        if configure:
            configure(stream)
        for index in range(frame_count):
            container.mux(encode_picture(stream, index, **conversion))
        container.mux(stream.encode())
    return path


def create_numbered_frame(index):
    """Return a frame whose 4x4 cells are the bits of `index`, over a moving texture."""
    bits = (index >> np.arange(16) & 1).reshape(4, 4)
    texture = np.random.default_rng(0).integers(-12, 12, (48, 64)).repeat(2, 0).repeat(2, 1)
    grey = (60 + 130 * bits).repeat(24, 0).repeat(32, 1) + np.roll(texture, 2 * index, 1)
    frame = av.VideoFrame.from_ndarray(grey.astype(np.uint8)[..., None].repeat(3, 2), "rgb24")
    frame.pts = index
    return frame


def read_frame_number(frame):
    """Reverse `create_numbered_frame`. Return None if a cell is neither dark nor bright."""
    blocks = frame.to_ndarray(format="rgb24")[..., 1].reshape(4, 3, 8, 4, 4, 8).mean((2, 5))
    bits = blocks.mean((1, 3), keepdims=True) > 125
    if np.abs(blocks - (60 + 130 * bits)).max() > 30:
        return None
    return int(bits.ravel() @ (1 << np.arange(16)))


def add_numbered_stream(container, codec, b_frame_count=0, x264_parameters=""):
    """The stream has a keyframe every 10 frames."""
    options = {"g": "10", "bf": str(b_frame_count), "threads": "1"}
    if codec in ("libx264", "libx265"):
        parameters = f"keyint=10:scenecut=0:b-adapt=0:bframes={b_frame_count}:"
        parameters += x264_parameters if codec == "libx264" else "rc-lookahead=5:log-level=none"
        options |= {f"{codec[3:]}-params": parameters, "tune": "zerolatency", "crf": "18"}
    else:
        options |= (
            {"huffman": "default", "force_duplicated_matrix": "1"} if codec == "mjpeg" else {}
        )
        options |= {"sc_threshold": "1000000000"} if codec.startswith("mpeg") else {}
        options |= {"lag-in-frames": "0", "deadline": "realtime"} if "vpx" in codec else {}
        options |= {"qmin": "2", "qmax": "32" if "vpx" in codec else "6"}
    stream = container.add_stream(codec, FRAMES_PER_S, options)
    stream.cctx.width, stream.cctx.height = 128, 96
    stream.cctx.pix_fmt = "yuvj420p" if codec == "mjpeg" else "yuv420p"
    return stream


def write_numbered_video(path, indices, codec="libx264", muxer_options=None, **options):
    with av.open(path, "w", container_options=muxer_options or {}) as container:
        stream = add_numbered_stream(container, codec, **options)
        for index in indices:
            container.mux(stream.encode(create_numbered_frame(index)))
        container.mux(stream.encode())
    return path


def generate_ticks(stop, frames_per_s=FRAMES_PER_S):
    start_s = time.monotonic()
    for index in range(_DURATION_MAX_S * frames_per_s):
        if stop.wait(start_s + index / frames_per_s - time.monotonic()):
            return
        yield index


@contextlib.contextmanager
def run_thread(target):
    """`target` gets an event, and must return once it is set."""
    stop = threading.Event()
    thread = threading.Thread(target=target, args=(stop,))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def _is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def _send_pictures(container, stop):
    stream = add_video_stream(container)
    for index in generate_ticks(stop):
        container.mux(encode_picture(stream, index))


@contextlib.contextmanager
def run_rtsp_camera(directory, send_video=_send_pictures):
    """Yield a URL with a password, and the MediaMTX process that serves the video there."""
    with PortReservation() as ports:
        port = ports.reserve_port()
        permissions = [{"action": "publish"}, {"action": "read"}]
        settings = dict.fromkeys(("rtmp", "hls", "webrtc", "srt"), False) | {
            "logLevel": "error",
            "rtspAddress": f"127.0.0.1:{port}",
            "rtspTransports": ["tcp"],
            "authInternalUsers": [{"user": "admin", "pass": PASSWORD, "permissions": permissions}],
            "paths": {"door": {}},
        }
        (config_file := directory / "mediamtx.yml").write_text(json.dumps(settings))
        url = f"rtsp://admin:{PASSWORD}@127.0.0.1:{port}/door"

        def publish_video(stop):
            options = {"rtsp_transport": "tcp"}
            while not stop.wait(0.1):
                with (
                    contextlib.suppress(av.FFmpegError),
                    av.open(url, "w", "rtsp", container_options=options) as container,
                ):
                    send_video(container, stop)

        with subprocess.Popen(["mediamtx", config_file]) as server, run_thread(publish_video):
            try:
                wait_until(lambda: _is_listening(port))
                yield url, server
            finally:
                server.kill()


class _MjpegHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "multipart/x-mixed-replace; boundary=frame")
        self.end_headers()
        self.server.connection_count += 1
        stall_count = self.server.stall_count
        with contextlib.suppress(OSError):
            for index in generate_ticks(self.server.stop, self.server.frames_per_s):
                if self.server.stall_count == stall_count:
                    Image.fromarray(create_picture(index)).save(file := io.BytesIO(), "JPEG")
                    head = b"--frame\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n"
                    self.wfile.write(head % file.tell() + file.getvalue() + b"\r\n")

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def run_mjpeg_camera(frames_per_s=10):
    """Yield a URL and its server. Raising `stall_count` silences the open connections."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _MjpegHandler) as server:
        server.stop, server.frames_per_s = threading.Event(), frames_per_s
        server.connection_count = server.stall_count = 0
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/video?password={PASSWORD}", server
        finally:
            server.stop.set()
            server.shutdown()


class _FileHandler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        location = self.path.partition("?redirect=")[2]
        if not location:
            return super().do_GET()
        self.send_response(302)
        self.send_header("Location", unquote(location))
        return self.end_headers()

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
def run_file_server(directory, sends_length=True, tls_context=None):
    """Yield its URL, and the paths that it was asked for."""

    def create_handler(*arguments):
        return _FileHandler(*arguments, directory=directory)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), create_handler) as server:
        server.sends_length, server.paths = sends_length, []
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield (
                f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}",
                server.paths,
            )
        finally:
            server.shutdown()


class CameraProcess:
    def __init__(self, directory, name, *arguments, **options):
        self._output_file, self._log_file = directory / f"{name}.jsonl", directory / f"{name}.log"
        with self._output_file.open("w") as output, self._log_file.open("w") as log:
            command = [*COMMAND, "camera", "--id", name, *map(str, arguments)]
            self.process = subprocess.Popen(command, stdout=output, stderr=log, **options)

    def read_lines(self):
        return [json.loads(line) for line in self._output_file.read_text().split("\n")[:-1]]

    def read_log(self):
        return self._log_file.read_text()

    def wait_for_lines(self, key="answers", count=5):
        """Return the lines from now on, once `count` of them have `key`."""
        start = len(self.read_lines())
        wait_until(lambda: sum(key in line for line in self.read_lines()[start:]) >= count)
        return self.read_lines()[start:]

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        self.process.terminate()
        try:
            assert self.process.wait(30) == 0 or exception_type, self.read_log()
        finally:
            self.process.kill()
        assert PASSWORD not in self.read_log() + self._output_file.read_text()
        assert all(line.startswith("camera ") for line in self.read_log().splitlines())
