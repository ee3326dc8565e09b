"""Connect the serving core to the clock, the device, the shared counters and the front end."""

import logging
import math
import time
from collections.abc import Sequence
from typing import Any, Protocol

from mirabel.box.serving.batches import (
    BatchResult,
    Inference,
    LoadedModel,
    create_probe,
    has_same_runtime,
)
from mirabel.box.serving.decoders import Decoders
from mirabel.box.serving.device import Completion, Device
from mirabel.box.serving.inputs import get_cpu_slowdown
from mirabel.box.serving.metrics import ServingCounters
from mirabel.box.serving.replay import MeteredBatch, Replay
from mirabel.box.serving.reservations import Reservation
from mirabel.box.serving.workers import WorkerPool
from mirabel.box.shared_state import SharedState
from mirabel.scheduling.core import SATURATED_FRACTION, TIMEOUT_MIN_S
from mirabel.scheduling.replay import ReplayCore
from mirabel.scheduling.settings import DEFAULT_PRIORITY

logger = logging.getLogger(__name__)

_LOG_INTERVAL_S = 1.0
# Admission stops once repairs of the plan have displaced a reservation for this many deadlines.
_RESERVATION_DEADLINE_COUNT = 4
_DEFERRED_ROW_COUNT_MAX = 16  # a larger request may need the device's thread


class Responder(Protocol):
    def send_answers(self, requests: Sequence[Inference], result: BatchResult | None, /) -> None:
        """`result` is None if the model raised an exception."""

    def send_late(self, requests: Sequence[Inference], /) -> None: ...


class InferenceEngine:
    """A request is computed by the architecture, `loaded.model`, that admitted it."""

    responder: Responder  # set by the front end

    def __init__(self, device: Device, shared_state: SharedState, deadline_s: float) -> None:
        self.counters = ServingCounters()
        self.decoders = Decoders()  # for several workers
        self.cameras = shared_state.cameras
        self.core: ReplayCore[Inference] | None = None
        self.loaded: LoadedModel | None = None
        self.next_loaded: LoadedModel | None = None  # replaces `loaded` at `swap_model`
        self.closed_reason: str | None = "no_model"  # why every request is refused
        self.is_swap_overdue = False  # nothing is admitted until `swap_model`
        self.is_swap_blocked = False  # by unread replies, so no more of those are admitted
        self.pending_count = 0
        self._device = device
        self._workers: WorkerPool | None = None  # runs the batches, if the model has several
        self._shared_state = shared_state
        self._offered, self._backlog = shared_state.offered, shared_state.backlog
        self._deadline_s = deadline_s
        self._saturated_s = SATURATED_FRACTION * deadline_s
        self._pinned_count = 0
        self._running: list[Inference] | None = None
        self._finished: list[tuple[list[Inference], Completion]] = []  # and not yet answered
        self._replay = Replay(device, self._send_result)
        self._has_large_request = False  # since the queue was last empty
        self._reservation: Reservation | None = None  # the latest; another thread sets it
        self._running_reservation: Reservation | None = None
        self._predicted_s = 0.0
        self._slowed_at_s = self._late_logged_at_s = -math.inf

    def start_serving(self, core: ReplayCore[Inference]) -> None:
        self.core = core
        self.swap_model()
        if self.closed_reason == "no_model":
            self.closed_reason = None

    def post_reservation(self, reservation: Reservation) -> None:
        """Report a new or finished `reservation`, from any thread."""
        self._reservation = None if reservation.is_finished else reservation
        self._shared_state.wake_server()

    def can_swap_model(self) -> bool:
        """Return whether no admitted request depends on the current version."""
        if self._running is not None or self._finished or self._replay.ended:  # a probe too
            return False
        if self._workers and self._workers.is_busy():
            return False
        if self._needs_empty_queue():
            return not self.pending_count
        return not (self._pinned_count and self.is_changing_version())

    def swap_model(self) -> None:
        if self.next_loaded and self.core:
            if self.is_changing_runtime():
                self._device.can_replay = self._device.can_defer = False  # until a batch shows it
            previous, loaded = self.loaded, self.next_loaded
            self.loaded, self.next_loaded, self.is_swap_overdue = loaded, None, False
            if loaded.worker_count == 1:
                self._workers = None
            elif self._workers is None:
                descriptor = self._shared_state.announcement_descriptor
                self._workers = WorkerPool(
                    loaded.worker_count, self._device, self.decoders, descriptor, self._end_batch
                )
            self.core.stable_cameras = loaded.stable_cameras
            # Scales fit one camera's statistics. A whole model's variant hardly harms the others.
            self.core.reserves_second_pass = loaded.model.trains_scales
            self.core.drain_workers(False)
            if previous and previous.prepared is loaded.prepared:
                return  # only the stable model's cameras have changed
            task_count = loaded.model.task_count
            self._shared_state.set_serving_version(loaded.version, loaded.variant, task_count)
            runtime, precision = loaded.prepared.runtime, loaded.prepared.precision
            details = {"variant": loaded.variant, "runtime": runtime, "precision": precision}
            logger.info("model_swapped", extra={"version": loaded.version, **details})

    def check_arrival(
        self, task_indices: tuple[int, ...], arrival_s: float, now_s: float
    ) -> str | None:
        """Refuse a request that is not worth decoding. Call this before each `submit`.

        The caller counts the refusal.
        """
        if (core := self.core) is None:
            return None
        if arrival_s >= core.idle_until_s and self._running is None and core.is_replaying:
            self._run_device(core, now_s, arrival_s)
        if now_s - arrival_s <= core.unchecked_age_s:
            return None
        return core.check_arrival(arrival_s, now_s) or core.check_overload(task_indices)

    def submit_requests(
        self,
        requests: Sequence[Inference],
        index: int,
        now_s: float,
        refusals: list[tuple[Any, Any]],
    ) -> int:
        """Submit `requests[index:]` up to the first that needs `submit`, and return its index.

        `refusals` must be empty. It gets each refused request and its reason, which are counted.
        """
        core, end = self.core, index
        if core is None or self.closed_reason or self.next_loaded or self._reservation:
            return index
        while (end := core.submit_requests(requests, end, now_s, refusals)) < len(requests):
            can_start = self._running is None and core.is_replaying
            if not (can_start and self._run_device(core, now_s, requests[end].arrival_s)):
                break
        offered, backlog = self._offered, self._backlog
        for request in requests[index:end]:
            for task_index in request.task_indices:
                offered[task_index] += 1
                backlog[task_index] += 1
        for request, reason in refusals:
            self.counters.refusals[reason] += 1
            for task_index in request.task_indices:
                backlog[task_index] -= 1
        self.pending_count += end - index - len(refusals)
        return end

    def check_decoding(self, arrival_s: float, now_s: float) -> str | None:
        """Refuse a request whose decoding has taken too long. The caller counts the refusal."""
        if self.core:
            return self.core.check_decoding(arrival_s, now_s)
        if now_s - arrival_s > self._saturated_s:
            return self.closed_reason or "no_model"
        return None

    def submit(
        self,
        request: Inference,
        now_s: float,
        output_s: float = 0.0,
        priority: int = DEFAULT_PRIORITY,
        is_pipelined: bool = False,
    ) -> str | None:
        """Admit `request`, or return why not. `output_s` is that of its `Layout`."""
        core, task_indices, row_count = self.core, request.task_indices, request.row_count
        is_changing = self.closed_reason or self.next_loaded or self._reservation
        if core is None or (is_changing and self._is_closed(now_s)):
            return self.count_refusal(self.closed_reason or "no_model", task_indices, row_count)
        decode_s = self._predict_decoding(core, request) if request.images else 0.0
        if output_s:
            decode_s += output_s * get_cpu_slowdown()
        if reason := core.submit(
            request,
            task_indices,
            row_count,
            request.arrival_s,
            request.deadline_s,
            now_s,
            decode_s,
            request.camera,
            priority,
            is_pipelined,
        ):
            return self.count_refusal(reason, task_indices, row_count)
        self._pinned_count += request.is_pinned
        self._has_large_request |= request.images is not None or row_count > _DEFERRED_ROW_COUNT_MAX
        self.pending_count += 1
        for task_index in task_indices:
            self._offered[task_index] += row_count
            self._backlog[task_index] += row_count
        return None

    def _is_closed(self, now_s: float) -> bool:
        if self.closed_reason:
            return True
        if self.next_loaded and (self.is_swap_overdue or self._needs_empty_queue()):
            return True
        if (reservation := self._reservation) and not reservation.started.is_set():
            timeout_s = _RESERVATION_DEADLINE_COUNT * self._deadline_s
            return now_s - reservation.requested_at_s > timeout_s
        return False

    def _predict_decoding(self, core: ReplayCore[Inference], request: Inference) -> float:
        decode_s = request.images.decode_s * get_cpu_slowdown() if request.images else 0.0
        if self._device.is_metered:  # the CPU decodes while that device works
            return max(0.0, decode_s - request.row_count * core.latency.row_s)
        return decode_s

    def count_refusal(self, reason: str, task_indices: tuple[int, ...], row_count: int) -> str:
        """Count the demand. Call `record_sent_refusal` when the reply leaves."""
        for task_index in task_indices:
            self._offered[task_index] += row_count
        self.counters.refusals[reason] += 1
        return reason

    def record_sent_refusal(
        self,
        task_indices: tuple[int, ...],
        row_count: int,
        arrival_s: float,
        late_cause: str,
        now_s: float,
        timeout_s: float = math.inf,
    ) -> None:
        """A refusal after the deadline counts as a late request, and not as refused rows."""
        age_s = now_s - arrival_s
        if age_s > self._deadline_s or (age_s > timeout_s and age_s > TIMEOUT_MIN_S):
            self.record_late_request(now_s, late_cause)
            self.counters.count_failure(task_indices, row_count)
            return
        for task_index in task_indices:
            self._shared_state.refused[task_index] += row_count

    def count_sent_refusals(self, reason: str, rows: list[tuple[int, ...]]) -> None:
        """Count requests of one row that were refused on time. `rows` has the tasks of each."""
        self.counters.refusals[reason] += len(rows)
        for task_indices in set(rows):
            for task_index in task_indices:
                self._offered[task_index] += (row_count := rows.count(task_indices))
                self._shared_state.refused[task_index] += row_count

    def get_slack_s(self, now_s: float) -> float:
        """Return for how long the caller may block without making an admitted request late."""
        if not self.core or not self.pending_count:
            return math.inf
        return min(self._saturated_s, self.core.get_slack(now_s) + self.core.host.guard_s)

    def plan_wait(
        self, may_defer_input: bool, job_count: int, busy_since_s: float, now_s: float
    ) -> tuple[float, bool]:
        """`busy_since_s` is when the event loop last slept."""
        if not (core := self.core):
            return math.inf, False
        if self._replay.ended or self._finished or core.expired:  # a job has advanced the replay
            return now_s, False
        if self._workers and self._workers.has_ended_batch():
            return now_s, False
        core.is_saturated = job_count > 1 or now_s - busy_since_s > self._saturated_s
        core.has_drift = bool(self._shared_state.has_drift[0])
        core.is_replaying = self._device.can_replay
        may_defer_input = may_defer_input and not job_count
        completion_s = math.inf
        if self._running is not None:
            metered = self._replay.running
            completion_s = metered.end_s if metered else self._device.get_completion_time()
        return core.plan_wait(now_s, completion_s, may_defer_input and not core.is_saturated)

    def run_batches(self, now_s: float, until_s: float) -> None:
        """Answer the batches that have completed, and start those that are due before `until_s`."""
        if core := self.core:
            core.record_wake(now_s)
            if self._running is not None:
                self._finish_batch(core, now_s)
            if (reservation := self._reservation) and not reservation.started.is_set():
                core.reserve_device(reservation.duration_s, now_s)
            if self._workers:
                self._run_workers(core, self._workers, may_start=until_s > -math.inf)
            elif until_s > -math.inf and self._running is None:
                self._run_device(core, now_s, until_s)
            if self._replay.ended and (until_s > -math.inf or not self._may_read_first(core)):
                self._replay.answer_batches()
            if self._finished:
                self._send_answers()
            if expired := core.expired:
                core.expired = []
                self.responder.send_late(expired)
                self._remove_requests(expired)

    def _may_read_first(self, core: ReplayCore[Inference]) -> bool:
        """Return whether answers may wait for the input, whose batch would share their pass."""
        return core.has_target and not (self.next_loaded or core.host.has_recent_stop)

    def _run_workers(
        self, core: ReplayCore[Inference], workers: WorkerPool, may_start: bool
    ) -> None:
        is_swapping = self.next_loaded is not None
        if not (may_start and is_swapping):  # the caller tries to swap after the last batch ends
            workers.finish_batches(core)
        # The loop reads input throughout, so a free worker waits neither for that nor for answers.
        if self.loaded and (may_start or not is_swapping):
            core.drain_workers(is_swapping)
            workers.start_batches(core, self.loaded, self._reservation)
        core.drain_workers(is_swapping)

    def _end_batch(self, requests: list[Inference], completion: Completion) -> None:
        self.counters.batch_count += 1
        self._finished.append((requests, completion))

    def _run_device(self, core: ReplayCore[Inference], now_s: float, until_s: float) -> bool:
        """Return whether a batch has started."""
        device, loaded, has_started = self._device, self.loaded, False
        if loaded is None:
            return False
        may_defer = core.is_replaying and device.can_defer and not self._has_large_request
        if may_defer and (batch := core.replay_batch(now_s, until_s, device.get_metered_duration)):
            requests = [entry.request for entry in batch.entries]
            duration_s = device.start_meter(batch.row_count, batch.start_s)
            self._replay.ended.append(MeteredBatch(loaded, requests, duration_s, batch.end_s))
            self.counters.batch_count += 1
            return True
        while batch := core.start_batch(now_s, until_s):
            self._running = requests = [entry.request for entry in batch.entries]
            if batch.is_reservation and (reservation := self._reservation):
                self._running_reservation = reservation
                reservation.started.set()
                break
            self._predicted_s, has_started = core.latency.predict_duration(batch.row_count), True
            self.counters.batch_count += 1
            selected = loaded.stable if batch.is_stable and loaded.stable else loaded
            if may_defer and requests:
                duration_s = device.start_meter(batch.row_count, batch.start_s)
                end_s = batch.start_s + duration_s
                self._replay.running = MeteredBatch(selected, requests, duration_s, end_s)
                self._finish_batch(core, now_s)
                continue
            inputs = requests or [create_probe(loaded.model, 1)]
            device.start_batch(
                selected, inputs, self._predicted_s, batch.start_s, decode_s=batch.decode_s
            )
            self._finish_batch(core, time.monotonic())
            if not core.is_replaying:  # input is read between two batches
                break
        return has_started

    def _finish_batch(self, core: ReplayCore[Inference], now_s: float) -> None:
        if (metered := self._replay.running) is not None:
            if metered.end_s <= now_s:
                self._running = self._replay.running = None
                self._replay.ended.append(metered)
                if metered.duration_s > 1.1 * self._predicted_s:
                    self._slowed_at_s = now_s
                core.finish_batch(metered.duration_s, now_s)
            return
        if self._running_reservation is not None:
            if self._running_reservation.is_finished:
                self._running = self._running_reservation = None
                core.finish_batch(0.0, time.monotonic())
            return
        if self._running is None or not (completion := self._device.take_completion(now_s)):
            return
        self._finished.append((self._running, completion))
        self._running, reply_s = None, 0.0
        if completion.duration_s - completion.decode_s > 1.1 * self._predicted_s:
            self._slowed_at_s = now_s
        if not core.is_replaying:  # a replay runs inside a connection's handler, which cannot send
            self._send_answers()
            now_s = time.monotonic()
        # On the native device, the CPU time of the replies is part of the service time.
        # A delay beyond the margin is a stall.
        if not self._device.is_metered:
            reply_s = min(now_s - completion.completed_at_s, core.host.margin_s)
        core.finish_batch(completion.duration_s + reply_s, now_s, completion.decode_s)

    def _send_answers(self) -> None:
        while self._finished:
            requests, completion = self._finished.pop(0)
            self._send_result(requests, completion.result)

    def _send_result(self, requests: list[Inference], result: BatchResult | None) -> None:
        self.responder.send_answers(requests, result)
        self._remove_requests(requests)

    def record_late_request(self, now_s: float, cause: str | None = None) -> str:
        """Count a request that missed its deadline, and return the cause. A 504 passes none."""
        if cause is None:
            cause = "slowdown" if now_s - self._slowed_at_s < 2 * self._deadline_s else "stalled"
        self.counters.late[cause] += 1
        self._shared_state.late_count[0] += 1
        if now_s - self._late_logged_at_s > _LOG_INTERVAL_S and self.core:
            self._late_logged_at_s = now_s
            details = {"cause": cause, "margin_ms": round(1000 * self.core.host.margin_s)}
            logger.warning("deadline_missed", extra=details)
        return cause

    def is_changing_version(self) -> bool:
        loaded, next_loaded = self.loaded, self.next_loaded
        return next_loaded is not None and (loaded is None or loaded.version != next_loaded.version)

    def is_changing_runtime(self) -> bool:
        """Return whether the next model runs at another speed than the latency model predicts."""
        if not (self.loaded and self.next_loaded):
            return False
        return not has_same_runtime(self.loaded, self.next_loaded)

    def _needs_empty_queue(self) -> bool:
        loaded, next_loaded = self.loaded, self.next_loaded
        return bool(next_loaded and loaded and next_loaded.model is not loaded.model)

    def _remove_requests(self, requests: list[Inference]) -> None:
        backlog = self._backlog
        for request in requests:
            for task_index in request.task_indices:
                backlog[task_index] -= request.row_count
        if self._pinned_count:
            self._pinned_count -= sum([request.is_pinned for request in requests])
        self.pending_count -= len(requests)
        if not self.pending_count:
            self._has_large_request = False
