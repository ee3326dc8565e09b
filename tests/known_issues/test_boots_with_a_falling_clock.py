"""See journal/bug-intermittently-full-disk-evicts-frames.md."""

from tests.box.storage.test_frames import Clock, create_request, list_kept_numbers, open_store
from tests.support.known_issues import mark_known_issue


@mark_known_issue("each such boot opens a segment, and the store keeps 256")
def test_300_boots_with_ever_earlier_clocks_evict_no_frame(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    clock = Clock()
    for number in range(300):
        open_store(tmp_path, clock).add_requests([create_request(number)])
        clock.wall_s -= 1
    assert list_kept_numbers(open_store(tmp_path), 300) == list(range(300))
