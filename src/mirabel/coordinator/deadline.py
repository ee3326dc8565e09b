"""Keeps the open round's deadline across a restart of every replica.

The head has only the round's duration, since the replicas' clocks may disagree. So each replica
saves the deadline by its own wall clock. A wrong clock can only change the length of one round.
"""

import asyncio
import contextlib
import time
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.node import Node
from mirabel.scheduling.report_timing import get_report_interval_s

POLL_INTERVAL_S = 0.01  # a box that reports before the next poll is given a whole period


class _SavedDeadline(Message, frozen=True):
    format: Literal[1]
    sequence: int  # of the head
    ends_at: float  # Unix time


async def keep_deadline(node: Node, started_at: float) -> None:
    """Restore the saved deadline, and then save that of each head until cancelled.

    `started_at` is this replica's start on the event loop's clock.
    """
    view, path = node.replica.view, node.config.data_dir / "deadline"
    with contextlib.suppress(OSError, msgspec.DecodeError):
        saved = msgspec.json.decode(await asyncio.to_thread(path.read_bytes), type=_SavedDeadline)
        while node.waiting_reason is not None:  # no box can upload yet
            await asyncio.sleep(POLL_INTERVAL_S)
        head = view.get_head()
        # If the head seems older than this process, a peer has kept or restored its deadline.
        head_age_s = head.remaining_s - view.get_remaining_s()
        uptime_s = asyncio.get_running_loop().time() - started_at
        if saved.sequence == head.sequence and head_age_s <= uptime_s:
            # Within this time every box reports and starts to upload. The grace covers the rest.
            interval_s = get_report_interval_s(node.config.fleet.round_period_s)
            view.observe_head(head, max(saved.ends_at - time.time(), interval_s))
    while True:
        head = view.get_head()
        saved = _SavedDeadline(1, head.sequence, time.time() + view.get_remaining_s())
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, msgspec.json.encode(saved))
        while view.head is head:
            await view.wait_for_change(head, 60.0)
