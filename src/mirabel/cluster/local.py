"""Start, inspect and stop a cluster of real processes on this machine."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Self

from mirabel.box.config import BoxConfig
from mirabel.cluster import control
from mirabel.cluster.layout import ClusterNodes, FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import CoordinatorPlan, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import check_coordinator_count, is_etcd_installed, provision_fleet
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import lock_directory
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig


def check_local_coordinator_count(count: int) -> None:
    check_coordinator_count(count)
    if count > 1 and not is_etcd_installed():
        raise InputError(f"{count} coordinators need etcd 3.4 or later on PATH; 1 does not")


def plan_local_coordinator(ports: PortReservation) -> CoordinatorPlan:
    return CoordinatorPlan(
        port=ports.reserve_port(),
        etcd_client_port=ports.reserve_port(),
        etcd_peer_port=ports.reserve_port(),
    )


def reserve_stored_ports(layout: FleetLayout, ports: PortReservation) -> None:
    """Reserve the port of every listener of the stopped cluster in `layout`."""
    # If the cluster is running, the error should name its directory and not one of its ports.
    os.close(lock_directory(layout.directory))
    for path in layout.list_config_files("coordinator"):
        replica = read_toml(path, CoordinatorConfig)
        ports.reserve_stored_port(replica.port)
        if replica.etcd is not None:
            ports.reserve_stored_port(replica.etcd.client_port)
            ports.reserve_stored_port(replica.etcd.peer_port)
    for path in layout.list_config_files("box"):
        ports.reserve_stored_port(read_toml(path, BoxConfig).port)


class LocalCluster:
    """A context manager that runs the fleet in `directory`.

    With a `plan`, the fleet is provisioned first; without one, it resumes. `hooks_class` names a
    subclass of `ClusterHooks`, as "module:class". Each box gets `cores_per_box` cores to itself,
    or shares all with 0. With None, native boxes get their own if the machine has enough.
    """

    def __init__(
        self,
        directory: Path,
        plan: FleetPlan | None = None,
        hooks_class: str | None = None,
        cores_per_box: int | None = 0,
    ) -> None:
        self.layout = FleetLayout(directory.absolute())
        self._plan = plan
        self._launcher_options = {"--hooks-class": hooks_class, "--cores-per-box": cores_per_box}
        self._launcher: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        """Return once every node is ready."""
        if self._plan is not None:
            check_local_coordinator_count(len(self._plan.coordinators))
            provision_fleet(self.layout.directory, self._plan, bootstrap=True)
            self._plan = None
        # A fresh interpreter, so that the nodes inherit none of this process's memory or sockets.
        # Its own process group keeps Ctrl-C from reaching the nodes out of order.
        options = self._launcher_options.items()
        arguments = [f"{name}={value}" for name, value in options if value is not None]
        self._launcher = subprocess.Popen(
            [
                sys.executable,
                "-P",
                "-m",
                "mirabel.cluster.launcher",
                self.layout.directory,
                *arguments,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        try:
            outcome = self._read_launcher_line()
            if outcome != control.SUCCESS:
                raise OperationError(outcome)
        except BaseException:
            self.stop()
            raise

    def wait(self) -> None:
        """Block while the cluster runs. A signal handler's exception ends the wait."""
        raise OperationError(self._read_launcher_line())

    def stop(self) -> None:
        """Return once every process of the cluster has exited."""
        if self._launcher is None:
            return
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
        try:
            self._launcher.terminate()
            self._launcher.communicate()
            self._launcher = None
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)

    @contextlib.contextmanager
    def use_shared_cores(self) -> Iterator[None]:
        """Keep the calling thread, and whatever it starts in the block, off the boxes' cores."""
        if self._launcher is None:
            raise OperationError("the cluster is not running")
        previous_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, os.sched_getaffinity(self._launcher.pid))
        try:
            yield
        finally:
            os.sched_setaffinity(0, previous_cores)

    def read_nodes(self) -> ClusterNodes:
        return self.layout.read_nodes()

    def restart_node(self, node_id: str) -> None:
        """Start a killed node again. It may not be ready yet when this returns."""
        control.request_restart(self.layout.directory, node_id)

    def create_operator_client(self) -> OperatorClient:
        return OperatorClient(self.layout.operator_config_file)

    def _read_launcher_line(self) -> str:
        if self._launcher is None or self._launcher.stdout is None:
            raise OperationError("the cluster is not running")
        line = self._launcher.stdout.readline().decode().strip()
        return line or "the launcher exited unexpectedly"

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
