"""Keeps a restore from deploying a secret or an authority that a rotation has retired."""

from collections.abc import Collection

from mirabel.cluster.change_records import ChangeRecords, KeyKind
from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError
from mirabel.coordinator.storage.backup import BackupIndex
from mirabel.security.certificates import list_key_ids
from mirabel.security.credentials import compute_key_id, read_secret


def read_key_ids(layout: FleetLayout, kind: KeyKind) -> tuple[str, ...]:
    """Return the keys that a directory would deploy."""
    config = next(iter(read_coordinator_configs(layout).values()))
    if kind == "secret":
        return tuple(map(compute_key_id, read_secret(config.secret_file).split()))
    return list_key_ids(config.tls.ca_file.read_bytes()) if config.tls else ()


def check_retired_keys(layout: FleetLayout, other: FleetLayout) -> None:
    records = ChangeRecords(other.operator_config_file)
    for kind in ("secret", "authority"):
        if records.read_retired_keys(kind).keys() & read_key_ids(layout, kind):
            raise InputError(
                f"{other.directory} has retired the {kind} of {layout.directory}; restore with "
                f"--data-dir {other.directory} --records-from {layout.directory}"
            )


def check_backup_keys(layout: FleetLayout, index: BackupIndex) -> None:
    """Refuse a directory that has missed a rotation from before the backup."""
    records = ChangeRecords(layout.operator_config_file)
    saved: dict[KeyKind, tuple[str, ...]] = {
        "secret": index.keys.secret_ids,
        "authority": index.keys.authority_ids,
    }
    for kind, saved_ids in saved.items():
        own_ids, retired = read_key_ids(layout, kind), records.read_retired_keys(kind)
        has_later_rotation = any(
            key in saved_ids or time_s > index.created_at_s for key, time_s in retired.items()
        )
        if has_later_rotation or not (saved_ids and own_ids):
            continue
        if saved_ids[0] not in own_ids or _has_missed_retire(layout, kind, saved_ids):
            raise InputError(
                f"the fleet had replaced the {kind} of {layout.directory} before this backup; "
                "restore in the directory that rotated it. If that is lost, first run the "
                f"steps of `rotate {kind}` here"
            )


def _has_missed_retire(layout: FleetLayout, kind: KeyKind, saved_ids: Collection[str]) -> bool:
    path = layout.next_secret_file if kind == "secret" else layout.next_authority_file
    if not path.exists():
        return False
    new_id = (
        compute_key_id(read_secret(path))
        if kind == "secret"
        else list_key_ids(path.read_bytes())[0]
    )
    return set(saved_ids) == {new_id}
