"""The only intact database is far behind the damaged ones, and no confirmed write is lost."""

import contextlib
import signal

import pytest

from tests.support.replicas import (
    create_replicas,
    move_leadership,
    restart_in_turn,
    start_replicas,
    wait_until_joined,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def purge_first_segment(replicas):
    for _ in range(75):
        replicas[0].call_until_available("write_value", "absent", 1, "x" * 900_000)
    replicas[0].call("write_entries", 1100, 3, timeout_s=60)
    directories = [replica.get_member_files().wal_directory for replica in replicas]
    wait_until(
        lambda: not any(any(item.glob("*-" + "0" * 16 + ".wal")) for item in directories), 90
    )


@pytest.mark.parametrize(
    ("is_first_segment_purged", "has_crashed_in_rebuild"),
    [(False, False), (True, False), (False, True)],
)
def test_damaged_databases_lose_nothing_if_the_intact_log_is_7000_entries_behind(
    tmp_path, is_first_segment_purged, has_crashed_in_rebuild
):
    with create_replicas(tmp_path, has_progress_dir=is_first_segment_purged) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        if is_first_segment_purged:  # so no log has the entries that `intact` lacks
            purge_first_segment(damaged)
        damaged[0].call("write_entries", 7000, 3, timeout_s=240)
        if is_first_segment_purged:
            restart_in_turn(damaged)
        for replica in damaged:
            replica.kill()
            replica.replace_in_database(b"value-20", b"value-19")
        if has_crashed_in_rebuild:
            for replica in replicas:
                replica.start(crash_step="install")
            wait_until(lambda: any(replica.process.poll() for replica in replicas))
            for replica in replicas:
                replica.kill()
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 90)
        assert intact.get_waiting_reason() is None
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert [replica.read_value("last") for replica in replicas] == ["1"] * 3


def test_five_replicas_with_damaged_databases_resume_without_a_silent_or_lagging_one(tmp_path):
    with create_replicas(tmp_path, 5, has_progress_dir=True) as replicas:
        *damaged, present, absent = replicas
        start_replicas(replicas)
        present.write_value("value-20")
        absent.kill()
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        wait_until(present.has_snapshot)
        present.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        for replica in damaged:
            replica.kill()
            replica.replace_in_database(b"value-20", b"value-19")
        start_replicas([*damaged[:2], present])
        assert (present.read_value(), present.read_value("last")) == ("value-20", "1")
        damaged[2].start()
        absent.start()
        wait_until_joined(replicas, 120)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 5
        assert [replica.read_value("last") for replica in replicas] == ["1"] * 5


def test_running_damaged_member_does_not_overwrite_a_lagging_replica(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        stopped, running, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        running.write_value("1", key="last")
        running.call("write_entries", 1100, 3, timeout_s=60)
        restart_in_turn([running, stopped])  # now they can send `intact` only a snapshot
        stopped.kill()
        for replica in (stopped, running):
            replica.replace_in_database(b"value-20", b"value-19")
        stopped.start()
        intact.start()
        wait_until_joined(replicas, 60)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"


@pytest.mark.parametrize("has_progress_dir", [True, False])
def test_member_that_is_damaged_before_its_first_quorum_does_not_overwrite_the_intact_database(
    tmp_path, has_progress_dir
):
    with create_replicas(tmp_path, has_progress_dir=has_progress_dir) as replicas:
        stopped, waiting, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        move_leadership(replicas, waiting)
        intact.kill()
        waiting.write_value("1", key="last")
        waiting.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(waiting.has_snapshot)
        stopped.kill()
        waiting.call_member("kv/put", {"key": b"barrier"})  # the longest log wins the election
        waiting.kill()
        waiting.start()
        wait_until(lambda: "without a reply" in waiting.get_waiting_reason(), 60)
        for replica in (stopped, waiting):
            replica.replace_in_database(b"value-20", b"value-19")
        stopped.start()
        intact.start()
        wait_until_joined(replicas, 90)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"


@pytest.mark.parametrize(("replica_count", "damaged_count"), [(3, 0), (5, 2)])
def test_proven_majority_restarts_while_the_disk_of_a_running_peer_hangs(
    tmp_path, replica_count, damaged_count
):
    with create_replicas(tmp_path, replica_count, has_progress_dir=True) as replicas:
        hung, *healthy = replicas
        start_replicas(replicas)
        hung.write_value("value-20")
        hung.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(hung.has_snapshot)
        for replica in healthy:
            replica.kill()
        for replica in healthy[:damaged_count]:
            replica.replace_in_database(b"value-20", b"value-19")
        hung.config.data_dir.with_suffix(".hung").touch()
        for replica in healthy:
            replica.start()
        wait_until_joined(healthy, 60)
        assert healthy[0].read_value() == "value-20"
        healthy[1].write_value("value-21")


def test_fleet_recovers_from_damage_in_every_member_that_can_lead(tmp_path):
    """The running members cannot act on their damage, because their replicas are paused."""
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.wait_for_database(b"value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        wait_until(lambda: all(item.has_snapshot() for item in damaged))
        restart_in_turn(damaged)  # a member loads no entry from before its snapshot
        for replica in damaged:
            replica.process.send_signal(signal.SIGSTOP)
            replica.replace_in_database(b"value-20", b"value-19")
        intact.start()
        wait_until(lambda: "without a reply" in intact.get_waiting_reason(), 60)
        assert intact.call("read_unconfirmed_value", "version", timeout_s=60) == "value-20"
        for replica in replicas:
            replica.kill()
        start_replicas(replicas)
        assert (intact.read_value(), intact.read_value("last")) == ("value-20", "1")


@pytest.mark.parametrize("uncopyable_index", [1, 2], ids=["running", "restarted"])
@pytest.mark.parametrize("is_lagging", [False, True])
def test_quorum_returns_beside_a_dead_replica_although_etcd_files_cannot_be_copied(
    tmp_path, uncopyable_index, is_lagging
):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        dead, running, restarted = replicas
        start_replicas(replicas)
        restarted.write_value("value-20")
        if is_lagging:
            restarted.kill()
        running.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(running.has_snapshot, 60)
        # Copying the dangling link raises `OSError`, as a full disk does.
        (replicas[uncopyable_index].get_member_files().data_directory / "link").symlink_to("absent")
        for replica in (dead, restarted):
            replica.kill()
        restarted.start()
        wait_until_joined([restarted], 20)
        assert restarted.read_value() == "value-20"
