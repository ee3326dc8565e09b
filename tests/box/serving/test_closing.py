"""A request that crosses the server's close of its connection gets a refusal."""

import os
import select
import signal
import time

from tests.support.serving import create_images, encode_inference, run_server_process
from tests.support.waiting import is_ready

REQUEST = encode_inference(create_images(1))


def send_after_close(client):
    """Return the error of the reply to a request that is sent once the server has closed."""
    poller = select.poll()
    poller.register(client.socket, select.POLLRDHUP)
    assert poller.poll(10_000)
    reply = client.send_request(REQUEST)
    assert reply is not None
    assert (reply.status, reply.headers["connection"]) == (503, "close")
    return reply.document["error"]


def test_request_that_crosses_the_close_of_a_draining_box_gets_a_reply(tmp_path):
    with run_server_process(tmp_path) as server:
        client = server.connect()
        client.send_request(REQUEST)
        os.kill(server.pid, signal.SIGTERM)
        assert send_after_close(client).startswith("refused: draining")
        assert server.wait_for_exit() == 0


def test_request_that_crosses_the_idle_timeout_gets_a_reply(tmp_path):
    with run_server_process(tmp_path, idle_timeout_s=0.2) as server:
        assert send_after_close(server.connect()).startswith("refused: connections")


def test_request_that_crosses_an_eviction_gets_a_reply(tmp_path):
    with run_server_process(tmp_path, connection_count_max=1) as server:
        client = server.connect()
        client.send_request(REQUEST)
        time.sleep(0.3)
        server.connect()
        assert send_after_close(client).startswith("refused: connections")


def test_drain_replies_to_the_whole_listen_queue(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.acceptor._ACCEPT_COUNT_MAX", 8)
    with run_server_process(tmp_path) as server:
        with server.pause(0):
            clients = [server.connect() for _ in range(100)]
            for client in clients:
                client.socket.sendall(REQUEST)
            os.kill(server.pid, signal.SIGTERM)
        assert {client.read_reply().status for client in clients} <= {200, 503}


def test_drain_replies_to_the_expired_connections_of_a_pause(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.acceptor._EXPIRED_READ_COUNT", 1)
    with run_server_process(tmp_path, deadline_ms=300) as server:
        with server.pause(0.4):
            clients = [server.connect() for _ in range(200)]
            for client in clients:
                client.socket.sendall(REQUEST)
            os.kill(server.pid, signal.SIGTERM)
        assert {client.read_reply().status for client in clients} == {503}


def test_pipeline_that_crosses_the_close_of_a_draining_box_gets_all_replies(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.server._LINGER_S", 20)
    with run_server_process(tmp_path) as server:
        client = server.connect()
        client.send_request(REQUEST)
        os.kill(server.pid, signal.SIGTERM)
        assert is_ready(client.socket, 10)
        client.socket.sendall(REQUEST * 3)
        assert [client.read_reply().status for _ in range(3)] == [503] * 3
        client.close()
        assert server.wait_for_exit() == 0
