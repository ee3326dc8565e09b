"""The label of a frame that got no answer never reaches another frame with its id."""

import gzip
import itertools
import json

import pytest

from mirabel.box.serving import batches
from mirabel.box.serving.request_identity import identify_request
from tests.box.storage.test_frames import ALL_PATH, post_labels, stop_server
from tests.support.serving import (
    INFER_PATH,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)

ACCEPTED = {"accepted": 1, "unknown": 0}
AMBIGUOUS = {"accepted": 0, "unknown": 0, "ambiguous": 1}


def encode_json(images, **fields):
    return encode_request(INFER_PATH, create_json_body(images, **fields))


def encode_gzip(images, **fields):
    body = gzip.compress(json.dumps(create_json_body(images, **fields)).encode())
    return encode_request(INFER_PATH, body, ["Content-Encoding: gzip"])


@pytest.mark.parametrize(
    ("encode", "row_count"),
    [(encode_inference, 1), (encode_json, 1), (encode_json, 100), (encode_gzip, 1)],
)
def test_refusal_before_decoding_allows_only_a_retry(tmp_path, encode, row_count):
    first, second = create_images(row_count), create_images(row_count, seed=1)
    with run_server_process(tmp_path, deadline_ms=2000) as server:
        client = server.connect()
        assert client.send_request(encode(first, id="a")).status == 200
        clients = [server.connect() for _ in "abc"]
        assert {other.send_request(encode(first)).status for other in clients} == {200}
        if row_count == 1:
            with server.pause(2):
                for other, request_id in zip(clients, "abc", strict=True):
                    other.socket.sendall(encode(second, id=request_id))
        else:  # the body may exceed the socket's buffer
            for other, request_id in zip(clients, "abc", strict=True):
                request = encode(second, id=request_id)
                other.socket.sendall(request.replace(b"/infer", b"/versions/9/infer", 1))
        assert {other.read_reply().status for other in clients} == {503 if row_count == 1 else 404}
        assert client.send_request(encode(first, id="b")).status == 200
        assert client.send_request(encode(second, id="c")).status == 200
        for request_id, expected in zip("abc", (AMBIGUOUS, AMBIGUOUS, ACCEPTED), strict=True):
            assert post_labels(server, (request_id, None, [1] * row_count)) == expected


def test_refusal_after_decoding_allows_only_a_retry(tmp_path):
    first, second = create_images(2)[:, None]
    with run_server_process(tmp_path, version=0) as server:
        client = server.connect()
        for request_id in "ab" + "c" * 1000:  # all but the first match a `RequestTemplate`
            assert client.send_request(encode_inference(second, id=request_id)).status == 503
        server.serve_model(1)
        for request_id, frame in zip("abc", (first, first, second), strict=True):
            assert client.send_request(encode_inference(frame, id=request_id)).status == 200
            expected = ACCEPTED if frame is second else AMBIGUOUS
            assert post_labels(server, (request_id, None, 1)) == expected


def test_admitted_request_that_fails_makes_its_id_ambiguous(tmp_path, monkeypatch):
    (first, second), find_classes = create_images(2)[:, None], batches._find_classes

    def find_classes_or_fail(prepared, inputs, *arguments):
        assert inputs.tobytes() != second.tobytes()
        return find_classes(prepared, inputs, *arguments)

    monkeypatch.setattr(batches, "_find_classes", find_classes_or_fail)
    with run_server_process(tmp_path) as server:
        assert server.send_request(encode_inference(first, id="a")).status == 200
        for frame, request_id, expected_status in ((first, "b", 200), (second, "a", 500)):
            request = encode_inference(frame, id=request_id, outputs=[{"name": "label"}])
            assert server.send_request(request).status == expected_status
        assert post_labels(server, ("a", None, 1)) == AMBIGUOUS


def test_refusal_at_a_boot_protects_the_stored_frames_of_its_tasks(tmp_path):
    first, second = create_images(2)[:, None]
    with run_server_process(tmp_path, stored_frames={}) as server:
        for request_id in "abc":
            server.send_request(encode_inference(first, id=request_id))
        stop_server(server)
    with run_server_process(tmp_path, version=0, stored_frames={}) as server:
        server.send_request(encode_inference(second, ALL_PATH, id="a"))
        server.send_request(encode_inference(second, "/v2/models/doors/infer", id="b"))
        server.send_request(encode_inference(first, id="c"))
        assert post_labels(server, ("a", "crowding", 1)) == AMBIGUOUS
        assert post_labels(server, ("b", None, 1)) == AMBIGUOUS
        assert post_labels(server, ("b", "crowding", 1)) == ACCEPTED
        assert post_labels(server, ("c", None, 1)) == ACCEPTED


@pytest.mark.parametrize(
    ("level", "fields"), [(0, {}), (9, {"parameters": {"camera": {"id": "front"}}})]
)
def test_refusal_of_a_compressed_body_allows_only_a_retry(tmp_path, level, fields):
    def encode_frame(images, request_id):
        text = json.dumps({**fields, "id": request_id, **create_json_body(images)})
        body = gzip.compress(text.encode(), level)
        return encode_request(INFER_PATH, body, ["Content-Encoding: gzip"])

    first = create_images(1)
    second = first[:, ::-1]  # its JSON has the same length
    with run_server_process(tmp_path, version=0) as server:
        for request_id in "ab":
            assert server.send_request(encode_frame(second, request_id)).status == 503
        server.serve_model(1)
        for request_id, frame, expected in (("a", first, AMBIGUOUS), ("b", second, ACCEPTED)):
            assert server.send_request(encode_frame(frame, request_id)).status == 200
            assert post_labels(server, (request_id, None, 1)) == expected


@pytest.mark.parametrize("keys", list(itertools.permutations(["id", "parameters", "inputs"])))
def test_only_the_outermost_id_identifies_a_large_request(keys):
    parameters = {"note": '}"}', "cameras": [{"id": "{"}, {"id": "}"}], "id": "front"}
    fields = {"id": "a}", "parameters": parameters, "inputs": [{"data": [0] * 20_000}]}
    request = {key: fields[key] for key in keys}
    assert identify_request(json.dumps(request).encode(), None, False)[0] == "a}"
    del request["id"]
    assert identify_request(json.dumps(request).encode(), None, False)[0] == ""


@pytest.mark.parametrize(("row_count", "is_compressed"), [(1, False), (100, False), (1, True)])
def test_request_for_other_outputs_makes_no_label_ambiguous(tmp_path, row_count, is_compressed):
    def encode_frames(images, request_id, task):
        fields = create_json_body(images, id=request_id, outputs=[{"name": f"{task}.label"}])
        if not is_compressed:
            return encode_request(ALL_PATH, fields)
        body = gzip.compress(json.dumps(fields).encode())
        return encode_request(ALL_PATH, body, ["Content-Encoding: gzip"])

    first, second = create_images(row_count), create_images(row_count, seed=1)
    labels = [1] * row_count
    with run_server_process(tmp_path, version=0, deadline_ms=2000) as server:
        for request_id in "bc":
            assert server.send_request(encode_frames(second, request_id, "crowding")).status == 503
        server.serve_model(1)
        assert server.send_request(encode_frames(first, "c", "doors")).status == 200
        assert post_labels(server, ("c", None, labels)) == AMBIGUOUS
        for request_id, images in (("a", first), ("b", second)):
            assert server.send_request(encode_frames(first, request_id, "crowding")).status == 200
            assert server.send_request(encode_frames(images, request_id, "doors")).status == 200
        assert post_labels(server, ("a", "crowding", labels)) == ACCEPTED
        assert post_labels(server, ("a", "doors", labels)) == ACCEPTED
        assert post_labels(server, ("b", "crowding", labels)) == AMBIGUOUS


def test_frame_can_repeat_in_200_different_compressed_bodies(tmp_path):
    fields = create_json_body(create_images(1), id="a", outputs=[{"name": "crowding.label"}])
    with run_server_process(tmp_path, deadline_ms=2000) as server:
        client = server.connect()
        for index in range(200):
            body = gzip.compress(json.dumps({**fields, "parameters": {"attempt": index}}).encode())
            request = encode_request(ALL_PATH, body, ["Content-Encoding: gzip"])
            assert client.send_request(request).status == 200
        assert post_labels(server, ("a", "crowding", 1)) == ACCEPTED


@pytest.mark.parametrize("encode", [encode_inference, encode_json, encode_gzip])
def test_refusal_before_clean_restarts_allows_only_a_retry(tmp_path, encode):
    first, second = create_images(2)[:, None]
    for request_ids in ("ab", "c"):
        with run_server_process(tmp_path, version=0, stored_frames={}) as server:
            for request_id in request_ids:
                assert server.send_request(encode(second, id=request_id)).status == 503
            stop_server(server)
    with run_server_process(tmp_path, deadline_ms=2000, stored_frames={}) as server:
        for request_id, frame in zip("abc", (first, second, first), strict=True):
            assert server.send_request(encode(frame, id=request_id)).status == 200
            expected = ACCEPTED if frame is second else AMBIGUOUS
            assert post_labels(server, (request_id, None, 1)) == expected
