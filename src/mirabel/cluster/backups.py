"""Take a backup of a running fleet, and prepare its coordinators to start from one."""

import contextlib
import re
import shutil
import time
import zipfile
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import (
    GENERATIONS_DIRECTORY_NAME,
    OperatorClient,
    OperatorConfig,
    ReplicaUnavailableError,
)
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import compute_digest, open_replacement, write_atomically
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.access import UNORDERED_GENERATION_MAX, get_generation_key
from mirabel.coordinator.backup import (
    INDEX_NAME,
    UNCONFIRMED_BACKUP_PATH,
    BackupIndex,
    BackupReader,
    UnconfirmedIndex,
    write_blob,
)
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.security.credentials import (
    AuthenticationError,
    Identity,
    issue_credential,
    read_credential,
    read_secret,
    verify_credential,
)

BACKUP_FILE_NAME = "backup.zip"
_RESTORE_TABLE_PATTERN = re.compile(r"^\s*\[restore\].*?(?=^\s*\[|\Z)", re.MULTILINE | re.DOTALL)
# A clock before this Unix time (June 2025), or a day behind the backup's, has not been set.
CLOCK_MIN_S = 1_750_000_000
CLOCK_SKEW_MAX_S = 86_400
UNCONFIRMED_INDEX_TIMEOUT_S = 60.0  # the replica runs etcd on a copy of its files

TrackProgress = Callable[[list[BlobKey]], Iterable[BlobKey]]


def write_backup(client: OperatorClient, path: Path, track: TrackProgress = iter) -> BackupIndex:
    """Replace `path` once the backup is complete and every blob matches its digest."""
    index_bytes = client.send_with_failover("GET", "/v1/backup")
    return _write_archive(client, "/v1/backup", index_bytes, path, track)


def is_majority_lost(client: OperatorClient) -> bool:
    """Return whether some replica answers, and none is ready with no fault."""
    statuses = [
        item
        for item in client.get_statuses().values()
        if not isinstance(item, ReplicaUnavailableError)
    ]
    return bool(statuses) and not any(item.ready and not item.fault for item in statuses)


def write_unconfirmed_backup(
    layout: FleetLayout, path: Path, track: TrackProgress = iter
) -> BackupIndex:
    """Save the newest intact copy that any replica has. It needs the fleet's secret."""
    if path.exists():
        raise OperationError(f"{path} exists and may be newer, so choose another name")
    client = create_replica_client(layout)

    def fetch_index(url: str) -> UnconfirmedIndex | OperationError:
        try:
            reply = client.send_request(
                url, "POST", UNCONFIRMED_BACKUP_PATH, timeout_s=UNCONFIRMED_INDEX_TIMEOUT_S
            )
        except OperationError as error:
            return error
        return msgspec.json.decode(reply, type=UnconfirmedIndex)

    with ThreadPoolExecutor() as executor:
        results = list(executor.map(fetch_index, client.config.coordinator_urls))
    copies = [item for item in results if isinstance(item, UnconfirmedIndex)]
    if not copies:
        raise OperationError("; ".join(map(str, results)))
    newest = max(copies, key=lambda item: (item.index.head.sequence, item.revision))
    index_bytes = msgspec.json.encode(newest.index)
    return _write_archive(client, UNCONFIRMED_BACKUP_PATH, index_bytes, path, track)


def create_replica_client(layout: FleetLayout) -> OperatorClient:
    """Return a client with a replica's credential, which cannot be revoked."""
    config = next(iter(read_coordinator_configs(layout).values()))
    credential = issue_credential(read_secret(config.secret_file), Identity("replica", config.id))
    return OperatorClient(layout.operator_config_file, credential=credential)


def _write_archive(
    client: OperatorClient, route_prefix: str, index_bytes: bytes, path: Path, track: TrackProgress
) -> BackupIndex:
    index = msgspec.json.decode(index_bytes, type=BackupIndex)
    # The next commits prune the oldest blobs of each kind, and the newer histories last longest.
    lasting_keys = {item.key for item in index.catalog.histories[1:]}
    keys = sorted(index.catalog.list_keys(), key=lambda key: (key in lasting_keys, key.round))
    with open_replacement(path, mode=0o600) as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr(INDEX_NAME, index_bytes)
        for key in track(keys):
            route = f"{route_prefix}/{key.round}/{key.digest}/{key.kind}"
            content = client.send_with_failover("GET", route)
            if compute_digest(content) != key.digest:
                raise OperationError(f"the download of {key.file_name} does not match its digest")
            write_blob(archive, key, content)
    return index


def prepare_restore(layout: FleetLayout, backup_file: Path, first_version: int | None) -> int:
    """Point each coordinator's configuration at a copy of the backup, and return the new version.

    Versions committed after the backup are unknown, and boxes may serve them. The default is the
    Unix time: a fleet commits less than one version a second, so that exceeds all of them, even
    after an earlier restore.
    """
    configs = read_coordinator_configs(layout)
    local_configs = [
        config
        for config in configs.values()
        if config.data_dir.resolve().is_relative_to(layout.directory.resolve())
    ]
    for config in local_configs:
        if any(config.data_dir.glob("*")):
            raise InputError(f"{config.data_dir} is not empty; stop the cluster and move it away")
    first_file, *other_files = (path.with_name(BACKUP_FILE_NAME) for path in configs)
    first_config = next(iter(configs.values()))
    with BackupReader(backup_file, first_config) as backup:
        first_version = first_version or _read_clock(backup.index)
        backup.check_first_version(first_version)
        for config in configs.values():
            if config.restore and first_version <= config.restore.first_version:
                raise InputError(
                    f"first_version = {first_version} must exceed that of the previous restore, "
                    f"{config.restore.first_version}"
                )
        generations = _merge_generations(layout, first_config, backup.index.generations)
        with open_replacement(first_file, mode=0o600) as file:
            backup.write_copy(file, msgspec.structs.replace(backup.index, generations=generations))
    for path in other_files:
        with first_file.open("rb") as source, open_replacement(path, mode=0o600) as file:
            shutil.copyfileobj(source, file)
    table = f'[restore]\nbackup_file = "{BACKUP_FILE_NAME}"\nfirst_version = {first_version}\n'
    for config_file in configs:
        # Editing the text preserves the operator's comments and the relative paths.
        text = _RESTORE_TABLE_PATTERN.sub("", config_file.read_text(encoding="utf-8-sig"))
        write_atomically(config_file, f"{text.rstrip()}\n\n{table}".encode())
    for config in local_configs:
        bootstrap_replica(config)
    return first_version


def _read_clock(index: BackupIndex) -> int:
    now_s = int(time.time())
    earliest_s = max(CLOCK_MIN_S, index.created_at_s - CLOCK_SKEW_MAX_S, index.highest_number)
    if now_s <= earliest_s:
        raise InputError(
            f"this machine's clock says {time.ctime(now_s)}, which is before the backup; set it, "
            "or pass a --first-version above every version and round that the fleet has had"
        )
    return now_s


def _merge_generations(
    layout: FleetLayout, config: CoordinatorConfig, saved: dict[str, int]
) -> dict[str, int]:
    """Add the enrollments, revocations and rotations that the fleet's directory records."""
    generations = dict(saved)
    operator_file = layout.operator_config_file
    for path in operator_file.with_name(GENERATIONS_DIRECTORY_NAME).glob("[!.]*"):
        try:
            generation = msgspec.json.decode(path.read_bytes(), type=int)
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: expected a credential's generation: {error}") from None
        key = get_generation_key("box", path.name)
        generations[key] = max(generations.get(key, 0), generation)
    credential_files = [
        read_toml(operator_file, OperatorConfig).credential_file,
        *layout.directory.glob("*/*/credential"),
    ]
    secret = read_secret(config.secret_file)
    for path in credential_files:
        with contextlib.suppress(InputError, AuthenticationError):  # lost, or of a retired key
            identity = verify_credential(secret, read_credential(path))
            key = get_generation_key(identity.role, identity.name)
            known = generations.get(key, 0)
            if max(known, identity.generation) > UNORDERED_GENERATION_MAX or not known:
                generations[key] = max(known, identity.generation)
            elif identity.role == "operator" and identity.generation:
                generations[key] = identity.generation  # a box may have been revoked since
    return {key: generation for key, generation in generations.items() if generation}


def read_coordinator_configs(layout: FleetLayout) -> dict[Path, CoordinatorConfig]:
    paths = layout.list_config_files("coordinator")
    if not paths:
        raise InputError(f"{layout.directory} has no nodes/coordinator-*/config.toml")
    return {path: read_toml(path, CoordinatorConfig) for path in paths}
