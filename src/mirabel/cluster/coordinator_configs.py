"""The coordinators' configurations in a fleet's directory."""

import contextlib
from pathlib import Path

from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.security.credentials import (
    AuthenticationError,
    issue_credential,
    read_secret,
    verify_credential,
)


def read_coordinator_configs(layout: FleetLayout) -> dict[Path, CoordinatorConfig]:
    paths = layout.list_config_files("coordinator")
    if not paths:
        raise InputError(f"{layout.directory} has no nodes/coordinator-*/config.toml")
    return {path: read_toml(path, CoordinatorConfig) for path in paths}


def sign_with_promoted_key(layout: FleetLayout, credential: str) -> str:
    """Return a credential that outlasts `retire`, even if its replica still signs with the old key.

    Without a secret in `layout`, or outside a rotation, it is unchanged.
    """
    if secret := read_promoted_secret(layout):
        with contextlib.suppress(AuthenticationError):
            return issue_credential(secret, verify_credential(secret, credential))
    return credential


def read_promoted_secret(layout: FleetLayout) -> bytes | None:
    """Return the directory's secret, if it is between the steps `promote` and `retire`."""
    with contextlib.suppress(InputError):
        new_key = read_secret(layout.next_secret_file)
        secret = read_secret(next(iter(read_coordinator_configs(layout).values())).secret_file)
        if secret.split()[0] == new_key:
            return secret
    return None
