"""See journal/bug-failed-copy-counts-as-intact.md."""

import contextlib

import pytest

from tests.support.known_issues import mark_known_issue
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until


# Not strict, because `running` skips the copy if it has not noticed the loss of its quorum.
@pytest.mark.cluster
@mark_known_issue("a member without a quorum stops if its check fails", is_deterministic=False)
def test_quorum_returns_beside_a_member_whose_files_cannot_be_copied(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        dead, running, restarted = replicas
        start_replicas(replicas)
        running.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(running.get_storage().has_snapshot, 60)
        # Copying the dangling link raises `OSError`, as a full disk does.
        (running.get_storage().data_directory / "link").symlink_to("absent")
        for replica in (dead, restarted):
            replica.kill()
        restarted.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: restarted.get_waiting_reason() is None, 20)
        assert restarted.get_waiting_reason() is None
