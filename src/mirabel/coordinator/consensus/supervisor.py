"""Keeps a replica in a working etcd cluster. README.md has the rules and the safety argument.

An etcd member never starts on existing files. If a peer is healthy, the replica joins that peer's
cluster with a new member. Otherwise the replicas seed a new cluster from their own copies.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.consensus import seeding
from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.confirmed_store import VOTE_TIMEOUT_COUNT, ConfirmedStore
from mirabel.coordinator.consensus.incarnations import DiskRecord
from mirabel.coordinator.consensus.interfaces import Environment, ReplyT
from mirabel.coordinator.consensus.messages import (
    Cluster,
    Confirm,
    Cursor,
    Install,
    Join,
    PeerError,
    Poll,
    Prepare,
    Promise,
    Reply,
    Request,
    Status,
)
from mirabel.coordinator.consensus.peer_urls import format_peer_url, parse_replica_id
from mirabel.coordinator.consensus.state import (
    DamagedLogError,
    Generation,
    Position,
    State,
    create_seed,
)
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 0.5
POLL_DELAY_RANGE_S = (0.03, 0.25)
RESTART_DELAY_RANGE_S = (0.1, 2.0)  # after a member's exit, or a failed join or reseed
# In request timeouts. A member that runs but does not work is replaced after the first, which
# doubles up to the second while replacements do not help.
STALL_TIMEOUT_COUNT_RANGE = (5, 30)
SNAPSHOT_FAILURE_COUNT_MAX = 2  # in a row, before the etcd leader's member is replaced
ADDRESSES_PREFIX = "etcd-addresses/"  # by replica id: each address that it has had, in order
JOINING_REASON = "waiting for the etcd member to join a quorum"
COPY_MISMATCH = "its copy does not complete the seed"


class ReplacedError(InputError):
    """A machine at another address has taken over this replica's id, so the process must exit."""


class Supervisor:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self.acceptor = Acceptor(environment)
        self.store = ConfirmedStore(environment, self.acceptor)
        self.waiting_reason: str | None = "starting"
        self.is_loaded = asyncio.Event()
        self.has_joined = asyncio.Event()
        self._is_healthy = False
        self._member: asyncio.Task[None] | None = None
        self._member_tasks: set[asyncio.Task[None]] = set()  # including those that are stopping
        self._peer_errors: dict[str, str] = {}
        self._stall: tuple[str, float] | None = None  # the pending remedy, and since when
        self._stall_timeout_count = STALL_TIMEOUT_COUNT_RANGE[0]
        self._restart_delay_s = RESTART_DELAY_RANGE_S[0]
        self._next_attempt_s = -math.inf
        self._install_deadline_s = -math.inf  # until then a promise awaits its `Install`
        self._join_deadline_s = -math.inf
        self._catch_up_deadline_s = -math.inf  # until then a new member is not replaced
        self._seed_member_ids: frozenset[str] = frozenset()  # while that seed is starting
        self._has_unproven_member = False  # the latest came from a join, and was never healthy
        self._snapshot_failure_count = 0
        self._fork_reason: str | None = None  # it stays the waiting reason while seeds repeat
        self._needs_whole_copies = False  # this replica's copy could not complete a seed's base
        self._join_lock = asyncio.Lock()

    async def run(self) -> None:
        """Run until cancelled. Raise `ReplacedError`, or `OperationError` for a restart."""
        saving = asyncio.create_task(self.acceptor.save_votes_periodically())
        try:
            await self._supervise_member()
        finally:
            saving.cancel()

    async def _supervise_member(self) -> None:
        delay_s = POLL_DELAY_RANGE_S[0]
        while True:
            try:
                if not self.is_loaded.is_set():
                    await self.acceptor.load_copy()
                    self.is_loaded.set()
                if await self._probe_member():
                    delay_s = POLL_DELAY_RANGE_S[0]
                    await asyncio.sleep(PROBE_INTERVAL_S)
                    continue
                await self._repair_member()
            except (PeerError, MetadataUnavailableError, OSError) as error:
                self._set_waiting_reason(f"cannot join etcd: {str(error) or 'timed out'}")
                self._delay_next_attempt()
            await asyncio.sleep(delay_s)
            delay_s = min(delay_s * 1.1, POLL_DELAY_RANGE_S[1])

    async def close(self) -> None:
        self._stop_member("stopping")
        self.is_loaded.clear()
        await asyncio.gather(*self._member_tasks, return_exceptions=True)
        await self.store.close()
        await self.acceptor.wait_until_idle()

    async def handle_request(self, sender_id: str, request: Request) -> Reply:
        """Raise `PeerError`, `MetadataUnavailableError` or `OSError` to refuse."""
        if not self.is_loaded.is_set():
            raise PeerError("it is reading its disk")
        if self.acceptor.get_write_age_s() > VOTE_TIMEOUT_COUNT * self._environment.timeout_s:
            raise PeerError("its disk hangs")  # so no reseed waits for it
        self.acceptor.observe_disks(request.disks)
        match request:
            case Poll():
                if request.blames_leader:
                    await self._stop_member_if_leader(sender_id)
                vote = self.acceptor.disks.get(sender_id, DiskRecord()).latest_vote
                return msgspec.structs.replace(
                    self._get_status(),
                    requester_position=Position(vote.generation, vote.revision, vote.digest),
                    successor_address=self._find_successor(sender_id, request.etcd_address),
                )
            case Confirm():
                async with asyncio.timeout(VOTE_TIMEOUT_COUNT * self._environment.timeout_s):
                    return await self.acceptor.cast_vote(request.position)
            case Prepare():
                return await self._handle_prepare(request)
            case Join():
                return await self._handle_join(sender_id, request)
            case Install():
                if request.state.generation != self.acceptor.promise or self._member:
                    raise PeerError("it has promised another generation")
                await self._install_state(_complete_install(request, self.acceptor.state))
                return self._get_status()

    @property
    def _stall_timeout_s(self) -> float:
        return self._stall_timeout_count * self._environment.timeout_s

    @property
    def _is_starting(self) -> bool:
        return bool(self._seed_member_ids) and _get_time_s() < self._join_deadline_s

    def _get_status(self) -> Status:
        acceptor = self.acceptor
        return Status(
            session=acceptor.session,
            etcd_address=self._environment.etcd_address,
            promise=acceptor.promise,
            revision=acceptor.state.revision if acceptor.state else 0,
            is_recovered=acceptor.is_recovered,
            is_lost=acceptor.is_lost,
            may_bootstrap=acceptor.stored.may_bootstrap,
            has_history=acceptor.stored.has_history,
            is_running=self._member is not None or _get_time_s() < self._install_deadline_s,
            is_joining=_get_time_s() < self._join_deadline_s,
            is_healthy=self._is_healthy,
            is_starting=self._is_starting,
            next_incarnation=acceptor.next_incarnation,
            disks=acceptor.disks,
        )

    async def _probe_member(self) -> bool:
        """Return whether etcd and a majority work. An idle replica writes nothing for this."""
        if not self.acceptor.is_recovered and self._member is not None:
            self._stop_member("its peers know of a later disk with this replica's id")
        if (member := self._member) is None:
            return False
        try:
            if self.store.has_write_succeeded:
                await self._environment.log.check_quorum()
            else:
                await self.store.swap_entries({})
            await self._register_address()
        except MetadataUnavailableError as error:
            self._is_healthy = False
            if self.waiting_reason and member is self._member and "no majority" in str(error):
                self._set_waiting_reason(str(error))
            return False
        if member is not self._member:
            return False
        self._is_healthy, self._stall, self._seed_member_ids = True, None, frozenset()
        self._catch_up_deadline_s, self._needs_whole_copies = -math.inf, False
        self._has_unproven_member, self._snapshot_failure_count = False, 0
        self._stall_timeout_count = STALL_TIMEOUT_COUNT_RANGE[0]
        self._restart_delay_s = RESTART_DELAY_RANGE_S[0]
        self._set_waiting_reason(None)
        self.has_joined.set()
        return True

    async def _repair_member(self) -> None:
        environment, member = self._environment, self._member
        statuses = await self._poll_peers()
        if not await self._check_own_disk(statuses) or member is not self._member:
            return
        if any(
            statuses[key].promise > self.acceptor.promise
            for key in self._seed_member_ids & statuses.keys()
        ):
            self._seed_member_ids = frozenset()  # a later seed has taken one of its members
        own_status = self._get_status()
        if healthy_ids := [key for key, status in statuses.items() if status.is_healthy]:
            sponsor_id = max(healthy_ids, key=lambda _: environment.create_nonce())
            may_recover = (
                own_status.is_running and statuses[sponsor_id].promise <= own_status.promise
            )
            is_catching_up = may_recover and _get_time_s() < self._catch_up_deadline_s
            if not is_catching_up and self._is_remedy_due("join", may_recover):
                if await self._count_snapshot_failures() < SNAPSHOT_FAILURE_COUNT_MAX:
                    await self._join_cluster(sponsor_id)
                else:
                    await self._blame_leader(healthy_ids)
            return
        statuses[environment.own_id] = own_status
        try:
            seeding.check_seed_quorum(statuses.values(), environment.replica_count)
            generation = max(status.promise for status in statuses.values())
            running_count = sum(
                status.is_running and status.promise == generation for status in statuses.values()
            )
            may_recover = running_count >= environment.majority
            if may_recover and not own_status.is_running:
                self._set_waiting_reason("waiting for the other replicas to form a quorum")
            is_promised = _get_time_s() < self._install_deadline_s
            has_starting_seed = any(status.is_starting for status in statuses.values())
            if not is_promised and self._is_remedy_due("seed", may_recover, has_starting_seed):
                await self._seed_cluster(statuses)
        except seeding.CannotSeedError as error:
            self._stall = None
            if self._member is None:
                self._set_waiting_reason(str(error) or self._describe_missing_replies())
            if self.acceptor.state is None:
                await self.acceptor.load_copy()  # a read error may have ended

    def _is_remedy_due(self, remedy: str, may_recover: bool, must_wait: bool = False) -> bool:
        """With `may_recover`, etcd first gets the stall timeout to recover by itself."""
        now_s = _get_time_s()
        if not may_recover:
            return not must_wait and now_s >= self._next_attempt_s
        if self._stall is None or self._stall[0] != remedy:
            self._stall = (remedy, now_s)
        if must_wait or now_s < self._stall[1] + self._stall_timeout_s:
            return False
        self._extend_stall_timeout()
        return True

    def _extend_stall_timeout(self) -> None:
        self._stall_timeout_count = min(2 * self._stall_timeout_count, STALL_TIMEOUT_COUNT_RANGE[1])

    def _delay_next_attempt(self) -> None:
        # The random part keeps two replicas from repeating a collision.
        fraction = 0.5 + int(self._environment.create_nonce()[-2:], 16) / 512
        self._next_attempt_s = _get_time_s() + fraction * self._restart_delay_s
        self._restart_delay_s = min(2 * self._restart_delay_s, RESTART_DELAY_RANGE_S[1])

    def _describe_missing_replies(self) -> str:
        reason = "cannot prove that the disk is current"
        if self.acceptor.state is None and self.acceptor.stored.may_bootstrap:
            reason = "cannot start a new fleet"
        elif self.acceptor.is_lost:
            reason = "this disk is empty, old or damaged; cannot prove that a rebuild is safe"
        elif self.acceptor.is_recovered:
            reason = "cannot form a quorum"
        errors = (f"{key} ({error})" for key, error in sorted(self._peer_errors.items()))
        return f"{reason} without a reply from {'; '.join(errors) or 'every replica'}"

    async def _check_own_disk(self, statuses: Mapping[str, Status]) -> bool:
        """Believe what the peers know of this machine. Return whether it may take part."""
        acceptor, state = self.acceptor, self.acceptor.state
        for status in statuses.values():
            if address := status.successor_address:
                reason = (
                    f"{self._environment.own_id} was replaced by the machine at {address}; keep "
                    "this one stopped, or stop that one and give this one an empty data_dir and a "
                    "new etcd_peer_url"
                )
                if state is not None:
                    raise ReplacedError(reason)
                self._set_waiting_reason(reason)
                return False
            if not status.disks and (voted := status.requester_position):  # from release 0.5.0
                acceptor.observe_old_peer(voted)
        if acceptor.is_replaced:
            own_id = self._environment.own_id
            raise OperationError(f"another machine has run as {own_id}, so this one must restart")
        if acceptor.is_refuted:
            await self._environment.storage.mark_incomplete()
        return True

    async def _count_snapshot_failures(self) -> int:
        """Call this when the member is given up."""
        if self._has_unproven_member:
            self._has_unproven_member = False
            self._snapshot_failure_count += await self._environment.log.has_snapshot()
        return self._snapshot_failure_count

    async def _blame_leader(self, peer_ids: list[str]) -> None:
        """The leader sends its whole database, and stays healthy if an old part is damaged."""
        self._snapshot_failure_count = 0
        self._stop_member("waiting for the etcd member of the leader to be replaced")
        poll = msgspec.structs.replace(self._create_poll(), blames_leader=True)
        await self._call_peers(dict.fromkeys(peer_ids, poll), Status, self._environment.timeout_s)
        self._delay_next_attempt()

    async def _stop_member_if_leader(self, sender_id: str) -> None:
        member = self._member
        if member and await self._environment.log.is_leader() and member is self._member:
            logger.error("etcd_snapshot_refused", extra={"peer": sender_id})
            self._stop_member(f"cannot run etcd: {sender_id} cannot load this member's snapshot")

    async def _join_cluster(self, sponsor_id: str) -> None:
        environment, acceptor = self._environment, self.acceptor
        self._stop_member(f"joining etcd through {sponsor_id}")
        self._join_deadline_s = _get_time_s() + self._stall_timeout_s
        # The reply may withdraw a promise, so no reseed may count that promise from now on.
        session = acceptor.session = environment.create_nonce()
        promise, started_s = acceptor.promise, _get_time_s()
        peer_url = format_peer_url(environment.own_id, session[:8], environment.etcd_address)
        incarnation = acceptor.next_incarnation or acceptor.incarnation
        request = Join(session, peer_url, incarnation, acceptor.is_lost and bool(acceptor.state))
        try:
            reply = await environment.peers.send_request(
                sponsor_id, request, Install, self._stall_timeout_s
            )
        except PeerError as error:
            if "no reply within" in str(error):  # the copy may need longer on this link
                self._extend_stall_timeout()
            raise
        acceptor.observe_disks(reply.disks)
        if acceptor.promise == promise:
            # etcd sends the new member as much as the copy, and its recent history too.
            catch_up_s = self._stall_timeout_count * (_get_time_s() - started_s)
            await self._install_state(reply)
            self._catch_up_deadline_s = _get_time_s() + catch_up_s
            logger.info("etcd_member_added", extra={"peer": sponsor_id})

    async def _handle_join(self, sender_id: str, request: Join) -> Install:
        statuses = await self._poll_peers()
        other = statuses.get(sender_id)
        is_other_machine = other and other.session != request.session
        if other and is_other_machine and not self._find_successor(sender_id, other.etcd_address):
            raise PeerError(f"{sender_id} already runs at its configured url; stop one of the two")
        if request.is_outdated and not other:  # it may be a replaced machine
            raise PeerError(
                f"{sender_id} has an old disk, and does not answer at its configured url"
            )
        if request.incarnation is not None:
            self.acceptor.observe_disks({sender_id: DiskRecord(request.incarnation)})
        # A new member first contacts every other, and waits 10 s for one that hangs.
        working_ids = {key for key, item in statuses.items() if item.is_healthy or item.is_joining}
        removed_ids = set(self._environment.peer_ids) - working_ids | {sender_id}
        if len(removed_ids) >= self._environment.majority:
            removed_ids = {sender_id}
        async with self._join_lock:
            state, cursor = await self.store.export_state(sender_id)
            urls = await self._environment.log.add_member(request.peer_url, removed_ids)
            if self.acceptor.promise != state.generation:
                raise PeerError("it has promised another generation")
        cluster = Cluster(state.generation, urls, False)
        return Install(request.session, state, cursor, cluster, disks=self.acceptor.disks)

    async def _seed_cluster(self, statuses: Mapping[str, Status]) -> None:
        environment = self._environment
        own_id, replica_count = environment.own_id, environment.replica_count
        number = 1 + max(status.promise.number for status in statuses.values())
        generation = Generation(number, environment.create_nonce())
        self.acceptor.observe_disks(
            {
                key: DiskRecord(status.next_incarnation)
                for key, status in statuses.items()
                if status.next_incarnation
            }
        )
        requests = {
            key: Prepare(status.session, generation, disks=self.acceptor.disks)
            for key, status in statuses.items()
        }
        # A replica that cannot save its own promise stops no peer.
        promises = {own_id: await self._handle_prepare(requests.pop(own_id), is_proposer=True)}
        try:
            timeout_s = self._stall_timeout_s / 2
            own = promises[own_id].state
            revision = own.revision if own and not self._needs_whole_copies else -1
            requests = {k: replace(x, known_revision=revision) for k, x in requests.items()}
            promises |= await self._call_peers(requests, Promise, timeout_s)
            promises = await self._select_lasting_promises(promises)
            seeding.check_seed_quorum([item.status for item in promises.values()], replica_count)
            base = seeding.select_base(promises, self.acceptor.disks, replica_count)
            base = self._complete_base(base, promises)
        except seeding.CannotSeedError as error:
            if isinstance(error, seeding.AmbiguousForkError):
                self._fork_reason = str(error)
            if self.acceptor.promise != generation:
                return  # a later reseed has taken over
            self._install_deadline_s = -math.inf
            self._delay_next_attempt()
            if any("no reply within" in error for error in self._peer_errors.values()):
                self._extend_stall_timeout()
            raise
        urls = tuple(
            format_peer_url(key, "0", item.status.etcd_address) for key, item in promises.items()
        )
        cluster = Cluster(generation, urls, True)
        installs = {
            key: Install(item.status.session, create_seed(generation, base), Cursor(), cluster)
            for key, item in promises.items()
        }
        fields = {"generation": number, "revision": base.revision if base else 0}
        logger.warning("etcd_seeding", extra=fields | {"members": sorted(promises)})
        own_install = self.handle_request(own_id, installs.pop(own_id))
        sends = (
            self._send_seed(key, item, promises[key], timeout_s) for key, item in installs.items()
        )
        await asyncio.gather(own_install, *sends)

    def _complete_base(self, base: State | None, promises: Mapping[str, Promise]) -> State | None:
        """`base` is the state of one of `promises`, and so may omit entries."""
        digest = next(item.entries_digest for item in promises.values() if item.state is base)
        if base is None or digest is None:
            return base
        own = None if self._needs_whole_copies else promises[self._environment.own_id].state
        if (state := base.complete_entries(own, digest)) is None:
            self._needs_whole_copies = True
            raise seeding.CannotSeedError("this replica's copy differs; requesting whole ones")
        return state

    async def _send_seed(
        self, peer_id: str, install: Install, promise: Promise, timeout_s: float
    ) -> None:
        """Send only the entries that the peer lacks, unless its copy turns out to differ."""
        if promise.state and promise.entries_digest:
            state, digest = install.state, install.state.compute_entries_digest()
            partial = replace(
                install, state=state.omit_entries(promise.state.revision), entries_digest=digest
            )
            replies = await self._call_peers({peer_id: partial}, Status, timeout_s)
            if replies or COPY_MISMATCH not in self._peer_errors[peer_id]:
                return
        await self._call_peers({peer_id: install}, Status, timeout_s)

    async def _select_lasting_promises(self, promises: dict[str, Promise]) -> dict[str, Promise]:
        """Return the promises that were all in force at one time, by asking each replica again.

        The poll has what every promise knew of the disks, so a refuted one changes its session.
        """
        own_id, poll = self._environment.own_id, self._create_poll()
        requests = {key: poll for key in promises if key != own_id}
        statuses = await self._call_peers(requests, Status, self._stall_timeout_s / 2)
        if self.acceptor.session != promises[own_id].status.session:
            raise seeding.MissingReplicasError
        return {
            key: item
            for key, item in promises.items()
            if key not in requests
            or (key in statuses and statuses[key].session == item.status.session)
        }

    async def _handle_prepare(self, request: Prepare, is_proposer: bool = False) -> Promise:
        acceptor = self.acceptor
        if request.session != acceptor.session:
            raise PeerError("it has restarted")
        if self._is_healthy:
            raise PeerError("its etcd cluster is healthy")
        if self._is_starting:
            raise PeerError("its member of the previous seed is starting")
        acceptor.set_promise(request.generation)
        self._stop_member("seeding a new etcd cluster")
        self._install_deadline_s = _get_time_s() + self._stall_timeout_s
        reply = Promise(self._get_status(), acceptor.state and acceptor.state.clone_state())
        if reply.state and request.known_revision is not None:
            partial = reply.state.omit_entries(request.known_revision)
            reply = Promise(reply.status, partial, reply.state.compute_entries_digest())
        try:
            await acceptor.save_changes()
        except OSError:
            if is_proposer or acceptor.is_recovered:
                raise
            # It casts no vote, so it may count as a lost disk. A seed may need every answer.
            self._install_deadline_s = -math.inf
            return replace(reply, status=replace(reply.status, is_lost=True))
        return reply

    async def _install_state(self, message: Install) -> None:
        acceptor = self.acceptor
        if message.session != acceptor.session:
            raise PeerError("it has restarted")
        # This refuses a repeated request, which would discard the records applied since the first.
        session = acceptor.session = self._environment.create_nonce()
        promise = acceptor.promise
        is_empty = acceptor.state is None and not acceptor.stored.has_history
        if acceptor.is_refuted or (is_empty and message.state.revision):
            await self._environment.storage.mark_incomplete()
        if (acceptor.session, acceptor.promise) == (session, promise):
            await acceptor.install_state(message.state, message.cursor)
        if (acceptor.session, acceptor.promise) != (session, message.state.generation):
            return
        if self.is_loaded.is_set():
            self._install_deadline_s, self.store.has_write_succeeded = -math.inf, False
            self._join_deadline_s = _get_time_s() + self._stall_timeout_s
            self._fork_reason, self._has_unproven_member = None, not message.cluster.is_new
            if message.cluster.is_new:
                self._seed_member_ids = frozenset(map(parse_replica_id, message.cluster.peer_urls))
            self._set_waiting_reason(JOINING_REASON)
            self._member = asyncio.create_task(self._run_member(message.cluster, message.cursor))
            self._member_tasks.add(self._member)
            self._member.add_done_callback(self._member_tasks.discard)

    async def _run_member(self, cluster: Cluster, cursor: Cursor) -> None:
        reason = "the etcd member has stopped"
        try:
            async with contextlib.aclosing(
                self._environment.log.run_member(cluster, cursor)
            ) as log:
                async for next_cursor, record in log:
                    if self._member is not asyncio.current_task():
                        return
                    self.store.apply_record(cluster.generation, next_cursor, record)
        except DamagedLogError as error:
            logger.error("etcd_log_damaged", extra={"defect": str(error)})
            reason = f"the etcd member is damaged: {error}"
        except (MetadataUnavailableError, OSError) as error:
            reason = f"cannot run etcd: {error}"
        finally:
            if self._member is asyncio.current_task():
                self._member = None
                self._stop_member(reason)
                self._delay_next_attempt()

    def _stop_member(self, reason: str) -> None:
        if self._member is not None:
            self._member.cancel()
        self._member, self._is_healthy, self._stall = None, False, None
        self._install_deadline_s, self._seed_member_ids = -math.inf, frozenset()
        self._set_waiting_reason(reason)

    def _create_poll(self) -> Poll:
        return Poll(self._environment.etcd_address, disks=self.acceptor.disks)

    async def _poll_peers(self) -> dict[str, Status]:
        requests = dict.fromkeys(self._environment.peer_ids, self._create_poll())
        self._peer_errors.clear()
        return await self._call_peers(requests, Status, self._environment.timeout_s)

    async def _call_peers(
        self, requests: Mapping[str, Request], reply_type: type[ReplyT], timeout_s: float
    ) -> dict[str, ReplyT]:
        replies = {}

        async def call_peer(peer_id: str) -> None:
            try:
                replies[peer_id] = await self._environment.peers.send_request(
                    peer_id, requests[peer_id], reply_type, timeout_s
                )
                self.acceptor.observe_disks(replies[peer_id].disks)
            except PeerError as error:
                self._peer_errors[peer_id] = str(error)

        await asyncio.gather(*map(call_peer, requests))
        return replies

    async def _register_address(self) -> None:
        """Record a move, so that the machine at the former address cannot return."""
        key, address = ADDRESSES_PREFIX + self._environment.own_id, self._environment.etcd_address
        entry = await self.store.read_key(key) or Entry(b"", 0)
        if address not in (addresses := entry.value.decode().split()):
            value = " ".join([*addresses, address]).encode()
            await self.store.compare_and_swap(key, entry.revision, value)

    def _find_successor(self, replica_id: str, address: str) -> str | None:
        state = self.acceptor.state
        entry = state.entries.get(ADDRESSES_PREFIX + replica_id) if state else None
        addresses = entry.value.decode().split() if entry else []
        return addresses[-1] if address in addresses[:-1] else None

    def _set_waiting_reason(self, reason: str | None) -> None:
        reason = self._fork_reason or reason
        if reason != self.waiting_reason:
            logger.info("etcd_waiting" if reason else "etcd_joined", extra={"reason": reason})
        self.waiting_reason = reason


def _complete_install(message: Install, own: State | None) -> Install:
    if message.entries_digest is None:
        return message
    if (state := message.state.complete_entries(own, message.entries_digest)) is None:
        raise PeerError(COPY_MISMATCH)
    return replace(message, state=state)


def _get_time_s() -> float:
    return asyncio.get_running_loop().time()
