"""The box's side of one round (P4): choose a checkpoint, store it, and send it until it is settled.

The update is durable before its first byte is sent. Every retry, on any replica and after any
restart, therefore carries the same bytes.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.storage.outbox import Outbox
from mirabel.box.training.channel import Checkpoint, RoundKey
from mirabel.common.files import Bytes, compute_digest
from mirabel.scheduling.upload_timing import UploadPlanner, UploadSchedule
from mirabel.wire.boxes import Directive
from mirabel.wire.client import RefusedError, UnavailableError, Upload

logger = logging.getLogger(__name__)

# The coordinators' 2 s of grace, and time for the reply.
OVERTIME_S = 4.0
# Packet headers and one partly repeated transfer.
OVERHEAD_FACTOR = 1.1


class Uploader:
    """Keeps what spans rounds: the link's speed, the stored update and the last result."""

    def __init__(self, context: AgentContext) -> None:
        self.context = context
        self.planner = UploadPlanner(context.config.fleet.round_period_s)
        self.update_bytes = 0  # the size of the latest checkpoint
        self.result: tuple[int, str | None] = (0, None)  # a round, and what became of its update
        self._outbox = Outbox(context.config.data_dir)
        # The stored update, until the box knows its fate.
        self.unresolved = self._outbox.read_upload()

    async def store_update(self, key: RoundKey, payload: Bytes) -> Upload:
        def write_upload() -> Upload:
            box_id = self.context.config.id
            upload = Upload(key.round, box_id, key.base_version, compute_digest(payload), payload)
            self._outbox.write_upload(upload)
            return upload

        self.unresolved = await self.context.disk.run(write_upload)
        return self.unresolved

    def record_result(self, round_number: int, result: str, **details: object) -> None:
        self.result = (round_number, result)
        logger.info("upload_result", extra={"round": round_number, "result": result, **details})

    async def resolve_closed_upload(self, upload: Upload) -> None:
        """Ask what became of an update whose round closed before a receipt arrived."""
        self.unresolved = None
        with contextlib.suppress(UnavailableError, RefusedError):
            status = await self.context.client.read_upload_status(upload)
            if status.state == "counted" and status.digest == upload.digest:
                self.record_result(upload.round, "uploaded", digest=upload.digest)
            elif self.result[0] != upload.round:
                self.record_result(upload.round, "round_closed", state=status.state)


class RoundUpload:
    """Lives from a round's first directive until the next round's, which cancels `run`."""

    def __init__(
        self, uploader: Uploader, directive: Directive, has_base: Callable[[RoundKey], bool]
    ) -> None:
        self.key = RoundKey(directive.round, directive.model.version)
        self._uploader = uploader
        self._context = uploader.context
        self._has_base = has_base
        self._signal = Signal()
        self._checkpoint: Checkpoint | None = None
        stored = uploader.unresolved
        # False once the round's update is chosen, which may have been before a restart.
        self.is_training = stored is None or self.key != (stored.round, stored.base_version)
        self.accept_directive(directive)

    def accept_directive(self, directive: Directive) -> None:
        self.directive = directive
        self._end_time_s = time.monotonic() + directive.remaining_s
        self.forced_lead_s = None
        if not directive.frozen:
            hooks = self._context.hooks
            self.forced_lead_s = hooks.get_forced_upload_lead_s(
                directive.round, directive.remaining_s
            )
        self._signal.notify()

    def accept_checkpoint(self, checkpoint: Checkpoint) -> None:
        if checkpoint.header.key == self.key and self.is_training:
            self._checkpoint = checkpoint
            if checkpoint.payload is not None:
                self._uploader.update_bytes = len(checkpoint.payload)
            self._signal.notify()

    def get_stop_time_s(self) -> float:
        return self._end_time_s - self._plan_upload().stop_lead_s

    async def run(self) -> None:
        upload = self._uploader.unresolved
        if upload is not None and self.is_training:
            await self._uploader.resolve_closed_upload(upload)
            upload = None
        if upload is None:
            payload = await self._wait_for_update()
            upload = None if payload is None else await self._store_update(payload)
        self.is_training = False
        self._checkpoint = None
        if upload is not None:
            while self.forced_lead_s is not None and self._get_remaining_s() > self.forced_lead_s:
                await self._signal.wait(self._get_remaining_s() - self.forced_lead_s)
            await self._deliver_upload(upload)

    def _plan_upload(self) -> UploadSchedule:
        # A forced upload is stored well ahead, so that a slow fsync cannot delay its start.
        lead_s = self.directive.upload_lead_s + (self.forced_lead_s or 0.0)
        return self._uploader.planner.plan_upload(lead_s, self._uploader.update_bytes)

    def _get_remaining_s(self) -> float:
        return self._end_time_s - time.monotonic()

    async def _wait_for_update(self) -> Bytes | None:
        """Return the final checkpoint, or the newest earlier one if the trainer is late."""
        while True:
            checkpoint = self._checkpoint
            wait_s = self._get_remaining_s() - self._plan_upload().start_lead_s
            if self.directive.frozen or self._get_remaining_s() < 0:
                # A resume, or a new leader, may give this round a later end.
                await self._signal.wait()
            elif checkpoint is not None and (
                checkpoint.header.is_final or (wait_s <= 0 and checkpoint.payload is not None)
            ):
                if checkpoint.payload is None:
                    reason = "no_compute" if checkpoint.header.is_step_pending else "nothing_new"
                    self._uploader.record_result(self.key.round, reason)
                return checkpoint.payload
            elif wait_s > 0:
                await self._signal.wait(wait_s)
            else:
                reason = "trainer_late" if self._has_base(self.key) else "model_not_downloaded"
                if self._uploader.result != (self.key.round, reason):
                    self._uploader.record_result(self.key.round, reason)
                await self._signal.wait()

    async def _store_update(self, payload: Bytes) -> Upload | None:
        self.is_training = False
        payload = self._context.hooks.tamper_update(self.key.round, payload)
        byte_count = int(OVERHEAD_FACTOR * len(payload))
        if not self._context.budget.allows_transfer(Priority.UPLOAD, byte_count):
            self._uploader.record_result(self.key.round, "byte_budget")
            return None
        try:
            return await self._uploader.store_update(self.key, payload)
        except OSError as error:
            logger.error("update_write_failed", extra={"error": str(error)})
            self._uploader.record_result(self.key.round, "disk_error")
            return None

    async def _deliver_upload(self, upload: Upload) -> None:
        self._context.hooks.on_upload_started(upload.round, upload.digest, len(upload.payload))
        while True:
            try:
                async with asyncio.timeout(max(self._get_remaining_s(), 0.0) + OVERTIME_S):
                    await self._send_upload(upload)
                break
            except RefusedError as error:
                self._uploader.record_result(upload.round, "refused", error=str(error))
                break
            except TimeoutError:
                # During an outage, only a directive can show that the round is still open.
                while self._get_remaining_s() <= 0 or self.directive.frozen:
                    await self._signal.wait()
        await self._send_duplicates(upload)

    async def _send_upload(self, upload: Upload) -> None:
        uploader, byte_count = self._uploader, len(upload.payload)
        start_time_s = time.monotonic()
        try:
            receipt = await self._context.client.upload_update(
                upload, uploader.planner.estimate_transfer_s(byte_count)
            )
        except asyncio.CancelledError:
            self._record_unfinished_upload(byte_count, start_time_s)
            raise
        except RefusedError as error:
            if error.code == "round_closed":
                self._record_unfinished_upload(byte_count, start_time_s)
            raise
        duration_s = time.monotonic() - start_time_s
        uploader.planner.record_upload(byte_count, duration_s, completed=True)
        uploader.unresolved = None
        uploader.record_result(
            upload.round, "uploaded", digest=receipt.digest, bytes=byte_count, duration_s=duration_s
        )
        self._context.hooks.on_receipt(receipt)

    def _record_unfinished_upload(self, byte_count: int, start_time_s: float) -> None:
        # A link that is down says nothing about its rate.
        if self._context.client.is_connected:
            duration_s = time.monotonic() - start_time_s
            self._uploader.planner.record_upload(byte_count, duration_s, completed=False)
            self._uploader.record_result(self.key.round, "link_too_slow")
        else:
            self._uploader.record_result(self.key.round, "unreachable")

    async def _send_duplicates(self, upload: Upload) -> None:
        client, hooks = self._context.client, self._context.hooks

        async def send_duplicate(url: str) -> None:
            with contextlib.suppress(UnavailableError, RefusedError):
                hooks.on_receipt(await client.put_update(url, upload))

        urls = client.urls * hooks.get_duplicate_count(upload.round)
        await asyncio.gather(*map(send_duplicate, urls))
