"""The decision to start a member, for logs whose age nothing reveals."""

import contextlib
import itertools
from types import SimpleNamespace

import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus import rejoin
from mirabel.coordinator.consensus.etcd_process import format_peer_url
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_wal import LogPosition
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import PeerError, PeerStatus
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.rejoin import CannotJoinError, JoinProcedure
from tests.support.replicas import create_configs


def create_procedure(config, position, statuses, send_command=None):
    async def poll_statuses(**_):
        return {peer: statuses[peer.id] for peer in config.peers}

    async def read_position():
        return position

    peers = SimpleNamespace(poll_statuses=poll_statuses, send_command=send_command)
    progress = SimpleNamespace(is_current=False, is_rolled_back=False)
    record = LogRecord(config.data_dir / "absent", config.id, progress)
    procedure = JoinProcedure(config, peers, None, progress, record)
    procedure.read_position = read_position
    return procedure


def create_status(position, is_running=False, is_log_current=False, has_quorum=False):
    return PeerStatus(
        replica_id="peer",
        cluster_suffix="",
        attempt_id="attempt",
        is_running=is_running,
        has_quorum=has_quorum,
        is_reset=True,
        may_bootstrap=False,
        position=position,
        is_log_current=is_log_current,
    )


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_members_that_start_form_a_quorum_but_none_without_a_longest_log(
    tmp_path, replica_count
):
    with PortReservation() as ports:
        configs = create_configs(tmp_path, ports, replica_count)
    ids, minority_count = [config.id for config in configs], replica_count // 2
    for indices, proven_count in itertools.product(
        itertools.product([7, 8, 9], repeat=replica_count), range(minority_count + 1)
    ):
        positions = {key: LogPosition(2, index) for key, index in zip(ids, indices, strict=True)}
        proven_ids = set(ids[:proven_count])
        # Every replica decides at once, before it sees any other member run.
        statuses = {key: create_status(positions[key], False, key in proven_ids) for key in ids}
        started_ids = set(proven_ids)
        for config in configs[proven_count:]:
            with contextlib.suppress(CannotJoinError):
                await create_procedure(config, positions[config.id], statuses).prepare_member()
                started_ids.add(config.id)
        lagging_ids = {key for key in started_ids if positions[key].last_index < max(indices)}
        assert len(lagging_ids) <= minority_count < len(started_ids), (indices, proven_ids)


async def test_unproven_member_starts_only_after_the_others_commit_an_entry(tmp_path):
    with PortReservation() as ports:
        config = create_configs(tmp_path, ports, 3)[0]
    outcomes = [PeerError("no quorum"), None]

    async def send_command(peer, name):
        assert name == "barrier"
        if error := outcomes.pop(0):
            raise error

    statuses = {peer.id: create_status(None, True, True, True) for peer in config.peers}
    procedure = create_procedure(config, LogPosition(2, 7), statuses, send_command)
    with pytest.raises(PeerError):
        await procedure.prepare_member()
    assert not procedure.is_log_current
    await procedure.prepare_member()
    assert procedure.is_log_current and not outcomes


@pytest.mark.parametrize(
    ("recorded", "may_start"),
    [((3, 7), True), ((3, 10), False), ((4, 7), False), ((0, 7), False)],
    ids=["reached", "shorter", "overwritten entries", "no term, as 0.2.0 saved it"],
)
async def test_second_record_starts_only_a_log_that_reaches_the_log_record(
    tmp_path, recorded, may_start
):
    async def poll_statuses(**_):
        return {}

    with PortReservation() as ports:
        config = create_configs(tmp_path, ports, 3)[0]
    progress = ProgressCounter(tmp_path, tmp_path / "second")
    progress.mark_recovered()
    record = LogRecord(tmp_path / "record", config.id, progress)
    record.observe_own_position(LogPosition(*recorded))
    peers = SimpleNamespace(poll_statuses=poll_statuses, errors={})
    storage = SimpleNamespace(read_position=lambda: LogPosition(3, 9))
    with contextlib.nullcontext() if may_start else pytest.raises(CannotJoinError):
        await JoinProcedure(config, peers, storage, progress, record).prepare_member()


async def test_stalled_learner_is_removed_after_a_timeout_that_doubles(tmp_path, monkeypatch):
    with PortReservation() as ports:
        config = create_configs(tmp_path, ports, 5)[0]
    owner = config.peers[0]
    learner = {"isLearner": True, "peerURLs": [format_peer_url(owner)]}

    async def poll_statuses(**_):
        return {peer: create_status(None, True, has_quorum=peer != owner) for peer in config.peers}

    async def call_member_api(peer, action, request):
        if action == "list":
            return {"members": [learner]}
        raise PeerError(f"{action} {request['ID']}")

    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(rejoin, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    peers = SimpleNamespace(poll_statuses=poll_statuses, call_member_api=call_member_api)
    progress = ProgressCounter(tmp_path, tmp_path / "second")
    record = LogRecord(tmp_path / "record", config.id, progress)
    procedure = JoinProcedure(config, peers, MemberStorage(tmp_path, None), progress, record)
    # Learner 1 is gone before its timeout, so it does not lengthen the next one.
    for member_id, elapsed_s, is_removed in [
        ("1", 0, False),
        ("2", 59, False),
        ("2", 59, False),
        ("2", 2, True),
        ("2", 0, True),
        ("3", 0, False),
        ("3", 119, False),
        ("3", 2, True),
    ]:
        learner["ID"] = member_id
        clock.now_s += elapsed_s
        message = f"remove {member_id}" if is_removed else f"{owner.id} to rejoin first"
        with pytest.raises((CannotJoinError, PeerError), match=message):
            await procedure.prepare_member()
