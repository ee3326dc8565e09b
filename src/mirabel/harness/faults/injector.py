"""Applies a scenario's events to a local cluster and records when each took effect."""

import asyncio
import random
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from mirabel.cluster.local import LocalCluster
from mirabel.cluster.plan import format_box_id, format_coordinator_id
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.harness.events import (
    ClockSkew,
    CpuShortage,
    Crash,
    DiskHang,
    Event,
    NodeEvent,
    Partition,
    Pause,
    Throttle,
)
from mirabel.harness.faults.damage import damage_file
from mirabel.harness.faults.disks import Snapshot, empty_disk
from mirabel.harness.faults.hooks import RunFiles
from mirabel.harness.faults.partitions import Partitions
from mirabel.harness.faults.processes import ProcessController, Scope
from mirabel.harness.history.events import EventWriter, Injection
from mirabel.harness.injections import describe_event
from mirabel.harness.scenario import Scenario

_OLD_DISK_AGE_ROUNDS = 2
_POLL_INTERVAL_S = 0.01
# A native device has no budget to lower, so a throttle stops it for a part of each period.
_NATIVE_THROTTLE_PERIOD_S = 0.02


class FaultInjector:
    """Signals, disks, partitions and coordinators' clocks are applied here.

    The load generator, the link proxies and the boxes' hooks apply the other events from the same
    clock, so those are only recorded. Every event ends with the traffic at the latest.
    """

    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        partitions: Partitions,
        writer: EventWriter,
        get_leader_id: Callable[[], str],
        count_rounds: Callable[[], int],
        is_native: bool = False,
    ) -> None:
        files = RunFiles(cluster.layout.directory)
        self._scenario = scenario
        self._is_native = is_native
        self._clock = files.open_clock()
        self._clock_offsets_s = files.open_clock_offsets(scenario.coordinator_count)
        self._disk_hang_counts = files.open_disk_hang_counts(scenario.coordinator_count)
        self._layout = cluster.layout
        self._snapshot_directory = cluster.layout.directory / "snapshots"
        self._processes = ProcessController(cluster)
        self._partitions = partitions
        self._writer = writer
        self._get_leader_id = get_leader_id
        self._count_rounds = count_rounds
        self._coordinator_ids = list(map(format_coordinator_id, range(scenario.coordinator_count)))
        self._disk_lock = asyncio.Lock()  # keeps a snapshot and a disk's replacement apart
        self._skews: dict[int, tuple[float, Sequence[str]]] = {}  # by event index, oldest first
        self.active_injections: dict[int, Injection] = {}  # by event index

    async def play_events(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index, event in enumerate(self._scenario.events):
                tasks.create_task(self._play_event(index, event))

    async def _play_event(self, index: int, event: Event) -> None:
        snapshots: dict[str, Snapshot] = {}
        if isinstance(event, Crash) and event.disk == "old":
            snapshots = await self._take_snapshots(index, event)
        await self._clock.sleep_until(event.start_s)
        if isinstance(event, Crash) and event.waits_for_round:
            await self._wait_for_decision(min(event.end_s, self._scenario.duration_s))
        replica_ids = self._resolve_coordinators(event) if isinstance(event, NodeEvent) else ()
        injection = describe_event(self._scenario, event, replica_ids)
        self.active_injections[index] = injection
        if isinstance(event, Crash | Pause):
            injection = await self._play_signals(event, injection, snapshots)
        elif isinstance(event, CpuShortage):
            await self._stop_periodically(injection, event.stop_ms / 1000, event.period_ms / 1000)
        elif isinstance(event, Throttle) and self._is_native and event.factor < 1:
            period_s = _NATIVE_THROTTLE_PERIOD_S
            await self._stop_periodically(injection, (1 - event.factor) * period_s, period_s)
        elif isinstance(event, Partition):
            indices = [self._coordinator_ids.index(replica_id) for replica_id in replica_ids]
            self._partitions.event_counts[indices] += 1
            self._partitions.etcd_event_counts[indices] += event.includes_etcd
            await self._clock.sleep_until(injection.end_s)
            self._partitions.event_counts[indices] -= 1
            self._partitions.etcd_event_counts[indices] -= event.includes_etcd
        elif isinstance(event, DiskHang):
            await self._hang_disks(event, injection)
        elif isinstance(event, ClockSkew):
            self._skews[index] = (event.offset_s, replica_ids)
            self._apply_skews()
            await self._clock.sleep_until(injection.end_s)
            del self._skews[index]
            self._apply_skews()
        else:
            await self._clock.sleep_until(injection.end_s)
        self._writer.append_event(injection)
        del self.active_injections[index]

    async def _wait_for_decision(self, deadline_s: float) -> None:
        """Wait until the history has one more round, so that losing it would be noticed."""
        round_count = self._count_rounds()
        while self._count_rounds() == round_count and self._clock.get_time_s() < deadline_s:
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _resolve_coordinators(self, event: NodeEvent) -> tuple[str, ...]:
        match event.coordinator:
            case None:
                return ()
            case "all":
                return tuple(self._coordinator_ids)
            case "leader":
                return (self._get_leader_id(),)
            case number:
                return (self._coordinator_ids[int(number)],)

    def _apply_skews(self) -> None:
        offsets_s = {name: offset_s for offset_s, names in self._skews.values() for name in names}
        self._clock_offsets_s[:] = [offsets_s.get(name, 0.0) for name in self._coordinator_ids]

    async def _stop_periodically(self, planned: Injection, stop_s: float, period_s: float) -> None:
        """Stop every process of the boxes for the first `stop_s` of each period."""
        box_ids = tuple(map(format_box_id, planned.box_indices))
        async with self._processes.stop_periodically(box_ids, stop_s, period_s):
            await self._clock.sleep_until(planned.end_s)

    async def _hang_disks(self, event: DiskHang, planned: Injection) -> None:
        """etcd's calls cannot be intercepted, so its member is stopped instead."""
        indices = [self._coordinator_ids.index(replica_id) for replica_id in planned.replica_ids]
        member_ids = planned.replica_ids if event.includes_etcd else ()
        self._disk_hang_counts[indices] += 1
        self._processes.pause(member_ids, "member")
        await self._clock.sleep_until(planned.end_s)
        self._disk_hang_counts[indices] -= 1
        self._processes.resume(member_ids, "member")

    async def _play_signals(
        self, event: Crash | Pause, planned: Injection, snapshots: dict[str, Snapshot]
    ) -> Injection:
        """Return the injection with the times at which it really began and ended."""
        processes = self._processes
        node_ids = planned.replica_ids or tuple(map(format_box_id, planned.box_indices))
        scope: Scope = "trainer" if event.target == "trainer" else "node"
        await processes.wait_for_restarts(node_ids)
        start_s = self._clock.get_time_s()
        if isinstance(event, Pause):
            processes.pause(node_ids, scope)
            applied_s = self._clock.get_time_s()
            await self._clock.sleep_until(planned.end_s)
            processes.resume(node_ids, scope)
        elif scope == "trainer":
            processes.kill_trainers(node_ids)
            applied_s = self._clock.get_time_s()
            await self._clock.sleep_until(planned.end_s)
            processes.restart_trainers(node_ids)
        else:
            pids = processes.kill_nodes(node_ids)
            applied_s = self._clock.get_time_s()
            await processes.wait_for_exit(pids)
            if event.disk != "kept":
                await self._replace_disks(event, node_ids, snapshots)
            await self._clock.sleep_until(planned.end_s)
            async with self._disk_lock:
                pass  # a snapshot of a dead node must finish before the node starts
            await processes.restart_nodes(node_ids)
        return msgspec.structs.replace(
            planned, time_s=start_s, applied_s=applied_s, end_s=self._clock.get_time_s()
        )

    async def _replace_disks(
        self, event: Crash, node_ids: Sequence[str], snapshots: dict[str, Snapshot]
    ) -> None:
        for node in self._processes.read_nodes(node_ids):
            async with self._disk_lock:
                if node.id in snapshots:
                    await asyncio.to_thread(snapshots[node.id].restore)
                elif event.disk == "damaged":
                    await asyncio.to_thread(self._damage_disk, node.id, event)
                else:
                    await asyncio.to_thread(empty_disk, Path(node.data_dir))

    def _damage_disk(self, node_id: str, event: Crash) -> None:
        config = read_toml(self._layout.get_config_file(node_id), CoordinatorConfig)
        what = damage_file(config, event.file, random.Random(f"{node_id} {event.start_s}"))
        line = {"event": "damage_injected", "file": event.file, "what": what}
        with self._layout.get_log_file(node_id).open("ab") as log:
            log.write(msgspec.json.encode(line) + b"\n")

    async def _take_snapshots(self, index: int, event: Crash) -> dict[str, Snapshot]:
        """Copy the disk of each node that `event` may hit. A box's server keeps running."""
        scenario = self._scenario
        await self._clock.sleep_until(
            max(event.start_s - _OLD_DISK_AGE_ROUNDS * scenario.round_period_s, 0.0)
        )
        node_ids = [
            *map(format_box_id, event.select_boxes(scenario.box_count)),
            *(
                self._coordinator_ids
                if event.coordinator == "leader"
                else self._resolve_coordinators(event)
            ),
        ]
        snapshots = {}
        for node in self._processes.read_nodes(node_ids):
            snapshot = Snapshot(
                Path(node.data_dir), self._snapshot_directory / f"{index}-{node.id}"
            )
            scope: Scope = "trainer" if event.target == "box" else "node"
            async with self._disk_lock:
                await asyncio.to_thread(snapshot.copy_running)
                async with self._processes.pause_temporarily(node.id, scope):
                    await asyncio.to_thread(snapshot.copy_stopped)
            snapshots[node.id] = snapshot
        return snapshots
