"""A fleet whose nodes are separate commands, as under an orchestrator."""

import contextlib
import http.client
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import GatewayPlan
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.gateway.config import GatewayConfig
from mirabel.security.tls import create_client_context
from tests.support.clusters import create_plan
from tests.support.commands import COMMAND
from tests.support.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


class Deployment:
    def __init__(self, directory, ports):
        self.directory, self.ports, self.layout = directory, ports, FleetLayout(directory)
        self.replicas = self._read_configs("coordinator", CoordinatorConfig)
        self.gateways = self._read_configs("gateway", GatewayConfig)
        self.urls = {key: item.address.url for key, item in self.replicas.items()}
        self.urls |= {key: item.url for key, item in self.gateways.items()}
        self.operator = OperatorClient(self.layout.operator_config_file)
        self._processes = {}

    def _read_configs(self, kind, config_type):
        paths = self.layout.list_config_files(kind)
        return {path.parent.name: read_toml(path, config_type) for path in paths}

    def start_process(self, name, *command):
        with (self.directory / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_nodes(self, *node_ids, options=()):
        for node_id in node_ids:
            kind, path = node_id.partition("-")[0], self.layout.get_config_file(node_id)
            self.start_process(node_id, *COMMAND, kind, path, *options)

    def start_balancer(self, port, node_ids):
        """Run HAProxy with the shipped configuration, on 127.0.0.2, which is no node's address."""
        text = (DEPLOY_DIRECTORY / "haproxy.cfg").read_text()
        text = text[: text.index("    server ")].replace(":8400", f"127.0.0.2:{port}")
        text = text.replace("/etc/haproxy/mirabel-ca.pem", str(self.layout.ca_file))
        text = text.replace("maxconn 20000", "maxconn 2000")
        text += "".join(f"    server {key} {urlsplit(self.urls[key]).netloc}\n" for key in node_ids)
        (path := self.directory / "haproxy.cfg").write_text(text)
        self.start_process("balancer", "haproxy", "-db", "-f", path)
        self.urls["balancer"] = f"https://127.0.0.2:{port}"
        self.wait_for_route(["balancer"])

    def get_pid(self, name):
        return self._processes[name].pid

    def kill_processes(self, *names):
        for process in [self._processes.pop(name) for name in names]:
            process.kill()
            process.wait()

    def close(self):
        for process in self._processes.values():
            process.terminate()
        for process in self._processes.values():
            process.wait()

    def read_route(self, node_id, path, credential=None):
        """Return the status and the text, or status 0 if the node does not answer."""
        context = create_client_context(self.layout.ca_file)
        address = urlsplit(self.urls[node_id]).netloc
        headers = {"Authorization": f"Bearer {credential}"} if credential else {}
        connection = http.client.HTTPSConnection(address, context=context, timeout=10)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode()
        return 0, ""

    def wait_for_route(self, node_ids, path="/readyz", status=200, text=""):
        def has_reply(node_id):
            actual_status, actual_text = self.read_route(node_id, path)
            return actual_status == status and text in actual_text

        wait_until(lambda: all(map(has_reply, node_ids)), 60)


@contextlib.contextmanager
def create_deployment(directory, gateway_count=0, **options):
    """No node runs yet, and no disk is bootstrapped. `options` are those of `create_plan`."""
    with PortReservation() as ports:
        gateways = tuple(
            GatewayPlan(port=ports.reserve_port(), process_count=2) for _ in range(gateway_count)
        )
        options = {"box_count": 0, "tls": True, "gateways": gateways} | options
        provision_fleet(directory, create_plan(directory, ports, **options))
        with contextlib.closing(Deployment(directory, ports)) as deployment:
            yield deployment
