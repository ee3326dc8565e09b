"""A label names its frame by the answer's token, or by an id that cannot name another frame."""

import errno
import functools
import gzip
import json
import shutil
import uuid

import numpy as np
import pytest

from mirabel.box.storage.frame_segments import Segment
from mirabel.box.storage.frames import FrameStore
from mirabel.box.storage.label_tokens import is_uuid
from tests.box.serving.test_label_durability import LabelDisk, read_logged_labels
from tests.support.serving import (
    INFER_PATH,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)

ACCEPTED, UNKNOWN = {"accepted": 1, "unknown": 0}, {"accepted": 0, "unknown": 1}
AMBIGUOUS = {"accepted": 0, "unknown": 0, "ambiguous": 1}
ALL_PATH = "/v2/models/_all/infer"
UUID = "8f14e45f-ceea-467f-a0e6-0c1d2b3a4f5e"
STORES = {
    "memory": {},
    "both": {"stored_frames": {}},
    "disk": {"stored_frames": {}, "label_store_bytes_max": 1},
}

run_server = functools.partial(run_server_process, unique_request_ids=False)


@pytest.fixture(params=STORES)
def server(request, tmp_path):
    with run_server(tmp_path, **STORES[request.param]) as server:
        yield server


def test_each_answer_to_a_reused_id_gets_its_own_label_once(server):
    images = create_images(3)
    tokens = [server.request_token(image[None]) for image in images]
    assert "label_token" not in server.send_request(encode_inference(images)).document["parameters"]
    for expected in (ACCEPTED, UNKNOWN):
        for index in (2, 0, 1):
            assert server.post_labels({"token": tokens[index], "label": index}) == expected
    examples = server.shared_state.read_examples()
    np.testing.assert_array_equal(examples.inputs, images[examples.labels])
    assert examples.labels.tolist() == [2, 0, 1]
    for token in ("", "frame", "é", tokens[0][:-1] + "f"):
        assert server.post_labels({"token": token, "label": 0}) == UNKNOWN


def test_token_of_several_tasks_needs_the_task(server):
    entry = {"token": server.request_token(create_images(1), ALL_PATH), "label": 1}
    assert server.post_labels(entry) == AMBIGUOUS
    for task in ("doors", "crowding"):
        assert server.post_labels(entry | {"task": task}) == ACCEPTED
    assert server.shared_state.read_examples().task_indices.tolist() == [1, 0]


def test_token_and_uuid_of_one_answer_label_it_once(server):
    for order in (1, -1):
        request_id = str(uuid.uuid4())
        token = server.request_token(create_images(1), request_id=request_id)
        first, second = ({"token": token, "label": 1}, {"id": request_id, "label": 1})[::order]
        assert server.post_labels(first, second) == {"accepted": 1, "unknown": 1}
        assert [server.post_labels(entry) for entry in (second, first)] == [UNKNOWN] * 2


def test_uuid_of_two_held_frames_is_ambiguous_but_their_tokens_work(server):
    tokens = [server.request_token(create_images(1, seed), request_id=UUID) for seed in (0, 1)]
    assert server.post_labels({"id": UUID, "label": 1}) == AMBIGUOUS
    assert server.post_labels({"token": tokens[1], "id": UUID, "label": 1}) == ACCEPTED
    np.testing.assert_array_equal(server.shared_state.read_examples().inputs, create_images(1, 1))


def test_other_id_is_refused_with_the_remedies_and_applies_no_label(tmp_path):
    with run_server(tmp_path, stored_frames={}) as server:
        entry = {"token": server.request_token(create_images(1)), "label": 1}
        server.request_token(create_images(1), request_id="17")
        request = encode_request("/v1/labels", {"labels": [entry, {"id": "17", "label": 1}]})
        reply = server.send_request(request)
        assert reply.status == 400
        for text in ("id '17'", "parameters.label_token", "UUID", "unique_request_ids = true"):
            assert text in reply.document["error"]
        assert server.read_metrics()["labels_total", "refused"] == 2
        assert 'neither "token" nor "id"' in server.post_labels({"label": 1})["error"]
        assert server.post_labels(entry) == ACCEPTED
        server.stop()
    with run_server(tmp_path, stored_frames={}, unique_request_ids=True) as server:
        assert server.post_labels({"id": "17", "label": 1}) == ACCEPTED


@pytest.mark.parametrize(
    ("request_id", "expected"),
    [
        *((text, True) for text in (UUID, UUID.upper(), UUID.replace("-", ""))),
        *((text, True) for text in (f"urn:uuid:{UUID}", f"{{{UUID}}}")),
        *((text, False) for text in (f"{UUID}\n", f"door-{UUID}", UUID[:-1], f"{17:032d}")),
        *((str(uuid.UUID(int=count)), False) for count in (0, 17, 2**64 - 1)),
    ],
)
def test_spellings_of_a_uuid(request_id, expected):
    assert is_uuid(request_id) == expected


def test_token_whose_frame_a_power_cut_lost_reaches_no_frame_with_its_id(tmp_path):
    tokens = []
    for boot in range(2):
        with run_server(tmp_path, stored_frames={}) as server:
            tokens.append(server.request_token(create_images(1, boot), request_id="17"))
            server.stop()
        shutil.copytree(tmp_path / "frames", tmp_path / f"frames-{boot}")
    shutil.rmtree(tmp_path / "frames")
    (tmp_path / "frames-0").rename(tmp_path / "frames")
    with run_server(tmp_path, stored_frames={}) as server:
        assert server.request_token(create_images(1, 2), request_id="17") not in tokens
        assert "error" in server.post_labels({"id": "17", "label": 1})
        assert server.post_labels({"token": tokens[1], "label": 1}) == UNKNOWN
        assert server.post_labels({"token": tokens[0], "label": 1}) == ACCEPTED
        np.testing.assert_array_equal(server.shared_state.read_examples().inputs, create_images(1))


@pytest.mark.parametrize(("row_count", "expected_status"), [(1, 503), (6, 413)])
def test_label_of_a_refused_frame_reaches_no_frame_with_its_id(
    tmp_path, row_count, expected_status
):
    options = {"stored_frames": {}, "body_bytes_max": 4096}
    with run_server(tmp_path, version=0, **options) as server:
        reply = server.send_request(encode_inference(create_images(row_count, 1), id="a"))
        assert (reply.status, list(reply.document)) == (expected_status, ["error"])
    with run_server(tmp_path, **options) as server:
        server.request_token(create_images(1), request_id="a")
        assert "error" in server.post_labels({"id": "a", "label": 1})
    assert read_logged_labels(tmp_path) == []


def test_label_of_a_frame_that_was_retried_before_a_crash_is_accepted(tmp_path):
    request = encode_request(INFER_PATH, create_json_body(create_images(1), id=UUID))
    for version, expected_status in ((0, 503), (1, 200)):
        with run_server(tmp_path, version, stored_frames={}) as server:
            assert server.send_request(request).status == expected_status
            if version:  # the search follows the frame's write, and the block's end is the crash
                assert server.post_labels({"token": "other", "label": 1}) == UNKNOWN
            else:
                server.stop()
    with run_server(tmp_path, stored_frames={}) as server:
        assert server.post_labels({"id": UUID, "label": 1}) == ACCEPTED


def test_label_is_accepted_although_its_frame_was_refused_for_another_task(tmp_path):
    def send_frame(task):
        fields = create_json_body(create_images(1), id=UUID, outputs=[{"name": f"{task}.label"}])
        body = gzip.compress(json.dumps(fields).encode())
        return server.send_request(encode_request(ALL_PATH, body, ["Content-Encoding: gzip"]))

    with run_server(tmp_path, version=0, deadline_ms=2000) as server:
        assert send_frame("doors").status == 503
        server.serve_model(1)
        assert send_frame("crowding").status == 200
        assert server.post_labels({"id": UUID, "task": "crowding", "label": 1}) == ACCEPTED


def test_token_is_accepted_once_after_a_timeout_and_an_eviction(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.label_replies.DISK_TIMEOUT_S", 0.05)
    disk = LabelDisk(monkeypatch)
    with run_server(tmp_path, label_store_bytes_max=20_000) as server:
        entry = {"token": server.request_token(create_images(1)), "label": 1}
        disk.state["is_hung"] = True
        assert server.post_labels(entry)["error"].startswith("late: disk")
        for _ in range(100):
            server.request_token(create_images(1))
        disk.state["is_hung"] = False
        while "error" in (document := server.post_labels(entry)):
            pass
        assert [document, server.post_labels(entry)] == [ACCEPTED, UNKNOWN]


def test_token_whose_mark_a_crash_lost_is_not_logged_again(tmp_path, monkeypatch):
    monkeypatch.setattr(FrameStore, "mark_labelled", lambda *_: None)
    with run_server(tmp_path, **STORES["disk"]) as server:
        entry = {"token": server.request_token(create_images(1)), "label": 1}
        assert server.post_labels(entry) == ACCEPTED
    with run_server(tmp_path, **STORES["disk"]) as server:
        assert server.post_labels(entry) == UNKNOWN
    assert read_logged_labels(tmp_path) == [1]


def test_token_of_a_frame_in_memory_needs_no_stored_frames(tmp_path):
    (tmp_path / "frames").touch()
    with run_server(tmp_path, stored_frames={}) as server:
        entry = {"token": server.request_token(create_images(1)), "label": 1}
        assert server.post_labels(entry) == ACCEPTED


@pytest.mark.parametrize("method_name", ["load_index", "read_records", "read_rows"])
def test_label_of_an_unreadable_frame_is_dropped_until_the_disk_recovers(
    tmp_path, monkeypatch, method_name
):
    with run_server(tmp_path, stored_frames={}) as server:
        entries = [{"token": server.request_token(create_images(1)), "label": 1}]
        for _ in range(2):
            server.request_token(create_images(1, 1), request_id=UUID)
        entries.append({"id": UUID, "label": 1})
        server.stop()
    marker, method = tmp_path / "recovered", getattr(Segment, method_name)

    def read_or_fail(*arguments):
        if not marker.exists():
            raise OSError(errno.EIO, "Input/output error")
        return method(*arguments)

    monkeypatch.setattr(Segment, method_name, read_or_fail)
    monkeypatch.setattr("mirabel.box.storage.frames._RETRY_INTERVAL_S", 0.0)
    with run_server(tmp_path, stored_frames={}) as server:
        request_id = str(uuid.uuid4())
        server.request_token(create_images(1, 2), request_id=request_id)
        reply = server.post_labels(*entries, {"id": request_id, "label": 1})
        assert reply.get("dropped") == 2 + (method_name == "read_records")
        marker.touch()
        assert server.post_labels(*entries) == {"accepted": 2, "unknown": 0}
