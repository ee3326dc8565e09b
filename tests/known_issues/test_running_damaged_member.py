import contextlib

import pytest

from tests.coordinator.consensus.test_damage import replace_in_database
from tests.coordinator.consensus.test_lagging_database import restart_replicas
from tests.support.known_issues import mark_known_issue
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until


# Not strict, because the periodic check of the database can precede the loss of the quorum.
@pytest.mark.cluster
@mark_known_issue("a running member checks its database only with a quorum", is_deterministic=False)
def test_running_damaged_member_does_not_overwrite_the_only_intact_database(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        stopped, running, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        running.write_value("1", key="last")
        running.call("write_entries", 1100, 3, timeout_s=60)
        restart_replicas([running, stopped])  # now they can send `intact` only a snapshot
        stopped.kill()
        for replica in (stopped, running):
            replace_in_database(replica, b"value-20", b"value-19")
        stopped.start()
        intact.start()
        path = intact.get_storage().data_directory / "member/snap/db"

        def is_overwritten():
            with contextlib.suppress(FileNotFoundError):
                return b"value-19" in path.read_bytes()

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: is_overwritten() or intact.get_waiting_reason() is None, 60)
        assert not is_overwritten()
