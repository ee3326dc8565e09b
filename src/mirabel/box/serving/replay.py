"""Batches that have been charged to the meter, and are computed only when one must be answered.

A forward pass of a small model costs mostly the reading of its weights, so one pass computes every
batch that has started by then. See journal/serving-common-path.md.
"""

import time
from collections.abc import Callable

import msgspec

from mirabel.box.serving.batches import BatchResult, Inference, LoadedModel, compute_batch
from mirabel.box.serving.device import DEFERRED_COMPUTE_FRACTION_MAX, Device


class MeteredBatch(msgspec.Struct, gc=False):
    loaded: LoadedModel
    requests: list[Inference]
    duration_s: float
    end_s: float
    is_computed: bool = False
    result: BatchResult | None = None  # then also None if the model has raised an exception


class Replay:
    def __init__(
        self, device: Device, send_answers: Callable[[list[Inference], BatchResult | None], None]
    ) -> None:
        self._device = device
        self._send_answers = send_answers
        self.running: MeteredBatch | None = None
        self.ended: list[MeteredBatch] = []  # and not yet answered

    def answer_batches(self) -> None:
        while self.ended:
            batch = self.ended.pop(0)
            if not batch.is_computed:
                self._compute_pass(batch)
            self._send_answers(batch.requests, batch.result)

    def _compute_pass(self, first: MeteredBatch) -> None:
        batches, requests, metered_s = [first], first.requests, first.duration_s
        for batch in (*self.ended, self.running) if self.ended or self.running else ():
            if batch and batch.loaded is first.loaded and not batch.is_computed:
                batches.append(batch)
                requests, metered_s = requests + batch.requests, metered_s + batch.duration_s
        started_at_s = time.monotonic()
        result = compute_batch(first.loaded, requests)
        if time.monotonic() - started_at_s > DEFERRED_COMPUTE_FRACTION_MAX * metered_s:
            self._device.can_defer = False  # the next batch shows whether it was only preempted
        for batch in batches:
            batch.is_computed, batch.result = True, result
            if result is not None and batch is not batches[-1]:
                result = result.skip_requests(batch.requests)
