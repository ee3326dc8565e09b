"""Run one cluster under load and faults, and write its history and exported models."""

import asyncio
import contextlib
import os
import shutil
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
from tools.promise_check.faults import FaultSchedule
from tools.promise_check.fleet_client import FleetClient
from tools.promise_check.history import History, Traffic
from tools.promise_check.stalls import parse_stalls
from tools.promise_check.stores import read_stores

Schedule = Callable[[FaultSchedule], Awaitable[None]]
# Early commits are on in a deployment, but not for a whole model with the check's short period.
_POLICY = "dpp,early_commits.enabled=true"


class Stage(NamedTuple):
    replica_count: int = 3
    options: tuple[str, ...] = ()  # of `mirabel up`
    overrides: tuple[str, ...] = ()  # of `_POLICY`
    has_second_record: bool = True
    has_every_fault: bool = False
    load_options: tuple[str, ...] = ()  # of load.py


async def record_run(
    directory: Path, stage: Stage, seed: int, schedule: Schedule, device: str
) -> None:
    (directory / "models").mkdir(parents=True)
    replica_count = stage.replica_count
    history = History(replica_count, Traffic())
    cluster = Cluster(directory, history)
    dataset_file, validation_file = model.write_datasets(directory)
    try:
        await cluster.start(
            *("--boxes", 4, "--coordinators", replica_count, "--round-period", ROUND_PERIOD_S),
            *("--dataset", dataset_file, "--validation", validation_file, "--device", device),
            *("--training-steps", 500, "--policy", ",".join((_POLICY, *stage.overrides))),
            *stage.options,
        )
        if not stage.has_second_record:
            await cluster.remove_second_records()
        session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=cluster.tls_context))
        async with session, run_load(cluster, directory, seed, stage.load_options):
            client = FleetClient(cluster, session, directory / "models", seed)
            try:
                await run_clients(cluster, client, schedule(FaultSchedule(cluster, client, seed)))
            except* RecoveryError as group:
                history.recovery_failures.append(repr(group.exceptions))
        await cluster.stop()
        if replica_count > 1 and not history.recovery_failures:
            read_stores(cluster)
    finally:
        (directory / "history.msgpack").write_bytes(msgspec.msgpack.encode(history))
        await cluster.stop()
    if not history.recovery_failures:
        for path in (directory / "snapshots", cluster.directory / "data"):
            shutil.rmtree(path, ignore_errors=True)


async def run_clients(cluster: Cluster, client: FleetClient, faults: Awaitable[None]) -> None:
    for box_id in model.UPLOADER_IDS:
        await client.enroll_uploader(box_id)
    async with asyncio.TaskGroup() as group:
        coroutines = [client.watch_statuses(), client.watch_manifests(), client.export_models()]
        coroutines += map(client.upload_updates, model.UPLOADER_IDS)
        tasks = list(map(group.create_task, coroutines))
        await faults
        # A frozen fleet has a final version, which every box and replica must reach.
        await cluster.run_command("freeze")
        await asyncio.sleep(ROUND_PERIOD_S + 1)
        await wait_until(lambda: client.exported_version >= client.version, "exports are complete")
        for task in tasks:
            task.cancel()
    await client.poll_manifests(0)
    await cluster.run_command("versions")
    await cluster.run_command("status")


@contextlib.asynccontextmanager
async def run_load(
    cluster: Cluster, directory: Path, seed: int, options: tuple[str, ...]
) -> AsyncIterator[None]:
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
        yield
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
