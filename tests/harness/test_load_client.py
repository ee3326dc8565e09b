"""The load generator's HTTP client, against sockets that the test answers by hand."""

import os
import resource
import socket
import time
from unittest.mock import Mock

import pytest

from mirabel.harness.history.requests import STATUS_NO_CONNECTION, STATUS_NO_REPLY
from mirabel.harness.load.client import STATUS_INVALID_REPLY, Endpoint, HttpClient
from mirabel.harness.load.messages import parse_reply
from tests.support.waiting import wait_until

REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello"


class Exchange:
    def __init__(self, listener):
        self.listener = listener
        self.endpoint = Endpoint(socket.AF_INET, listener.getsockname())
        self.client = HttpClient()
        self.replies = []

    def send_request(self, message=b"request"):
        self.client.send_request(
            self.endpoint,
            message,
            lambda _context, *reply: self.replies.append(reply),
            None,
            time.monotonic_ns(),
        )

    def accept_connection(self):
        connection = self.listener.accept()[0]
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection

    def wait_for_reply(self):
        wait_until(lambda: self.client.poll_replies() or self.replies, 5)
        return self.replies.pop()


@pytest.fixture
def exchange():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(5)
        yield Exchange(listener)


def test_reply_split_into_bytes_is_reassembled_and_the_connection_reused(exchange):
    exchange.send_request()
    with exchange.accept_connection() as server:
        for byte in REPLY:
            assert not exchange.replies
            server.send(bytes([byte]))
            exchange.client.poll_replies()
        assert exchange.wait_for_reply()[:2] == (200, b"hello")
        exchange.send_request()
        server.send(REPLY)
        assert exchange.wait_for_reply()[:2] == (200, b"hello")


def test_reply_is_timed_at_its_arrival_even_if_it_is_read_after_the_timeout(exchange):
    exchange.send_request()
    time.sleep(0.1)  # the kernel enables timestamps asynchronously
    exchange.client.poll_replies()
    with exchange.accept_connection() as server:
        server.send(REPLY)
        sent_ns = time.monotonic_ns()
        time.sleep(0.2)
        exchange.client.expire_requests(time.monotonic_ns())
        status, _, arrival_ns = exchange.wait_for_reply()
    assert status == 200
    assert arrival_ns < sent_ns + 100_000_000


def test_request_larger_than_the_socket_buffer_is_sent_whole(exchange):
    message = bytes(range(256)) * 40_000
    exchange.send_request(message)
    received = bytearray()
    with exchange.accept_connection() as server:
        while len(received) < len(message):
            exchange.client.poll_replies()
            received += server.recv(1 << 24)
    assert received == message


def test_failures_are_told_apart(exchange):
    exchange.send_request()
    exchange.accept_connection().close()
    assert exchange.wait_for_reply()[0] == STATUS_NO_REPLY

    exchange.send_request()
    with exchange.accept_connection():
        exchange.client.expire_requests(time.monotonic_ns())
        assert exchange.wait_for_reply()[0] == STATUS_NO_REPLY

    exchange.send_request()
    with exchange.accept_connection() as server:
        server.send(b"not HTTP\r\n\r\n")
        assert exchange.wait_for_reply()[0] == STATUS_INVALID_REPLY

    exchange.listener.shutdown(socket.SHUT_RDWR)
    exchange.send_request()
    assert exchange.wait_for_reply()[0] == STATUS_NO_CONNECTION
    assert exchange.client.pending_count == 0


def test_unanswered_requests_never_exhaust_the_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with socket.create_server(("127.0.0.1", 0), backlog=512) as listener:
        descriptor_count = len(os.listdir("/proc/self/fd"))  # noqa: PTH208
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count + 100, limits[1]))
        try:
            exchange = Exchange(listener)
            other = Endpoint(socket.AF_INET, listener.getsockname())
            exchange.client.open_connections(other, 50)
            for _ in range(50):
                exchange.send_request()
            assert not exchange.replies  # the idle connections were closed first
            for _ in range(250):
                exchange.send_request()
            assert len(exchange.replies) + exchange.client.pending_count == 300
            assert 50 < exchange.client.pending_count < 100
            exchange.client.expire_requests(time.monotonic_ns())
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert [reply[0] for reply in exchange.replies] == [STATUS_NO_REPLY] * 300


def test_silent_server_gets_few_new_connections_and_a_late_one_none(exchange, monkeypatch):
    monkeypatch.setattr("mirabel.harness.load.client.SILENT_CONNECTIONS_PER_S", 2)
    clock = Mock(monotonic_ns=lambda: now_ns, time_ns=time.time_ns)
    monkeypatch.setattr("mirabel.harness.load.client.time", clock)
    client, endpoint, statuses = HttpClient(), exchange.endpoint, {}

    def send_requests(indices):
        for index in indices:
            client.send_request(endpoint, b"%d" % index, record_reply, index, now_ns, 1000)

    def record_reply(index, status, *_):
        statuses[index] = status

    now_ns = 10**10
    send_requests(range(5))
    assert len(endpoint.descriptors) == 5  # a server that is on time has no limit
    now_ns += 1001
    send_requests(range(5, 10))
    assert (len(endpoint.descriptors), client.pending_count) == (7, 10)
    with exchange.accept_connection() as server:
        assert server.recv(9) == b"0"
        server.send(REPLY)
        wait_until(lambda: client.poll_replies() or statuses)
        assert server.recv(9) == b"9"
        now_ns += 1001
        client.poll_replies()
    assert statuses == {0: 200, 7: STATUS_NO_REPLY, 8: STATUS_NO_REPLY}
    now_ns += 900_000_000
    send_requests([10])
    assert (len(endpoint.descriptors), client.pending_count) == (7, 8)
    now_ns += 100_000_000
    send_requests([11])
    assert len(endpoint.descriptors) == 8


@pytest.mark.parametrize(
    ("status", "body", "expected"),
    [
        (200, b'{"id":"7","model_version":"3","outputs":[{"data":[2]}]}', (200, 3, 2)),
        (200, b'{"id":"7","model_version":"3","outputs":[{"data":[false,true]}]}', (200, 3, 2)),
        (200, b'{"id":"7","model_version":"3","outputs":[{"data":[0,1]}]}', (502, 0, 0)),
        (200, b'{"id":"7","model_version":"3","outputs":[{"data":[-1]}]}', (502, 0, 0)),
        (200, b'{"id":"8","model_version":"3","outputs":[{"data":[2]}]}', (502, 0, 0)),
        (200, b'{"id":"7","outputs":[{"data":[2]}]}', (502, 0, 0)),
        (200, b'{"id":"7","model_version":"new","outputs":[{"data":[2]}]}', (502, 0, 0)),
        (200, b'{"id":"7","model_version":"3","outputs":[]}', (502, 0, 0)),
        (503, b'{"error":"refused: overload"}', (503, 0, 0)),
        (503, b'{"error":"internal"}', (502, 0, 0)),
    ],
)
def test_reply_must_echo_the_id_and_name_a_version(status, body, expected):
    assert parse_reply(status, body, 7, 1) == (*expected[:2], (expected[2],), None)
