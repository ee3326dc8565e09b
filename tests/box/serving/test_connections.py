"""HTTP behaviour and limits of a real server."""

import gzip
import json
import select
import socket
import time
from contextlib import ExitStack, suppress
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box.serving.acceptor import Acceptor
from mirabel.box.serving.handshakes import HandshakeQueue
from mirabel.box.serving.server import create_listener
from mirabel.box.serving.settings import ServerSettings
from mirabel.common.errors import InputError
from mirabel.security.certificates import create_authority, issue_certificate
from mirabel.security.tls import create_client_context
from tests.support.serving import (
    INFER_PATH,
    create_config,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import is_ready, wait_until

IMAGE = create_images(1)
LIVE = encode_request("/v2/health/live")
LARGE_REPLY_REQUEST = encode_inference(IMAGE, id="é" * 1000)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_server_process(tmp_path_factory.mktemp("box")) as server:
        yield server


def test_pipelined_replies_are_in_order_and_only_malformed_requests_fail(server):
    requests = [
        encode_request(INFER_PATH, b"{")
        if index % 3 == 1
        else encode_inference(create_images(1 + index % 4, index), id=str(index))
        for index in range(300)
    ]
    client = server.connect()
    client.socket.sendall(b"".join(requests))
    client.socket.shutdown(socket.SHUT_WR)
    for index in range(300):
        reply = client.read_reply()
        assert reply.status == (400 if index % 3 == 1 else 200)
        if reply.status == 200:
            assert reply.document["id"] == str(index)
            expected = server.predict_probabilities(1, create_images(1 + index % 4, index))
            assert reply.document["outputs"][1]["data"] == pytest.approx(expected.ravel(), abs=1e-5)
    assert client.read_reply() is None


def test_invalid_json_values_fail_only_their_own_request_in_a_batch(server):
    bodies = [create_json_body(create_images(2, index)) for index in range(8)]
    bodies[3]["inputs"][0]["data"][-1] = 256
    requests = [encode_request(INFER_PATH, body) for body in bodies]
    requests[5] = encode_inference(create_images(2, 5))
    client = server.connect()
    with server.pause(0):
        client.socket.sendall(b"".join(requests))
    for index in range(8):
        document = client.read_reply().document
        if index == 3:
            assert "0 to 255" in document["error"]
        else:
            expected = server.predict_probabilities(1, create_images(2, index))
            assert document["outputs"][1]["data"] == pytest.approx(expected.ravel(), abs=1e-5)
    wait_until(lambda: sum(server.shared_state.backlog) == 0)


def test_raw_binary_request(server):
    request = encode_request(INFER_PATH, IMAGE.tobytes(), ["Inference-Header-Content-Length: 0"])
    reply = server.send_request(request)
    expected = server.predict_probabilities(1, IMAGE)[0]
    assert [o["parameters"]["binary_data_size"] for o in reply.document["outputs"]] == [8, 20]
    assert np.frombuffer(reply.body[-28:-20], "<i8") == expected.argmax()
    assert np.frombuffer(reply.body[-20:], "<f4") == pytest.approx(expected, abs=1e-5)


def test_expect_continue(server):
    request = encode_request(INFER_PATH, create_json_body(IMAGE), ["Expect: 100-continue"])
    head, separator, body = request.partition(b"\r\n\r\n")
    client = server.connect()
    assert client.send_request(head + separator).status == 100
    assert client.send_request(body).status == 200


def test_offer_to_upgrade_is_ignored(server):
    headers = ["Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c"]
    client = server.connect()
    for _ in range(2):
        reply = client.send_request(encode_request(INFER_PATH, create_json_body(IMAGE), headers))
        assert reply.status == 200


def test_chunked_body_that_offers_an_upgrade_is_read(server):
    headers = ["Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "Transfer-Encoding: chunked"]
    body = json.dumps(create_json_body(IMAGE)).encode()
    request = encode_request(INFER_PATH, headers=headers, method="POST")
    request += b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    client = server.connect()
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]


def test_replies_stay_in_order_behind_a_body_that_is_decoded_in_steps(server):
    large = encode_request(INFER_PATH, create_json_body(create_images(200), id="large"))
    last = encode_request(INFER_PATH, create_json_body(create_images(99)), ["Connection: close"])
    client = server.connect()
    client.socket.sendall((large + encode_inference(IMAGE, id="small")) * 2 + last)
    ids = [client.read_reply().document["id"] for _ in range(5)]
    assert ids == ["large", "small", "large", "small", ""]
    assert client.read_reply() is None


def test_connection_close_is_honoured(server):
    client = server.connect()
    request = encode_request(INFER_PATH, create_json_body(IMAGE), ["Connection: close"])
    reply = client.send_request(request + LIVE)
    assert (reply.status, reply.headers["connection"]) == (200, "close")
    assert client.read_reply() is None


def test_routing_errors_keep_the_connection(server):
    client = server.connect()
    assert client.send_request(encode_request("/v3")).status == 404
    assert client.send_request(encode_request(INFER_PATH)).headers["allow"] == "POST"
    bad_length = ["Inference-Header-Content-Length: -1"]
    assert client.send_request(encode_request(INFER_PATH, b"{}", bad_length)).status == 400
    client.socket.sendall(encode_request("/v2/", method="HEAD"))
    assert client.read_reply(has_body=False).status == 200
    assert client.send_request(LIVE).document == {"live": True}


def test_client_that_resets_does_not_affect_others(server):
    client = server.connect()
    client.socket.sendall(encode_inference(IMAGE) * 50 + b"POST /")
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
    client.close()
    assert server.send_request(encode_inference(IMAGE)).status == 200
    wait_until(lambda: sum(server.shared_state.backlog) == 0)


def send_until_blocked(server, client, request):
    """Pipeline `request` until the server stops reading, and return how many were sent whole."""
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
    pending, sent_bytes, offered = b"", 0, None
    while offered != (offered := server.shared_state.offered[0]):
        while is_ready(client.socket, 0.3, select.POLLOUT):
            pending = pending or request * 100
            count = client.socket.send(pending)
            pending, sent_bytes = pending[count:], sent_bytes + count
        # A server that was merely slow reads more of the pipeline before it answers this.
        assert server.send_request(encode_inference(IMAGE, "/v2/models/doors/infer")).status == 200
    return sent_bytes // len(request)


def test_client_that_does_not_read_is_not_read_either_and_loses_nothing(server):
    client = server.connect()
    count = send_until_blocked(server, client, LARGE_REPLY_REQUEST)
    assert {client.read_reply().status for _ in range(count)} == {200}


def test_swap_waits_for_a_slow_reader_and_serves_other_clients_meanwhile(tmp_path):
    with run_server_process(tmp_path, deadline_ms=60_000, transfer_timeout_s=600) as server:
        client, other = server.connect(), server.connect()
        request_count = send_until_blocked(server, client, LARGE_REPLY_REQUEST)
        server.announce_model(2)

        def is_pipeline_refused():
            assert other.send_request(encode_inference(IMAGE) * 2).document["model_version"] == "1"
            return "no_model" in other.read_reply().document.get("error", "")

        wait_until(is_pipeline_refused)  # so more slow readers cannot prolong the wait
        pinned = encode_inference(IMAGE, "/v2/models/doors/versions/1/infer")
        assert other.send_request(pinned).status == 200
        documents = [client.read_reply().document for _ in range(request_count)]
        versions = [item["model_version"] for item in documents if "error" not in item]
        assert all("refused: no_model" in item["error"] for item in documents if "error" in item)
        assert versions == sorted(versions)
        assert set(versions) == {"1", "2"}


def test_metadata_that_could_prolong_a_blocked_swap_is_refused(tmp_path):
    with run_server_process(tmp_path, deadline_ms=60_000, transfer_timeout_s=600) as server:
        client, other = server.connect(), server.connect()
        send_until_blocked(server, client, LARGE_REPLY_REQUEST)
        server.announce_model(2)
        inference, metadata = encode_inference(IMAGE), encode_request("/v2/models/doors")

        def is_refused(request):
            other.send_request(inference + request)
            return "no_model" in other.read_reply().document.get("error", "")

        wait_until(lambda: is_refused(inference))
        assert is_refused(metadata)
        assert other.send_request(metadata).document["versions"] == ["1"]


def test_client_that_never_reads_delays_a_swap_only_until_its_transfer_timeout(tmp_path):
    with run_server_process(tmp_path, transfer_timeout_s=3) as server:
        client = server.connect()
        with suppress(ConnectionError):  # on a slow host, the timeout comes first
            send_until_blocked(server, client, LARGE_REPLY_REQUEST)
        server.serve_model(2)
        with pytest.raises(ConnectionError):
            client.socket.sendall(LARGE_REPLY_REQUEST * 1000)
        assert server.send_request(encode_inference(IMAGE)).document["model_version"] == "2"


def test_slow_and_idle_clients_are_disconnected(tmp_path):
    with run_server_process(tmp_path, transfer_timeout_s=0.2, idle_timeout_s=0.6) as server:
        idle, slow = server.connect(), server.connect()
        for byte in LIVE[:-1]:
            slow.socket.send(bytes([byte]))
            if is_ready(slow.socket, 0.05):
                break
        assert slow.read_reply().status == 408
        assert idle.read_reply().status == 503
        assert idle.read_reply() is None


def test_connection_limit_evicts_idle_connections_and_never_busy_ones(tmp_path):
    with run_server_process(tmp_path, connection_count_max=2) as server:
        used, unused = server.connect(), server.connect()
        assert used.send_request(LIVE).status == 200
        time.sleep(0.3)
        newcomer = server.connect()
        assert newcomer.send_request(LIVE).status == 200
        assert unused.read_reply().status == 503
        assert unused.read_reply() is None
        with server.pause(0.3):
            excess = server.connect()
            for client in (used, newcomer, excess):
                client.socket.sendall(LIVE)
        assert [client.read_reply().status for client in (used, newcomer, excess)] == [
            200,
            200,
            503,
        ]


def test_listen_queue_is_read_without_a_pause_while_its_requests_can_be_answered():
    pool = Mock(connections=(), settings=ServerSettings(), handshakes=HandshakeQueue(Mock()))
    with socket.create_server(("127.0.0.1", 0), backlog=600) as listener, ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        pool.add_connection.side_effect = lambda client: client.close() or Mock()
        acceptor = Acceptor(listener, pool, deadline_s=60)
        acceptor.accept_connections()
        while acceptor.resume_at_s <= time.monotonic():
            acceptor.accept_connections()
    assert pool.add_connection.call_count == 400


def test_buffer_limit_evicts_the_oldest_incomplete_request(tmp_path):
    request = encode_inference(create_images(200))
    with run_server_process(tmp_path, buffered_bytes_max=200_000) as server:
        holder = server.connect()
        holder.socket.sendall(request[:-1])
        time.sleep(0.2)
        assert [server.send_request(request).status for _ in range(2)] == [200, 200]
        assert "refused: memory" in holder.read_reply().document["error"]


def test_plaintext_off_loopback_needs_consent(tmp_path):
    config = create_config(tmp_path, host="192.0.2.1")
    with pytest.raises(InputError, match="allow_plaintext"):
        create_listener(config)


def test_tls(tmp_path):
    authority = create_authority("test")
    authority_file = tmp_path / "ca.pem"
    authority_file.write_bytes(authority.certificate_pem)
    pair = issue_certificate(authority, "box", ["127.0.0.1"])
    files = {"certificate_file": tmp_path / "box.pem", "key_file": tmp_path / "box.key"}
    files["certificate_file"].write_bytes(pair.certificate_pem)
    files["key_file"].write_bytes(pair.key_pem)
    with run_server_process(tmp_path, **files) as server:
        assert server.send_request(LIVE[:5] + bytes(100)) is None
        client = server.connect(create_client_context(authority_file))
        client.socket.sendall(encode_inference(create_images(256)) * 3)
        assert [client.read_reply().status for _ in range(3)] == [200] * 3
        assert (
            client.send_request(encode_request("/v2", headers=["Connection: close"])).status == 200
        )
        assert client.read_reply() is None


def test_plain_body_is_invalid_under_the_head_of_an_earlier_compressed_one(server):
    head, _, body = encode_inference(create_images(1)).partition(b"\r\nContent-Length")
    head += b"\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n"
    body = body.partition(b"\r\n\r\n")[2]
    for content, status in ((gzip.compress(body), 200), (body, 400)):
        request = head + b"%x\r\n%b\r\n0\r\n\r\n" % (len(content), content)
        assert server.send_request(request).status == status
