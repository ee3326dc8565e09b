"""Samples memory, CPU, file descriptors and disk use, to show that they stay flat."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import numpy as np
import psutil

from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY, raise_priority
from mirabel.cluster.layout import Node
from mirabel.cluster.local import LocalCluster
from mirabel.harness.clock import RunClock
from mirabel.harness.history.events import EventWriter, ResourceSample

# Reading a process's PSS walks its page tables, so only evenly spaced boxes are measured.
_BOX_SAMPLE_COUNT = 20
_SAMPLE_COUNT = 120
_INTERVAL_S_MIN = 4.0
# The sampler's real-time thread preempts native servers, so it sleeps after each process.
_PROCESS_INTERVAL_S = 0.02


class ResourceSampler:
    def __init__(
        self, cluster: LocalCluster, shard_pids: Sequence[int], clock: RunClock, writer: EventWriter
    ) -> None:
        self._cluster = cluster
        self._shard_pids = shard_pids
        self._clock = clock
        self._writer = writer
        self._processes: dict[int, psutil.Process] = {}  # each remembers its last CPU time

    async def sample_resources(self, duration_s: float) -> None:
        # Reading a process's PSS locks its address space. At normal priority the reader can lose
        # its core meanwhile, and a server or a shard that maps memory then waits for it.
        priority = (0, SERVER_REAL_TIME_PRIORITY - 1)
        with ThreadPoolExecutor(1, "resources", raise_priority, priority) as executor:
            while self._clock.get_time_s() < duration_s:
                await asyncio.wrap_future(executor.submit(self._record_samples))
                await asyncio.sleep(max(duration_s / _SAMPLE_COUNT, _INTERVAL_S_MIN))

    def _record_samples(self) -> None:
        nodes = self._cluster.read_nodes()
        count = min(_BOX_SAMPLE_COUNT, len(nodes.boxes))
        boxes = [nodes.boxes[index * len(nodes.boxes) // count] for index in range(count)]
        self._record_group("box", list(map(self._measure_node, boxes)))
        self._record_group("coordinator", list(map(self._measure_node, nodes.coordinators)))
        self._record_group("generator", [self._measure_processes(self._shard_pids, 0)])

    def _record_group(
        self, group: Literal["box", "coordinator", "generator"], rows: list[list[float]]
    ) -> None:
        running = [row for row in rows if row[0] > 0]
        if running:
            memory_bytes, cpu_cores, descriptor_count, disk_bytes = np.mean(running, 0).tolist()
            self._writer.append_event(
                ResourceSample(
                    time_s=self._clock.get_time_s(),
                    group=group,
                    memory_bytes=memory_bytes,
                    cpu_cores=cpu_cores,
                    descriptor_count=descriptor_count,
                    disk_bytes=disk_bytes,
                )
            )

    def _measure_node(self, node: Node) -> list[float]:
        return self._measure_processes(node.pids, _measure_disk_bytes(Path(node.data_dir)))

    def _measure_processes(self, pids: Sequence[int], disk_bytes: int) -> list[float]:
        totals = np.zeros(3)
        for pid in pids:
            with contextlib.suppress(psutil.Error):
                process = self._processes.setdefault(pid, psutil.Process(pid))
                cpu_cores = process.cpu_percent() / 100
                totals += (process.memory_full_info().pss, cpu_cores, process.num_fds())
            time.sleep(_PROCESS_INTERVAL_S)
        return [*totals.tolist(), disk_bytes]


def _measure_disk_bytes(directory: Path) -> int:
    byte_count = 0
    with contextlib.suppress(OSError):  # the directory was replaced
        for path in directory.rglob("*"):
            with contextlib.suppress(OSError):  # the file was deleted
                byte_count += path.lstat().st_blocks * 512
    return byte_count
