"""The boots that a box's id has had beside its newest one.

Boot ids have no order. A report can arrive after its box's reboot, and two boxes can share an id.
"""

from typing import Literal, NamedTuple

from mirabel.coordinator.monitoring.report_batches import ReceivedReport
from mirabel.wire.boxes import Report

EARLIER_BOOT_COUNT_MAX = 3  # for each box, whose last reports are kept
START_ERROR_MAX_S = 5.0  # a boot's start is estimated from reports, whose delays vary
_REBOOT_DURATION_MIN_S = 1.0

# An `ended` boot made its report before the other started, and a `concurrent` one afterwards.
BootOrder = Literal["newer", "earlier", "ended", "concurrent"]


class _Boot(NamedTuple):
    last: ReceivedReport
    started_s: float


class BootTable:
    def __init__(self) -> None:
        self._boots: dict[str, dict[int, _Boot]] = {}  # by box id and boot id

    def add_report(self, last: ReceivedReport, received_s: float) -> None:
        """Keep `last` as the baseline of its boot."""
        demand, boots = last.report.demand, self._boots.setdefault(last.report.box_id, {})
        started_s = received_s - demand.uptime_s
        known = boots.pop(demand.boot_id, None)
        boots[demand.boot_id] = _Boot(last, min(started_s, known.started_s if known else started_s))
        if len(boots) > EARLIER_BOOT_COUNT_MAX + 1:
            del boots[next(iter(boots))]

    def get_baseline(self, report: Report) -> ReceivedReport | None:
        boot = self._boots.get(report.box_id, {}).get(report.demand.boot_id)
        return boot.last if boot else None

    def compare_boots(self, report: Report, now_s: float, other_started_s: float) -> BootOrder:
        """Return how the boot of `report` relates to another one of the same id."""
        uptime_s = report.demand.uptime_s
        if (boot := self._boots.get(report.box_id, {}).get(report.demand.boot_id)) is None:
            return "newer" if now_s - uptime_s >= other_started_s else "earlier"
        if boot.started_s > other_started_s + START_ERROR_MAX_S:
            return "newer"
        overlap_s = boot.started_s + uptime_s - other_started_s
        if overlap_s > START_ERROR_MAX_S:
            return "concurrent"
        return "ended" if overlap_s < -_REBOOT_DURATION_MIN_S else "earlier"

    def remove_box(self, box_id: str) -> None:
        self._boots.pop(box_id, None)
