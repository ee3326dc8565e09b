"""The only intact database is far behind the damaged ones, whose logs have the later entries."""

import contextlib
import os
import signal

import pytest

from tests.coordinator.consensus.test_damage import replace_in_database
from tests.support.replicas import (
    create_replicas,
    is_alive,
    move_leadership,
    start_replicas,
    wait_until_joined,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def restart_replicas(replicas):
    """etcd purges old snapshot files and segments when it starts, and then every 30 s."""
    for replica in replicas:
        replica.kill()
        replica.start()
        wait_until_joined([replica], 90)


def purge_first_segment(replicas):
    for _ in range(75):
        replicas[0].call_until_available("write_value", "absent", 1, "x" * 900_000)
    replicas[0].call("write_entries", 1100, 3, timeout_s=60)
    directories = [replica.get_storage().wal_directory for replica in replicas]
    wait_until(
        lambda: not any(any(item.glob("*-" + "0" * 16 + ".wal")) for item in directories), 90
    )


@pytest.mark.parametrize(
    ("is_first_segment_purged", "has_crashed_in_rebuild"),
    [(False, False), (True, False), (False, True)],
)
def test_damaged_databases_are_rebuilt_if_the_intact_log_is_7000_entries_behind(
    tmp_path, is_first_segment_purged, has_crashed_in_rebuild
):
    with create_replicas(tmp_path, has_progress_dir=is_first_segment_purged) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        if is_first_segment_purged:
            purge_first_segment(replicas)
        intact.write_value("value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 7000, 3, timeout_s=240)
        if is_first_segment_purged:
            restart_replicas(damaged)
        for replica in damaged:
            replica.kill()
            replace_in_database(replica, b"value-20", b"value-19")
            if has_crashed_in_rebuild:
                assert replica.get_storage().rewind_snapshot(intact.get_storage().read_position())
                assert not replica.get_storage().has_snapshot()
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 90)
        assert intact.get_waiting_reason() is None
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert [replica.read_value("last") for replica in replicas] == ["1"] * 3
        assert not intact.count_events("etcd_learner_added")


def test_intact_databases_of_five_replicas_survive_a_staggered_start(tmp_path):
    """The intact member with the shorter log is absent when the damaged ones begin to vote."""
    with create_replicas(tmp_path, 5, has_progress_dir=True) as replicas:
        *damaged, present, absent = replicas
        start_replicas(replicas)
        present.write_value("value-20")
        absent.kill()
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        wait_until(present.get_storage().has_snapshot)
        present.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        for replica in damaged:
            replica.kill()
            replace_in_database(replica, b"value-20", b"value-19")
        for replica in (*damaged[:2], present):
            replica.start()
        wait_until(
            lambda: all("cannot prove" in item.get_waiting_reason() for item in damaged[:2]), 60
        )
        damaged[2].start()
        wait_until(lambda: any("member votes" in item.get_waiting_reason() for item in damaged), 60)
        absent.start()
        wait_until_joined(replicas, 120)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 5
        assert [replica.read_value("last") for replica in replicas] == ["1"] * 5
        assert not any(item.count_events("etcd_learner_added") for item in (present, absent))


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
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"


@pytest.mark.parametrize("has_progress_dir", [True, False], ids=["running", "stopped"])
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
        wait_until(waiting.get_storage().has_snapshot)
        stopped.kill()
        waiting.call_member("kv/put", {"key": b"barrier"})  # the longest log wins the election
        waiting.kill()
        waiting.start()
        reason = "to join a quorum" if has_progress_dir else "cannot prove"
        wait_until(lambda: reason in waiting.get_waiting_reason(), 60)
        for replica in (stopped, waiting):
            replace_in_database(replica, b"value-20", b"value-19")
        stopped.start()
        intact.start()
        wait_until_joined(replicas, 90)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"
        assert not intact.count_events("etcd_database_damaged")


def test_proven_majority_restarts_while_the_check_of_a_running_peer_hangs(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        hung, *healthy = replicas
        start_replicas(replicas)
        hung.write_value("value-20")
        hung.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(hung.get_storage().has_snapshot)
        for replica in healthy:
            replica.kill()
        [member] = hung.list_members()
        os.mkfifo(hung.get_storage().data_directory / "fifo")  # copying it blocks forever
        for replica in healthy:
            replica.start()
        wait_until_joined(healthy, 60)
        assert healthy[0].read_value() == "value-20"
        healthy[1].write_value("value-21")
        assert not is_alive(member)


def test_intact_database_can_be_saved_after_a_damaged_leader_has_overwritten_it(tmp_path):
    """The running members cannot act on their damage, because their replicas are paused."""
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.wait_for_database(b"value-20")
        intact.kill()
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        wait_until(lambda: all(item.get_storage().has_snapshot() for item in damaged))
        restart_replicas(damaged)  # a member loads no entry from before its snapshot
        for replica in damaged:
            replica.process.send_signal(signal.SIGSTOP)
            replace_in_database(replica, b"value-20", b"value-19")
        intact.start()
        wait_until(lambda: intact.count_events("etcd_database_damaged"), 60)
        intact.kill()
        intact.start()
        wait_until(lambda: "cannot prove" in intact.get_waiting_reason(), 60)
        assert intact.call("read_unconfirmed_value", "version", timeout_s=60) == "value-20"


def test_running_member_whose_files_cannot_be_copied_overwrites_no_database(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        stopped, running, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.kill()
        running.call("write_entries", 1100, 3, timeout_s=60)
        restart_replicas([running, stopped])  # now they can send `intact` only a snapshot
        stopped.kill()
        [member], storage = running.list_members(), running.get_storage()
        link = storage.data_directory / "link"
        link.symlink_to("absent")  # copying it raises `OSError`, as a full disk does
        intact.start()
        wait_until(lambda: not is_alive(member) or intact.get_waiting_reason() is None, 60)
        assert not is_alive(member)
        assert not intact.get_storage().has_snapshot()
        link.unlink()
        wait_until_joined([running, intact], 60)
        assert intact.read_value() == "value-20"


def test_quorum_returns_beside_a_member_whose_files_cannot_be_copied(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        dead, running, restarted = replicas
        start_replicas(replicas)
        running.call("write_entries", 1100, 3, timeout_s=60)
        wait_until(running.get_storage().has_snapshot, 60)
        wait_until(restarted.get_storage().has_snapshot, 60)
        restarted.write_value("value-20")  # so its log is past the snapshot of `running`
        # Copying the dangling link raises `OSError`, as a full disk does.
        (running.get_storage().data_directory / "link").symlink_to("absent")
        for replica in (dead, restarted):
            replica.kill()
        restarted.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: restarted.get_waiting_reason() is None, 20)
        assert restarted.get_waiting_reason() is None
