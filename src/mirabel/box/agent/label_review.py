"""Reads the unused labels of the log, to find those of ended drifts and those that need a turn."""

import asyncio
import time
from collections.abc import Callable, Iterator

from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.round_machine import RoundMachine
from mirabel.box.storage.label_segments import LogPosition
from mirabel.box.storage.models import ModelFile, ModelStore
from mirabel.box.training.label_positions import read_labels_again
from mirabel.box.training.messages import TrainingJob
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.variants.label_turns import find_waiting_labels
from mirabel.learning.variants.late_labels import describe_unused_labels
from mirabel.learning.variants.selection import VariantSelector


class LabelReviewer:
    def __init__(
        self,
        context: AgentContext,
        selector: VariantSelector,
        machine: RoundMachine,
        on_review: Callable[[], None],
    ) -> None:
        self._context = context
        self._selector = selector
        self._machine = machine
        self._on_review = on_review
        self._requests = asyncio.Queue[tuple[TrainingJob, LogPosition, bool]]()
        self._is_busy = False

    def review_labels(self, job: TrainingJob | None, now_s: float) -> None:
        """Call this after the selector has observed the labels of the last flush."""
        if job is None or self._is_busy:
            return
        is_late = self._selector.needs_unused_labels(job.key.round, job.used_labels, now_s)
        if is_late or self._machine.begin_turn_review(job, now_s):
            self._is_busy = True
            log_end = self._context.shared_state.get_released_log_end()
            self._requests.put_nowait((job, log_end, is_late))

    async def run(self) -> None:
        disk = self._context.disk
        while True:
            job, log_end, is_late = await self._requests.get()
            log, used = self._read_log(job, log_end), job.used_labels
            if is_late:
                rows = await disk.run(describe_unused_labels, log, used)
                self._selector.observe_unused_labels(rows, job.key.round, time.monotonic())
            else:
                trains_scales = not self._selector.inputs.follows_drifts
                arguments = (log, used, job.focus, trains_scales, self._machine.idle_position)
                labels = await disk.run(find_waiting_labels, *arguments)
                self._machine.finish_turn_review(job.key, labels, time.monotonic())
            self._is_busy = False
            self._on_review()

    def _read_log(self, job: TrainingJob, log_end: LogPosition) -> Iterator[tuple[Examples, Array]]:
        """Omit the labels whose task or class the served version lacks."""
        data_dir, start = self._context.config.data_dir, job.used_labels.get_first_unused_position()
        model, is_exact = self._context.model, False  # every version has its tasks and classes
        for examples, positions in read_labels_again(data_dir, log_end, job.base.version, start):
            rows = model.can_train(examples.labels, examples.task_indices)
            if not (is_exact or rows.all()):
                model, is_exact = self._read_architecture(job.base), True
                rows = model.can_train(examples.labels, examples.task_indices)
            yield examples.remove_rows(~rows), positions[rows]

    def _read_architecture(self, file: ModelFile) -> Model:
        context = self._context
        content = ModelStore(context.config.data_dir).read_model(file)
        return context.model.read_architecture(content) if content else context.model
