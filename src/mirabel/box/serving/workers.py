"""One thread for each core. Each has a batch decoded and then runs it, mostly without the GIL.

Only the event loop uses the plan, the sockets and the counters. See journal/one-worker-per-core.md.
"""

import logging
import os
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from mirabel.box.serving.batches import (
    Inference,
    LoadedModel,
    compute_batch,
    create_probe,
    decode_images,
)
from mirabel.box.serving.decoders import Decoders
from mirabel.box.serving.device import Completion, Device
from mirabel.box.serving.priority import WorkerPlacement, yield_to_event_loop
from mirabel.box.serving.reservations import Reservation
from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.plan import Batch

logger = logging.getLogger(__name__)

Answer = Callable[[list[Inference], Completion], None]


class WorkerPool:
    """Replaces the device's own loop while the model has several workers."""

    def __init__(
        self,
        worker_count: int,
        device: Device,
        decoders: Decoders,
        wake_descriptor: int,
        end_batch: Answer,
    ) -> None:
        self._decoders = decoders
        self._worker_count = worker_count
        self._device = device
        self._wake_descriptor = wake_descriptor
        self._end_batch = end_batch
        self._executor = ThreadPoolExecutor(
            worker_count, "worker", yield_to_event_loop, (os.getpid(),)
        )
        self._ended: deque[tuple[Batch[Inference], list[Inference], Completion]] = deque()
        self._reservation: Reservation | None = None  # while it has every worker
        self._running_count = 0
        self._placement = WorkerPlacement()

    def is_busy(self) -> bool:
        return bool(self._running_count or self._reservation)

    def has_ended_batch(self) -> bool:
        """Its wake-up may have been consumed with an earlier one."""
        return bool(self._ended)

    def finish_batches(self, core: ServingCore[Inference]) -> None:
        if self._reservation and self._reservation.is_finished:
            self._reservation = None
            core.finish_batch(0.0, time.monotonic())
        while self._ended:
            batch, requests, completion = self._ended.popleft()
            self._running_count -= 1
            self._end_batch(requests, completion)
            self._device.record_native_time(completion.duration_s / self._worker_count)
            core.finish_batch(completion.duration_s, time.monotonic(), completion.decode_s, batch)

    def start_batches(
        self, core: ServingCore[Inference], loaded: LoadedModel, reservation: Reservation | None
    ) -> None:
        while batch := core.start_batch(time.monotonic()):
            if batch.is_reservation and reservation:
                self._reservation = reservation
                reservation.started.set()
                return
            self._running_count += 1
            selected = loaded.stable if batch.is_stable and loaded.stable else loaded
            self._executor.submit(self._run_batch, selected, batch)

    def _run_batch(self, loaded: LoadedModel, batch: Batch[Inference]) -> None:
        requests = [entry.request for entry in batch.entries]
        started_at_s, result, decode_s = time.monotonic(), None, 0.0
        try:
            if any(request.images for request in requests):
                decode_images(loaded.model, requests, self._decoders)
                decode_s = time.monotonic() - started_at_s
            with self._placement.occupy_core():
                result = compute_batch(loaded, requests or [create_probe(loaded.model, 1)])
        except Exception:  # each request gets status 500
            logger.exception("inference_failed", extra={"version": loaded.version})
        finally:
            now_s = time.monotonic()
            completion = Completion(result, now_s - started_at_s, now_s, decode_s)
            self._ended.append((batch, requests, completion))
            os.eventfd_write(self._wake_descriptor, 1)
