"""Replacements of an etcd member that need the operator, or that the operator did not intend."""

import contextlib

import pytest

from mirabel.cluster.ports import PortReservation
from tests.coordinator.consensus.test_damage import replace_in_database
from tests.coordinator.consensus.test_replacement import create_successor
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


@pytest.mark.xfail(
    reason="a damaged leader would overwrite the last intact database, so its member stays stopped",
    strict=True,
    raises=AssertionError,
)
def test_damaged_databases_are_rebuilt_if_the_intact_log_ends_before_their_snapshots(tmp_path):
    with create_replicas(tmp_path) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, timeout_s=60)
        wait_until(lambda: all(replica.get_storage().has_snapshot() for replica in damaged))
        for replica in damaged:
            replica.kill()
            replace_in_database(replica, b"value-20", b"value-19")
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 20)
        assert intact.get_waiting_reason() is None


@pytest.mark.xfail(
    reason="a replaced machine with an empty disk looks like the next replacement",
    strict=True,
    raises=AssertionError,
)
def test_replaced_machine_with_an_empty_disk_leaves_a_stopped_successor_its_member(tmp_path):
    with create_replicas(tmp_path) as replicas, PortReservation() as ports:
        replaced = replicas[0]
        start_replicas(replicas)
        replaced.kill()
        replicas.append(successor := create_successor(replaced, ports))
        start_replicas([successor])
        successor.kill()
        replaced.wipe_disk()
        replaced.start()
        wait_until(
            lambda: replaced.process.poll() or replaced.count_events("etcd_learner_added"), 60
        )
        assert not replaced.count_events("etcd_learner_added")
