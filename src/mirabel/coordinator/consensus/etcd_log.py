"""etcd as the log that orders the store's writes, and as the election of a leader.

Each record is a write of one key, whose `version` is then the record's index.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Collection

from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus.etcd_client import RETRY_DELAY_S, Json
from mirabel.coordinator.consensus.etcd_process import EtcdProcess, MemberFiles, create_gateway
from mirabel.coordinator.consensus.messages import Cluster, Cursor
from mirabel.coordinator.consensus.peer_urls import parse_replica_id
from mirabel.coordinator.metadata import MetadataUnavailableError, write_expiry_s
from mirabel.coordinator.storage.disk import clear_path

LOG_KEY = b"log"
WRITE_LEASE_KEY = b"write-lease"
CANDIDATES_PREFIX = b"candidates/"
CANDIDATE_TTL_S = 2
# A new cluster's member first queries each peer, and waits 1 s for one that is doing the same.
START_INTERVAL_S = 0.1


def get_member_files(config: CoordinatorConfig) -> MemberFiles:
    data_dir, suffix = config.data_dir.absolute(), config.cluster_suffix
    return MemberFiles(data_dir / f"etcd{suffix}/running", data_dir / f"etcd-wal{suffix}/running")


class EtcdLog:
    def __init__(self, config: CoordinatorConfig, settings: EtcdSettings, secret: bytes) -> None:
        self._own_id = config.id
        self._files = self._default_files = get_member_files(config)
        self._process = EtcdProcess(config, settings, secret)
        self.gateway = create_gateway(config, settings, secret)
        self._member_lock = asyncio.Lock()
        self._is_closing = False
        self._renewal: asyncio.Task[None] | None = None
        self._lease_id: str | None = None

    async def run_member(
        self, cluster: Cluster, cursor: Cursor
    ) -> AsyncGenerator[tuple[Cursor, bytes], None]:
        async with self._member_lock:
            await self._process.kill()
            # A cancellation must not leave a thread that deletes the next member's files.
            deletion = asyncio.create_task(asyncio.to_thread(self._create_empty_directories))
            try:
                await asyncio.shield(deletion)
            finally:
                await asyncio.wait([deletion])
            self._lease_id = None  # the candidate's key holds the previous member's id
            if cluster.is_new:
                replica_ids = list(map(parse_replica_id, cluster.peer_urls))
                await asyncio.sleep(START_INTERVAL_S * replica_ids.index(self._own_id))
            try:
                await self._process.start(self._files, cluster)
                while self._process.is_running:
                    watch = self.gateway.watch_key(LOG_KEY, cursor.etcd_revision + 1)
                    async with contextlib.aclosing(watch):
                        async for record in watch:
                            cursor = Cursor(record.version, record.mod_revision)
                            yield cursor, record.value
                    await asyncio.sleep(RETRY_DELAY_S)
                raise MetadataUnavailableError(await self._process.wait_for_exit())
            finally:
                if not self._is_closing:
                    await self._process.kill()

    async def append_record(self, record: bytes) -> None:
        puts: list[Json] = [{"key": LOG_KEY, "value": record}]
        if (expiry_s := write_expiry_s.get()) is not None:
            # etcd refuses the whole transaction if one of its puts names an expired lease.
            lease = await self.gateway.call("lease/grant", {"TTL": expiry_s})
            puts.append({"key": WRITE_LEASE_KEY, "lease": lease["ID"]})
        await self.gateway.call("kv/txn", {"success": [{"request_put": put} for put in puts]})

    async def check_quorum(self) -> None:
        await self.gateway.read_range({"key": b"quorum"})

    async def has_snapshot(self) -> bool:
        paths = self._files.data_directory.glob("member/snap/*.snap*")
        return await asyncio.to_thread(any, paths)

    async def is_leader(self) -> bool:
        status = await self.gateway.call("maintenance/status", {})
        return bool(status.get("leader") == status["header"]["member_id"])

    async def add_member(self, peer_url: str, removed_ids: Collection[str]) -> tuple[str, ...]:
        await self.check_quorum()  # etcd 3.4 serves the member list locally
        for member in (await self.gateway.call("cluster/member/list", {}))["members"]:
            if parse_replica_id(member["peerURLs"][0]) in removed_ids:
                await self.gateway.call("cluster/member/remove", {"ID": member["ID"]})
        reply = await self.gateway.call("cluster/member/add", {"peerURLs": [peer_url]})
        return tuple(member["peerURLs"][0] for member in reply["members"])

    async def elect_leader(self, candidate_id: str | None) -> str | None:
        """Return the candidate whose member leads etcd, or else the longest-standing candidate.

        A replica is a candidate while it keeps calling this method. Following etcd's own election
        means that a crashed leader is replaced without waiting for its lease to expire. The result
        is only a hint, so it is not confirmed.
        """
        if candidate_id and (self._renewal is None or self._renewal.done()):
            self._renewal = asyncio.create_task(self._renew_candidacy(candidate_id))
        candidates = await self.gateway.read_range(
            {"key": CANDIDATES_PREFIX, "range_end": CANDIDATES_PREFIX + b"\xff"}
        )
        status = await self.gateway.call("maintenance/status", {})
        leader_member_id = status.get("leader", "").encode()
        leader = min(
            candidates,
            key=lambda record: (record.value != leader_member_id, record.mod_revision),
            default=None,
        )
        if leader is None:
            return None
        return leader.key.removeprefix(CANDIDATES_PREFIX).decode(errors="replace")

    def begin_close(self) -> None:
        """Leave the member to `close`, which lets it transfer its leadership."""
        self._is_closing = True

    async def close(self) -> None:
        if self._renewal is not None:
            self._renewal.cancel()
            await asyncio.wait([self._renewal])
        await self.gateway.close()
        await self._process.close()

    def _create_empty_directories(self) -> None:
        self._files = MemberFiles(*map(clear_path, self._default_files))
        for directory in self._files:
            directory.parent.mkdir(exist_ok=True)
        self._files.data_directory.mkdir(mode=0o700)

    async def _renew_candidacy(self, candidate_id: str) -> None:
        with contextlib.suppress(MetadataUnavailableError):
            if self._lease_id is not None:
                reply = await self.gateway.call("lease/keepalive", {"ID": self._lease_id})
                if "result" not in reply or int(reply["result"].get("TTL", 0)) > 0:
                    return
            lease = await self.gateway.call("lease/grant", {"TTL": CANDIDATE_TTL_S})
            key = CANDIDATES_PREFIX + candidate_id.encode()
            member_id = lease["header"]["member_id"].encode()
            await self.gateway.call(
                "kv/put", {"key": key, "value": member_id, "lease": lease["ID"]}
            )
            self._lease_id = lease["ID"]
