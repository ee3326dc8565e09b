"""The verdict on a run, for the terminal."""

from collections.abc import Iterator
from pathlib import Path

from rich.console import Console
from rich.table import Table
from rich.text import Text

from mirabel.harness.checks.findings import CHECK_TITLES, Finding
from mirabel.harness.results.summary import Summary

_STATUS_STYLES = {"held": "green", "BROKEN": "bold red", "untested": "yellow"}


def get_status(finding: Finding) -> str:
    if finding.violations:
        return "BROKEN"
    return "held" if finding.exercised else "untested"


def format_percent(fraction: float | None, digits: int = 1) -> str:
    return "-" if fraction is None else f"{fraction:.{digits}%}"


def describe_run(summary: Summary) -> str:
    device = f" on the {summary.device} device" if summary.device else ""
    return (
        f"{summary.box_count:,} {summary.mode} boxes{device}, {summary.duration_s:g} s, "
        f"policy {summary.policy}, seed {summary.seed}"
    )


def print_verdict(summary: Summary, directory: Path, console: Console | None = None) -> None:
    """Print the main figures, one line per promise, each violation and the report's path."""
    console = console or Console(highlight=False)
    console.print(Text.assemble((summary.scenario, "bold"), f": {describe_run(summary)}"))
    figures = Table.grid(padding=(0, 2))
    for name, value in _list_figures(summary):
        figures.add_row(Text(name, "dim"), Text(value))
    promises = Table.grid(padding=(0, 2))
    separator = "  " if console.width >= 120 else "\n"
    for finding in summary.findings:
        status = get_status(finding)
        promises.add_row(
            Text(finding.promise, "bold"),
            Text(status, _STATUS_STYLES[status]),
            Text.assemble(CHECK_TITLES[finding.promise], separator, (finding.evidence, "dim")),
        )
    console.print(figures, "", promises, "")
    for item in summary.violations:
        extent = f" ({item.extent})" if item.extent else ""
        line = f"{item.promise} {item.rule} x{item.count:,}; first: {item.example}{extent}"
        console.print(Text(line, "red"), soft_wrap=True)
    verdict = Text("PASSED", "bold green") if summary.passed else Text("FAILED", "bold red")
    if (report_path := directory / "report.html").exists():
        verdict = Text.assemble(verdict, f"  Report: {report_path}")
    console.print(verdict, soft_wrap=True)


def _list_figures(summary: Summary) -> Iterator[tuple[str, str]]:
    yield "Requests", f"{summary.offered:,}, at most {summary.peak_offered_per_s:,} a second"
    yield (
        "Bad answers",
        f"{summary.bad_answer_rate:.2%}: {summary.wrong:,} wrong, {summary.refused:,} refused, "
        f"{summary.late:,} late, {summary.lost:,} lost, {summary.unreachable:,} unreachable",
    )
    latency = summary.latency_ms
    yield (
        "Latency",
        f"p50 {latency.p50:.1f}, p99 {latency.p99:.1f}, p99.99 {latency.p9999:.1f}, "
        f"max {latency.max:.1f} ms",
    )
    transferred = summary.bytes_per_box_per_round
    yield (
        "Rounds",
        f"{summary.rounds_committed} committed, {summary.rounds_skipped} skipped, "
        f"{summary.rounds_due} due",
    )
    yield (
        "Transferred",
        f"{transferred.up / 1000:,.0f} kB up, {transferred.down / 1000:,.0f} kB down, "
        "per box and round",
    )
    for surge in summary.surges:
        refusals = ", ".join(
            f"{task} {format_percent(rates.refusal_rate)}" for task, rates in surge.tasks.items()
        )
        yield (
            "Surge",
            f"{surge.box_count:,} boxes at {surge.offered_per_box_per_s:.0f}/s refused "
            f"{format_percent(surge.all_tasks.refusal_rate, 2)} ({refusals})",
        )
    for drift in summary.drifts:
        errors = [f"v{item.version} {item.error_rate:.1%}" for item in drift.errors["drifted"]]
        if len(errors) > 8:
            errors[6:-1] = ["..."]
        yield "Drift", f"{drift.task} error on {drift.box_count:,} boxes: {', '.join(errors)}"
