"""The leader advances or withdraws the rollout, by the same commands as an operator."""

import asyncio
import logging

from mirabel.coordinator.api.change_checks import create_rollout_check
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S, Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.rollouts.watch import find_trial
from mirabel.coordinator.rounds.commands import (
    CommandConflictError,
    CommandRefusedError,
    Precondition,
)

logger = logging.getLogger(__name__)


async def drive_rollouts(node: Node) -> None:
    """Forever. Any command since the assessed head cancels a decision, so none applies twice."""
    while True:
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        if node.leader_id == node.config.id and node.waiting_reason is None:
            try:
                await _apply_verdict(node)
            except (
                UnavailableError,
                MetadataUnavailableError,
                CommandConflictError,
                CommandRefusedError,
            ) as error:
                logger.warning("rollout_step_failed", extra={"error": str(error)})


async def _apply_verdict(node: Node) -> None:
    head, monitor, operations = node.replica.view.get_head(), node.monitor, node.replica.operations
    rollout, status = head.rollout, monitor.canary.status
    if not (rollout and rollout.is_running and status and monitor.canary.is_due):
        return
    if find_trial(node.get_fleet_state()) != monitor.telemetry.trial:
        return
    precondition = Precondition(head.command_count)
    details = {"version": rollout.version, "stage": rollout.format_stage(), "reason": status.reason}
    if status.verdict == "worse":
        await operations.withdraw_canary(precondition, status.reason)
        logger.warning("rollout_withdrawn", extra=details)
    elif not head.frozen:
        try:
            check_change = create_rollout_check(node)
            await operations.advance_rollout(monitor.list_boxes(), precondition, check_change)
        except CommandRefusedError as error:
            monitor.canary.record_refusal(str(error), monitor.clock())
            raise
        logger.info("rollout_advanced", extra=details)
