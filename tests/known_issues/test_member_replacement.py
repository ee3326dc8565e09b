"""A replacement of etcd members that needs the operator."""

import contextlib

import pytest

from tests.coordinator.consensus.test_damage import replace_in_database
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


@pytest.mark.xfail(
    reason="a damaged leader would overwrite the last intact database, so its member stays stopped",
    strict=True,
    raises=AssertionError,
)
def test_damaged_databases_are_rebuilt_if_the_intact_log_is_5000_entries_behind(tmp_path):
    with create_replicas(tmp_path) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 5000, timeout_s=180)
        wait_until(lambda: all(replica.get_storage().has_snapshot() for replica in damaged))
        for replica in damaged:
            replica.kill()
            replace_in_database(replica, b"value-20", b"value-19")
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 20)
        assert intact.get_waiting_reason() is None
