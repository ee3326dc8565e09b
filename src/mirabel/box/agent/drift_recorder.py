"""Shows the selector's alarms and switches to the server, in the log and in reports."""

import logging

from mirabel.box.shared_state import SharedState
from mirabel.learning.variants.selection import SWITCH_REASONS, VariantSelector
from mirabel.wire.boxes import DriftStatus

logger = logging.getLogger(__name__)


class DriftRecorder:
    def __init__(self, selector: VariantSelector, shared_state: SharedState) -> None:
        self._selector = selector
        self._shared_state = shared_state
        self._alarm_times_s: dict[int, float] = {}  # by task: when its alarm began
        self._switch_reason: str | None = None

    def record_changes(self, now_s: float) -> None:
        selector, state = self._selector, self._shared_state
        alarmed, detectors = selector.alarms.list_tasks(), selector.alarms.detectors
        for task in self._alarm_times_s.keys() - alarmed:
            duration_s = round(now_s - self._alarm_times_s.pop(task), 1)
            logger.info("drift_alarm_ended", extra={"task_index": task, "duration_s": duration_s})
        for task in alarmed - self._alarm_times_s.keys():
            details = {"task_index": task, "onset_age_s": round(now_s - detectors[task].onset_s, 1)}
            logger.warning("drift_alarm", extra={**details, "variant": selector.variant})
            self._alarm_times_s[task] = now_s
            state.alarm_count[0] += 1
        for task, detector in enumerate(detectors):
            state.drift_alarms[task] = int(detector.is_alarmed)
        state.has_drift[0] = int(selector.has_drift)
        for variant, task_indices, reason in selector.take_switches():
            extra = {"variant": variant, "task_indices": sorted(task_indices), "reason": reason}
            logger.info("variant_switched", extra=extra)
            state.switch_counts[SWITCH_REASONS.index(reason)] += 1
            self._switch_reason = reason

    def create_status(self, now_s: float) -> DriftStatus:
        selector, state = self._selector, self._shared_state
        return DriftStatus(
            tuple(sorted(selector.task_indices)),
            state.alarm_count[0],
            now_s - min(self._alarm_times_s.values(), default=now_s),
            sum(state.switch_counts),
            self._switch_reason,
        )
