"""Shows the selector the unused labels of the log, so that it finds those of ended drifts."""

import time
from collections.abc import Callable

from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.storage.label_log import LogPosition
from mirabel.box.training.label_positions import read_labels_again
from mirabel.box.training.messages import TrainingJob
from mirabel.learning.variants.late_labels import LabelRows, describe_unused_labels
from mirabel.learning.variants.selection import VariantSelector


class LabelReviewer:
    def __init__(
        self, context: AgentContext, selector: VariantSelector, on_review: Callable[[], None]
    ) -> None:
        self._context = context
        self._selector = selector
        self._on_review = on_review
        self._signal = Signal()
        self._request: tuple[TrainingJob, LogPosition] | None = None

    def review_labels(self, job: TrainingJob | None, now_s: float) -> None:
        """Call this after the selector has observed the labels of the last flush."""
        if job is None or self._request is not None:
            return
        if self._selector.needs_unused_labels(job.key.round, job.used_labels, now_s):
            flushes = self._context.shared_state.list_label_flushes()
            self._request = (job, flushes[-1].end if flushes else LogPosition(0, 0))
            self._signal.notify()

    async def run(self) -> None:
        while True:
            await self._signal.wait()
            if (request := self._request) is not None:
                rows = await self._context.disk.run(self._describe_labels, *request)
                self._selector.observe_unused_labels(rows, request[0].key.round, time.monotonic())
                self._on_review()
                self._request = None

    def _describe_labels(self, job: TrainingJob, log_end: LogPosition) -> LabelRows:
        start = job.used_labels.get_first_unused_position()
        log = read_labels_again(self._context.config.data_dir, log_end, job.base.version, start)
        return describe_unused_labels(log, job.used_labels)
