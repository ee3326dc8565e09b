"""The rules of a confirmation, with scripted members and peers."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.agreement import Agreement, DamagedDatabaseError
from mirabel.coordinator.consensus.etcd_client import (
    ALL_KEYS,
    EtcdGateway,
    FutureRevisionError,
    KeyRange,
    KeyValue,
    RangeResult,
)
from mirabel.coordinator.consensus.etcd_store import (
    EtcdStore,
    _compute_checksum,
    has_valid_checksums,
)
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import (
    Confirmation,
    ConfirmRequest,
    PeerClient,
    PeerError,
    PeerStatus,
)
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.security.credentials import generate_secret
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop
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
        if key_range.revision > 5:
            raise FutureRevisionError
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
    if any(peer_digests):  # a disagreement starts the check of the whole database
        await asyncio.wait_for(agreement.wait_for_next_check(), 5)


async def test_own_vote_counts_only_once_the_synced_log_is_recorded_and_counted(tmp_path):
    agreement, calls = create_agreement(tmp_path, [SAME, None])
    second_record = (tmp_path / "second/progress").read_bytes()
    await agreement.confirm_result(RESULT)
    assert calls == ["status", "read"]  # the read waits for etcd's sync
    assert read_record(tmp_path).own_position == (3, 40)
    assert (tmp_path / "second/progress").read_bytes() > second_record


async def test_peer_that_cannot_check_a_result_counts_as_agreeing(tmp_path):
    """Otherwise the first replica of a rolling upgrade from 0.2.0 could read nothing."""
    agreement, _ = create_agreement(tmp_path, [SAME, None])
    unchecked = Confirmation("replica-1", "", None, 0)
    agreement._peers.request_confirmation = lambda *_: asyncio.sleep(0, unchecked)
    await agreement.confirm_result(RESULT)


async def test_confirmation_records_the_peers_log(tmp_path):
    agreement, _ = create_agreement(tmp_path, [SAME, None])
    for _ in range(2):  # the next confirmation saves what the first one observed
        await agreement.confirm_result(RESULT)
    assert read_record(tmp_path).get_index("replica-1") == 39


def run_confirmations(directory, peer_count, get_reply_time_s):
    """Confirm four results a second for 20 s of virtual time.

    `get_reply_time_s(peer_index, request_time_s)` returns when that peer answers. Return the times
    of each peer's requests, and the duration of each confirmation.
    """
    request_times_s = [[] for _ in range(peer_count)]

    async def request_confirmation(peer, request, timeout_s):
        index, now_s = int(peer.id[-1]) - 1, asyncio.get_running_loop().time()
        request_times_s[index].append(now_s)
        await asyncio.sleep(min(get_reply_time_s(index, now_s) - now_s, 100))
        return Confirmation(peer.id, "", SAME, 39)

    async def measure_confirmation_s(agreement, start_s):
        await asyncio.sleep(start_s)
        await agreement.confirm_result(RESULT)
        return asyncio.get_running_loop().time() - start_s

    async def confirm_results():
        agreement, _ = create_agreement(directory, [SAME] * peer_count)
        agreement._peers.request_confirmation = request_confirmation
        agreement._record.save = lambda: asyncio.sleep(0)
        calls = (measure_confirmation_s(agreement, index / 4) for index in range(80))
        durations_s = await asyncio.gather(*calls)
        await agreement.close()
        return durations_s

    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        return request_times_s, runner.run(confirm_results())


@pytest.mark.parametrize(("peer_count", "silent_count"), [(2, 1), (4, 1), (4, 2)])
def test_silent_peer_gets_one_request_at_a_time_until_it_votes(tmp_path, peer_count, silent_count):
    def get_reply_time_s(index, time_s):
        return (max(time_s, 15) if index < silent_count else time_s) + 0.01

    request_times_s, durations_s = run_confirmations(tmp_path, peer_count, get_reply_time_s)
    assert max(durations_s) < 0.1
    for times_s in request_times_s[:silent_count]:
        assert 3 <= sum(1.1 < time_s < 15 for time_s in times_s) <= 4  # each lasts for 3 s
        assert sum(time_s > 15.9 for time_s in times_s) == 16


def test_silent_peer_is_asked_once_its_vote_is_needed(tmp_path):
    """Peer 0 loses the requests that are sent before 5 s, and peer 1 all later ones."""

    def get_reply_time_s(index, time_s):
        return math.inf if (time_s < 5) == (index == 0) else time_s + 0.01

    assert max(run_confirmations(tmp_path, 2, get_reply_time_s)[1]) < 0.6


async def test_new_member_records_its_log_although_it_has_fewer_revisions(tmp_path):
    agreement, calls = create_agreement(tmp_path, [SAME, None])
    await agreement.confirm_result(RESULT)
    await agreement.verify_database(print)
    assert calls.count("status") == 2


@pytest.mark.parametrize("has_succeeded", [True, False])
async def test_outcome_of_a_write_needs_a_confirmation(tmp_path, has_succeeded):
    async def call(method, request):
        responses = [{"response_range": {}}]
        return {"header": {"revision": "5"}, "succeeded": has_succeeded, "responses": responses}

    agreement, _ = create_agreement(tmp_path, [None, None])
    store = EtcdStore(SimpleNamespace(call=call), agreement.confirm_result)
    with pytest.raises(MetadataUnavailableError, match="no majority"):
        await store.compare_and_swap("key", 0, b"value")


@pytest.mark.parametrize(("written_revision", "status_count"), [(5, 1), (6, 2)])
async def test_only_a_new_write_in_the_result_costs_another_record_of_the_log(
    tmp_path, written_revision, status_count
):
    agreement, calls = create_agreement(tmp_path, [SAME, None])
    await agreement.confirm_result(RESULT)
    records = [{"mod_revision": "2"}, {"mod_revision": str(written_revision)}]
    result = RangeResult(KeyRange(b"a", b"z", revision=9), records)
    agreement._gateway.read_range = lambda _: asyncio.sleep(0, result)
    await agreement.answer_request("replica-1", ConfirmRequest(result.key_range, 41))
    assert calls.count("status") == status_count


@pytest.mark.parametrize(
    ("revision", "expected"), [(0, ["quorum"]), (5, ["local"]), (6, ["local", "quorum"])]
)
async def test_only_an_applied_revision_is_read_without_a_quorum(revision, expected):
    reads = []

    async def call(method, request, timeout_s):
        is_local = msgspec.to_builtins(request).get("serializable")
        reads.append("local" if is_local else "quorum")
        if is_local and revision > 5:
            raise FutureRevisionError
        return {"header": {"revision": "6"}}

    gateway = SimpleNamespace(call=call, _timeout_s=1.0)
    await EtcdGateway.read_range(gateway, KeyRange(b"key", revision=revision))
    assert reads == expected


async def test_member_that_lacks_the_revision_disagrees(tmp_path):
    agreement, _ = create_agreement(tmp_path, [None, None])
    assert await agreement.compute_digest(KeyRange(b"absent", revision=6)) != SAME


async def test_answer_records_both_logs_first(tmp_path):
    agreement, _ = create_agreement(tmp_path, [None, None])
    reply = await agreement.answer_request("replica-1", ConfirmRequest(RESULT.key_range, 41))
    assert (reply.digest, reply.log_index) == (SAME, 40)
    record = read_record(tmp_path)
    assert (record.own_position, record.get_index("replica-1")) == ((3, 40), 41)


@pytest.mark.parametrize(
    ("value", "mod_revision", "is_valid"),
    [(b"20", 7, True), (b"19", 7, False), (b"19", 8, True), (None, 7, False), (b"20", 6, False)],
    ids=["intact", "damaged", "rewritten by 0.2.0", "lost", "lowered revision"],
)
async def test_checksum_covers_the_record_that_was_written_with_it(value, mod_revision, is_valid):
    records = [(b"\xffkey", _compute_checksum(b"key", b"20"), 7), (b"key", value, mod_revision)]
    raw_records = [
        msgspec.to_builtins({"key": key, "value": content, "mod_revision": str(revision)})
        for key, content, revision in records
        if content
    ]
    assert await has_valid_checksums(None, RangeResult(ALL_KEYS, raw_records)) == is_valid


async def test_record_cannot_be_newer_than_the_revision_at_which_it_was_read():
    raw_records = [msgspec.to_builtins({"key": b"key", "mod_revision": "10"})]
    key_range = msgspec.structs.replace(ALL_KEYS, revision=9)
    assert not await has_valid_checksums(None, RangeResult(key_range, raw_records))


@contextlib.asynccontextmanager
async def serve_peers(directory, *handlers):
    """Yield a client, and the address of the peer that each of `handlers` answers for."""
    with PortReservation() as ports:
        config = create_configs(directory, ports, 3)[0]
    async with contextlib.AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(item)) for item in handlers]
        stack.push_async_callback((client := PeerClient(config, generate_secret())).close)
        yield (
            client,
            *(
                msgspec.structs.replace(peer, url=str(server.make_url("")))
                for peer, server in zip(config.peers, servers, strict=False)
            ),
        )


async def test_peer_that_runs_0_2_0_confirms_only_the_whole_database(tmp_path):
    digests = ["digest", None]

    async def answer_as_0_2_0(request):
        if not request.path.endswith("/status"):
            raise web.HTTPNotFound
        assert msgspec.msgpack.decode(await request.read())["digest_revision"] == 5
        flags = dict.fromkeys(("is_running", "has_quorum", "is_reset", "may_bootstrap"), False)
        status = PeerStatus(
            replica_id=peer.id, cluster_suffix="", attempt_id="a", digest=digests.pop(0), **flags
        )
        return web.Response(body=msgspec.msgpack.encode(status))

    async def request_digest(key_range):
        return (await client.request_confirmation(peer, ConfirmRequest(key_range, 1), 5)).digest

    all_keys = msgspec.structs.replace(ALL_KEYS, revision=5)
    async with serve_peers(tmp_path, answer_as_0_2_0) as (client, peer):
        assert await request_digest(RESULT.key_range) is None
        assert await request_digest(all_keys) == "digest"
        with pytest.raises(PeerError, match="does not answer"):
            await request_digest(all_keys)


async def test_requests_to_a_paused_peer_do_not_delay_another_peers_confirmation(tmp_path):
    request, is_resumed = ConfirmRequest(RESULT.key_range, 1), asyncio.Event()

    async def answer_when_resumed(_):
        await is_resumed.wait()
        return web.Response(status=503)

    async def confirm(_):
        return web.Response(body=msgspec.msgpack.encode(Confirmation(peer.id, "", SAME, 1)))

    async with serve_peers(tmp_path, answer_when_resumed, confirm) as (client, paused_peer, peer):
        pending = (client.request_confirmation(paused_peer, request, 30) for _ in range(120))
        votes = asyncio.gather(*pending, return_exceptions=True)
        await asyncio.sleep(0)
        try:
            assert (await client.request_confirmation(peer, request, 3)).digest == SAME
        finally:
            is_resumed.set()
            await votes


@pytest.mark.parametrize(
    ("create_revision", "version", "is_valid"),
    [(2, 3, False), (2, 4, True), (1, 3, True)],
    ids=["raised revision", "rewritten by 0.2.0", "created by 0.2.0"],
)
async def test_slightly_raised_revision_is_detected_without_a_third_replica(
    create_revision, version, is_valid
):
    records = [
        KeyValue(b"key", b"20", 7, create_revision, version),
        KeyValue(b"\xffkey", _compute_checksum(b"key", b"20"), 6, 2, 3),
    ]
    result = RangeResult(ALL_KEYS, msgspec.to_builtins(records))
    assert await has_valid_checksums(None, result) == is_valid
