"""The explicit first start of a fleet."""

import re
from pathlib import Path

from mirabel.common.errors import OperationError
from mirabel.common.files import create_directory, write_atomically
from mirabel.coordinator.config import CoordinatorConfig

BOOTSTRAP_FILE_NAME = "bootstrap"


def may_bootstrap(config: CoordinatorConfig) -> bool:
    return (config.data_dir / BOOTSTRAP_FILE_NAME).exists()


def write_bootstrap_mark(config: CoordinatorConfig) -> None:
    """It takes effect only if every replica answers and none shows that the fleet has run."""
    create_directory(config.data_dir)
    write_atomically(config.data_dir / BOOTSTRAP_FILE_NAME, b"1\n")


def is_data_directory_empty(config: CoordinatorConfig) -> bool:
    return all(path.name == "lost+found" for path in config.data_dir.glob("*"))


def has_metadata_or_mark(config: CoordinatorConfig) -> bool:
    """Releases up to 0.4.0 kept the metadata only in etcd's directory."""
    suffix = config.cluster_suffix
    names = (f"metadata{suffix}.copy", f"metadata{suffix}.sqlite", f"etcd{suffix}")
    return may_bootstrap(config) or any((config.data_dir / name).exists() for name in names)


def bootstrap_once(config: CoordinatorConfig, config_directory: Path) -> None:
    """Mark `data_dir` at the first start only, so that `--bootstrap` can stay on a command line.

    A file outside `data_dir` records that start: otherwise the loss of every disk would start a
    new fleet, which reuses version numbers and accepts revoked credentials.
    """
    record_file = config_directory / f"bootstrapped-{config.id}{config.cluster_suffix}"
    if record_file.exists():
        return
    if is_first_start := is_data_directory_empty(config):
        write_bootstrap_mark(config)
    if not has_metadata_or_mark(config):
        return
    try:
        write_atomically(record_file, b"1\n")
    except OSError as error:
        if config.progress_dir:  # the second record also shows that start
            return
        if is_first_start:
            (config.data_dir / BOOTSTRAP_FILE_NAME).unlink()
        raise OperationError(
            f"cannot record the first start in {record_file}: {error.strerror}; remove "
            "--bootstrap, which would start a new fleet after the loss of every disk, and run "
            "`mirabel bootstrap` once if the fleet is new"
        ) from None


def describe_missing_restore_table(config: CoordinatorConfig) -> str | None:
    """Return the remedy if `data_dir` has the metadata of a later restore than `config` names."""
    versions = [
        int(match[1])
        for path in config.data_dir.glob("*")
        if (match := re.fullmatch(r"(?:etcd|metadata)-(\d+)(?:\.sqlite|\.copy)?", path.name))
    ]
    if (version := max(versions, default=0)) <= config.restored_version:
        return None
    return f"the data in data_dir needs a [restore] table with first_version = {version}"
