"""Check a stopped member's database by running etcd alone on a copy of its files.

A leader sends its database to a member that lags behind its last snapshot. The two would then agree
on a damaged value, and outvote the replica that has the right one. A member answers no read without
a quorum, so its database cannot be checked in place before that happens.
"""

import asyncio
import contextlib
import logging
import shutil
import socket

from msgspec.structs import replace

from mirabel.common.files import copy_sparse_file
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus.etcd_client import ALL_KEYS
from mirabel.coordinator.consensus.etcd_process import (
    EtcdProcess,
    InitialCluster,
    create_gateway,
    format_peer_url,
)
from mirabel.coordinator.consensus.etcd_storage import MemberStorage
from mirabel.coordinator.consensus.etcd_store import has_valid_checksums
from mirabel.security.credentials import generate_secret

logger = logging.getLogger(__name__)

ELECTION_TIMEOUT_MS = 100  # the member's only peer is itself


async def has_wrong_checksum(
    config: CoordinatorConfig, settings: EtcdSettings, storage: MemberStorage
) -> bool:
    """A copy that does not run shows nothing. The member itself then shows whether it can."""
    directory = config.data_dir / "etcd-trial"
    async with contextlib.AsyncExitStack() as stack:
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
        stack.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
        copy = MemberStorage(directory, None)
        for source, destination in (
            (storage.data_directory, copy.data_directory),
            (storage.wal_directory, copy.wal_directory),
        ):
            await asyncio.to_thread(
                shutil.copytree, source, destination, copy_function=copy_sparse_file
            )
        # With another secret and other ports, it and the real members cannot reach each other.
        config, secret = replace(config, host="127.0.0.1"), generate_secret()
        settings = EtcdSettings(*_find_free_ports(), settings.executable, ELECTION_TIMEOUT_MS)
        process = EtcdProcess(config, settings, secret)
        stack.push_async_callback(process.close)
        await process.start(copy, InitialCluster("alone", (format_peer_url(config.address),)))
        gateway = create_gateway(config, settings, secret)
        stack.push_async_callback(gateway.close)
        reading = asyncio.create_task(gateway.read_range(ALL_KEYS))
        exiting = asyncio.create_task(process.wait_for_exit())
        try:
            await asyncio.wait([reading, exiting], return_when=asyncio.FIRST_COMPLETED)
        finally:
            reading.cancel()
            await process.kill()
            result, exit_reason = await asyncio.gather(reading, exiting, return_exceptions=True)
        if isinstance(result, BaseException):
            logger.warning("etcd_copy_not_checked", extra={"reason": f"{result!r}; {exit_reason}"})
            return False
        return not await has_valid_checksums(gateway, result)


def _find_free_ports() -> tuple[int, int]:
    address = ("127.0.0.1", 0)
    with socket.create_server(address) as first, socket.create_server(address) as second:
        return first.getsockname()[1], second.getsockname()[1]
