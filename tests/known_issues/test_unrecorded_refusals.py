"""A label is misjudged if a request with its id has no record."""

import os
import signal
import time

import pytest

from mirabel.box.supervisor import STOP_TIMEOUT_S
from tests.box.serving.test_unanswered_ids import ACCEPTED, AMBIGUOUS, encode_json
from tests.box.storage.test_frames import post_labels, stop_server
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


@mark_known_issue("the supervisor kills a server before a slow disk has saved its refusals")
def test_id_that_was_refused_before_a_stop_on_a_slow_disk_is_ambiguous(tmp_path, monkeypatch):
    marker = tmp_path / "slow"
    monkeypatch.setattr(os, "fsync", lambda _: time.sleep(60 * marker.exists()))
    with run_server_process(tmp_path, version=0, stored_frames={}) as server:
        send_frames(server, create_images(1, seed=1), 503)
        marker.touch()
        os.kill(server.pid, signal.SIGTERM)
        time.sleep(STOP_TIMEOUT_S)  # the block's end kills the server, as the supervisor does
    marker.unlink()
    with run_server_process(tmp_path, stored_frames={}) as server:
        send_frames(server, create_images(1), 200)
        assert post_labels(server, ("a", None, 1)) == AMBIGUOUS


@mark_known_issue("after a crash, `request_checksums` has the refusal but not the later answer")
def test_label_of_a_frame_that_was_retried_before_a_crash_is_accepted(tmp_path):
    checksum_file, contents = tmp_path / "request_checksums", []
    for version, expected_status in ((0, 503), (1, 200)):
        with run_server_process(tmp_path, version, stored_frames={}) as server:
            status = server.send_request(encode_json(create_images(1), id="a")).status
            if status != expected_status:
                pytest.fail(f"status = {status}, expected {expected_status}")
            stop_server(server)
        contents.append(checksum_file.read_bytes())
    checksum_file.write_bytes(contents[0])  # as after a crash once the frame has been fsynced
    with run_server_process(tmp_path, stored_frames={}) as server:
        assert post_labels(server, ("a", None, 1)) == ACCEPTED
