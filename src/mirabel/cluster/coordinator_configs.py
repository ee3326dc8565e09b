"""The coordinators' configurations in a fleet's directory."""

from pathlib import Path

from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig


def read_coordinator_configs(layout: FleetLayout) -> dict[Path, CoordinatorConfig]:
    paths = layout.list_config_files("coordinator")
    if not paths:
        raise InputError(f"{layout.directory} has no nodes/coordinator-*/config.toml")
    return {path: read_toml(path, CoordinatorConfig) for path in paths}
