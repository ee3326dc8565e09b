"""Add and list the gateways that run on machines of their own."""

import contextlib
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path

from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.enrollment import CA_FILE, CREDENTIAL_FILE, TLS_FILES, write_node_files
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import GatewayPlan, choose_listening_host, format_url
from mirabel.cluster.rotation import check_gateway_hosts, read_authority, read_public_names
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.gateway.config import GatewayConfig
from mirabel.security.certificates import issue_certificate
from mirabel.security.credentials import Identity, issue_credential, read_secret
from mirabel.wire.operator import GatewayState, GatewayStatus, ReplicaStatus


def add_gateway(
    layout: FleetLayout, plan: GatewayPlan, public_names: Sequence[str] | None = None
) -> Path:
    """Return the new configuration file. No replica has to run, or to restart.

    Each gateway gets an id that no directory of the fleet has, so a revoked one stays revoked.
    """
    coordinator = next(iter(read_coordinator_configs(layout).values()))
    hosts = [plan.host, *(read_public_names(layout) if public_names is None else public_names)]
    if coordinator.tls:
        check_gateway_hosts(coordinator, hosts)
    paths = (layout.get_config_file(f"gateway-{index}") for index in itertools.count())
    config_file = next(path for path in paths if not path.parent.exists())
    gateway_id = config_file.parent.name
    credential = issue_credential(
        read_secret(coordinator.secret_file), Identity("gateway", gateway_id)
    )
    files = {CREDENTIAL_FILE: f"{credential}\n".encode()}
    if coordinator.tls is not None:
        authority = read_authority(layout)
        pair = issue_certificate(authority, gateway_id, hosts)
        files[TLS_FILES.certificate_file], files[TLS_FILES.key_file] = (
            pair.certificate_pem,
            pair.key_pem,
        )
        files[CA_FILE] = authority.certificate_pem
    config = GatewayConfig(
        id=gateway_id,
        url=format_url(plan.host, plan.port, coordinator.tls is not None),
        host=choose_listening_host(plan.host),
        port=plan.port,
        coordinator_urls=tuple(item.url for item in coordinator.replicas),
        credential_file=CREDENTIAL_FILE,
        process_count=plan.process_count,
        allow_plaintext=coordinator.allow_plaintext,
        tls=TLS_FILES if coordinator.tls else None,
    )
    write_node_files(config_file, config, files)
    return config_file


def list_gateway_statuses(
    client: OperatorClient, statuses: Iterable[ReplicaStatus | Exception]
) -> tuple[GatewayStatus, ...]:
    """Return each gateway's newest status. The replicas omit one that never reported."""
    reported = [
        gateway for item in statuses if isinstance(item, ReplicaStatus) for gateway in item.gateways
    ]
    reported.sort(key=lambda item: -(item.last_contact_age_s or 0.0))
    gateways = {item.id: item for item in reported}
    layout = FleetLayout(client.config_file.absolute().parent.parent)
    for path in layout.list_config_files("gateway"):
        if path.parent.name not in gateways:
            with contextlib.suppress(InputError, OperationError):  # the rest of `status` matters
                config = read_toml(path, GatewayConfig)
                is_revoked = client.read_box_snapshot(config.id).entry.revoked
                state: GatewayState = "revoked" if is_revoked else "silent"
                gateways[config.id] = GatewayStatus(id=config.id, url=config.url, state=state)
    return tuple(gateways[key] for key in sorted(gateways))
