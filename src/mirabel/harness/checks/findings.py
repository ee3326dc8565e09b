"""What a checker returns."""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
    Requests,
)
from mirabel.harness.history.run import RunInfo

Case = tuple[str, str]  # the rule that was broken, and a description

CHECK_TITLES = {
    "P1": "Answered in time or refused at once",
    "P2": "Committed versions survive and only rise",
    "P3": "No box returns to an older version",
    "P4": "Each update counts at most once",
    "P5": "Requests never wait on training",
    "load": "The whole load was offered on time",
}
_STATUS_DESCRIPTIONS = {
    STATUS_NO_REPLY: "no reply",
    STATUS_NO_CONNECTION: "no connection",
    STATUS_ANSWERED: "answered",
    STATUS_REFUSED: "refused",
    STATUS_EXPIRED: "expired on the box",
}
_EPISODE_GAP_S = 30  # violations closer together than this are one episode
_EPISODE_COUNT_MAX = 3
_NAMED_BOX_COUNT_MAX = 3


class Violation(msgspec.Struct, frozen=True):
    promise: str  # a key of CHECK_TITLES
    rule: str
    count: int
    example: str  # the first case
    extent: str | None = None  # when and where most of the requests that broke the rule were


class Finding(msgspec.Struct, frozen=True):
    promise: str
    evidence: str  # what the checker examined
    violations: list[Violation]
    exercised: bool = True  # False if the run held nothing that could have failed the check


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def collect_violations(promise: str, cases: Sequence[Case]) -> list[Violation]:
    """Return one violation per rule in `cases`."""
    by_rule: dict[str, list[str]] = {}
    for rule, description in cases:
        by_rule.setdefault(rule, []).append(description)
    return [Violation(promise, rule, len(found), found[0]) for rule, found in by_rule.items()]


class ViolationCounter:
    """Counts the requests that break one rule, and keeps the earliest."""

    def __init__(self, promise: str, rule: str) -> None:
        self._promise = promise
        self._rule = rule
        self._earliest: np.void | None = None
        self._counts_by_second: Counter[int] = Counter()
        self._counts_by_box: Counter[int] = Counter()
        self.count = 0

    def add_requests(self, requests: Requests, mask: NDArray[np.bool_]) -> None:
        if not mask.any():
            return
        selected = requests[mask]
        self.count += len(selected)
        seconds, counts = np.unique(selected["scheduled_us"] // 1_000_000, return_counts=True)
        self._counts_by_second.update(dict(zip(seconds.tolist(), counts.tolist(), strict=True)))
        indices, counts = np.unique(selected["box_index"], return_counts=True)
        self._counts_by_box.update(dict(zip(indices.tolist(), counts.tolist(), strict=True)))
        earliest = selected[selected["scheduled_us"].argmin()]
        if self._earliest is None or earliest["scheduled_us"] < self._earliest["scheduled_us"]:
            self._earliest = earliest.copy()

    def list_violations(self, run: RunInfo) -> list[Violation]:
        if (request := self._earliest) is None:
            return []
        status, version = int(request["status"]), int(request["version"])
        outcome = _STATUS_DESCRIPTIONS.get(status, f"HTTP status {status}")
        if status == STATUS_ANSWERED:
            outcome += f" with version {version}"
        example = (
            f"{run.box_ids[request['box_index']]} at {request['scheduled_us'] / 1e6:.3f} s: "
            f"{outcome} after {request['latency_us'] / 1000:.1f} ms, "
            f"of which {request['send_lag_us'] / 1000:.1f} ms before the send"
        )
        extent = self._describe_extent(run)
        return [Violation(self._promise, self._rule, self.count, example, extent)]

    def _describe_extent(self, run: RunInfo) -> str:
        seconds = np.array(sorted(self._counts_by_second))
        episodes = [
            (sum(self._counts_by_second[second] for second in part), part[0], part[-1] + 1)
            for part in np.split(seconds, np.flatnonzero(np.diff(seconds) > _EPISODE_GAP_S) + 1)
        ]
        largest = sorted(episodes, reverse=True)[:_EPISODE_COUNT_MAX]
        box_count = len(self._counts_by_box)
        boxes = ", ".join(
            f"{count:,} on {run.box_ids[index]}"
            for index, count in self._counts_by_box.most_common(_NAMED_BOX_COUNT_MAX)
        )
        periods = ", ".join(f"{count:,} from {start} to {end} s" for count, start, end in largest)
        return f"on {box_count:,} {'box' if box_count == 1 else 'boxes'}; {boxes}; {periods}"
