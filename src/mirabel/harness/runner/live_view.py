"""Shows a run as it happens: a live panel on a terminal, and plain lines elsewhere."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.panel import Panel
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from mirabel.harness.events import Drift, Surge, TaskEvent, select_task_indices
from mirabel.harness.history.events import Injection
from mirabel.harness.history.requests import Outcome
from mirabel.harness.load.shard import Workload
from mirabel.harness.runner.observer import ReplicaObserver
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import ReplicaStatus

_INTERVAL_S = 0.5
_RATE_WINDOW_S = 2.0
_PLAIN_LINE_COUNT = 20
_CHART_WIDTH = 24  # the panel then fits 80 columns
_BARS = "▁▂▃▄▅▆▇█"
_MESSAGE_COUNT = 6

Counts = NDArray[np.int64]  # indexed by group, task and outcome


@dataclass(frozen=True)
class _Sample:
    time_s: float
    counts: Counts


class LiveView:
    def __init__(
        self,
        console: Console,
        workload: Workload,
        observer: ReplicaObserver | None,
        get_injections: Callable[[], dict[int, Injection]],
    ) -> None:
        self._console = console
        self._workload = workload
        self._scenario = scenario = workload.scenario
        self._task_names = workload.pools.spec.task_names
        self._observer = observer
        self._get_injections = get_injections
        is_affected = np.zeros(scenario.box_count, np.bool_)
        for event in scenario.select_events(TaskEvent):
            is_affected[event.select_boxes(scenario.box_count)] = True
        name = "surging" if scenario.select_events(Surge) else "drifting"
        groups = {name: is_affected, "quiet": ~is_affected}
        self._groups = {name: mask for name, mask in groups.items() if mask.any()}
        self._recent: deque[_Sample] = deque(maxlen=round(_RATE_WINDOW_S / _INTERVAL_S) + 1)
        self._chart_counts = np.zeros((_CHART_WIDTH, *self._count_outcomes().shape), np.int64)
        self._messages: deque[str] = deque(maxlen=_MESSAGE_COUNT)
        self._shown_injections: dict[int, Injection] = {}
        self._shown_round = 0

    async def show_progress(self) -> None:
        """Run until cancelled."""
        self._recent.append(_Sample(self._workload.clock.get_time_s(), self._count_outcomes()))
        line_interval_s = max(self._scenario.duration_s / _PLAIN_LINE_COUNT, 5.0)
        next_line_s = line_interval_s
        with Live(console=self._console, auto_refresh=False) as live:
            while True:
                await asyncio.sleep(_INTERVAL_S)
                time_s = self._take_sample()
                for message in self._collect_messages():
                    self._messages.append(f"{time_s:6.1f} s  {message}")
                    if not self._console.is_terminal:
                        self._print_line(self._messages[-1])
                if self._console.is_terminal:
                    live.update(self._render_panel(time_s), refresh=True)
                elif next_line_s <= time_s < self._scenario.duration_s:
                    next_line_s += line_interval_s
                    self._print_line(f"{time_s:6.1f} s  {self._describe_traffic()}")

    def _print_line(self, line: str) -> None:
        self._console.print(Text(line), soft_wrap=True)

    def _count_outcomes(self) -> Counts:
        counts = self._workload.counters.outcome_counts
        return np.stack([counts[mask].sum(axis=0) for mask in self._groups.values()])

    def _take_sample(self) -> float:
        sample = _Sample(self._workload.clock.get_time_s(), self._count_outcomes())
        column = int(max(sample.time_s, 0) / self._scenario.duration_s * _CHART_WIDTH)
        self._chart_counts[min(column, _CHART_WIDTH - 1)] += sample.counts - self._recent[-1].counts
        if self._recent[-1].time_s < self._scenario.duration_s:
            self._recent.append(sample)
        return sample.time_s

    def _get_recent_rates(self) -> NDArray[np.float64]:
        first, last = self._recent[0], self._recent[-1]
        return (last.counts - first.counts) / (last.time_s - first.time_s)

    def _collect_messages(self) -> Iterator[str]:
        injections = dict(self._get_injections())
        for index in sorted(injections.keys() ^ self._shown_injections.keys()):
            injection = injections.get(index) or self._shown_injections[index]
            yield f"{_describe_injection(injection)} {'begins' if index in injections else 'ends'}"
        self._shown_injections = injections
        while self._observer and (manifest := self._observer.manifests.get(self._shown_round + 1)):
            self._shown_round += 1
            yield _describe_manifest(manifest)

    def _describe_traffic(self) -> str:
        rates = self._get_recent_rates()
        total = rates.sum(axis=(0, 1))
        missed_count = self._recent[-1].counts[..., Outcome.LATE :].sum()
        line = (
            f"{total.sum():,.0f} requests/s, {_format_share(total[Outcome.REFUSED], total.sum())} "
            f"refused, {_format_error(total)} wrong, {missed_count:,} missed so far"
        )
        for task in dict.fromkeys(drift.task for drift in self._scenario.select_events(Drift)):
            error = _format_error(rates[0, select_task_indices(task, self._task_names)].sum(axis=0))
            line += f"; {task} on {next(iter(self._groups))} boxes {error} wrong"
        return line

    def _render_panel(self, time_s: float) -> RenderableType:
        scenario = self._scenario
        elapsed_s = min(max(time_s, 0), scenario.duration_s)
        progress = Table.grid(padding=(0, 1), expand=True)
        progress.add_column(ratio=1)
        progress.add_row(
            ProgressBar(scenario.duration_s, elapsed_s),
            f"{elapsed_s:.0f} of {scenario.duration_s:g} s" if time_s == elapsed_s else "settling",
        )
        messages = [Text(line, no_wrap=True, overflow="ellipsis") for line in self._messages]
        parts = (progress, self._render_traffic(), *self._render_fleet(), "", *messages)
        return Panel(Group(*parts), title=Text(f"{scenario.name}: {scenario.box_count:,} boxes"))

    def _render_traffic(self) -> Table:
        table = Table("boxes", "task", box=None, header_style="dim", padding=(0, 1, 0, 0))
        for heading in ("req/s", "refused", "missed", "wrong"):
            table.add_column(heading, justify="right")
        table.add_column("wrong over time", no_wrap=True)
        all_rates = self._get_recent_rates()
        for group_index, group in enumerate(self._groups):
            for task_index, task in enumerate(self._task_names):
                rates = all_rates[group_index, task_index]
                counts = self._recent[-1].counts[group_index, task_index]
                table.add_row(
                    "" if task_index else group,
                    task,
                    f"{rates.sum():,.0f}",
                    _format_share(rates[Outcome.REFUSED], rates.sum()),
                    f"{counts[Outcome.LATE :].sum():,}",
                    _format_error(rates),
                    _render_chart(self._chart_counts[:, group_index, task_index]),
                )
        return table

    def _render_fleet(self) -> Iterator[RenderableType]:
        if self._observer is None:
            return
        statuses, leader_id = self._observer.get_statuses(), self._observer.get_leader_id()
        table = Table.grid(padding=(0, 2))
        replicas = [_render_replica(name, status, leader_id) for name, status in statuses.items()]
        table.add_row(Text("replicas", "dim"), Text("  ").join(replicas))
        leader = statuses.get(leader_id)
        weights = (leader and leader.task_weights) or {}
        shares = "  ".join(f"{task} {weight:.0%}" for task, weight in weights.items())
        table.add_row(Text("weights", "dim"), shares)
        versions, counts = np.unique(self._workload.counters.versions, return_counts=True)
        pairs = [pair for pair in zip(versions, counts, strict=True) if pair[0]][::-1]
        serving = "  ".join(f"v{version} on {count:,} boxes" for version, count in pairs[:3])
        table.add_row(Text("serving", "dim"), serving)
        yield from ("", table)


def _format_share(part: float, whole: float) -> str:
    return f"{part / whole:.1%}" if whole else "-"


def _format_error(counts: NDArray[np.number]) -> str:
    return _format_share(counts[Outcome.WRONG], counts[Outcome.WRONG] + counts[Outcome.CORRECT])


def _render_chart(columns: Iterable[Counts]) -> Text:
    chart = Text()
    for counts in columns:
        if answered_count := counts[Outcome.CORRECT] + counts[Outcome.WRONG]:
            error = counts[Outcome.WRONG] / answered_count
            color = "red" if error > 0.4 else "yellow" if error > 0.2 else "green"
            chart.append(_BARS[min(int(error * 10), len(_BARS) - 1)], color)
        else:
            chart.append(" ")
    return chart


def _render_replica(replica_id: str, status: ReplicaStatus | None, leader_id: str) -> Text:
    name = replica_id.rpartition("-")[2]
    if status is None:
        return Text(f"{name}: down", "bold red")
    if not status.ready:
        return Text(f"{name}: recovering", "yellow")
    return Text(f"{name}: {'leader' if replica_id == leader_id else 'follower'}", "green")


def _describe_injection(injection: Injection) -> str:
    noun = "trainers" if injection.target == "trainer" else "boxes"
    subject = ", ".join(injection.replica_ids) or f"{len(injection.box_indices):,} {noun}"
    task = f" of {injection.task}" if injection.task else ""
    disk = "" if injection.disk == "kept" else f" ({injection.disk} disk)"
    return f"{injection.kind}{task} on {subject}{disk}"


def _describe_manifest(manifest: Manifest) -> str:
    if manifest.status == "skipped":
        return f"round {manifest.round} skipped: {manifest.reason}"
    return (
        f"round {manifest.round} committed v{manifest.version} from {len(manifest.updates):,} "
        f"updates in {manifest.commit_delay_s:.2f} s"
    )
