"""Replicas whose disks, links or gate fail while they still answer heartbeats."""

import asyncio
import errno
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from mirabel.common.errors import OperationError
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.api.peer_client import PeerClient
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol import failures
from mirabel.coordinator.protocol import replica as replica_module
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.replication import health
from mirabel.coordinator.rounds import round_timer
from mirabel.coordinator.storage import disk, monitored_disk
from mirabel.coordinator.storage.spool import CompleteFile
from tests.support.commands import invoke_command
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.round_ends import shorten_round
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(failures, "FAILURE_DURATION_MIN_S", 0.1)
    monkeypatch.setattr(replica_module, "POLL_INTERVAL_S", 0.1)
    monkeypatch.setattr(monitored_disk, "PROBE_INTERVAL_S", 0.1)
    monkeypatch.setattr(monitored_disk, "OPERATION_DURATION_MAX_S", 0.5)


async def wait_for_health(replica, status, text=""):
    async def has_health():
        reply = await replica.send_request("GET", "/v1/health", url=replica.config.address.url)
        return reply[0] == status and text in reply[1].decode()

    await wait_until_async(has_health)


def hang_disk(monkeypatch, data_directory, released, methods=("read_blocks", "write_probe")):
    for name in methods:
        method = getattr(disk.DirectoryDisk, name)

        def run_when_released(self, *arguments, method=method):
            if self._directory.is_relative_to(data_directory):
                released.wait(60)
            return method(self, *arguments)

        monkeypatch.setattr(disk.DirectoryDisk, name, run_when_released)


async def test_health_and_status_say_why_no_round_can_commit(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.EIO, "Input/output error")

    async def fail_read(*_):
        raise MetadataUnavailableError("no leader")

    released = threading.Event()
    async with run_embedded_replica(tmp_path) as replica:
        for inject_fault, expected in [
            (lambda patch: patch.setattr(disk, "FREE_BYTES_MIN", 2**62), "bytes are free"),
            (lambda patch: patch.setattr(disk.DirectoryDisk, "write_probe", fail_write), "Input/"),
            (lambda patch: patch.setattr(SqliteStore, "read_key", fail_read), "no leader"),
            (lambda patch: hang_disk(patch, tmp_path, released), "has not returned"),
        ]:
            released.clear()
            with monkeypatch.context() as patch:
                inject_fault(patch)
                await wait_for_health(replica, 503, "no round can commit")
                with pytest.raises(OperationError, match=f"no round can commit.*{expected}"):
                    await asyncio.to_thread(invoke_command, "status", "--data-dir", tmp_path)
            released.set()
            await wait_for_health(replica, 200)


@pytest.mark.parametrize("method", ["plan_round", "_load_closer"])
async def test_an_error_in_a_close_shows_in_the_status_and_commands_still_work(
    tmp_path, monkeypatch, method
):
    attempts = []
    with monkeypatch.context() as patch:
        patch.setattr(round_timer, "ERROR_BACKOFF_RANGE_S", (1000, 1000))
        patch.setattr(ModelAggregator, method, lambda *_: attempts.append(0) or [][0])
        async with run_embedded_replica(tmp_path) as replica:
            await replica.send_upload(replica.create_upload("box-a"))
            with pytest.raises((AssertionError, TimeoutError)):
                await replica.decide_round(1, timeout_s=0.1)
            await wait_for_health(replica, 503, "cannot close round 1: IndexError")
            with pytest.raises(OperationError, match=r"no round can commit.*IndexError"):
                await asyncio.to_thread(invoke_command, "status", "--data-dir", tmp_path)
            assert len(attempts) <= 3  # the close, and the gate's preparation for two heads
            state = await asyncio.to_thread(replica.operator.roll_back, 1)
            await wait_for_health(replica, 200)
            patch.undo()
            await replica.send_upload(replica.create_upload("box-a", state.round, 2))
            assert (await replica.decide_round(state.round)).version == 3


@pytest.mark.parametrize("kind", ["catalog", "model"])
async def test_health_names_a_corrupt_file_that_the_next_close_needs(tmp_path, kind):
    async with run_embedded_replica(tmp_path) as replica:
        await replica.stop()
        [path] = replica.config.data_dir.glob(f"blobs/*.{kind}")
        path.write_bytes(b"corrupt")
        await replica.start(waits_for_health=False)
        await wait_for_health(replica, 503, path.name)


@pytest.mark.cluster
async def test_rounds_close_around_a_faulty_replica_and_only_one_replica_closes(
    tmp_path, monkeypatch, caplog
):
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
    released = threading.Event()

    async def commit_round(fleet, urls, inject_fault):
        round_number, version = await fleet.get_open_round()
        for index in range(6):
            upload = fleet.create_upload(f"box-{index}", round_number, version, seed=index)
            await fleet.send_upload(upload, [urls[index % 3]])
        released.clear()
        with monkeypatch.context() as patch:
            inject_fault(patch)
            try:
                assert len((await fleet.decide_round(round_number)).updates) == 6
            finally:
                released.set()
        for replica in replicas:
            await wait_for_health(replica, 200)

    def block_outbound_calls(patch):
        post_frame = PeerClient._post_frame

        async def post_unless_leader(self, *arguments):
            if self._own_id == leader.config.id:
                raise UnavailableError("the network is unreachable")
            return await post_frame(self, *arguments)

        patch.setattr(PeerClient, "_post_frame", post_unless_leader)

    def hang_after_listing(patch, replica):
        patch.setattr(ModelAggregator, "reduce_terms", lambda *_: None)
        hang_disk(patch, replica.config.data_dir, released, ["write_probe"])
        read_payload = CompleteFile.read_payload

        def read_when_released(file):
            if file.path.is_relative_to(replica.config.data_dir):
                released.wait(60)
            return read_payload(file)

        patch.setattr(CompleteFile, "read_payload", read_when_released)

    def fail_sums(patch, replica):
        def reduce_or_fail(self, *_):
            if self._config.id == replica.config.id:  # its heartbeats show no disk fault
                raise OSError(errno.ENOMEM, "Cannot allocate memory")

        patch.setattr(ModelAggregator, "reduce_terms", reduce_or_fail)

    def delay_gate(patch):
        finish_round = ModelAggregator.finish_round

        def finish_slowly(self, *arguments):
            closers.append(self)
            released.wait(1)
            patch.setattr(health, "UNCLOSED_DURATION_MAX_S", -1000)  # the period is 1,000 s
            released.wait(1)
            return finish_round(self, *arguments)

        patch.setattr(ModelAggregator, "finish_round", finish_slowly)

    async def get_leader_id():
        fleet = replicas[0]
        return (await asyncio.to_thread(fleet.operator.get_replica_status, fleet.urls[0])).leader_id

    async with run_embedded_replicas(tmp_path, 3) as replicas:
        leader_id = await wait_until_async(get_leader_id)
        follower, _, leader = sorted(replicas, key=lambda item: item.config.id == leader_id)
        closers, urls = [], follower.urls
        follower.urls = [follower.config.address.url]
        await commit_round(follower, urls, delay_gate)
        assert len(closers) == 1
        assert "intact copy" not in str([vars(record) for record in caplog.records])
        await commit_round(follower, urls, lambda patch: hang_after_listing(patch, follower))
        await commit_round(follower, urls, lambda patch: hang_after_listing(patch, leader))
        await commit_round(follower, urls, lambda patch: fail_sums(patch, follower))
        await commit_round(follower, urls, lambda patch: fail_sums(patch, leader))
        await commit_round(follower, urls, block_outbound_calls)


@pytest.mark.parametrize("is_closing", [False, True])
async def test_stuck_closer_shows_in_the_status(tmp_path, monkeypatch, is_closing):
    monkeypatch.setattr(round_timer, "STALL_DURATION_MAX_S", 0.3)
    if is_closing:
        monkeypatch.setattr(Rounds, "close_round", lambda *_: asyncio.sleep(1000))
    else:
        monkeypatch.setattr(round_timer.ClosingRule, "should_close", lambda *_: False)
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await wait_until_async(lambda: shorten_round(replica, 1))
        await wait_for_health(replica, 503, "the close has run" if is_closing else "has waited")
