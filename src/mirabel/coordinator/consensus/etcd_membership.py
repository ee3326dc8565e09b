"""Supervise a replica's etcd member, and answer the other replicas' membership requests."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus import rejoin
from mirabel.coordinator.consensus.etcd_client import EtcdGateway, EtcdStore, Json
from mirabel.coordinator.consensus.etcd_process import EtcdProcess, InitialCluster
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.peers import (
    ROUTE_PREFIX,
    PeerClient,
    PeerError,
    PeerStatus,
    StatusRequest,
)
from mirabel.coordinator.consensus.rejoin import CannotJoinError, JoinAttempt
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.security.credentials import (
    AuthenticationError,
    AuthorizationError,
    verify_authorization,
)

logger = logging.getLogger(__name__)

POLL_DELAY_MIN_S = 0.03
POLL_DELAY_MAX_S = 0.25
# A member that exits sooner was removed or has corrupt files, so it rejoins instead of restarting.
STABLE_UPTIME_S = 5.0
# A member that stays outside the others' quorum for this many request timeouts is replaced.
CATCH_UP_TIMEOUT_COUNT = 10


class EtcdMembership:
    def __init__(
        self,
        config: CoordinatorConfig,
        settings: EtcdSettings,
        secret: bytes,
        is_disk_current: bool,
    ) -> None:
        self._config = config
        self._secret = secret
        self._catch_up_timeout_s = CATCH_UP_TIMEOUT_COUNT * settings.request_timeout_s
        self._process = EtcdProcess(config, settings, secret)
        self._storage = MemberStorage(config.data_dir, config.progress_dir, config.cluster_suffix)
        self._storage_lock = asyncio.Lock()  # held to start the member, or to use its stopped files
        self._gateway = EtcdGateway(
            self._process.client_url,
            self._process.create_client_context(),
            settings.request_timeout_s,
        )
        self._peers = PeerClient(config, secret)
        self._attempt = self._create_attempt()
        self._attempt_ids_at_start: dict[str, str] = {}
        self._is_suspended = False
        self._supervisor: asyncio.Task[None] | None = None
        self._has_joined = asyncio.Event()
        self._may_skip_join = is_disk_current
        self.is_disk_current = is_disk_current
        self.waiting_reason: str | None = "starting"
        self.store = EtcdStore(self._gateway)
        self.routes = [
            web.post(f"{ROUTE_PREFIX}/status", self._handle_status),
            web.post(f"{ROUTE_PREFIX}/archive", self._handle_archive),
            web.post(
                ROUTE_PREFIX + "/member/{action:list|remove|add|promote}", self._handle_member
            ),
            web.post(f"{ROUTE_PREFIX}/trust", self._handle_trust),
        ]

    async def start(self) -> None:
        """Return once the member is a voter that has completed a linearizable read."""
        self._supervisor = asyncio.create_task(self._supervise_member())
        await self._has_joined.wait()

    async def stop(self) -> None:
        if self._supervisor is not None:
            self._supervisor.cancel()
            await asyncio.wait([self._supervisor])
        await self.store.close()
        await self._peers.close()
        await self._process.close()

    async def _supervise_member(self) -> None:
        failure_count = 0
        while True:
            start_time_s = time.monotonic()
            try:
                reason = await self._run_member(await self._prepare_member())
            except Exception as error:  # such as a full disk, which the operator can fix
                logger.exception("etcd_supervision_failed")
                await self._process.kill()
                reason = f"cannot run etcd: {error}"
                self._may_skip_join = False
            self._set_waiting_reason(reason)
            self._attempt = self._create_attempt()
            failure_count = failure_count + 1 if time.monotonic() < start_time_s + 10 else 0
            await asyncio.sleep(min(0.05 * 2 ** min(failure_count, 8), 5.0))

    async def _prepare_member(self) -> InitialCluster:
        delay_s = POLL_DELAY_MIN_S
        while not (self._may_skip_join and self._storage.has_log()):
            try:
                return await self._attempt.prepare_member()
            except CannotJoinError as error:
                self._set_waiting_reason(str(error))
            await asyncio.sleep(delay_s)
            delay_s = min(delay_s * 1.1, POLL_DELAY_MAX_S)
        return rejoin.get_restart_cluster(self._config)

    async def _run_member(self, cluster: InitialCluster) -> str:
        """Run the member until it exits by itself, and return the reason."""
        while True:
            async with self._storage_lock:
                self._is_suspended = False
                self._attempt_ids_at_start = dict(self._peers.attempt_ids)
                await self._process.start(self._storage, cluster)
            start_time_s = time.monotonic()
            self.store.withdraw_candidacy()
            self._set_waiting_reason("waiting for the etcd member to join a quorum")
            async with asyncio.TaskGroup() as tasks:
                joining = tasks.create_task(self._join_quorum())
                reason = await self._process.wait_for_exit()
                joining.cancel()
            if not self._is_suspended:
                uptime_s = time.monotonic() - start_time_s
                self._may_skip_join = self.waiting_reason is None and uptime_s > STABLE_UPTIME_S
                return reason

    async def _join_quorum(self) -> None:
        """Wait until the member is a voter in a quorum. Promote it if it is a learner."""
        deadline_s = time.monotonic() + self._catch_up_timeout_s
        while True:
            with contextlib.suppress(MetadataUnavailableError, PeerError):
                status = await self._gateway.call("maintenance/status", {})
                if status.get("isLearner"):
                    await self._promote_learner(status["header"]["member_id"])
                elif await self._gateway.has_quorum():
                    break
            if not self._storage.has_log():
                # A new member first contacts every peer, and waits 10 s for one that hangs.
                deadline_s = time.monotonic() + self._catch_up_timeout_s
            if time.monotonic() > deadline_s:
                statuses = await self._peers.poll_statuses(StatusRequest(self._attempt.id))
                if rejoin.find_sponsors(self._config, statuses):
                    await self._process.kill()
                    return
                deadline_s = time.monotonic() + self._catch_up_timeout_s
            await asyncio.sleep(POLL_DELAY_MIN_S)
        (self._config.data_dir / rejoin.BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
        self._set_waiting_reason(None)
        self._has_joined.set()

    async def _promote_learner(self, member_id: str) -> None:
        """Request a promotion, which etcd refuses until the learner has caught up."""
        peers = self._config.peers
        reachable_peers = [peer for peer in peers if peer.id not in self._peers.errors]
        sponsor = random.choice(reachable_peers or peers)
        await self._peers.call_member_api(sponsor, "promote", {"ID": member_id})

    @contextlib.asynccontextmanager
    async def _suspend_member(self) -> AsyncIterator[None]:
        """Keep the member stopped inside the block. The supervisor then starts it again."""
        async with self._storage_lock:
            if self._process.is_running:
                self._is_suspended = True
                await self._process.kill()
            yield

    async def _has_quorum(self) -> bool:
        return self.waiting_reason is None and await self._gateway.has_quorum()

    async def _handle_status(self, request: web.Request) -> web.Response:
        peer_id = self._authenticate(request)
        message = msgspec.msgpack.decode(await request.read(), type=StatusRequest)
        self._peers.attempt_ids[peer_id] = message.attempt_id

        def is_reset() -> bool:
            is_newer = self._attempt_ids_at_start.get(peer_id) == message.attempt_id
            return is_newer or not self._process.is_running

        has_quorum = await self._has_quorum()
        if message.restart_member and not has_quorum and not is_reset():
            async with self._suspend_member():
                logger.info("etcd_restarting", extra={"requester": peer_id})
        position = None
        if message.read_position:
            async with self._storage_lock:
                position = await asyncio.to_thread(self._storage.read_position)
        status = PeerStatus(
            replica_id=self._config.id,
            cluster_suffix=self._config.cluster_suffix,
            attempt_id=self._attempt.id,
            is_running=self._process.is_running,
            has_quorum=has_quorum,
            is_reset=is_reset(),
            may_bootstrap=rejoin.may_bootstrap(self._config),
            position=position,
        )
        return web.Response(body=msgspec.msgpack.encode(status))

    async def _handle_archive(self, request: web.Request) -> web.Response:
        self._authenticate(request)
        if await self._has_quorum():
            raise web.HTTPConflict(text=f"{self._config.id} has a quorum")
        async with self._suspend_member():
            archive = await asyncio.to_thread(self._storage.export_archive)
        return web.Response(body=msgspec.msgpack.encode(archive))

    async def _handle_member(self, request: web.Request) -> web.Response:
        self._authenticate(request)
        message = msgspec.json.decode(await request.read(), type=Json)
        # The read also brings the member list up to date, which etcd 3.4 serves locally.
        if not await self._has_quorum():
            raise web.HTTPServiceUnavailable(text=f"{self._config.id} has no quorum")
        try:
            method = f"cluster/member/{request.match_info['action']}"
            return web.json_response(await self._gateway.call(method, message))
        except MetadataUnavailableError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None

    async def _handle_trust(self, request: web.Request) -> web.Response:
        self._authenticate(request)
        if not self._storage.has_log():
            raise web.HTTPConflict(text=f"{self._config.id} has an empty disk")
        logger.warning("disk_trusted_by_operator")
        self.is_disk_current = self._may_skip_join = True
        return web.Response(status=204)

    def _authenticate(self, request: web.Request) -> str:
        header = request.headers.get("Authorization")
        try:
            return verify_authorization(self._secret, header, "replica").name
        except AuthenticationError as error:
            raise web.HTTPUnauthorized(text=str(error)) from None
        except AuthorizationError as error:
            raise web.HTTPForbidden(text=str(error)) from None

    def _create_attempt(self) -> JoinAttempt:
        return JoinAttempt(self._config, self._peers, self._storage, self._storage_lock)

    def _set_waiting_reason(self, reason: str | None) -> None:
        if reason != self.waiting_reason:
            logger.info("etcd_waiting" if reason else "etcd_joined", extra={"reason": reason})
        self.waiting_reason = reason
