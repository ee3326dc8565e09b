"""Measure a model between the batches of the one that is served.

Each measurement has the device to itself, in a part of the plan that admission accounts for.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.batches import Inference, LoadedModel, compute_batch, create_probe
from mirabel.box.serving.device import Device
from mirabel.scheduling.core import ServingCore

_DURATION_FACTOR = 1.25  # a reservation exceeds the expected duration by this factor
# The pause after a measurement is its duration, times the utilization, times this. Up to a
# utilization of 0.8, that is enough for the requests that it has delayed.
_PAUSE_FACTOR, _PAUSE_MAX_S = 5.0, 0.3


@dataclass(slots=True)
class Reservation:
    duration_s: float
    requested_at_s: float = field(default_factory=time.monotonic)
    started: threading.Event = field(default_factory=threading.Event)  # set by the event loop
    is_finished: bool = False  # set by the measuring thread


class InterleavedMeasurer:
    def __init__(
        self,
        loaded: LoadedModel,
        device: Device,
        core: ServingCore[Inference],
        load_worker: BackgroundWorker,
        post_reservation: Callable[[Reservation], None],
    ) -> None:
        """`post_reservation` tells the event loop of a new reservation, and of a finished one."""
        self._loaded = loaded
        self._device = device
        self._core = core
        self._load_worker = load_worker
        self._post_reservation = post_reservation
        self._durations_s: dict[int, float] = {}  # the latest, by row count

    def measure_batch(self, row_count: int) -> float:
        """As `Device.measure_batch`. It waits for the event loop, so call it in another thread."""
        device, core = self._device, self._core
        reservation = Reservation(_DURATION_FACTOR * self._predict_duration(row_count))
        self._post_reservation(reservation)
        reservation.started.wait()
        can_replay = device.can_replay  # which describes the served model
        start_s = time.monotonic()
        duration_s = device.measure_batch(self._loaded, row_count)
        self._durations_s[row_count] = time.monotonic() - start_s
        device.can_replay, reservation.is_finished = can_replay, True
        self._post_reservation(reservation)
        time.sleep(min(_PAUSE_FACTOR * min(core.utilization, 1.0) * duration_s, _PAUSE_MAX_S))
        return duration_s

    def _predict_duration(self, row_count: int) -> float:
        if not self._durations_s:
            # Nothing bounds the first row, so it runs beside the batches, as a load does.
            future = self._load_worker.submit(self._measure_first_row)
            self._load_worker.prevent_starvation(future)
            self._durations_s[1] = future.result() + self._core.latency.predict_duration(1)
        known_count = max(count for count in self._durations_s if count <= row_count)
        return self._durations_s[known_count] * row_count / known_count

    def _measure_first_row(self) -> float:
        start_s = time.monotonic()
        compute_batch(self._loaded, [create_probe(self._loaded.model, 1)])
        return time.monotonic() - start_s
