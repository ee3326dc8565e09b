"""Supervise a replica's etcd member, and answer the other replicas' membership requests."""

import asyncio
import contextlib
import logging
import random
import time

import msgspec
from aiohttp import web

from mirabel.common.errors import OperationError
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus import rejoin
from mirabel.coordinator.consensus.agreement import CHECKSUM_DEFECT, Agreement, DamagedDatabaseError
from mirabel.coordinator.consensus.etcd_client import ALL_KEYS, Json, KeyRange, RangeResult
from mirabel.coordinator.consensus.etcd_process import (
    SNAPSHOT_ENTRY_COUNT,
    EtcdProcess,
    InitialCluster,
    MemberExit,
    create_gateway,
    parse_address,
    parse_replica_id,
)
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_store import EtcdStore, decode_entries, has_valid_checksums
from mirabel.coordinator.consensus.etcd_trial import MemberTrial
from mirabel.coordinator.consensus.etcd_wal import EMPTY_LOG
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import (
    ConfirmRequest,
    PeerClient,
    PeerError,
    PeerStatus,
    StatusRequest,
)
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.slow_leader import SlowLeaderMonitor
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

logger = logging.getLogger(__name__)

POLL_DELAY_MIN_S = 0.03
POLL_DELAY_MAX_S = 0.25
# A member's files are examined if it exits this often in a row, each time within the uptime.
FAILURE_COUNT_MAX = 2
STABLE_UPTIME_S = 5.0
# A member restarts if it stays outside the others' quorum for this many request timeouts.
CATCH_UP_TIMEOUT_COUNT = 10
# A member without a quorum verifies its checksums at this interval.
CHECKSUM_INTERVAL_S = 5.0
# Such a member stops if the check of a copy takes longer. Keep it below `rejoin.CHECK_TIMEOUT_S`.
COPY_CHECK_TIMEOUT_S = 5.0
FORMER_ADDRESS_KEY = "former-addresses/{}/{}"  # a replica's id, and an address that it has left


class EtcdMembership:
    def __init__(
        self,
        config: CoordinatorConfig,
        settings: EtcdSettings,
        secret: bytes,
        progress: ProgressCounter,
    ) -> None:
        self._config = config
        self._settings = settings
        self._catch_up_timeout_s = CATCH_UP_TIMEOUT_COUNT * settings.request_timeout_s
        self._process = EtcdProcess(config, settings, secret)
        self._storage = MemberStorage(config.data_dir, config.progress_dir, config.cluster_suffix)
        self._trial = MemberTrial(config, settings, self._storage)
        self._gateway = create_gateway(config, settings, secret)
        self._peers = PeerClient(config, secret)
        self._record = LogRecord(self._storage.log_record_path, config.id, progress)
        self._agreement = Agreement(config, self._gateway, self._peers, self._record)
        self._slow_leader = SlowLeaderMonitor(config.peers, self._gateway, self._peers)
        self._join = rejoin.JoinProcedure(
            config, self._peers, self._storage, progress, self._record
        )
        self._attempt_ids_at_start: dict[str, str] = {}
        self._failure_count = 0
        self._is_voter = False
        self._is_checking_database = True
        self._has_peer_started = asyncio.Event()  # since the last checksum check
        self._started_peer_ids: set[str] = set()  # those that have set `_has_peer_started`
        self._is_monitored = False  # whether `_monitor_checksums` handles `_has_peer_started`
        self._copy_check: asyncio.Task[bool] | None = None
        self._seen_attempt_ids: dict[str, str] = {}
        self._is_excluded = False  # whether the member stayed outside the others' quorum
        self._supervisor: asyncio.Task[None] | None = None
        self._is_stopping = False
        self._has_joined = asyncio.Event()
        self.waiting_reason: str | None = "starting"
        self.store = EtcdStore(self._gateway, self._confirm_result)
        self.handlers = {
            "status": self._handle_status,
            "confirm": self._handle_confirm,
            "barrier": self._handle_barrier,
            "round-trip": self._handle_round_trip,
            "member/{action:list|remove|add|promote}": self._handle_member,
        }

    async def start(self) -> None:
        """Return once the member is a voter whose database a majority has confirmed."""
        self._supervisor = asyncio.create_task(self._supervise_member())
        self._supervisor.add_done_callback(lambda _: self._has_joined.set())
        await self._has_joined.wait()
        if self._supervisor.done():
            self._supervisor.result()

    async def watch_member(self) -> None:
        if self._supervisor is not None:
            await asyncio.shield(self._supervisor)

    async def verify_peer(self, peer: ReplicaAddress) -> None:
        await self._peers.fetch_status(peer)

    async def read_unconfirmed_entries(self) -> dict[str, Entry]:
        result = await self._trial.read_newest_database()
        if result is None:
            raise MetadataUnavailableError(f"{self._config.id} has no intact etcd database")
        return decode_entries(result)

    async def stop(self) -> None:
        self._is_stopping = True
        if tasks := [task for task in (self._supervisor, self._copy_check) if task is not None]:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        await self.store.close()
        await self._agreement.close()
        await self._peers.close()
        await self._process.close()

    async def trust_disk(self) -> None:
        if await self._join.read_voting_position() == EMPTY_LOG:
            raise web.HTTPConflict(text=f"the disk {self._join.get_defect() or 'has no etcd log'}")
        for peer, status in (await self._peers.poll_statuses()).items():
            # That member may rely on this one to stay stopped. It stops if a replica is missing.
            is_unproven = status.is_running and not (status.is_log_current or status.has_quorum)
            if is_unproven and not self._process.is_running:
                raise web.HTTPConflict(text=f"{peer.id} is forming a quorum; try again in 15 s")
        self._join.is_log_current = True

    async def _supervise_member(self) -> None:
        restart_count = 0
        while True:
            start_time_s = time.monotonic()
            try:
                await self._run_member(await self._prepare_member())
            except rejoin.ReplacedError:
                raise
            except Exception as error:  # such as a full disk, which the operator can fix
                logger.exception("etcd_supervision_failed")
                if self._is_stopping:  # `error` has replaced the cancellation
                    raise asyncio.CancelledError from error
                await self._process.kill()
                self._set_waiting_reason(f"cannot run etcd: {error}")
            self._is_voter = False
            restart_count = restart_count + 1 if time.monotonic() < start_time_s + 10 else 0
            await asyncio.sleep(min(0.05 * 2 ** min(restart_count, 8), 2.0))

    async def _prepare_member(self) -> InitialCluster:
        """Return once the member may start. Check it again if a peer starts while it waits."""
        while True:
            await self._check_stopped_database()
            self._is_checking_database = False
            self._has_peer_started.clear()
            self._started_peer_ids.clear()
            checked_attempt_ids = dict(self._peers.attempt_ids)
            self._seen_attempt_ids.update(checked_attempt_ids)
            cluster, has_waited = await self._wait_until_startable()
            is_check_stale = has_waited and self._peers.attempt_ids != checked_attempt_ids
            if not (is_check_stale and await self._needs_copy_check()):
                return cluster

    async def _wait_until_startable(self) -> tuple[InitialCluster, bool]:
        """Return the member's flags, and whether it had to wait for them."""
        delay_s, has_waited = POLL_DELAY_MIN_S, False
        while True:
            try:
                return await self._join.prepare_member(), has_waited
            except rejoin.CannotJoinError as error:
                self._set_waiting_reason(str(error))
            except PeerError as error:
                self._set_waiting_reason(f"retrying after a peer's error: {error}")
            await asyncio.sleep(delay_s)
            delay_s, has_waited = min(delay_s * 1.1, POLL_DELAY_MAX_S), True

    async def _needs_copy_check(self) -> bool:
        """Return whether the member has no known defect, and as the leader could send its file."""
        if self._join.get_defect():
            return False
        position = await self._join.read_position()
        if position == EMPTY_LOG and not self._is_voter:
            return False
        # A long log whose snapshot files a rebuild has deleted is compacted as soon as it runs.
        return position.last_index >= SNAPSHOT_ENTRY_COUNT or self._storage.has_snapshot()

    async def _check_stopped_database(self) -> None:
        """Check the database first if the member could become the leader and send it to a peer."""
        if not await self._needs_copy_check():
            return
        statuses = await self._peers.poll_statuses()
        # In a rebuild, the quorum ends or changes its leader whenever a member is replaced.
        is_rebuilding = any(status.is_database_damaged for status in statuses.values())
        if is_rebuilding or not rejoin.find_quorum_peers(self._config, statuses):
            self._is_checking_database = True
            self._set_waiting_reason("checking the etcd database")
            if await self._trial.has_wrong_checksum():
                self._record_database_defect(CHECKSUM_DEFECT)

    async def _run_member(self, cluster: InitialCluster) -> None:
        """Run the member until it exits. Running is also what verifies its files' structure."""
        self._attempt_ids_at_start = dict(self._peers.attempt_ids)
        self._is_excluded = False
        await asyncio.to_thread(self._storage.retain_database)
        await self._process.start(self._storage, cluster)
        start_time_s = time.monotonic()
        self.store.withdraw_candidacy()
        self._set_waiting_reason("waiting for the etcd member to join a quorum")
        async with asyncio.TaskGroup() as tasks:
            monitors = [tasks.create_task(self._monitor_member())]
            if not self._join.database_defect:
                self._is_monitored = True
                monitors.append(tasks.create_task(self._monitor_checksums()))
            try:
                member_exit = await self._process.wait_for_exit()
            finally:
                self._is_monitored = False
            for monitor in monitors:
                monitor.cancel()
        if self._is_voter and time.monotonic() > start_time_s + STABLE_UPTIME_S:
            self._failure_count = 0
        self._is_voter = False
        self._set_waiting_reason(member_exit.reason)
        if not member_exit.is_killed and await self._join.read_position() != EMPTY_LOG:
            self._failure_count += 1
        if self._failure_count >= FAILURE_COUNT_MAX:
            self._failure_count = 0
            await self._examine_files(member_exit)
        elif (
            self._is_excluded
            and await self._join.read_position() != EMPTY_LOG
            and await self._trial.do_files_cause_hang()
        ):
            self._join.defect = "is damaged (etcd hangs on its files)"

    async def _examine_files(self, member_exit: MemberExit) -> None:
        """Record a defect only on evidence that the files, not the machine, cause the exits."""
        if not await self._join.check_files_readable():
            return
        if member_exit.is_damage or (
            member_exit.may_be_damage and await self._trial.do_files_cause_exit()
        ):
            self._join.defect = f"is damaged ({member_exit.reason})"

    async def _monitor_member(self) -> None:
        """Kill the member if it does not join a quorum, or whenever its database is wrong."""
        try:
            has_quorum = await self._wait_for_quorum()
            if has_quorum and self._join.database_defect:
                await self._vote_until_replaceable()
            elif has_quorum:
                await self._verify_database()
                await asyncio.to_thread(self._storage.complete_join)
                (self._config.data_dir / rejoin.BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
                self._has_joined.set()
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._agreement.record_log_periodically())
                    tasks.create_task(self._slow_leader.check_link_periodically())
                    while True:
                        self._set_waiting_reason(None)
                        await self._agreement.wait_for_next_check()
                        await self._verify_database()
        except* DamagedDatabaseError as group:
            self._record_database_defect(str(group.exceptions[0]))
        await self._process.kill()

    def _record_database_defect(self, defect: str) -> None:
        self._join.database_defect = defect
        logger.error("etcd_database_damaged", extra={"defect": defect})

    async def _monitor_checksums(self) -> None:
        """Kill the member before a returning peer can receive a damaged database from it."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CHECKSUM_INTERVAL_S):
                    await self._has_peer_started.wait()
            has_peer_started = self._has_peer_started.is_set()
            if not await self._check_running_database(has_peer_started):
                break
            if has_peer_started:
                self._has_peer_started.clear()
                self._started_peer_ids.clear()
        # On a hung disk a killed process sends nothing more, but it may never exit.
        self._is_monitored = False
        await self._process.kill()

    async def _check_running_database(self, has_peer_started: bool) -> bool:
        """Return whether the member may keep running. Every step has a timeout."""
        has_quorum = await self._has_quorum()
        # etcd answers no read before its first quorum.
        if self._is_voter and (has_peer_started or not has_quorum):
            with contextlib.suppress(MetadataUnavailableError):
                result = await self._gateway.read_local_database()
                if not await has_valid_checksums(self._gateway, result):
                    self._record_database_defect(CHECKSUM_DEFECT)
                    return False
        if has_quorum or not has_peer_started:
            return True
        # etcd can answer from memory, but sends a peer its file. The check is shielded, because
        # cancelling it would wait for the disk, and would not stop the thread that copies.
        if self._copy_check is None or self._copy_check.done():
            self._copy_check = asyncio.create_task(self._has_damaged_copy())
        try:
            # A commit can tear the copy, so only `_check_stopped_database` records a defect.
            async with asyncio.timeout(COPY_CHECK_TIMEOUT_S):
                return not await asyncio.shield(self._copy_check)
        except TimeoutError:
            logger.warning("etcd_copy_check_timed_out", extra={"timeout_s": COPY_CHECK_TIMEOUT_S})
        except (MetadataUnavailableError, OperationError, OSError) as error:
            logger.warning("etcd_copy_not_checked", extra={"reason": str(error)})
            if await self._are_peers_caught_up():
                return True
        return await self._has_quorum()

    async def _are_peers_caught_up(self) -> bool:
        """Return whether no peer that has just started, or that answers, can need the database."""
        try:
            async with asyncio.timeout(COPY_CHECK_TIMEOUT_S):
                snapshot = await asyncio.to_thread(self._storage.read_snapshot_position)
                position = await asyncio.to_thread(self._storage.read_position)
                # A poll with `read_position` would wait too long for a silent peer.
                statuses = {
                    peer.id: await self._peers.fetch_status(peer, read_position=True)
                    for peer in await self._peers.poll_statuses()
                }
        except (OSError, PeerError):  # including `TimeoutError`
            return False
        # The second bound covers a snapshot that is due but not written yet.
        index_min = max(snapshot.last_index, position.last_index - SNAPSHOT_ENTRY_COUNT, 1)
        position_min = snapshot._replace(last_index=index_min)
        return self._started_peer_ids <= statuses.keys() and all(
            position_min.is_reached_by(item.position or EMPTY_LOG) and not item.is_database_damaged
            for item in statuses.values()
        )

    async def _has_damaged_copy(self) -> bool:
        return await self._needs_copy_check() and await self._trial.has_wrong_checksum()

    async def _verify_database(self) -> None:
        path = await asyncio.to_thread(self._storage.retain_database)
        await self._agreement.verify_database(self._set_waiting_reason)
        await asyncio.to_thread(self._storage.release_databases, path)

    async def _vote_until_replaceable(self) -> None:
        self._set_waiting_reason(
            f"this disk {self._join.database_defect}; its member votes until it can be replaced"
        )
        while True:
            statuses = await self._peers.poll_statuses(read_position=True)
            with contextlib.suppress(MetadataUnavailableError):
                await self._transfer_leadership(statuses)
            if self._join.is_replaceable(statuses) or not await self._join.can_send_entries(
                statuses
            ):
                return
            await asyncio.sleep(POLL_DELAY_MAX_S)

    async def _transfer_leadership(self, statuses: rejoin.Statuses) -> None:
        """A learner copies the leader's database, so a member with an intact one must lead."""
        status = await self._gateway.call("maintenance/status", {})
        if status.get("leader") != status["header"]["member_id"]:
            return
        intact_ids = {
            peer.id
            for peer, item in statuses.items()
            if item.has_quorum and not item.is_database_damaged and item.position != EMPTY_LOG
        }
        for member in (await self._gateway.call("cluster/member/list", {}))["members"]:
            if parse_replica_id(member["peerURLs"][0]) in intact_ids:
                request = {"targetID": member["ID"]}
                await self._gateway.call("maintenance/transfer-leadership", request)
                return

    async def _confirm_result(self, result: RangeResult) -> int:
        self._check_database()
        return await self._agreement.confirm_result(result)

    def _check_database(self) -> None:
        if self._join.database_defect:
            raise MetadataUnavailableError(f"the disk {self._join.database_defect}")

    async def _wait_for_quorum(self) -> bool:
        """Return whether the member became a voter in a quorum. Promote it if it is a learner."""
        deadline_s = time.monotonic() + self._catch_up_timeout_s
        was_excluded = False
        while True:
            with contextlib.suppress(MetadataUnavailableError, PeerError):
                status = await self._gateway.call("maintenance/status", {})
                if status.get("isLearner"):
                    await self._promote_learner(status["header"]["member_id"])
                elif await self._gateway.has_quorum():
                    self._is_voter = self._join.is_log_current = True
                    return True
            if not self._storage.wal_directory.exists():
                # A new member first contacts every peer, and waits 10 s for one that hangs.
                deadline_s = time.monotonic() + self._catch_up_timeout_s
            if time.monotonic() > deadline_s:
                statuses = await self._peers.poll_statuses()
                is_excluded = bool(rejoin.find_quorum_peers(self._config, statuses))
                if is_excluded and was_excluded:
                    # A cut link looks the same, so this is no evidence against the files.
                    logger.warning("etcd_member_excluded")
                    self._is_excluded = True
                    return False
                if self._peers.errors and not (is_excluded or self._join.is_log_current):
                    return False
                # The quorum may have formed just now, or this process may have been paused.
                was_excluded = is_excluded
                deadline_s = time.monotonic() + self._catch_up_timeout_s / 2
            await asyncio.sleep(POLL_DELAY_MIN_S)

    async def _promote_learner(self, member_id: str) -> None:
        """Request a promotion, which etcd refuses until the learner has caught up."""
        peers = self._config.peers
        reachable_peers = [peer for peer in peers if peer.id not in self._peers.errors]
        peer = random.choice(reachable_peers or peers)
        await self._peers.call_member_api(peer, "promote", {"ID": member_id})

    async def _has_quorum(self) -> bool:
        return self._is_voter and await self._gateway.has_quorum()

    async def _handle_status(self, request: web.Request, peer_id: str) -> web.Response:
        message = msgspec.msgpack.decode(await request.read(), type=StatusRequest)
        self._peers.attempt_ids[peer_id] = message.attempt_id
        self._record.observe_index(peer_id, message.log_index)
        if self._seen_attempt_ids.get(peer_id) != message.attempt_id:
            self._seen_attempt_ids[peer_id] = message.attempt_id
            self._has_peer_started.set()
            self._started_peer_ids.add(peer_id)

        def is_reset() -> bool:
            is_newer = self._attempt_ids_at_start.get(peer_id) == message.attempt_id
            return is_newer or not self._process.is_running

        has_quorum = await self._has_quorum()
        if message.restart_member and not has_quorum and not is_reset():
            logger.info("etcd_restarting", extra={"requester": peer_id})
            await self._process.kill()
        digest = None
        if message.digest_revision and self._process.is_running:
            with contextlib.suppress(MetadataUnavailableError):
                self._check_database()
                key_range = msgspec.structs.replace(ALL_KEYS, revision=message.digest_revision)
                digest = await self._agreement.compute_digest(key_range)
        position = await self._join.read_voting_position() if message.read_position else None
        status = PeerStatus(
            replica_id=self._config.id,
            cluster_suffix=self._config.cluster_suffix,
            attempt_id=self._peers.attempt_id,
            is_running=self._process.is_running,
            has_quorum=has_quorum,
            is_reset=is_reset(),
            may_bootstrap=rejoin.may_bootstrap(self._config),
            position=position,
            is_log_current=self._join.is_log_current,
            requester_log_index=self._record.get_index(peer_id),
            digest=digest,
            has_seen_election=self._join.has_seen_election,
            is_database_damaged=self._join.database_defect is not None,
            is_checking_database=self._is_checking_database
            or (self._is_monitored and self._has_peer_started.is_set()),
        )
        return web.Response(body=msgspec.msgpack.encode(status))

    async def _handle_confirm(self, request: web.Request, peer_id: str) -> web.Response:
        message = msgspec.msgpack.decode(await request.read(), type=ConfirmRequest)
        if not self._process.is_running:
            raise MetadataUnavailableError("its etcd member is stopped")
        self._check_database()
        reply = await self._agreement.answer_request(peer_id, message)
        return web.Response(body=msgspec.msgpack.encode(reply))

    async def _handle_barrier(self, request: web.Request, peer_id: str) -> web.Response:
        await self._gateway.commit_barrier()
        return web.Response(status=204)

    async def _handle_round_trip(self, request: web.Request, peer_id: str) -> web.Response:
        round_trip_s = await self._peers.measure_majority_round_trip()
        may_lead = self._is_voter and self._has_joined.is_set() and not self._join.get_defect()
        return web.json_response(round_trip_s if may_lead else None)

    async def _handle_member(self, request: web.Request, peer_id: str) -> web.Response:
        message = msgspec.json.decode(await request.read(), type=Json)
        # The read also brings the member list up to date, which etcd 3.4 serves locally.
        if not await self._has_quorum():
            raise MetadataUnavailableError(f"{self._config.id} has no quorum")
        action = request.match_info["action"]
        if action in ("add", "remove"):
            await self._check_member_stopped(peer_id)
        if action == "add":
            await self._register_address(peer_id, parse_address(message["peerURLs"][0]))
        return web.json_response(await self._gateway.call(f"cluster/member/{action}", message))

    async def _check_member_stopped(self, peer_id: str) -> None:
        """A replica asks for a new member only while it runs none, so another machine does."""
        for peer in self._config.peers:
            with contextlib.suppress(PeerError):
                if peer.id == peer_id and (await self._peers.fetch_status(peer)).is_running:
                    raise web.HTTPConflict(
                        text=f"{peer_id} already runs at {peer.url}; stop one of the two machines"
                    )

    async def _register_address(self, peer_id: str, address: str) -> None:
        """Refuse a move back to a former address, where a replaced machine may have returned."""
        for member in (await self._gateway.call("cluster/member/list", {}))["members"]:
            voter_address = parse_address(url := member["peerURLs"][0])
            is_voter = parse_replica_id(url) == peer_id and not member.get("isLearner")
            if is_voter and voter_address != address:
                key = FORMER_ADDRESS_KEY.format(peer_id, address).encode()
                if (await self._gateway.read_range(KeyRange(key))).raw_records:
                    raise web.HTTPConflict(
                        text=f"{peer_id} was replaced by the machine at {voter_address}; "
                        "stop this one, or give it a new etcd_peer_url"
                    )
                key = FORMER_ADDRESS_KEY.format(peer_id, voter_address).encode()
                await self._gateway.call("kv/put", {"key": key})

    def _set_waiting_reason(self, reason: str | None) -> None:
        if reason != self.waiting_reason:
            logger.info("etcd_waiting" if reason else "etcd_joined", extra={"reason": reason})
        self.waiting_reason = reason
