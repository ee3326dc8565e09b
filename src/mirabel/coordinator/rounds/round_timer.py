"""Applies the closing rule, and chooses which replica closes. Only liveness depends on either."""

import asyncio
import contextlib
import logging
import math

from mirabel.common.backoff import generate_backoffs
from mirabel.common.errors import InputError
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.protocol.stable_step import compute_stable_lead_s
from mirabel.coordinator.replication.health import (
    PAUSE_DURATION_MAX_S,
    is_close_overdue,
    select_closer,
)
from mirabel.coordinator.rounds.closing_rule import ClosingRule
from mirabel.scheduling.upload_timing import get_grace_s, get_wait_limit_s

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 0.25
POLL_INTERVAL_S = 0.05
SLOW_PEER_TIMEOUT_S = 0.2
# A closer that waits or closes for this long with no new update reports a failure, and gives way.
STALL_DURATION_MAX_S = 25.0
# A close that raised is likely to raise again, and its gate delays the operator's commands.
ERROR_BACKOFF_RANGE_S = (1.0, 30.0)


class RoundTimer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._view = node.replica.view
        self._period_s = node.config.fleet.round_period_s

    async def close_rounds(self) -> None:
        """Close each round when it is due, forever."""
        while True:
            head = self._view.get_head()
            # A close of an older head cannot succeed, and the peers prune what it would read.
            async with asyncio.TaskGroup() as tasks:
                jobs = (self._close_when_due, self._prepare_stable_step, self._report_stalls)
                running = [tasks.create_task(job(head)) for job in jobs]
                while self._view.head is head:
                    await self._view.wait_for_change(head, CHECK_INTERVAL_S)
                for task in running:
                    task.cancel()
            self._node.is_awaiting_uploads = False
            self._node.close_failures.record_success()

    async def _prepare_stable_step(self, head: Head) -> None:
        node, uploads = self._node, self._node.replica.uploads
        prepared_at = observed_at = math.nan  # values of `uploads.added_at`
        while not head.frozen:
            gate_s, guidance = node.aggregator.gate_duration_s, node.guidance.guidance
            node.guidance.stable_lead_s = compute_stable_lead_s(gate_s, self._period_s)
            lead_s = guidance.stable_lead_s if guidance else 0.0
            is_due = lead_s > 0 and self._view.get_remaining_s() <= lead_s
            # A later update changes the sum, which is gated again once arrivals pause.
            is_due &= math.isnan(prepared_at) or prepared_at != uploads.added_at == observed_at
            observed_at = uploads.added_at
            # Every replica does, since any may have to close the round after a failure.
            if is_due and not node.is_closing and node.waiting_reason is None:
                prepared_at = observed_at
                try:
                    await node.replica.rounds.prepare_stable_step(head)
                except Exception as error:  # the close tries again
                    logger.warning("stable_step_not_prepared", extra={"error": repr(error)})
                    return
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _report_stalls(self, head: Head) -> None:
        node, loop = self._node, asyncio.get_running_loop()
        stall_s, checked_at, was_closing, was_stalled = 0.0, loop.time(), False, False
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            is_active = node.is_awaiting_uploads or node.is_closing
            if node.replica.uploads.added_at > checked_at or node.is_closing != was_closing:
                stall_s = 0.0
            elif is_active:  # an outage or a pause suspends it
                stall_s += min(loop.time() - checked_at, PAUSE_DURATION_MAX_S)
            checked_at, was_closing = loop.time(), node.is_closing
            limit_s = STALL_DURATION_MAX_S + 2 * node.aggregator.gate_duration_s * node.is_closing
            if is_active and stall_s > limit_s:
                activity = "the close has run" if node.is_closing else "it has waited for updates"
                cause = f"{activity} for over {limit_s:.0f} s with no new update"
                self._record_failure(head, UnavailableError(cause))
                was_stalled = True
            elif was_stalled and node.is_awaiting_uploads:
                node.close_failures.record_success()
                was_stalled = False

    async def _close_when_due(self, head: Head) -> None:
        node, loop = self._node, asyncio.get_running_loop()
        backoffs_s = generate_backoffs(*ERROR_BACKOFF_RANGE_S)
        rule, waited_s, checked_at = ClosingRule(self._period_s), 0.0, loop.time()
        observed_s = -math.inf

        def is_due() -> bool:
            nonlocal observed_s
            node.is_awaiting_uploads = False
            if self._should_close():
                node.is_awaiting_uploads = not rule.should_close(node.get_progress(), waited_s)
                return not node.is_awaiting_uploads
            if waited_s - observed_s >= CHECK_INTERVAL_S:  # a successor continues the rule's timers
                observed_s = waited_s
                rule.should_close(node.get_progress(), waited_s)
            return False

        while not head.frozen:
            remaining_s = self._view.get_remaining_s()
            elapsed_s, checked_at = loop.time() - checked_at, loop.time()
            if remaining_s > 0:
                await asyncio.sleep(min(remaining_s, CHECK_INTERVAL_S))
                continue
            if node.waiting_reason is None:  # no box can upload during an outage or a pause
                waited_s += min(elapsed_s, -remaining_s, PAUSE_DURATION_MAX_S)
            # A peer's last heartbeat may show a queue that has since drained.
            if is_due() or (
                node.is_awaiting_uploads and node.get_progress().has_every_announced_update
            ):
                await self._refresh_heartbeats()
                if is_due():
                    try:
                        await self._close_round(head, waited_s)
                    except Exception as error:  # a close may stop anywhere, so nothing is corrupt
                        self._record_failure(head, error)
                        await asyncio.sleep(next(backoffs_s))
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _refresh_heartbeats(self) -> None:
        """An upload may have begun since the last ones, or a peer with missing boxes failed."""
        is_complete = self._node.get_progress().has_every_announced_update
        heartbeats = self._node.collect_heartbeats().values()
        has_ended = all(item.remaining_s <= 0 for item in heartbeats if item)
        if is_complete and has_ended and not self._node.is_awaiting_uploads:
            return  # they list every upload that began in time
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SLOW_PEER_TIMEOUT_S if is_complete else None):
                await asyncio.shield(self._node.refresh_heartbeats())

    async def _close_round(self, head: Head, waited_s: float) -> None:
        node = self._node
        timeout_s = max(get_wait_limit_s(self._period_s) - waited_s, get_grace_s(self._period_s))
        node.is_closing = True
        logger.info("close_started", extra={"round": head.round, "waited_s": round(waited_s, 3)})
        try:
            await node.replica.rounds.close_round(head, timeout_s)
        except UnavailableError as error:
            node.record_failure()  # the same outage may have made boxes back off
            self._record_failure(head, error)
        finally:
            node.is_closing = False

    def _record_failure(self, head: Head, error: Exception) -> None:
        is_expected = isinstance(error, UnavailableError | InputError)
        cause = str(error) if is_expected else repr(error)
        message = f"cannot close round {head.round}: {cause}"
        if self._view.head is head and self._node.close_failures.record_failure(message):
            logger.warning(
                "close_failed",
                extra={"round": head.round, "error": cause},
                exc_info=None if is_expected else error,
            )

    def _should_close(self) -> bool:
        node = self._node
        if node.waiting_reason is not None:
            return False
        heartbeats = node.collect_heartbeats()
        return select_closer(heartbeats, node.leader_id) == node.config.id or is_close_overdue(
            heartbeats, self._view.get_remaining_s()
        )
