"""Connects the replicated store to its files, its etcd member and its HTTP routes."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from mirabel.common.files import raise_directory_format
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus import bootstrap
from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.consensus.etcd_import import EtcdImport
from mirabel.coordinator.consensus.etcd_log import EtcdLog
from mirabel.coordinator.consensus.incarnations import DiskMemory
from mirabel.coordinator.consensus.interfaces import Environment, StoredCopy
from mirabel.coordinator.consensus.messages import Request
from mirabel.coordinator.consensus.peers import PeerClient
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.consensus.slow_leader import SlowLeaderMonitor
from mirabel.coordinator.consensus.state import Generation, State
from mirabel.coordinator.consensus.supervisor import Supervisor
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError
from mirabel.coordinator.storage.disk import may_exist

logger = logging.getLogger(__name__)

FILE_CHECK_INTERVAL_S = 60.0

T = TypeVar("T")


class _DirectoryStorage:
    def __init__(
        self, config: CoordinatorConfig, settings: EtcdSettings, progress: ProgressCounter
    ) -> None:
        self._config = config
        self._progress = progress
        self._file = CopyFile(config)
        self.importer = EtcdImport(config, settings)
        # Every operation of the store waits for this thread, so it must not queue behind uploads.
        self._executor = ThreadPoolExecutor(1, "metadata-copy")

    async def load_copy(self) -> StoredCopy:
        progress = self._progress
        content = await self._run_in_thread(self._file.read_copy)
        promise, state = content or (Generation(), None)
        is_damaged = content is None and may_exist(self._file.path)
        return StoredCopy(
            promise,
            state or await self.importer.read_state(),
            is_current=progress.is_current and state is not None,
            is_old=progress.is_rolled_back,
            may_bootstrap=bootstrap.may_bootstrap(self._config),
            has_history=progress.has_counted or is_damaged or self.importer.has_confirmed(),
            memory=self._file.memory,
        )

    async def replace_copy(
        self, promise: Generation, state: State | None, memory: DiskMemory
    ) -> None:
        """Every process calls this before `append_records`."""

        def write_file() -> None:
            if not self._file.path.exists():
                # Release 0.4.0 would write past the copy, which the next upgrade would then use.
                raise_directory_format(self._config.data_dir)
            self._progress.revoke_lineage()
            self._file.memory = memory
            self._file.replace_copy(promise, state)
            self._progress.advance()

        await self._run_in_thread(write_file)

    async def append_records(self, records: Sequence[bytes], memory: DiskMemory) -> None:
        def write_file() -> None:
            self._file.memory = memory
            self._file.append_records(records)
            self._progress.advance()

        await self._run_in_thread(write_file)

    async def mark_incomplete(self) -> None:
        await self._run_in_thread(self._progress.mark_incomplete)

    async def is_intact(self) -> bool:
        return await self._run_in_thread(self._file.is_intact)

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)


class _EtcdStore:
    """The `MetadataStore` of a replicated fleet."""

    def __init__(self, supervisor: Supervisor, log: EtcdLog) -> None:
        store = supervisor.store
        self.read_key, self.read_prefix = store.read_key, store.read_prefix
        self.compare_and_swap, self.swap_entries = store.compare_and_swap, store.swap_entries
        self.elect_leader = log.elect_leader


class EtcdMembership:
    def __init__(
        self,
        config: CoordinatorConfig,
        settings: EtcdSettings,
        secret: bytes,
        progress: ProgressCounter,
    ) -> None:
        self._config = config
        self._log = EtcdLog(config, settings, secret)
        self._storage = _DirectoryStorage(config, settings, progress)
        self._peers = PeerClient(config, secret)
        self._supervisor = Supervisor(
            Environment(
                own_id=config.id,
                peer_ids=tuple(peer.id for peer in config.peers),
                etcd_address=urlsplit(config.address.etcd_peer_url or "").netloc,
                timeout_s=settings.request_timeout_s,
                storage=self._storage,
                log=self._log,
                peers=self._peers,
                create_nonce=lambda: secrets.token_hex(12),
            )
        )
        self._missing_table_reason = bootstrap.describe_missing_restore_table(config)
        self._task: asyncio.Task[None] | None = None
        self._has_started = asyncio.Event()
        self.store = _EtcdStore(self._supervisor, self._log)
        self.handlers = {
            "{action:poll|confirm|prepare|join|install}": self._handle_message,
            "round-trip": self._handle_round_trip,
        }

    @property
    def waiting_reason(self) -> str | None:
        if self._missing_table_reason and self._supervisor.acceptor.state is None:
            return self._missing_table_reason
        return self._supervisor.waiting_reason

    async def start(self) -> None:
        """Return once a majority has confirmed a write through this replica's member."""
        self._task = asyncio.create_task(self._run_tasks())
        self._task.add_done_callback(lambda _: self._has_started.set())
        await self._has_started.wait()
        if self._task.done():
            self._task.result()

    async def watch_member(self) -> None:
        if self._task is not None:
            await asyncio.shield(self._task)

    async def read_unconfirmed_entries(self) -> dict[str, Entry]:
        await self._supervisor.is_loaded.wait()
        if (state := self._supervisor.acceptor.state) is None:
            raise MetadataUnavailableError(f"{self._config.id} has no intact copy of the metadata")
        return dict(state.entries)

    async def stop(self) -> None:
        self._log.begin_close()
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])
        await self._supervisor.close()
        await self._peers.close()
        await self._log.close()

    async def trust_disk(self) -> None:
        await self._supervisor.is_loaded.wait()
        if self._supervisor.acceptor.is_lost:
            raise web.HTTPConflict(text="the disk was empty or old, and has not caught up yet")
        self._supervisor.acceptor.trust_disk()

    async def has_data(self) -> bool:
        await self._supervisor.is_loaded.wait()
        acceptor = self._supervisor.acceptor
        return acceptor.state is not None or acceptor.stored.has_history

    async def _run_tasks(self) -> None:
        maintenance = asyncio.create_task(self._run_maintenance())
        try:
            await self._supervisor.run()
        finally:
            maintenance.cancel()
            await asyncio.wait([maintenance])

    async def _run_maintenance(self) -> None:
        await self._supervisor.has_joined.wait()
        with contextlib.suppress(OSError):  # the next start tries again
            (self._config.data_dir / bootstrap.BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
            await asyncio.to_thread(self._storage.importer.delete_files)
        self._has_started.set()
        slow_leader = SlowLeaderMonitor(self._config.peers, self._log.gateway, self._peers)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(slow_leader.check_link_periodically())
            tasks.create_task(self._check_file_periodically())

    async def _check_file_periodically(self) -> None:
        """Only a start reads the file, so damage would otherwise accumulate unnoticed."""
        acceptor = self._supervisor.acceptor
        while True:
            await asyncio.sleep(FILE_CHECK_INTERVAL_S)
            with contextlib.suppress(OSError):
                if not await self._storage.is_intact():
                    logger.error("metadata_copy_damaged")
                    acceptor.request_rewrite()
                await acceptor.save_changes()

    async def _handle_message(self, request: web.Request, peer_id: str) -> web.Response:
        try:
            message = msgspec.msgpack.decode(await request.content.read(), type=Request)
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        reply = await self._supervisor.handle_request(peer_id, message)
        return web.Response(body=msgspec.msgpack.encode(reply))

    async def _handle_round_trip(self, request: web.Request, peer_id: str) -> web.Response:
        round_trip_s = await self._peers.measure_majority_round_trip()
        return web.json_response(None if self.waiting_reason else round_trip_s)
