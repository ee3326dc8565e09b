"""etcd's log fits on the 256 MB that the runbook asks for."""

import contextlib

import pytest

from tests.support.replicas import create_replicas, start_replicas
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
        replica.kill()
        replica.get_storage().switch_to_empty(is_learner=True)
        kept_bytes = sum(path.stat().st_size for path in replica.config.progress_dir.rglob("*"))
        assert kept_bytes + 2 * SEGMENT_BYTES < USABLE_BYTES


def test_log_keeps_one_segment_after_a_rotation_and_restarts_from_it(tmp_path):
    # A write whose comparison fails enters the log, and leaves the database as it is.
    padding = {
        "compare": [{"key": b"absent", "target": "MOD", "mod_revision": 1}],
        "success": [{"request_put": {"key": b"absent", "value": bytes(500_000)}}],
    }
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:

        def list_segment_numbers():
            paths = [path for item in replicas for path in item.config.progress_dir.rglob("*.wal")]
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
        assert not any(replica.count_events("etcd_learner_added") for replica in replicas)
