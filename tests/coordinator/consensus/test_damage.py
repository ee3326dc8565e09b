"""One replica's etcd files are damaged while another replica is down or cut off."""

import contextlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from mirabel.cluster.ports import PortReservation
from tests.support.replicas import (
    UnavailableError,
    copy_directory,
    create_replicas,
    move_leadership,
    start_replicas,
    wait_until_joined,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def zero_log_from(replica, content):
    """Zero the log from the sector that has `content`. etcd takes that for a torn write."""
    with next(replica.get_storage().wal_directory.glob("*.wal")).open("r+b") as log:
        log.seek(log.read(1 << 20).index(content) // 512 * 512)
        log.write(bytes(1 << 16))


def replace_in_database(replica, old, new):
    """Write in place, so that a running member sees the change through its memory map."""
    path = replica.get_storage().data_directory / "member/snap/db"
    with path.open("r+b", buffering=0) as database:
        for match in re.finditer(old, path.read_bytes()):
            database.seek(match.start())
            database.write(new)


def assert_no_other_value_is_read(replicas, expected, duration_s):
    deadline_s = time.monotonic() + duration_s
    wait_until(lambda: all(item.get_waiting_reason() != "unreachable" for item in replicas))
    while time.monotonic() < deadline_s:
        for replica in replicas:
            with contextlib.suppress(UnavailableError):
                assert replica.call("read_value", "version", timeout_s=0.3)[0] == expected


def test_log_that_lost_an_acknowledged_write_waits_despite_the_second_record(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        holder, damaged, lagging = replicas
        start_replicas(replicas)
        lagging.kill()
        holder.write_value("x" * 2000, key="padding")
        holder.write_value("value-20")
        for replica in (damaged, holder):
            replica.kill()
        zero_log_from(damaged, b"value-20")
        intact_directory = holder.get_storage().data_directory
        for replica in (damaged, lagging):
            replica.start()
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=1.5)
        wait_until(lambda: damaged.get_waiting_reason() not in ("unreachable", "starting"))
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=1.5)
        assert f"without a reply from {holder.config.id}" in damaged.get_waiting_reason()
        holder.start()
        wait_until_joined(replicas)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact_directory.exists()


def test_replica_is_not_ready_until_another_database_agrees(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas, PortReservation() as ports:
        isolated = replicas[0]
        start_replicas(replicas)
        isolated.write_value("20")
        isolated.kill()
        closed_url = f"http://127.0.0.1:{ports.reserve_port()}"
        peers = (msgspec.structs.replace(peer, url=closed_url) for peer in isolated.config.peers)
        isolated.config = msgspec.structs.replace(
            isolated.config, replicas=(isolated.config.address, *peers)
        )
        isolated.start()
        wait_until(lambda: "confirm" in (isolated.get_waiting_reason() or "confirm"))
        assert isolated.get_waiting_reason()
        with pytest.raises(UnavailableError):
            isolated.call("read_value", "version")


def test_database_that_is_damaged_while_running_is_never_read_and_is_replaced(tmp_path):
    with create_replicas(tmp_path) as replicas:
        damaged, intact, dead = replicas
        start_replicas(replicas)
        damaged.write_value("value-20")
        dead.kill()
        directories = [item.get_storage().data_directory for item in (damaged, intact)]

        def has_member_stopped():
            """etcd can serve a record from memory until later writes have replaced it there."""
            with contextlib.suppress(UnavailableError):
                intact.call("write_value", str(time.monotonic()), 0, "")
            replace_in_database(damaged, b"value-20", b"value-19")
            for replica in (intact, damaged):
                with contextlib.suppress(UnavailableError):
                    assert replica.call("read_value", "version")[0] == "value-20"
            return not damaged.list_members()

        # Two databases differ and no third answers, so only the checksums can say which is wrong.
        wait_until(has_member_stopped)
        dead.start()
        wait_until_joined(replicas)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert [directory.exists() for directory in directories] == [False, True]


def test_periodic_check_finds_damage_in_a_key_that_nobody_reads(tmp_path, monkeypatch):
    monkeypatch.setenv("DATABASE_CHECK_INTERVAL_S", "0.2")
    with create_replicas(tmp_path) as replicas:
        damaged, intact, _ = replicas
        start_replicas(replicas)
        intact.write_value("value-20")

        def is_damage_found():
            intact.write_value("", key=str(time.monotonic()))  # evicts the record from memory
            with contextlib.suppress(FileNotFoundError):
                replace_in_database(damaged, b"value-20", b"value-19")
            return damaged.count_events("etcd_database_damaged")

        wait_until(is_damage_found)


def test_damaged_database_is_not_copied_to_a_member_that_needs_a_snapshot(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged, intact, lagging = replicas
        start_replicas(replicas)
        lagging.kill()
        damaged.write_value("value-20")
        damaged.call("write_entries", 1100, timeout_s=30)
        damaged.wait_for_database(b"value-20")
        for replica in (damaged, intact):
            replica.kill()
        replace_in_database(damaged, b"value-20", b"value-19")
        for replica in (damaged, lagging):
            replica.start()
        wait_until(lambda: "without a reply" in (damaged.get_waiting_reason() or "without a reply"))
        intact.start()
        assert [replica.read_value() for replica in (lagging, intact)] == ["value-20"] * 2


def test_copy_from_just_before_the_last_write_does_not_vote(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restored, *others = replicas
        start_replicas(replicas)
        restored.send_signal(signal.SIGSTOP)
        restored.save_disk()
        restored.send_signal(signal.SIGCONT)
        restored.write_value("20")
        restored.kill()
        restored.restore_disk()
        start_count = restored.count_member_starts()
        start_replicas([restored])
        assert restored.count_member_starts() == start_count + 1
        assert "has a log of" in restored.log_file.read_text()
        assert [replica.read_value() for replica in (restored, *others)] == ["20"] * 3


@pytest.mark.parametrize("has_progress_dir", [False, True])
@pytest.mark.parametrize("are_restarted", [False, True])
def test_damaged_databases_of_a_majority_are_rebuilt_from_the_intact_one(
    tmp_path, has_progress_dir, are_restarted
):
    """One fault causes this, if the damaged leader sends its database to a lagging member."""
    with create_replicas(tmp_path, has_progress_dir=has_progress_dir) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.call("write_entries", 1100, timeout_s=30)
        intact_directory = intact.get_storage().data_directory
        for replica in damaged:
            replica.wait_for_database(b"value-20")
        if are_restarted:
            intact.kill()
            damaged[0].write_value("1", key="last")  # so only a damaged member can be elected
            for replica in damaged:
                replica.kill()
        else:
            intact.write_value("1", key="last")
            move_leadership(replicas, damaged[1])
        for replica in damaged:
            replace_in_database(replica, b"value-20", b"value-19")
        for replica in replicas if are_restarted else []:
            replica.start()

        def list_values():
            with ThreadPoolExecutor() as executor:
                calls = [executor.submit(item.call, "read_value", "version") for item in replicas]
            return [call.result()[0] for call in calls if not call.exception()]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: len(list_values()) == 3, 90)
        assert "restore a backup" not in str([item.get_waiting_reason() for item in damaged])
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert [replica.read_value("last") for replica in replicas] == ["1"] * 3
        assert intact_directory.exists()


def test_member_that_applies_no_entries_gives_no_stale_read_and_is_replaced(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged, intact, _ = replicas
        start_replicas(replicas)
        damaged.write_value("value-19")
        damaged.wait_for_database(b"value-19")
        damaged.kill()
        replace_in_database(damaged, b"consistent_index\0", b"consistent_index\1")
        intact.write_value("value-20")
        damaged.start()
        assert damaged.read_value() == "value-20"
        assert damaged.count_events("etcd_learner_added")


@pytest.mark.parametrize("shared_entry_count", [0, 1100])
def test_damaged_databases_are_rebuilt_if_the_intact_log_ends_before_their_snapshots(
    tmp_path, shared_entry_count
):
    with create_replicas(tmp_path) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.call("write_entries", shared_entry_count, 3, timeout_s=60)
        intact.write_value("0", key="last")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        position = intact.get_storage().read_position()
        wait_until(
            lambda: all(item.get_storage().read_snapshot_position() > position for item in damaged)
        )
        for replica in damaged:
            replica.kill()
            replace_in_database(replica, b"value-20", b"value-19")
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 90)
        assert intact.get_waiting_reason() is None
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"
        assert not intact.count_events("etcd_learner_added")


def test_member_that_applied_a_lost_entry_changes_no_confirmed_value(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        diverged, damaged, lagging = replicas
        start_replicas(replicas)
        diverged.write_value("20")
        assert [replica.read_value() for replica in replicas] == ["20"] * 3
        wait_until(lambda: all(item.call("get_disk_state") == "current" for item in replicas))
        lagging.kill()
        for replica in (diverged, damaged):
            replica.process.send_signal(
                signal.SIGSTOP
            )  # its member runs on, and nothing is recorded
        log_directory = damaged.get_storage().wal_directory
        copy_directory(log_directory, tmp_path / "replica-log")
        damaged.wait_for_database(b"\xffversion")
        damaged.save_disk()
        wait_until(
            lambda: diverged.call_member("kv/put", {"key": b"version", "value": b"unconfirmed"})
        )
        diverged.wait_for_database(b"unconfirmed")
        for replica in (diverged, damaged):
            replica.kill()
        copy_directory(tmp_path / "replica-log", log_directory)
        damaged.restore_disk()  # its member had not applied the entry
        start_replicas([damaged, lagging])
        lagging.write_value("1", key="last")
        diverged.start()
        wait_until_joined(replicas, 90)
        assert [(item.read_value(), item.read_value("last")) for item in replicas] == [
            ("20", "1")
        ] * 3
