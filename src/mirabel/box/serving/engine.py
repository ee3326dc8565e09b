"""Drive the scheduler and the device: admit requests, run batches and send the answers."""

import logging
import math
import time
from collections.abc import Sequence
from typing import Protocol

from mirabel.box.serving.batches import BatchResult, Inference, LoadedModel, create_probe
from mirabel.box.serving.device import Device
from mirabel.box.serving.metrics import ServingCounters
from mirabel.box.shared_state import SharedState
from mirabel.scheduling.scheduler import BatchScheduler

logger = logging.getLogger(__name__)

# A request that has waited this fraction of the deadline is refused without being decoded. The
# first fraction tolerates a short stall. Once that has failed, the second keeps the backlog short.
_STALE_FRACTION = 0.7
_STALE_FRACTION_WHILE_REFUSING = 0.3
# A lazy box does not wake up on every arrival. It reads its sockets when a batch starts or ends,
# and after this fraction of the deadline at the latest, which bounds the delay of a refusal.
_READ_INTERVAL_FRACTION = 0.1
# On a host that is short of CPU time, this fraction applies unless a request was recently refused.
_CONTENDED_READ_INTERVAL_FRACTION = 0.6
_REFUSING_S = 0.3
# A lazy batch starts this much early rather than cost another wake-up.
_START_TOLERANCE_S = 0.006
_LOG_INTERVAL_S = 1.0


Scheduler = BatchScheduler[Inference]


class Responder(Protocol):
    def send_answers(self, requests: Sequence[Inference], result: BatchResult | None, /) -> int:
        """Return how many were late. `result` is None if the model raised an exception."""

    def send_late(self, requests: Sequence[Inference], /) -> None: ...


class InferenceEngine:
    """A request is computed by the architecture, `loaded.model`, that admitted it."""

    responder: Responder  # set by the front end

    def __init__(self, device: Device, shared_state: SharedState, deadline_s: float) -> None:
        self.counters = ServingCounters()
        self.scheduler: Scheduler | None = None
        self.loaded: LoadedModel | None = None
        self.next_loaded: LoadedModel | None = None  # replaces `loaded` at `swap_model`
        self.closed_reason: str | None = "no_model"  # why every request is refused
        self._refused_at_s = -math.inf
        self._is_saturated = False  # the loop has not waited for so long that input can be stale
        self.pending_count = 0
        self._device = device
        self._shared_state = shared_state
        self._deadline_s = deadline_s
        self._stale_s = _STALE_FRACTION * deadline_s
        self._stale_min_s = _STALE_FRACTION_WHILE_REFUSING * deadline_s
        self._pinned_count = 0
        self._predicted_s = 0.0
        self._running: list[Inference] | None = None
        self._batch_ready_at_s = math.inf
        self._slowed_at_s = self._stall_logged_at_s = self._late_logged_at_s = -math.inf

    def start_serving(self, scheduler: Scheduler) -> None:
        self.scheduler = scheduler
        self.swap_model()
        if self.closed_reason == "no_model":
            self.closed_reason = None

    def start_draining(self) -> None:
        self.closed_reason = "draining"
        if self.scheduler is not None:
            self.scheduler.stop_waiting()

    def can_swap_model(self) -> bool:
        """Return whether no admitted request depends on the current version."""
        if self._is_changing_tasks():
            return not self.pending_count
        return self._running is None and not self._pinned_count

    def swap_model(self) -> None:
        if self.next_loaded is not None:
            self.loaded, self.next_loaded = self.next_loaded, None
            self._shared_state.set_serving_version(
                self.loaded.version, self.loaded.variant, self.loaded.model.task_count
            )
            logger.info("model_swapped", extra={"version": self.loaded.version})

    def check_arrival(
        self, task_indices: tuple[int, ...], arrival_s: float, now_s: float
    ) -> str | None:
        """Refuse a request that has waited too long to be worth decoding."""
        age_s = now_s - arrival_s
        if (
            age_s > self._stale_min_s
            and (now_s - self._refused_at_s < _REFUSING_S or age_s > self._stale_s)
            and self.scheduler is not None
            # Otherwise it was left unread on purpose.
            and (self._is_saturated or not self.scheduler.is_lazy or age_s > self._stale_s)
        ):
            return self.count_refusal("stale", task_indices, 1)
        return None

    def submit(self, request: Inference, now_s: float) -> str | None:
        """Admit `request`, or return why not."""
        scheduler, task_indices, row_count = self.scheduler, request.task_indices, request.row_count
        if self.closed_reason or scheduler is None or self._is_changing_tasks():
            return self.count_refusal(self.closed_reason or "no_model", task_indices, row_count)
        arrival_s, timeout_s = request.arrival_s, request.deadline_s - request.arrival_s + 1e-9
        if reason := scheduler.admit(
            request, task_indices[0], row_count, arrival_s, now_s, timeout_s
        ):
            return self.count_refusal(reason, task_indices, row_count)
        self._pinned_count += request.is_pinned
        self.pending_count += 1
        for task_index in task_indices:
            self._shared_state.offered[task_index] += row_count
            self._shared_state.backlog[task_index] += row_count
        return None

    def count_refusal(self, reason: str, task_indices: tuple[int, ...], row_count: int) -> str:
        for task_index in task_indices:
            self._shared_state.offered[task_index] += row_count
            self._shared_state.refused[task_index] += row_count
        self.counters.refusals[reason] += 1
        self._refused_at_s = time.monotonic()
        return reason

    def get_slack_s(self, now_s: float) -> float:
        """Return for how long the caller may block without making an admitted request late."""
        if self.scheduler is None or not self.pending_count:
            return math.inf
        slack_s = self._stale_min_s
        while slack_s > 0.001 and not self.scheduler.can_pause(slack_s, now_s):
            slack_s *= 0.7
        return slack_s

    def plan_wait(
        self, may_ignore_input: bool, busy_since_s: float, now_s: float
    ) -> tuple[float, bool]:
        """Return when to run the engine again, and whether input can stay unread until then."""
        self._is_saturated = now_s - busy_since_s > self._stale_min_s
        scheduler = self.scheduler
        if scheduler is None:
            return math.inf, False
        is_running = self._running is not None
        wake_at_s = self._device.get_completion_time() if is_running else scheduler.get_start_time()
        if self._is_saturated or not (
            may_ignore_input and scheduler.is_lazy and wake_at_s < math.inf
        ):
            return wake_at_s, False
        if not is_running:
            wake_at_s = scheduler.predict_start_time(now_s)
        fraction = _READ_INTERVAL_FRACTION
        if scheduler.is_contended and now_s - self._refused_at_s > _REFUSING_S:
            fraction = _CONTENDED_READ_INTERVAL_FRACTION
        return min(wake_at_s, now_s + fraction * self._deadline_s), True

    def record_lateness(self, lateness_s: float, now_s: float) -> None:
        if self.scheduler is not None:
            self.scheduler.record_lateness(lateness_s)
            if (
                lateness_s > self.scheduler.margin_s
                and now_s - self._stall_logged_at_s > _LOG_INTERVAL_S
            ):
                self._stall_logged_at_s = now_s
                logger.warning("server_stalled", extra={"lateness_ms": round(1000 * lateness_s)})

    def finish_batch(self, now_s: float) -> None:
        """Answer the running batch if it has completed."""
        requests, scheduler = self._running, self.scheduler
        if requests is None or scheduler is None:
            return
        completion = self._device.take_completion(now_s)
        if completion is None:
            return
        self._running = None
        duration_s = completion.duration_s
        if duration_s > 1.1 * self._predicted_s:
            self._slowed_at_s = now_s
        self.responder.send_answers(requests, completion.result)
        self._remove_requests(requests)
        now_s = time.monotonic()
        self.record_lateness(now_s - completion.completed_at_s, now_s)
        if not self._device.is_metered:
            # The CPU is the device, so the I/O between two batches is part of the service time.
            duration_s = now_s - self._batch_ready_at_s
        scheduler.finish_batch(duration_s, now_s)
        self._batch_ready_at_s = now_s if scheduler.get_start_time() <= now_s else math.inf

    def start_batch(self, now_s: float) -> bool:
        """Start the next batch if it is due, and return whether one started."""
        scheduler, loaded = self.scheduler, self.loaded
        if not scheduler or not loaded or scheduler.get_start_time() > now_s + _START_TOLERANCE_S:
            return False
        requests, row_count, expired = scheduler.start_batch(now_s)
        if expired:
            self.responder.send_late(expired)
            self._remove_requests(expired)
        if not row_count:
            self._batch_ready_at_s = math.inf
            return False
        self._running = requests
        self._predicted_s = scheduler.latency.predict_duration(row_count)
        self._batch_ready_at_s = min(self._batch_ready_at_s, now_s)
        self.counters.batch_count += 1
        self._device.start_batch(loaded, requests or [create_probe(loaded.model, 1)], now_s)
        return True

    def _is_changing_tasks(self) -> bool:
        loaded, next_loaded = self.loaded, self.next_loaded
        return bool(next_loaded and loaded and next_loaded.model is not loaded.model)

    def _remove_requests(self, requests: list[Inference]) -> None:
        backlog = self._shared_state.backlog
        for request in requests:
            for task_index in request.task_indices:
                backlog[task_index] -= request.row_count
            self._pinned_count -= request.is_pinned
        self.pending_count -= len(requests)

    def record_late_request(self, now_s: float) -> str:
        """Count a request that missed its deadline, and return the cause."""
        cause = "slowdown" if now_s - self._slowed_at_s < 2 * self._deadline_s else "stalled"
        self.counters.late[cause] += 1
        self._shared_state.late_count[0] += 1
        if now_s - self._late_logged_at_s > _LOG_INTERVAL_S and self.scheduler is not None:
            self._late_logged_at_s = now_s
            details = {"cause": cause, "margin_ms": round(1000 * self.scheduler.margin_s)}
            logger.warning("deadline_missed", extra=details)
        return cause
