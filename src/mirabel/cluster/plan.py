"""The description of a fleet from which every node's configuration is generated."""

from dataclasses import dataclass, field
from pathlib import Path

from mirabel.box.config import DeviceSettings
from mirabel.box.serving.settings import ServerSettings
from mirabel.learning.exchange.variants import needs_small_steps
from mirabel.security.tls import is_loopback
from mirabel.wire.fleet import FleetSettings

LOOPBACK_HOST = "127.0.0.1"
COORDINATOR_COUNTS = (1, 3, 5)
DEFAULT_BOX_PORT = 9000
LOCAL_RECORD_ROOT = Path("../../records")  # `records` in the fleet's directory


def format_box_id(index: int) -> str:
    return f"box-{index:04d}"


def format_coordinator_id(index: int) -> str:
    return f"coordinator-{index}"


def format_url(host: str, port: int, tls: bool) -> str:
    authority = f"[{host}]" if ":" in host else host
    return f"{'https' if tls else 'http'}://{authority}:{port}"


def choose_listening_host(host: str) -> str:
    """Return the address to listen on, for a node that others reach at `host`."""
    return host if is_loopback(host) else "::" if ":" in host else "0.0.0.0"


@dataclass(frozen=True, kw_only=True)
class GatewayPlan:
    host: str = LOOPBACK_HOST  # the name or address at which boxes reach it
    port: int
    process_count: int | None = None


@dataclass(frozen=True, kw_only=True)
class CoordinatorPlan:
    host: str = LOOPBACK_HOST  # the name or address at which other nodes reach this replica
    port: int
    etcd_client_port: int
    etcd_peer_port: int
    # Set these if the other replicas connect through a proxy on `host`.
    replica_proxy_port: int | None = None
    etcd_proxy_port: int | None = None


@dataclass(frozen=True, kw_only=True)
class BoxPlan:
    port: int
    device: DeviceSettings = field(default_factory=DeviceSettings)
    server: ServerSettings = field(default_factory=ServerSettings)
    seed: int = 0
    # Set this if the box connects through proxies: one loopback port for each coordinator.
    coordinator_proxy_ports: tuple[int, ...] | None = None


@dataclass(frozen=True, kw_only=True)
class FleetPlan:
    fleet: FleetSettings
    initial_model_file: Path
    validation_file: Path | None
    coordinators: tuple[CoordinatorPlan, ...]
    boxes: tuple[BoxPlan, ...]
    gateways: tuple[GatewayPlan, ...] = ()  # if there are any, boxes connect only to them
    # The hosts and ports of load balancers. If there are any, boxes connect to nothing else.
    public_addresses: tuple[tuple[str, int], ...] = ()
    default_device: DeviceSettings = field(default_factory=DeviceSettings)  # for `enroll`
    tls: bool = False
    start_frozen: bool = False
    shares_small_steps: bool | None = None  # by default, true for one or two boxes
    # Each node's data_dir is a subdirectory of this. A relative path is relative to the node's
    # configuration file; the default is `data` in the fleet's directory.
    data_root: Path = Path("../../data")
    record_root: Path | None = None  # likewise holds each node's second record
    worker_count: int | None = None  # of each coordinator

    @property
    def public_names(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(host for host, _ in self.public_addresses))

    @property
    def starts_with_small_steps(self) -> bool:
        if self.shares_small_steps is None:
            return needs_small_steps(len(self.boxes))
        return self.shares_small_steps
