"""When a round closes, and which replica closes it. Only liveness depends on either."""

import asyncio
import logging
import math

from mirabel.common.backoff import generate_backoffs
from mirabel.common.errors import InputError
from mirabel.coordinator.grace import Grace
from mirabel.coordinator.health import is_close_overdue, select_closer
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head
from mirabel.wire.operator import LEASE_DURATION_S

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 0.25
RETRY_INTERVAL_S = 0.05
# A close that raised is likely to raise again, and its gate delays the operator's commands.
ERROR_BACKOFF_RANGE_S = (1.0, 30.0)
# A command has this long from its fence to its swap, or to the start of its retry. Its client
# waits for a silent replica until the lease expires. Keep it below `UNCLOSED_DURATION_MAX_S`.
COMMAND_SWAP_TIMEOUT_S = LEASE_DURATION_S + 10.0
# This replaces it while the command or its retry runs. A client waits as long for a reply.
RUNNING_COMMAND_TIMEOUT_S = 600.0


class RoundTimer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._view = node.replica.view
        self._grace = Grace(node)

    async def close_rounds(self) -> None:
        """Close each round when it is due, forever."""
        while True:
            head = self._view.get_head()
            # A close of an older head cannot succeed, and the peers prune what it would read.
            async with asyncio.TaskGroup() as tasks:
                closing = tasks.create_task(self._close_when_due(head))
                while self._view.head is head:
                    await self._view.wait_for_change(head, CHECK_INTERVAL_S)
                closing.cancel()
            self._node.close_failures.record_success()

    async def _close_when_due(self, head: Head) -> None:
        backoffs_s = generate_backoffs(*ERROR_BACKOFF_RANGE_S)
        while not head.frozen:
            remaining_s = self._view.get_remaining_s()
            if remaining_s > 0 and not self._is_fenced(head):
                await asyncio.sleep(min(remaining_s, CHECK_INTERVAL_S))
                continue
            while (delay_s := self._get_command_delay_s(head)) > 0:
                await asyncio.sleep(max(delay_s, RETRY_INTERVAL_S))  # its swap cancels this task
            if self._should_close():
                await self._grace.wait_for_uploads(head.round, lambda: self._is_fenced(head))
                if self._get_command_delay_s(head) > 0:
                    continue
                if self._should_close():  # the leader may have changed during the grace period
                    if not self._is_fenced(head) and self._grace.should_wait_for_failover():
                        await asyncio.sleep(RETRY_INTERVAL_S)
                        continue
                    try:
                        await self._close_round(head)
                    except Exception as error:  # a close may stop anywhere, so nothing is corrupt
                        self._record_failure(head, error)
                        await asyncio.sleep(next(backoffs_s))
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _close_round(self, head: Head) -> None:
        node = self._node
        node.is_closing = True
        try:
            await node.replica.rounds.close_round(head)
        except UnavailableError as error:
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

    def _is_fenced(self, head: Head) -> bool:
        """After an interrupted close the round takes no uploads, so it is due at once."""
        heartbeats = (state.heartbeat for state in self._node.peers.states.values())
        fenced_rounds = [heartbeat.fenced_round for heartbeat in heartbeats if heartbeat]
        return max([self._node.replica.uploads.fenced_round, *fenced_rounds]) >= head.round

    def _get_command_delay_s(self, head: Head) -> float:
        """Return how long a close must wait for a command that is about to skip `head.round`."""
        heartbeats = [item for item in self._node.collect_heartbeats().values() if item]
        fenced = (item for item in heartbeats if item.command_fenced_round >= head.round)
        age_s = min((item.command_fence_age_s for item in fenced), default=math.inf)
        is_running = age_s < RUNNING_COMMAND_TIMEOUT_S and any(
            item.has_version_command and not item.disk_fault for item in heartbeats
        )
        return max(COMMAND_SWAP_TIMEOUT_S - age_s, CHECK_INTERVAL_S if is_running else 0.0)

    def _should_close(self) -> bool:
        node = self._node
        if node.waiting_reason is not None:
            return False
        heartbeats = node.collect_heartbeats()
        return select_closer(heartbeats, node.leader_id) == node.config.id or is_close_overdue(
            heartbeats, self._view.get_remaining_s()
        )
