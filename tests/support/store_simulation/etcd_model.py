"""A model of etcd: a log that needs a majority of its members, and can forget or be damaged."""

import asyncio

from mirabel.coordinator.consensus.messages import Cursor
from mirabel.coordinator.consensus.peer_urls import parse_replica_id
from mirabel.coordinator.metadata import MetadataUnavailableError

MEMBER_DEFECTS = ("exit", "hang", "stall", "flip_bit", "skip_record")


class ModelCluster:
    def __init__(self, peer_urls):
        self.members = dict.fromkeys(peer_urls)  # by URL: the `ModelLog` that has started it
        self.records = []
        self.is_broken = False
        self.damaged_leader_url = None  # while it runs, members that join exit on its snapshot
        self.changed = asyncio.Event()

    def notify_members(self):
        self.changed.set()
        self.changed = asyncio.Event()

    def forget_records(self, count):
        """Members that have delivered these records keep them, so the log forks."""
        del self.records[max(len(self.records) - count, 0) :]


class ModelLog:
    """The `Log` of one replica process."""

    def __init__(self, world, machine):
        self._world, self._machine, self._process = world, machine, machine.process
        self.cluster = self.url = self.defect = None
        self._has_snapshot = False

    async def run_member(self, cluster, cursor):
        world = self._world
        await world.wait_for_delay(0.1)
        if world.member_start_s:
            await asyncio.sleep(world.member_start_s)
        model = world.clusters.setdefault(cluster.generation, ModelCluster(cluster.peer_urls))
        url = next(item for item in cluster.peer_urls if parse_replica_id(item) == self._machine.id)
        if model.members.get(url, "removed") is not None:
            raise MetadataUnavailableError("the member was removed, or has run before")
        self.cluster, self.url, self.defect, model.members[url] = model, url, None, self
        self._has_snapshot = not cluster.is_new
        leader = model.members.get(model.damaged_leader_url)
        if self._has_snapshot and leader and leader.cluster is model:
            self.defect = "exit"
        index = cursor.record_index
        try:
            while self.defect != "exit" and url in model.members:
                if index >= len(model.records) or self.defect == "stall" or not self._has_quorum():
                    await asyncio.wait(
                        [changed := asyncio.create_task(model.changed.wait())], timeout=0.5
                    )
                    changed.cancel()
                    continue
                index += 1 + (self.defect == "skip_record" and index + 1 < len(model.records))
                record = model.records[index - 1]
                if self.defect == "flip_bit":
                    offset = world.random.randrange(len(record))
                    record = record[:offset] + bytes([record[offset] ^ 1]) + record[offset + 1 :]
                await world.wait_for_delay()
                yield Cursor(index, index), record
            raise MetadataUnavailableError("etcd exited")
        finally:
            if self.url == url and self.cluster is model:
                self.cluster = None

    async def append_record(self, record):
        cluster = await self._wait_for_quorum()
        cluster.records.append(record)
        cluster.notify_members()
        await self._world.wait_for_delay()
        if self._world.is_message_lost():
            raise MetadataUnavailableError("the reply was lost")

    async def check_quorum(self):
        await self._wait_for_quorum()

    async def has_snapshot(self):
        return self._has_snapshot

    async def is_leader(self):
        return self.cluster is not None and self.url == self.cluster.damaged_leader_url

    async def add_member(self, peer_url, removed_ids):
        cluster = await self._wait_for_quorum()
        for url in [item for item in cluster.members if parse_replica_id(item) in removed_ids]:
            del cluster.members[url]
        cluster.members[peer_url] = None
        return tuple(cluster.members)

    async def _wait_for_quorum(self):
        await self._world.wait_for_delay()
        if not self._has_quorum():
            await asyncio.sleep(1.0 if self.cluster else 0.1)
            raise MetadataUnavailableError("etcd has no quorum")
        return self.cluster

    def _has_quorum(self):
        if (cluster := self.cluster) is None or cluster.is_broken or self.defect == "hang":
            return False
        reachable_count = sum(
            bool(log and log.cluster is cluster and log.url == url and log.defect != "hang")
            and not log._process.is_stopped
            and self._world.is_connected(self._machine.name, log._machine.name, "etcd")
            for url, log in cluster.members.items()
        )
        return self.url in cluster.members and 2 * reachable_count > len(cluster.members)
