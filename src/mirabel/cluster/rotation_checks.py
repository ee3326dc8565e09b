"""Refuses a step of a rotation that would lock out a node, because the last one is unfinished.

A replica that does not answer is not checked, so the keys of a stopped fleet can be rotated.
"""

import contextlib
import itertools
from collections.abc import Iterator

import msgspec

from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import (
    CredentialRefusedError,
    OperatorClient,
    create_replica_client,
)
from mirabel.cluster.rotation import Step
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.fleet.mismatches import LISTED_ID_COUNT_MAX, format_ids
from mirabel.coordinator.fleet.releases import is_old_release
from mirabel.security.certificates import list_key_ids
from mirabel.security.credentials import (
    AuthenticationError,
    compute_key_id,
    read_credential,
    read_secret,
    verify_credential,
)
from mirabel.wire.operator import KEYS_PATH, DeployedKeys, ReplicaStatus


def check_secret_step(layout: FleetLayout, step: Step) -> None:
    if step == "add" or not layout.next_secret_file.exists():
        return
    new_key = read_secret(layout.next_secret_file)
    deployed = _read_deployed_keys(layout)
    _check_replicas({x: y.secret_ids for x, y in deployed.items()}, compute_key_id(new_key), step)
    if step == "retire" and deployed:
        client = OperatorClient(layout.operator_config_file)
        try:
            verify_credential(new_key, read_credential(client.config.credential_file))
        except AuthenticationError:
            raise InputError(
                "`retire` would lock the operator out; run `rotate operator`"
            ) from None
        box_ids = _iterate_boxes_on_old_key(layout, client, new_key)
        if listed_ids := list(itertools.islice(box_ids, LISTED_ID_COUNT_MAX)):
            raise InputError(
                f"`retire` would lock out boxes with a credential of the old key, such as "
                f"{', '.join(listed_ids)}; `enroll` or `revoke` each of them first"
            )


def check_authority_step(layout: FleetLayout, step: Step) -> None:
    _check_releases(layout)
    if step != "add" and layout.next_authority_file.exists():
        [new_id] = list_key_ids(layout.next_authority_file.read_bytes())
        deployed = _read_deployed_keys(layout)
        _check_replicas({url: keys.authority_ids for url, keys in deployed.items()}, new_id, step)


def _check_releases(layout: FleetLayout) -> None:
    """Under a new authority, a box refuses a node that sends no attestations."""
    versions: dict[str, str | None] = {}
    with contextlib.suppress(InputError, OperationError):  # the credential may be lost
        for status in OperatorClient(layout.operator_config_file).get_statuses().values():
            if isinstance(status, ReplicaStatus):
                gateways = [item for item in status.gateways if item.state != "revoked"]
                versions |= {item.id: item.software_version for item in gateways}
                versions[status.id] = status.software_version
    if old_ids := [key for key, version in versions.items() if is_old_release(version)]:
        raise InputError(f"upgrade these nodes before `rotate authority`: {format_ids(old_ids)}")


def _check_replicas(key_ids: dict[str, tuple[str, ...]], new_id: str, step: Step) -> None:
    """`key_ids` are by URL, with the one that signs first."""
    previous_step, count = ("add", None) if step == "promote" else ("promote", 1)
    if urls := [url for url, ids in key_ids.items() if new_id not in ids[:count]]:
        raise InputError(
            f"run the step {previous_step!r}, deploy its files and restart these replicas before "
            f"{step!r}: {', '.join(urls)}"
        )


def _read_deployed_keys(layout: FleetLayout) -> dict[str, DeployedKeys]:
    client, keys = create_replica_client(layout), {}
    for url in client.config.coordinator_urls:
        try:
            reply = client.send_request(url, "GET", KEYS_PATH)
        except CredentialRefusedError:
            keys[url] = DeployedKeys((), ())
        except OperationError:
            continue  # it is down, or runs release 0.5.0
        else:
            keys[url] = msgspec.json.decode(reply, type=DeployedKeys)
    return keys


def _iterate_boxes_on_old_key(
    layout: FleetLayout, client: OperatorClient, new_key: bytes
) -> Iterator[str]:
    """Yield each box that has reported, and whose valid credential here needs the old key."""
    secret = read_secret(next(iter(read_coordinator_configs(layout).values())).secret_file)
    old_keys = b" ".join(key for key in secret.split() if key != new_key)
    boxes = client.list_boxes()
    active_ids = {box.id for box in boxes if box.state not in ("revoked", "never_reported")}
    for path in sorted(layout.directory.glob("*/*/credential")):
        with contextlib.suppress(InputError, AuthenticationError):
            identity = verify_credential(old_keys, read_credential(path))
            if identity.name in active_ids and (
                client.read_box_snapshot(identity.name).generation == identity.generation
            ):
                yield identity.name
