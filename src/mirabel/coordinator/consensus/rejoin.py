"""Make it safe to start an etcd member whose disk may be old or empty.

Raft assumes that a member remembers every vote and acknowledgement. There are two ways to restore
that assumption; docs/replicas.md has the safety argument.

With a quorum among the others, a new member replaces the old one. It starts as a learner, which
cannot vote until it has caught up.

Without a quorum nobody can change the membership. Then every replica must answer, every member
restarts so that it forgets what this one told it, and this member starts with the most up-to-date
log of all, copied from a peer if its own is behind.

No step records its progress: after a crash or a failure, the procedure starts again.
"""

import asyncio
import functools
import logging
import random
import secrets
import time

from mirabel.coordinator.config import CoordinatorConfig, ReplicaAddress
from mirabel.coordinator.consensus import etcd_wal
from mirabel.coordinator.consensus.etcd_client import Json
from mirabel.coordinator.consensus.etcd_process import (
    InitialCluster,
    format_peer_url,
    parse_replica_id,
)
from mirabel.coordinator.consensus.etcd_storage import MemberArchive, MemberStorage
from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG, LogPosition
from mirabel.coordinator.consensus.peers import PeerClient, PeerError, PeerStatus, StatusRequest

logger = logging.getLogger(__name__)

BOOTSTRAP_FILE_NAME = "bootstrap"
BOOTSTRAP_TERM = 1  # etcd writes the initial membership in this term; no leader ever has it
# Running members that could elect a leader get this many request timeouts before a restart.
ELECTION_TIMEOUT_COUNT = 3

Statuses = dict[ReplicaAddress, PeerStatus]


class CannotJoinError(Exception):
    """Joining is not safe yet. The message says what the replica waits for."""


class JoinAttempt:
    """The period from a member's stop until it is safe to start it again."""

    def __init__(
        self,
        config: CoordinatorConfig,
        peers: PeerClient,
        storage: MemberStorage,
        storage_lock: asyncio.Lock,
    ) -> None:
        self.id = secrets.token_hex(8)
        self._config = config
        self._peers = peers
        self._storage = storage
        self._storage_lock = storage_lock
        self._majority = len(config.replicas) // 2 + 1
        self._election_start_s: float | None = None

    async def prepare_member(self) -> InitialCluster:
        """Prepare the storage so that the member may start, or raise `CannotJoinError`."""
        statuses = await self._peers.poll_statuses(StatusRequest(self.id))
        sponsors = find_sponsors(self._config, statuses)
        try:
            if sponsors:
                self._election_start_s = None
                return await self._replace_member(random.choice(sponsors), statuses)
            self._require_every_peer(statuses)
            await self._reset_peers(statuses)
            return await self._adopt_best_log()
        except PeerError as error:
            raise CannotJoinError(f"retrying after a peer's error: {error}") from None

    async def _replace_member(self, sponsor: ReplicaAddress, statuses: Statuses) -> InitialCluster:
        """Add a learner and remove the old member.

        etcd permits one learner, so adding it first makes replicas take turns: with only one voter
        missing, a quorum is still a majority of all replicas. Each request names one incarnation,
        so one that arrives late cannot affect a later member.
        """
        call_member_api = functools.partial(self._peers.call_member_api, sponsor)
        rejoining_ids = {peer.id for peer, status in statuses.items() if not status.has_quorum}
        for member in (await call_member_api("list", {}))["members"]:
            if member.get("isLearner"):
                if (owner_id := _get_replica_id(member)) in rejoining_ids:
                    raise CannotJoinError(f"waiting for {owner_id} to rejoin first")
                await call_member_api("remove", {"ID": member["ID"]})
        peer_url = format_peer_url(self._config.address, secrets.token_hex(4))
        reply = await call_member_api("add", {"peerURLs": [peer_url], "isLearner": True})
        for member in reply["members"]:
            if _get_replica_id(member) == self._config.id and peer_url not in member["peerURLs"]:
                reply = await call_member_api("remove", {"ID": member["ID"]})
        async with self._storage_lock:
            await asyncio.to_thread(self._storage.clear)
        logger.info("etcd_learner_added", extra={"sponsor": sponsor.id})
        return InitialCluster("existing", tuple(item["peerURLs"][0] for item in reply["members"]))

    def _require_every_peer(self, statuses: Statuses) -> None:
        if len(statuses) < len(self._config.peers):
            self._election_start_s = None
            missing = "; ".join(
                f"{key} ({error})" for key, error in sorted(self._peers.errors.items())
            )
            raise CannotJoinError(
                f"cannot prove that the disk is current without a reply from {missing}"
            )

    async def _reset_peers(self, statuses: Statuses) -> None:
        """Return once no member remembers a message from this replica's earlier incarnations."""
        if all(status.is_reset for status in statuses.values()):
            return
        if sum(status.is_running for status in statuses.values()) >= self._majority:
            self._election_start_s = self._election_start_s or time.monotonic()
            elapsed_s = time.monotonic() - self._election_start_s
            if elapsed_s < ELECTION_TIMEOUT_COUNT * self._peers.timeout_s:
                raise CannotJoinError("waiting for the other replicas to elect an etcd leader")
        await self._peers.poll_statuses(StatusRequest(self.id, restart_member=True))
        raise CannotJoinError("waiting for the other replicas to restart their etcd members")

    async def _adopt_best_log(self) -> InitialCluster:
        # This poll begins after all peers were reset, so no log can still gain an entry that counts
        # an acknowledgement from an earlier incarnation.
        statuses = await self._peers.poll_statuses(StatusRequest(self.id, read_position=True))
        self._require_every_peer(statuses)
        own_position = await asyncio.to_thread(self._storage.read_position)
        positions = {peer: status.position or EMPTY_LOG for peer, status in statuses.items()}
        best_position = max([own_position, *positions.values()])
        if own_position == EMPTY_LOG and best_position.last_term <= BOOTSTRAP_TERM:
            return await self._bootstrap_member(statuses)
        if own_position < best_position:
            donors = [peer for peer, position in positions.items() if position == best_position]
            await self._copy_log(
                min(donors, key=lambda peer: statuses[peer].is_running), best_position
            )
        logger.info("etcd_log_verified", extra={"own": own_position, "best": best_position})
        return get_restart_cluster(self._config)

    async def _bootstrap_member(self, statuses: Statuses) -> InitialCluster:
        """Start a new cluster. No log shows that a leader was ever elected."""
        if not may_bootstrap(self._config):
            if any(status.may_bootstrap for status in statuses.values()):
                raise CannotJoinError("waiting for the other replicas to bootstrap the fleet")
            raise CannotJoinError("no replica has any data; restore a backup or bootstrap a fleet")
        if 1 + sum(status.may_bootstrap for status in statuses.values()) < self._majority:
            raise CannotJoinError("only a minority of the replicas was bootstrapped")
        async with self._storage_lock:
            await asyncio.to_thread(self._storage.clear)
        logger.info("etcd_bootstrapping")
        return InitialCluster("new", tuple(map(format_peer_url, self._config.replicas)))

    async def _copy_log(self, donor: ReplicaAddress, position_min: LogPosition) -> None:
        archive = await self._peers.fetch_archive(donor)
        if archive.position < position_min:
            raise CannotJoinError(f"the log of {donor.id} changed during the copy")
        member_id = await asyncio.to_thread(self._find_member_id, archive)
        if member_id is None:
            raise CannotJoinError("waiting for the other replicas to form a quorum")
        async with self._storage_lock:
            await asyncio.to_thread(self._storage.install_archive, archive, member_id)
        logger.info("etcd_log_copied", extra={"donor": donor.id})

    def _find_member_id(self, archive: MemberArchive) -> int | None:
        """Return this replica's latest id as a voter. An outdated one costs time, not safety."""
        member_ids = [
            member_id
            for member_id, peer_url in etcd_wal.find_added_voters(archive.read_records())
            if parse_replica_id(peer_url) == self._config.id
        ]
        return member_ids[-1] if member_ids else self._storage.read_member_id()


def find_sponsors(config: CoordinatorConfig, statuses: Statuses) -> list[ReplicaAddress]:
    """Return the peers that have a quorum, if a majority of the other replicas answered."""
    if len(statuses) <= len(config.peers) // 2:
        return []
    return [peer for peer, status in statuses.items() if status.has_quorum]


def _get_replica_id(member: Json) -> str:
    return parse_replica_id(member["peerURLs"][0])


def get_restart_cluster(config: CoordinatorConfig) -> InitialCluster:
    """Return the flags for a member with a log. Without one, its URL matches no member's."""
    return InitialCluster("existing", tuple(format_peer_url(r, "restart") for r in config.replicas))


def may_bootstrap(config: CoordinatorConfig) -> bool:
    return (config.data_dir / BOOTSTRAP_FILE_NAME).exists()
