"""See journal/bug-failed-copy-counts-as-intact.md."""

import pytest

from tests.support.known_issues import mark_known_issue
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until


@pytest.mark.cluster
@mark_known_issue("a member does not start without a quorum until its check succeeds")
def test_member_whose_files_cannot_be_copied_restarts_beside_a_dead_one(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        dead, _, restarted = replicas
        start_replicas(replicas)
        restarted.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(restarted.get_storage().has_snapshot, 60)
        # Copying the dangling link raises `OSError`, as a full disk does.
        (restarted.get_storage().data_directory / "link").symlink_to("absent")
        for replica in (dead, restarted):
            replica.kill()
        restarted.start()
        wait_until(lambda: "cannot run" in (restarted.get_waiting_reason() or "cannot run"), 60)
        assert restarted.get_waiting_reason() is None
