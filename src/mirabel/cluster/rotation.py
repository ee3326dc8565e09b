"""Replace the keys and certificates in a fleet's directory.

Replacing a root of trust takes three steps, each of which must reach every node before the next:
`add` trusts the new key, `promote` signs with it, and `retire` stops trusting the old one. The new
key stays in the operator's directory until then, so each step can be repeated safely.
"""

import contextlib
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

from mirabel.cluster.change_records import ChangeRecords, KeyKind
from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.enrollment import CA_FILE, PRIVATE_MODE
from mirabel.cluster.intents import Intent, IntentLog
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorConfig, create_replica_client
from mirabel.cluster.plan import LOOPBACK_HOST
from mirabel.cluster.retired_keys import read_key_ids
from mirabel.cluster.superseded_keys import supersede_old_keys
from mirabel.common.errors import InputError
from mirabel.common.files import write_atomically
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.gateway.config import GatewayConfig
from mirabel.security.attestations import choose_common_name
from mirabel.security.certificates import (
    REPLICA_HOST,
    ROTATED_UNIT,
    KeyPair,
    create_authority,
    has_rotated_issuer,
    issue_certificate,
    list_key_ids,
)
from mirabel.security.credentials import (
    OPERATOR_NAME,
    Identity,
    compute_key_id,
    generate_secret,
    issue_credential,
    read_secret,
)
from mirabel.security.tls import is_loopback

Step = Literal["add", "promote", "retire"]

_CERTIFICATE_PATTERN = re.compile(rb"-+BEGIN CERTIFICATE.*?END CERTIFICATE-+", re.DOTALL)


def rotate_secret(layout: FleetLayout, step: Step) -> list[Path]:
    """Rotate the secret behind every credential and etcd's certificates. Return changed files."""
    paths = [config.secret_file for config in read_coordinator_configs(layout).values()]
    pending_file = layout.next_secret_file
    if step == "retire" and not pending_file.exists() and len(read_secret(paths[0]).split()) == 1:
        return paths
    new_key = _load_pending_key(pending_file, step, generate_secret).strip()
    keys = _order_keys(read_secret(paths[0]).split(), new_key, step)
    if step == "retire":
        _record_retirement(layout, "secret", compute_key_id(new_key))
    _write_keys(paths, keys)
    for config in _read_gateway_configs(layout) if step == "promote" else ():
        credential = issue_credential(new_key, Identity("gateway", config.id))
        write_atomically(config.credential_file, f"{credential}\n".encode(), mode=PRIVATE_MODE)
        paths.append(config.credential_file)
    if step == "retire":
        pending_file.unlink()
    return paths


def rotate_authority(layout: FleetLayout, step: Step) -> list[Path]:
    """Rotate the certificate authority. Return the changed files."""
    certificates = _CERTIFICATE_PATTERN.findall(read_authority(layout).certificate_pem)
    fleet_id = next(iter(read_coordinator_configs(layout).values())).fleet.fleet_id

    def create_pem() -> bytes:
        authority = create_authority(fleet_id)
        return authority.certificate_pem + authority.key_pem

    pending_file = layout.next_authority_file
    paths = [layout.ca_file, *sorted(layout.directory.glob(f"*/*/{CA_FILE}"))]
    recorded = ChangeRecords(layout.operator_config_file).read_ca_files()
    for path in sorted(recorded - {path.resolve() for path in paths}):
        # An output directory may have been removed, or reused for another fleet.
        if path.is_file() and any(item in path.read_bytes() for item in certificates):
            paths.append(path)
    if step == "retire" and not pending_file.exists() and len(certificates) == 1:
        return paths
    pending_pem = _load_pending_key(pending_file, step, create_pem)
    [new_certificate] = _CERTIFICATE_PATTERN.findall(pending_pem)
    certificates = _order_keys(certificates, new_certificate, step)
    if step == "retire":
        _record_retirement(layout, "authority", *list_key_ids(new_certificate))
    _write_keys(paths, certificates)
    if step == "promote":
        key_pem = _CERTIFICATE_PATTERN.sub(b"", pending_pem).lstrip()
        write_atomically(_get_authority_key_file(layout), key_pem, mode=PRIVATE_MODE)
        paths += renew_certificates(layout, is_rotated=True)
    elif step == "retire":
        pending_file.unlink()
    return paths


def renew_certificates(layout: FleetLayout, is_rotated: bool = False) -> list[Path]:
    """Issue each coordinator and gateway a new key and certificate for its URL and public names."""
    authority, public_names, paths = read_authority(layout), read_public_names(layout), []
    replicas, gateways = read_coordinator_configs(layout).values(), _read_gateway_configs(layout)
    if gateways:
        check_gateway_hosts(next(iter(replicas)), public_names)
    nodes = [(item.id, item.tls, item.address.url, False) for item in replicas]
    nodes += [(item.id, item.tls, item.url, True) for item in gateways]
    for config in replicas:
        with contextlib.suppress(OSError, ValueError):  # a lost certificate must be replaceable
            is_rotated |= bool(
                config.tls and has_rotated_issuer(config.tls.certificate_file.read_bytes())
            )
    unit = ROTATED_UNIT if is_rotated else None
    for node_id, tls, url, is_gateway in nodes:
        if tls is not None:
            other_hosts = [] if is_gateway else [REPLICA_HOST]
            hosts = [urlsplit(url).hostname or LOOPBACK_HOST, *other_hosts, *public_names]
            name = choose_common_name(node_id, is_gateway)
            pair = issue_certificate(authority, name, hosts, unit=unit)
            write_atomically(tls.key_file, pair.key_pem, mode=PRIVATE_MODE)
            write_atomically(tls.certificate_file, pair.certificate_pem, mode=PRIVATE_MODE)
            paths += [tls.key_file, tls.certificate_file]
    return paths


def read_public_names(layout: FleetLayout) -> tuple[str, ...]:
    return read_toml(layout.operator_config_file, OperatorConfig).public_names or ()


def check_gateway_hosts(coordinator: CoordinatorConfig, hosts: Iterable[str]) -> None:
    replica_hosts = [urlsplit(item.url).hostname for item in coordinator.replicas]
    for host in hosts:
        if host.lower() in replica_hosts and not is_loopback(host):
            raise InputError(
                f"{host} is a coordinator's host, for which a gateway must get no certificate; "
                "that coordinator runs gateways of its own"
            )


def _read_gateway_configs(layout: FleetLayout) -> list[GatewayConfig]:
    """Omit each gateway that this directory has revoked, since it must get no new key."""
    configs = [read_toml(path, GatewayConfig) for path in layout.list_config_files("gateway")]
    records = ChangeRecords(layout.operator_config_file).read_boxes() if configs else {}
    intents = IntentLog(layout.operator_config_file).read_intents().values()
    revoked_ids = {key for key, record in records.items() if record.entry.revoked}
    revoked_ids |= {intent.name for intent in intents if intent.is_revocation}
    return [config for config in configs if config.id not in revoked_ids]


def rotate_operator_credential(layout: FleetLayout) -> list[Path]:
    """Revoke the operator's credential and write a new one. The old one may be lost."""
    supersede_old_keys(layout)
    client = create_replica_client(layout)
    credential = client.replace_credential(
        Intent("operator", OPERATOR_NAME),
        lambda: client.send_with_failover("POST", "/v1/replica/operator-credential").decode(),
    )
    write_atomically(client.config.credential_file, f"{credential}\n".encode(), mode=PRIVATE_MODE)
    return [client.config.credential_file]


def _record_retirement(layout: FleetLayout, kind: KeyKind, new_id: str) -> None:
    for key_id in set(read_key_ids(layout, kind)) - {new_id}:
        ChangeRecords(layout.operator_config_file).write_retired_key(kind, key_id)


def _order_keys(keys: list[bytes], new_key: bytes, step: Step) -> list[bytes]:
    """Return the keys after `step`. The first one signs."""
    if step == "add":
        return keys if new_key in keys else [*keys, new_key]
    if step == "promote":
        return [new_key, *(key for key in keys if key != new_key)]
    if keys[0] != new_key:
        raise InputError("the new key does not sign yet; run the step 'promote' before 'retire'")
    return [new_key]


def _load_pending_key(path: Path, step: Step, create_key: Callable[[], bytes]) -> bytes:
    if not path.exists():
        if step != "add":
            raise InputError(f"{path} does not exist; run the step 'add' before {step!r}")
        write_atomically(path, create_key(), mode=PRIVATE_MODE)
    return path.read_bytes()


def _write_keys(paths: list[Path], keys: list[bytes]) -> None:
    for path in paths:
        write_atomically(path, b"\n".join(keys) + b"\n", mode=PRIVATE_MODE)


def read_authority(layout: FleetLayout) -> KeyPair:
    key_file = _get_authority_key_file(layout)
    if not key_file.exists():
        raise InputError(f"{key_file} does not exist; only `mirabel init` creates a fleet with TLS")
    return KeyPair(layout.ca_file.read_bytes(), key_file.read_bytes())


def _get_authority_key_file(layout: FleetLayout) -> Path:
    return layout.ca_file.with_name("ca-key.pem")
