"""Decide when and how a stopped etcd member may start. README.md has the safety argument.

Raft assumes that a member remembers every vote and acknowledgement, and a disk can break that.

A log that is empty, damaged or known to be old never runs. Once the others have a quorum, a new
member replaces it, as a learner, which cannot vote until it has caught up.

Any other log starts as it is, with no change of membership: at once if it is proven current, or
else after the others have committed an entry without it. If they have no quorum, every replica
must answer, and only a minority of the logs that are behind the best one may run.

A member whose database is damaged is replaced too. If the others cannot form a quorum for that
without it, its log starts by the same rules, and the member does nothing but vote.

No step records its progress: after a crash or a failure, the procedure starts again.
"""

import asyncio
import dataclasses
import functools
import logging
import random
import re
import secrets
import time
from urllib.parse import urlsplit

from mirabel.common.errors import InputError
from mirabel.coordinator.config import CoordinatorConfig, ReplicaAddress
from mirabel.coordinator.consensus.etcd_client import Json
from mirabel.coordinator.consensus.etcd_process import (
    InitialCluster,
    format_peer_url,
    parse_address,
    parse_replica_id,
)
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG, LogPosition
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import PeerClient, PeerStatus
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.storage.disk import is_media_error

logger = logging.getLogger(__name__)

BOOTSTRAP_FILE_NAME = "bootstrap"
BOOTSTRAP_TERM = 1  # etcd writes the initial membership in this term; no leader ever has it
# Running members that could elect a leader get this many request timeouts before a restart.
ELECTION_TIMEOUT_COUNT = 3
# A peer that has been checking its database for this long is treated like a silent one.
CHECK_TIMEOUT_S = 15.0
# So is a peer whose member has been a learner for this long.
LEARNER_TIMEOUT_S = 60.0

Statuses = dict[ReplicaAddress, PeerStatus]


class CannotJoinError(Exception):
    """Joining is not safe yet. The message says what the replica waits for."""


class ReplacedError(InputError):
    """A machine at another address has taken over this replica's id, so the process must exit."""


class JoinProcedure:
    def __init__(
        self,
        config: CoordinatorConfig,
        peers: PeerClient,
        storage: MemberStorage,
        progress: ProgressCounter,
        record: LogRecord,
    ) -> None:
        self._config = config
        self._peers = peers
        self._storage = storage
        self._progress = progress
        self._minority_count = len(config.replicas) // 2
        self._election_start_s: float | None = None
        # For each peer that is checking its database: its attempt id, and when it first said so.
        self._check_starts: dict[ReplicaAddress, tuple[str, float]] = {}
        self._learner_deadlines_s: dict[str, float] = {}  # by member id
        self._expired_learner_ids: set[str] = set()
        self._stopped_position: LogPosition | None = None
        self._record = record
        # Whether the member may vote with no further check. The second record shows that `record`
        # is current, and `prepare_member` checks the log against that.
        self.is_log_current = progress.is_current and record.own_position.last_term > 0
        self.defect = "is an old copy" if progress.is_rolled_back else None  # of etcd's files
        self.database_defect: str | None = None  # unlike `defect`, it leaves the log usable
        self._read_defect: str | None = None  # unlike `defect`, it ends once the files are readable
        self._is_vote_required = False  # whether the member runs despite `database_defect`
        self._vote_snapshot = EMPTY_LOG  # such a member can send the entries after this one

    @property
    def has_seen_election(self) -> bool:
        return self._progress.has_counted or not self._record.is_empty

    def get_defect(self) -> str | None:
        return self.defect or self._read_defect or self.database_defect

    async def check_files_readable(self) -> bool:
        """Read every file of the stopped member. It does not start while one is unreadable."""
        path = await asyncio.to_thread(self._storage.find_unreadable_file)
        self._read_defect = f"is damaged ({path} is unreadable)" if path else None
        self._stopped_position = None
        return path is None

    async def read_position(self) -> LogPosition:
        """Return the end of the log, or `EMPTY_LOG` if the files must not run."""
        if self.defect or self._read_defect:
            return EMPTY_LOG
        try:
            return self._stopped_position or await asyncio.to_thread(self._storage.read_position)
        except OSError as error:
            if not is_media_error(error):
                raise
            self._read_defect = f"is damaged (its etcd log is unreadable: {error.strerror})"
            return EMPTY_LOG

    async def read_voting_position(self) -> LogPosition:
        """Like `read_position`, but also `EMPTY_LOG` while the member awaits its replacement."""
        if self.database_defect and not self._is_vote_required:
            return EMPTY_LOG
        return await self.read_position()

    async def prepare_member(self) -> InitialCluster:
        """Return once the member may start, or raise `CannotJoinError` or `PeerError`."""
        if self._read_defect:
            await self.check_files_readable()
        position = self._stopped_position = await self.read_position()
        statuses = await self._peers.poll_statuses()
        term_min, index_min = self._record.own_position
        index_min = max([index_min, *(item.requester_log_index for item in statuses.values())])
        is_short = position.last_term < term_min or position.last_index < index_min
        if is_short and not (self.defect or self._read_defect):
            self.defect = (
                f"has a log of {position.last_index} entries in term {position.last_term}, "
                f"expected at least {index_min} in term {term_min}"
            )
            await asyncio.to_thread(self._progress.mark_incomplete)
        if self.defect or (position == EMPTY_LOG and not self._read_defect):
            position, self.is_log_current = EMPTY_LOG, False
        for peer in self._track_pending_checks(statuses):
            # As the leader, it would send its database to this member at once.
            if statuses[peer].is_running:
                raise CannotJoinError(f"waiting for {peer.id} to check its database")
        quorum_peers = find_quorum_peers(self._config, statuses)
        if self.database_defect and position != EMPTY_LOG:
            try:
                self._is_vote_required = not quorum_peers and await self._check_vote_required()
            except CannotJoinError:
                self._is_vote_required = False
                raise
            position = await self.read_voting_position()
        if self.is_log_current and position != EMPTY_LOG:
            cluster = get_restart_cluster(self._config)
        elif quorum_peers:
            self._election_start_s = None
            cluster = await self._join_quorum(random.choice(quorum_peers), statuses, position)
        else:
            cluster = await self._join_without_quorum(statuses, position)
        self._stopped_position = None
        self._check_starts.clear()
        return dataclasses.replace(cluster, compacts_log=not self._is_vote_required)

    def is_replaceable(self, statuses: Statuses) -> bool:
        """Return whether a member that only votes may stop. Such members take turns by id."""
        voters = {
            peer.id: status
            for peer, status in statuses.items()
            if status.has_quorum and status.position != EMPTY_LOG
        }
        damaged_ids = [key for key, status in voters.items() if status.is_database_damaged]
        is_next = all(self._config.id < key for key in damaged_ids)
        return is_next and len(voters) > max(self._minority_count, len(damaged_ids))

    async def can_send_entries(self, statuses: Statuses) -> bool:
        """Return whether a member that only votes still has the entries that intact peers lack."""
        snapshot = await asyncio.to_thread(self._storage.read_snapshot_position)
        return snapshot == self._vote_snapshot and all(
            snapshot.is_reached_by(item) for item in _select_intact_positions(statuses).values()
        )

    def _track_pending_checks(self, statuses: Statuses) -> list[ReplicaAddress]:
        """Return the peers that have been checking their databases for under `CHECK_TIMEOUT_S`."""
        now_s = time.monotonic()
        pending_peers = []
        for peer, status in statuses.items():
            attempt_id, start_s = self._check_starts.pop(peer, (None, now_s))
            if status.is_checking_database:
                start_s = start_s if attempt_id == status.attempt_id else now_s
                self._check_starts[peer] = (status.attempt_id, start_s)
                if now_s < start_s + CHECK_TIMEOUT_S:
                    pending_peers.append(peer)
        return pending_peers

    async def _check_vote_required(self) -> bool:
        """Return whether damaged databases can be replaced only if this member votes."""
        statuses = await self._peers.poll_statuses(read_position=True)
        if len(statuses) <= self._minority_count:
            return False
        checked = {peer: item for peer, item in statuses.items() if not item.is_checking_database}
        is_pending = bool(self._track_pending_checks(statuses))
        can_decide = not is_pending and len(checked) > self._minority_count
        if can_decide and await self._prepare_vote(checked):
            return True
        for peer, status in statuses.items():
            if status.is_checking_database:
                raise CannotJoinError(
                    f"this disk {self.database_defect}; waiting for {peer.id} to check its database"
                )
        return False

    async def _prepare_vote(self, statuses: Statuses) -> bool:
        """Return whether the member must vote, and has been rewound so that it safely can.

        As the leader, it would overwrite the database of any peer to which it cannot send entries.
        """
        intact_positions = _select_intact_positions(statuses)
        if not 0 < len(intact_positions) <= self._minority_count:
            return False
        # A silent peer may have an intact database, and a log of any length.
        has_silent_peer = len(statuses) < len(self._config.peers)
        positions = [EMPTY_LOG] if has_silent_peer else intact_positions.values()
        lower_bound = LogPosition(
            min(item.last_term for item in positions), min(item.last_index for item in positions)
        )
        if await asyncio.to_thread(self._storage.rewind_snapshot, lower_bound):
            self._vote_snapshot = await asyncio.to_thread(self._storage.read_snapshot_position)
            return True
        if len(intact_positions) > 1 and not has_silent_peer:
            lagging_id = min(intact_positions, key=intact_positions.__getitem__)
            raise CannotJoinError(
                f"this disk {self.database_defect}, and has purged entries that {lagging_id} lacks"
            )
        return False

    async def _join_quorum(
        self, peer: ReplicaAddress, statuses: Statuses, position: LogPosition
    ) -> InitialCluster:
        # Once the others commit an entry, a majority without this member holds all earlier ones.
        if position != EMPTY_LOG:
            await self._peers.send_command(peer, "barrier")
            self.is_log_current = True
            return get_restart_cluster(self._config)
        if not self.get_defect():
            await asyncio.to_thread(self._progress.mark_incomplete)
        return await self._replace_member(peer, statuses)

    async def _replace_member(self, peer: ReplicaAddress, statuses: Statuses) -> InitialCluster:
        """Add a learner and remove the old member.

        etcd permits one learner, so adding it first makes replicas take turns: with only one voter
        missing, a quorum is still a majority of all replicas. Each request names one incarnation,
        so one that arrives late cannot affect a later member.
        """
        call_member_api = functools.partial(self._peers.call_member_api, peer)
        rejoining_ids = {item.id for item, status in statuses.items() if not status.has_quorum}
        members = (await call_member_api("list", {}))["members"]
        await self._check_successor(members)
        for member in members:
            if member.get("isLearner"):
                owner_id = parse_replica_id(member["peerURLs"][0])
                if owner_id in rejoining_ids and not self._check_learner_expired(member["ID"]):
                    raise CannotJoinError(f"waiting for {owner_id} to rejoin first")
                await call_member_api("remove", {"ID": member["ID"]})
        peer_url = format_peer_url(self._config.address, secrets.token_hex(4))
        reply = await call_member_api("add", {"peerURLs": [peer_url], "isLearner": True})
        await asyncio.to_thread(self._storage.mark_removed)
        self.defect = self.get_defect()
        for member in reply["members"]:
            if (
                parse_replica_id(url := member["peerURLs"][0]) == self._config.id
                and url != peer_url
            ):
                reply = await call_member_api("remove", {"ID": member["ID"]})
        await asyncio.to_thread(self._storage.switch_to_empty, is_learner=True)
        logger.warning("etcd_learner_added", extra={"peer": peer.id, "defect": self.defect})
        self.defect, self.database_defect, self._is_vote_required = None, None, False
        self._read_defect, self.is_log_current = None, False
        return InitialCluster("existing", tuple(item["peerURLs"][0] for item in reply["members"]))

    def _check_learner_expired(self, member_id: str) -> bool:
        """Each expiry doubles the timeout, so slow learners cannot remove each other forever."""
        now_s = time.monotonic()
        timeout_s = LEARNER_TIMEOUT_S * 2 ** len(self._expired_learner_ids)
        if now_s > self._learner_deadlines_s.setdefault(member_id, now_s + timeout_s):
            self._expired_learner_ids.add(member_id)
        return member_id in self._expired_learner_ids

    async def _check_successor(self, members: list[Json]) -> None:
        """Raise `ReplacedError` if this disk's member has a successor at another address."""
        try:
            member_id = await asyncio.to_thread(self._storage.read_member_id)
        except OSError as error:
            if not is_media_error(error):
                raise
            return
        if member_id is None:
            return
        own_address = urlsplit(self._config.address.etcd_peer_url or "").netloc
        for member in members:
            address = parse_address(url := member["peerURLs"][0])
            is_other = int(member["ID"]) != member_id and address != own_address
            if is_other and parse_replica_id(url) == self._config.id:
                raise ReplacedError(
                    f"{self._config.id} was replaced by the machine at {address}; keep this one "
                    "stopped, or stop that one and give this one an empty data_dir and a new "
                    "etcd_peer_url"
                )

    async def _join_without_quorum(
        self, first_statuses: Statuses, position: LogPosition
    ) -> InitialCluster:
        if position == EMPTY_LOG and (
            reason := await asyncio.to_thread(describe_missing_restore_table, self._config)
        ):
            raise CannotJoinError(reason)
        self._require_every_peer(first_statuses)
        statuses = await self._peers.poll_statuses(read_position=True)
        self._require_every_peer(statuses)
        best = max([position, *(status.position or EMPTY_LOG for status in statuses.values())])
        if position == EMPTY_LOG:
            self._check_bootstrap(statuses, best)
        elif position < best and best.last_term > BOOTSTRAP_TERM:
            self._check_rank(statuses, position, best)
        # The positions count only if they were read after every reset. Until then a log can still
        # gain an entry that counts an acknowledgement which this member has forgotten.
        if not all(status.is_reset for status in first_statuses.values()):
            await self._reset_peers(statuses)
            raise CannotJoinError("waiting for the other replicas to elect an etcd leader")
        if position != EMPTY_LOG:
            logger.info("etcd_logs_compared", extra={"own": position, "best": best})
            return get_restart_cluster(self._config)
        await asyncio.to_thread(self._storage.switch_to_empty, is_learner=False)
        logger.info("etcd_bootstrapping")
        self.defect = self._read_defect = None
        return InitialCluster("new", tuple(map(format_peer_url, self._config.replicas)))

    def _require_every_peer(self, statuses: Statuses) -> None:
        if len(statuses) < len(self._config.peers):
            self._election_start_s = None
            errors = sorted(self._peers.errors.items())
            reason = "cannot prove that the disk is current"
            if defect := self.get_defect():
                reason = f"this disk {defect}; cannot prove that a rebuild is safe"
            raise CannotJoinError(
                f"{reason} without a reply from "
                + "; ".join(f"{replica_id} ({error})" for replica_id, error in errors)
            )

    def _check_rank(self, statuses: Statuses, position: LogPosition, best: LogPosition) -> None:
        """Let a minority of the lagging logs run, so that every quorum includes a best log."""
        own_rank = (False, position, self._config.id)
        preceding_count = sum(
            (status.is_running or status.is_log_current, status.position, peer.id) > own_rank
            for peer, status in statuses.items()
            if status.position and EMPTY_LOG < status.position < best
        )
        if preceding_count >= self._minority_count:
            raise CannotJoinError("waiting for the replicas with longer logs to form a quorum")

    def _check_bootstrap(self, statuses: Statuses, best: LogPosition) -> None:
        """Permit a new cluster only if no log shows that a leader was ever elected."""
        marked_count = sum(status.may_bootstrap for status in statuses.values())
        has_seen_election = self.has_seen_election or any(
            status.has_seen_election or status.requester_log_index for status in statuses.values()
        )
        if best.last_term > BOOTSTRAP_TERM or has_seen_election:
            empty_count = sum(status.position == EMPTY_LOG for status in statuses.values())
            raise CannotJoinError(
                f"this disk {self.get_defect() or 'has no etcd log'}; "
                + (
                    "waiting for the other replicas to form a quorum"
                    if empty_count < self._minority_count
                    else "a majority of the disks is empty, old or damaged, so restore a backup"
                )
            )
        if not may_bootstrap(self._config):
            if marked_count:
                raise CannotJoinError("waiting for the other replicas to bootstrap the fleet")
            raise CannotJoinError("no replica has any data; restore a backup or bootstrap a fleet")
        if marked_count < self._minority_count:
            raise CannotJoinError("only a minority of the replicas was bootstrapped")

    async def _reset_peers(self, statuses: Statuses) -> None:
        """Have the running members restart. Each does so at most once for this process."""
        if sum(status.is_running for status in statuses.values()) > self._minority_count:
            self._election_start_s = self._election_start_s or time.monotonic()
            elapsed_s = time.monotonic() - self._election_start_s
            if elapsed_s < ELECTION_TIMEOUT_COUNT * self._peers.timeout_s:
                return
        await self._peers.poll_statuses(restart_member=True)


def find_quorum_peers(config: CoordinatorConfig, statuses: Statuses) -> list[ReplicaAddress]:
    """Return the peers that have a quorum, if a majority of the other replicas answered."""
    if len(statuses) <= len(config.peers) // 2:
        return []
    return [peer for peer, status in statuses.items() if status.has_quorum]


def _select_intact_positions(statuses: Statuses) -> dict[str, LogPosition]:
    """Return the end of the log of each peer whose files are not known to be damaged, by id."""
    return {
        peer.id: status.position
        for peer, status in statuses.items()
        if status.position and status.position != EMPTY_LOG and not status.is_database_damaged
    }


def get_restart_cluster(config: CoordinatorConfig) -> InitialCluster:
    """Return the flags for a member with a log. Without one, its URL matches no member's."""
    return InitialCluster("existing", tuple(format_peer_url(r, "restart") for r in config.replicas))


def may_bootstrap(config: CoordinatorConfig) -> bool:
    return (config.data_dir / BOOTSTRAP_FILE_NAME).exists()


def describe_missing_restore_table(config: CoordinatorConfig) -> str | None:
    """Return the remedy if `data_dir` has the metadata of a later restore than `config` names."""
    versions = [
        int(match[1])
        for path in config.data_dir.glob("*")
        if (match := re.fullmatch(r"(?:etcd|metadata)-(\d+)(?:\.sqlite)?", path.name))
    ]
    if (version := max(versions, default=0)) <= config.restored_version:
        return None
    return f"the data in data_dir needs a [restore] table with first_version = {version}"
