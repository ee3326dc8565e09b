"""Gives the selector its frames, and shows its state to the server, in the log and in reports."""

import logging
import zlib

from mirabel.box.agent.camera_history import FORGETTING_TIMEOUT_S, Absences, CameraHistory
from mirabel.box.shared_state import SharedState
from mirabel.learning.variants.camera_monitor import TICK_FRAME_COUNT_MAX
from mirabel.learning.variants.selection import SWITCH_REASONS, VariantSelector
from mirabel.wire.boxes import CameraId, CameraState, CameraStatus, DriftStatus

logger = logging.getLogger(__name__)

# A route counts as a camera that can be `absent` once this many ticks have seen requests to it.
_ROUTE_TICK_COUNT_MIN = 10


class DriftRecorder:
    def __init__(
        self, selector: VariantSelector, shared_state: SharedState, history: CameraHistory
    ) -> None:
        self._history = history
        self._selector = selector
        self._shared_state = shared_state
        self._alarm_times_s: dict[int, float] = {}  # by task: when its alarm began
        self._switch_reason: str | None = None
        self._camera_states: dict[int, CameraState] = {}
        # By route: the time of its last request, and the ticks that it lacks to count as a camera.
        self._routes: dict[CameraId, tuple[float, int]] = dict.fromkeys(history.saved_ids, (0, 0))

    def observe_cameras(self, now_s: float) -> None:
        """Call this once per tick."""
        table, inputs, states = self._shared_state.cameras, self._selector.inputs, {}
        absences: Absences = {}
        for index, name, task_mask, requested_at_s, failed_at_s in table.list_cameras():
            camera = inputs.open_camera(index, name)
            camera.monitor.task_mask = task_mask
            times_s, frames = table.take_samples(index, TICK_FRAME_COUNT_MAX)
            if len(frames):
                self._selector.observe_frames(index, times_s, frames)
            camera.monitor.record_requests(requested_at_s, failed_at_s)
            if not (name or self._observe_route(index, requested_at_s)):
                if camera.monitor.find_fault(now_s) != "absent":
                    states[index] = self._camera_states.get(index, "ok")
            elif now_s < requested_at_s + FORGETTING_TIMEOUT_S:
                states[index] = state = self._camera_states.get(index, "ok")
                absences[name or index] = now_s - requested_at_s if state == "absent" else None
        self._camera_states = states
        self._history.observe_cameras(absences, now_s)

    def _observe_route(self, index: int, requested_at_s: float) -> bool:
        """Return whether it counts as a camera."""
        previous_s, missing_count = self._routes.get(index, (0, _ROUTE_TICK_COUNT_MIN))
        if missing_count and requested_at_s != previous_s:
            missing_count -= 1
            self._routes[index] = (requested_at_s, missing_count)
        return not missing_count

    def record_changes(self, now_s: float) -> None:
        selector, state = self._selector, self._shared_state
        alarmed, detectors = selector.alarms.list_tasks(), selector.alarms.detectors
        for task in self._alarm_times_s.keys() - alarmed:
            duration_s = round(now_s - self._alarm_times_s.pop(task), 1)
            logger.info("drift_alarm_ended", extra={"task_index": task, "duration_s": duration_s})
        for task in alarmed - self._alarm_times_s.keys():
            onset_s = selector.get_focus().onsets_s[task]
            details = {"task_index": task, "onset_age_s": round(now_s - onset_s, 1)}
            logger.warning("drift_alarm", extra={**details, "variant": selector.variant})
            self._alarm_times_s[task] = now_s
            state.alarm_count[0] += 1
        for task in range(len(detectors)):
            state.drift_alarms[task] = int(task in alarmed)
        state.cameras.set_stable_tasks(selector.list_divided_tasks())
        state.has_drift[0] = int(selector.has_drift)
        for variant, task_indices, reason in selector.take_switches():
            extra = {"variant": variant, "task_indices": sorted(task_indices), "reason": reason}
            logger.info("variant_switched", extra=extra)
            state.switch_counts[SWITCH_REASONS.index(reason)] += 1
            self._switch_reason = reason
        for index, previous in self._camera_states.items():
            camera = selector.inputs.cameras[index]
            is_drifted = camera.is_unmatched or camera.is_confirmed
            is_drifted |= camera.is_drifted and index in selector.waiting_cameras
            current = camera.monitor.find_fault(now_s) or ("drifted" if is_drifted else "ok")
            if current != previous:
                self._camera_states[index] = current
                extra = {"camera": camera.monitor.name or index, "state": current}
                logger.log(
                    logging.INFO if current == "ok" else logging.WARNING,
                    "camera_state",
                    extra=extra,
                )

    def create_status(self, now_s: float) -> DriftStatus:
        selector, state = self._selector, self._shared_state
        inputs, announcement = selector.inputs, state.get_announcement()
        labelled = selector.alarms.list_labelled_tasks()
        label_alarm_times_s = [x for task, x in self._alarm_times_s.items() if task in labelled]
        variant = state.get_last_swap().variant
        stable_cameras = announcement.stable_cameras if announcement else ()
        cameras = tuple(
            CameraStatus(
                inputs.cameras[index].monitor.name or index,
                item,
                0 if index in stable_cameras else variant,
            )
            for index, item in self._camera_states.items()
        )
        cameras += tuple(CameraStatus(key, "absent", 0) for key in self._history.absent_ids)
        return DriftStatus(
            tuple(sorted(selector.task_indices)),
            state.alarm_count[0],
            now_s - min(label_alarm_times_s, default=now_s),
            sum(state.switch_counts),
            self._switch_reason,
            cameras,
            zlib.crc32(
                inputs.space.reference if inputs.space and inputs.has_gate_reference else b""
            ),
        )
