"""A fleet from `mirabel init`, with TLS and a network namespace for each node, as in the runbook.

It writes a `cluster.json` like that of `mirabel up`, so the same faults and clients apply.
"""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import tomli_w

from tools.promise_check.cluster import (
    EXECUTABLE,
    Cluster,
    RecoveryError,
    has_exited,
    send_signal,
    wait_until,
)
from tools.promise_check.history import Fault, History
from tools.promise_check.model import BOX_IDS
from tools.promise_check.network import Network

TLS_BOX_IDS = BOX_IDS[1::2]
STORING_BOX_IDS = BOX_IDS[1:3]  # these keep frames on their disks
_CORE_COUNTS = (2, 1, 2, 1)  # of each native box
_POLL_INTERVAL_S = 0.05


def list_children(pid: int) -> list[int]:
    """Return them oldest first."""
    children = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            children += map(int, (thread / "children").read_text().split())
    return children


def is_idle_priority(pid: int) -> bool:
    with contextlib.suppress(ProcessLookupError):
        return os.sched_getscheduler(pid) == os.SCHED_IDLE
    return False


class Deployment(Cluster):
    def __init__(
        self,
        directory: Path,
        history: History,
        gateway_count: int,
        old_executable: Path | None = None,
    ) -> None:
        """With `old_executable`, the fleet starts on that release."""
        super().__init__(directory, history)
        node_ids = [f"coordinator-{index}" for index in range(history.replica_count)]
        node_ids += [*(f"gateway-{index}" for index in range(gateway_count)), *BOX_IDS]
        self.network = Network(node_ids)
        self.executable = old_executable or EXECUTABLE
        self.worker_count = self.worker_count or 2
        self.node_executables = dict.fromkeys(node_ids, self.executable)
        self._processes: dict[str, subprocess.Popen] = {}
        self._dropped_links: Counter[tuple[str, str]] = Counter()
        self._watcher: asyncio.Task | None = None
        for node_id, address in self.network.addresses.items():
            is_box = node_id in BOX_IDS
            scheme = "http" if is_box and node_id not in TLS_BOX_IDS else "https"
            self._nodes[node_id] = {
                "id": node_id,
                "url": f"{scheme}://{address}:{9000 if is_box else 8400}",
                "data_dir": str(self.directory / "data" / node_id),
                "pids": [],
            }

    def get_node(self, node_id: str) -> dict:
        return dict(self._nodes[node_id])

    async def create(self, options: list[object], label_log_bytes_max: int | None) -> None:
        words = ["init", "--output-dir", self.directory, "--node-data-dir", self.directory / "data"]
        words += ["--second-record-dir", self.directory / "records", *options]
        for kind in ("coordinator", "gateway"):
            for node_id in self.list_node_ids(kind):
                words += [f"--{kind}", self.network.addresses[node_id]]
        subprocess.run([self.executable, *map(str, words)], check=True, stdout=subprocess.DEVNULL)
        for name in ("data", "records", "logs"):
            (self.directory / name).mkdir(exist_ok=True)
        for node_id in self.list_node_ids("gateway"):  # it stays empty
            Path(self._nodes[node_id]["data_dir"]).mkdir()
        self.tls_context.load_verify_locations(self.directory / "operator/ca.pem")
        self._configure_boxes(label_log_bytes_max)
        for node_id in self.list_node_ids("gateway"):
            path = self.get_config_file(node_id)
            path.write_text(f"process_count = {self.worker_count}\n{path.read_text()}")
        if "native" in options:
            cores = 6 * sorted(os.sched_getaffinity(0))
            for box_id, count in zip(BOX_IDS, _CORE_COUNTS, strict=True):
                self._nodes[box_id]["cores"], cores = cores[:count], cores[count:]
        await self._bootstrap_replicas()
        self._watcher = asyncio.create_task(self._watch_processes())
        await self.start()
        await asyncio.gather(*map(self._wait_for_model, BOX_IDS))

    async def _wait_for_model(self, box_id: str) -> None:
        log_file = self.directory / "logs" / f"{box_id}.log"
        await wait_until(lambda: "model_swapped" in log_file.read_text(), f"{box_id} serves")

    def _configure_boxes(self, label_log_bytes_max: int | None) -> None:
        for box_id in BOX_IDS:
            path, address = self.get_config_file(box_id), self.network.addresses[box_id]
            config = tomllib.loads(path.read_text()) | {"host": address}
            if label_log_bytes_max:
                config["label_log_bytes_max"] = label_log_bytes_max
            if box_id in TLS_BOX_IDS:
                config["server"] |= {"certificate_file": "certificate.pem", "key_file": "key.pem"}
                self._create_certificate(box_id)
            else:
                config["server"] |= {"allow_plaintext": True}
            if box_id in STORING_BOX_IDS:
                config["server"]["stored_frames"] = {"sample_fraction": 1.0}
            path.write_text(tomli_w.dumps(config))
            self._nodes[box_id]["credential"] = path.with_name("label-credential").read_text()

    def _create_certificate(self, box_id: str) -> None:
        path = self.get_config_file(box_id).with_name("certificate.pem")
        command = f"openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out {path.name}"
        command += f" -subj /CN=box -addext subjectAltName=IP:{self.network.addresses[box_id]}"
        subprocess.run(command.split(), cwd=path.parent, check=True, capture_output=True)
        self.tls_context.load_verify_locations(path)
        self._nodes[box_id]["certificate_file"] = str(path)

    async def _bootstrap_replicas(self) -> None:
        for node_id in self.list_node_ids("coordinator"):
            command = [self.executable, "bootstrap", self.get_config_file(node_id)]
            await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)

    async def start(self, *options: object) -> None:
        for node_id in self._nodes:
            self._spawn_node(node_id)
        faults = [Fault(node_id, "start", 0) for node_id in self._nodes]
        await asyncio.gather(*map(self._wait_for_listener, faults))
        await wait_until(
            lambda: all(self._nodes[item].get("trainer_pid") for item in BOX_IDS),
            "every box has a trainer",
        )

    async def stop(self) -> None:
        for prefix in ("box", "gateway", "coordinator"):
            nodes = [self.get_node(item) for item in self.list_node_ids(prefix)]
            pids = [pid for node in nodes for pid in node["pids"]]
            send_signal(pids, signal.SIGCONT)
            send_signal([pid for node in nodes for pid in node["pids"][:1]], signal.SIGTERM)
            try:
                await wait_until(lambda p=pids: all(map(has_exited, p)), f"each {prefix} exits")
            finally:
                send_signal([pid for pid in pids if not has_exited(pid)], signal.SIGKILL)
        self._update_nodes()

    async def close(self) -> None:
        await self.stop()
        if self._watcher:
            self._watcher.cancel()
        self.network.close()

    async def start_node(self, fault: Fault) -> None:
        self._spawn_node(fault.node_id)
        await self._wait_for_listener(fault)

    async def _wait_for_listener(self, fault: Fault) -> None:
        process = self._processes[fault.node_id]
        listening = asyncio.create_task(self.end_fault_when_listening(fault))
        try:
            await wait_until(
                lambda: listening.done() or process.poll() is not None, f"{fault.node_id} listens"
            )
            if not listening.done():
                raise RecoveryError(f"{fault.node_id} exited with status {process.returncode}")
        finally:
            listening.cancel()

    def _spawn_node(self, node_id: str) -> None:
        words = self.network.get_command_prefix(node_id)
        if cores := self._nodes[node_id].get("cores"):
            words += ["taskset", "-c", ",".join(map(str, cores))]
        words += [self.node_executables[node_id], node_id.split("-")[0]]
        with (self.directory / "logs" / f"{node_id}.log").open("ab") as log:
            self._processes[node_id] = subprocess.Popen(
                [*words, self.get_config_file(node_id)],
                stdout=log,
                stderr=log,
                env=os.environ | {"MIRABEL_WORKER_COUNT": str(self.worker_count)},
            )
        self._update_nodes()

    async def _watch_processes(self) -> None:
        while True:
            self._update_nodes()
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _update_nodes(self) -> None:
        previous = json.dumps(self._nodes)
        for node_id, process in self._processes.items():
            node = self._nodes[node_id]
            if process.poll() is not None:
                node["pids"] = []
                continue
            children = list_children(process.pid)
            node["pids"] = [process.pid, *children]
            if node_id in BOX_IDS and children:
                node["pids"] += list_children(children[0])  # the server's decoders
                node["server_pid"] = children[0]
                for pid in children[1:]:
                    node["trainer_pid" if is_idle_priority(pid) else "agent_pid"] = pid
        if json.dumps(self._nodes) != previous:
            boxes = [self._nodes[item] for item in BOX_IDS]
            boxes = [box if "server_pid" in box else box | {"pids": []} for box in boxes]
            temporary_file = self.nodes_file.with_suffix(".tmp")
            temporary_file.write_text(json.dumps({"boxes": boxes}))
            temporary_file.replace(self.nodes_file)

    async def stop_node(self, node_id: str, kind: str = "kill") -> Fault:
        self._update_nodes()
        return await super().stop_node(node_id, kind)

    def list_decoders(self, box_id: str) -> list[int]:
        return list_children(self._nodes[box_id]["server_pid"])

    @contextlib.asynccontextmanager
    async def cut_links(
        self, source_ids: Iterable[str], target_ids: Iterable[str], is_one_way: bool = False
    ) -> AsyncIterator[None]:
        """Drop the packets from each source to each target and, unless `is_one_way`, back."""
        source_ids, target_ids = list(source_ids), list(target_ids)
        links = {(a, b) for a in source_ids for b in target_ids if a != b}
        links |= set() if is_one_way else {(b, a) for a, b in links}
        faults = [self.begin_fault(item, "cut_off") for item in source_ids]
        self._change_links(links, 1)
        try:
            yield
        finally:
            self._change_links(links, -1)
            for fault in faults:
                fault.end_s = time.monotonic()

    def _change_links(self, links: set[tuple[str, str]], change: int) -> None:
        """Faults overlap, so a link is restored only by the last one that cut it."""
        targets = defaultdict(list)
        for source_id, target_id in links:
            self._dropped_links[source_id, target_id] += change
            if self._dropped_links[source_id, target_id] == (change > 0):
                targets[source_id].append(target_id)
        apply = self.network.drop_packets if change > 0 else self.network.deliver_packets
        for source_id, target_ids in targets.items():
            apply(source_id, target_ids)
