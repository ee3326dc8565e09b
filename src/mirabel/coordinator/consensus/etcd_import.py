"""Reads the store from the etcd files of releases 0.1.0 to 0.4.0, at the first start.

Those files are `data_dir/etcd/N` and the write-ahead log `etcd-wal/N`, which is in `progress_dir`
if there is one. etcd runs alone on a copy of them, so they stay as they are until the replica has
joined a new cluster.
"""

import asyncio
import contextlib
import logging
import shutil
import socket
import zlib

import msgspec
from msgspec.structs import replace

from mirabel.common.files import copy_sparse_file, sync_directory
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings
from mirabel.coordinator.consensus.etcd_client import EtcdGateway, KeyValue, decode_records
from mirabel.coordinator.consensus.etcd_process import EtcdProcess, MemberFiles, create_gateway
from mirabel.coordinator.consensus.etcd_wal import raise_commit_index
from mirabel.coordinator.consensus.messages import Cluster
from mirabel.coordinator.consensus.peer_urls import format_peer_url
from mirabel.coordinator.consensus.state import (
    DamagedLogError,
    Generation,
    State,
    compute_state_digest,
)
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError
from mirabel.coordinator.storage.disk import read_if_intact
from mirabel.security.credentials import generate_secret

logger = logging.getLogger(__name__)

IMPORT_TIMEOUT_S = 30.0
PAGE_RECORD_COUNT_MAX = 1024
_CHECKSUM_PREFIX = b"\xff"  # since 0.3.0, each write adds its checksum under a second key
_SKIPPED_PREFIXES = (_CHECKSUM_PREFIX, b"candidates/", b"former-addresses/")
_SKIPPED_KEYS = (b"barrier", b"write-lease")


class EtcdImport:
    def __init__(self, config: CoordinatorConfig, settings: EtcdSettings) -> None:
        suffix = config.cluster_suffix
        self._config = replace(config, host="127.0.0.1")
        self._executable = settings.executable
        self._data_root = config.data_dir / f"etcd{suffix}"
        # The operator may have added `progress_dir` together with the upgrade.
        roots = filter(None, (config.progress_dir, config.data_dir))
        self._wal_roots = [root / f"etcd-wal{suffix}" for root in roots]
        self._log_record_path = config.data_dir / f"etcd-indices{suffix}"
        self._copy_directory = config.data_dir.absolute() / "etcd-trial"

    def has_confirmed(self) -> bool:
        return self._log_record_path.exists()

    async def read_state(self) -> State | None:
        """Return `None` if there are no such files, or if they are damaged."""
        for files in await asyncio.to_thread(self._list_voters):
            try:
                return create_state(await self._read_records(files))
            except (DamagedLogError, MetadataUnavailableError, OSError) as error:
                reason = str(error) or f"etcd gave no answer in {IMPORT_TIMEOUT_S} s"
                logger.error("etcd_import_failed", extra={"reason": reason})
                await asyncio.sleep(1)  # the caller may try again at once
        return None

    def delete_files(self) -> None:
        for root in (self._data_root, *self._wal_roots):
            for path in root.glob("[0-9]*"):
                # The rename means that a crash cannot leave a part of them under a valid name.
                deleted_path = path.rename(path.with_suffix(".deleted"))
                sync_directory(root)
                shutil.rmtree(deleted_path)
        self._log_record_path.unlink(missing_ok=True)

    def _list_voters(self) -> list[MemberFiles]:
        """Return the newest first. A learner's files are incomplete."""
        names = [path.name for path in self._data_root.glob("*") if path.name.isdecimal()]
        return [
            MemberFiles(self._data_root / name, root / name)
            for name in sorted(names, key=int, reverse=True)
            for root in self._wal_roots
            if (root / name).exists() and not (self._data_root / name / "learner").exists()
        ]

    def _copy_files(self, files: MemberFiles) -> MemberFiles:
        shutil.rmtree(self._copy_directory, ignore_errors=True)
        copy = MemberFiles(self._copy_directory / "data", self._copy_directory / "wal")
        ignore = shutil.ignore_patterns("retained-*.db", "*.tmp")
        for source, destination in zip(files, copy, strict=True):
            shutil.copytree(source, destination, ignore=ignore, copy_function=copy_sparse_file)
        raise_commit_index(copy.wal_directory, self._read_confirmed_index())
        return copy

    def _read_confirmed_index(self) -> int:
        """Return the commit index that the replica saved before it last confirmed a result."""
        try:
            content = zlib.decompress(read_if_intact(self._log_record_path))
        except zlib.error:
            return 0
        return int(msgspec.json.decode(content)[1].get(self._config.id, 0))

    async def _read_records(self, files: MemberFiles) -> list[KeyValue]:
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(
                asyncio.to_thread, shutil.rmtree, self._copy_directory, ignore_errors=True
            )
            copy = await asyncio.to_thread(self._copy_files, files)
            # With another secret and other ports, it and the real members cannot reach each other.
            secret = generate_secret()
            settings = EtcdSettings(*_find_free_ports(), self._executable, election_timeout_ms=100)
            process = EtcdProcess(self._config, settings, secret)
            stack.push_async_callback(process.close)
            url = format_peer_url(self._config.id, "0", f"127.0.0.1:{settings.peer_port}")
            await process.start(copy, Cluster(Generation(), (url,), False), "--force-new-cluster")
            gateway = create_gateway(self._config, settings, secret)
            stack.push_async_callback(gateway.close)
            async with asyncio.timeout(IMPORT_TIMEOUT_S):
                while not await gateway.has_quorum():
                    if not process.is_running:
                        raise DamagedLogError(await process.wait_for_exit())
            return await read_all_records(gateway)


async def read_all_records(gateway: EtcdGateway) -> list[KeyValue]:
    """Read in pages, because the gateway of etcd 3.4.16 relays at most 4 MiB."""
    records: list[KeyValue] = []
    limit = PAGE_RECORD_COUNT_MAX
    while True:
        key = records[-1].key + b"\0" if records else b"\0"
        request = {"key": key, "range_end": b"\0", "limit": limit}
        try:
            reply = await gateway.call("kv/range", request, IMPORT_TIMEOUT_S)
        except MetadataUnavailableError as error:
            if limit == 1 or "larger than max" not in str(error):
                raise
            limit //= 4
            continue
        records += decode_records(reply.get("kvs", []))
        if any(item.mod_revision > int(reply["header"]["revision"]) for item in records):
            raise DamagedLogError("a key has a revision that the store has not reached")
        if not reply.get("more"):
            return records


def create_state(records: list[KeyValue]) -> State:
    """The digest covers every key's revision, so the peers outvote a copy with a damaged one."""
    records_by_key = {record.key: record for record in records}
    entries = {}
    for record in sorted(records, key=lambda item: (item.mod_revision, item.key)):
        key = record.key.removeprefix(_CHECKSUM_PREFIX)
        if key != record.key and not _is_checksum_valid(record, records_by_key.get(key)):
            raise DamagedLogError(f"key {key!r} has a wrong checksum")
        if not record.key.startswith(_SKIPPED_PREFIXES) and record.key not in _SKIPPED_KEYS:
            entries[record.key.decode(errors="replace")] = Entry(record.value, record.mod_revision)
    revision = max((entry.revision for entry in entries.values()), default=0)
    digest = compute_state_digest(msgspec.msgpack.encode(entries))
    return State(Generation(), revision, [digest], entries)


def _is_checksum_valid(checksum: KeyValue, record: KeyValue | None) -> bool:
    """A record that is newer than its checksum was written by release 0.2.0."""
    if record is None or record.mod_revision < checksum.mod_revision:
        return False
    has_same_value = checksum.value == b"1 %08x" % zlib.crc32(record.key + record.value)
    if record.mod_revision == checksum.mod_revision:
        return has_same_value
    # A later write would have changed more than `mod_revision`.
    counters = (record.create_revision, record.version)
    return not has_same_value or counters != (checksum.create_revision, checksum.version)


def _find_free_ports() -> tuple[int, int]:
    address = ("127.0.0.1", 0)
    with socket.create_server(address) as first, socket.create_server(address) as second:
        return first.getsockname()[1], second.getsockname()[1]
