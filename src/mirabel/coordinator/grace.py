"""How long after a round's end the closer waits for uploads that were sent on time."""

import asyncio
import contextlib
from collections.abc import Callable

from mirabel.coordinator.api.upload_progress import LISTED_BOX_COUNT_MAX
from mirabel.coordinator.failovers import PAUSE_DURATION_MAX_S, accepts_uploads
from mirabel.coordinator.heartbeat import Heartbeat
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import get_backlog_limit_s, get_grace_limit_s, get_grace_s

GRACE_POLL_INTERVAL_S = 0.02
# A grace period that brought more than this fraction of the round's updates is repeated.
GRACE_GAIN_FRACTION_MIN = 0.01
# Past the grace's limit, a backlog that makes no progress for this long is given up.
BACKLOG_STALL_TIMEOUT_S = 6.0
# A box asks for the next round within 4.6 s of a round's end. That report times out after 2 s on a
# silent replica, and the box then connects to another.
BOX_FAILOVER_S = 8.0
# A replica that answers more slowly may have been paused, and have uploads that it has yet to read.
PROMPT_REPLY_DURATION_MAX_S = 0.1


class Grace:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._view = node.replica.view
        self._period_s = node.config.fleet.round_period_s

    async def wait_for_uploads(self, round_number: int, is_fenced: Callable[[], bool]) -> None:
        """Wait for a backlog or a failover, but only one grace period for a few slow links."""
        remaining_s = self._view.get_remaining_s() + get_grace_limit_s(self._period_s)
        # Another closer may have been waiting, and the backlog may have been its own.
        if self.should_wait_for_failover() or _has_backlog(self._collect_heartbeats(), 0):
            remaining_s = max(remaining_s, self._get_backlog_timeout_s())
        if remaining_s <= 0 or is_fenced():
            return
        loop = asyncio.get_running_loop()
        deadline = loop.time() + remaining_s
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline) as timeout:
                count = await self._count_receipts(round_number)
                while not is_fenced():
                    is_idle, had_backlog = await self._wait_until_idle(is_fenced, count)
                    if is_idle:
                        return
                    previous_count, count = count, await self._count_receipts(round_number)
                    # Updates that share a slow link all get their receipts late.
                    heartbeats = self._collect_heartbeats()
                    has_progress = (
                        count > previous_count
                        or any(item.is_receiving_updates for item in heartbeats.values())
                        or _has_arriving_backlog(heartbeats, count)
                    )
                    is_extended = (had_backlog and has_progress) or self._is_failover_running()
                    if is_extended and not timeout.expired():
                        timeout.reschedule(
                            max(deadline, loop.time() + self._get_backlog_timeout_s())
                        )
                    has_gain = count - previous_count > GRACE_GAIN_FRACTION_MIN * count
                    # After a failure, an upload in flight may be a box's second transfer.
                    had_failure = self._get_failure_time_s() > -self._period_s
                    if not (has_gain or had_backlog or had_failure):
                        return

    def should_wait_for_failover(self) -> bool:
        """Include an outage or a pause that ended after the last periodic observation."""
        self._observe_failures()
        return self._is_failover_running() and self._get_backlog_timeout_s() > 0

    def _observe_failures(self) -> None:
        one_way_ids = self._node.one_way_peers.get_heartbeats()
        self._node.failovers.observe_heartbeats(self._node.collect_heartbeats(), one_way_ids)

    def _get_backlog_timeout_s(self) -> float:
        remaining_s = self._view.get_remaining_s() + get_backlog_limit_s(self._period_s)
        return min(BACKLOG_STALL_TIMEOUT_S, remaining_s)

    async def _count_receipts(self, round_number: int) -> int:
        """Wait for the metadata store. No upload can finish without it either."""
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        while True:
            try:
                count = await self._node.replica.count_receipts(round_number)
            except UnavailableError:
                self._node.failovers.record_failure()
                await asyncio.sleep(GRACE_POLL_INTERVAL_S)
                continue
            if loop.time() - started_at > PAUSE_DURATION_MAX_S:
                self._node.failovers.record_failure()
            return count

    async def _wait_until_idle(
        self, is_fenced: Callable[[], bool], receipt_count: int
    ) -> tuple[bool, bool]:
        """Wait one grace period at most.

        Return whether no upload remains to wait for, and whether any replica had a backlog.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + get_grace_s(self._period_s)
        was_idle = had_backlog = False
        while not is_fenced():
            if (started_at := loop.time()) >= deadline:
                return False, had_backlog
            heartbeats = await self._refresh_heartbeats()
            is_prompt = loop.time() - started_at <= PROMPT_REPLY_DURATION_MAX_S
            had_backlog |= _has_backlog(heartbeats, receipt_count)
            is_idle = not (_has_uploads_in_flight(heartbeats) or self._is_failover_running())
            if is_idle and (is_prompt or was_idle):
                break
            was_idle = is_idle
            await asyncio.sleep(GRACE_POLL_INTERVAL_S)
        return True, had_backlog

    async def _refresh_heartbeats(self) -> dict[str, Heartbeat]:
        """Return a new heartbeat of each replica that answers or calls this one."""
        node = self._node
        peer_ids = [key for key, state in node.peers.states.items() if state.heartbeat]
        await asyncio.gather(
            node.one_way_peers.wait_for_requests(), *map(node.exchange_heartbeats, peer_ids)
        )
        self._observe_failures()
        return self._collect_heartbeats()

    def _collect_heartbeats(self) -> dict[str, Heartbeat]:
        replies = {key: item for key, item in self._node.collect_heartbeats().items() if item}
        return self._node.one_way_peers.get_heartbeats() | replies

    def _get_failure_time_s(self) -> float:
        """Return the time of the latest failure that any replica saw, from the round's end."""
        heartbeats = self._collect_heartbeats().values()
        return -self._view.get_remaining_s() - min(item.failure_age_s for item in heartbeats)

    def _is_failover_running(self) -> bool:
        """A box that waits for a failed replica is in flight on no other."""
        failure_time_s = self._get_failure_time_s()
        report_time_s = min(
            failure_time_s + get_report_interval_s(self._period_s), max(failure_time_s, 0.0)
        )
        return -self._view.get_remaining_s() < report_time_s + BOX_FAILOVER_S


def _has_backlog(heartbeats: dict[str, Heartbeat], receipt_count: int) -> bool:
    return _has_arriving_backlog(heartbeats, receipt_count) or any(
        item.has_upload_backlog and accepts_uploads(item) for item in heartbeats.values()
    )


def _has_arriving_backlog(heartbeats: dict[str, Heartbeat], receipt_count: int) -> bool:
    """Whether the bodies that can still arrive in time are a gain. Those of one box never are."""
    accepting = filter(accepts_uploads, heartbeats.values())
    box_count = len({box_id for item in accepting for box_id in item.arriving_box_ids})
    is_gain = box_count > max(1, GRACE_GAIN_FRACTION_MIN * receipt_count)
    return is_gain or box_count >= LISTED_BOX_COUNT_MAX


def _has_uploads_in_flight(heartbeats: dict[str, Heartbeat]) -> bool:
    """A replica that the closer cannot reach may still issue receipts with another one's help."""
    return any(
        item.has_uploads_in_flight or not heartbeats.keys() >= set(item.uploading_peer_ids)
        for item in heartbeats.values()
    )
