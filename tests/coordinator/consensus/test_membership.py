"""A replica refuses to start with settings that are unsafe or cannot work."""

import asyncio
import shutil
import socket
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.config import check_config
from mirabel.coordinator.consensus import etcd_trial
from mirabel.coordinator.consensus.etcd_membership import EtcdMembership
from mirabel.coordinator.consensus.etcd_process import MemberExit
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_trial import MemberTrial
from mirabel.coordinator.consensus.etcd_wal import LogPosition
from mirabel.coordinator.consensus.membership import Membership, bootstrap_replica
from tests.support.replicas import create_configs


@pytest.fixture
def config(tmp_path):
    with PortReservation() as ports:
        yield create_configs(tmp_path, ports, 3)[0]


@pytest.fixture
def silent_etcd(config, tmp_path):
    """Settings for an etcd that neither answers nor exits. A real one with no log exits at once."""
    wrapper = tmp_path / "silent-etcd"
    wrapper.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] || exec sleep 600\nexec {shutil.which("etcd")} "$@"\n'
    )
    wrapper.chmod(0o755)
    return replace(config.etcd, executable=str(wrapper))


def test_plaintext_off_loopback_needs_explicit_permission(config):
    remote = replace(config.replicas[2], url="http://replica.invalid:8400")
    for changes in ({"host": "0.0.0.0"}, {"replicas": (*config.replicas[:2], remote)}):
        with pytest.raises(InputError, match="allow_plaintext"):
            check_config(replace(config, **changes))
        check_config(replace(config, **changes, allow_plaintext=True))


def test_inconsistent_settings_are_named(config):
    for changes, message in (
        ({"etcd": None}, "etcd: the table is required with 3 replicas"),
        ({"id": "other"}, "include 'other'"),
        ({"replicas": config.replicas * 2}, "must be unique"),
        ({"replicas": (replace(config.address, etcd_peer_url=None),)}, "etcd_peer_url is missing"),
        ({"progress_dir": config.data_dir / "progress"}, "outside data_dir"),
    ):
        with pytest.raises(InputError, match=message):
            check_config(replace(config, **changes))


async def test_missing_etcd_is_an_error(config):
    with pytest.raises(OperationError, match="'no-such-etcd' was not found"):
        Membership(replace(config, etcd=replace(config.etcd, executable="no-such-etcd")))


async def test_etcd_port_in_use_is_an_error(config):
    port = config.etcd.peer_port
    with socket.create_server(("127.0.0.1", port)), pytest.raises(OperationError, match=str(port)):
        Membership(config)


async def test_single_replica_needs_an_explicit_bootstrap(config):
    config = replace(config, etcd=None, replicas=(config.address,))
    with pytest.raises(OperationError, match="has no data"):
        Membership(config)
    bootstrap_replica(config)
    membership = Membership(config)
    await membership.start()
    await membership.stop()
    with pytest.raises(OperationError, match="not empty"):
        bootstrap_replica(config)


async def test_missing_restore_table_is_named(config):
    (config.data_dir / "etcd-1800").mkdir(parents=True)
    membership = Membership(config)
    starting = asyncio.create_task(membership.start())
    while membership.waiting_reason == "starting":
        await asyncio.wait([starting], timeout=0.01)
    starting.cancel()
    await membership.stop()
    assert "[restore] table with first_version = 1800" in membership.waiting_reason
    (config.data_dir / "metadata-1900.sqlite").touch()
    with pytest.raises(OperationError, match="first_version = 1900"):
        Membership(replace(config, etcd=None, replicas=(config.address,)))


async def test_copy_that_exits_on_a_full_disk_does_not_count_as_intact(config):
    trial = MemberTrial(config, config.etcd, MemberStorage(config.data_dir, None))
    member_exit = MemberExit("no space left", is_killed=False, may_be_damage=False, is_damage=False)
    trial._run_alone = AsyncMock(return_value=member_exit)
    with pytest.raises(OperationError, match="no space left"):
        await trial.has_wrong_checksum()


async def test_copy_that_is_killed_does_not_count_as_intact(config, silent_etcd, monkeypatch):
    async def fail_probe(_):
        raise OSError("no space left")

    monkeypatch.setattr(etcd_trial, "_wait_for_hang_timeout", fail_probe)
    storage = MemberStorage(config.data_dir, None)
    storage.create_directories()
    storage.wal_directory.mkdir(parents=True, exist_ok=True)
    with pytest.raises(OperationError, match="cannot check a copy"):
        await MemberTrial(config, silent_etcd, storage).has_wrong_checksum()


async def test_copy_whose_etcd_is_paused_does_not_count_as_intact(config, silent_etcd, monkeypatch):
    monkeypatch.setattr(etcd_trial, "HANG_TIMEOUT_S", 0)
    monkeypatch.setattr(etcd_trial, "_read_all_keys", lambda _: asyncio.Event().wait())
    storage = MemberStorage(config.data_dir, None)
    storage.create_directories()
    storage.wal_directory.mkdir(parents=True, exist_ok=True)
    with pytest.raises(OperationError, match="no answer"):
        await MemberTrial(config, silent_etcd, storage).has_wrong_checksum()


async def test_copy_whose_etcd_is_paused_does_not_count_as_damaged(config, tmp_path):
    """The wrapper stops itself on a copy of the data directory, and runs on an empty one."""
    wrapper = tmp_path / "etcd-wrapper"
    wrapper.write_text(
        '#!/bin/sh\nfor flag; do [ -e "${flag#--data-dir=}/pause" ] && kill -STOP $$; done\n'
        f'exec {shutil.which("etcd")} "$@"\n'
    )
    wrapper.chmod(0o755)
    storage = MemberStorage(config.data_dir, None)
    storage.create_directories()
    storage.wal_directory.mkdir(parents=True, exist_ok=True)
    (storage.data_directory / "pause").touch()
    trial = MemberTrial(config, replace(config.etcd, executable=str(wrapper)), storage)
    assert not await trial.do_files_cause_hang()
    assert not await trial.do_files_cause_exit()


@pytest.mark.parametrize(
    ("snapshot_index", "last_indices", "is_damaged", "expected"),
    [
        pytest.param(2002, [2002], False, True, id="caught up"),
        pytest.param(2002, [2001], False, False, id="behind the snapshot"),
        pytest.param(0, [1000], False, False, id="behind a snapshot that is due"),
        pytest.param(2002, [2100, 9], False, False, id="another peer lags"),
        pytest.param(2002, [], False, False, id="the started peer is silent"),
        pytest.param(2002, [2100], True, False, id="the started peer is damaged"),
    ],
)
async def test_unchecked_member_runs_only_beside_peers_that_need_no_database(
    config, snapshot_index, last_indices, is_damaged, expected
):
    statuses = {
        peer: Mock(position=LogPosition(2, index), is_database_damaged=is_damaged)
        for peer, index in zip(config.peers, last_indices, strict=False)
    }
    membership = Mock(_started_peer_ids={config.peers[0].id}, _peers=AsyncMock())
    membership._storage.read_snapshot_position.return_value = LogPosition(2, snapshot_index)
    membership._storage.read_position.return_value = LogPosition(2, 2100)
    membership._peers.poll_statuses.return_value = statuses
    membership._peers.fetch_status.side_effect = lambda peer, **_: statuses[peer]
    assert await EtcdMembership._are_peers_caught_up(membership) == expected
