"""An intact database exists, but the damaged ones are not rebuilt from it."""

import contextlib
import signal

import pytest

from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG
from mirabel.coordinator.consensus.rejoin import CannotJoinError
from tests.coordinator.consensus.test_damage import replace_in_database
from tests.coordinator.consensus.test_lagging_database import restart_replicas
from tests.coordinator.consensus.test_rebuild_vote import (
    DAMAGED,
    create_damaged_member,
    create_intact_status,
)
from tests.support.known_issues import mark_known_issue
from tests.support.replicas import create_replicas, start_replicas, wait_until_joined
from tests.support.waiting import wait_until


@pytest.mark.cluster
@mark_known_issue("etcd sends its database unchecked, and only `backup` reads a retained one")
def test_fleet_recovers_from_damage_that_a_leader_sends_before_its_next_check(tmp_path):
    with create_replicas(tmp_path, has_progress_dir=True) as replicas:
        *damaged, intact = replicas
        start_replicas(replicas)
        intact.write_value("value-20")
        intact.wait_for_database(b"value-20")
        intact.kill()
        damaged[0].write_value("1", key="last")
        damaged[0].call("write_entries", 1100, 3, timeout_s=60)
        wait_until(lambda: all(item.get_storage().has_snapshot() for item in damaged))
        restart_replicas(damaged)  # now they can send `intact` only a snapshot
        for replica in damaged:
            replica.process.send_signal(signal.SIGSTOP)  # delays its next check; its member runs on
            replace_in_database(replica, b"value-20", b"value-19")
        intact.start()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: intact.count_events("etcd_database_damaged"), 60)
        for replica in replicas:
            replica.kill()
        for replica in replicas:
            replica.start()
        with contextlib.suppress(TimeoutError):
            wait_until_joined([intact])
        assert intact.get_waiting_reason() is None
        assert (intact.read_value(), intact.read_value("last")) == ("value-20", "1")


@mark_known_issue("a damaged leader would overwrite a peer that may lack purged entries")
@pytest.mark.parametrize(
    ("damaged_peer_count", "last_indices"),
    [(1, (39, 39)), (2, (39, 15))],
    ids=["silent_peer", "lagging_peer"],
)
async def test_five_replicas_rebuild_without_a_silent_or_lagging_one(
    tmp_path, damaged_peer_count, last_indices
):
    """An intact peer has the whole log, and needs this member's vote for a quorum.

    The vote is safe only once the member cannot send its database to the silent or lagging peer.
    """
    statuses = [DAMAGED] * damaged_peer_count + list(map(create_intact_status, last_indices))
    procedure, _, _ = create_damaged_member(tmp_path, statuses, first_index=18)
    with contextlib.suppress(CannotJoinError):
        await procedure.prepare_member()
    assert await procedure.read_voting_position() != EMPTY_LOG


@mark_known_issue("the writes of the purged entries are only in damaged databases")
async def test_damaged_majority_rebuilds_although_its_logs_are_purged(tmp_path):
    """The only intact log ends at index 15, and this member's log begins at index 18."""
    statuses = [DAMAGED] * 3 + [create_intact_status(15)]
    procedure, _, _ = create_damaged_member(tmp_path, statuses, first_index=18)
    procedure._progress.has_counted = True
    with contextlib.suppress(CannotJoinError):
        await procedure.prepare_member()
    assert await procedure.read_voting_position() != EMPTY_LOG
