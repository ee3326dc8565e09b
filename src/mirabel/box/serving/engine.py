"""Drive the scheduler and the device: admit requests, run batches and send the answers."""

import logging
import math
import time
from bisect import bisect_left

import msgspec

from mirabel.box.serving.connection import Connection, PendingReply
from mirabel.box.serving.device import Completion, Device, LoadedModel
from mirabel.box.serving.http import HttpError
from mirabel.box.serving.inputs import GROUP_VALUE_COUNT, LARGE_JSON_BYTES, convert_group
from mirabel.box.serving.labels import RequestStore, StoredRequest
from mirabel.box.serving.metrics import LATENCY_BOUNDS_S, ServingCounters
from mirabel.box.serving.pixel_text import PixelText
from mirabel.box.serving.protocol import Layout, RequestDecoder
from mirabel.box.serving.refusals import LATE_REPLIES, REFUSAL_REPLIES
from mirabel.box.shared_state import SharedState
from mirabel.learning.model import Model
from mirabel.scheduling.scheduler import BatchScheduler

logger = logging.getLogger(__name__)

_FAILURE_REPLY = HttpError(500, "the model raised an exception; see the box's log").encode_reply()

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


class InferenceRoute(msgspec.Struct, frozen=True):
    """What the head of an inference request determines."""

    task_index: int
    decoder: RequestDecoder
    json_bytes: int | None
    version: str | None


class _Inference(PendingReply, gc=False):
    id: str
    layout: Layout
    inputs: bytes | bytearray  # empty until its text is converted
    arrival_s: float
    deadline_s: float
    is_pinned: bool


Scheduler = BatchScheduler[_Inference]


class InferenceEngine:
    def __init__(
        self,
        model: Model,
        device: Device,
        shared_state: SharedState,
        store: RequestStore,
        deadline_s: float,
    ) -> None:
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
        self._store = store
        self._deadline_s = deadline_s
        self._stale_s = _STALE_FRACTION * deadline_s
        self._stale_min_s = _STALE_FRACTION_WHILE_REFUSING * deadline_s
        self._probe_row = bytes(math.prod(model.spec.input_shape) * model.input_dtype.itemsize)
        self._json_byte_s = 0.0
        self._pinned_count = 0
        self._unconverted: list[tuple[_Inference, PixelText]] = []
        self._unconverted_value_count = 0
        self._predicted_s = 0.0
        self._running: list[_Inference] | None = None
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
        return self._running is None and not self._pinned_count

    def swap_model(self) -> None:
        if self.next_loaded is not None:
            self.loaded, self.next_loaded = self.next_loaded, None
            self._shared_state.set_serving_version(self.loaded.version)
            logger.info("model_swapped", extra={"version": self.loaded.version})

    def check_version(self, version: str) -> None:
        """Raise unless a request that is admitted now can be answered by `version`."""
        newest = self.next_loaded or self.loaded
        if newest is None or newest is not self.loaded or version != str(newest.version):
            current = newest.version if newest else "none"
            raise HttpError(404, f"version {version[:32]!r} is not served; the newest is {current}")

    def admit_request(
        self,
        route: InferenceRoute,
        connection: Connection,
        body: bytes,
        arrival_s: float,
        now_s: float,
    ) -> bytes | PendingReply:
        scheduler, task_index = self.scheduler, route.task_index
        if (
            now_s - arrival_s > self._stale_min_s
            and (now_s - self._refused_at_s < _REFUSING_S or now_s - arrival_s > self._stale_s)
            and scheduler is not None
            and (self._is_saturated or not scheduler.is_lazy)  # else it was left unread on purpose
        ):
            return self._refuse_request("stale", task_index, 1, now_s)
        json_bytes = len(body) if route.json_bytes is None else route.json_bytes
        is_large = json_bytes >= LARGE_JSON_BYTES
        if (
            is_large
            and scheduler
            and not scheduler.can_pause(json_bytes * self._json_byte_s, now_s)
        ):
            return self._refuse_request("overload", task_index, 1, now_s)
        request_id, layout, inputs, timeout_us = route.decoder.decode_request(
            body, route.json_bytes
        )
        if is_large:
            now_s = self._record_decode_time(json_bytes, now_s)
        row_count = layout.row_count
        if self.closed_reason or scheduler is None:
            return self._refuse_request(
                self.closed_reason or "no_model", task_index, row_count, now_s
            )
        if route.version is not None:
            self.check_version(route.version)
        timeout_s = min(timeout_us * 1e-6, self._deadline_s) if timeout_us else self._deadline_s

        is_pinned = route.version is not None
        request = _Inference(
            connection,
            None,
            request_id,
            layout,
            b"" if type(inputs) is PixelText else inputs,
            arrival_s,
            arrival_s + timeout_s,
            is_pinned,
        )
        if reason := scheduler.admit(request, task_index, row_count, arrival_s, now_s, timeout_s):
            return self._refuse_request(reason, task_index, row_count, now_s)
        self._pinned_count += is_pinned
        self.pending_count += 1
        self._shared_state.offered[task_index] += row_count
        self._shared_state.backlog[task_index] += row_count
        if type(inputs) is PixelText:
            self._unconverted.append((request, inputs))
            self._unconverted_value_count += inputs.value_count
            if self._unconverted_value_count >= GROUP_VALUE_COUNT:
                self._convert_texts()
        return request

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
        self._answer_requests(requests, completion, now_s)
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
        if self._unconverted:
            self._convert_texts()
            now_s = time.monotonic()
        requests, row_count, expired = scheduler.start_batch(now_s)
        if expired:
            for request in expired:
                request.content = request.content or self._record_late_request(now_s)
            self._send_replies(expired)
        if not row_count:
            self._batch_ready_at_s = math.inf
            return False
        task_indices = [request.layout.task_index for request in requests]
        if len(requests) != row_count:
            task_indices = []
            for request in requests:
                task_indices += [request.layout.task_index] * request.layout.row_count
        inputs = b"".join([request.inputs for request in requests])
        self._running = requests
        self._predicted_s = scheduler.latency.predict_duration(row_count)
        self._batch_ready_at_s = min(self._batch_ready_at_s, now_s)
        self.counters.batch_count += 1
        self._device.start_batch(loaded, inputs or self._probe_row, task_indices or [0], now_s)
        return True

    def _convert_texts(self) -> None:
        """An invalid request keeps its rows in the planned batch, as zeros."""
        results = convert_group([text for _, text in self._unconverted])
        for (request, text), rows in zip(self._unconverted, results, strict=True):
            if isinstance(rows, HttpError):
                request.inputs, request.content = bytes(text.value_count), rows.encode_reply()
            else:
                request.inputs = rows
        self._unconverted, self._unconverted_value_count = [], 0

    def _record_decode_time(self, json_bytes: int, started_at_s: float) -> float:
        """Track the upper envelope of the time per byte, and return the current time."""
        now_s = time.monotonic()
        self._json_byte_s = max((now_s - started_at_s) / json_bytes, 0.9 * self._json_byte_s)
        return now_s

    def _refuse_request(self, reason: str, task_index: int, row_count: int, now_s: float) -> bytes:
        self._shared_state.offered[task_index] += row_count
        self._shared_state.refused[task_index] += row_count
        self.counters.refusals[reason] += 1
        self._refused_at_s = now_s
        return REFUSAL_REPLIES[reason]

    def _answer_requests(
        self, requests: list[_Inference], completion: Completion, now_s: float
    ) -> None:
        result, counters = completion.result, self.counters
        stored: dict[str, StoredRequest] = {}
        first_row = 0
        for request in requests:
            layout = request.layout
            if request.content is not None:
                pass  # its input was invalid
            elif result is None:
                request.content = _FAILURE_REPLY
            elif now_s > request.deadline_s:
                request.content = self._record_late_request(now_s)
            else:
                request.content = layout.encode_reply(request.id, result, first_row)
                latency_s = now_s - request.arrival_s
                counters.latency_counts[bisect_left(LATENCY_BOUNDS_S, latency_s)] += 1
                counters.latency_sum_s += latency_s
                if request.id:
                    stored[request.id] = (result, first_row, layout)
            first_row += layout.row_count
        self._send_replies(requests)
        if stored and result is not None:
            self._store.add_requests(stored, result, now_s)

    def _send_replies(self, requests: list[_Inference]) -> None:
        """Every reply is set before the first flush, so a connection needs only one write."""
        backlog = self._shared_state.backlog
        for request in requests:
            request.connection.flush()
            backlog[request.layout.task_index] -= request.layout.row_count
            self._pinned_count -= request.is_pinned
        self.pending_count -= len(requests)

    def _record_late_request(self, now_s: float) -> bytes:
        cause = "slowdown" if now_s - self._slowed_at_s < 2 * self._deadline_s else "stalled"
        self.counters.late[cause] += 1
        if now_s - self._late_logged_at_s > _LOG_INTERVAL_S and self.scheduler is not None:
            self._late_logged_at_s = now_s
            details = {"cause": cause, "margin_ms": round(1000 * self.scheduler.margin_s)}
            logger.warning("deadline_missed", extra=details)
        return LATE_REPLIES[cause]
