"""A run counts only if the load generator offered every scheduled request on time."""

from collections.abc import Sequence

from mirabel.harness.checks.exemptions import FIRST_SLOWDOWN_CAUSE, Exemptions
from mirabel.harness.checks.findings import Finding, ViolationCounter, collect_violations
from mirabel.harness.history.events import EventLog, Injection
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import RequestFile, Requests
from mirabel.harness.history.run import RunInfo

# Latency includes the lag, so lag never makes a box look faster. These limits protect the shape of
# the arrival process: 99% of sends within this fraction of the deadline, and all within it.
LAG_P99_DEADLINE_FRACTION = 0.2


class GeneratorChecker:
    def __init__(self, run: RunInfo, events: EventLog) -> None:
        self._run = run
        self._exemptions = Exemptions(run, events.get_events(Injection))
        self._overdue = ViolationCounter("load", "sent_after_deadline")
        self.lags = DurationHistogram()

    def observe_requests(self, requests: Requests) -> None:
        # A dead or paused box blocks its connections, which is not the generator's lag.
        measured = self._exemptions.find_causes(requests) >= FIRST_SLOWDOWN_CAUSE
        lags_us = requests["send_lag_us"]
        self.lags.add_durations(lags_us[measured])
        self._overdue.add_requests(requests, measured & (lags_us > self._run.deadline_ms * 1000))

    def build_finding(self, files: Sequence[RequestFile]) -> Finding:
        """Call this after every block of `files` has been read."""
        cases = [("incomplete_history", gap) for gap in self._list_gaps(files)]
        p99_ms = self.lags.compute_percentile_ms(99)
        limit_ms = self._run.deadline_ms * LAG_P99_DEADLINE_FRACTION
        if p99_ms > limit_ms:
            description = (
                f"the 99th percentile of send lag is {p99_ms:.1f} ms, over {limit_ms:g} ms"
            )
            cases.append(("generator_fell_behind", description))
        violations = collect_violations("load", cases) + self._overdue.list_violations(self._run)
        evidence = f"send lag p99 {p99_ms:.1f} ms, max {self.lags.max_ms:.1f} ms"
        return Finding("load", evidence, violations)

    def _list_gaps(self, files: Sequence[RequestFile]) -> list[str]:
        gaps = []
        if len(files) != self._run.shard_count:
            gaps.append(f"found {len(files)} request files, expected {self._run.shard_count}")
        for file in files:
            if file.scheduled_count is None:
                gaps.append(f"{file.path.name} is truncated after {file.record_count} records")
            elif file.record_count != file.scheduled_count:
                gaps.append(
                    f"{file.path.name} has {file.record_count} records, "
                    f"but {file.scheduled_count} requests were scheduled"
                )
        if not any(file.record_count for file in files):
            gaps.append("no request was recorded")
        return gaps
