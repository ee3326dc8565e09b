"""The device that runs batches: the CPU at its own speed, or behind a meter."""

import functools
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future

import msgspec

from mirabel.box.config import DeviceSettings
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.batches import (
    BatchResult,
    Inference,
    LoadedModel,
    compute_batch,
    create_probe,
    decode_images,
)
from mirabel.box.shared_state import SharedState
from mirabel.scheduling.meter import IdleAccount, Meter

# Longer arithmetic runs in a thread, so that the event loop can refuse requests meanwhile. Each
# such interruption costs several times what reading the request between two batches does.
_INLINE_COMPUTE_MAX_S = 0.035
# A replayed batch is computed after it has ended, so that may take at most this part of its time.
_REPLAY_COMPUTE_FRACTION_MAX = 0.25
# Below this part, the caller may compute it even later, in one pass with the batches after it.
DEFERRED_COMPUTE_FRACTION_MAX = 0.125
_NO_IDLE_UNITS = IdleAccount(0.0, 0.0, 0.0)


class Completion(msgspec.Struct, frozen=True, gc=False):
    result: BatchResult | None  # None if the model raised an exception
    duration_s: float  # on the device, as an accelerator's event timer would report it
    completed_at_s: float
    decode_s: float  # by how much its images have lengthened it


class Device:
    """Runs one batch at a time."""

    def __init__(
        self,
        settings: DeviceSettings,
        serving_share: float | None,
        get_budget_factor: Callable[[], float],
        shared_state: SharedState,
    ) -> None:
        self._budget_units_per_s = settings.budget_units_per_s
        self._serving_share = serving_share
        self._get_budget_factor = get_budget_factor
        self._budget_factor = 1.0
        self._shared_state = shared_state
        self._worker = BackgroundWorker(shared_state.announcement_descriptor)
        self._meter: Meter | None = None
        if settings.kind == "metered":
            self._meter = Meter(
                settings.budget_units_per_s, settings.costs, serving_share, time.monotonic()
            )
            shared_state.publish_device(0.0, self._meter.idle_account)
        self.is_metered = self._meter is not None
        self.can_replay = self.can_defer = False  # judged by the last batch
        # The shortest measured batch, without the time in which other processes had the CPU.
        self.duration_min_s = math.inf
        self._native_busy_s = 0.0
        self._future: Future[Completion] | None = None
        self._completion: Completion | None = None

    def measure_batch(self, loaded: LoadedModel, row_count: int) -> float:
        """Run a batch of zeros to its end, blocking the calling thread, and return its duration."""
        requests = [create_probe(loaded.model, row_count)]
        now_s, cpu_before_s = time.monotonic(), time.thread_time()
        metered_s = self.start_meter(row_count, now_s)
        completion = self._compute_batch(loaded, requests, now_s, metered_s)
        unloaded_s = max(metered_s, time.thread_time() - cpu_before_s)
        self.duration_min_s = min(self.duration_min_s, unloaded_s)
        time.sleep(max(0.0, completion.completed_at_s - time.monotonic()))
        return completion.duration_s

    def start_batch(
        self,
        loaded: LoadedModel,
        requests: Sequence[Inference],
        predicted_s: float,
        now_s: float,
        decode_s: float = 0.0,
    ) -> None:
        """`predicted_s` is the time of its rows on the device, at the present speed.

        `decode_s` is the CPU time that its images and outputs are planned to add.
        """
        row_count, images_s = 0, 0.0
        for request in requests:
            row_count += request.row_count
            if request.images is not None:
                images_s += request.images.decode_s
        metered_s = self.start_meter(row_count, now_s)
        fraction = _REPLAY_COMPUTE_FRACTION_MAX if self.can_replay else 1.0
        if fraction * predicted_s + max(images_s, decode_s) <= _INLINE_COMPUTE_MAX_S:
            self._completion = self._compute_batch(loaded, requests, now_s, metered_s, images_s)
        else:
            arguments = (loaded, requests, now_s, metered_s, images_s)
            self._future = self._worker.submit(functools.partial(self._compute_batch, *arguments))

    def get_completion_time(self) -> float:
        """Return when the running batch completes, or infinity if that is not yet known."""
        if self._future is not None and self._future.done():
            self._completion, self._future = self._future.result(), None
        return math.inf if self._completion is None else self._completion.completed_at_s

    def take_completion(self, now_s: float) -> Completion | None:
        if self.get_completion_time() > now_s:
            return None
        completion, self._completion = self._completion, None
        return completion

    def record_native_time(self, busy_s: float) -> None:
        self._native_busy_s += busy_s
        self._shared_state.publish_device(self._native_busy_s, _NO_IDLE_UNITS)

    def get_metered_duration(self, row_count: int) -> float:
        """Return how long a batch takes, or 0 unless the device is metered and keeps its speed."""
        if self._meter is None or self._get_budget_factor() != self._budget_factor:
            return 0.0
        return self._meter.get_batch_duration(row_count)

    def start_meter(self, row_count: int, now_s: float) -> float:
        """Charge a batch, without computing it. Return its duration, or 0 if there is no meter."""
        meter = self._meter
        if meter is None:
            return 0.0
        factor = self._get_budget_factor()
        if factor != self._budget_factor:
            self._budget_factor = factor
            meter.set_budget(self._budget_units_per_s * factor, now_s)
        duration_s = meter.start_batch(row_count, now_s) - now_s
        self._shared_state.publish_device(meter.busy_s, meter.idle_fields)
        return duration_s

    def _compute_batch(
        self,
        loaded: LoadedModel,
        requests: Sequence[Inference],
        started_at_s: float,
        metered_s: float,
        images_s: float = 0.0,
    ) -> Completion:
        cpu_before_s, decode_s, decode_cpu_s = time.thread_time(), 0.0, 0.0
        if images_s:
            decode_images(loaded.model, requests)
            decode_s = time.monotonic() - started_at_s
            decode_cpu_s = time.thread_time() - cpu_before_s
        result = compute_batch(loaded, requests)
        cpu_s = time.thread_time() - cpu_before_s
        if self.is_metered:
            self.can_replay = cpu_s <= _REPLAY_COMPUTE_FRACTION_MAX * metered_s
            self.can_defer = cpu_s <= DEFERRED_COMPUTE_FRACTION_MAX * metered_s
            # A preemption of this process delays the batch, but says nothing of the meter's speed.
            duration_s = metered_s if metered_s > cpu_s else cpu_s
            decode_s = decode_cpu_s and min(decode_cpu_s, duration_s - metered_s)
            return Completion(result, duration_s, started_at_s + duration_s, decode_s)
        compute_s = time.monotonic() - started_at_s
        self.record_native_time(compute_s)
        duration_s = compute_s / (self._serving_share or 1.0)
        return Completion(result, duration_s, started_at_s + duration_s, decode_s)
