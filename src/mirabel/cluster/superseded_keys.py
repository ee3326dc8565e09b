"""Ends the old key's right to commands, long before `retire` may end the boxes' credentials."""

import contextlib
import logging

import msgspec
from msgspec.structs import replace

from mirabel.cluster.coordinator_configs import read_promoted_secret
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorConfig, create_replica_client
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.fleet.access import SUPERSEDED_KEYS_PREFIX
from mirabel.coordinator.storage.backup import BackupIndex
from mirabel.security.credentials import (
    AuthenticationError,
    compute_key_id,
    read_credential,
    verify_credential,
)
from mirabel.wire.operator import KEYS_PATH, DeployedKeys

logger = logging.getLogger(__name__)


def supersede_old_keys(layout: FleetLayout) -> None:
    """Nothing changes while a replica may sign with an old key, since its peers would refuse it."""
    if (secret := read_promoted_secret(layout)) is None:
        return
    client, key_id = create_replica_client(layout), compute_key_id(secret.split()[0])
    try:
        for url in client.config.coordinator_urls:
            keys = msgspec.json.decode(
                client.send_request(url, "GET", KEYS_PATH), type=DeployedKeys
            )
            if keys.secret_ids[0] != key_id:
                raise OperationError(f"{url} signs with the old key")
        for url in client.config.coordinator_urls:
            client.send_request(url, "POST", f"{KEYS_PATH}/{key_id}")
    except OperationError as error:
        logger.warning(
            "The old secret may still run commands. Repeat `rotate operator` once every replica "
            "is up, with release 0.8.0 or later and the files of `promote`: %s",
            error,
        )


def merge_superseded_keys(layout: FleetLayout, index: BackupIndex) -> BackupIndex:
    """A restore gives every replica the secret of `layout`, so the backup's record is obsolete."""
    items = index.generations.items()
    generations = {key: x for key, x in items if not key.startswith(SUPERSEDED_KEYS_PREFIX)}
    if secret := read_promoted_secret(layout):
        new_key, *old_keys = secret.split()
        credential_file = read_toml(layout.operator_config_file, OperatorConfig).credential_file
        with contextlib.suppress(InputError, AuthenticationError):  # it needs the old key
            verify_credential(new_key, read_credential(credential_file))
            generations |= {SUPERSEDED_KEYS_PREFIX + compute_key_id(key): 1 for key in old_keys}
    return replace(index, generations=generations)
