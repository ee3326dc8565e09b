"""Answers a box's report with a directive, and passes it on as a row of a batch."""

import asyncio
import itertools
import logging
import math
import secrets
import time

import msgspec

from mirabel.coordinator.api.gateway_messages import VIEW_INTERVAL_S, OpenRound
from mirabel.coordinator.api.replies import EXPECTED_ERRORS, RequestError, check_owner
from mirabel.coordinator.fleet.guidance import compute_pacing_lead_s
from mirabel.coordinator.monitoring.report_batches import (
    ReceivedReport,
    is_older,
    normalize_report,
)
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.rounds.old_boxes import SlowOldBoxes, adapt_directive
from mirabel.gateway.baselines import Baselines
from mirabel.gateway.follower import FleetFollower, Upstream
from mirabel.wire.boxes import Directive, Report

logger = logging.getLogger(__name__)

REPORT_BYTES_MAX = 16 << 10
BASELINE_DURATION_S = 60.0  # a silent box's last report is kept for one to two of these
BATCH_BURST_COUNT = 64  # with few reports, each is passed on at once
ROWS_PER_BATCH_MAX = 1000


class ReportService:
    def __init__(self, follower: FleetFollower, upstream: Upstream) -> None:
        self._follower = follower
        self._slow_old_boxes = SlowOldBoxes()
        self._upstream = upstream
        self._waiting: dict[str, ReceivedReport] = {}  # counters are cumulative, so the newest only
        self._baselines = Baselines()
        self._failures = FailureTracker()
        self._round: OpenRound | None = None  # as of the last report
        self._has_reports = asyncio.Event()
        self._sequences = zip(itertools.repeat(secrets.randbits(32)), itertools.count())

    async def accept_report(self, authorization: str, content: bytes) -> Report:
        follower = self._follower
        identity = await follower.authenticate(authorization)
        self._round, offer = follower.get_state()
        try:
            report, content = received = normalize_report(content)
        except ValueError as error:
            raise RequestError(400, "invalid_report", str(error)) from None
        check_owner(identity, report.box_id)
        last = self._waiting.get(report.box_id) or self._baselines.get_baseline(report.box_id)
        if last is None or not is_older(report, last.report):
            self._waiting[report.box_id] = received
            self._has_reports.set()
        if report.witness is not None or report.serving_version > offer.version.version:
            await follower.check_report(content)
        return report

    def encode_directive(self, report: Report) -> bytes:
        """Return the present directive for the box whose last report is `report`."""
        follower, box_id = self._follower, report.box_id
        state, offer = follower.get_state()
        has_witness = report.witness_version is None or (
            report.witness_version >= offer.version.version
        )
        # Boxes with an alarm are paced apart, so that a few of them can meet a short round.
        count = state.alarmed_count if report.demand.alarm_task_indices else state.uploader_count
        directive = Directive(
            round=state.number,
            remaining_s=follower.get_remaining_s(),
            upload_lead_s=compute_pacing_lead_s(state.period_s, box_id, count, state.update_bytes),
            frozen=state.is_frozen,
            model=follower.create_pointer(box_id, report.drift.reference_checksum),
            guidance=state.guidance,
            signature=None if has_witness else offer.signature,
            attestation=b"" if has_witness else offer.attestation,
            lacks_update=box_id not in follower.held_box_ids,
            is_early=state.is_early,
            sequence=next(self._sequences),
        )
        period_s, update_bytes = state.period_s, state.update_bytes
        is_slow = self._slow_old_boxes.observe_report(report, directive, period_s, state.is_early)
        return msgspec.msgpack.encode(
            adapt_directive(directive, report, state.is_early, period_s, update_bytes, is_slow)
        )

    async def send_batches(self) -> None:
        """Forever. A batch that fails is dropped, since the next reports include its counts."""
        allowed_s, rotated_s = -math.inf, time.monotonic()
        while True:
            await self._has_reports.wait()
            now_s = time.monotonic()
            allowed_s = (
                max(allowed_s, now_s - BATCH_BURST_COUNT * VIEW_INTERVAL_S) + VIEW_INTERVAL_S
            )
            if allowed_s > now_s:
                await asyncio.sleep(allowed_s - now_s)
            if now_s - rotated_s > BASELINE_DURATION_S:
                self._baselines.forget_silent_boxes()
                rotated_s = now_s
            self._has_reports.clear()
            reports, self._waiting = list(self._waiting.values()), {}
            for start in range(0, len(reports), ROWS_PER_BATCH_MAX):
                await self._send_batch(reports[start : start + ROWS_PER_BATCH_MAX])

    async def _send_batch(self, reports: list[ReceivedReport]) -> None:
        if (state := self._round) is not None:
            settings = state.row_settings, state.settings_checksums
            batch = self._baselines.encode_batch(reports, *settings)
            try:
                await self._upstream.submit_reports(batch)
            except EXPECTED_ERRORS as error:
                if self._failures.record_failure(str(error)):
                    logger.warning("reports_dropped", extra={"error": str(error)})
            else:
                self._failures.record_success()
