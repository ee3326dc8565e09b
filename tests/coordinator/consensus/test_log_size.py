"""etcd's log fits on the 256 MB that the runbook asks for."""

import pytest

from tests.support.replicas import create_replicas, start_replicas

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
