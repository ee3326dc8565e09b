"""A request that is refused before it is decoded counts with all its rows."""

import gzip
import json
import time
from unittest.mock import Mock

import pytest

from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.inference import InferenceEndpoint, InferenceRoute
from mirabel.box.shared_state import SharedState
from mirabel.learning.model.model import load_model
from tests.support.serving import INFER_PATH, SPEC, encode_request, run_server_process


def encode_body(**tensor):
    return json.dumps({"inputs": [tensor]}).encode()


DATA = [0] * 8 * 28 * 28
BODY = encode_body(shape=[8, 28, 28], data=DATA)
HEADER = encode_body(shape=[8])


def count_refused_rows(body, json_bytes=None, is_compressed=False, check_name=None):
    model = load_model(SPEC)
    state = SharedState(model)
    engine = InferenceEngine(Mock(), state, 600.0)
    engine.core = Mock(is_replaying=False, idle_until_s=0.0, unchecked_age_s=-1.0)
    engine.core.check_overload.return_value = None
    engine.core.check_arrival.side_effect = [None, "stale"] if check_name else ["stale"]
    engine.core.check_decoding.return_value = "stale"
    endpoint = InferenceEndpoint(model, engine, 600.0, 256)
    route = InferenceRoute(
        Mock(is_compressed=is_compressed, text=b""), "crowding", json_bytes, None
    )
    connection, now_s = Mock(**{"watch_reply.return_value": False}), time.monotonic()
    job = endpoint.handle_request(route, connection, body, now_s, now_s)
    if check_name:
        getattr(job, check_name)(now_s)
    assert (state.offered[0], engine.counters.refusals["stale"]) == (state.refused[0], 1)
    return state.refused[0]


@pytest.mark.parametrize("check_name", [None, "check_deadline", "check_expiry"])
def test_refusal_at_each_stage_counts_every_row(check_name):
    assert count_refused_rows(BODY, check_name=check_name) == 8


def test_rows_are_counted_in_each_encoding():
    assert count_refused_rows(encode_body(data=DATA, shape=[8, 28, 28])) == 8
    assert count_refused_rows(HEADER + bytes(9000), len(HEADER)) == 8
    assert count_refused_rows(gzip.compress(BODY), is_compressed=True) == 8


def test_refusal_counts_the_rows_of_a_compressed_body_whose_shape_is_last():
    body = gzip.compress(encode_body(data=DATA, shape=[8, 28, 28]))
    assert count_refused_rows(body, is_compressed=True) == 8


def test_large_compressed_body_whose_shape_is_last_counts_like_the_one_before(tmp_path):
    tensor = {"name": "image", "datatype": "UINT8", "data": 4 * DATA, "shape": [32, 28, 28]}
    body = gzip.compress(encode_body(**tensor))
    request = encode_request(INFER_PATH, body, ["Content-Encoding: gzip"])
    with run_server_process(tmp_path, deadline_ms=2000) as server:
        client = server.connect()
        assert client.send_request(request).status == 200
        with server.pause(1.55):
            client.socket.sendall(request)
        assert client.read_reply().status == 503
        assert server.shared_state.offered[0] == 64


def test_raw_or_invalid_request_counts_as_one_row():
    assert count_refused_rows(HEADER, json_bytes=0) == 1
    assert count_refused_rows(BODY, is_compressed=True) == 1
    for row_count in (0, -1, 257, 10**30):
        assert count_refused_rows(encode_body(shape=[row_count])) == 1


def test_early_refusal_of_all_tasks_counts_only_the_requested_outputs(tmp_path):
    tensor = {"name": "image", "datatype": "UINT8", "shape": [8, 28, 28], "data": DATA}
    document = {"inputs": [tensor], "outputs": [{"name": f"{SPEC.task_names[0]}.label"}]}
    request = encode_request("/v2/models/_all/infer", json.dumps(document).encode())
    with run_server_process(tmp_path, deadline_ms=2000) as server:
        client = server.connect()
        client.send_request(request)
        with server.pause(1.55):
            client.socket.sendall(request)
        client.read_reply()
        offered = list(server.shared_state.offered[: len(SPEC.tasks)])
    assert offered == [16] + [0] * (len(SPEC.tasks) - 1)
