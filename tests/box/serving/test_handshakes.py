"""The order of TLS handshakes after a backlog."""

import contextlib
import select
import socket
import ssl
import time
from unittest.mock import Mock

from mirabel.box.serving.handshakes import HandshakeQueue
from tests.support.box_tls import create_tls_settings
from tests.support.serving import encode_request, run_server_process


def send_client_hello(port, context):
    outgoing = ssl.MemoryBIO()
    session = context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    client = socket.create_connection(("127.0.0.1", port), timeout=10)
    client.sendall(outgoing.read())
    return client


def test_client_that_has_left_gets_no_signature(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    with run_server_process(tmp_path, **settings) as server, contextlib.ExitStack() as stack:
        with server.pause(0):
            departed = stack.enter_context(send_client_hello(server.port, context))
            departed.shutdown(socket.SHUT_WR)
            waiting = stack.enter_context(send_client_hello(server.port, context))
        assert waiting.recv(1) == b"\x16"
        with contextlib.suppress(ConnectionResetError):
            assert departed.recv(1) == b""


def test_established_connection_does_not_wait_behind_handshakes(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    with run_server_process(tmp_path, **settings) as server, contextlib.ExitStack() as stack:
        established = server.connect(context)
        address = ("127.0.0.1", server.port)
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(300)]
        assert server.connect(context).send_request(encode_request("/v2")).status == 200
        outgoing, poller = ssl.MemoryBIO(), stack.enter_context(select.epoll())
        with contextlib.suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
        hello, last_client = outgoing.read(), clients[-1]
        assert established.send_request(encode_request("/v2")).status == 200
        with server.pause(0):
            for client in (*clients, established.socket):
                poller.register(client, select.EPOLLIN | select.EPOLLONESHOT)
            for client in clients:
                client.sendall(hello)
            established.socket.sendall(encode_request("/v2"))
        order = []  # epoll reports the sockets in the order in which they became readable
        while len(order) <= len(clients):
            events = poller.poll(10)
            assert events
            order += [descriptor for descriptor, _ in events]
        assert order.index(established.socket.fileno()) < 150
        assert order.index(last_client.fileno()) < 150


def test_slow_handshakes_leave_half_of_a_busy_loop_and_expire():
    loop, started = Mock(), []
    queue, (left, right) = HandshakeQueue(loop), socket.socketpair()
    with left, right:
        connections = {}
        for name, age_s in (("first", 0), ("second", 0), ("old", 5)):
            connection = connections[name] = Mock(socket=left)
            connection.read_client_hello = lambda name=name: (started.append(name), time.sleep(0.2))
            queue.add_connection(connection, time.monotonic() - age_s)
        assert queue.run_handshakes() and queue.run_handshakes()
        assert started == ["second"]
        loop.has_events.return_value = False
        assert queue.run_handshakes()
        assert started == ["second", "first"]
    now_s = time.monotonic()
    assert [key for key in connections if queue.has_waited_since(connections[key], now_s)] == [
        "old"
    ]
