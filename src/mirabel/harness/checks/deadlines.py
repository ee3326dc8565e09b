"""P1: every request is answered or refused in time, and each answer names a committed version."""

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.checks.exemptions import CAUSES, FIRST_SLOWDOWN_CAUSE, NO_CAUSE, Exemptions
from mirabel.harness.checks.findings import Finding, ViolationCounter, collect_violations
from mirabel.harness.checks.throughput import check_throughput
from mirabel.harness.history.events import (
    EventLog,
    Injection,
    ManifestObservation,
    RecoveryFailure,
)
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
    Outcome,
    Requests,
)
from mirabel.harness.history.run import RunInfo
from mirabel.harness.history.timeline import Timeline

_EXPECTED_FAILURES = (
    STATUS_NO_REPLY,
    STATUS_NO_CONNECTION,
    STATUS_ANSWERED,
    STATUS_REFUSED,
    STATUS_EXPIRED,
)


class DeadlineChecker:
    def __init__(self, run: RunInfo, events: EventLog) -> None:
        self._run = run
        self._injections = events.get_events(Injection)
        self._recovery_cases = [
            ("not_recovered", event.description)
            for event in events.get_events(RecoveryFailure)
            if event.promise == "P1"
        ]
        self._exemptions = Exemptions(run, self._injections)
        manifests = [event.manifest for event in events.get_events(ManifestObservation)]
        self._committed_versions = np.array(
            sorted({1} | {item.version for item in manifests if item.status == "committed"})
        )
        self._violations = {
            outcome: ViolationCounter("P1", outcome.name.lower())
            for outcome in (Outcome.LATE, Outcome.LOST, Outcome.UNREACHABLE)
        }
        self._unexpected = ViolationCounter("P1", "unexpected_status")
        self._uncommitted = ViolationCounter("P1", "uncommitted_version")
        self._request_count = 0
        self._exempt_counts = np.zeros((len(Outcome), NO_CAUSE + 1), np.int64)

    def observe_requests(self, requests: Requests, outcomes: NDArray[np.uint8]) -> None:
        self._request_count += len(requests)
        committed = np.isin(requests["version"], self._committed_versions)
        self._uncommitted.add_requests(
            requests, (requests["status"] == STATUS_ANSWERED) & ~committed
        )
        missed = outcomes >= Outcome.LATE
        if missed.any():
            self._observe_misses(requests[missed], outcomes[missed])

    def count_exempt(self, *outcomes: Outcome) -> dict[str, int]:
        """Count the exempt requests with one of `outcomes`, by cause."""
        counts = self._exempt_counts[list(outcomes)].sum(axis=0)
        return {cause: int(counts[index]) for index, cause in enumerate(CAUSES) if counts[index]}

    def count_unexempted(self) -> int:
        """Count the late, lost and unreachable requests that no fault exempts."""
        return sum(counter.count for counter in self._violations.values())

    def build_finding(self, timeline: Timeline) -> Finding:
        counters = (*self._violations.values(), self._unexpected, self._uncommitted)
        evidence = f"{self._request_count:,} requests"
        for cause, count in self.count_exempt(*self._violations).items():
            evidence += f", {count:,} exempted by a {cause}"
        violations = [item for counter in counters for item in counter.list_violations(self._run)]
        cases = check_throughput(self._run, self._injections, timeline)
        violations += collect_violations("P1", [*cases, *self._recovery_cases])
        return Finding("P1", evidence, violations, self._request_count > 0)

    def _observe_misses(self, requests: Requests, outcomes: NDArray[np.uint8]) -> None:
        expected = np.isin(requests["status"], _EXPECTED_FAILURES)
        self._unexpected.add_requests(requests, ~expected)
        causes = self._exemptions.find_causes(requests)
        # A slower device still accepts connections.
        causes[(outcomes == Outcome.UNREACHABLE) & (causes >= FIRST_SLOWDOWN_CAUSE)] = NO_CAUSE
        np.add.at(self._exempt_counts, (outcomes[expected], causes[expected]), 1)
        for outcome, counter in self._violations.items():
            counter.add_requests(requests, expected & (causes == NO_CAUSE) & (outcomes == outcome))
