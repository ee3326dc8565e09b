"""Detects two boxes with one id, and nodes whose `[fleet]` table differs from this replica's."""

import heapq
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

from mirabel.wire.boxes import Report
from mirabel.wire.fleet import FleetSettings, compute_settings_checksums, list_differing_settings

EXPIRY_S = 120.0  # several of the longest intervals between a box's reports
BOOT_COUNT_MAX = 4  # for each id
# A report from before a reboot can arrive after it, but not this often.
ALTERNATION_COUNT_MIN = 3
LISTED_ID_COUNT_MAX = 5


@dataclass(slots=True)
class _BoxHistory:
    report_times_s: dict[int, float] = field(default_factory=dict)  # by boot, the oldest first
    last_boot_id: int = -1
    alternation_count: int = 0


class MismatchDetector:
    def __init__(self, fleet: FleetSettings) -> None:
        self.settings_checksums = compute_settings_checksums(fleet)
        self._histories: defaultdict[str, _BoxHistory] = defaultdict(_BoxHistory)
        # By warning, when each node last gave cause for it.
        self._causes: defaultdict[str, dict[str, float]] = defaultdict(dict)

    def observe_report(self, report: Report, now_s: float) -> None:
        """Call this at least for each report whose boot or settings may be unexpected."""
        self.observe_settings(report.box_id, report.settings_checksums, now_s)
        history, boot_id = self._histories[report.box_id], report.demand.boot_id
        recent = [item for item in history.report_times_s.items() if now_s - item[1] < EXPIRY_S]
        times_s = history.report_times_s = dict(recent[-BOOT_COUNT_MAX:])
        if len(times_s) < 2:
            history.alternation_count = 0
        elif boot_id != history.last_boot_id and boot_id in times_s:
            history.alternation_count += 1
            if history.alternation_count >= ALTERNATION_COUNT_MIN:
                self._causes["several boxes use the same id"][report.box_id] = now_s
        times_s[boot_id], history.last_boot_id = now_s, boot_id

    def observe_settings(self, node_id: str, checksums: bytes, now_s: float) -> None:
        if checksums != self.settings_checksums:
            for name in list_differing_settings(self.settings_checksums, checksums):
                self._causes[f"fleet.{name} differs from this replica's"][node_id] = now_s

    def observe_unsigned_claim(self, box_id: str, now_s: float) -> None:
        self._causes["boxes claim a version above the current one, without proof"][box_id] = now_s

    def list_warnings(self, now_s: float) -> tuple[str, ...]:
        for warning, times_s in self._causes.items():
            self._causes[warning] = {
                node_id: time_s for node_id, time_s in times_s.items() if now_s - time_s < EXPIRY_S
            }
        return tuple(f"{text}: {format_ids(ids)}" for text, ids in self._causes.items() if ids)


def format_ids(node_ids: Collection[str], count: int = 0) -> str:
    """`count` is the number of all ids, if `node_ids` has only the first."""
    omitted_count = (count or len(node_ids)) - LISTED_ID_COUNT_MAX
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(heapq.nsmallest(LISTED_ID_COUNT_MAX, node_ids)) + suffix
