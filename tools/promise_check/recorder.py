"""Run one cluster under load and faults, and write its history and exported models."""

import asyncio
import contextlib
import os
import shutil
import signal
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from tools.promise_check import model
from tools.promise_check.cluster import ROUND_PERIOD_S, Cluster, RecoveryError, wait_until
from tools.promise_check.deployment import Deployment
from tools.promise_check.deployment_faults import DeploymentSchedule
from tools.promise_check.faults import FaultSchedule
from tools.promise_check.fleet_client import FleetClient
from tools.promise_check.history import DRAIN_STEP, History, Traffic
from tools.promise_check.label_checks import compute_balance
from tools.promise_check.label_observer import is_in_log
from tools.promise_check.stalls import parse_stalls
from tools.promise_check.stores import read_stores

Schedule = Callable[[FaultSchedule], Awaitable[None]]
# Early commits are on in a deployment, but not for a whole model with the check's short period.
_POLICY = "dpp,early_commits.enabled=true"
# A box reports an eviction at its ninth review, and slow rounds have one in every two periods.
_DRAIN_PERIOD_COUNT_MAX = 30


class Stage(NamedTuple):
    replica_count: int = 3
    options: tuple[str, ...] = ()  # of `mirabel up`
    overrides: tuple[str, ...] = ()  # of `_POLICY`
    has_second_record: bool = True
    has_every_fault: bool = False
    load_options: tuple[str, ...] = ()  # of load.py
    gateway_count: int | None = None  # with a number, the cluster is a `Deployment`
    device: str | None = None  # in place of the command line's
    label_log_bytes_max: int | None = None  # only for a `Deployment`
    keeps_box_disks: bool = False
    extra_steps: tuple[str, ...] = ()


async def record_run(
    directory: Path,
    stage: Stage,
    seed: int,
    schedule: Schedule,
    device: str,
    old_executable: Path | None,
) -> None:
    (directory / "models").mkdir(parents=True)
    replica_count = stage.replica_count
    history = History(replica_count, Traffic())
    dataset_file, validation_file = model.write_datasets(directory)
    options = [
        *("--boxes", 4, "--round-period", ROUND_PERIOD_S, "--device", stage.device or device),
        *("--dataset", dataset_file, "--validation", validation_file, "--training-steps", 500),
        *("--policy", ",".join((_POLICY, *stage.overrides)), *stage.options),
    ]
    if stage.gateway_count is None:
        cluster, schedule_class = Cluster(directory, history), FaultSchedule
    else:
        cluster = Deployment(directory, history, stage.gateway_count, old_executable)
        schedule_class = DeploymentSchedule
    try:
        if isinstance(cluster, Deployment):
            await cluster.create(options, stage.label_log_bytes_max)
        else:
            await cluster.start("--coordinators", replica_count, *options)
        if not stage.has_second_record:
            await cluster.remove_second_records()
        cluster.observe_labels()
        session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=cluster.tls_context))
        async with session, run_load(cluster, directory, seed, stage.load_options) as load:
            client = FleetClient(cluster, session, directory / "models", seed)
            faults = schedule(schedule_class(cluster, client, seed, stage.keeps_box_disks))
            try:
                await run_clients(cluster, client, faults, load)
            except* RecoveryError as group:
                history.recovery_failures.append(repr(group.exceptions))
        await cluster.stop()
        for observer in cluster.label_observers.values():
            observer.read_files()
        if replica_count > 1 and not history.recovery_failures:
            read_stores(cluster)
    finally:
        (directory / "history.msgpack").write_bytes(msgspec.msgpack.encode(history))
        await cluster.close()
    if not history.recovery_failures:
        for path in (directory / "snapshots", cluster.directory / "data"):
            shutil.rmtree(path, ignore_errors=True)


def has_evicted_labels(history: History) -> bool:
    """Return whether a trainer may hold labels that no log has, and that it has yet to use."""
    for disk in (item for item in history.box_disks if item.is_current):
        if (balance := compute_balance(history, disk)) is None:
            # Its first update may still come, and the check then judges these labels.
            labels = (item for item in disk.labels if item.position >= disk.upgrade_position)
            if sum(not is_in_log(disk, label) for label in labels) > disk.dropped_count:
                return True
        elif balance.evicted_count and balance.count_missing(disk) > 0:
            return True
    return False


async def drain_labels(history: History, load: asyncio.subprocess.Process) -> None:
    """End the labels and the surge, so that each box has the compute to train on what it holds."""
    history.steps.append((time.monotonic(), DRAIN_STEP))
    load.send_signal(signal.SIGUSR1)
    for _ in range(_DRAIN_PERIOD_COUNT_MAX):
        await asyncio.sleep(ROUND_PERIOD_S)
        if not has_evicted_labels(history):
            return


async def run_clients(
    cluster: Cluster, client: FleetClient, faults: Awaitable[None], load: asyncio.subprocess.Process
) -> None:
    async with asyncio.TaskGroup() as group:
        observers = cluster.label_observers.values()
        tasks = [group.create_task(observer.watch_files()) for observer in observers]
        try:
            for box_id in model.UPLOADER_IDS:
                await client.enroll_uploader(box_id)
            coroutines = [client.watch_statuses(), client.watch_manifests(), client.export_models()]
            coroutines += map(client.upload_updates, model.UPLOADER_IDS)
            tasks += map(group.create_task, coroutines)
            await faults
            await drain_labels(cluster.history, load)
            # A frozen fleet has a final version, which every box and replica must reach.
            await cluster.run_command("freeze")
            await asyncio.sleep(ROUND_PERIOD_S + 1)
            await wait_until(
                lambda: client.exported_version >= client.version, "exports are complete"
            )
        finally:
            # A request's timeout can absorb a cancellation that coincides with it.
            while [task for task in tasks if task.cancel()]:
                await asyncio.sleep(0.1)
    await client.poll_manifests(0)
    await cluster.run_command("versions")
    await cluster.run_command("status")


@contextlib.asynccontextmanager
async def run_load(
    cluster: Cluster, directory: Path, seed: int, options: tuple[str, ...]
) -> AsyncIterator[asyncio.subprocess.Process]:
    async def start_module(name: str, *arguments: object) -> asyncio.subprocess.Process:
        words = ["-m", f"tools.promise_check.{name}", *map(str, arguments)]
        return await asyncio.create_subprocess_exec(sys.executable, *words, stdout=PIPE)

    subjects = [*os.sched_getaffinity(0), cluster.nodes_file, cluster.directory]
    watchers = [await start_module("stalls", subject) for subject in subjects]
    outputs = asyncio.gather(*(watcher.communicate() for watcher in watchers))
    traffic_file = directory / "traffic.msgpack"
    load = await start_module("load", cluster.nodes_file, traffic_file, seed, *options)
    await load.stdout.readline()
    cluster.history.steps.append((time.monotonic(), "start the load"))
    try:
        yield load
    finally:
        load.terminate()
        await load.wait()
        for watcher in watchers:
            watcher.terminate()
    cluster.history.traffic = msgspec.msgpack.decode(traffic_file.read_bytes(), type=Traffic)
    traffic_file.unlink()
    lines = [line for output, _ in await outputs for line in output.decode().splitlines()]
    traffic = cluster.history.traffic
    for stall in parse_stalls(lines):
        (traffic.disk_stalls if stall.source == "disk" else traffic.stalls).append(stall)
