"""A refused frame's label reaches an answered frame with its id if the refusal has no record."""

import os
import signal

import pytest

from tests.box.serving.test_unanswered_ids import AMBIGUOUS
from tests.box.storage.test_frames import post_labels
from tests.support.known_issues import mark_known_issue
from tests.support.serving import create_images, encode_inference, run_server_process


def send_frames(server, images, expected_status):
    if (status := server.send_request(encode_inference(images, id="a")).status) != expected_status:
        pytest.fail(f"status is {status}, expected {expected_status}")


@mark_known_issue("the id is in the body, which the box has not read")
def test_id_that_is_refused_before_its_body_is_ambiguous(tmp_path):
    with run_server_process(tmp_path, body_bytes_max=4096) as server:
        send_frames(server, create_images(1), 200)
        send_frames(server, create_images(6, seed=1), 413)
        assert post_labels(server, ("a", None, 1)) == AMBIGUOUS


@mark_known_issue("refusals are written to the disk only at a clean stop")
def test_id_that_was_refused_before_a_crash_is_ambiguous(tmp_path):
    with run_server_process(tmp_path, version=0, stored_frames={}) as server:
        send_frames(server, create_images(1, seed=1), 503)
        os.kill(server.pid, signal.SIGKILL)
        server.wait_for_exit()
    with run_server_process(tmp_path, stored_frames={}) as server:
        send_frames(server, create_images(1), 200)
        assert post_labels(server, ("a", None, 1)) == AMBIGUOUS
