"""etcd's files or a replica's own copy are damaged, also while another replica is down."""

import contextlib
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.consensus.etcd_log import LOG_KEY
from mirabel.coordinator.consensus.state import Transaction, encode_record
from mirabel.coordinator.metadata import Entry
from mirabel.harness.faults.damage import damage_file
from tests.support.replicas import (
    UnavailableError,
    create_replicas,
    move_leadership,
    start_replicas,
    wait_until_joined,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def assert_no_other_value_is_read(replicas, expected, duration_s):
    deadline_s = time.monotonic() + duration_s
    wait_until(lambda: all(item.get_waiting_reason() != "unreachable" for item in replicas))
    while time.monotonic() < deadline_s:
        for replica in replicas:
            with contextlib.suppress(UnavailableError):
                assert replica.call("read_value", "version", timeout_s=0.3)[0] == expected


def test_etcd_log_that_lost_an_acknowledged_write_loses_nothing(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        holder, damaged, lagging = replicas
        start_replicas(replicas)
        lagging.kill()
        holder.write_value("x" * 2000, key="padding")
        holder.write_value("value-20")
        for replica in (damaged, holder):
            replica.kill()
        damaged.zero_log_from(b"value-20")
        for replica in (damaged, lagging):
            replica.start()
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=3)
        start_replicas([holder])
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3


def test_copy_that_lost_an_acknowledged_write_waits_despite_the_second_record(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        holder, damaged, lagging = replicas
        start_replicas(replicas)
        lagging.kill()
        holder.write_value("x" * 2000, key="padding")
        holder.write_value("value-20")
        for replica in (damaged, holder):
            replica.kill()
        path = CopyFile(damaged.config).path
        content = path.read_bytes()
        path.write_bytes(content[: content.index(b"value-20")].ljust(len(content), b"\0"))
        for replica in (damaged, lagging):
            replica.start()
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=1.5)
        wait_until(lambda: damaged.get_waiting_reason() not in ("unreachable", "starting"))
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=1.5)
        assert f"without a reply from {holder.config.id}" in damaged.get_waiting_reason()
        holder.start()
        wait_until_joined(replicas)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3


def test_replica_is_not_ready_until_another_copy_agrees(tmp_path):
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
        wait_until(
            lambda: "without a reply" in (isolated.get_waiting_reason() or "without a reply")
        )
        assert isolated.get_waiting_reason()
        with pytest.raises(UnavailableError):
            isolated.call("read_value", "version")


def test_database_that_is_damaged_while_running_is_never_read(tmp_path):
    with create_replicas(tmp_path) as replicas:
        damaged, intact, dead = replicas
        start_replicas(replicas)
        damaged.write_value("value-20")
        damaged.wait_for_database(b"value-20")
        dead.kill()
        for index in range(10):  # etcd serves a record from memory until later writes evict it
            intact.write_value("", key=str(index))
            damaged.replace_in_database(b"value-20", b"value-19")
            assert [replica.read_value() for replica in (intact, damaged)] == ["value-20"] * 2
        start_replicas([dead])
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3


def test_periodic_check_repairs_a_copy_that_nobody_reads(tmp_path, monkeypatch):
    monkeypatch.setenv("FILE_CHECK_INTERVAL_S", "0.2")
    with create_replicas(tmp_path) as replicas:
        damaged = replicas[0]
        start_replicas(replicas)
        damaged.write_value("value-20")
        file = CopyFile(damaged.config)
        wait_until(lambda: b"value-20" in file.path.read_bytes())
        with file.path.open("r+b") as stream:
            stream.seek(stream.read().index(b"value-20"))
            stream.write(b"value-19")
        wait_until(lambda: damaged.count_events("metadata_copy_damaged") and file.read_copy())
        assert damaged.read_copy().entries["version"].value == b"value-20"


@pytest.mark.parametrize("replica_count", [3, 5])
def test_every_etcd_file_of_every_replica_is_damaged(tmp_path, replica_count):
    """First while they run, then while they are stopped. Revisions continue through both."""
    generator, revisions = random.Random(0), []
    with create_replicas(tmp_path, replica_count) as replicas:
        start_replicas(replicas)
        for value, are_stopped in (("value-20", False), ("value-21", True)):
            replicas[0].write_value(value)
            revisions.append(replicas[0].call_until_available("read_value", "version")[1])
            for replica in replicas:
                replica.wait_for_database(value.encode())
            for replica in replicas if are_stopped else []:
                replica.kill()
            for replica in replicas:
                for kind in ("etcd_log", "etcd_database"):
                    damage_file(replica.config, kind, generator)
                replica.get_database_path().write_bytes(b"")
            if are_stopped:
                start_replicas(replicas)
            for replica in replicas:
                replica.write_value(value, key=replica.config.id)
                assert replica.call_until_available("read_value", "version") == [
                    value,
                    revisions[-1],
                ]
        assert revisions[0] < revisions[1]


def test_damaged_record_in_the_log_of_every_member_is_skipped_by_a_reseed(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(replicas)
        replicas[0].write_value("value-20")
        revision = replicas[0].call_until_available("read_value", "version")[1]
        record = encode_record(Transaction("id", {"version": Entry(b"value-21", revision)}))
        request = {"key": LOG_KEY, "value": record.replace(b"value-21", b"value-19")}
        replicas[0].call_member("kv/put", request)
        wait_until(lambda: any(item.count_events("etcd_log_damaged") for item in replicas))
        replicas[1].write_value("1", key="last")
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3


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
        damaged.replace_in_database(b"value-20", b"value-19")
        for replica in (damaged, lagging):
            replica.start()
        assert_no_other_value_is_read([damaged, lagging], "value-20", duration_s=1.5)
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
        others[1].send_signal(signal.SIGSTOP)  # so that the next read needs the vote of `restored`
        assert others[0].read_value() == "20"
        others[1].send_signal(signal.SIGCONT)
        restored.kill()
        restored.restore_disk()
        start_count = restored.count_member_starts()
        start_replicas([restored])
        assert restored.count_member_starts() == start_count + 1
        assert restored.count_events("copy_is_old")
        assert [replica.read_value() for replica in (restored, *others)] == ["20"] * 3


@pytest.mark.parametrize("has_progress_dir", [False, True])
@pytest.mark.parametrize("are_restarted", [False, True])
def test_damaged_databases_of_a_majority_lose_nothing(tmp_path, has_progress_dir, are_restarted):
    """One fault causes this, if the damaged leader sends its database to a lagging member."""
    with create_replicas(tmp_path, has_progress_dir=has_progress_dir) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.call("write_entries", 1100, timeout_s=30)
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
            replica.replace_in_database(b"value-20", b"value-19")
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


def test_member_that_applies_no_entries_gives_no_stale_read(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged, intact, _ = replicas
        start_replicas(replicas)
        damaged.write_value("value-19")
        damaged.wait_for_database(b"value-19")
        damaged.kill()
        damaged.replace_in_database(b"consistent_index\0", b"consistent_index\1")
        intact.write_value("value-20")
        damaged.start()
        assert damaged.read_value() == "value-20"


@pytest.mark.parametrize("shared_entry_count", [0, 1100])
def test_damaged_databases_lose_nothing_if_the_intact_log_ends_before_their_snapshots(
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
        wait_until(lambda: all(item.has_snapshot() for item in damaged))
        for replica in damaged:
            replica.kill()
            replica.replace_in_database(b"value-20", b"value-19")
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.get_waiting_reason() is None, 90)
        assert intact.get_waiting_reason() is None
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3
        assert intact.read_value("last") == "1"


def test_member_that_applied_a_lost_entry_changes_no_confirmed_value(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        diverged, damaged, lagging = replicas
        start_replicas(replicas)
        diverged.write_value("20")
        assert [replica.read_value() for replica in replicas] == ["20"] * 3
        wait_until(lambda: all(item.call("get_disk_state") == "current" for item in replicas))
        lagging.kill()
        for replica in (diverged, damaged):
            replica.process.send_signal(signal.SIGSTOP)  # its member runs on
        damaged.save_disk()
        revision = diverged.read_copy().entries["version"].revision
        record = encode_record(Transaction("id", {"version": Entry(b"unconfirmed", revision)}))
        wait_until(lambda: diverged.call_member("kv/put", {"key": LOG_KEY, "value": record}))
        diverged.wait_for_database(b"unconfirmed")
        for replica in (diverged, damaged):
            replica.kill()
        damaged.restore_disk()  # its member had not applied the entry
        start_replicas([damaged, lagging])
        lagging.write_value("1", key="last")
        diverged.start()
        wait_until_joined(replicas, 90)
        assert [(item.read_value(), item.read_value("last")) for item in replicas] == [
            ("20", "1")
        ] * 3
