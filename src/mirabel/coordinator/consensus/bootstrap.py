"""The explicit first start of a fleet."""

import re

from mirabel.coordinator.config import CoordinatorConfig

BOOTSTRAP_FILE_NAME = "bootstrap"


def may_bootstrap(config: CoordinatorConfig) -> bool:
    return (config.data_dir / BOOTSTRAP_FILE_NAME).exists()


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
