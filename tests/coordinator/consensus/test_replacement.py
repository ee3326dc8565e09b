"""A replica whose member cannot work disturbs no peer, and a replaced machine stays replaced."""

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


def wait_for_member_starts(replica, start_count, timeout_s=60):
    replica.log_file.write_text("")
    replica.start()
    wait_until(lambda: replica.count_member_starts() >= start_count, timeout_s)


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


def test_cut_link_does_not_cost_an_intact_replica_its_copy(tmp_path, monkeypatch):
    with (
        create_replicas(tmp_path, has_progress_dir=True) as replicas,
        ReplicaNetwork(replicas) as network,
    ):
        excluded, emptied, intact = replicas
        start_replicas(replicas)
        excluded.write_value("20")
        members = emptied.list_members() + intact.list_members()
        excluded.kill()
        for replica in (emptied, intact):
            network.cut_both_ways(excluded, replica, ["etcd"])
        with monkeypatch.context() as patch:
            patch.setenv("STALL_TIMEOUT_COUNT", "1")
            wait_for_member_starts(excluded, 4)
        assert emptied.list_members() + intact.list_members() == members
        for replica in (excluded, emptied):
            replica.kill()
        emptied.wipe_disk()
        network.repair_links()
        start_replicas([excluded, emptied])
        assert [replica.read_value() for replica in replicas] == ["20"] * 3


def test_exits_that_the_machine_causes_stop_no_peer(tmp_path):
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
        members = [replica.list_members() for replica in replicas[1:]]
        wait_for_member_starts(limited, 4)
        assert [replica.list_members() for replica in replicas[1:]] == members
        limit_file.unlink()
        wait_until_joined(replicas)


def test_member_that_is_paused_at_each_start_stops_no_peer(tmp_path, monkeypatch):
    pause_file = tmp_path / "pause"
    script = f'if [ "$1" != --version ] && [ -e {pause_file} ]; then kill -STOP $$; fi'
    with create_replicas(tmp_path) as replicas:
        paused, *others = replicas
        wrap_etcd(paused, tmp_path / "etcd", script)
        start_replicas(replicas)
        paused.write_value("20")
        paused.kill()
        pause_file.touch()
        members = [replica.list_members() for replica in others]
        with monkeypatch.context() as patch:
            patch.setenv("STALL_TIMEOUT_COUNT", "1")
            wait_for_member_starts(paused, 2)
        others[0].write_value("21")
        assert paused.get_waiting_reason()
        assert [replica.list_members() for replica in others] == members
        pause_file.unlink()
        wait_until_joined(replicas)
        assert paused.read_value() == "21"


@pytest.mark.parametrize("restarted_count", [1, 3])
def test_files_that_hang_etcd_block_no_restart(tmp_path, restarted_count):
    """The wrapper hangs on any data directory that has the file `damage`."""
    script = 'for flag; do [ -e "${flag#--data-dir=}/damage" ] && exec sleep 600; done'
    with create_replicas(tmp_path) as replicas:
        damaged = replicas[0]
        wrap_etcd(damaged, tmp_path / "etcd", script)
        start_replicas(replicas)
        damaged.write_value("20")
        for replica in reversed(replicas[:restarted_count]):
            replica.kill()
        (damaged.get_member_files().data_directory / "damage").touch()
        start_replicas(replicas[:restarted_count])
        assert damaged.read_value() == "20"


def test_files_of_a_removed_member_never_run_again(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        damaged = replicas[0]
        start_replicas(replicas)
        damaged.write_value("value-20")
        damaged.wait_for_database(b"value-20")
        damaged.kill()
        damaged.replace_in_database(b"value-20", b"value-21")
        damaged.start(crash_step="join")
        assert damaged.process.wait(30) == -signal.SIGKILL
        start_replicas([damaged])
        assert b"value-21" not in damaged.get_database_path().read_bytes()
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
        wait_until(lambda: replaced.process.poll() or replaced.count_events("etcd_member_added"))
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
        assert not second.count_events("etcd_member_added")
        running.kill()
        assert second.read_value() == "20"


def test_replaced_machine_with_an_empty_disk_leaves_a_stopped_successor_its_id(tmp_path):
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
        assert not replaced.count_events("etcd_member_added")
        start_replicas([successor])
        assert successor.read_value() is None
