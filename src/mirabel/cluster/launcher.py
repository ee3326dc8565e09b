"""The parent of every node in a local cluster: `python -m mirabel.cluster.launcher DIR`.

Nodes are forked from this process, so they share its imported code. It prints one line when the
cluster is ready or has failed, keeps `cluster.json` current, and restarts a dead node on request.
It stops the cluster on SIGTERM, or when its standard input closes.
"""

import argparse
import contextlib
import os
import pkgutil
import select
import signal
import socket
import struct
import sys
import time
from collections import deque
from pathlib import Path

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY, raise_priority
from mirabel.box.supervisor import run_box
from mirabel.cluster import control
from mirabel.cluster.cores import assign_cores
from mirabel.cluster.forking import NodeForker
from mirabel.cluster.hooks import ClusterHooks
from mirabel.cluster.layout import BoxNode, ClusterNodes, FleetLayout, Node
from mirabel.cluster.plan import LOOPBACK_HOST, format_url
from mirabel.cluster.readiness import check_node_ready
from mirabel.common.cores import restrict_cores_to_quota
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import lock_directory
from mirabel.common.logs import configure_logging
from mirabel.common.processes import adopt_orphans, list_child_pids, raise_open_file_limit
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.bootstrap import (
    describe_missing_restore_table,
    has_metadata_or_mark,
)
from mirabel.coordinator.main import run_coordinator

_POLL_INTERVAL_S = 0.1
_START_TIMEOUT_S = 180.0
_EXIT_TIMEOUT_S = 3.0
_STOP_TIMEOUT_S = 10.0  # beyond the deadline, within which a box answers what it has admitted
# Below the priority of a native server, which a gate that fills every core would make late.
_COORDINATOR_NICENESS = -2
# A box's supervisor, server, agent and trainer. A pipe write of this size is atomic.
_BOX_PIDS = struct.Struct("4i")


class Launcher:
    def __init__(
        self, layout: FleetLayout, hooks_class: str | None, cores_per_box: int | None
    ) -> None:
        self._layout = layout
        create_hooks = pkgutil.resolve_name(hooks_class) if hooks_class else ClusterHooks
        self._hooks: ClusterHooks = create_hooks(layout.directory)
        self._box_hooks: dict[str, BoxHooks] = {}
        self._configs: dict[str, BoxConfig | CoordinatorConfig] = {}
        self._cluster = ClusterNodes(coordinators=[], boxes=[])
        self._read_configs()
        self._box_cores = self._assign_cores(cores_per_box)
        self._nodes = {node.id: node for node in self._cluster.coordinators + self._cluster.boxes}
        self._nodes_by_pid: dict[int, Node] = {}
        self._lock = lock_directory(layout.directory)
        self._listener = control.create_listener(layout.directory)
        self._pids_reader, self._pids_writer = os.pipe()
        os.set_blocking(self._pids_reader, False)
        self._changed = False
        self._stop_requested = False
        self._forker = NodeForker(self._configs[self._cluster.coordinators[0].id].fleet)

    def run(self) -> None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, self._request_stop)
        self._layout.nodes_file.unlink(missing_ok=True)
        try:
            self._check_replica_data()
            self._start_nodes(self._cluster.coordinators)
            self._start_nodes(self._cluster.boxes)
            self._update_processes()
            self._publish_nodes()
            print(control.SUCCESS, flush=True)
            self._serve_requests()
        finally:
            self._layout.nodes_file.unlink(missing_ok=True)
            self._stop_nodes(self._cluster.boxes)
            self._stop_nodes(self._cluster.coordinators)
            _kill_descendants()

    def _check_replica_data(self) -> None:
        """Replicas with no data would wait until the start's timeout."""
        configs = [item for item in self._configs.values() if isinstance(item, CoordinatorConfig)]
        if not any(map(has_metadata_or_mark, configs)):
            raise OperationError(
                describe_missing_restore_table(configs[0])
                or f"{configs[0].data_dir} has no data; restore a backup or bootstrap a fleet"
            )

    def _request_stop(self, *_: object) -> None:
        self._stop_requested = True

    def _read_configs(self) -> None:
        for path in self._layout.list_config_files("coordinator"):
            replica = read_toml(path, CoordinatorConfig)
            url = format_url(LOOPBACK_HOST, replica.port, replica.tls is not None)
            data_dir = str(replica.data_dir.resolve())
            self._configs[replica.id] = replica
            self._cluster.coordinators.append(
                Node(id=replica.id, url=url, pids=[], data_dir=data_dir)
            )
        for path in self._layout.list_config_files("box"):
            box = read_toml(path, BoxConfig)
            url = format_url(LOOPBACK_HOST, box.port, tls=False)
            data_dir = str(box.data_dir.resolve())
            self._configs[box.id] = box
            self._box_hooks[box.id] = self._hooks.create_box_hooks(box)
            grpc_url = f"{LOOPBACK_HOST}:{box.port}" if box.server.grpc else None
            node = BoxNode(id=box.id, url=url, grpc_url=grpc_url, pids=[], data_dir=data_dir)
            self._cluster.boxes.append(node)
        if not self._cluster.coordinators:
            raise InputError(f"{self._layout.directory} holds no coordinator configuration")

    def _assign_cores(self, cores_per_box: int | None) -> dict[str, list[int]]:
        """Move this process, and so the coordinators, off the cores that are returned by box id."""
        boxes = [config for config in self._configs.values() if isinstance(config, BoxConfig)]
        if cores_per_box is None and any(box.device.kind == "metered" for box in boxes):
            cores_per_box = 0
        if any(box.device.kind == "native" for box in boxes):
            restrict_cores_to_quota()
        assignment = assign_cores(os.sched_getaffinity(0), len(boxes), cores_per_box)
        os.sched_setaffinity(0, assignment.shared_cores)
        return {box.id: cores for box, cores in zip(boxes, assignment.box_cores, strict=True)}

    def _start_nodes(self, nodes: list[Node] | list[BoxNode]) -> None:
        """Start `nodes` and wait until all are ready."""
        for node in nodes:
            self._fork_node(node)
        deadline = time.monotonic() + _START_TIMEOUT_S
        pending = deque(nodes)
        while pending:
            if check_node_ready(self._layout, pending[0]):
                pending.popleft()
                continue
            self._wait_for_input()
            self._update_processes()
            if self._stop_requested:
                raise OperationError("the cluster was stopped while it was starting")
            for node in nodes:
                if not node.pids:
                    raise OperationError(f"{node.id} exited: {self._read_log_tail(node)}")
            if time.monotonic() > deadline:
                raise OperationError(
                    f"{pending[0].id} was not ready after {_START_TIMEOUT_S:g} s: "
                    f"{self._read_log_tail(pending[0])}"
                )

    def _read_log_tail(self, node: Node) -> str:
        path = self._layout.get_log_file(node.id)
        last_line = path.read_text(errors="replace").strip().rpartition("\n")[2]
        return f"{path} ends with {last_line[-1000:]}"

    def _fork_node(self, node: Node) -> None:
        pid = self._forker.fork_node(self._configs[node.id], self._run_node)
        node.pids = [pid]
        self._nodes_by_pid[pid] = node
        self._changed = True

    def _run_node(self, config: BoxConfig | CoordinatorConfig) -> None:
        self._listener.close()
        os.close(self._lock)
        os.close(self._pids_reader)
        log_file = self._layout.get_log_file(config.id)
        log_file.parent.mkdir(exist_ok=True)
        with log_file.open("ab") as log, Path(os.devnull).open("rb") as null:
            for target, source in enumerate((null, log, log)):
                os.dup2(source.fileno(), target)
        configure_logging(config.id, config.log_level)
        if isinstance(config, BoxConfig):
            os.sched_setaffinity(0, self._box_cores[config.id])
            run_box(config, self._box_hooks[config.id], self._send_box_pids)
        else:
            self._hooks.on_coordinator_started(config)
            _raise_coordinator_priority(len(self._cluster.boxes))
            run_coordinator(config)

    def _send_box_pids(self, server_pid: int, agent_pid: int, trainer_pid: int) -> None:
        message = _BOX_PIDS.pack(os.getpid(), server_pid, agent_pid, trainer_pid)
        os.write(self._pids_writer, message)

    def _update_processes(self) -> None:
        with contextlib.suppress(BlockingIOError):
            messages = os.read(self._pids_reader, _BOX_PIDS.size << 12)
            for pids in _BOX_PIDS.iter_unpack(messages):
                if isinstance(box := self._nodes_by_pid.get(pids[0]), BoxNode):
                    box.pids = [pid for pid in pids if pid > 0]
                    # A dead process keeps its pid: a script that signals 0 hits its own group.
                    box.server_pid = pids[1] or box.server_pid
                    box.agent_pid = pids[2] or box.agent_pid
                    box.trainer_pid = pids[3] or box.trainer_pid
                    self._changed = True
        with contextlib.suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                if node := self._nodes_by_pid.pop(pid, None):
                    node.pids = []
                    self._changed = True
        for node in self._cluster.coordinators:
            if node.pids and (children := list_child_pids(node.pids[0])) != node.pids[1:]:
                node.pids[1:] = children
                self._changed = True

    def _publish_nodes(self) -> None:
        if self._changed:
            self._layout.write_nodes(self._cluster)
            self._changed = False

    def _wait_for_input(self, *sources: socket.socket) -> bool:
        """Wait for at most one poll interval, and return whether one of `sources` is readable."""
        readable, _, _ = select.select(
            [sys.stdin, self._pids_reader, *sources], [], [], _POLL_INTERVAL_S
        )
        self._stop_requested |= sys.stdin in readable
        return any(source in readable for source in sources)

    def _serve_requests(self) -> None:
        while not self._stop_requested:
            if self._wait_for_input(self._listener):
                with self._listener.accept()[0] as connection, contextlib.suppress(OSError):
                    connection.settimeout(1.0)
                    node_id = connection.recv(control.MESSAGE_BYTES_MAX).decode(errors="replace")
                    connection.send(self._restart_node(node_id).encode())
            self._update_processes()
            self._publish_nodes()

    def _restart_node(self, node_id: str) -> str:
        node = self._nodes.get(node_id)
        if node is None:
            return f"the cluster has no node {node_id!r}"
        # The request may directly follow the signal that killed the node. Its children are killed
        # with it, and hold its port and its data directory until they have exited.
        if not self._wait_for_exit([node], _EXIT_TIMEOUT_S):
            return f"{node_id} is still running as pid {node.pids[0]}"
        # `restore` edits the file. With the earlier one, a replica would start a new fleet.
        try:
            config_class = type(self._configs[node_id])
            self._configs[node_id] = read_toml(self._layout.get_config_file(node_id), config_class)
        except InputError as error:
            return str(error)
        self._fork_node(node)
        self._publish_nodes()
        return control.SUCCESS

    def _wait_for_exit(self, nodes: list[Node] | list[BoxNode], timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while True:
            self._update_processes()
            running = any(node.pids for node in nodes)
            orphans = set(list_child_pids(os.getpid())) - self._nodes_by_pid.keys()
            if not (running or orphans) or time.monotonic() > deadline:
                return not running
            time.sleep(0.01)

    def _stop_nodes(self, nodes: list[Node] | list[BoxNode]) -> None:
        self._update_processes()
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                if node.pids:
                    os.kill(node.pids[0], signal.SIGTERM)
                for pid in node.pids:
                    os.kill(pid, signal.SIGCONT)
        deadline_ms = max((self._configs[node.id].fleet.deadline_ms for node in nodes), default=0)
        self._wait_for_exit(nodes, _STOP_TIMEOUT_S + deadline_ms / 1000)


def _kill_descendants() -> None:
    while children := list_child_pids(os.getpid()):
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)


def _raise_coordinator_priority(box_count: int) -> None:
    """Stand in for the replica's own machine: it yields to the servers, and to nothing else.

    Among 1,000 real-time servers, a normal thread spends 70% of its time in a run queue even while
    cores are idle (journal/full-size-runs.md). On a small host, real-time replicas would starve
    the agents.
    """
    is_large = box_count >= 300 and len(os.sched_getaffinity(0)) >= 16
    raise_priority(_COORDINATOR_NICENESS, SERVER_REAL_TIME_PRIORITY - 1 if is_large else None)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("--hooks-class")
    parser.add_argument("--cores-per-box", type=int)
    options = parser.parse_args()
    sys.path.append(str(Path.cwd()))  # the model's module may be in the working directory
    adopt_orphans()
    raise_open_file_limit()
    try:
        Launcher(FleetLayout(options.directory), options.hooks_class, options.cores_per_box).run()
    except (InputError, OperationError, OSError) as error:
        with contextlib.suppress(BrokenPipeError):
            print(error, flush=True)
        sys.exit(1)


if __name__ == "__main__":
    main()
