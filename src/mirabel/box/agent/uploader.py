"""Drives `RoundMachine` in the real agent: its timer, the outbox and the uploads."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable

import msgspec

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.round_machine import (
    CancelUpload,
    Effect,
    QueryUpload,
    RoundMachine,
    SendUpload,
    StoreUpdate,
    UploadOutcome,
    UploadResult,
)
from mirabel.box.agent.zero_update import RoundLabels
from mirabel.box.storage.outbox import Outbox
from mirabel.box.training.label_assignment import LabelAssignment
from mirabel.box.training.messages import Checkpoint, CheckpointHeader, RoundKey, TrainingJob
from mirabel.common.files import Bytes, compute_digest
from mirabel.learning.model.model import InvalidModelError
from mirabel.wire.boxes import Directive
from mirabel.wire.client import RefusedError, UnavailableError, Upload

logger = logging.getLogger(__name__)

# Packet headers and one partly repeated transfer.
OVERHEAD_FACTOR = 1.1


class Uploader:
    def __init__(
        self,
        context: AgentContext,
        models: ModelPlanner,
        tasks: asyncio.TaskGroup,
        on_timer: Callable[[], None],
    ) -> None:
        self._context = context
        self._tasks = tasks
        self._on_timer = on_timer
        self._start_time_s = time.monotonic()
        self._outbox = Outbox(context.config.data_dir)
        self._timer: asyncio.TimerHandle | None = None
        self._send_task: asyncio.Task[None] | None = None
        period_s = context.config.fleet.round_period_s
        stored = self._outbox.read_upload()
        was_refused = stored is not None and self._outbox.was_refused(stored)
        self.machine = RoundMachine(period_s, models, stored, was_refused, self._start_time_s)
        if flushes := context.shared_state.list_label_flushes():
            self._outbox.initialize_label_log_end(flushes[-1].end)
        self._labels_by_round: dict[int, RoundLabels] = {}

    def get_job(self) -> TrainingJob | None:
        job = self.machine.get_job()
        counted_round = self._context.shared_state.counted_round[0]
        return job and msgspec.structs.replace(
            job, counted_round=counted_round, agent_start_time_s=self._start_time_s
        )

    def create_label_assignment(
        self, directive: Directive, request_time_s: float, now_s: float
    ) -> LabelAssignment:
        """Call this after `machine` has accepted `directive` as its first."""
        # A label counts in the round of its arrival, or in the next.
        age_max_s = 2 * self._context.config.fleet.round_period_s - max(directive.remaining_s, 0)
        # The replica measured the ages between `request_time_s` and `now_s`.
        intervals_s = [
            (request_time_s - start_s, now_s - end_s) for start_s, end_s in directive.freeze_ages_s
        ]
        # No round ends during a freeze, so frozen time does not count against `age_max_s`.
        for start_age_s, end_age_s in reversed(directive.freeze_ages_s):
            if end_age_s <= age_max_s:
                age_max_s += max(start_age_s - end_age_s, 0.0)
        round_number = self.machine.get_label_round(now_s)
        # A replica of an earlier release does not list the current freeze.
        if directive.frozen and intervals_s and directive.freeze_ages_s[-1][1] == 0:
            round_number = self.machine.get_next_update_round()
            intervals_s[-1] = (intervals_s[-1][0], math.inf)
        return LabelAssignment(
            round_number, now_s - age_max_s, tuple(intervals_s), self._outbox.label_log_end
        )

    def get_round_labels(self, round_number: int, now_s: float) -> RoundLabels:
        """`round_number` is from `get_label_round`. The labels of closed rounds are dropped."""
        self._labels_by_round = {
            number: labels
            for number, labels in self._labels_by_round.items()
            if number >= max(self.machine.key.round, 1)
        }
        serving_s = self._context.shared_state.get_serving_s()
        return self._labels_by_round.setdefault(round_number, RoundLabels(now_s, serving_s))

    def perform_effects(self, effects: list[Effect]) -> None:
        """Call this with the result of every event that `machine` is given."""
        for effect in effects:
            match effect:
                case StoreUpdate(key, payload):
                    self._tasks.create_task(self._store_update(key, payload))
                case SendUpload(upload, expected_s):
                    self._send_task = self._tasks.create_task(self._send_upload(upload, expected_s))
                case CancelUpload(upload):
                    self._cancel_upload(upload)
                case QueryUpload(upload):
                    self._tasks.create_task(self._query_upload(upload))
                case UploadResult(round_number, code, digest):
                    details = {"round": round_number, "result": code, "digest": digest}
                    logger.info("upload_result", extra=details)
                    if code == "trainer_late":
                        self._tasks.create_task(self._offer_zero_update(round_number))
        self.cancel_timer()
        if math.isfinite(delay_s := self.machine.wake_time_s - time.monotonic()):
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _handle_timer(self) -> None:
        self.perform_effects(self.machine.handle_timer(time.monotonic()))
        self._on_timer()

    async def _offer_zero_update(self, round_number: int) -> None:
        context, job = self._context, self.machine.get_job()
        labels = self._labels_by_round.get(round_number)
        if job is None or labels is None or job.key.round != round_number:
            return
        if not labels.is_starved(time.monotonic(), context.shared_state.get_serving_s()):
            return
        try:
            payload = await context.disk.run(
                labels.build_zero_update, context.config, context.model, job
            )
        except (OSError, InvalidModelError) as error:
            logger.error("model_file_unreadable", extra={"error": str(error)})
            return
        if payload is not None:
            header = CheckpointHeader(job.key, is_final=True, is_step_pending=True)
            effects = self.machine.accept_checkpoint(Checkpoint(header, payload), time.monotonic())
            if any(isinstance(effect, StoreUpdate) for effect in effects):
                context.shared_state.counted_round[0] = round_number
            self.perform_effects(effects)

    async def _store_update(self, key: RoundKey, payload: Bytes) -> None:
        context = self._context
        flushes = context.shared_state.list_label_flushes()

        def write_upload() -> Upload:
            digest = compute_digest(payload)
            upload = Upload(key.round, context.config.id, key.base_version, digest, payload)
            self._outbox.write_upload(upload, flushes[-1].end if flushes else None)
            return upload

        if not context.budget.allows_transfer(Priority.UPLOAD, int(OVERHEAD_FACTOR * len(payload))):
            self.perform_effects(self.machine.fail_store(key, "byte_budget"))
            return
        try:
            upload = await context.disk.run(write_upload)
        except OSError as error:
            logger.error("update_write_failed", extra={"error": str(error)})
            self.perform_effects(self.machine.fail_store(key, "disk_error"))
        else:
            self.perform_effects(self.machine.finish_store(upload))

    async def _send_upload(self, upload: Upload, expected_s: float) -> None:
        try:
            await self._context.client.upload_update(upload, expected_s)
        except RefusedError as error:
            logger.warning("upload_refused", extra={"round": upload.round, "error": str(error)})
            is_late = error.code == "round_closed"
            self._finish_upload(
                upload, UploadOutcome.TOO_LATE if is_late else UploadOutcome.REFUSED
            )
            await self._record_refusal(upload)
        else:
            self._finish_upload(upload, UploadOutcome.RECEIPT)

    async def _record_refusal(self, upload: Upload) -> None:
        try:
            await self._context.disk.run(self._outbox.record_refusal, upload)
        except OSError as error:
            logger.error("update_write_failed", extra={"error": str(error)})

    def _cancel_upload(self, upload: Upload) -> None:
        if self._send_task is not None:
            self._send_task.cancel()
        is_connected = self._context.client.is_connected
        self._finish_upload(
            upload, UploadOutcome.TOO_LATE if is_connected else UploadOutcome.UNREACHABLE
        )

    def _finish_upload(self, upload: Upload, outcome: UploadOutcome) -> None:
        self._send_task = None
        duration_s = time.monotonic() - self._context.client.upload_start_time_s
        details = {"round": upload.round, "bytes": len(upload.payload), "duration_s": duration_s}
        logger.info("upload_ended", extra=details)
        self.perform_effects(self.machine.finish_upload(upload, outcome, duration_s))

    async def _query_upload(self, upload: Upload) -> None:
        with contextlib.suppress(UnavailableError, RefusedError):
            status = await self._context.client.read_upload_status(upload)
            self.perform_effects(self.machine.accept_status(upload, status))
