"""A server with a latency target warms its path, and sheds load without parsing it."""

import socket
import time

import pytest

from mirabel.box.serving.connection import Connection
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.warm_up import REQUEST_COUNT
from mirabel.scheduling.host import HostModel
from tests.support.serving import create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

TARGET = {"serving": {"target_latency_ms": 90}}


@pytest.mark.parametrize("device", ["native", "metered"])
def test_warm_up_answers_requests_and_leaves_no_trace(tmp_path, monkeypatch, device):
    send_reply = Connection.send_reply

    def record_reply(connection, exchange, content, *arguments):
        with (tmp_path / "replies").open("ab") as file:
            file.write(content)
        return send_reply(connection, exchange, content, *arguments)

    monkeypatch.setattr(Connection, "send_reply", record_reply)
    options = {"device": device, "deadline_ms": 20_000, "policy_overrides": TARGET}
    with run_server_process(tmp_path, **options) as server:
        assert (tmp_path / "replies").read_bytes().count(b"HTTP/1.1 200") == REQUEST_COUNT
        assert not any(server.shared_state.offered)
        assert server.shared_state.cameras.list_cameras() == []
        assert server.read_metrics()["batches_total",] == 0
        assert server.read_log().count("model_swapped") == 1


def test_server_starts_even_if_its_warm_up_has_no_loopback_interface(tmp_path, monkeypatch):
    monkeypatch.setattr(socket, "create_server", lambda *_, **__: socket.socket(-2))
    with run_server_process(tmp_path, policy_overrides=TARGET) as server:
        assert server.send_request(encode_inference(create_images(1))).status == 200


def test_shed_requests_skip_admission_and_are_counted_once(tmp_path, monkeypatch):
    crowded, shedding = tmp_path / "crowded", tmp_path / "shedding"
    submit_requests = InferenceEngine.submit_requests

    def fail_while_shedding(*arguments):
        assert not shedding.exists()
        return submit_requests(*arguments)

    monkeypatch.setattr(InferenceEngine, "submit_requests", fail_while_shedding)
    monkeypatch.setattr(HostModel, "record_lateness", lambda *_: 5.0 * crowded.exists())
    monkeypatch.setattr("mirabel.box.serving.intake.MASK_AGE_MAX_S", 60)
    request = encode_inference(create_images(1), id="frame")
    options = {"device": "metered", "deadline_ms": 1000, "policy_overrides": TARGET}
    with run_server_process(tmp_path, **options) as server:
        state, clients = server.shared_state, [server.connect() for _ in range(70)]
        for client in clients:
            client.send_request(request)
        crowded.touch()
        wait_until(lambda: clients[0].send_request(request).status == 503)
        shedding.touch()
        time.sleep(0.2)  # a request is counted after its reply
        offered_count, refused_count = state.offered[0], state.refused[0]
        for pause_s in (0, 1.1):
            with server.pause(pause_s):
                for client in clients:
                    client.socket.sendall(request)
            for client in clients:
                assert client.read_reply().document["error"].startswith("refused: overload")
        metrics = server.read_metrics()
        assert (state.offered[0], state.refused[0]) == (offered_count + 140, refused_count + 70)
        assert metrics["late_requests_total", "refusal"] == 70
        shedding.unlink()
        crowded.unlink()
        wait_until(lambda: clients[0].send_request(request).status == 200)
