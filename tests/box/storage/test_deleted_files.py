"""A running box keeps storing labels and frames after their files were deleted."""

import contextlib
import os
import shutil

import pytest

from mirabel.box.serving.label_queue import LabelQueue, LabelWrite
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frame_queue import FrameQueue
from mirabel.box.storage.label_log import (
    LabelLogReader,
    LabelLogWriter,
    LabelRecord,
)
from mirabel.box.storage.label_segments import LogPosition
from tests.box.storage.test_frames import create_request, list_kept_numbers, open_queue, open_store
from tests.box.storage.test_label_log import read_times
from tests.support.fake_coordinator import FakeFleet
from tests.support.learning import create_data, load_small_model, serve_examples
from tests.support.waiting import wait_until

DELETIONS = {
    "files": lambda directory: [path.unlink() for path in directory.iterdir()],
    "directory": shutil.rmtree,
    "renamed": lambda directory: directory.rename(directory.with_name("old")),
    "truncated": lambda directory: [os.truncate(path, 0) for path in directory.iterdir()],
}


@pytest.fixture(params=DELETIONS)
def delete_files(request):
    return DELETIONS[request.param]


@pytest.fixture(scope="module")
def examples():
    model = load_small_model()
    return serve_examples(model, model.initialize_weights(1), create_data(3, seed=1), 0)


def test_label_that_follows_the_deletion_of_the_log_is_stored(tmp_path, examples, delete_files):
    follower = LabelLogReader(tmp_path)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        writer.append_record(LabelRecord(1, examples))
        assert read_times(follower) == [1]
        delete_files(tmp_path / "labels")
        writer.append_record(LabelRecord(2, examples))
    assert read_times(LabelLogReader(tmp_path)) == read_times(follower) == [2]


def test_append_fails_if_the_log_is_deleted_during_its_fsync(tmp_path, examples, monkeypatch):
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        writer.append_record(LabelRecord(1, examples))
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", lambda _: shutil.rmtree(tmp_path / "labels"))
            with pytest.raises(OSError, match="deleted"):
                writer.append_record(LabelRecord(2, examples))
        writer.append_record(LabelRecord(3, examples))
    assert read_times(LabelLogReader(tmp_path)) == [3]


def test_first_label_of_a_boot_follows_the_trainers_position_in_a_deleted_log(tmp_path):
    model = load_small_model()
    config, state = FakeFleet(model).create_box_config(tmp_path), SharedState(model)
    config.data_dir.mkdir()
    state.set_label_log_end(LogPosition(7, 0))
    state.record_label_flush(0.0)
    queue = LabelQueue(config, model, state)
    assert queue.add_write(LabelWrite("a", 0, bytes(model.spec.input_bytes), [1], [True], 1, 0))
    wait_until(queue.poll_writes)
    assert queue.log_end > LogPosition(7, 0)


def test_frame_that_follows_the_deletion_of_the_store_is_found(tmp_path, delete_files):
    queue = FrameQueue(lambda: open_store(tmp_path), lambda: None)
    queue.add_requests([create_request(0)])
    assert queue.submit(lambda store: list_kept_numbers(store, 2)).result() == [0]
    delete_files(tmp_path / "frames")
    queue.add_requests([create_request(1)])
    assert queue.submit(lambda store: list_kept_numbers(store, 2)).result() == [1]
    assert list_kept_numbers(open_store(tmp_path), 2) == [1]


def test_deletion_of_one_index_loses_only_its_frames(tmp_path):
    queue = open_queue(tmp_path, 3)
    sorted(tmp_path.glob("frames/*.records"))[1].unlink()
    assert queue.submit(lambda store: list_kept_numbers(store, 3)).result() == [0, 2]
