"""What one connection can make the server hold, and what its failure affects."""

import contextlib
import gc
import math
import re
import select
import socket
import time
import weakref
from unittest.mock import Mock

import pytest

from mirabel.box.serving.arrival import SO_TIMESTAMPNS, ArrivalClock
from mirabel.box.serving.connection import ConnectionPool
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.http import HeadCache, HttpError, encode_head, encode_reply
from mirabel.box.serving.jobs import Job, JobRunner
from mirabel.box.serving.routes import Router
from mirabel.box.serving.settings import ServerSettings
from mirabel.security.tls import create_server_context
from tests.support.box_tls import (
    ALERT,
    APPLICATION_DATA,
    CLOSE_NOTIFY,
    HANDSHAKE,
    KEY_UPDATE,
    RecordClient,
    create_tls_settings,
)
from tests.support.serving import (
    INFER_PATH,
    SPEC,
    create_images,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import is_ready, wait_until

INFERENCE = encode_inference(create_images(1))
REQUEST = encode_request("/")
LARGE_REPLY = encode_head(200, 1 << 20) + bytes(1 << 20)


class LocalPool:
    """A connection pool in the test's own thread, with one handler for every request."""

    def __init__(self, handler, tls_context=None, **settings):
        self.loop, self.jobs = EventLoop(lambda: None), JobRunner(lambda now_s: 1.0, 1 << 20)
        heads = HeadCache(lambda head: lambda *arguments: handler(), 1 << 14)
        clock, settings = ArrivalClock(lambda: 0.0), ServerSettings(**settings)
        self.pool = ConnectionPool(self.loop, clock, heads, self.jobs, settings, tls_context)
        self.clients = []

    def connect(self, data):
        client, accepted = socket.socketpair()
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        self.clients.append(client)
        client.sendall(data)
        connection = self.pool.add_connection(accepted)
        connection.handle_events(select.EPOLLIN)
        return client, connection

    def run_loop(self, iteration_count=100):
        for _ in range(iteration_count):
            self.jobs.run_jobs()
            self.loop.wait(0.0, False)
            self.loop.handle_events()

    def close(self):
        for endpoint in (*self.clients, *self.pool.connections):
            endpoint.close()


@pytest.fixture
def create_pool():
    with contextlib.ExitStack() as stack:
        yield lambda *args, **kwargs: stack.enter_context(
            contextlib.closing(LocalPool(*args, **kwargs))
        )


def create_large_reply():
    time.sleep(0.001)  # ends the connection's time slice
    return LARGE_REPLY


def create_job():
    def generate_steps():
        yield 1e-6
        return encode_reply("done")

    return Job(generate_steps(), 1)


def test_reply_in_the_middle_of_a_key_update_affects_only_its_connection(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    with run_server_process(tmp_path, **settings) as server:
        other = server.connect(context)
        with contextlib.closing(RecordClient(server.port, context)) as client:
            request = client.encrypt_record(APPLICATION_DATA, INFERENCE)
            client.socket.sendall(request + client.encrypt_record(HANDSHAKE, KEY_UPDATE[:4]))
            client.read_to_end()
        assert "Traceback" not in server.read_log()
        assert other.send_request(INFERENCE).status == 200


def test_close_notify_ends_the_connection_after_the_pending_replies(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    with (
        run_server_process(tmp_path, **settings) as server,
        contextlib.closing(RecordClient(server.port, context)) as client,
    ):
        requests = client.encrypt_record(APPLICATION_DATA, INFERENCE * 3)
        client.socket.sendall(requests + client.encrypt_record(ALERT, CLOSE_NOTIFY))
        client.socket.sendall(bytes(1 << 20))
        poller = select.poll()
        poller.register(client.socket, select.POLLRDHUP)
        assert poller.poll(20_000)
        assert client.read_to_end().count(b"HTTP/1.1 200") == 3


def test_request_is_not_dated_by_a_later_close_notify(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    with (
        run_server_process(tmp_path, deadline_ms=500, **settings) as server,
        contextlib.closing(RecordClient(server.port, context)) as client,
    ):
        time.sleep(0.1)
        with server.pause(0):
            client.socket.sendall(client.encrypt_record(APPLICATION_DATA, INFERENCE))
            time.sleep(0.6)
            client.socket.sendall(client.encrypt_record(ALERT, CLOSE_NOTIFY))
        assert b"refused: stale" in client.read_to_end()
        assert server.shared_state.late_count[0] == 1


def test_incomplete_handshake_counts_as_buffered_and_times_out(tmp_path, create_pool):
    settings, _ = create_tls_settings(tmp_path)
    local = create_pool(Mock(), create_server_context(*settings.values()))
    local.connect(b"\x16\3\1\x20\0" + bytes(995))
    local.pool.handshakes.run_handshakes()
    assert local.pool.buffered_bytes == 1000
    local.pool.check_timeouts(time.monotonic() + 11)
    assert (local.pool.buffered_bytes, local.pool.connections) == (0, set())


def test_handshake_that_gets_no_turn_times_out(tmp_path, create_pool):
    settings, _ = create_tls_settings(tmp_path)
    local = create_pool(Mock(), create_server_context(*settings.values()))
    _, connection = local.connect(b"\x16\3\1\x20\0")
    local.pool.check_timeouts(time.monotonic() + 1)
    assert local.pool.connections == {connection}
    local.pool.check_timeouts(time.monotonic() + 11)
    assert not local.pool.connections


def test_refusal_follows_the_reply_of_a_queued_job(create_pool):
    local = create_pool(create_job)
    client, connection = local.connect(REQUEST + REQUEST[:5])
    connection.refuse(HttpError(503, "refused"))
    local.run_loop()
    replies = client.recv(1 << 16).split(b"HTTP/1.1 ")[1:]
    assert [reply[:3] for reply in replies] == [b"200", b"503"]


def test_exception_while_a_reply_is_sent_closes_only_its_connection(create_pool, monkeypatch):
    local = create_pool(create_job)
    local.connect(encode_request("/", headers=["Connection: close"]))
    client, connection = local.connect(REQUEST)
    monkeypatch.setattr(
        "mirabel.box.serving.connection.mark_last_reply", Mock(side_effect=MemoryError)
    )
    local.run_loop()
    assert local.pool.connections == {connection}
    assert client.recv(1 << 16) == encode_reply("done")


def test_buffered_requests_wait_while_replies_are_unread_and_none_is_lost(create_pool):
    handler = Mock(side_effect=create_large_reply)
    local = create_pool(handler)
    client, _ = local.connect(REQUEST * 10)
    local.run_loop()
    assert handler.call_count == 1
    received_bytes = 0
    while is_ready(client):
        received_bytes += len(client.recv(1 << 20))
        local.run_loop(3)
    assert received_bytes == 10 * len(LARGE_REPLY)
    assert local.pool.unsent_bytes == 0


def test_unread_replies_past_the_limit_close_the_longest_blocked_connection(create_pool):
    local = create_pool(create_large_reply, buffered_bytes_max=2 << 20)
    connections = [local.connect(REQUEST)[1] for _ in range(5)]
    assert local.pool.connections == set(connections[-2:])


def test_transfer_timeout_runs_from_the_first_unread_reply(create_pool):
    local = create_pool(create_large_reply)
    local.connect(REQUEST * 10)
    blocked_at_s = time.monotonic()
    local.run_loop()
    local.pool.check_timeouts(blocked_at_s + 10.0001)
    assert not local.pool.connections


def test_connections_that_time_out_together_do_not_block_the_loop(create_pool):
    def refuse_slowly(error):
        refused.append(error)
        time.sleep(0.001)

    local, refused = create_pool(Mock()), []
    for _ in range(100):
        local.connect(REQUEST[:5])[1].refuse = refuse_slowly
    local.pool.check_timeouts(time.monotonic() + 11)
    assert len(refused) < 50
    local.run_loop()
    assert len(refused) == 100


@pytest.mark.parametrize("request_count", [0, 1, 2, 5])
def test_every_pipelined_request_that_crosses_an_idle_close_gets_a_reply(
    create_pool, request_count
):
    local = create_pool(handler := Mock())
    client, connection = local.connect(b"")
    assert connection.close_if_idle(math.inf)
    client.sendall(REQUEST * request_count)
    local.run_loop()
    local.pool.check_timeouts(time.monotonic() + 1)
    assert not (local.pool.connections or handler.called)
    with client.makefile("rb") as file:
        assert file.read().count(b"HTTP/1.1 503") == max(request_count, 1)


def test_idle_close_of_a_client_that_does_not_pipeline_sends_its_fin_at_once(create_pool):
    """Until the FIN, aiohttp reuses the connection, and Node.js also discards the 503."""
    client, connection = create_pool(lambda: encode_reply("done")).connect(REQUEST)
    assert b"HTTP/1.1 200" in client.recv(1 << 16)
    assert connection.close_if_idle(math.inf)
    assert b"HTTP/1.1 503" in client.recv(1 << 16)
    assert client.recv(1, socket.MSG_DONTWAIT) == b""


@pytest.mark.parametrize("is_one_read", [False, True])
def test_idle_close_of_a_client_that_has_pipelined_refuses_its_pipeline(create_pool, is_one_read):
    local = create_pool(lambda: reply)
    reply = encode_reply("done") if is_one_read else Mock(content=None)
    client, connection = local.connect(REQUEST * (1 + is_one_read))
    local.run_loop()  # the first request may use up the connection's time slice
    if not is_one_read:
        client.sendall(REQUEST)
        local.run_loop()
        reply.content = encode_reply("done")
        connection.flush()
    assert connection.close_if_idle(math.inf)
    client.sendall(REQUEST * 3)
    local.run_loop()
    assert client.recv(1 << 16).count(b"HTTP/1.1 503") == 3


def test_evicted_connections_refuse_their_pipelines_and_hold_few_descriptors(create_pool):
    local = create_pool(Mock())
    clients = [local.connect(b"")[0] for _ in range(40)]
    time.sleep(0.3)
    assert [local.pool.evict_connection() for _ in range(41)] == [True] * 40 + [False]
    assert (len(local.pool.connections), len(local.pool.connections_by_descriptor)) == (0, 16)
    clients[-1].sendall(REQUEST * 3)
    local.run_loop()
    assert clients[-1].recv(1 << 16).count(b"HTTP/1.1 503") == 3
    local.pool.check_timeouts(time.monotonic() + 1)
    local.run_loop()
    assert not local.pool.connections_by_descriptor


def test_connection_with_unread_replies_is_not_idle(create_pool):
    _, connection = create_pool(create_large_reply).connect(REQUEST)
    assert not connection.close_if_idle(time.monotonic())


@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_request("/v3"),
        encode_request(INFER_PATH),
        encode_request("/v1/labels", b""),
        encode_request(INFER_PATH, b"", ["Inference-Header-Content-Length: x"]),
    ],
    ids=["404", "405", "401", "400"],
)
def test_cached_routing_error_does_not_keep_the_frames_of_its_request(request_bytes):
    listener = Mock(**{"getsockname.return_value": ("0.0.0.0", 0)})
    inference = Mock(**{"get_model.return_value.spec": SPEC})
    router = Router(ServerSettings(), listener, Mock(), Mock(), inference, Mock())
    heads = HeadCache(router.route_request, 1 << 14)

    def read_request():
        body = memoryview(bytes(100))
        heads.add_head(request_bytes)
        return weakref.ref(body)

    reference = read_request()
    gc.collect()
    assert reference() is None


def test_refusals_at_the_limits_are_counted(tmp_path):
    with run_server_process(tmp_path, connection_count_max=2, buffered_bytes_max=100) as server:
        with server.pause(0):
            clients = [server.connect() for _ in range(3)]
            for client in clients:
                client.socket.sendall(INFERENCE[:-1])
        assert [client.read_reply().status for client in clients] == [503] * 3
        with server.pause(0):
            for client in clients:
                client.close()
        wait_until(lambda: server.connect().send_request(INFERENCE).status == 200)
        text = server.clients[-1].send_request(encode_request("/metrics")).body.decode()
        assert 'refused_requests_total{reason="memory"} 2.0' in text
        assert re.search(r'refused_requests_total{reason="connections"} [1-9]', text)


def test_request_is_not_dated_by_a_fin_that_follows_the_poll(create_pool):
    local, arrivals_s = create_pool(Mock()), []

    def record_arrival(connection, body, arrival_s, now_s):
        arrivals_s.append(arrival_s)
        return encode_head(200, 0)

    local.pool.heads = HeadCache(lambda head: record_arrival, 1 << 14)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        local.clients.append(client := socket.create_connection(listener.getsockname()))
        local.pool.add_connection(listener.accept()[0])
    client.sendall(REQUEST)
    wait_until(lambda: local.run_loop(1) or arrivals_s)
    client.sendall(REQUEST)
    sent_s = time.monotonic()
    local.loop.wait(sent_s + 5, False)
    time.sleep(0.3)  # the server is stopped between its poll and its read
    client.shutdown(socket.SHUT_WR)
    local.loop.handle_events()
    assert arrivals_s[1] < sent_s + 0.1


def test_requests_of_a_shared_connection_go_before_later_ones_of_others(monkeypatch):
    def handle_request():
        handled.append(None)
        if len(handled) <= 30:  # a surge of later requests, on other connections
            others[len(handled) % len(others)].sendall(REQUEST)
        if len(handled) == 30:
            reply_counts.append(shared.recv(1 << 16).count(b"HTTP/1.1 200"))
        return encode_reply("done")

    monkeypatch.setattr("mirabel.box.serving.connection.READ_BYTES", len(REQUEST))
    handled, reply_counts = [], []
    with contextlib.closing(LocalPool(handle_request)) as local:
        shared, *others = [local.connect(b"")[0] for _ in range(31)]
        shared.sendall(REQUEST * 10)
        for client in others[-9:]:
            client.sendall(REQUEST)
        local.run_loop()
    assert reply_counts[0] == 10
