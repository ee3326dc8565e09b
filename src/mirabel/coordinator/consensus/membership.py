"""A replica's membership of the metadata store: etcd if configured, otherwise SQLite."""

import asyncio
import functools
import logging
from collections.abc import Awaitable, Callable, Collection

from aiohttp import hdrs, web

from mirabel.common.errors import OperationError
from mirabel.coordinator.config import CoordinatorConfig, check_config
from mirabel.coordinator.consensus.bootstrap import (
    BOOTSTRAP_FILE_NAME,
    describe_missing_restore_table,
    is_data_directory_empty,
    write_bootstrap_mark,
)
from mirabel.coordinator.consensus.etcd_membership import EtcdMembership
from mirabel.coordinator.consensus.messages import PeerError
from mirabel.coordinator.consensus.peers import (
    CLUSTER_HEADER,
    CLUSTER_MISMATCH,
    RECIPIENT_HEADER,
    ROUTE_PREFIX,
    PeerClient,
    format_cluster_id,
)
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.sqlite_store import DamagedStoreError, SqliteStore
from mirabel.coordinator.metadata import Entry, MetadataStore, MetadataUnavailableError
from mirabel.security.credentials import (
    AuthenticationError,
    AuthorizationError,
    read_secret,
    verify_authorization,
)

logger = logging.getLogger(__name__)

RECORD_POLL_INTERVAL_S = 0.25

Handler = Callable[[web.Request, str], Awaitable[web.Response]]  # also takes the sender's id


def bootstrap_replica(config: CoordinatorConfig) -> None:
    """Mark an empty data directory as belonging to a new fleet."""
    if not is_data_directory_empty(config):
        raise OperationError(f"cannot bootstrap {config.data_dir}: the directory is not empty")
    write_bootstrap_mark(config)


async def trust_disk(config: CoordinatorConfig) -> None:
    """Tell the running replica that its disk is current. This lasts until it restarts."""
    await _send_command(config, "trust")


async def bootstrap_running_replicas(configs: Collection[CoordinatorConfig]) -> None:
    """Mark the running replicas as new, unless any of them has data."""
    for config in configs:
        await _send_command(config, "check-empty")
    for config in list(configs)[: len(configs) // 2 + 1]:  # with that, the fleet starts
        await _send_command(config, "bootstrap")


async def _send_command(config: CoordinatorConfig, name: str) -> None:
    check_config(config)
    client = PeerClient(config, read_secret(config.secret_file))
    try:
        await client.send_command(config.address, name)
    except PeerError as error:
        raise OperationError(f"{config.id}: {error}") from None
    finally:
        await client.close()


class _SqliteMembership:
    """A single replica has no peer to compare with. Only its second record can contradict it."""

    def __init__(self, config: CoordinatorConfig, progress: ProgressCounter) -> None:
        path = config.data_dir / f"metadata{config.cluster_suffix}.sqlite"
        if not path.exists() and (remedy := describe_missing_restore_table(config)):
            raise OperationError(remedy)
        self._path = path
        self._bootstrap_path = config.data_dir / BOOTSTRAP_FILE_NAME
        self._is_trusted = False
        self.store = SqliteStore(path, progress.advance, self._bootstrap_path.exists)
        self.handlers: dict[str, Handler] = {}
        self._progress = progress
        self.waiting_reason = self._find_waiting_reason()

    def _find_waiting_reason(self) -> str | None:
        progress = self._progress
        if not (self._path.exists() or self._bootstrap_path.exists()):
            return "data_dir has no data; restore a backup or bootstrap a fleet"
        if progress.is_old:
            return "data_dir is older than progress_dir; restore a backup"
        if progress.has_counted and not (progress.is_current or self._is_trusted):
            return "progress_dir is missing or old; mount it, or run trust-disk"
        return None

    async def start(self) -> None:
        if self.waiting_reason:
            logger.error("replica_waiting", extra={"reason": self.waiting_reason})
        while self.waiting_reason:
            await asyncio.sleep(RECORD_POLL_INTERVAL_S)
            await asyncio.to_thread(self._progress.read_records)  # a read error may have ended
            if (reason := self._find_waiting_reason()) is None:
                break
            self.waiting_reason = reason
        try:
            await self.store.read_key("")  # creates or verifies the database
        except DamagedStoreError as error:
            self.waiting_reason = str(error)
            logger.error("replica_waiting", extra={"reason": self.waiting_reason})
            await asyncio.Event().wait()
        self.waiting_reason = None
        self._bootstrap_path.unlink(missing_ok=True)

    async def watch_member(self) -> None:
        """Nothing can replace a single replica."""

    async def read_unconfirmed_entries(self) -> dict[str, Entry]:
        return await self.store.read_prefix("")

    async def stop(self) -> None:
        await self.store.close()

    async def trust_disk(self) -> None:
        self._is_trusted = True

    async def has_data(self) -> bool:
        return self._path.exists() or self._progress.has_counted


class Membership:
    """Create this inside the event loop, with the data directory locked.

    Serve `routes` before awaiting `start`, because the peers may need them to start too.
    """

    def __init__(self, config: CoordinatorConfig) -> None:
        check_config(config)
        self._config = config
        self._secret = read_secret(config.secret_file)
        self._is_trusted = False
        self.progress = ProgressCounter(config.data_dir, config.progress_dir, config.cluster_suffix)
        self._backend = (
            EtcdMembership(config, config.etcd, self._secret, self.progress)
            if config.etcd
            else _SqliteMembership(config, self.progress)
        )
        handlers = {
            "trust": self._handle_trust,
            "check-empty": self._check_empty,
            "bootstrap": self._handle_bootstrap,
        }
        self.routes = [
            web.post(f"{ROUTE_PREFIX}/{path}", functools.partial(self._handle_request, handler))
            for path, handler in (self._backend.handlers | handlers).items()
        ]
        self.store: MetadataStore = self._backend.store

    @property
    def waiting_reason(self) -> str | None:
        """Why the replica has not joined the store, or `None` if it has."""
        return self._backend.waiting_reason

    @property
    def is_disk_current(self) -> bool:
        """Whether the second record or the operator has shown the data directory to be current."""
        return self.progress.is_current or (self._is_trusted and not self.progress.is_old)

    async def start(self) -> None:
        """Join the store, which may take indefinitely; `waiting_reason` says why."""
        await self._backend.start()

    async def watch_member(self) -> None:
        """Call this after `start`. Both raise `ReplacedError` if another machine has this id."""
        await self._backend.watch_member()

    async def read_unconfirmed_entries(self) -> dict[str, Entry]:
        """Return every entry of this replica's own copy. It needs no quorum."""
        return await self._backend.read_unconfirmed_entries()

    async def stop(self) -> None:
        await self._backend.stop()

    async def verify_cluster(self, peer_id: str, cluster_id: str | None) -> None:
        """Raise `AuthorizationError` unless a message with `cluster_id` is from this cluster."""
        if cluster_id != format_cluster_id(self._config.cluster_suffix):
            raise AuthorizationError(f"{peer_id}: {CLUSTER_MISMATCH}")

    async def _handle_request(self, handler: Handler, request: web.Request) -> web.Response:
        header = request.headers.get(hdrs.AUTHORIZATION)
        try:
            sender_id = verify_authorization(self._secret, header, "replica").name
            await self.verify_cluster(sender_id, request.headers.get(CLUSTER_HEADER))
            if (recipient_id := request.headers.get(RECIPIENT_HEADER)) != self._config.id:
                raise web.HTTPConflict(text=f"this is {self._config.id}, not {recipient_id}")
            return await handler(request, sender_id)
        except AuthenticationError as error:
            raise web.HTTPUnauthorized(text=str(error)) from None
        except AuthorizationError as error:
            raise web.HTTPForbidden(text=str(error)) from None
        except (MetadataUnavailableError, OSError, PeerError) as error:
            raise web.HTTPServiceUnavailable(text=str(error) or "timed out") from None

    async def _check_empty(self, request: web.Request, sender_id: str) -> web.Response:
        has_models = any(
            self._config.data_dir.glob("blobs/*.model")
        )  # a new fleet would prune them
        needs_table = describe_missing_restore_table(self._config)
        if await self._backend.has_data() or has_models or needs_table:
            raise web.HTTPConflict(text="its data_dir or progress_dir shows that a fleet has run")
        return web.Response(status=204)

    async def _handle_bootstrap(self, request: web.Request, sender_id: str) -> web.Response:
        await self._check_empty(request, sender_id)
        await asyncio.to_thread(write_bootstrap_mark, self._config)
        logger.warning("bootstrapped_by_operator")
        return web.Response(status=204)

    async def _handle_trust(self, request: web.Request, sender_id: str) -> web.Response:
        if self.progress.is_old:
            raise web.HTTPConflict(text="the disk was empty or old, and has not caught up yet")
        await self._backend.trust_disk()
        logger.warning("disk_trusted_by_operator")
        self._is_trusted = True
        return web.Response(status=204)
