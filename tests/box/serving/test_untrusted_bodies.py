"""The time and memory that one request can cost, and what a failing handler affects."""

import contextlib
import gc
import gzip
import resource
import time
import tracemalloc
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.box.serving import inference, labels
from mirabel.box.serving.http import HeadCache, HttpError, RequestReader
from mirabel.box.serving.inputs import JSON_STEP_BYTES, predict_scan_duration
from mirabel.box.serving.jobs import Job, JobRunner
from mirabel.box.storage.recent_answers import AnsweredRequest, RecentAnswers
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec
from tests.support.serving import (
    INFER_PATH,
    SPEC,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.untrusted_bodies import (
    LABELS_PATH,
    create_document,
    create_untrusted_requests,
    repeat_element,
)

BODY_BYTES_MAX = 2 << 20
READ_BYTES = 96 << 10
REQUESTS = create_untrusted_requests()

elements = st.recursive(
    st.sampled_from([b"0", b"1e9", b'""', b"null", b"9" * 4000, b'"%b"' % (b"," * 40_000)]),
    lambda values: (
        st.lists(values, max_size=3).map(lambda items: b"[%b]" % b",".join(items))
        | values.map(lambda value: b'{"id":"","name":"label","label":%b}' % value)
    ),
    max_leaves=4,
)
templates = st.sampled_from(
    [
        (INFER_PATH, create_document(b"%b")),
        (INFER_PATH, create_document(b"%b", b"[256,28,28]")),
        (INFER_PATH, create_document(shape=b"%b")),
        (INFER_PATH, create_document(fields=b'"outputs":%b,')),
        (INFER_PATH, create_document(fields=b'"parameters":{"x":%b},')),
        (INFER_PATH, b'{"inputs":%b}'),
        (LABELS_PATH, b'{"labels":%b}'),
        (LABELS_PATH, b'{"labels":[{"id":"answered","label":%b}]}'),
    ]
)


def route_head(head):
    head.body_bytes_max = BODY_BYTES_MAX


def list_steps(request):
    """Frame and decode `request`, yielding before each step as the server's jobs do."""
    reader, parsed = RequestReader(HeadCache(route_head, 16 << 10)), None
    for start in range(0, len(request), READ_BYTES):
        reader.buffer += request[start : start + READ_BYTES]
        while not (parsed := reader.read_request()) and reader.has_unparsed_chunks:
            yield 0.0
        yield 0.0
    head, _, body = parsed
    model, answers = load_model(SPEC), RecentAnswers(1 << 20, 60)
    if head.path == LABELS_PATH:
        answer = AnsweredRequest(b"token", "answered", True, (0,), b"rows", [0, 0], 1, 0)
        answers.add_requests([answer], 0.0)
        tasks = dict(enumerate(SPEC.tasks))
        endpoint = labels.LabelEndpoint(lambda: tasks, {}, answers, None, Mock(), Mock(), True)
        job = Mock(steps=endpoint.apply_labels(head, body, labels.LabelReply(None, 0.0)))
    else:
        engine = Mock(loaded=None, **{"check_arrival.return_value": None})
        engine.submit.return_value = None
        endpoint = inference.InferenceEndpoint(model, engine, 0.15, 256)
        route = inference.InferenceRoute(head, "crowding", None, None)
        job = endpoint.handle_request(route, Mock(), body, 0.0, 0.0)
    yield 0.0
    yield from job.steps


def measure_overrun(request):
    """Return the worst step's CPU time over its allowance, which follows this machine's speed."""
    small_step_s = 10 * predict_scan_duration(2 * JSON_STEP_BYTES)
    steps, predicted_s, overrun = list_steps(request), 0.0, 0.0
    gc.disable()
    while predicted_s is not None:
        allowed_s, started_at_s = small_step_s + 3 * predicted_s, time.thread_time()
        try:
            predicted_s = next(steps, None)
        except HttpError:
            predicted_s = None
        overrun = max(overrun, (time.thread_time() - started_at_s) / allowed_s)
    gc.enable()
    return overrun


def check_cost(request, expanded_bytes):
    # An interrupt is charged to the thread that it interrupts, but not in every attempt.
    assert any(measure_overrun(request) <= 1 for _ in range(5))
    tracemalloc.start()
    try:
        with contextlib.suppress(HttpError):
            for _ in list_steps(request):
                pass
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes <= 10 * expanded_bytes + (2 << 20)


@pytest.mark.parametrize("name", REQUESTS)
def test_known_expensive_body_is_decoded_in_bounded_steps_and_memory(name):
    request = REQUESTS[name]
    check_cost(request, BODY_BYTES_MAX if name.startswith("gzip") else len(request))


@settings(max_examples=60, deadline=None)
@given(templates, elements, st.sampled_from([30_000, 600_000]), st.booleans())
def test_any_repeated_element_is_decoded_in_bounded_steps_and_memory(
    template, element, byte_count, is_compressed
):
    path, body = template[0], template[1] % repeat_element(element, byte_count)
    headers = ["Content-Encoding: gzip"] * is_compressed
    content = gzip.compress(body, 1) if is_compressed else body
    check_cost(encode_request(path, content, headers), len(body))


def test_server_with_little_memory_answers_every_expensive_body(tmp_path):
    with run_server_process(tmp_path) as server:
        limit_bytes = psutil.Process(server.pid).memory_info().vms + (200 << 20)
        resource.prlimit(server.pid, resource.RLIMIT_AS, (limit_bytes, limit_bytes))
        statuses = {name: server.send_request(request).status for name, request in REQUESTS.items()}
        assert {name for name, status in statuses.items() if status not in (400, 413)} == {
            "many_labels",
            "many_label_ids",
            "repeated_label_id",
            "repeated_valid_label",
            "gzip_many_labels",
            "nested_label",
        }
        assert server.send_request(encode_inference(create_images(1))).status == 200
        assert "request_failed" not in server.read_log()


def test_long_step_waits_for_slack_and_a_job_with_a_deadline_does_not_wait_for_it():
    def create_steps(duration_s, reply):
        yield duration_s
        return reply

    slack_s, replies = 0.005, []
    runner = JobRunner(lambda now_s: slack_s, bytes_max=1000)
    runner.start_job(Job(create_steps(0.01, b"labels"), 100), replies.append)
    runner.start_job(Job(create_steps(0.002, b"frame"), 100, lambda now_s: None), replies.append)
    assert b"refused: memory" in runner.start_job(Job(create_steps(1, b""), 200), replies.append)
    for _ in range(3):
        runner.run_jobs()
    assert replies == [b"frame"]
    slack_s = 0.02
    while runner.job_count:
        runner.run_jobs()
    assert replies == [b"frame", b"labels"]


@pytest.mark.parametrize("row_count", [1, 100])
def test_exception_in_a_handler_fails_only_its_request(tmp_path, monkeypatch, row_count):
    def check_inputs(binary, shape, dtype):
        if binary[0] == 255:
            raise MemoryError
        return binary

    monkeypatch.setattr("mirabel.box.serving.protocol.check_inputs", check_inputs)
    images = np.zeros((row_count, 28, 28), np.uint8)
    with run_server_process(tmp_path) as server:
        client = server.connect()
        assert client.send_request(encode_inference(images + 255)).status == 500
        assert client.send_request(encode_inference(images)).status == 200


@pytest.mark.parametrize("outputs", [[], [{"name": "label"}]])
def test_input_that_overflows_the_model_gets_an_error_and_takes_no_label(tmp_path, outputs):
    spec = ModelSpec(SPEC.tasks, SPEC.factory, input_datatype="FP32")
    bodies = [
        create_json_body(
            np.full((1, 28, 28), value), {"datatype": "FP32"}, id=str(value), outputs=outputs
        )
        for value in (3.4e38, 0.5)
    ]
    with run_server_process(tmp_path, spec=spec) as server:
        client = server.connect()
        with server.pause(0):
            client.socket.sendall(b"".join(encode_request(INFER_PATH, body) for body in bodies))
        assert "not finite" in client.read_reply().document["error"]
        assert client.read_reply().status == 200
        body = {"labels": [{"id": body["id"], "label": 0} for body in bodies]}
        reply = client.send_request(encode_request(LABELS_PATH, body))
        assert reply.document == {"accepted": 1, "unknown": 1}
