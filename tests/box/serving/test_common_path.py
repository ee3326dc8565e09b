"""Repeated requests and small label posts skip the general parser, with the same results."""

import socket
import time

from mirabel.box.serving import inference
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.labels import LabelEndpoint
from tests.support.serving import create_images, encode_inference, run_server_process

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
    sleep, poll = time.sleep, loop._epoll.poll

    class SlowEpoll:
        def poll(self, timeout_s, event_count_max):
            if timeout_s:
                sleep(0.002)
                pairs[0][0].send(b"first")
            return poll(timeout_s, event_count_max)

    monkeypatch.setattr(loop, "_epoll", SlowEpoll())
    monkeypatch.setattr(time, "sleep", lambda _: pairs[1][0].send(b"second"))
    loop.wait(time.monotonic() + 60, False, 0.075)
    loop.handle_events()
    assert reported == [0, 1]
    assert loop.delayed_until_s == loop.unread_since_s + 0.075
    for endpoint in sum(pairs, ()):
        endpoint.close()
