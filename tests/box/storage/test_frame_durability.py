"""Stored frames are fsynced, and only the expiry and `bytes_max` evict them."""

import contextlib
import errno
import os
import resource

import pytest

from mirabel.box.storage import frame_queue
from tests.box.storage.test_frame_disk_faults import DISK_ERROR, write_request
from tests.box.storage.test_frames import (
    Clock,
    create_request,
    fail_appends,
    list_kept_numbers,
    open_queue,
    open_store,
)
from tests.support.serving import create_images, encode_inference, run_server_process


@contextlib.contextmanager
def limit_file_size(byte_count):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.fixture
def list_unsynced_files(tmp_path, monkeypatch):
    """Disable the periodic fsync, and log the others, also those of a forked server."""
    log_path = tmp_path / "fsync.log"

    def describe_file(status):
        return f"{status.st_ino}:{status.st_size}"

    def list_files():
        paths = [path for path in (tmp_path / "frames").iterdir() if path.suffix != ".uptime"]
        synced = log_path.read_text().split()
        assert paths
        return [path.name for path in paths if describe_file(path.stat()) not in synced]

    with log_path.open("a", buffering=1) as log:
        monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 3600.0)
        monkeypatch.setattr(os, "fsync", lambda fd: print(describe_file(os.fstat(fd)), file=log))
        yield list_files


@pytest.mark.parametrize("fault", ["partial_write", "failed_fsync", "restart"])
def test_repeated_fault_evicts_no_frame(tmp_path, monkeypatch, fault):
    errors = []

    def fsync_or_fail(descriptor):
        if errors:
            raise errors.pop()

    monkeypatch.setattr(os, "fsync", fsync_or_fail)
    store = open_store(tmp_path)
    for number in range(300):
        store.add_requests([create_request(number)])
        if fault == "failed_fsync":
            errors.append(DISK_ERROR)
            with pytest.raises(OSError, match="Input/output error"):
                store.sync_files()
            store.sync_files()
            continue
        data_bytes = max((tmp_path / "frames").glob("*.data")).stat().st_size
        with pytest.raises(OSError, match="File too large"), limit_file_size(data_bytes + 10):
            store.add_requests([create_request(300)])
        if fault == "restart":
            store = open_store(tmp_path)
    assert list_kept_numbers(open_store(tmp_path), 301) == list(range(300))


def test_reopened_segment_drops_a_torn_record_and_keeps_its_expiry(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.storage.frames._BOOT_SEGMENT_COUNT_MAX", 1)
    clock = Clock()
    for number in range(4):  # a segment lasts 5,400 s
        open_store(tmp_path, clock).add_requests([create_request(number)])
        with max((tmp_path / "frames").glob("*.records")).open("ab") as file:
            file.write(b"torn")
        clock.advance(3000)
    for clock.wall_s, expected in ((1e9 + 86_399, [0, 1, 2, 3]), (1e9 + 86_400, [2, 3])):
        assert list_kept_numbers(open_store(tmp_path, clock), 4) == expected


def test_drain_syncs_the_last_frames(tmp_path, list_unsynced_files):
    with run_server_process(tmp_path, stored_frames={}) as server:
        server.send_request(encode_inference(create_images(1), id="a"))
        server.stop()
    assert list_unsynced_files() == []


def test_boot_syncs_the_frames_of_a_killed_server(tmp_path, list_unsynced_files):
    open_store(tmp_path).add_requests([create_request(0)])
    open_queue(tmp_path, 0)
    assert list_unsynced_files() == []


def test_frames_before_a_failed_write_are_synced(tmp_path, monkeypatch, list_unsynced_files):
    write_request(queue := open_queue(tmp_path, 0), 0)
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.ENOSPC)
        patch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
        write_request(queue, 1)
    assert list_unsynced_files() == []


def test_300_boots_with_ever_earlier_clocks_evict_no_frame(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    clock = Clock()
    for number in range(300):
        store = open_store(tmp_path, clock)
        store.add_requests([create_request(number)])
        clock.wall_s -= 1
    assert list_kept_numbers(open_store(tmp_path), 300) == list(range(300))
    for number in range(300, 315):  # a segment lasts 5,400 s
        clock.advance(5700)
        store.add_requests([create_request(number)])
    assert list_kept_numbers(store, 315) == list(range(315))
    clock.advance(900)
    store.delete_expired()
    assert list_kept_numbers(store, 315) == list(range(300, 315))
