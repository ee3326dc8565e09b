"""A slow etcd leader delays no read, which needs only a majority, and stops no write for good."""

import asyncio
import contextlib

import pytest

from mirabel.harness.faults.partitions import find_socket_inode
from tests.support.replica_network import ReplicaNetwork
from tests.support.replicas import (
    UnavailableError,
    create_replicas,
    move_leadership,
    start_replicas,
)
from tests.support.waiting import wait_until

DELAY_S = 0.6  # each way


class DelayedNetwork(ReplicaNetwork):
    """Delays every connection of `slow_replica`, without limiting its throughput."""

    slow_replica, delay_s = None, DELAY_S

    async def _relay_connection(self, target, kind, port, source_reader, source_writer):
        async def write_chunk(writer, chunk, previous_write):
            await asyncio.sleep(self.delay_s * (self.slow_replica in (source, target)))
            if previous_write:
                await previous_write
            if not writer.is_closing():
                writer.write(chunk)

        async def copy_stream(reader, writer):
            write = None
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while chunk := await reader.read(1 << 18):
                    write = asyncio.create_task(write_chunk(writer, chunk, write))
                if write:
                    await write

        addresses = map(source_writer.get_extra_info, ("peername", "sockname"))
        with (
            contextlib.suppress(OSError, asyncio.CancelledError),
            contextlib.closing(source_writer),
        ):
            if source := self._find_owner(find_socket_inode(*addresses), kind):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(
                    copy_stream(source_reader, target_writer),
                    copy_stream(target_reader, source_writer),
                )


def can_read(replica):
    with contextlib.suppress(UnavailableError):
        return all(replica.call("read_value", "version")[0] == "value-20" for _ in range(5))
    return False


@pytest.mark.cluster
def test_majority_serves_reads_beside_a_slow_leader_behind_a_proxy(tmp_path):
    with (
        create_replicas(tmp_path, election_timeout_ms=2000) as replicas,
        DelayedNetwork(replicas) as network,
    ):
        leader, follower, _ = replicas
        start_replicas(replicas)
        move_leadership(replicas, leader)
        follower.write_value("value-20")
        network.slow_replica = leader
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: can_read(follower), 20)
        assert can_read(follower)


def can_write(replica, value):
    with contextlib.suppress(UnavailableError):
        current_value, revision = replica.call("read_value", "version")
        if current_value != value:
            replica.call("write_value", "version", revision, value)
        return current_value == value
    return False


@pytest.mark.cluster
def test_majority_confirms_writes_beside_a_slow_leader_behind_a_proxy(tmp_path):
    with create_replicas(tmp_path) as replicas, DelayedNetwork(replicas) as network:
        leader, follower, _ = replicas
        start_replicas(replicas)
        move_leadership(replicas, leader)
        follower.write_value("value-20")
        network.slow_replica = leader
        wait_until(lambda: can_write(follower, "value-21"), 20)


@pytest.mark.cluster
@pytest.mark.untimed
def test_leadership_leaves_a_replica_whose_delay_behind_a_proxy_causes_no_reseed(tmp_path):
    def has_other_leader():
        status = follower.call_member("maintenance/status", {})
        return status and status.get("leader") not in (None, slow_id)

    with (
        create_replicas(tmp_path, election_timeout_ms=500) as replicas,
        DelayedNetwork(replicas) as network,
    ):
        leader, follower, _ = replicas
        start_replicas(replicas)
        move_leadership(replicas, leader)
        slow_id = leader.call_member("maintenance/status", {})["leader"]
        network.slow_replica, network.delay_s = leader, 0.15
        wait_until(has_other_leader, 30)
        assert leader.count_events("etcd_leader_link_slow")
