"""A member is replaced only on evidence about its own disk, and then for good."""

import os
import shutil
import signal

import pytest
from msgspec.structs import replace

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.config import ReplicaAddress
from tests.support.replica_network import ReplicaNetwork
from tests.support.replicas import Replica, create_replicas, start_replicas, wait_until_joined
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


def wait_for_starts_or_replacement(replica, start_count, timeout_s=60):
    """Start `replica`. Return whether its member was replaced before `start_count` starts."""
    replica.log_file.write_text("")
    replica.start()
    wait_until(lambda: replica.count_member_starts() >= start_count, timeout_s)
    return bool(replica.count_events("etcd_learner_added"))


def create_successor(replica, ports):
    """Return a replica with the same id, an empty disk and another address."""
    config = replica.config
    port, client_port, peer_port = (ports.reserve_port() for _ in range(3))
    address = ReplicaAddress(
        config.id, f"http://127.0.0.1:{port}", f"https://127.0.0.1:{peer_port}"
    )
    return Replica(
        replace(
            config,
            data_dir=config.data_dir.with_name("replica-successor"),
            port=port,
            replicas=(address, *config.peers),
            etcd=replace(config.etcd, client_port=client_port, peer_port=peer_port),
        )
    )


def wrap_etcd(replica, wrapper, script):
    """Run the shell `script` before each start of the replica's etcd."""
    wrapper.write_text(f'#!/bin/sh\n{script}\nexec {shutil.which("etcd")} "$@"\n')
    wrapper.chmod(0o755)
    settings = replace(replica.config.etcd, executable=os.fspath(wrapper))
    replica.config = replace(replica.config, etcd=settings)


def test_cut_link_does_not_cost_an_intact_member_its_vote(tmp_path, monkeypatch):
    with (
        create_replicas(tmp_path, has_progress_dir=True) as replicas,
        ReplicaNetwork(replicas) as network,
    ):
        excluded, emptied, intact = replicas
        start_replicas(replicas)
        excluded.write_value("20")
        excluded.kill()
        for replica in (emptied, intact):
            network.cut_both_ways(excluded, replica, ["etcd"])
        with monkeypatch.context() as patch:
            patch.setenv("CATCH_UP_TIMEOUT_COUNT", "1")
            assert not wait_for_starts_or_replacement(excluded, 4)
        for replica in (excluded, emptied):
            replica.kill()
        emptied.wipe_disk()
        network.repair_links()
        start_replicas([excluded, emptied])
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


def test_exits_that_the_machine_causes_are_not_damage(tmp_path):
    """The wrapper fails as Go does at a limit on threads, whatever the member's files hold."""
    limit_file = tmp_path / "thread-limit"
    script = (
        f'if [ "$1" != --version ] && [ -e {limit_file} ]; then\n'
        'echo "fatal error: newosproc" >&2; exit 2; fi'
    )
    with create_replicas(tmp_path) as replicas:
        limited = replicas[0]
        wrap_etcd(limited, tmp_path / "etcd", script)
        start_replicas(replicas)
        limited.kill()
        limit_file.touch()
        assert not wait_for_starts_or_replacement(limited, 4)
        limit_file.unlink()
        wait_until_joined(replicas)


def test_member_that_hangs_on_its_files_is_replaced(tmp_path):
    """The wrapper hangs on any data directory that has the file `damage`, also on a copy."""
    script = 'for flag; do [ -e "${flag#--data-dir=}/damage" ] && exec sleep 600; done'
    with create_replicas(tmp_path) as replicas:
        damaged = replicas[0]
        wrap_etcd(damaged, tmp_path / "etcd", script)
        start_replicas(replicas)
        damaged.write_value("20")
        damaged.kill()
        (damaged.get_storage().data_directory / "damage").touch()
        assert wait_for_starts_or_replacement(damaged, 2, timeout_s=120)
        assert damaged.read_value() == "20"


def test_files_of_a_removed_member_never_run_again(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged = replicas[0]
        start_replicas(replicas)
        damaged.write_value("value-20")
        damaged.wait_for_database(b"value-20")
        damaged.kill()
        path = damaged.get_storage().data_directory / "member/snap/db"
        path.write_bytes(path.read_bytes().replace(b"value-20", b"value-21"))
        damaged.start(crash_step="remove")
        assert damaged.process.wait(30) == -signal.SIGKILL
        assert wait_for_starts_or_replacement(damaged, 1)
        log = damaged.log_file.read_text()
        assert log.index("etcd_learner_added") < log.index("to join a quorum")
        assert damaged.read_value() == "value-20"


def test_replaced_machine_exits_when_it_returns(tmp_path):
    with create_replicas(tmp_path) as replicas, PortReservation() as ports:
        replaced = replicas[0]
        start_replicas(replicas)
        replaced.write_value("20")
        replaced.kill()
        replicas.append(successor := create_successor(replaced, ports))
        start_replicas([successor])
        replaced.log_file.write_text("")
        replaced.start()
        wait_until(lambda: replaced.process.poll() or replaced.count_events("etcd_learner_added"))
        expected = f"was replaced by the machine at 127.0.0.1:{successor.config.etcd.peer_port}"
        assert expected in replaced.log_file.read_text()
        assert successor.read_value() == "20"


def test_empty_disk_cannot_displace_the_replica_that_runs_at_the_configured_address(tmp_path):
    with create_replicas(tmp_path) as replicas, PortReservation() as ports:
        running = replicas[0]
        start_replicas(replicas)
        running.write_value("20")
        replicas.append(second := create_successor(running, ports))
        second.start()
        wait_until(lambda: "already runs" in (second.get_waiting_reason() or "already runs"))
        assert not second.count_events("etcd_learner_added")
        running.kill()
        assert second.read_value() == "20"


def test_pause_during_the_run_of_a_copy_is_no_hang(tmp_path, monkeypatch):
    """The wrapper pauses the replica for 32 s when it first runs a copy of its files."""
    script = (
        f'case "$*" in *force-new-cluster=true*) if mkdir {tmp_path}/paused; then\n'
        "sleep 1; kill -STOP $PPID; sleep 32; kill -CONT $PPID; fi; esac"
    )
    with (
        create_replicas(tmp_path, has_progress_dir=True) as replicas,
        ReplicaNetwork(replicas) as network,
    ):
        excluded, *others = replicas
        wrap_etcd(excluded, tmp_path / "etcd", script)
        start_replicas(replicas)
        excluded.kill()
        for replica in others:
            network.cut_both_ways(excluded, replica, ["etcd"])
        monkeypatch.setenv("CATCH_UP_TIMEOUT_COUNT", "1")
        assert not wait_for_starts_or_replacement(excluded, 2, timeout_s=120)
        assert (tmp_path / "paused").exists()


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
        wait_until(lambda: "was replaced" in (replaced.get_waiting_reason() or "was replaced"), 60)
        assert not replaced.count_events("etcd_learner_added")
        start_replicas([successor])
        assert successor.count_events("etcd_learner_added") == 1
