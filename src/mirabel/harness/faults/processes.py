"""Kills, pauses and restarts the nodes of a local cluster. Faults may overlap on one node."""

import asyncio
import contextlib
import functools
import signal
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import Literal, cast, get_args
from urllib.parse import urlsplit

import psutil

from mirabel.cluster.layout import BoxNode, Node
from mirabel.cluster.local import LocalCluster
from mirabel.common.errors import OperationError
from mirabel.common.processes import list_child_pids
from mirabel.coordinator.transport.gateway_pool import GATEWAY_MODULE
from mirabel.harness.faults import periodic_stop

# "trainer" is a box's training side: its agent and its trainer. "member" is a replica's etcd.
Scope = Literal["node", "trainer", "supervisor", "member"]

_POLL_INTERVAL_S = 0.02
_PID_REFRESH_INTERVAL_S = 0.25
_TIMEOUT_S = 60.0


class ProcessController:
    """Every method runs on one event loop."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._crash_counts: Counter[str] = Counter()
        self._pause_counts: Counter[tuple[str, Scope]] = Counter()
        self._starting_ids: set[str] = set()
        self._stopper_inputs: dict[asyncio.StreamWriter, Sequence[str]] = {}  # with their node ids

    def read_nodes(self, node_ids: Iterable[str]) -> list[Node]:
        cluster = self._cluster.read_nodes()
        nodes = {node.id: node for node in cluster.coordinators + cluster.boxes}
        return [nodes[node_id] for node_id in node_ids]

    async def wait_for_restarts(self, node_ids: Sequence[str]) -> None:
        """Wait until no node is part-way through a restart, when its pids are not all known."""
        await _wait_until(lambda: self._starting_ids.isdisjoint(node_ids), "a restart")

    def pause(self, node_ids: Sequence[str], scope: Scope) -> None:
        self._pause_counts.update((node_id, scope) for node_id in node_ids)
        self._apply_pauses(node_ids)

    def resume(self, node_ids: Sequence[str], scope: Scope) -> None:
        self._pause_counts.subtract((node_id, scope) for node_id in node_ids)
        self._apply_pauses(node_ids)

    @contextlib.asynccontextmanager
    async def pause_temporarily(self, node_id: str, scope: Scope) -> AsyncIterator[None]:
        """Pause a node, and enter once the signal has taken effect."""
        await self.wait_for_restarts([node_id])
        self.pause([node_id], scope)
        try:
            pids = _list_pids(self.read_nodes([node_id])[0], scope)
            await _wait_for_status(pids, {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE})
            yield
        finally:
            self.resume([node_id], scope)

    @contextlib.asynccontextmanager
    async def stop_periodically(
        self, node_ids: Sequence[str], stop_s: float, period_s: float
    ) -> AsyncIterator[None]:
        """Inside the block, stop the nodes for the first `stop_s` of each period."""
        arguments = ("-I", "-S", periodic_stop.__file__, str(stop_s), str(period_s))
        process = await asyncio.create_subprocess_exec(
            sys.executable, *arguments, stdin=asyncio.subprocess.PIPE
        )
        writer = cast(asyncio.StreamWriter, process.stdin)
        self._stopper_inputs[writer] = node_ids

        async def refresh_pids() -> None:
            while True:
                self._send_stopper_pids()
                await asyncio.sleep(_PID_REFRESH_INTERVAL_S)

        refresh = asyncio.create_task(refresh_pids())
        try:
            yield
        finally:
            refresh.cancel()
            del self._stopper_inputs[writer]
            writer.close()
            await process.wait()
            self._apply_pauses(node_ids)

    def kill_trainers(self, node_ids: Sequence[str]) -> None:
        """The supervisors stay paused until `restart_trainers`, or they would restart at once."""
        self.pause(node_ids, "supervisor")
        for node in self.read_nodes(node_ids):
            periodic_stop.send_signal(_list_pids(node, "trainer"), signal.SIGKILL)

    def restart_trainers(self, node_ids: Sequence[str]) -> None:
        self.resume(node_ids, "supervisor")

    def kill_nodes(self, node_ids: Sequence[str]) -> list[int]:
        self._crash_counts.update(node_ids)
        pids = [pid for node in self.read_nodes(node_ids) for pid in _list_pids(node, "node")]
        periodic_stop.send_signal(pids, signal.SIGKILL)
        return pids

    async def wait_for_exit(self, pids: Sequence[int]) -> None:
        await _wait_for_status(pids, {psutil.STATUS_ZOMBIE})

    async def restart_nodes(self, node_ids: Sequence[str]) -> None:
        """Restart the nodes that no other crash keeps dead. Return once they accept connections."""
        self._crash_counts.subtract(node_ids)
        node_ids = [node_id for node_id in node_ids if not self._crash_counts[node_id]]
        self._starting_ids.update(node_ids)
        for node_id in node_ids:
            await asyncio.to_thread(self._cluster.restart_node, node_id)
        for node in self.read_nodes(node_ids):
            await self._wait_for_listener(node)
        await _wait_until(
            lambda: all(map(_has_all_pids, self.read_nodes(node_ids))), "the restarted processes"
        )
        self._starting_ids.difference_update(node_ids)
        self._apply_pauses(node_ids)

    def _list_paused_pids(self, node: Node) -> list[int]:
        scopes = (scope for scope in get_args(Scope) if self._pause_counts[node.id, scope])
        return [pid for scope in scopes for pid in _list_pids(node, scope)]

    def _send_stopper_pids(self) -> None:
        """A periodic SIGCONT must not end a pause, so paused processes are left out."""
        for writer, node_ids in self._stopper_inputs.items():
            pids: set[int] = set()
            for node in self.read_nodes(node_ids):
                pids |= set(_list_pids(node, "node")) - set(self._list_paused_pids(node))
            writer.write(f"{' '.join(map(str, pids))}\n".encode())

    def _apply_pauses(self, node_ids: Sequence[str]) -> None:
        self._send_stopper_pids()
        for node in self.read_nodes(set(node_ids) - self._starting_ids):
            paused_pids = self._list_paused_pids(node)
            periodic_stop.send_signal(paused_pids, signal.SIGSTOP)
            periodic_stop.send_signal(
                set(_list_pids(node, "node")) - set(paused_pids), signal.SIGCONT
            )

    async def _wait_for_listener(self, node: Node) -> None:
        address = urlsplit(node.url)
        deadline_s = time.monotonic() + _TIMEOUT_S
        while time.monotonic() < deadline_s:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(address.hostname, address.port)
                with contextlib.closing(writer):
                    if not isinstance(node, BoxNode):
                        return
                    writer.write(b"GET /v2/health/live HTTP/1.1\r\nHost: box\r\n\r\n")
                    async with asyncio.timeout(_TIMEOUT_S):
                        if await reader.read(1):
                            return
            await asyncio.sleep(_POLL_INTERVAL_S)
        log_file = self._cluster.layout.get_log_file(node.id)
        raise OperationError(f"{node.id} did not restart within {_TIMEOUT_S:g} s; see {log_file}")


def _list_pids(node: Node, scope: Scope) -> list[int]:
    if scope == "supervisor" or not node.pids:
        return node.pids[:1]
    # cluster.json may not yet list a child that has just started.
    children: list[int] = []
    with contextlib.suppress(OSError):
        children = list_child_pids(node.pids[0])
    if scope == "trainer" and isinstance(node, BoxNode):
        return [pid for pid in children if pid != node.server_pid]
    return list(filter(_is_member, children)) if scope == "member" else [node.pids[0], *children]


def _is_member(pid: int) -> bool:
    """A replica's other children are its gateways."""
    with contextlib.suppress(psutil.Error):
        return GATEWAY_MODULE not in psutil.Process(pid).cmdline()
    return False


def _has_all_pids(node: Node) -> bool:
    return len(node.pids) > 1 or not isinstance(node, BoxNode)


async def _wait_for_status(pids: Sequence[int], statuses: set[str]) -> None:
    """A process that no longer exists counts as having the status."""

    def has_status(pid: int) -> bool:
        try:
            return psutil.Process(pid).status() in statuses
        except psutil.NoSuchProcess:
            return True

    for pid in pids:
        await _wait_until(functools.partial(has_status, pid), f"a signal to reach pid {pid}")


async def _wait_until(condition: Callable[[], bool], subject: str) -> None:
    deadline_s = time.monotonic() + _TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise OperationError(f"timed out after {_TIMEOUT_S:g} s waiting for {subject}")
        await asyncio.sleep(_POLL_INTERVAL_S)
