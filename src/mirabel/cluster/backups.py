"""Take a backup of a running fleet, and prepare its coordinators to start from one."""

import re
import time
import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec

from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import compute_digest, open_replacement, write_atomically
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.backup import INDEX_NAME, BackupIndex, BackupReader
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.storage.blobs import BlobKey

BACKUP_FILE_NAME = "backup.zip"
_RESTORE_TABLE_PATTERN = re.compile(r"^\s*\[restore\].*?(?=^\s*\[|\Z)", re.MULTILINE | re.DOTALL)

TrackProgress = Callable[[list[BlobKey]], Iterable[BlobKey]]


def write_backup(client: OperatorClient, path: Path, track: TrackProgress = iter) -> BackupIndex:
    """Replace `path` once the backup is complete and every blob matches its digest."""
    index_bytes = client.send_with_failover("GET", "/v1/backup")
    index = msgspec.json.decode(index_bytes, type=BackupIndex)
    # The next commit prunes the oldest manifest and one model, so models and old blobs go first.
    keys = sorted(set(index.catalog.list_keys()), key=lambda key: key.round)
    keys.sort(key=lambda key: key.kind == "manifest" and key != index.catalog.manifests[0])
    with open_replacement(path, mode=0o600) as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr(INDEX_NAME, index_bytes)
        for key in track(keys):
            route = f"/v1/backup/{key.round}/{key.digest}/{key.kind}"
            content = client.send_with_failover("GET", route)
            if compute_digest(content) != key.digest:
                raise OperationError(f"the download of {key.file_name} does not match its digest")
            compression = zipfile.ZIP_DEFLATED if key.kind == "manifest" else zipfile.ZIP_STORED
            archive.writestr(key.file_name, content, compression, compresslevel=1)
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
    first_version = first_version or int(time.time())
    for config in configs.values():
        if config.restore and first_version <= config.restore.first_version:
            raise InputError(
                f"first_version = {first_version} must exceed that of the previous restore, "
                f"{config.restore.first_version}"
            )
    with BackupReader(backup_file, next(iter(configs.values()))) as backup:
        backup.check_first_version(first_version)
        for key in backup.index.catalog.list_keys():
            backup.read_blob(key)
    content = backup_file.read_bytes()
    table = f'[restore]\nbackup_file = "{BACKUP_FILE_NAME}"\nfirst_version = {first_version}\n'
    for config_file in configs:
        write_atomically(config_file.with_name(BACKUP_FILE_NAME), content, mode=0o600)
        # Editing the text preserves the operator's comments and the relative paths.
        text = _RESTORE_TABLE_PATTERN.sub("", config_file.read_text(encoding="utf-8-sig"))
        write_atomically(config_file, f"{text.rstrip()}\n\n{table}".encode())
    for config in local_configs:
        bootstrap_replica(config)
    return first_version


def read_coordinator_configs(layout: FleetLayout) -> dict[Path, CoordinatorConfig]:
    paths = layout.list_config_files("coordinator")
    if not paths:
        raise InputError(f"{layout.directory} has no nodes/coordinator-*/config.toml")
    return {path: read_toml(path, CoordinatorConfig) for path in paths}
