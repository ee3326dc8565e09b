"""Plays one machine's part of a scenario against a fleet that is already running."""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
from rich.console import Console

from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import write_atomically
from mirabel.common.processes import raise_open_file_limit
from mirabel.common.structs import Message
from mirabel.harness.clock import RunClock
from mirabel.harness.data.pools import load_pools
from mirabel.harness.events import TaskEvent
from mirabel.harness.history.events import EventWriter
from mirabel.harness.history.run import create_history, get_history_directory
from mirabel.harness.load.generator import count_shards, start_shards
from mirabel.harness.load.shard import Workload
from mirabel.harness.runner import playback
from mirabel.harness.runner.live_view import LiveView
from mirabel.harness.runner.observer import ReplicaObserver
from mirabel.harness.runner.recovery import freeze_after_last_round
from mirabel.harness.scenario import NetworkSettings, Scenario
from mirabel.harness.workers import Workers

PART_FILE_NAME = "part.json"
# Half that of a local run: among dozens of machines, some lose most of their CPU time to the host,
# and one generator that falls behind ends the whole run. See journal/whole-fleet.md.
_SHARD_RATE_PER_S = 3_000


class Part(Message, frozen=True, kw_only=True):
    """Marks a finished part, and holds what `merge_parts` needs to check it against the others."""

    scenario: Scenario
    start_time: float  # Unix time
    box_indices: tuple[int, ...]
    observes_coordinators: bool


@dataclass(frozen=True, kw_only=True)
class PartOptions:
    start_time: float
    box_urls: dict[int, str]  # by box index
    operator_config_file: Path | None
    policy: str  # only names the fleet's policy in the results


def read_box_urls(path: Path, first_index: int, box_count: int) -> dict[int, str]:
    """Read one URL per line. They belong to consecutive box indices."""
    try:
        urls = path.read_text("utf-8-sig").split()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from None
    if not urls or first_index + len(urls) > box_count:
        raise InputError(
            f"{path}: {len(urls)} URLs from --first-box {first_index}, "
            f"expected at least one and indices below box_count = {box_count}"
        )
    return dict(enumerate(urls, first_index))


def play_part(scenario: Scenario, directory: Path, options: PartOptions, console: Console) -> None:
    _check_traffic_only(scenario)
    playback.interrupt_on_termination()
    raise_open_file_limit()
    config_file = options.operator_config_file
    client = None if config_file is None else OperatorClient(config_file)
    workload = playback.create_workload(scenario, load_pools(scenario), directory, RunClock())
    shard_count = count_shards(workload, list(options.box_urls), _SHARD_RATE_PER_S)
    part_file = get_history_directory(directory) / PART_FILE_NAME
    part_file.unlink(missing_ok=True)
    create_history(directory, playback.describe_run(workload, options.policy, max(shard_count, 1)))
    with Workers() as shards:
        start_shards(shards, workload, options.box_urls, shard_count)
        # From here on only the monotonic clock is read, so a step of the wall clock is harmless.
        delay_s = options.start_time - time.time()
        if delay_s < 0:
            raise OperationError(
                f"--start-time {options.start_time:.0f} passed {-delay_s:.1f} s before the "
                "generator was ready; choose a later time"
            )
        workload.clock.start(delay_s)
        console.print(f"Traffic to {len(options.box_urls):,} boxes starts in {delay_s:.1f} s")
        playback.run_until_complete(_follow_part(workload, shards, client, console))
    part = Part(
        scenario=scenario,
        start_time=options.start_time,
        box_indices=tuple(options.box_urls),
        observes_coordinators=client is not None,
    )
    write_atomically(part_file, msgspec.json.encode(part))


def _check_traffic_only(scenario: Scenario) -> None:
    advice = "`load` plays only traffic; inject faults yourself and give them to `merge --faults`"
    for index, event in enumerate(scenario.events):
        if not isinstance(event, TaskEvent):
            raise InputError(
                f"scenario {scenario.name!r}: events[{index}].kind = {event.kind!r}: {advice}"
            )
    if scenario.network != NetworkSettings():
        raise InputError(f"scenario {scenario.name!r}: [network] is set: {advice}")


async def _follow_part(
    workload: Workload, shards: Workers, client: OperatorClient | None, console: Console
) -> None:
    scenario, clock = workload.scenario, workload.clock
    if client is None:
        await clock.sleep_until(0)
        async with playback.run_in_background(
            LiveView(console, workload, None, dict).show_progress()
        ):
            await playback.wait_for_workers(shards)
        return
    with contextlib.closing(EventWriter(workload.directory, "coordinators")) as writer:
        observer = ReplicaObserver(client, clock, writer, workload.pools.spec.task_names)
        await asyncio.to_thread(client.freeze_fleet)
        await clock.sleep_until(0)
        await asyncio.to_thread(client.resume_fleet)
        async with playback.run_in_background(
            observer.poll_replicas(), LiveView(console, workload, observer, dict).show_progress()
        ):
            await playback.wait_for_workers(shards)
            await clock.sleep_until(scenario.duration_s)
            with observer.record_failure():
                await freeze_after_last_round(client, observer, scenario.round_period_s)
            await observer.record_final_state()
        await playback.wait_for_threads()
