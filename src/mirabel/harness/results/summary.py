"""The content of summary.json."""

from collections import Counter
from pathlib import Path

import msgspec
import numpy as np

from mirabel.harness.checks.findings import Finding, Violation
from mirabel.harness.checks.isolation import Comparison
from mirabel.harness.checks.run_check import CheckedRun, check_run
from mirabel.harness.events import select_task_indices
from mirabel.harness.history.events import Injection, Transfer
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import OUTCOME_NAMES
from mirabel.harness.results import breakdowns

FORMAT_VERSION = 1


class Latency(msgspec.Struct, frozen=True):
    p50: float
    p99: float
    p9999: float
    max: float


class TransferredBytes(msgspec.Struct, frozen=True):
    up: float
    down: float


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """The README.md of this package defines each field."""

    format_version: int = FORMAT_VERSION
    scenario: str
    policy: str
    seed: int
    mode: str
    device: str | None
    box_count: int
    duration_s: float
    offered: int
    correct: int
    wrong: int
    refused: int
    late: int
    lost: int
    unreachable: int
    bad_answer_rate: float
    peak_offered_per_s: int
    latency_ms: Latency
    refusal_latency_ms: Latency
    misses_by_cause: dict[str, int]
    unreachable_by_cause: dict[str, int]
    violations: list[Violation]
    bytes_per_box_per_round: TransferredBytes
    load_generator_lag_ms: float
    load_generator_lag_p99_ms: float
    rounds_committed: int
    rounds_skipped: int
    rounds_due: int
    injection_counts: dict[str, int]
    findings: list[Finding]
    trainer_comparisons: dict[str, Comparison]
    groups: dict[str, dict[str, breakdowns.Rates]]
    surges: list[breakdowns.SurgeResult]
    drifts: list[breakdowns.DriftResult]
    rounds: list[breakdowns.RoundResult]
    resources: dict[str, dict[str, breakdowns.Trend]]

    @property
    def passed(self) -> bool:
        return not self.violations


def summarize_run(directory: Path) -> Summary:
    """Check the history in `directory` and summarize it. Nothing is written."""
    return build_summary(check_run(directory))


def build_summary(checked: CheckedRun) -> Summary:
    run, timeline = checked.run, checked.timeline
    counts = timeline.sum_outcomes(slice(None), np.ones(run.box_count, np.bool_))
    totals = breakdowns.compute_rates(counts)
    rounds = breakdowns.summarize_rounds(checked)
    return Summary(
        scenario=run.scenario,
        policy=run.policy,
        seed=run.seed,
        mode=run.mode,
        device=run.device,
        box_count=run.box_count,
        duration_s=run.duration_s,
        offered=totals.offered,
        **dict(zip(OUTCOME_NAMES, counts.sum(axis=(0, 1)).tolist(), strict=True)),
        bad_answer_rate=totals.bad_answer_rate or 0.0,
        peak_offered_per_s=int(counts.sum(axis=(1, 2)).max()),
        latency_ms=_summarize_latency(timeline.latencies),
        refusal_latency_ms=_summarize_latency(timeline.refusal_latencies),
        misses_by_cause=checked.misses_by_cause,
        unreachable_by_cause=checked.unreachable_by_cause,
        violations=[violation for finding in checked.findings for violation in finding.violations],
        bytes_per_box_per_round=_summarize_transfers(checked),
        load_generator_lag_ms=checked.send_lags.max_ms,
        load_generator_lag_p99_ms=checked.send_lags.compute_percentile_ms(99),
        rounds_committed=sum(result.status == "committed" for result in rounds),
        rounds_skipped=sum(result.status == "skipped" for result in rounds),
        rounds_due=int(run.duration_s // run.round_period_s),
        injection_counts=Counter(map(get_injection_name, checked.events.get_events(Injection))),
        findings=checked.findings,
        trainer_comparisons=checked.trainer_comparisons,
        groups=breakdowns.summarize_groups(checked),
        surges=[
            breakdowns.summarize_surge(checked, surge)
            for surge in breakdowns.list_injections(checked, "surge")
        ],
        drifts=[
            breakdowns.summarize_drift(checked, drift, checked.run.task_names[index])
            for drift in breakdowns.list_injections(checked, "drift")
            if drift.task is not None
            for index in select_task_indices(drift.task, checked.run.task_names)
        ],
        rounds=rounds,
        resources=breakdowns.summarize_resources(checked),
    )


def get_injection_name(injection: Injection) -> str:
    """Return a name such as "surge", "pause:trainer" or "crash:coordinator:empty"."""
    parts = [injection.kind]
    if injection.kind in ("crash", "pause", "clock_skew"):
        parts.append(injection.target)
    if injection.disk != "kept":
        parts.append(injection.disk)
    return ":".join(parts)


def _summarize_latency(histogram: DurationHistogram) -> Latency:
    p50, p99, p9999 = map(histogram.compute_percentile_ms, (50, 99, 99.99))
    return Latency(p50, p99, p9999, histogram.max_ms)


def _summarize_transfers(checked: CheckedRun) -> TransferredBytes:
    run = checked.run
    # The download of version 1 before traffic starts belongs to no round.
    transfers = [event for event in checked.events.get_events(Transfer) if event.time_s >= 0]
    # Each decided round costs an upload and a download; an unfinished one costs neither.
    box_rounds = run.box_count * max(len(checked.events.get_first_manifests()), 1)
    return TransferredBytes(
        up=sum(transfer.up_bytes for transfer in transfers) / box_rounds,
        down=sum(transfer.down_bytes for transfer in transfers) / box_rounds,
    )
