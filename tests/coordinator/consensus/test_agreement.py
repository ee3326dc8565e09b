"""The rules of a confirmation, with scripted members and peers."""

from types import SimpleNamespace

import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.agreement import Agreement, DamagedDatabaseError
from mirabel.coordinator.consensus.etcd_client import KeyRange, RangeResult
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import Confirmation, ConfirmRequest, PeerError
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.metadata import MetadataUnavailableError
from tests.support.replicas import create_configs

RESULT = RangeResult(KeyRange(b"absent", revision=5), [])
SAME = RESULT.compute_digest()


def create_agreement(directory, peer_digests):
    """The member is at index 40 of term 3, and each peer at 39. `None` is a silent peer."""
    with PortReservation() as ports:
        config = create_configs(directory, ports, 1 + len(peer_digests))[0]
    calls = []

    async def call(method, request):
        calls.append("status")
        return {"header": {"revision": "5"}, "raftTerm": "3", "raftIndex": "40"}

    async def read_range(key_range):
        calls.append("read")
        return RESULT

    async def request_confirmation(peer, request, timeout_s):
        if (digest := peer_digests[config.peers.index(peer)]) is None:
            raise PeerError("no reply")
        return Confirmation(peer.id, "", digest, 39)

    progress = ProgressCounter(directory, directory / "second")
    progress.mark_recovered()
    gateway = SimpleNamespace(call=call, read_range=read_range)
    peers = SimpleNamespace(request_confirmation=request_confirmation, timeout_s=1.0)
    record = LogRecord(directory / "record", config.id, progress)
    return Agreement(config, gateway, peers, record), calls


def read_record(directory):
    return LogRecord(directory / "record", "replica-0", None)


@pytest.mark.parametrize(
    ("peer_digests", "expected_error"),
    [
        ([None, None], MetadataUnavailableError),
        (["other", None], MetadataUnavailableError),
        (["other", "third"], MetadataUnavailableError),
        ([SAME, "other", "other", None], MetadataUnavailableError),
        (["other", "other"], DamagedDatabaseError),
    ],
)
async def test_only_a_majority_confirms_or_refutes_a_result(tmp_path, peer_digests, expected_error):
    agreement, _ = create_agreement(tmp_path, peer_digests)
    with pytest.raises(MetadataUnavailableError) as error:
        await agreement.confirm_result(RESULT)
    assert error.type is expected_error


async def test_own_vote_counts_only_once_the_synced_log_is_recorded_and_counted(tmp_path):
    agreement, calls = create_agreement(tmp_path, [SAME, None])
    second_record = (tmp_path / "second/progress").read_bytes()
    await agreement.confirm_result(RESULT)
    assert calls == ["status", "read"]  # the read waits for etcd's sync
    assert read_record(tmp_path).own_position == (3, 40)
    assert (tmp_path / "second/progress").read_bytes() > second_record


async def test_answer_records_both_logs_first(tmp_path):
    agreement, _ = create_agreement(tmp_path, [None, None])
    reply = await agreement.answer_request("replica-1", ConfirmRequest(RESULT.key_range, 41))
    assert (reply.digest, reply.log_index) == (SAME, 40)
    record = read_record(tmp_path)
    assert (record.own_position, record.get_index("replica-1")) == ((3, 40), 41)
