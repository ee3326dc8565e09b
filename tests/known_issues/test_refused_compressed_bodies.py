"""A box neither decompresses nor parses the whole of a body that it refuses."""

import gzip
import json

import pytest

from tests.box.serving.test_refused_rows import DATA, count_refused_rows, encode_body
from tests.box.serving.test_unanswered_ids import ACCEPTED, ALL_PATH
from tests.box.storage.test_frames import post_labels
from tests.support.known_issues import mark_known_issue
from tests.support.serving import (
    create_images,
    create_json_body,
    encode_request,
    run_server_process,
)


def send_frame(server, task, expected_status):
    fields = create_json_body(create_images(1), id="a", outputs=[{"name": f"{task}.label"}])
    body = gzip.compress(json.dumps(fields).encode())
    status = server.send_request(encode_request(ALL_PATH, body, ["Content-Encoding: gzip"])).status
    if status != expected_status:
        pytest.fail(f"status is {status}, expected {expected_status}")


@mark_known_issue("the checksum of a compressed body includes its `outputs`")
def test_label_is_accepted_although_its_frame_was_refused_for_another_task(tmp_path):
    with run_server_process(tmp_path, version=0, deadline_ms=2000) as server:
        send_frame(server, "doors", 503)
        server.serve_model(1)
        send_frame(server, "crowding", 200)
        assert post_labels(server, ("a", "crowding", 1)) == ACCEPTED


@mark_known_issue("a refusal searches only the start of a compressed body for `shape`")
def test_refusal_counts_the_rows_of_a_compressed_body_whose_shape_is_last():
    body = gzip.compress(encode_body(data=DATA, shape=[8, 28, 28]))
    assert count_refused_rows(body, is_compressed=True) == 8
