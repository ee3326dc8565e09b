"""A replica refuses to start with settings that are unsafe or cannot work."""

import asyncio
import socket

import pytest
from msgspec.structs import replace

from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.config import check_config
from mirabel.coordinator.consensus.membership import Membership, bootstrap_replica
from mirabel.coordinator.metadata import MetadataUnavailableError
from tests.support.replicas import create_configs


@pytest.fixture
def config(tmp_path):
    with PortReservation() as ports:
        yield create_configs(tmp_path, ports, 3)[0]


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
    membership = Membership(config)
    assert "has no data" in membership.waiting_reason
    with pytest.raises(MetadataUnavailableError):  # a read must not create the database
        await membership.store.read_key("head")
    bootstrap_replica(config)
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
