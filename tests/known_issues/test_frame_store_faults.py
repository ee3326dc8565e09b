"""Disk faults that empty or stop the stored frames."""

from unittest.mock import Mock

from mirabel.box.storage import frame_queue
from tests.box.storage.test_frame_disk_faults import (
    DISK_ERROR,
    create_queue,
    fail_unlinks,
    write_request,
)
from tests.box.storage.test_frames import create_request, list_kept_numbers, open_store
from tests.support.known_issues import mark_known_issue


@mark_known_issue("after the restart, nothing shows which ids the failed fsync dropped")
def test_frames_survive_a_restart_while_fsync_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(frame_queue, "_SYNC_INTERVAL_S", 0.0)
    queue = create_queue(tmp_path)
    write_request(queue, 2)
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", Mock(side_effect=DISK_ERROR))
        write_request(queue, 3)
    assert list_kept_numbers(open_store(tmp_path), 1) == [0]


@mark_known_issue("skipping every undeletable segment would empty a full store")
def test_full_store_continues_with_two_undeletable_segments(tmp_path, monkeypatch):
    create_queue(tmp_path)
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path, bytes_max=200_000), lambda: None)
    queue.add_requests([create_request(number) for number in range(2, 200)])
    assert queue.submit(lambda store: "199" in store.find_answers(["199"])).result()
