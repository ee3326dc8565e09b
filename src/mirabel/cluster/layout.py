"""The files in a fleet's directory."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import write_atomically


class Node(msgspec.Struct, kw_only=True):
    id: str
    url: str
    pids: list[int]  # empty while the node is dead; the first is the parent of the others
    data_dir: str


class BoxNode(Node, kw_only=True):
    grpc_url: str | None = None  # as host:port
    server_pid: int = 0
    agent_pid: int = 0
    trainer_pid: int = 0


class ClusterNodes(msgspec.Struct):
    """The content of `cluster.json`."""

    coordinators: list[Node]
    boxes: list[BoxNode]

    def get_node(self, node_id: str) -> Node:
        for node in self.coordinators + self.boxes:
            if node.id == node_id:
                return node
        raise InputError(f"the cluster has no node {node_id!r}")


@dataclass(frozen=True)
class FleetLayout:
    directory: Path

    @property
    def operator_config_file(self) -> Path:
        """Provisioning writes this file last, so it marks a complete fleet."""
        return self.directory / "operator" / "config.toml"

    @property
    def ca_file(self) -> Path:
        return self.directory / "operator" / "ca.pem"

    @property
    def next_secret_file(self) -> Path:
        """This and the next exist from a rotation's `add` to its `retire`."""
        return self.directory / "operator" / "next-secret.key"

    @property
    def next_authority_file(self) -> Path:
        return self.directory / "operator" / "next-ca.pem"

    @property
    def nodes_file(self) -> Path:
        return self.directory / "cluster.json"

    def get_config_file(self, node_id: str) -> Path:
        return self.directory / "nodes" / node_id / "config.toml"

    def has_gateway(self, node_id: str) -> bool:
        return self.get_config_file(node_id) in self.list_config_files("gateway")

    def get_log_file(self, node_id: str) -> Path:
        return self.directory / "logs" / f"{node_id}.log"

    def list_config_files(self, kind: str) -> list[Path]:
        """List the configuration files of one kind of node, such as "box", in index order."""
        paths = self.directory.glob(f"nodes/{kind}-*/config.toml")
        return sorted(paths, key=lambda path: (len(path.parent.name), path))

    def read_nodes(self) -> ClusterNodes:
        try:
            return msgspec.json.decode(self.nodes_file.read_bytes(), type=ClusterNodes)
        except FileNotFoundError:
            raise InputError(f"{self.nodes_file} does not exist: no cluster is running") from None

    def write_nodes(self, nodes: ClusterNodes) -> None:
        write_atomically(self.nodes_file, msgspec.json.encode(nodes), durable=False)
