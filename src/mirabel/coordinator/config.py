"""A coordinator replica's configuration file."""

from pathlib import Path
from typing import Literal

from mirabel.common.structs import Identifier, Port, Settings
from mirabel.wire.fleet import FleetSettings


class ReplicaAddress(Settings, frozen=True):
    """Where the other replicas reach one replica."""

    id: Identifier
    url: str
    etcd_peer_url: str | None = None


class EtcdSettings(Settings, frozen=True):
    client_port: Port = 2379
    peer_port: Port = 2380
    executable: str = "etcd"


class TlsSettings(Settings, frozen=True):
    ca_file: Path
    certificate_file: Path
    key_file: Path


class CoordinatorConfig(Settings, frozen=True, kw_only=True):
    id: Identifier
    data_dir: Path
    host: str = "127.0.0.1"
    port: Port = 8400
    secret_file: Path  # the key that signs and verifies credentials
    initial_model_file: Path  # version 1
    validation_file: Path | None = None
    start_frozen: bool = False  # applies only at bootstrap
    progress_file: Path | None = None  # on separate storage; proves that data_dir is current
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    replicas: tuple[ReplicaAddress, ...]  # every replica, including this one
    etcd: EtcdSettings | None = None  # required with more than one replica
    tls: TlsSettings | None = None
    fleet: FleetSettings
