"""See journal/bug-undeletable-segment-stops-stored-frames.md."""

import contextlib

from tests.box.storage.test_frame_disk_faults import fail_unlinks
from tests.box.storage.test_frames import count_file_bytes, create_request, open_store
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the store skips a segment only after it has deleted a later data file")
def test_undeletable_segments_stop_no_store_that_is_half_empty(tmp_path, monkeypatch):
    store = open_store(tmp_path, bytes_max=200_000, sample_fraction=0.01)
    for number in range(1000):
        store.add_requests([create_request(number)])
    fail_unlinks(monkeypatch, (tmp_path / "frames").iterdir())
    with contextlib.suppress(OSError):
        for number in range(1000, 2000):
            store.add_requests([create_request(number)])
    assert number == 1999 or count_file_bytes(tmp_path) > 100_000
