"""Check a stopped member's database by running etcd alone on a copy of its files.

A leader sends its database to a member that lags behind its last snapshot. The two would then agree
on a damaged value, and outvote the replica that has the right one. A member answers no read without
a quorum, so its database cannot be checked in place before that happens.

A member that runs alone needs no network, so this also tells damaged files from a cut link.
"""

import asyncio
import contextlib
import logging
import shutil
import socket
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.common.errors import OperationError
from mirabel.common.files import copy_sparse_file, write_atomically
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus.etcd_client import ALL_KEYS, EtcdGateway, RangeResult
from mirabel.coordinator.consensus.etcd_process import (
    EtcdProcess,
    InitialCluster,
    MemberExit,
    create_gateway,
    format_peer_url,
)
from mirabel.coordinator.consensus.etcd_storage import RETAINED_DATABASE_PATTERN, MemberStorage
from mirabel.coordinator.consensus.etcd_store import has_valid_checksums
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.security.credentials import generate_secret

logger = logging.getLogger(__name__)

ELECTION_TIMEOUT_MS = 100  # the member's only peer is itself
HANG_TIMEOUT_S = 30


class _Database(NamedTuple):
    content: RangeResult
    has_valid_checksums: bool


class MemberTrial:
    def __init__(
        self, config: CoordinatorConfig, settings: EtcdSettings, storage: MemberStorage
    ) -> None:
        self._config = replace(config, host="127.0.0.1")
        self._executable = settings.executable
        self._storage = storage
        self._directory = config.data_dir / "etcd-trial"
        self._directory_lock = asyncio.Lock()

    async def has_wrong_checksum(self) -> bool:
        """Raise after a timeout, or a fault of the machine such as a full disk or a kill.

        Any other exit of the copy shows nothing. The member itself then shows whether it can run.
        """
        outcome = await self._run_alone(self._storage.data_directory, self._storage.wal_directory)
        if outcome is None:
            raise OperationError(
                f"cannot check a copy of the database: etcd gave no answer in {HANG_TIMEOUT_S} s"
            )
        if isinstance(outcome, MemberExit) and not outcome.may_be_damage:
            raise OperationError(f"cannot check a copy of the database: {outcome.reason}")
        return isinstance(outcome, _Database) and not outcome.has_valid_checksums

    async def do_files_cause_exit(self) -> bool:
        """Return whether etcd exits on a copy of the files, although it runs without them."""
        outcome = await self._run_alone(self._storage.data_directory, self._storage.wal_directory)
        has_exited = isinstance(outcome, MemberExit) and outcome.may_be_damage
        return has_exited and isinstance(await self._run_alone(), _Database)

    async def do_files_cause_hang(self) -> bool:
        """Return whether etcd hangs on a copy of the files, although it runs without them."""
        outcome = await self._run_alone(self._storage.data_directory, self._storage.wal_directory)
        return outcome is None and isinstance(await self._run_alone(), _Database)

    async def read_newest_database(self) -> RangeResult | None:
        """Return the newest intact database on this disk, even a replaced or overwritten one."""
        outcomes = [await self._run_alone(*item) for item in self._storage.list_voter_directories()]
        for path in self._storage.list_overwritten_databases():
            outcomes.append(await self._run_alone(database_path=path))
        contents = [
            item.content
            for item in outcomes
            if isinstance(item, _Database) and item.has_valid_checksums
        ]
        return max(contents, key=lambda item: item.key_range.revision, default=None)

    async def _run_alone(
        self, *sources: Path, database_path: Path | None = None
    ) -> _Database | MemberExit | None:
        """`sources` are a data directory and its log's. Without them, run a new member.

        A new member is empty, or has a copy of `database_path`.
        Return `None` if the member neither exits nor answers within `HANG_TIMEOUT_S`.
        A member that a signal stops is killed, because its silence says nothing about its files.
        """
        config, directory = self._config, self._directory
        async with self._directory_lock, contextlib.AsyncExitStack() as stack:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
            stack.push_async_callback(
                asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True
            )
            copy = MemberStorage(directory, None)
            destinations = (copy.data_directory, copy.wal_directory)
            for source, destination in zip(sources, destinations, strict=False):
                await asyncio.to_thread(
                    shutil.copytree,
                    source,
                    destination,
                    ignore=shutil.ignore_patterns(RETAINED_DATABASE_PATTERN),
                    copy_function=copy_sparse_file,
                )
            if database_path:
                await asyncio.to_thread(copy.create_directories)
                await asyncio.to_thread(copy_sparse_file, database_path, copy.database_path)
            # With another secret and other ports, it and the real members cannot reach each other.
            secret = generate_secret()
            settings = EtcdSettings(*_find_free_ports(), self._executable, ELECTION_TIMEOUT_MS)
            process = EtcdProcess(config, settings, secret)
            stack.push_async_callback(process.close)
            peer_urls = (format_peer_url(config.address),)
            await process.start(copy, InitialCluster("alone" if sources else "new", peer_urls))
            gateway = create_gateway(config, settings, secret)
            stack.push_async_callback(gateway.close)
            reading = asyncio.create_task(_read_all_keys(gateway))
            timer = asyncio.create_task(_wait_for_hang_timeout(directory / "probe"))
            exiting = asyncio.create_task(process.wait_for_exit())
            stopping = asyncio.create_task(process.wait_until_stopped())
            tasks = (reading, timer, exiting, stopping)
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                reading.cancel()
                timer.cancel()
                stopping.cancel()
                # One await, so that a cancellation ends `exiting` before `close` reads stderr.
                result, timer_error, _, _, _ = await asyncio.gather(
                    reading, timer, exiting, stopping, process.kill(), return_exceptions=True
                )
            if isinstance(result, BaseException):
                reason = f"{result!r}; {exiting.result().reason}"
                logger.warning("etcd_copy_not_checked", extra={"reason": reason})
                return exiting.result() if timer_error else None
            return _Database(result, await has_valid_checksums(gateway, result))


async def _read_all_keys(gateway: EtcdGateway) -> RangeResult:
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            return await gateway.read_range(ALL_KEYS)


async def _wait_for_hang_timeout(probe_path: Path) -> None:
    """Count only seconds in which this process runs and its disk completes a write."""
    for _ in range(HANG_TIMEOUT_S):
        await asyncio.sleep(1)
        await asyncio.to_thread(write_atomically, probe_path, b"1\n")


def _find_free_ports() -> tuple[int, int]:
    address = ("127.0.0.1", 0)
    with socket.create_server(address) as first, socket.create_server(address) as second:
        return first.getsockname()[1], second.getsockname()[1]
