"""A pause at any point of the event loop must not make old input look new."""

import contextlib
import select
import signal
import socket
import sys
import threading
import time

import numpy as np
import pytest

from mirabel.box.serving import event_loop
from mirabel.box.serving.arrival import SO_TIMESTAMPNS
from mirabel.box.serving.http import HeadCache, encode_reply
from mirabel.box.serving.interruptible_poll import poll_until_interrupted
from tests.box.serving.test_connection_isolation import LocalPool
from tests.support.serving import encode_request

PAUSE_S = 0.02
TOLERANCE_S = PAUSE_S / 4


class DatedPool(LocalPool):
    """Each body is its request's index. `errors_s` is how much too late each was dated."""

    def __init__(self):
        super().__init__(None)
        self.sent_at_s, self.errors_s = [], []
        self.pool.heads = HeadCache(self.route_request, 1 << 14)

    def route_request(self, head):
        head.body_bytes_max = 1000
        return self.handle_request

    def handle_request(self, connection, body, arrival_s, now_s):
        self.errors_s.append(arrival_s - self.sent_at_s[int(bytes(body))])
        return encode_reply("done")

    def connect_tcp(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            self.clients.append(client := socket.create_connection(listener.getsockname()))
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.pool.add_connection(listener.accept()[0])
        return client

    def send_request(self, client, body_bytes=8):
        client.sendall(encode_request("/", str(len(self.sent_at_s)).encode().ljust(body_bytes)))
        self.sent_at_s.append(time.monotonic())


def run_with_pause(local, line_index, pause):
    """Call `pause` before one line of a loop iteration. Return whether that line was reached."""
    lines = []

    def trace_line(frame, event, argument):
        if not frame.f_code.co_filename.endswith(("/event_loop.py", "/connection.py")):
            return None
        if event == "line":
            lines.append(frame.f_lineno)
            if len(lines) == line_index + 1:
                pause()
        return trace_line

    previous_trace = sys.gettrace()
    sys.settrace(trace_line)
    try:
        local.run_loop(1)
    finally:
        sys.settrace(previous_trace)
    return len(lines) > line_index


def test_pause_before_any_line_of_the_loop_dates_no_request_too_late():
    def pause():
        for _ in range(2):
            for client in clients:
                local.send_request(client)
            time.sleep(PAUSE_S / 2)

    with contextlib.closing(DatedPool()) as local:
        clients, line_index, has_paused = [local.connect_tcp() for _ in range(2)], 0, True
        while has_paused:
            local.run_loop(3)
            local.send_request(clients[0])
            has_paused, line_index = run_with_pause(local, line_index, pause), line_index + 1
        assert len(local.errors_s) == len(local.sent_at_s) > 100
        assert max(local.errors_s) < TOLERANCE_S


@pytest.mark.parametrize("seed", range(3))
def test_backlog_of_several_reads_dates_no_request_too_late(monkeypatch, seed):
    monkeypatch.setattr("mirabel.box.serving.connection.READ_BYTES", 1000)
    generator = np.random.default_rng(seed)
    with contextlib.closing(DatedPool()) as local:
        client = local.connect_tcp()
        for _ in range(30):
            local.send_request(client, generator.integers(8, 900))
            time.sleep(PAUSE_S / 2)
            local.run_loop(int(generator.random() < 0.2))
        local.run_loop()
        assert len(local.errors_s) == 30
        assert max(local.errors_s) < TOLERANCE_S


@pytest.mark.parametrize("read_delay_s", [0.0, 0.001])
@pytest.mark.parametrize("has_event", [False, True])
def test_pause_of_a_long_poll_needs_no_sigcont(monkeypatch, has_event, read_delay_s):
    assert measure_error_after_freeze(monkeypatch, has_event, read_delay_s, 2) < TOLERANCE_S


def test_first_pipeline_of_a_box_with_a_target_is_dated_from_before_a_freeze(monkeypatch):
    assert measure_error_after_freeze(monkeypatch, False, 0.001, 0) < TOLERANCE_S


@pytest.mark.parametrize("ready_count", [0, 1, 2, 16, 40])
def test_interruptible_poll_reports_each_ready_descriptor_with_its_mask(ready_count):
    with contextlib.ExitStack() as stack:
        epoll, expected = stack.enter_context(select.epoll()), []
        for _ in range(ready_count):
            sender, receiver = map(stack.enter_context, socket.socketpair())
            epoll.register(receiver, select.EPOLLIN | select.EPOLLET)
            sender.send(b"input")
            expected.append((receiver.fileno(), select.EPOLLIN))
        assert poll_until_interrupted(epoll, 0.001) == expected


def measure_error_after_freeze(monkeypatch, has_event, read_delay_s, earlier_count):
    """As a freezer does, the pause interrupts the poll, or follows its return."""

    def pause(*_):
        for _ in range(2):
            time.sleep(PAUSE_S)
            local.send_request(shared)

    def poll_and_pause(epoll, timeout_s):
        time.sleep(PAUSE_S)
        local.send_request(other)
        events = epoll.poll(timeout_s)
        pause()
        return events

    with contextlib.closing(DatedPool()) as local, contextlib.ExitStack() as stack:
        other, shared = local.connect_tcp(), local.connect_tcp()
        for _ in range(earlier_count):
            local.send_request(shared)
        local.run_loop(3)
        if has_event:
            monkeypatch.setattr(event_loop, "poll_until_interrupted", poll_and_pause)
        else:
            stack.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, pause))
            arguments = (threading.get_ident(), signal.SIGUSR1)
            threading.Timer(0.2, signal.pthread_kill, arguments).start()
        local.loop.wait(time.monotonic() + 10, False, read_delay_s)
        local.run_loop(3)
        assert len(local.errors_s) == earlier_count + 2 + has_event
        return max(local.errors_s)
