"""`accepted` means that a label is on the disk, and waiting for the disk delays nothing else."""

import errno
import mmap
import os
import signal
import stat
import time
from pathlib import Path

import numpy as np
import pytest

from mirabel.box.storage.frames import FrameStore
from mirabel.box.storage.label_log import LabelLogReader
from tests.support.serving import (
    create_images,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import is_ready, wait_until

ACCEPTED, UNKNOWN = {"accepted": 1, "unknown": 0}, {"accepted": 0, "unknown": 1}


class LabelDisk:
    """Controls the fsyncs of the label log in a server that is forked afterwards."""

    def __init__(self, monkeypatch):
        self.state = np.frombuffer(
            mmap.mmap(-1, 24), [("is_hung", "i8"), ("failure_count", "i8"), ("synced_bytes", "i8")]
        )[0]
        self._fsync = os.fsync
        monkeypatch.setattr(os, "fsync", self._sync_file)

    def wait_while_hung(self):
        while self.state["is_hung"]:
            time.sleep(0.01)

    def _sync_file(self, descriptor):
        status, path = os.fstat(descriptor), Path(f"/proc/self/fd/{descriptor}").readlink()
        if stat.S_ISREG(status.st_mode) and path.parent.name == "labels":
            self.wait_while_hung()
            if self.state["failure_count"]:
                self.state["failure_count"] -= 1
                raise OSError(errno.EIO, "Input/output error")
            self.state["synced_bytes"] = status.st_size
        self._fsync(descriptor)


@pytest.fixture
def disk(monkeypatch):
    return LabelDisk(monkeypatch)


def encode_label(request_id, label=1):
    return encode_request("/v1/labels", {"labels": [{"id": request_id, "label": label}]})


def answer_frames(server, *request_ids):
    for request_id in request_ids:
        assert server.send_request(encode_inference(create_images(1), id=request_id)).status == 200


def repeat_label(server, request_id, label=1):
    """Post the label until its outcome is known, as a client does."""
    for _ in range(10):
        if (reply := server.send_request(encode_label(request_id, label))).status != 504:
            break
    return reply.document


def read_logged_labels(directory):
    records = LabelLogReader(directory).read_records()
    return [label for record in records for label in record.examples.labels.tolist()]


def test_accepted_label_was_synced_with_its_frame(tmp_path, disk):
    with run_server_process(tmp_path) as server:
        for label in range(3):
            answer_frames(server, str(label))
            assert repeat_label(server, str(label), label) == ACCEPTED
            assert read_logged_labels(tmp_path) == list(range(label + 1))
            (segment,) = (tmp_path / "labels").iterdir()
            assert segment.stat().st_size == disk.state["synced_bytes"]
    for record in LabelLogReader(tmp_path).read_records():
        np.testing.assert_array_equal(record.examples.inputs, create_images(1))


def test_labels_that_a_draining_server_accepts_need_no_agent(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.server._DRAIN_MIN_S", 60)
    monkeypatch.setattr("mirabel.box.serving.server._DRAIN_MAX_S", 60)
    with run_server_process(tmp_path) as server:
        client = server.connect()
        assert client.send_request(encode_inference(create_images(1), id="a")).status == 200
        os.kill(server.pid, signal.SIGTERM)
        wait_until(lambda: client.send_request(encode_request("/v2/health/ready")).status == 503)
        assert client.send_request(encode_label("a")).document == ACCEPTED
        client.close()
        assert server.wait_for_exit() == 0
    assert read_logged_labels(tmp_path) == [1]


def test_label_that_cannot_be_written_is_dropped_and_its_repeat_counts_once(tmp_path):
    (tmp_path / "labels").touch()
    with run_server_process(tmp_path) as server:
        answer_frames(server, "a")
        assert repeat_label(server, "a") == {"accepted": 0, "unknown": 0, "dropped": 1}
        (tmp_path / "labels").unlink()
        assert [repeat_label(server, "a") for _ in range(2)] == [ACCEPTED, UNKNOWN]
        assert server.shared_state.labelled[0] == 1
    assert read_logged_labels(tmp_path) == [1]


@pytest.mark.parametrize("earlier_labels", [[], [0]])
@pytest.mark.parametrize(("failure_count", "status"), [(1, 200), (2, 504)])
def test_label_whose_fsync_failed_is_logged_once(
    tmp_path, disk, earlier_labels, failure_count, status
):
    with run_server_process(tmp_path) as server:
        answer_frames(server, "earlier", "a")
        for label in earlier_labels:
            assert repeat_label(server, "earlier", label) == ACCEPTED
        disk.state["failure_count"] = failure_count  # the second is that of the record's removal
        reply = server.send_request(encode_label("a"))
        assert (reply.status, reply.document.get("accepted", 0)) == (status, 0)
        assert repeat_label(server, "a") == ACCEPTED
    assert read_logged_labels(tmp_path) == [*earlier_labels, 1]


def test_repeat_after_a_timeout_is_accepted_once(tmp_path, monkeypatch, disk):
    monkeypatch.setattr("mirabel.box.serving.label_replies.DISK_TIMEOUT_S", 2)
    with run_server_process(tmp_path, label_store_bytes_max=3000) as server:
        answer_frames(server, "a")
        disk.state["is_hung"] = True
        assert server.send_request(encode_label("a")).status == 504
        wait_until(lambda: read_logged_labels(tmp_path))
        server.shared_state.record_label_flush(0.0)
        ((_, end),) = server.shared_state.list_label_flushes()
        assert list(LabelLogReader(tmp_path).read_records(end)) == []
        answer_frames(server, *"bcdefgh")  # these evict its frame
        disk.state["is_hung"] = False
        assert repeat_label(server, "a", 2) == UNKNOWN
        assert [repeat_label(server, "a") for _ in range(2)] == [ACCEPTED, UNKNOWN]
    assert read_logged_labels(tmp_path) == [1]


def test_disk_that_stalls_for_9_s_only_delays_a_label(tmp_path, disk):
    with run_server_process(tmp_path) as server:
        answer_frames(server, "a")
        disk.state["is_hung"] = True
        client = server.connect()
        client.socket.sendall(encode_label("a"))
        is_ready(client.socket, 9)
        disk.state["is_hung"] = False
        assert client.read_reply().document == ACCEPTED


def test_concurrent_repeats_are_accepted_once(tmp_path):
    with run_server_process(tmp_path, stored_frames={}, label_store_bytes_max=1) as server:
        request_ids = list(map(str, range(50)))
        answer_frames(server, *request_ids)
        clients = [server.connect() for _ in range(3)]
        for client in clients:
            client.socket.sendall(b"".join(map(encode_label, request_ids)))
        documents = [client.read_reply().document for client in clients for _ in request_ids]
        documents += [repeat_label(server, request_id) for request_id in request_ids]
        assert sum(document.get("accepted", 0) for document in documents) == 50
    assert len(read_logged_labels(tmp_path)) == 50


def test_label_whose_mark_a_crash_lost_is_not_logged_again(tmp_path, monkeypatch):
    monkeypatch.setattr(FrameStore, "mark_labelled", lambda *_: None)
    with run_server_process(tmp_path, stored_frames={}) as server:
        answer_frames(server, "a")
        assert repeat_label(server, "a") == ACCEPTED
    with run_server_process(tmp_path, stored_frames={}) as server:
        assert repeat_label(server, "a") == UNKNOWN
    assert read_logged_labels(tmp_path) == [1]


@pytest.fixture
def frames_disk(disk, monkeypatch):
    """With this, the search of the stored frames hangs as well."""
    find_answers = FrameStore.find_answers

    def find_after_hang(*arguments):
        disk.wait_while_hung()
        return find_answers(*arguments)

    monkeypatch.setattr(FrameStore, "find_answers", find_after_hang)
    return disk


@pytest.mark.parametrize("options", [{}, {"stored_frames": {}}], ids=["log", "stored_frames"])
def test_waiting_label_delays_neither_its_pipeline_nor_a_swap(
    tmp_path, monkeypatch, frames_disk, options
):
    monkeypatch.setattr("mirabel.box.serving.label_replies.DISK_TIMEOUT_S", 3600)
    with run_server_process(tmp_path, **options) as server:
        request_ids = list(map(str, range(1, 6)))
        answer_frames(server, "waiting", *request_ids)
        frames_disk.state["is_hung"] = True
        client, waiting_client = server.connect(), server.connect()
        waiting_client.socket.sendall(encode_label("waiting"))
        versions, frame = [], encode_inference(create_images(1))
        for version, request_id in enumerate(request_ids, start=2):
            client.socket.sendall((frame + encode_label(request_id)) * 10 + frame)
            server.serve_model(version)
            replies = [client.read_reply() for _ in range(21)]
            assert [reply.status for reply in replies] == [200, 504] * 10 + [200]
            versions += [int(reply.document["model_version"]) for reply in replies[::2]]
        assert versions == sorted(versions)

        frames_disk.state["is_hung"] = False
        assert waiting_client.read_reply().document == ACCEPTED
        assert [repeat_label(server, request_id) for request_id in request_ids] == [ACCEPTED] * 5
    assert len(read_logged_labels(tmp_path)) == 6


def test_abandoned_label_requests_release_their_connections(tmp_path, frames_disk):
    with run_server_process(tmp_path, stored_frames={}, connection_count_max=8) as server:
        clients = [server.connect() for _ in range(8)]
        frames_disk.state["is_hung"] = True
        for client in clients:
            assert client.send_request(encode_request("/v2")).status == 200
            client.socket.sendall(encode_label("a"))
        for client in clients:
            client.close()

        def get_status():
            try:
                return server.send_request(encode_inference(create_images(1))).status
            except ConnectionError:
                return None

        wait_until(lambda: get_status() == 200)


def test_refusal_of_an_incomplete_request_waits_for_the_label(tmp_path, monkeypatch, disk):
    monkeypatch.setattr("mirabel.box.serving.label_replies.DISK_TIMEOUT_S", 3600)
    with run_server_process(tmp_path, buffered_bytes_max=1000, transfer_timeout_s=0.2) as server:
        answer_frames(server, "a")
        disk.state["is_hung"] = True
        client = server.connect()
        client.socket.sendall(encode_label("a") + encode_inference(create_images(4))[:-1])
        wait_until(lambda: read_logged_labels(tmp_path))
        time.sleep(0.5)  # longer than a transfer may take, or a label may delay an answer
        disk.state["is_hung"] = False
        assert [client.read_reply().status for _ in range(2)] == [200, 503]


def test_queued_labels_do_not_time_out_while_the_disk_makes_progress(tmp_path, monkeypatch):
    find_answers = FrameStore.find_answers

    def find_slowly(*arguments):
        time.sleep(0.05)
        return find_answers(*arguments)

    monkeypatch.setattr(FrameStore, "find_answers", find_slowly)
    monkeypatch.setattr(os, "fsync", lambda _: None)  # a busy disk must not cause a timeout
    with run_server_process(tmp_path, stored_frames={}) as server:
        client = server.connect()
        client.socket.sendall(encode_label("a") * 50)
        assert [client.read_reply().document for _ in range(50)] == [UNKNOWN] * 50


def test_timed_out_labels_are_applied_after_those_that_await_a_reply(
    tmp_path, monkeypatch, frames_disk
):
    monkeypatch.setattr("mirabel.box.serving.label_replies.DISK_TIMEOUT_S", 3600)
    with run_server_process(tmp_path, stored_frames={}) as server:
        answer_frames(server, "running", "timed out", "waiting")
        frames_disk.state["is_hung"] = True
        client = server.connect()
        earlier_requests = encode_label("running", 0) + encode_label("timed out", 1)
        client.socket.sendall(earlier_requests + encode_request("/v2") + encode_label("waiting", 2))
        assert [client.read_reply().status for _ in range(3)] == [504, 504, 200]
        frames_disk.state["is_hung"] = False
        assert client.read_reply().document == ACCEPTED
        wait_until(lambda: len(read_logged_labels(tmp_path)) == 3)
    assert read_logged_labels(tmp_path) == [0, 2, 1]


def test_frame_and_label_that_are_sent_again_after_a_restart_are_logged_once(tmp_path):
    for expected in (ACCEPTED, UNKNOWN):
        with run_server_process(tmp_path) as server:
            answer_frames(server, "a")
            assert repeat_label(server, "a") == expected
    assert read_logged_labels(tmp_path) == [1]


def kill_server_before_fsync(directory, disk):
    with run_server_process(directory) as server:
        answer_frames(server, "a")
        disk.state["is_hung"] = True
        server.connect().socket.sendall(encode_label("a"))
        wait_until(lambda: read_logged_labels(directory))
    disk.state["is_hung"] = False
    assert disk.state["synced_bytes"] == 0


@pytest.mark.parametrize("failure_count", [0, 1])
def test_label_that_a_killed_server_wrote_is_synced_before_its_repeat_ends(
    tmp_path, disk, failure_count
):
    kill_server_before_fsync(tmp_path, disk)
    with run_server_process(tmp_path) as server:
        answer_frames(server, "a")
        disk.state["failure_count"] = failure_count
        assert repeat_label(server, "a") == UNKNOWN
    (segment,) = (tmp_path / "labels").iterdir()
    os.truncate(segment, disk.state["synced_bytes"])  # the power cut
    assert read_logged_labels(tmp_path) == [1]


def test_label_that_left_the_log_after_the_start_is_stored_again(tmp_path, disk):
    kill_server_before_fsync(tmp_path, disk)
    (segment,) = (tmp_path / "labels").iterdir()
    with run_server_process(tmp_path) as server:
        answer_frames(server, "a", "b")
        assert repeat_label(server, "b", 0) == ACCEPTED  # the keys have been read
        os.truncate(segment, 0)  # as if its write had failed, and its pages were then dropped
        assert repeat_label(server, "a") == ACCEPTED
    assert read_logged_labels(tmp_path) == [0, 1]
