"""Disk faults that cost the stored frames. See journal/bug-full-disk-empties-stored-frames.md."""

import errno
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

from mirabel.box.storage import frame_queue, frames
from tests.box.storage.test_frames import (
    Clock,
    create_request,
    fail_appends,
    list_kept_numbers,
    open_queue,
    open_store,
)
from tests.support.known_issues import mark_known_issue

DISK_ERROR = OSError(errno.EIO, "Input/output error")


def has_first_frame(queue):
    return queue.submit(lambda store: list_kept_numbers(store, 1)).result() == [0]


def create_queue(directory):
    """Return a queue whose store has frames 0 and 1, in two segments."""
    if not has_first_frame(queue := open_queue(directory, 2)):
        pytest.fail("frame 0 is missing before the fault")
    return queue


def write_request(queue, number):
    queue.add_requests([create_request(number)])
    queue.submit(lambda store: None).result()


@mark_known_issue("after a failed fsync the box cannot tell which ids are on the disk")
def test_earlier_frames_survive_one_failed_fsync(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    queue = create_queue(tmp_path)
    write_request(queue, 2)  # opens a segment, whose own fsync would be retried
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", Mock(side_effect=DISK_ERROR))
        write_request(queue, 3)
    assert has_first_frame(queue)


@mark_known_issue("a read-only disk cannot record which id repeated")
def test_other_frames_survive_an_id_that_repeats_on_a_read_only_disk(tmp_path, monkeypatch):
    queue = create_queue(tmp_path)
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.EROFS)
        write_request(queue, 1)
    assert has_first_frame(queue)


@mark_known_issue("an id that does not fit in the queue may repeat a stored one")
def test_earlier_frames_survive_a_hang_that_fills_the_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_QUEUED_COUNT_MAX", 8)
    queue, has_hang_ended = create_queue(tmp_path), threading.Event()
    queue.submit(lambda store: has_hang_ended.wait(10))
    queue.add_requests([create_request(number) for number in range(2, 20)])
    has_hang_ended.set()
    assert has_first_frame(queue)


@mark_known_issue("an id in the unreadable index may repeat an older one")
def test_older_frames_survive_one_failed_read_of_the_newest_index_at_boot(tmp_path, monkeypatch):
    create_queue(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(frames, "_load_segment", Mock(side_effect=DISK_ERROR))
        open_store(tmp_path)
    assert list_kept_numbers(open_store(tmp_path), 1) == [0]


@mark_known_issue("the store stops until its oldest segment is deleted")
def test_new_frame_is_stored_although_an_expired_segment_cannot_be_deleted(tmp_path, monkeypatch):
    clock = Clock()
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, clock, expiry_s=60), lambda: None)
    write_request(queue, 1)
    expired_paths, unlink = set((tmp_path / "frames").iterdir()), Path.unlink

    def unlink_unless_expired(path, **options):
        if path in expired_paths:
            raise DISK_ERROR
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_unless_expired)
    clock.advance(3600)
    write_request(queue, 0)
    assert has_first_frame(queue)
