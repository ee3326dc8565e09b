"""Repeated requests and small label posts skip the general parser, with the same results."""

import contextlib
import socket
import time
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box.serving import inference, replay
from mirabel.box.serving.batches import Inference, LoadedModel
from mirabel.box.serving.connection import Connection
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.labels import LabelEndpoint
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import TaskSpec
from tests.support.box_tls import (
    ALERT,
    APPLICATION_DATA,
    CLOSE_NOTIFY,
    RecordClient,
    create_tls_settings,
)
from tests.support.serving import SPEC, create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

SEATS = TaskSpec("seats", 7)
LABEL_OUTPUT = [{"name": "label"}]


def test_cameras_that_alternate_are_parsed_once_each(tmp_path, monkeypatch):
    parse_request, parsed_texts = inference.parse_request, []

    def parse_three_requests(text):
        parsed_texts.append(text)
        assert len(parsed_texts) <= 3
        return parse_request(text)

    monkeypatch.setattr(inference, "parse_request", parse_three_requests)
    with run_server_process(tmp_path) as server:
        client = server.connect()
        for index in range(12):
            image, parameters = create_images(1, index), {"camera": f"door{index % 3}"}
            fields = {"id": f"%d {index:02}", "parameters": parameters, "outputs": LABEL_OUTPUT}
            document = client.send_request(encode_inference(image, **fields)).document
            expected = server.predict_probabilities(1, image).argmax(axis=1).tolist()
            assert (document["id"], document["outputs"][0]["data"]) == (fields["id"], expected)
        names = [item.name for item in server.shared_state.cameras.list_cameras()]
        assert names == ["door0", "door1", "door2"]


@pytest.mark.parametrize(
    ("device", "has_tls"), [("native", False), ("metered", False), ("metered", True)]
)
def test_repeated_requests_need_no_parser_and_get_their_own_answers(
    tmp_path, monkeypatch, device, has_tls
):
    settings, context = create_tls_settings(tmp_path) if has_tls else ({}, None)
    handle_input = Connection.handle_input

    def fail_after_warm_up(*arguments):
        assert not (tmp_path / "warm").exists()
        handle_input(*arguments)

    def exchange_requests(seed):
        images = create_images(len(clients), seed)
        with server.pause(0):
            for index, client in enumerate(clients):
                image = images[index : index + 1]
                client.socket.sendall(encode_inference(image, id=f"{seed}-{index:02}"))
        for index, expected in enumerate(server.predict_probabilities(1, images)):
            document = clients[index].read_reply().document
            assert document["id"] == f"{seed}-{index:02}"
            np.testing.assert_allclose(document["outputs"][1]["data"], expected, atol=1e-5)

    monkeypatch.setattr(Connection, "handle_input", fail_after_warm_up)
    with run_server_process(tmp_path, device=device, deadline_ms=20_000, **settings) as server:
        clients = [server.connect(context) for _ in range(70)]
        exchange_requests(0)
        (tmp_path / "warm").touch()
        exchange_requests(1)
        assert server.shared_state.offered[0] == 140


@pytest.mark.parametrize(
    ("ending", "answer_count"), [("close_notify", 2), ("pipeline", 3), ("forgery", 1)]
)
def test_tls_records_after_a_repeated_request_keep_their_effect(tmp_path, ending, answer_count):
    settings, context = create_tls_settings(tmp_path)
    request = encode_inference(create_images(1))
    with (
        run_server_process(tmp_path, deadline_ms=20_000, **settings) as server,
        contextlib.closing(RecordClient(server.port, context)) as client,
    ):
        client.socket.sendall(client.encrypt_record(APPLICATION_DATA, request))
        wait_until(lambda: server.shared_state.offered[0] and not server.shared_state.backlog[0])
        records = client.encrypt_record(APPLICATION_DATA, request)
        if ending == "pipeline":
            records += client.encrypt_record(APPLICATION_DATA, request)
        records += client.encrypt_record(ALERT, CLOSE_NOTIFY)
        if ending == "forgery":
            records = records[:-16] + bytes(16)
        client.socket.sendall(records)
        assert client.read_to_end().count(b"HTTP/1.1 200") == answer_count
        assert "connection_failed" not in server.read_log()


def test_repeated_request_still_closes_its_connection_or_pins_its_version(tmp_path):
    plain = encode_inference(create_images(1))
    closing = plain.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
    pinned = plain.replace(b"/infer", b"/versions/1/infer", 1)
    with run_server_process(tmp_path) as server:
        for client in [server.connect() for _ in range(3)]:
            assert [client.send_request(item).status for item in (pinned, closing)] == [200, 200]
            assert client.socket.recv(1) == b""
        server.serve_model(2)
        client = server.connect()
        assert [client.send_request(item).status for item in (plain, pinned)] == [200, 404]


def test_template_of_an_earlier_model_admits_no_request_for_a_removed_task(tmp_path):
    with run_server_process(tmp_path) as server:
        model, server.model = server.model, server.model.replace_tasks((*SPEC.tasks, SEATS))
        server.serve_model(2)
        client = server.connect()
        request = encode_inference(create_images(1), "/v2/models/seats/infer")
        assert [client.send_request(request).status for _ in range(3)] == [200] * 3
        server.model = model
        server.serve_model(3)
        assert client.send_request(request).status == 404


def test_batches_that_share_a_pass_get_their_own_results(monkeypatch):
    model, images, results = load_model(SPEC), create_images(6), []
    prepared = model.prepare(model.initialize_weights(0))
    loaded = LoadedModel(1, 0, model, prepared, Mock(read_model=lambda: None))
    monkeypatch.setattr(replay, "compute_batch", Mock(wraps=replay.compute_batch))
    batches = []
    for rows in np.split(images, [1, 3]):
        request = Inference((0, 2), len(rows), 0.0, 1.0, rows.tobytes(), False, None, None, True, 0)
        batches.append(replay.MeteredBatch(loaded, [request], 1.0, 0.0))
    queue = replay.Replay(Mock(), lambda _, result: results.append(result))
    *queue.ended, queue.running = batches
    queue.answer_batches()
    assert len(results) == 2
    queue.ended, queue.running = [queue.running], None
    queue.answer_batches()
    assert replay.compute_batch.call_count == 1
    for rows, result in zip(np.split(images, [1, 3]), results, strict=True):
        expected = prepared.predict_all(rows)[:, [0, 2]].swapaxes(0, 1).reshape(2 * len(rows), -1)
        np.testing.assert_allclose(result.probabilities[: len(expected)], expected, atol=1e-5)
        assert result.labels[: len(expected)] == expected.argmax(axis=1).tolist()


def test_first_labels_of_recent_answers_need_no_job(tmp_path, monkeypatch):
    monkeypatch.delattr(LabelEndpoint, "apply_labels")
    with run_server_process(tmp_path) as server:
        token = server.request_token(create_images(2), "/v2/models/_all/infer")
        server.request_token(create_images(1, seed=1), request_id="other")
        entries = [{"token": token, "task": task, "label": [0, 1]} for task in ("doors", "hazards")]
        counts = server.post_labels(*entries, {"id": "other", "label": 4})
        assert counts == {"accepted": 3, "unknown": 0}
        examples = server.shared_state.read_examples()
        assert examples.task_indices.tolist() == [1, 1, 2, 2, 0]
        assert examples.labels.tolist() == [0, 1, 0, 1, 4]


def test_delayed_read_also_reports_the_input_that_arrives_meanwhile(monkeypatch):
    loop, pairs, reported = EventLoop(lambda: None), [socket.socketpair() for _ in range(2)], []
    for index, (_, receiver) in enumerate(pairs):
        loop.register(receiver.fileno(), lambda _, index=index: reported.append(index))
    loop.wait(0.0, False)
    loop.handle_events()
    reported.clear()
    sleep = time.sleep

    def poll_slowly(epoll, timeout_s):
        sleep(0.002)
        pairs[0][0].send(b"first")
        return epoll.poll(timeout_s)

    monkeypatch.setattr("mirabel.box.serving.event_loop.poll_until_interrupted", poll_slowly)
    monkeypatch.setattr(time, "sleep", lambda _: pairs[1][0].send(b"second"))
    loop.wait(time.monotonic() + 60, False, 0.075)
    loop.handle_events()
    assert reported == [0, 1]
    assert loop.delayed_until_s == loop.unread_since_s + 0.075
    for endpoint in sum(pairs, ()):
        endpoint.close()
