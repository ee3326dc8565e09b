"""Stored frames survive disk faults."""

import errno
import os
import stat
import threading
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from mirabel.box.storage import frame_queue
from mirabel.box.storage.label_tokens import hash_token
from tests.box.storage.test_frames import (
    Clock,
    count_file_bytes,
    create_request,
    fail_appends,
    list_kept_numbers,
    open_queue,
    open_store,
)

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


def fail_unlinks(patch, paths):
    failing_paths, unlink = set(paths), Path.unlink

    def unlink_or_fail(path, **options):
        if path in failing_paths:
            raise DISK_ERROR
        unlink(path, **options)

    patch.setattr(Path, "unlink", unlink_or_fail)


def fail_fsyncs(patch, path):
    inode, fsync = path.stat().st_ino, os.fsync

    def fsync_or_fail(descriptor):
        if os.fstat(descriptor).st_ino == inode:
            raise DISK_ERROR
        fsync(descriptor)

    os.link(path, path.parent.with_name("link"))  # so that no other file gets `inode`
    patch.setattr(os, "fsync", fsync_or_fail)


def test_earlier_frames_survive_one_failed_fsync(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    queue = create_queue(tmp_path)
    write_request(queue, 2)  # opens a segment, whose own fsync would be retried
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", Mock(side_effect=DISK_ERROR))
        write_request(queue, 3)
    assert has_first_frame(queue)


def test_other_frames_survive_a_read_only_disk(tmp_path, monkeypatch):
    queue = create_queue(tmp_path)
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.EROFS)
        write_request(queue, 2)
    assert has_first_frame(queue)


def test_earlier_frames_survive_a_hang_that_fills_the_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_QUEUED_COUNT_MAX", 8)
    queue, has_hang_ended = create_queue(tmp_path), threading.Event()
    queue.submit(lambda store: has_hang_ended.wait(10))
    queue.add_requests([create_request(number) for number in range(2, 20)])
    has_hang_ended.set()
    assert has_first_frame(queue)


def test_older_frames_survive_one_failed_read_of_the_newest_index_at_boot(tmp_path, monkeypatch):
    create_queue(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", Mock(side_effect=DISK_ERROR))
        open_store(tmp_path)
    assert list_kept_numbers(open_store(tmp_path), 1) == [0]


def test_new_frame_is_stored_although_an_expired_segment_cannot_be_deleted(tmp_path, monkeypatch):
    clock = Clock()
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, clock, expiry_s=60), lambda: None)
    write_request(queue, 1)
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    clock.advance(3600)
    write_request(queue, 0)
    assert has_first_frame(queue)


def test_store_in_which_no_deletion_works_keeps_its_frames_and_its_limit(tmp_path, monkeypatch):
    clock = Clock()
    store = open_store(tmp_path, clock, bytes_max=200_000)
    store.add_requests(map(create_request, range(150)))
    monkeypatch.setattr(Path, "unlink", Mock(side_effect=DISK_ERROR))
    for expected_count in (150, 0):
        for _ in range(20):
            with pytest.raises(OSError, match=r"Input/output error|bytes_max=200000"):
                store.add_requests(map(create_request, range(150, 1000)))
        assert len(list_kept_numbers(store, 150)) == expected_count
        assert count_file_bytes(tmp_path) <= 200_000
        clock.advance(86_400)


def test_frames_survive_a_read_only_boot_with_an_expired_segment(tmp_path, monkeypatch):
    clock = Clock()
    for number in (1, 0):
        open_store(tmp_path, clock).add_requests([create_request(number)])
        clock.advance(43_200)
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.EROFS)
        queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, clock), lambda: None)
        write_request(queue, 2)
    assert has_first_frame(queue)


def test_frames_return_once_their_index_is_readable(tmp_path, monkeypatch):
    clock = Clock()
    create_queue(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", Mock(side_effect=DISK_ERROR))
        store = open_store(tmp_path, clock)
        store.add_requests([create_request(2)])
        assert list_kept_numbers(store, 3) == [2]
    clock.advance(60)
    assert list_kept_numbers(store, 3) == [0, 1, 2]


def test_unreadable_segment_is_counted_and_expires(tmp_path, monkeypatch):
    expected_bytes, clock = create_queue(tmp_path).get_store().count_bytes(), Clock()
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=DISK_ERROR))
    clock.wall_s = time.time() + 43_200
    store = open_store(tmp_path, clock)
    assert store.count_bytes() == expected_bytes
    clock.advance(37_800)
    store.delete_expired()
    assert count_file_bytes(tmp_path) == 0


def test_full_store_continues_with_two_undeletable_segments(tmp_path, monkeypatch):
    create_queue(tmp_path)
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, bytes_max=200_000), lambda: None)
    queue.add_requests([create_request(number) for number in range(2, 200)])
    assert queue.submit(lambda store: 199 in list_kept_numbers(store, 200)).result()


def test_store_with_many_undeletable_segments_keeps_its_newest_frames(tmp_path, monkeypatch):
    store = open_store(tmp_path, bytes_max=200_000)
    store.add_requests(map(create_request, range(60)))
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    for number in range(60, 500):
        store.add_requests([create_request(number)])
        assert count_file_bytes(tmp_path) <= 200_000
    kept_numbers = list_kept_numbers(open_store(tmp_path, bytes_max=200_000), 500)
    assert kept_numbers[-90:] == list(range(410, 500))


@pytest.mark.parametrize("sample_fraction", [0.01, 0.1, 1.0])
def test_undeletable_segments_stop_no_store_whose_files_leave_space(
    tmp_path, monkeypatch, sample_fraction
):
    store = open_store(tmp_path, bytes_max=200_000, sample_fraction=sample_fraction)
    store.add_requests(map(create_request, range(1000)))
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    for number in range(999, 2000):
        store.add_requests([create_request(number)])
        assert count_file_bytes(tmp_path) <= 200_000
    sampled = [n for n in range(999, 2000) if hash_token(b"%d" % n) < sample_fraction * 2**64]
    assert max(list_kept_numbers(open_store(tmp_path), 2000)) == sampled[-1]


def fail_file_fsyncs(patch):
    def fsync_or_fail(descriptor):
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise DISK_ERROR

    patch.setattr(os, "fsync", fsync_or_fail)


def test_frames_expire_while_fsync_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    clock = Clock()
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, clock), lambda: None)
    fail_file_fsyncs(monkeypatch)
    write_request(queue, 0)
    (data_path,) = (tmp_path / "frames").glob("*.data")
    with data_path.open("rb") as data_file:
        clock.advance(86_400)
        write_request(queue, 1)
        assert os.fstat(data_file.fileno()).st_nlink == 0


def test_frames_survive_a_restart_while_fsync_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    queue = create_queue(tmp_path)
    write_request(queue, 2)
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", Mock(side_effect=DISK_ERROR))
        write_request(queue, 3)
    assert list_kept_numbers(open_store(tmp_path), 1) == [0]


def test_file_whose_fsync_always_fails_does_not_stop_the_store(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    write_request(queue := open_queue(tmp_path, 0), 1)
    fail_fsyncs(monkeypatch, *(tmp_path / "frames").glob("*.records"))
    for number in (2, 0):
        write_request(queue, number)
    assert queue.submit(lambda store: list_kept_numbers(store, 3)).result() == [0, 1, 2]


@pytest.mark.parametrize("is_one_file", [True, False])
def test_frames_survive_minutes_of_failed_fsyncs(tmp_path, monkeypatch, is_one_file):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    clock = Clock()
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, clock), lambda: None)
    write_request(queue, 0)
    (index_path,) = (tmp_path / "frames").glob("*.records")
    synced_content = index_path.read_bytes()
    with monkeypatch.context() as patch, index_path.open("r+b", buffering=0) as index_file:
        if is_one_file:
            fail_fsyncs(monkeypatch, index_path)
        else:
            fail_file_fsyncs(patch)
        for number in (1, 2):
            write_request(queue, number)
            clock.advance(60)
            # Linux drops the writes whose fsync has failed.
            index_bytes = os.fstat(index_file.fileno()).st_size
            os.pwrite(index_file.fileno(), synced_content.ljust(index_bytes, b"\0"), 0)
    write_request(queue, 3)
    assert list_kept_numbers(open_store(tmp_path, clock), 4) == [0, 1, 2, 3]


def test_undeletable_segment_expires_and_is_deleted_later(tmp_path, monkeypatch):
    clock = Clock()
    open_store(tmp_path).add_requests(map(create_request, range(50)))
    with monkeypatch.context() as patch:
        fail_unlinks(patch, (tmp_path / "frames").iterdir())
        store = open_store(tmp_path, clock, bytes_max=200_000)
        store.add_requests(map(create_request, range(50, 1000)))
        assert count_file_bytes(tmp_path) <= 200_000
        clock.advance(86_400)
        store.delete_expired()
        assert list_kept_numbers(store, 1000) == []
    clock.advance(60)
    store.delete_expired()
    assert not list((tmp_path / "frames").iterdir())
