"""A coordinator replica's configuration file."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.structs import (
    Identifier,
    NonNegativeInt,
    Port,
    PositiveFloat,
    PositiveInt,
    Settings,
)
from mirabel.security.tls import check_url, is_loopback
from mirabel.wire.fleet import FleetSettings

WorkerCount = Annotated[int, msgspec.Meta(ge=0, le=64)]


class ReplicaAddress(Settings, frozen=True):
    """Where the other replicas reach one replica."""

    id: Identifier
    url: str
    etcd_peer_url: str | None = None  # only its host and port count: etcd always uses mutual TLS


class EtcdSettings(Settings, frozen=True):
    client_port: Port = 2379  # on 127.0.0.1
    peer_port: Port = 2380  # on the replica's `host`
    executable: str = "etcd"
    # Failover takes one to two of these. Keep it above ten round trips between replicas.
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=100, le=50_000)] = 500

    @property
    def request_timeout_s(self) -> float:
        """Long enough for an election, and for several round trips between replicas."""
        return max(1.0, 2 * self.election_timeout_ms / 1000)


class TlsSettings(Settings, frozen=True):
    ca_file: Path
    certificate_file: Path
    key_file: Path


class RestoreSettings(Settings, frozen=True):
    """Written by `mirabel restore`. Keep it: it distinguishes the disks of the previous cluster."""

    backup_file: Path  # read only until the restore is committed
    first_version: PositiveInt


class CoordinatorConfig(Settings, frozen=True, kw_only=True):
    id: Identifier
    data_dir: Path
    host: str = "127.0.0.1"
    port: Port = 8400
    secret_file: Path  # the key that signs and verifies credentials
    initial_model_file: Path  # version 1
    validation_file: Path | None = None
    manifest_retention_days: PositiveFloat = 90.0
    start_frozen: bool = False  # applies only at bootstrap
    start_with_small_steps: bool | None = None  # likewise; see `mirabel small-steps`
    # `init` or `up` wrote the credentials of box-0000 and up, which `join` must not take over.
    # Without the count, as before 0.5.0, it takes no id of that form.
    initial_box_count: NonNegativeInt | None = None
    # On storage that is never restored together with data_dir. It proves that data_dir is current,
    # so the replica restarts without hearing from its peers. Off by default because it needs a
    # second device and two more fsyncs per group commit; see journal/safe-rejoin.md.
    progress_dir: Path | None = None
    allow_plaintext: bool = False  # permits HTTP off loopback, for a network that is encrypted
    # Serves /metrics and the dashboard's figures with no credential even if `host` is not loopback.
    # Off by default, since buses reach this port over a public network. Turn it on behind a proxy
    # that controls access. See journal/dashboard.md.
    public_monitoring: bool = False
    # Gateway processes; with 0 the replica's own does that work. By default there is one for each
    # core, up to 4, and none if `host` is loopback. See journal/gateways.md.
    worker_count: WorkerCount | None = None
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    replicas: tuple[ReplicaAddress, ...]  # every replica, including this one
    etcd: EtcdSettings | None = None  # required with more than one replica
    tls: TlsSettings | None = None
    fleet: FleetSettings
    restore: RestoreSettings | None = None

    @property
    def restored_version(self) -> int:
        return self.restore.first_version if self.restore else 0

    @property
    def cluster_suffix(self) -> str:
        """Ends the names of the metadata files, so that files from before a restore are ignored."""
        return f"-{self.restore.first_version}" if self.restore else ""

    @property
    def address(self) -> ReplicaAddress:
        return next(replica for replica in self.replicas if replica.id == self.id)

    @property
    def peers(self) -> tuple[ReplicaAddress, ...]:
        return tuple(replica for replica in self.replicas if replica.id != self.id)


def check_listener(host: str, tls: TlsSettings | None, allow_plaintext: bool) -> None:
    if tls is None and not allow_plaintext and not is_loopback(host):
        raise InputError(
            f"host = {host!r} is not loopback; add a [tls] table, or set allow_plaintext = true"
        )


def check_config(config: CoordinatorConfig) -> None:
    """Refuse inconsistent replica settings, and plaintext off loopback."""
    replica_ids = [replica.id for replica in config.replicas]
    if config.id not in replica_ids or len(set(replica_ids)) < len(replica_ids):
        raise InputError(f"replicas: ids {replica_ids} must be unique and include {config.id!r}")
    if config.peers and config.etcd is None:
        raise InputError(f"etcd: the table is required with {len(replica_ids)} replicas")
    for replica in config.replicas:
        check_url(replica.url, allow_plaintext=config.allow_plaintext)
        if config.etcd is not None:
            if replica.etcd_peer_url is None:
                raise InputError(f"replicas: etcd_peer_url is missing for {replica.id!r}")
            check_url(replica.etcd_peer_url, allow_plaintext=True)
    check_listener(config.host, config.tls, config.allow_plaintext)
    progress_dir = config.progress_dir
    if progress_dir and progress_dir.resolve().is_relative_to(config.data_dir.resolve()):
        raise InputError(f"progress_dir = '{progress_dir}' must be outside data_dir")
