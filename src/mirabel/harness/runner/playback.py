"""What a run on a local cluster and a run against remote boxes have in common."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from mirabel.harness.clock import RunClock
from mirabel.harness.data.pools import ScenePools
from mirabel.harness.history.run import RunInfo
from mirabel.harness.injections import describe_scenario
from mirabel.harness.load.recorder import LiveCounters
from mirabel.harness.load.shard import Workload
from mirabel.harness.scenario import Scenario
from mirabel.harness.traffic import Traffic
from mirabel.harness.workers import Workers

_THREAD_COUNT = 32  # calls to paused replicas must not delay a fault


def create_workload(
    scenario: Scenario, pools: ScenePools, directory: Path, clock: RunClock
) -> Workload:
    return Workload(
        scenario=scenario,
        pools=pools,
        traffic=Traffic(scenario, pools),
        directory=directory,
        clock=clock,
        counters=LiveCounters(scenario.box_count, len(pools.spec.tasks)),
    )


def describe_run(workload: Workload, policy: str, shard_count: int) -> RunInfo:
    return describe_scenario(workload.scenario, workload.pools.spec, policy, "real", shard_count)


def interrupt_on_termination() -> None:
    """Make SIGTERM and SIGHUP stop the run in the same orderly way as Ctrl-C."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:  # as under nohup
            signal.signal(signal_number, lambda *_: signal.raise_signal(signal.SIGINT))


def run_until_complete(main: Coroutine[Any, Any, None]) -> None:
    """Run `main`, and raise the first error of its tasks rather than a group."""
    with asyncio.Runner() as runner:
        runner.get_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
        try:
            runner.run(main)
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Cancel the coroutines when the block ends. An error in one cancels the block."""
    async with asyncio.TaskGroup() as group:
        tasks = list(map(group.create_task, coroutines))
        yield
        for task in tasks:
            task.cancel()


async def wait_for_threads() -> None:
    """A cancelled call still finishes in its thread, and may write to the history."""
    await asyncio.get_running_loop().shutdown_default_executor()


async def wait_for_workers(workers: Workers) -> None:
    while workers.count_running():
        await asyncio.sleep(0.2)
