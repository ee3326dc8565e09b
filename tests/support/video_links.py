"""Live cameras that send numbered frames over a link that can stall, slow down or lose packets."""

import contextlib
import queue
import re
import socket
import socketserver
import threading
import time
import types
from urllib.parse import urlsplit

import av

from mirabel.camera.source import VideoSource
from mirabel.camera.timing import STALE_AGE_S
from mirabel.cluster.ports import PortReservation
from tests.support.videos import (
    FRAMES_PER_S,
    add_numbered_stream,
    create_numbered_frame,
    read_frame_number,
    run_rtsp_camera,
    run_thread,
)

_DATAGRAM_BYTES = 7 * 188
_ERROR_MAX_S = 0.5
_FAULT_DURATIONS_S = {"stall": 3.0, "slow": 4.0, "loss": 0.5}
_MUXER_OPTIONS = {"mp4": {"movflags": "empty_moov+default_base_moof+frag_every_frame"}}


class NumberedCamera:
    """Frame N is captured at `get_capture_time(N)`, whoever is connected."""

    def __init__(self, codec):
        self._codec, self._started_at_s = codec, time.monotonic()
        self.bytes_per_s, self.stalled_until_s, self.loss_count = float("inf"), 0.0, 0
        self.sent_bytes = 0

    def get_capture_time(self, number):
        return self._started_at_s + number / FRAMES_PER_S

    def send_video(self, container, stop):
        stream = add_numbered_stream(container, self._codec)
        first = int((time.monotonic() - self._started_at_s) * FRAMES_PER_S) + 1
        for number in range(first, first + 120 * FRAMES_PER_S):
            if stop.wait(self.get_capture_time(number) - time.monotonic()):
                return
            frame = create_numbered_frame(number)
            frame.pts = number - first
            container.mux(stream.encode(frame))

    def forward_packets(self, packets, send):
        free_at_s = 0.0
        for packet, may_be_lost in packets:
            self.sent_bytes += len(packet)
            free_at_s = max(free_at_s, time.monotonic() - 0.02, self.stalled_until_s)
            free_at_s += len(packet) / self.bytes_per_s
            time.sleep(max(0.0, free_at_s - time.monotonic()))
            if may_be_lost and self.loss_count:
                self.loss_count -= 1
            else:
                send(packet)

    def send_container(self, format_name, send, stop):
        chunks = queue.SimpleQueue()

        def write_chunks(content):
            for start in range(0, len(content), _DATAGRAM_BYTES):
                chunks.put((bytes(content[start : start + _DATAGRAM_BYTES]), True))

        def generate_chunks():
            while not stop.is_set():
                with contextlib.suppress(queue.Empty):
                    yield chunks.get(timeout=0.05)

        def encode_video(has_ended):
            options = {"flush_packets": "1"} | _MUXER_OPTIONS.get(format_name, {})
            options |= {"cluster_time_limit": "1"} if format_name == "matroska" else {}
            file = types.SimpleNamespace(write=write_chunks)
            with av.open(file, "w", format_name, container_options=options) as container:
                self.send_video(container, has_ended)

        with run_thread(encode_video), contextlib.suppress(OSError):
            self.forward_packets(generate_chunks(), send)


def _generate_rtsp_messages(file):
    while head := file.read(4):
        if head[:1] == b"$":
            yield head + file.read(int.from_bytes(head[2:])), head[1] == 0
            continue
        while not head.endswith(b"\r\n\r\n") and (line := file.readline()):
            head += line
        match = re.search(rb"Content-Length: (\d+)", head)
        yield head + file.read(int(match[1]) if match else 0), False


@contextlib.contextmanager
def _run_tcp_server(handle_connection):
    def handle(connection, *_):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            handle_connection(connection, stop)

    stop = threading.Event()
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handle) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server.server_address[1]
        finally:
            stop.set()
            server.shutdown()


@contextlib.contextmanager
def serve_camera(camera, directory, scheme, format_name):
    """Yield the URL of `camera`, behind its link."""

    def forward_rtsp(client, _):
        def forward_requests(_):
            with contextlib.suppress(OSError):
                while content := client.recv(1 << 16):
                    server.sendall(content)
                server.shutdown(socket.SHUT_RDWR)

        with socket.create_connection(("127.0.0.1", port)) as server, run_thread(forward_requests):
            camera.forward_packets(_generate_rtsp_messages(server.makefile("rb")), client.sendall)

    def send_stream(client, stop):
        if scheme == "http":
            client.recv(1 << 16)
            client.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
        camera.send_container(format_name, client.sendall, stop)

    def send_datagrams(stop):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            address = "127.0.0.1", port
            camera.send_container(format_name, lambda chunk: sender.sendto(chunk, address), stop)

    with contextlib.ExitStack() as stack:
        if scheme == "rtsp":
            url, _ = stack.enter_context(run_rtsp_camera(directory, camera.send_video))
            port = urlsplit(url).port
            yield url.replace(str(port), str(stack.enter_context(_run_tcp_server(forward_rtsp))))
        elif scheme == "udp":
            port = stack.enter_context(PortReservation()).reserve_port()
            stack.enter_context(run_thread(send_datagrams))
            yield f"udp://127.0.0.1:{port}"
        else:
            yield f"{scheme}://127.0.0.1:{stack.enter_context(_run_tcp_server(send_stream))}"


def check_faulty_link(directory, scheme, format_name, codec, fault):
    """Assert that pictures are intact and fresh, have their true index and time, and resume."""
    camera, messages = NumberedCamera(codec), []
    offsets, good_count = {}, 0  # a number minus its index, for each connection
    started_at_s = fault_at_s = None
    with serve_camera(camera, directory, scheme, format_name) as url:
        frames = VideoSource(url, 5.0, messages.append).generate_frames()
        with contextlib.closing(frames):
            for index, frame in enumerate(frames):
                now_s = time.monotonic()
                if now_s > camera.get_capture_time(40 * FRAMES_PER_S):
                    raise TimeoutError("the pictures have not resumed within 40 s")
                if fault_at_s and now_s > fault_at_s + _FAULT_DURATIONS_S[fault]:
                    camera.bytes_per_s = float("inf")
                    good_count = good_count + 1 if frame.picture else 0
                if frame.picture is None:
                    continue
                assert (number := read_frame_number(frame.picture)) is not None
                assert offsets.setdefault(len(messages), number - index) == number - index
                assert abs(frame.captured_at_s - camera.get_capture_time(number)) < _ERROR_MAX_S
                assert now_s - camera.get_capture_time(number) < STALE_AGE_S + _ERROR_MAX_S
                if started_at_s is None:
                    started_at_s, camera.sent_bytes = now_s, 0
                elif fault_at_s is None and now_s > started_at_s + 1.0:
                    fault_at_s, bytes_per_s = now_s, camera.sent_bytes / (now_s - started_at_s)
                    camera.bytes_per_s = bytes_per_s * (0.6 if fault == "slow" else 2.0)
                    camera.stalled_until_s = now_s + 1.5 * (fault == "stall")
                    camera.loss_count = int(fault == "loss")
                if good_count == 10:
                    return
