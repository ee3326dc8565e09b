"""Replicas with real etcd members return with old, empty or damaged disks."""

import asyncio
import contextlib
import shutil
import signal
import time

import msgspec
import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import OperationError
from mirabel.coordinator.config import EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus.etcd_log import LOG_KEY, get_member_files
from mirabel.coordinator.consensus.etcd_process import EtcdProcess, create_gateway
from mirabel.coordinator.consensus.membership import trust_disk
from mirabel.coordinator.consensus.messages import Cluster
from mirabel.coordinator.consensus.peer_urls import format_peer_url
from mirabel.coordinator.consensus.state import Generation
from mirabel.security.credentials import read_secret
from tests.support.replica_process import CRASH_STEPS
from tests.support.replicas import (
    UnavailableError,
    create_replicas,
    restart_in_turn,
    start_replicas,
    wait_until_joined,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def leave_last_write_on_one_disk(replicas):
    """Acknowledge version 20 on a majority, stop everything, and roll back all its other disks.

    Return the replica that still has the write, the rolled-back ones and the lagging ones.
    """
    minority_count = len(replicas) // 2
    holder, *others = replicas
    rolled_back, lagging = others[:minority_count], others[minority_count:]
    start_replicas(replicas)
    holder.write_value("1")
    for replica in others:
        assert replica.read_value() == "1"
        replica.save_disk()
    for replica in lagging:
        replica.kill()
    holder.write_value("20")
    for replica in replicas:
        replica.kill()
    for replica in rolled_back:
        replica.restore_disk()
    return holder, rolled_back, lagging


def wait_for_reason(replica, text):
    wait_until(lambda: text in (replica.get_waiting_reason() or ""))


def assert_waits_without_member(replica, missing_replica):
    wait_for_reason(replica, f"without a reply from {missing_replica.config.id}")
    assert replica.list_members() == []
    with pytest.raises(UnavailableError):
        replica.call("write_value", "version", 0, "2")


async def read_from_stock_etcd(replicas):
    """Start etcd on the replicas' disks as they are, and return the index of its last record."""
    async with contextlib.AsyncExitStack() as stack:
        for config in (replica.config for replica in replicas):
            process = EtcdProcess(config, config.etcd, read_secret(config.secret_file))
            stack.push_async_callback(process.close)
            urls = (format_peer_url(config.id, "0", f"127.0.0.1:{config.etcd.peer_port}"),)
            await process.start(get_member_files(config), Cluster(Generation(), urls, False))
        gateway = create_gateway(config, config.etcd, read_secret(config.secret_file))
        stack.push_async_callback(gateway.close)
        return (await gateway.read_range({"key": LOG_KEY}, timeout_s=30))[0].version


def test_stock_etcd_loses_an_acknowledged_write(tmp_path):
    with create_replicas(tmp_path) as replicas:
        holder, rolled_back, lagging = leave_last_write_on_one_disk(replicas)
        last_index = asyncio.run(read_from_stock_etcd(rolled_back + lagging))
        assert 0 < last_index < holder.read_copy().entries["version"].revision


@pytest.mark.parametrize("replica_count", [3, 5])
def test_old_disks_wait_for_the_last_copy_of_a_write(tmp_path, replica_count):
    with create_replicas(tmp_path, replica_count) as replicas:
        holder, rolled_back, lagging = leave_last_write_on_one_disk(replicas)
        for replica in rolled_back[1:]:
            replica.wipe_disk()
        for replica in rolled_back + lagging:
            replica.start()
        wait_until(
            lambda: all(
                (item.get_waiting_reason() or "").count("replica-") == 1
                for item in rolled_back + lagging
            )
        )
        time.sleep(0.5)
        for replica in rolled_back + lagging:
            assert_waits_without_member(replica, holder)
        holder.start()
        wait_until_joined(replicas)
        assert [replica.read_value() for replica in replicas] == ["20"] * replica_count


def test_running_lagging_member_cannot_win_with_an_empty_disks_vote(tmp_path):
    with create_replicas(tmp_path) as replicas:
        holder, wiped, lagging = replicas
        start_replicas(replicas)
        lagging.send_signal(signal.SIGSTOP)
        holder.write_value("20")
        holder.kill()
        wiped.kill()
        wiped.wipe_disk()
        # Killing the member discards the entries that are waiting in its socket buffers.
        lagging.list_members()[0].kill()
        lagging.send_signal(signal.SIGCONT)
        wiped.start()
        assert_waits_without_member(wiped, holder)
        holder.start()
        wait_until_joined(replicas)
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


def test_rejoin_resumes_after_a_crash_at_every_step(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(replicas)
        rejoining = replicas[0]
        rejoining.kill()
        rejoining.wipe_disk()
        for step in CRASH_STEPS:
            rejoining.start(crash_step=step)
            assert rejoining.process.wait(30) == -signal.SIGKILL
            replicas[1].write_value(step)
        start_replicas([rejoining])
        replicas[1].kill()
        assert rejoining.read_value() == CRASH_STEPS[-1]


def test_interrupted_rejoins_block_no_other_replica(tmp_path):
    """Two crashes leave three voters of five, of which only two run when the rest return."""
    with create_replicas(tmp_path, 5) as replicas:
        start_replicas(replicas)
        for replica in replicas[:2]:
            replica.kill()
            replica.wipe_disk()
            replica.start(crash_step="install")
            assert replica.process.wait(30) == -signal.SIGKILL
        replicas[2].write_value("20")
        replicas[2].kill()
        start_replicas(replicas[:3])
        for replica in replicas[3:]:
            replica.kill()
        assert replicas[0].read_value() == "20"


def test_old_copy_with_the_bootstrap_mark_never_starts_a_new_cluster(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restored, *others = replicas
        restored.save_disk()
        start_replicas(replicas)
        restored.write_value("20")
        for replica in replicas:
            replica.kill()
        restored.restore_disk()
        start_replicas(replicas)
        assert restored.read_value() == "20"

        for replica in replicas:
            replica.kill()
            replica.wipe_disk()
        restored.restore_disk()
        seed_count = count_events(replicas, "etcd_seeding")
        for replica in (restored, *others):
            replica.start()
        wait_for_reason(restored, "only a minority of the replicas was bootstrapped")
        assert count_events(replicas, "etcd_seeding") == seed_count


@pytest.mark.parametrize("lost_record_count", [0, 2])
def test_any_second_record_keeps_marked_copies_from_starting_a_cluster(tmp_path, lost_record_count):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        for replica in replicas:
            replica.save_disk()
        start_replicas(replicas)
        for replica in replicas:
            wait_until((replica.config.progress_dir / "progress").exists)
        for replica in replicas:
            replica.kill()
            replica.restore_disk()
            replica.log_file.write_text("")
        for replica in replicas[:lost_record_count]:
            shutil.rmtree(replica.config.progress_dir)
        for replica in replicas:
            replica.start()
        wait_until(
            lambda: (
                count_events(replicas, "etcd_seeding")
                or all("restore a backup" in (item.get_waiting_reason() or "") for item in replicas)
            )
        )
        assert not count_events(replicas, "etcd_seeding")


def test_second_record_proves_only_a_current_disk(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        dead, restarted, _ = replicas
        start_replicas(replicas)
        wait_until(lambda: (restarted.config.progress_dir / "progress").exists())
        restarted.save_disk()
        dead.kill()
        restarted.write_value("20")
        restarted.kill()
        start_replicas([restarted])
        assert restarted.read_value() == "20"

        restarted.kill()
        restarted.restore_disk()
        restarted.start()
        assert_waits_without_member(restarted, dead)
        with pytest.raises(OperationError, match="empty or old"):
            asyncio.run(trust_disk(restarted.config))


def test_second_record_does_not_prove_a_disk_that_missed_an_unfinished_recovery(tmp_path):
    """The replica votes on an empty directory, as if its disk had not been mounted."""
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        holder, returning, lagging = replicas
        start_replicas(replicas)
        wait_until(lambda: all(item.call("get_disk_state") == "current" for item in replicas))
        returning.kill()
        returning.save_disk()
        returning.wipe_disk()
        returning.config.data_dir.with_suffix(".recovering").touch()
        start_replicas([returning])
        lagging.kill()
        holder.write_value("20")
        for replica in (holder, returning):
            replica.kill()
        returning.restore_disk()
        for replica in (returning, lagging):
            replica.start()
        assert returning.call_until_available("get_disk_state") == "unproven"
        assert_waits_without_member(returning, holder)
        start_replicas([holder])
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


def count_events(replicas, event):
    return sum(replica.count_events(event) for replica in replicas)


def test_damaged_database_with_the_longest_log_harms_no_other_copy(tmp_path):
    with create_replicas(tmp_path) as replicas:
        first, second, damaged = replicas
        start_replicas(replicas)
        damaged.write_value("1")
        first.kill()
        damaged.write_value("20")
        second.kill()
        with contextlib.suppress(UnavailableError):
            damaged.call("write_value", "uncommitted", 0, "", timeout_s=0.1)
        damaged.kill()
        with damaged.get_database_path().open("r+b") as database:
            used_bytes = len(database.read().rstrip(b"\0"))
            database.seek(8192)  # after bbolt's two meta pages
            database.write(bytes(used_bytes - 8192))
        start_replicas(replicas)
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


@pytest.mark.parametrize("damage", ["value", "log"])
def test_damage_that_etcd_does_not_notice_is_repaired(tmp_path, damage):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged = replicas[0]
        start_replicas(replicas)
        damaged.write_value("value-20")
        damaged.wait_for_database(b"value-20")
        damaged.kill()
        if damage == "value":
            damaged.replace_in_database(b"value-20", b"value-21")
        else:
            damaged.zero_log_from(b"value-20", size=4096)
        start_replicas([damaged])
        assert damaged.read_value() == "value-20"
        assert b"value-21" not in damaged.get_database_path().read_bytes()


def test_empty_disk_stops_no_peer_while_the_others_lack_a_quorum(tmp_path):
    with create_replicas(tmp_path) as replicas:
        emptied, running, paused = replicas
        start_replicas(replicas)
        running.call("write_entries", 1100, timeout_s=30)
        restart_in_turn([running, paused])
        running.write_value("20")
        emptied.kill()
        emptied.wipe_disk()
        members = running.list_members() + paused.list_members()
        members[1].send_signal(signal.SIGSTOP)
        emptied.start()
        wait_for_reason(emptied, "waiting for the other replicas to form a quorum")
        members[1].send_signal(signal.SIGCONT)
        wait_until_joined(replicas)
        assert emptied.read_value() == "20"
        assert running.list_members() + paused.list_members() == members


def test_restart_stops_no_peer_and_survives_another_crash_before_its_member_runs(tmp_path):
    with create_replicas(tmp_path) as replicas:
        restarted, dying, running = replicas
        start_replicas(replicas)
        members = dying.list_members() + running.list_members()
        restarted.save_disk()
        restarted.write_value("20")
        restarted.kill()
        restarted.restore_disk()
        start_replicas([restarted])
        assert dying.list_members() + running.list_members() == members

        restarted.kill()
        start_count = restarted.count_member_starts()
        restarted.start()
        wait_until(lambda: restarted.count_member_starts() > start_count)
        dying.kill()
        running.write_value("21")
        assert restarted.read_value() == "21"


@pytest.mark.parametrize("step", ["promise", "prepare", "install", "start"])
def test_reseed_resumes_after_a_crash_of_every_replica_at_any_step(tmp_path, step):
    with create_replicas(tmp_path) as replicas:
        leave_last_write_on_one_disk(replicas)
        for replica in replicas:
            replica.start(crash_step=step)
        wait_until(lambda: any(replica.process.poll() for replica in replicas))
        for replica in replicas:
            replica.kill()
        start_replicas(replicas)
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


def test_majority_of_lost_copies_is_not_seeded_from_the_remaining_one(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(replicas)
        for replica in replicas:
            replica.kill()
        for replica in replicas[1:]:
            replica.wipe_disk()
        for replica in replicas:
            replica.start()
        for replica in replicas:
            wait_for_reason(replica, "restore a backup")


def test_operator_cannot_trust_an_emptied_disk_before_it_has_recovered(tmp_path):
    with create_replicas(tmp_path) as replicas:
        emptied = replicas[0]
        start_replicas(replicas)
        emptied.config.data_dir.with_suffix(".recovering").touch()
        emptied.kill()
        emptied.wipe_disk()
        for _ in range(2):
            start_replicas([emptied])
            with pytest.raises(OperationError, match="has not caught up"):
                asyncio.run(trust_disk(emptied.config))
            assert emptied.call("get_disk_state") == "unproven"
            emptied.kill()


def test_single_replica_with_a_second_record_refuses_an_old_disk(tmp_path):
    with create_replicas(tmp_path, 1, has_progress_dir=True) as [replica]:
        replica.config = msgspec.structs.replace(replica.config, etcd=None)
        start_replicas([replica])
        wait_until((replica.config.progress_dir / "progress").exists)
        replica.write_value("4")
        replica.save_disk()
        replica.write_value("10")
        replica.kill()
        replica.restore_disk()
        replica.start()
        wait_for_reason(replica, "data_dir is older than progress_dir")
        with pytest.raises(OperationError, match="empty or old"):
            asyncio.run(trust_disk(replica.config))
        replica.kill()
        shutil.rmtree(replica.config.progress_dir)
        replica.start()
        wait_for_reason(replica, "progress_dir is missing")
        asyncio.run(trust_disk(replica.config))
        wait_until_joined([replica])


def test_operator_lifts_the_wait_and_replaces_the_dead_replica_at_a_new_address(tmp_path):
    with create_replicas(tmp_path) as replicas, PortReservation() as ports:
        dead, restarted, running = replicas
        start_replicas(replicas)
        dead.kill()
        running.write_value("20")
        restarted.kill()
        restarted.start()
        assert_waits_without_member(restarted, dead)
        asyncio.run(trust_disk(restarted.config))
        assert restarted.read_value() == "20"

        dead.wipe_disk()
        port, client_port, peer_port = (ports.reserve_port() for _ in range(3))
        address = ReplicaAddress(
            dead.config.id, f"http://127.0.0.1:{port}", f"https://127.0.0.1:{peer_port}"
        )
        dead.config = msgspec.structs.replace(
            dead.config,
            port=port,
            replicas=(address, *dead.config.peers),
            etcd=EtcdSettings(client_port, peer_port, election_timeout_ms=200),
        )
        start_replicas([dead])
        running.kill()
        assert dead.read_value() == "20"
