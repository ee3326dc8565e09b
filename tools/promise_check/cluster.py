"""A cluster under `mirabel up`, controlled through commands, `cluster.json` and signals."""

import asyncio
import contextlib
import errno
import json
import os
import re
import shutil
import signal
import ssl
import sys
import time
from asyncio.subprocess import DEVNULL, PIPE
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from tools.promise_check.history import Command, Fault, History
from tools.promise_check.label_observer import LabelObserver

ROUND_PERIOD_S = 3.0
RECOVERY_TIMEOUT_S = 45.0
_CHUNK_BYTES = 256 << 10
EXECUTABLE = Path(sys.executable).with_name("mirabel")
_WORKER_MODULES = {"mirabel.gateway", "mirabel.coordinator.transport.worker"}  # and that of 0.4.0


class RecoveryError(Exception):
    """The cluster did not reach a state that it must reach."""


async def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise RecoveryError(f"timed out after {RECOVERY_TIMEOUT_S:g} s until {description}")
        await asyncio.sleep(0.02)


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    # A pid of 0 would signal the caller's process group.
    for pid in (pid for pid in pids if pid > 0):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def has_exited(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def get_process_role(pid: int) -> str | None:
    """Return "etcd" or "worker" for such a child of a replica."""
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        if process.name() == "etcd":
            return "etcd"
        if _WORKER_MODULES & {*process.cmdline()}:
            return "worker"
    return None


def copy_extents(source: str, target: str) -> None:
    """Copy without readahead or holes. With `cp`, each etcd log holds a core for 50 ms."""
    with Path(source).open("rb", 0) as reader, Path(target).open("wb", 0) as writer:
        os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        writer.truncate(os.fstat(reader.fileno()).st_size)
        try:
            while True:
                writer.seek(reader.seek(reader.tell(), os.SEEK_DATA))
                writer.write(reader.read(_CHUNK_BYTES))
        except OSError as error:
            if error.errno != errno.ENXIO:  # no data follows
                raise


async def replace_directory(source: Path | None, target: Path) -> None:
    """Make `target` a copy of `source`, or empty if `source` is `None`."""
    if target.exists():
        await asyncio.to_thread(shutil.rmtree, target)
    target.mkdir(parents=True, mode=0o700)
    if source is not None:
        await asyncio.to_thread(
            shutil.copytree, source, target, copy_function=copy_extents, dirs_exist_ok=True
        )


class Cluster:
    def __init__(self, directory: Path, history: History) -> None:
        self.directory = directory / "cluster"
        self.nodes_file = self.directory / "cluster.json"
        self.history = history
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.snapshot_directory = directory / "snapshots"
        self.executable = EXECUTABLE  # of the operator
        self.worker_count = int(os.environ.get("MIRABEL_WORKER_COUNT") or 0)  # of each replica
        self.label_observers: dict[str, LabelObserver] = {}
        self._process: asyncio.subprocess.Process | None = None
        self._nodes: dict[str, dict] = {}

    def get_node(self, node_id: str) -> dict:
        with contextlib.suppress(FileNotFoundError):
            content = json.loads(self.nodes_file.read_bytes())
            self._nodes = {node["id"]: node for node in content["coordinators"] + content["boxes"]}
        return self._nodes[node_id]

    def get_config_file(self, node_id: str) -> Path:
        return self.directory / "nodes" / node_id / "config.toml"

    def read_stored_version(self, box_id: str) -> int:
        names = [path.name for path in self.list_files(box_id, "models/[0-9]*.safetensors")]
        return max((int(name.split("-")[0]) for name in names), default=0)

    def observe_labels(self) -> None:
        for box_id in self.list_node_ids("box"):
            paths = Path(self.get_node(box_id)["data_dir"]), self.directory / f"logs/{box_id}.log"
            self.label_observers[box_id] = LabelObserver(self.history, box_id, *paths)

    @contextlib.contextmanager
    def change_disk(self, node_id: str) -> Iterator[None]:
        """Enter this to replace or damage the files of a dead node."""
        if observer := self.label_observers.get(node_id):
            observer.end_disk()
        yield
        if observer:
            observer.begin_disk()

    def list_node_ids(self, prefix: str = "") -> list[str]:
        self.get_node("coordinator-0")
        return [node_id for node_id in self._nodes if node_id.startswith(prefix)]

    def list_pids(self, replica_id: str, *roles: str) -> list[int]:
        """Return the processes with `roles`: "main", "etcd" or "worker". With none, return all."""
        return [
            pid
            for index, pid in enumerate(self.get_node(replica_id)["pids"])
            if not roles or (get_process_role(pid) if index else "main") in roles
        ]

    async def wait_for_workers(self, replica_id: str) -> None:
        await wait_until(
            lambda: len(self.list_pids(replica_id, "worker")) == self.worker_count,
            f"cluster.json lists {self.worker_count} workers of {replica_id}",
        )

    def list_files(self, node_id: str, pattern: str) -> list[Path]:
        """Return the matches in the node's `data_dir` and its second record. "floor" is a box's."""
        records = self.directory / "records"
        if pattern == "floor":
            return list(records.glob(f"{node_id}.floor"))
        directories = Path(self.get_node(node_id)["data_dir"]), records / node_id
        return [path for directory in directories for path in sorted(directory.glob(pattern))]

    async def remove_second_records(self) -> None:
        """Start again from empty disks, with the configuration that `init` writes by default."""
        await self.stop()
        for name in ("data", "records"):
            await replace_directory(None, self.directory / name)
        for path in self.directory.glob("nodes/*/config.toml"):
            path.write_text(re.sub("(progress_dir|version_floor_file) = .*", "", path.read_text()))
            if path.parent.name.startswith("coordinator"):
                await (
                    await asyncio.create_subprocess_exec(
                        EXECUTABLE, "bootstrap", path, stdout=DEVNULL
                    )
                ).wait()
        await self.start()

    async def start(self, *options: object) -> None:
        arguments = map(str, ["up", "--data-dir", self.directory, *options])
        self._process = await asyncio.create_subprocess_exec(EXECUTABLE, *arguments, stdout=PIPE)
        while not (line := await self._process.stdout.readline()).startswith(b"Ready"):
            if not line:
                raise RecoveryError(f"`mirabel up` exited with status {await self._process.wait()}")
        if "--tls" in options:
            self.tls_context.load_verify_locations(self.directory / "operator/ca.pem")

    async def stop(self) -> None:
        if self._process is not None and self._process.returncode is None:
            self._process.terminate()
            if exit_status := await self._process.wait():
                raise RecoveryError(f"`mirabel up` exited with status {exit_status} on SIGTERM")

    async def close(self) -> None:
        await self.stop()

    async def run_command(self, *arguments: object, options: tuple = ("--json",)) -> Command:
        words, started_s = list(map(str, arguments)), time.monotonic()
        process = await asyncio.create_subprocess_exec(
            self.executable,
            *words,
            "--data-dir",
            self.directory,
            *options,
            stdout=PIPE,
            stderr=PIPE,
        )
        output, error = await process.communicate()
        parsed = json.loads(output) if output and "--json" in options else None
        command = Command(
            words, started_s, time.monotonic(), process.returncode, parsed, error.decode()
        )
        self.history.commands.append(command)
        return command

    def begin_fault(self, node_id: str, kind: str) -> Fault:
        self.history.faults.append(fault := Fault(node_id, kind, time.monotonic()))
        return fault

    def kill_process(self, node_id: str, kind: str, pid: int) -> None:
        """Kill a process that its node restarts."""
        fault = self.begin_fault(node_id, kind)
        send_signal([pid], signal.SIGKILL)
        fault.end_s = time.monotonic()

    async def pause_processes(
        self, node_id: str, kind: str, pids: list[int], until: asyncio.Future | float
    ) -> None:
        """Stop `pids` for `until` seconds, or until that future is done."""
        fault = self.begin_fault(node_id, kind)
        send_signal(pids, signal.SIGSTOP)
        try:
            await (until if asyncio.isfuture(until) else asyncio.sleep(until))
        finally:
            send_signal(pids, signal.SIGCONT)
            fault.end_s = time.monotonic()

    async def stop_node(self, node_id: str, kind: str = "kill") -> Fault:
        pids = self.get_node(node_id)["pids"]
        fault = self.begin_fault(node_id, kind)
        if kind == "terminate":
            send_signal(pids[:1], signal.SIGTERM)
        else:
            send_signal(pids[:1] if kind == "kill_main" else pids, signal.SIGKILL)
        await wait_until(lambda: all(map(has_exited, pids)), f"{node_id} exits")
        return fault

    async def restart_node(self, fault: Fault, disk: str) -> None:
        await self.prepare_disk(fault, disk)
        await self.start_node(fault)

    async def start_node(self, fault: Fault) -> None:
        listening = asyncio.create_task(self.end_fault_when_listening(fault))
        command = await self.run_command("restart", fault.node_id, options=())
        if command.exit_status:
            listening.cancel()
            raise RecoveryError(f"`mirabel restart {fault.node_id}` failed: {command.error}")
        await listening

    async def prepare_disk(self, fault: Fault, disk: str) -> None:
        """Leave the dead node's disk "kept", "empty" or "old". A kept one is the next old one."""
        fault.disk = disk
        data_directory = Path(self.get_node(fault.node_id)["data_dir"])
        snapshot = self.snapshot_directory / fault.node_id
        if disk == "kept":
            await replace_directory(data_directory, snapshot)
        else:
            with self.change_disk(fault.node_id):
                await replace_directory(None if disk == "empty" else snapshot, data_directory)

    async def end_fault_when_listening(self, fault: Fault) -> None:
        """Wait for any reply, since a socket can listen before its server runs."""
        address = urlsplit(self.get_node(fault.node_id)["url"])
        context = self.tls_context if address.scheme == "https" else None
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(
                    address.hostname, address.port, ssl=context
                )
                with contextlib.closing(writer):
                    writer.write(b"GET /v2/health/live HTTP/1.1\r\nHost: node\r\n\r\n")
                    if await reader.read(1):
                        fault.end_s = time.monotonic()
                        return
            await asyncio.sleep(0.01)
