"""Drives `RoundMachine` in the real agent: its timer, the outbox and the uploads."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import STALL_TIMEOUT_S
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.label_drops import LabelDropper
from mirabel.box.agent.label_use import LabelUseChecker
from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.recovery import SERVING_FRACTION_MIN, recover_update
from mirabel.box.agent.round_machine import (
    CancelUpload,
    Effect,
    QueryUpload,
    RecoverUpdate,
    RoundMachine,
    SendUpload,
    StoreUpdate,
    UploadOutcome,
    UploadResult,
    is_verdict,
)
from mirabel.box.storage.label_segments import LogPosition, pack_position
from mirabel.box.storage.outbox import LabelOutcomes, Outbox
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.messages import Checkpoint, CheckpointHeader, RoundKey, TrainingJob
from mirabel.common.allocator import release_free_memory
from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes, compute_digest
from mirabel.learning.exchange.updates import estimate_update_bytes
from mirabel.learning.model.model import InvalidModelError
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import GRACE_MAX_S
from mirabel.wire.boxes import Directive, UploadStatus
from mirabel.wire.client import (
    RefusedError,
    ReplicaFailedError,
    UnavailableError,
    Upload,
    find_receipt,
)

logger = logging.getLogger(__name__)

# Packet headers and one partly repeated transfer.
OVERHEAD_FACTOR = 1.1
STATUS_BYTES = 700  # of a request for a verdict, and its reply
# A verdict is given up once rounds have passed for this many periods without it.
_VERDICT_PERIODS_MIN = 1.5


class Uploader:
    def __init__(
        self,
        context: AgentContext,
        models: ModelPlanner,
        channel: TrainerChannel,
        tasks: asyncio.TaskGroup,
        on_job_change: Callable[[], None],
    ) -> None:
        self._channel = channel
        self._context = context
        self._tasks = tasks
        self._on_job_change = on_job_change
        self._outbox = Outbox(context.config.data_dir)
        self._timer: asyncio.TimerHandle | None = None
        self._send_task: asyncio.Task[None] | None = None
        self._send_start_time_s = -math.inf
        self._round_start = (time.monotonic(), context.shared_state.get_serving_s())
        self._logged_end_time_s = -math.inf
        stored, was_refused, labels = self._outbox.load_update()
        self._counted = stored if stored and self._outbox.was_counted(stored) else None
        self._query_failures = FailureLog("verdict_query")
        fleet, model = context.config.fleet, context.model
        codec = get_policy(fleet.policy, fleet.policy_overrides).codec
        self.machine = RoundMachine(
            fleet.round_period_s,
            models,
            stored,
            was_refused,
            used_labels=labels.used,
            stored_used_labels=labels.next_used,
            update_bytes=int(
                estimate_update_bytes(model, codec.get_update_bits(model.trains_scales))
            ),
        )
        self._dropper = LabelDropper(context, self.machine, tasks, on_job_change)
        self._use = LabelUseChecker(
            context, self.machine, self._dropper, tasks, self._fetch_verdict, self._handle_timer
        )

    def get_announced_round(self) -> int:
        return self.machine.get_announced_round(pack_position(self._get_log_end()))

    def observe_labels(self) -> None:
        counts, log_end = tuple(self._context.shared_state.labelled), self._get_log_end()
        self.machine.observe_labels(counts, pack_position(log_end), time.monotonic())
        self._dropper.review_round()

    def accept_directive(self, directive: Directive) -> None:
        now_s = time.monotonic()
        if directive.round != self.machine.key.round:
            self._round_start = (now_s, self._context.shared_state.get_serving_s())
            self._logged_end_time_s = -math.inf
        end_time_s = now_s + directive.remaining_s
        if not directive.frozen and abs(end_time_s - self._logged_end_time_s) > GRACE_MAX_S:
            self._logged_end_time_s = end_time_s
            self._log_progress(
                "round_scheduled", directive.round, remaining_s=directive.remaining_s
            )
        self.perform_effects(self.machine.accept_directive(directive, now_s))
        self._use.accept_command_version(directive.model.command_version)

    def perform_effects(self, effects: list[Effect]) -> None:
        """Call this with the result of every event that `machine` is given."""
        for effect in effects:
            match effect:
                case RecoverUpdate(job):
                    self._tasks.create_task(self._recover_update(job))
                case StoreUpdate(key, payload, used_labels):
                    self._tasks.create_task(self._store_update(key, payload, used_labels))
                case SendUpload():
                    self._send_start_time_s = time.monotonic()
                    self._send_task = self._tasks.create_task(self._send_upload(*effect))
                case CancelUpload(upload):
                    self._cancel_upload(upload)
                case QueryUpload(upload):
                    self._tasks.create_task(self._query_upload(upload))
                case UploadResult(round_number, code, digest):
                    details = {"round": round_number, "result": code, "digest": digest}
                    logger.info("upload_result", extra=details)
        self.cancel_timer()
        if math.isfinite(delay_s := self.machine.wake_time_s - time.monotonic()):
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _log_progress(self, event: str, round_number: int, **values: float) -> None:
        """Add the device's time since the boot, so that two lines show how it was spent."""
        state = self._context.shared_state
        values |= {"serving_s": state.get_serving_s(), "training_s": state.get_training_s()}
        rounded = {key: round(value, 3) for key, value in values.items()}
        logger.info(event, extra={"round": round_number, **rounded})

    def _handle_timer(self) -> None:
        self.perform_effects(self.machine.handle_timer(time.monotonic()))
        self._on_job_change()

    def _get_log_end(self) -> LogPosition:
        return self._context.shared_state.get_released_log_end()

    async def _recover_update(self, job: TrainingJob) -> None:
        context, log_end = self._context, self._get_log_end()
        start_time_s, start_serving_s = self._round_start
        serving_s = context.shared_state.get_serving_s() - start_serving_s
        is_starved = serving_s > SERVING_FRACTION_MIN * (time.monotonic() - start_time_s)

        def encode_last_step() -> Checkpoint | None:
            snapshot = self._channel.read_snapshot()
            return recover_update(context.config, context.model, job, snapshot, log_end, is_starved)

        try:
            checkpoint = await context.disk.run(encode_last_step)
        except (OSError, InvalidModelError) as error:
            logger.error("model_file_unreadable", extra={"error": str(error)})
            checkpoint = None
        if checkpoint is not None:
            logger.info("update_recovered", extra={"round": job.key.round})
            release_free_memory()
        used, start = job.used_labels, job.used_labels.get_first_unused_position()
        empty = Checkpoint(CheckpointHeader(job.key, True, job.focus.is_alarmed, used, start), None)
        checkpoint = context.hooks.alter_checkpoint(checkpoint or empty)
        checkpoint = None if checkpoint.payload is None else checkpoint
        self.perform_effects(self.machine.finish_recovery(job.key, checkpoint, time.monotonic()))
        self._on_job_change()

    async def _store_update(self, key: RoundKey, payload: Bytes, used_labels: UsedLabels) -> None:
        context, start_time_s = self._context, time.monotonic()
        timeout_s = max(context.config.fleet.round_period_s, STALL_TIMEOUT_S)
        labels = LabelOutcomes(self.machine.used_labels, used_labels)

        def write_upload() -> Upload:
            digest = compute_digest(content := self._use.prepare_update(payload, labels))
            upload = Upload(key.round, context.config.id, key.base_version, digest, content)
            self._outbox.write_upload(upload, labels)
            return upload

        if not context.budget.allows_transfer(Priority.UPLOAD, int(OVERHEAD_FACTOR * len(payload))):
            self.perform_effects(self.machine.fail_store(key, "byte_budget"))
            return
        try:
            async with asyncio.timeout(timeout_s), self._dropper.lock:
                upload = await context.disk.run(write_upload)
        except OSError as error:  # a `TimeoutError` has no text
            text = str(error) or f"the disk took over {timeout_s} s"
            logger.error("update_write_failed", extra={"error": text})
            self.perform_effects(self.machine.fail_store(key, "disk_error"))
        else:
            self._log_progress(
                "update_stored", key.round, duration_s=time.monotonic() - start_time_s
            )
            self.perform_effects(self.machine.finish_store(upload, used_labels))

    async def _send_upload(self, upload: Upload, expected_s: float, is_repeat: bool) -> None:
        try:
            if not (is_repeat and await self._is_held(upload)):
                await self._context.client.upload_update(upload, expected_s)
        except RefusedError as error:
            logger.warning("upload_refused", extra={"round": upload.round, "error": str(error)})
            is_late = error.code == "round_closed"
            self._finish_upload(
                upload, UploadOutcome.TOO_LATE if is_late else UploadOutcome.REFUSED
            )
            await self._record_refusal(upload)
        else:
            self._finish_upload(upload, UploadOutcome.ACCEPTED)

    async def _is_held(self, upload: Upload) -> bool:
        """The directive that asked for the update may be older than its arrival."""
        with contextlib.suppress(UnavailableError):
            status = await self._context.client.read_upload_status(upload)
            return status.state not in ("unknown", "partial")
        return False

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
        duration_s = self._context.client.measure_upload_s()
        details = {"round": upload.round, "bytes": len(upload.payload), "duration_s": duration_s}
        start_s, end_s = interval_s = (self._send_start_time_s, time.monotonic())
        logger.info("upload_ended", extra=details | {"elapsed_s": round(end_s - start_s, 3)})
        self.perform_effects(self.machine.finish_upload(upload, outcome, duration_s, interval_s))

    async def _query_upload(self, upload: Upload) -> None:
        status, was_counted = await self._fetch_verdict(upload), upload is self._counted
        if status.state == "unknown" and was_counted:
            status = UploadStatus("counted", upload.digest)
        details = {"round": upload.round, "state": status.state, "reason": status.reason}
        receipt = find_receipt(upload, status)
        logger.info("upload_verdict", extra=details | {"receipt": receipt and receipt.digest})
        # Its labels are trained on again, and may count twice. Another disk made the other update.
        is_other = status.state == "counted" and status.digest != upload.digest
        if status.state == "unknown" or is_other:
            logger.warning("label_use_unknown", extra=details)
        previous, self._counted = self.machine.used_labels, None
        self.perform_effects(self.machine.accept_status(upload, status))
        self._use.accept_verdict(upload, previous)
        self._on_job_change()
        is_first = self.machine.used_labels != previous and not was_counted
        await self._dropper.drop_labels(upload if is_first else None)
        await self._use.save_history()

    async def _fetch_verdict(self, upload: Upload) -> UploadStatus:
        """Only replies with no verdict have a limit. A link that fails may yet bring one."""
        context, period_s = self._context, self._context.config.fleet.round_period_s
        if upload.box_id != context.config.id:
            return UploadStatus("unknown", reason=f"the update is of the id {upload.box_id!r}")
        interval_s = get_report_interval_s(period_s)
        backoffs = generate_backoffs(interval_s / 100, interval_s)
        failure_times_s: dict[int, float] = {}  # the first of each round
        while True:
            if context.budget.allows_transfer(Priority.REPORT, STATUS_BYTES):
                try:
                    if is_verdict(status := await context.client.read_upload_status(upload)):
                        self._query_failures.record_success()
                        return status
                    reason = f"the replica answers {status.state!r}"
                except (ReplicaFailedError, RefusedError) as error:
                    self._query_failures.record_failure(error)
                    reason = str(error)
                except UnavailableError as error:
                    self._query_failures.record_failure(error)
                    await asyncio.sleep(next(backoffs))
                    continue
                failure_times_s.setdefault(self.machine.key.round, time.monotonic())
                # The first round may have spanned an outage, and early rounds last seconds.
                times_s = list(failure_times_s.values())[1:]
                if len(times_s) > 1 and times_s[-1] - times_s[0] > _VERDICT_PERIODS_MIN * period_s:
                    return UploadStatus("unknown", reason=reason)
            await asyncio.sleep(next(backoffs))
