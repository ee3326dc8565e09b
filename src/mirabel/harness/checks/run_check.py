"""Runs every checker over a history, in one pass."""

from dataclasses import dataclass
from pathlib import Path

from mirabel.common.errors import InputError
from mirabel.harness.checks.commits import check_commits
from mirabel.harness.checks.deadlines import DeadlineChecker
from mirabel.harness.checks.findings import Finding
from mirabel.harness.checks.generator import GeneratorChecker
from mirabel.harness.checks.isolation import Comparison, check_isolation, compare_trainer_states
from mirabel.harness.checks.updates import check_updates
from mirabel.harness.checks.version_order import VersionOrderChecker
from mirabel.harness.events import ALL_TASKS
from mirabel.harness.history.events import ComputeSample, EventLog, Injection, read_events
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import (
    Outcome,
    Requests,
    classify_outcomes,
    list_request_files,
)
from mirabel.harness.history.run import RunInfo, read_run_info
from mirabel.harness.history.timeline import Timeline


@dataclass(frozen=True)
class CheckedRun:
    run: RunInfo
    events: EventLog
    timeline: Timeline
    findings: list[Finding]
    misses_by_cause: dict[str, int]
    unreachable_by_cause: dict[str, int]
    send_lags: DurationHistogram
    trainer_comparisons: dict[str, Comparison]


def check_run(directory: Path) -> CheckedRun:
    """Check the history in `directory`. Memory does not grow with the number of requests."""
    run, events = read_run_info(directory), read_events(directory)
    _validate_events(directory, run, events)
    timeline = Timeline(run)
    deadlines = DeadlineChecker(run, events)
    version_order = VersionOrderChecker(run)
    generator = GeneratorChecker(run, events)
    files = list_request_files(directory)
    for file in files:
        for requests in file.read_blocks():
            _validate_requests(file.path, run, requests)
            outcomes = classify_outcomes(requests, run.deadline_ms)
            timeline.observe_requests(requests, outcomes)
            deadlines.observe_requests(requests, outcomes)
            version_order.observe_requests(requests)
            generator.observe_requests(requests)
    comparisons = compare_trainer_states(events, timeline)
    return CheckedRun(
        run=run,
        events=events,
        timeline=timeline,
        findings=[
            deadlines.build_finding(timeline),
            check_commits(run, events),
            version_order.build_finding(),
            check_updates(run, events),
            check_isolation(run, comparisons, deadlines.count_unexempted()),
            generator.build_finding(files),
        ],
        misses_by_cause=deadlines.count_exempt(Outcome.LATE, Outcome.LOST),
        unreachable_by_cause=deadlines.count_exempt(Outcome.UNREACHABLE),
        send_lags=generator.lags,
        trainer_comparisons=comparisons,
    )


def _validate_events(directory: Path, run: RunInfo, events: EventLog) -> None:
    injections = events.get_events(Injection)
    indices = [sample.box_index for sample in events.get_events(ComputeSample)]
    indices += [index for injection in injections for index in injection.box_indices]
    if max(indices, default=0) >= run.box_count:
        raise InputError(
            f"{directory}: an event has box index {max(indices)}, expected below {run.box_count}"
        )
    for injection in injections:
        if injection.task not in (None, ALL_TASKS, *run.task_names):
            raise InputError(f"{directory}: an event has the unknown task {injection.task!r}")


def _validate_requests(path: Path, run: RunInfo, requests: Requests) -> None:
    for field, limit in (
        ("scheduled_us", round(run.duration_s * 1e6)),
        ("box_index", run.box_count - 1),
        ("task_index", len(run.task_names) - 1),
    ):
        for value in (requests[field].min(initial=0), requests[field].max(initial=0)):
            if not 0 <= value <= limit:
                raise InputError(f"{path}: {field} = {value}, expected 0 to {limit}")
