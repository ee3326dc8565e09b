"""The decision to run a member with a damaged database, among five replicas."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus import rejoin
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG, LogPosition
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.rejoin import CannotJoinError, JoinProcedure
from tests.coordinator.consensus.test_etcd_wal import create_entry, encode_segment
from tests.coordinator.consensus.test_join_procedure import create_status
from tests.support.replicas import create_configs

DAMAGED = replace(create_status(EMPTY_LOG), is_database_damaged=True)


def create_intact_status(last_index):
    return create_status(LogPosition(2, last_index))


def create_damaged_member(directory, peer_statuses, first_index=1):
    """Its log has the entries from `first_index` to 39, with snapshots at 10, 20 and 30."""
    with PortReservation() as ports:
        config = create_configs(directory, ports, 5)[0]
    statuses = dict(zip(config.peers, peer_statuses, strict=False))

    async def poll_statuses(**_):
        return statuses

    storage = MemberStorage(config.data_dir, None)
    storage.create_directories()
    storage.wal_directory.mkdir()
    segment = encode_segment([create_entry(2, index) for index in range(first_index, 40)])
    (storage.wal_directory / f"0-{first_index - 1:x}.wal").write_bytes(segment)
    for index in (10, 20, 30):
        (storage.data_directory / f"member/snap/2-{index:x}.snap").touch()
    peers = SimpleNamespace(poll_statuses=poll_statuses, errors={})
    progress = SimpleNamespace(is_current=False, is_rolled_back=False)
    record = LogRecord(config.data_dir / "absent", config.id, progress)
    procedure = JoinProcedure(config, peers, storage, progress, record)
    procedure.is_log_current, procedure.database_defect = True, "is damaged"
    return procedure, storage, statuses


@pytest.mark.parametrize(
    ("last_indices", "expected_index"),
    [((35, 15), 10), ((15, 35), 10), ((35,), 0)],
    ids=["longer log first", "shorter log first", "silent peer"],
)
async def test_member_rewinds_for_every_peer_that_may_be_intact(
    tmp_path, last_indices, expected_index
):
    statuses = [DAMAGED, DAMAGED, *map(create_intact_status, last_indices)]
    procedure, storage, _ = create_damaged_member(tmp_path, statuses)
    assert not (await procedure.prepare_member()).compacts_log
    assert storage.read_snapshot_position().last_index == expected_index


@pytest.mark.parametrize(
    ("last_indices", "message"),
    [((35, 15), "purged entries that replica-4 lacks"), ((35,), "without a reply")],
    ids=["lagging peer", "silent peer"],
)
async def test_member_waits_if_a_peer_may_lack_purged_entries(tmp_path, last_indices, message):
    statuses = [DAMAGED, DAMAGED, *map(create_intact_status, last_indices)]
    procedure, _, _ = create_damaged_member(tmp_path, statuses, first_index=18)
    with pytest.raises(CannotJoinError, match=message):
        await procedure.prepare_member()
    assert await procedure.read_voting_position() == EMPTY_LOG


async def test_wait_for_a_silent_peer_names_the_defect(tmp_path):
    statuses = [DAMAGED, create_intact_status(39), create_intact_status(39)]
    procedure, _, _ = create_damaged_member(tmp_path, statuses, first_index=18)
    with pytest.raises(CannotJoinError, match="this disk is damaged; cannot prove that a rebuild"):
        await procedure.prepare_member()


async def test_member_waits_for_a_peer_that_is_checking_its_database(tmp_path):
    checking = replace(create_intact_status(39), is_checking_database=True)
    statuses = [DAMAGED, checking, create_intact_status(15)]
    procedure, _, _ = create_damaged_member(tmp_path, statuses)
    with pytest.raises(CannotJoinError, match="replica-2 to check its database"):
        await procedure.prepare_member()


async def exceed_check_timeout(procedure, monkeypatch):
    """Assert that `procedure` waits for a peer's check for 14 s, and advance its clock to 16 s."""
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(rejoin, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    for next_time_s in (14.0, 16.0):
        with pytest.raises(CannotJoinError, match="to check its database"):
            await procedure.prepare_member()
        clock.now_s = next_time_s


async def test_member_rewinds_for_a_peer_whose_check_hangs_as_for_a_silent_one(
    tmp_path, monkeypatch
):
    checking = replace(create_intact_status(39), is_checking_database=True)
    statuses = [DAMAGED, checking, create_intact_status(35), create_intact_status(35)]
    procedure, storage, _ = create_damaged_member(tmp_path, statuses)
    await exceed_check_timeout(procedure, monkeypatch)
    assert not (await procedure.prepare_member()).compacts_log
    assert storage.read_snapshot_position() == EMPTY_LOG


async def test_peer_whose_check_hangs_counts_as_neither_intact_nor_damaged(tmp_path, monkeypatch):
    checking = replace(create_intact_status(39), is_checking_database=True)
    procedure, _, _ = create_damaged_member(tmp_path, [DAMAGED, DAMAGED, DAMAGED, checking])
    await exceed_check_timeout(procedure, monkeypatch)
    with pytest.raises(CannotJoinError, match="replica-4 to check its database"):
        await procedure.prepare_member()


@pytest.mark.parametrize("has_quorum", [False, True])
async def test_intact_member_starts_although_a_running_peer_never_ends_its_check(
    tmp_path, monkeypatch, has_quorum
):
    checking = replace(create_intact_status(39), is_running=True, is_checking_database=True)
    healthy = create_status(LogPosition(2, 39), is_running=has_quorum, has_quorum=has_quorum)
    procedure, _, _ = create_damaged_member(tmp_path, [checking, healthy, healthy, healthy])
    procedure.database_defect = None
    await exceed_check_timeout(procedure, monkeypatch)
    assert (await procedure.prepare_member()).compacts_log
    with pytest.raises(CannotJoinError):  # each start has its own timeout
        await procedure.prepare_member()


async def test_vote_is_reconsidered_after_a_shorter_log_or_a_new_snapshot(tmp_path):
    peer_statuses = [DAMAGED, DAMAGED, create_intact_status(25), create_status(EMPTY_LOG)]
    procedure, storage, statuses = create_damaged_member(tmp_path, peer_statuses)
    await procedure.prepare_member()
    assert await procedure.can_send_entries(statuses)
    assert not await procedure.can_send_entries(
        statuses | {list(statuses)[-1]: create_intact_status(15)}
    )
    (storage.data_directory / "member/snap/2-1e.snap").touch()
    assert not await procedure.can_send_entries({})
