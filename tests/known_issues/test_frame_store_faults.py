"""Disk faults that empty or stop the stored frames."""

from unittest.mock import Mock

from mirabel.box.storage import frame_queue
from tests.box.storage.test_frame_disk_faults import (
    DISK_ERROR,
    create_queue,
    write_request,
)
from tests.box.storage.test_frames import list_kept_numbers, open_store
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
