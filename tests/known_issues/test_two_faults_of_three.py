"""One replica of three has lost disk contents while another is down."""

import signal

import pytest

from mirabel.coordinator.consensus.log_record import LogRecord
from tests.support.replicas import create_replicas, start_replicas
from tests.support.waiting import wait_until

pytestmark = pytest.mark.cluster


@pytest.mark.xfail(
    reason="etcd acknowledges an entry before its replica can record that",
    strict=True,
    raises=AssertionError,
)
def test_entry_that_no_replica_confirmed_is_in_the_log_record(tmp_path):
    """Otherwise a log that loses it still starts, and its member can diverge from the dead one."""
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        paused, dead, _ = replicas
        start_replicas(replicas)
        dead.kill()
        paused.process.send_signal(signal.SIGSTOP)  # its member runs on
        wait_until(lambda: paused.call_member("lease/grant", {"TTL": 60}))
        storage = paused.get_storage()
        record = LogRecord(storage.log_record_path, paused.config.id, None)
        assert record.own_position == storage.read_position()
