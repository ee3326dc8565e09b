"""Derives every file of a results directory from its history."""

from pathlib import Path

import msgspec

from mirabel.common.files import write_atomically
from mirabel.harness.checks.run_check import check_run
from mirabel.harness.results.report import write_report
from mirabel.harness.results.summary import Summary, build_summary
from mirabel.harness.results.tables import write_rounds, write_task_weights, write_timeline


def write_results(directory: Path) -> Summary:
    """Check the history in `directory` and write the results beside it, summary.json last."""
    checked = check_run(directory)
    summary = build_summary(checked)
    write_timeline(directory / "timeline.csv", checked)
    write_task_weights(directory / "task_weights.csv", checked)
    write_rounds(directory / "rounds.jsonl", checked)
    write_report(directory / "report.html", checked, summary)
    content = msgspec.json.format(msgspec.json.encode(summary)) + b"\n"
    write_atomically(directory / "summary.json", content, durable=False)
    return summary
