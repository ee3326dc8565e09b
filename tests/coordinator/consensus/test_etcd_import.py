"""The first start reads the etcd files of an earlier release. tests/compatibility has real ones."""

import asyncio
import contextlib
import json
import zlib
from unittest.mock import Mock

import pytest

from mirabel.coordinator.consensus import etcd_import
from mirabel.coordinator.consensus.etcd_client import KeyValue
from mirabel.coordinator.consensus.etcd_process import EtcdProcess, MemberFiles, create_gateway
from mirabel.coordinator.consensus.incarnations import DiskRecord
from mirabel.coordinator.consensus.messages import Cluster, Promise
from mirabel.coordinator.consensus.peer_urls import format_peer_url
from mirabel.coordinator.consensus.seeding import select_base
from mirabel.coordinator.consensus.state import DamagedLogError, Generation
from mirabel.security.credentials import read_secret
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until


def compute_checksum(key, value):
    return b"1 %08x" % zlib.crc32(key + value)


async def write_as_0_4_0(configs, values):
    """Write `values` in turn, and kill every member at once. Return the last revision."""
    urls = tuple(
        format_peer_url(item.id, "0", f"127.0.0.1:{item.etcd.peer_port}") for item in configs
    )
    async with contextlib.AsyncExitStack() as stack:
        processes, gateways = [], []
        for config in configs:
            secret = read_secret(config.secret_file)
            processes.append(process := EtcdProcess(config, config.etcd, secret))
            gateways.append(gateway := create_gateway(config, config.etcd, secret))
            stack.push_async_callback(process.close)
            stack.push_async_callback(gateway.close)
            (config.data_dir / "bootstrap").unlink()
            files = MemberFiles(config.data_dir / "etcd/1", config.data_dir / "etcd-wal/1")
            files.wal_directory.parent.mkdir()
            flags = ("--unsafe-no-fsync=false", "--backend-batch-interval=1h")
            await process.start(files, Cluster(Generation(), urls, True), *flags)
        await gateways[0].read_range({"key": b"version"}, timeout_s=30)
        for value in values:
            puts = [(b"version", value), (b"\xffversion", compute_checksum(b"version", value))]
            success = [{"request_put": {"key": key, "value": content}} for key, content in puts]
            reply = await gateways[0].call("kv/txn", {"success": success}, 30)
        for config, gateway in zip(configs, gateways, strict=True):
            await gateway.read_range({"key": b"version"}, timeout_s=30)
            index = int((await gateway.call("maintenance/status", {}, 30))["raftIndex"])
            record = json.dumps([2, {config.id: index}, 2]).encode()
            (config.data_dir / "etcd-indices").write_bytes(zlib.compress(record))
        await asyncio.gather(*(process.kill() for process in processes))
    return int(reply["header"]["revision"])


@pytest.mark.cluster
@pytest.mark.parametrize("damage", [None, "log", "database"])
def test_last_write_before_a_power_cut_is_imported(tmp_path, damage):
    """No member has saved that write in its database, or that it was committed."""
    with create_replicas(tmp_path) as replicas:
        configs = [replica.config for replica in replicas]
        revision = asyncio.run(write_as_0_4_0(configs, [b"value-19", b"value-20"]))
        if damage:
            pattern = "etcd-wal/1/*.wal" if damage == "log" else "etcd/1/member/snap/db"
            next(configs[0].data_dir.glob(pattern)).write_bytes(b"damage" * 1000)
        for replica in replicas[:2]:
            replica.start()
        wait_until(lambda: "without a reply from replica-2" in replicas[1].get_waiting_reason())
        assert (configs[1].data_dir / "etcd/1").exists()
        assert (configs[1].data_dir / "FORMAT").read_text() == "test 1\n"  # 0.4.0 can return
        start_replicas(replicas[2:])
        for replica in replicas:
            assert replica.call_until_available("read_value", "version") == ["value-20", revision]
        wait_until(lambda: not any(tmp_path.glob("*/etcd*/1")))


@pytest.mark.cluster
def test_release_0_4_0_refuses_a_directory_with_a_copy_beside_its_files(tmp_path):
    """It would leave that copy stale, and the next upgrade would prefer it to etcd's files."""
    with create_replicas(tmp_path) as replicas:
        asyncio.run(write_as_0_4_0([replica.config for replica in replicas], [b"value-20"]))
        for replica in replicas:
            replica.start(crash_step="promise")
        crashed = wait_until(lambda: next((item for item in replicas if item.process.poll()), None))
        assert (crashed.config.data_dir / "FORMAT").read_text() == "test 4\n"
        for replica in replicas:
            replica.kill()
        start_replicas(replicas)
        assert [replica.read_value() for replica in replicas] == ["value-20"] * 3


@pytest.mark.parametrize(
    ("record", "is_valid"),
    [
        pytest.param(KeyValue(b"key", b"20", 7, 2, 3), True, id="intact"),
        pytest.param(KeyValue(b"key", b"19", 7, 2, 3), False, id="damaged"),
        pytest.param(KeyValue(b"other", b"20", 7, 2, 3), False, id="lost"),
        pytest.param(KeyValue(b"key", b"20", 6, 2, 3), False, id="lowered revision"),
        pytest.param(KeyValue(b"key", b"20", 8, 2, 3), False, id="raised revision"),
        pytest.param(KeyValue(b"key", b"19", 8, 2, 4), True, id="rewritten by 0.2.0"),
        pytest.param(KeyValue(b"key", b"20", 8, 1, 3), True, id="created by 0.2.0"),
    ],
)
def test_checksum_covers_the_record_that_was_written_with_it(record, is_valid):
    checksum = KeyValue(b"\xffkey", compute_checksum(b"key", b"20"), 7, 2, 3)
    with contextlib.nullcontext() if is_valid else pytest.raises(DamagedLogError):
        assert list(etcd_import.create_state([record, checksum]).entries) == ["key"]


@pytest.mark.parametrize("damaged_index", range(3))
def test_raised_revision_in_a_key_of_0_2_0_is_outvoted(damaged_index):
    """No checksum can tell. From then on the copy's own checksum covers every revision."""
    states = [
        etcd_import.create_state(
            [KeyValue(b"key", b"20", 6 + (index == damaged_index)), KeyValue(b"head", b"1", 9)]
        )
        for index in range(3)
    ]
    promises = {str(key): Promise(Mock(is_lost=False), item) for key, item in enumerate(states)}
    assert (
        select_base(promises, dict.fromkeys(promises, DiskRecord()), 3).entries["key"].revision == 6
    )


def test_log_is_found_although_progress_dir_was_added_with_the_upgrade(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as (replica, *_):
        config = replica.config
        files = MemberFiles(config.data_dir / "etcd/1", config.data_dir / "etcd-wal/1")
        for directory in files:
            directory.mkdir(parents=True)
        old_files = etcd_import.EtcdImport(config, config.etcd)
        assert old_files._list_voters() == [files]
        old_files.delete_files()
        assert not files.wal_directory.exists()
