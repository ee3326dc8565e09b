"""etcd's log fits in the 256 MB that uploads leave free, and the own copy is compacted."""

import contextlib

import pytest

from mirabel.coordinator.consensus.acceptor import APPENDED_BYTES_MAX
from mirabel.coordinator.consensus.copy_file import CopyFile
from tests.support.replicas import create_replicas, restart_in_turn, start_replicas
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster

SEGMENT_BYTES = 64_000_000
USABLE_BYTES = 227_000_000  # what ext4 leaves a user of 256 MiB


def test_log_fits_at_a_rotation_and_beside_a_replaced_members(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        start_replicas(replicas)
        replica = replicas[0]
        flags = dict(item.split("=", 1) for item in replica.list_members()[0].cmdline()[1:])
        # At a rotation, one more segment awaits the purge, and the next one is preallocated.
        assert (int(flags["--max-wals"]) + 2) * SEGMENT_BYTES < USABLE_BYTES
        restart_in_turn([replica])
        paths = replica.config.data_dir.glob("etcd-wal/**/*")
        assert sum(path.stat().st_size for path in paths) + SEGMENT_BYTES < USABLE_BYTES


def test_own_copy_does_not_grow_with_the_number_of_writes(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(replicas)
        for index in range(12):
            replicas[0].write_value(f"{index:0900000d}")
        assert CopyFile(replicas[0].config).path.stat().st_size < APPENDED_BYTES_MAX + 1_200_000
        assert int(replicas[0].read_copy().entries["version"].value.lstrip(b"0")) >= 10


def test_log_keeps_one_segment_after_a_rotation(tmp_path):
    # A write whose comparison fails enters the log, and leaves the database as it is.
    padding = {
        "compare": [{"key": b"absent", "target": "MOD", "mod_revision": 1}],
        "success": [{"request_put": {"key": b"absent", "value": bytes(500_000)}}],
    }
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:

        def list_segment_numbers():
            paths = [path for item in replicas for path in item.config.data_dir.rglob("*.wal")]
            return [int(path.name[:16], 16) for path in paths]

        def pad_until_rotated():
            replicas[0].call_member("kv/txn", padding)
            return list_segment_numbers().count(1) == 3

        start_replicas(replicas)
        replicas[0].write_value("20")
        wait_until(pad_until_rotated, 90)
        replicas[0].call("write_entries", 1100, 3, timeout_s=60)  # a snapshot releases segment 0
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: 0 not in list_segment_numbers(), 45)  # etcd purges every 30 s
        assert list_segment_numbers() == [1, 1, 1]
        for replica in replicas:
            replica.kill()
        start_replicas(replicas)
        assert [replica.read_value() for replica in replicas] == ["20"] * 3
