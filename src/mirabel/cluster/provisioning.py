"""Write a fleet's keys, certificates and configuration files.

Each directory under `nodes` holds all that one node needs and names its files by relative paths,
so it can be copied to that node's machine. `operator` holds the operator's files and the CA's key.
"""

import contextlib
import functools
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mirabel.box.config import BoxConfig
from mirabel.cluster.enrollment import (
    BOX_TEMPLATE_NAME,
    CA_FILE,
    CREDENTIAL_FILE,
    PRIVATE_MODE,
    TLS_FILES,
    locate_floor_file,
    write_box_files,
    write_node_files,
)
from mirabel.cluster.gateways import add_gateway
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorConfig
from mirabel.cluster.plan import (
    COORDINATOR_COUNTS,
    DEFAULT_BOX_PORT,
    LOOPBACK_HOST,
    BoxPlan,
    FleetPlan,
    choose_listening_host,
    format_box_id,
    format_coordinator_id,
    format_url,
)
from mirabel.common.errors import InputError
from mirabel.common.files import create_directory, lock_directory, sync_directory, write_atomically
from mirabel.common.toml_files import encode_toml, read_toml
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus.bootstrap import BOOTSTRAP_FILE_NAME
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.security.certificates import create_authority, issue_certificate
from mirabel.security.credentials import OPERATOR_NAME, Identity, generate_secret, issue_credential

_WRITER_THREAD_COUNT = 16  # concurrent fsyncs share journal commits
_DIRECTORY_NAMES = ("nodes", "operator", "data", "records")
_INCOMPLETE_MARKER_NAME = ".incomplete"
_SECRET_FILE = Path("secret.key")
_MODEL_FILE = Path("version-1.safetensors")
_VALIDATION_FILE = Path("validation.npz")


def is_etcd_installed() -> bool:
    return shutil.which(EtcdSettings().executable) is not None


def check_coordinator_count(count: int) -> None:
    if count not in COORDINATOR_COUNTS:
        raise InputError(f"the number of coordinators is {count}, expected 1, 3 or 5")


def check_unprovisioned(directory: Path) -> None:
    """Accept the files of a `provision_fleet` that was killed, which the next call replaces."""
    is_complete = FleetLayout(directory).operator_config_file.exists()
    if (directory / _INCOMPLETE_MARKER_NAME).exists() and not is_complete:
        paths = itertools.chain(directory.glob("data/**/*"), directory.glob("records/**/*"))
        if all(path.is_dir() or BOOTSTRAP_FILE_NAME in path.name for path in paths):
            return  # neither a node nor the user has stored anything since
    for name in _DIRECTORY_NAMES:
        if (directory / name).exists():
            raise InputError(f"{directory / name} already exists; choose another directory")


def provision_fleet(directory: Path, plan: FleetPlan, *, bootstrap: bool = False) -> None:
    """With `bootstrap`, also mark each coordinator's data directory on this machine as new."""
    check_coordinator_count(len(plan.coordinators))
    create_directory(directory)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, lock_directory(directory))
        check_unprovisioned(directory)
        _remove_fleet(directory)
        create_directory(directory / _INCOMPLETE_MARKER_NAME)
        try:
            _write_fleet(FleetLayout(directory), plan, bootstrap)
        except BaseException:  # such as Ctrl-C
            _remove_fleet(directory)
            raise
        finally:
            (directory / _INCOMPLETE_MARKER_NAME).rmdir()
            sync_directory(directory)


def _remove_fleet(directory: Path) -> None:
    for name in _DIRECTORY_NAMES:
        shutil.rmtree(directory / name, ignore_errors=True)


def _write_fleet(layout: FleetLayout, plan: FleetPlan, bootstrap: bool) -> None:
    provisioner = _Provisioner(layout, plan)
    for index in range(len(plan.coordinators)):
        config_file = provisioner.write_coordinator(index)
        if bootstrap:
            bootstrap_replica(read_toml(config_file, CoordinatorConfig))
    with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor:
        list(executor.map(provisioner.write_box, range(len(plan.boxes))))
    provisioner.write_authority()
    for gateway in plan.gateways:
        add_gateway(layout, gateway, plan.public_names)
    provisioner.write_operator()


class _Provisioner:
    def __init__(self, layout: FleetLayout, plan: FleetPlan) -> None:
        self._layout = layout
        self._plan = plan
        self._secret = generate_secret()
        self._authority = create_authority(plan.fleet.fleet_id) if plan.tls else None
        self._ca_file = CA_FILE if plan.tls else None
        self._ca_files = {CA_FILE: self._authority.certificate_pem} if self._authority else {}
        self._format_url = functools.partial(format_url, tls=plan.tls)
        self._urls = tuple(self._format_url(item.host, item.port) for item in plan.coordinators)

    def write_coordinator(self, index: int) -> Path:
        plan, coordinator = self._plan, self._plan.coordinators[index]
        node_id = format_coordinator_id(index)
        files = {_SECRET_FILE: self._secret, _MODEL_FILE: plan.initial_model_file.read_bytes()}
        if plan.validation_file is not None:
            files[_VALIDATION_FILE] = plan.validation_file.read_bytes()
        if self._authority is not None:
            hosts = [coordinator.host, LOOPBACK_HOST, *plan.public_names]
            pair = issue_certificate(self._authority, node_id, hosts)
            files |= {
                TLS_FILES.certificate_file: pair.certificate_pem,
                TLS_FILES.key_file: pair.key_pem,
            }
        etcd = EtcdSettings(coordinator.etcd_client_port, coordinator.etcd_peer_port)
        config = CoordinatorConfig(
            id=node_id,
            data_dir=plan.data_root / node_id,
            progress_dir=plan.record_root and plan.record_root / node_id,
            host=choose_listening_host(coordinator.host),
            port=coordinator.port,
            secret_file=_SECRET_FILE,
            initial_model_file=_MODEL_FILE,
            validation_file=_VALIDATION_FILE if plan.validation_file else None,
            start_frozen=plan.start_frozen,
            start_with_small_steps=plan.starts_with_small_steps or None,
            initial_box_count=len(plan.boxes),
            worker_count=plan.worker_count,
            replicas=self._list_replicas(),
            etcd=etcd if len(plan.coordinators) > 1 else None,
            tls=TLS_FILES if plan.tls else None,
            fleet=plan.fleet,
        )
        config_file = self._layout.get_config_file(node_id)
        write_node_files(config_file, config, files | self._ca_files)
        return config_file

    def write_box(self, index: int) -> None:
        config = self._create_box_config(format_box_id(index), self._plan.boxes[index])
        files = self._create_client_files(Identity("box", config.id))
        write_box_files(self._layout.get_config_file(config.id), config, files)

    def write_authority(self) -> None:
        create_directory(self._layout.ca_file.parent)
        if self._authority is not None:
            key_file = self._layout.ca_file.with_name("ca-key.pem")
            write_atomically(key_file, self._authority.key_pem, mode=PRIVATE_MODE)
            write_atomically(self._layout.ca_file, self._ca_files[CA_FILE], mode=PRIVATE_MODE)

    def write_operator(self) -> None:
        config_file = self._layout.operator_config_file
        default_box = BoxPlan(port=DEFAULT_BOX_PORT, device=self._plan.default_device)
        template = self._create_box_config("template", default_box)
        write_atomically(config_file.with_name(BOX_TEMPLATE_NAME), encode_toml(template))
        config = OperatorConfig(
            coordinator_urls=self._urls,
            credential_file=CREDENTIAL_FILE,
            ca_file=self._ca_file,
            public_names=self._plan.public_names or None,
        )
        files = self._create_client_files(Identity("operator", OPERATOR_NAME))
        write_node_files(config_file, config, files)

    def _list_replicas(self) -> tuple[ReplicaAddress, ...]:
        return tuple(
            ReplicaAddress(
                format_coordinator_id(index),
                self._format_url(item.host, item.replica_proxy_port or item.port),
                format_url(item.host, item.etcd_proxy_port or item.etcd_peer_port, tls=True),
            )
            for index, item in enumerate(self._plan.coordinators)
        )

    def _create_box_config(self, box_id: str, box: BoxPlan) -> BoxConfig:
        record_root = self._plan.record_root
        proxy_ports = box.coordinator_proxy_ports or ()
        proxy_urls = tuple(self._format_url(LOOPBACK_HOST, port) for port in proxy_ports)
        gateway_urls = tuple(self._format_url(item.host, item.port) for item in self._plan.gateways)
        public_urls = tuple(itertools.starmap(self._format_url, self._plan.public_addresses))
        return BoxConfig(
            id=box_id,
            data_dir=self._plan.data_root / box_id,
            version_floor_file=record_root and locate_floor_file(record_root, box_id),
            port=box.port,
            coordinator_urls=proxy_urls or public_urls or gateway_urls or self._urls,
            credential_file=CREDENTIAL_FILE,
            ca_file=self._ca_file,
            seed=box.seed,
            device=box.device,
            server=box.server,
            fleet=self._plan.fleet,
        )

    def _create_client_files(self, identity: Identity) -> dict[Path, bytes]:
        credential = issue_credential(self._secret, identity)
        return {CREDENTIAL_FILE: f"{credential}\n".encode()} | self._ca_files
