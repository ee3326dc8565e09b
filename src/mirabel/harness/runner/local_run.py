"""Starts a cluster on this machine, plays a scenario against it and writes the results."""

import asyncio
import contextlib
import functools
import os
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

import msgspec
from rich.console import Console

from mirabel.cluster.cores import assign_cores
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.local import LocalCluster
from mirabel.cluster.plan import LOCAL_RECORD_ROOT
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import is_etcd_installed
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import lock_directory
from mirabel.common.processes import raise_open_file_limit
from mirabel.harness.data.assets import anchor_assets, prepare_assets
from mirabel.harness.data.pools import load_pools
from mirabel.harness.events import NodeEvent
from mirabel.harness.faults.hooks import HOOKS_CLASS, RunFiles
from mirabel.harness.faults.injector import FaultInjector
from mirabel.harness.faults.partitions import Partitions
from mirabel.harness.faults.proxy import prepare_proxy
from mirabel.harness.history.events import EventWriter
from mirabel.harness.history.run import create_history
from mirabel.harness.load.generator import count_shards, start_shards
from mirabel.harness.load.shard import Workload
from mirabel.harness.results.summary import Summary
from mirabel.harness.results.writer import write_results
from mirabel.harness.runner import playback
from mirabel.harness.runner.live_view import LiveView
from mirabel.harness.runner.observer import ReplicaObserver
from mirabel.harness.runner.planning import (
    TARGET_LATENCY_KEY,
    count_boxes_in_memory,
    plan_fleet,
    plan_proxies,
    resolve_policy,
)
from mirabel.harness.runner.recovery import (
    freeze_after_last_round,
    wait_for_boxes,
    wait_for_equal_stores,
)
from mirabel.harness.runner.resources import ResourceSampler
from mirabel.harness.scenario import Scenario
from mirabel.harness.workers import Workers
from mirabel.learning.policy.policies import get_policy

_START_DELAY_S = 0.02  # for the shards to see that the clock has started


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    policy: str = "dpp"
    tls: bool = False
    device: Literal["metered", "native"] = "metered"
    cores_per_box: int | None = None  # see `LocalCluster`
    validation_file: Path | None = None
    has_second_record: bool = False
    keeps_data: bool = False  # whether the nodes' disks and keys remain after the run


def run_scenario(
    scenario: Scenario, directory: Path, options: RunOptions, console: Console
) -> Summary:
    """Write the results to `directory`, and the nodes' logs to its `cluster/logs`."""
    policy = resolve_policy(options.policy, scenario.box_count)
    if scenario.coordinator_count > 1 and not is_etcd_installed():
        raise OperationError(
            f"coordinator_count = {scenario.coordinator_count} needs etcd on PATH; "
            "install it, or set coordinator_count = 1"
        )
    if scenario.box_count > (box_count_max := count_boxes_in_memory()):
        raise OperationError(
            f"box_count = {scenario.box_count}: the available memory holds at most "
            f"{box_count_max} boxes; pass --boxes, or use `mirabel simulate`"
        )
    assign_cores(os.sched_getaffinity(0), scenario.box_count, options.cores_per_box)  # fails early
    if policy[1].get(TARGET_LATENCY_KEY):
        console.print(f"The boxes share few cores, so quiet boxes batch too ({TARGET_LATENCY_KEY})")
    playback.interrupt_on_termination()
    raise_open_file_limit()
    with _create_cluster_directory(directory.absolute(), options.keeps_data) as cluster_directory:
        _record_run(scenario, cluster_directory, options, policy, console)
    console.print("Checking the history")
    return write_results(directory)


@contextlib.contextmanager
def _create_cluster_directory(directory: Path, keeps_data: bool) -> Iterator[Path]:
    cluster_directory = directory / "cluster"
    directory.mkdir(parents=True, exist_ok=True)
    lock_descriptor = lock_directory(directory)
    try:
        if (cluster_directory / "scenario.json").exists():
            shutil.rmtree(cluster_directory)
        elif cluster_directory.exists() and any(cluster_directory.iterdir()):
            raise InputError(f"{cluster_directory} is not from an earlier run; move it away")
        cluster_directory.mkdir(exist_ok=True)
        # A run that fails must not leave an earlier run's verdict beside its history.
        for name in ("summary.json", "report.html"):
            (directory / name).unlink(missing_ok=True)
        try:
            yield cluster_directory
        finally:
            for name in () if keeps_data else ("data", "records", "nodes", "operator", "snapshots"):
                shutil.rmtree(cluster_directory / name, ignore_errors=True)
    finally:
        os.close(lock_descriptor)


def _record_run(
    scenario: Scenario,
    cluster_directory: Path,
    options: RunOptions,
    policy: tuple[str, dict[str, object]],
    console: Console,
) -> None:
    console.print("Preparing the inputs and version 1 of the model (cached after the first time)")
    pools = load_pools(scenario)
    assets = prepare_assets(scenario.data, scenario.seed, options.validation_file)
    assets = anchor_assets(assets, get_policy(*policy).training)
    files = RunFiles(cluster_directory)
    files.write_scenario(scenario)
    workload = playback.create_workload(
        scenario, pools, cluster_directory.parent, files.open_clock()
    )
    shard_count = count_shards(workload, range(scenario.box_count))
    run = playback.describe_run(workload, options.policy, shard_count)
    cores = assign_cores(os.sched_getaffinity(0), scenario.box_count, options.cores_per_box)
    is_dedicated = cores.box_cores[0][0] not in cores.shared_cores
    shard_cores = cores.shared_cores if is_dedicated else cores.box_cores[0]
    if options.device == "metered":
        is_dedicated = not policy[1].get(TARGET_LATENCY_KEY)
    run = msgspec.structs.replace(run, device=options.device, has_dedicated_devices=is_dedicated)
    create_history(workload.directory, run)
    partitions = Partitions(FleetLayout(cluster_directory), scenario.coordinator_count)

    console.print(
        f"Starting {scenario.coordinator_count} coordinator(s) and {scenario.box_count:,} boxes"
    )
    start_s = time.monotonic()
    with PortReservation() as ports, Workers() as proxies:
        plan = plan_fleet(scenario, assets, policy, options.tls, options.device, ports)
        if options.has_second_record:
            plan = replace(plan, record_root=LOCAL_RECORD_ROOT)
        for routes in plan_proxies(scenario, plan, workload.clock, partitions):
            proxies.fork_worker("a proxy", functools.partial(prepare_proxy, routes))
        proxies.wait_until_ready()
        with (
            LocalCluster(cluster_directory, plan, HOOKS_CLASS, options.cores_per_box) as cluster,
            cluster.use_shared_cores(),
            Workers() as shards,
        ):
            nodes = cluster.read_nodes()
            console.print(
                f"Ready after {time.monotonic() - start_s:.1f} s. "
                f"Dashboard: {nodes.coordinators[0].url}/"
            )
            box_urls = {index: box.url for index, box in enumerate(nodes.boxes)}
            start_shards(shards, workload, box_urls, shard_count)
            for pid in shards.list_pids():  # they are real-time threads too
                os.sched_setaffinity(pid, shard_cores)
            playback.run_until_complete(
                _play_scenario(workload, cluster, partitions, shards, proxies, options, console)
            )


async def _play_scenario(
    workload: Workload,
    cluster: LocalCluster,
    partitions: Partitions,
    shards: Workers,
    proxies: Workers,
    options: RunOptions,
    console: Console,
) -> None:
    scenario, clock = workload.scenario, workload.clock
    task_names = workload.pools.spec.task_names
    client = cluster.create_operator_client()
    with contextlib.closing(EventWriter(workload.directory, "runner")) as writer:
        observer = ReplicaObserver(client, clock, writer, task_names)
        injector = FaultInjector(
            scenario,
            cluster,
            partitions,
            writer,
            observer.get_leader_id,
            lambda: len(observer.manifests),
            options.device == "native",
        )
        sampler = ResourceSampler(cluster, shards.list_pids(), clock, writer)
        view = LiveView(console, workload, observer, lambda: injector.active_injections)
        await asyncio.to_thread(client.resume_fleet)
        clock.start(_START_DELAY_S)
        async with playback.run_in_background(
            observer.poll_replicas(),
            sampler.sample_resources(scenario.duration_s),
            view.show_progress(),
            playback.wait_for_workers(proxies),
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(injector.play_events())
                tasks.create_task(playback.wait_for_workers(shards))
            had_faults = any(event.coordinator for event in scenario.select_events(NodeEvent))
            with observer.record_failure():
                version = await freeze_after_last_round(
                    client, observer, scenario.round_period_s, had_faults
                )
                with observer.record_failure():  # the stores are compared even if a box is down
                    await wait_for_boxes(cluster.read_nodes().boxes, task_names[0], version)
                await wait_for_equal_stores(cluster.layout)
            await observer.record_final_state()
        await playback.wait_for_threads()
