"""Keeps the open round's deadline across a restart of every replica.

The head has only the round's duration, since the replicas' clocks may disagree. So each replica
saves the remaining time with its machine's uptime. No wall clock is trusted to say how long a
reboot took, so the round then continues from the last save.
"""

import asyncio
import contextlib
import secrets
import time
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.node import Node
from mirabel.scheduling.report_timing import get_report_interval_s

POLL_INTERVAL_S = 0.01  # a box that reports before the next poll is given a whole period
SAVE_INTERVAL_S = 10.0
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")


class _SavedDeadline(Message, frozen=True):
    format: Literal[2]
    sequence: int  # of the head
    remaining_s: float
    boot_id: str
    uptime_s: float  # of the machine


async def keep_deadline(node: Node, started_at: float) -> None:
    """Restore the saved deadline, and then save that of each head until cancelled.

    `started_at` is this replica's start on the event loop's clock.
    """
    view, path = node.replica.view, node.config.data_dir / "deadline"
    interval_s = get_report_interval_s(node.config.fleet.round_period_s)
    boot_id = _read_boot_id()
    with contextlib.suppress(OSError, msgspec.DecodeError):
        saved = msgspec.json.decode(await asyncio.to_thread(path.read_bytes), type=_SavedDeadline)
        while node.waiting_reason is not None:  # no box can upload yet
            await asyncio.sleep(POLL_INTERVAL_S)
        head = view.get_head()
        # If the head seems older than this process, a peer has kept or restored its deadline.
        head_age_s = head.remaining_s - view.get_remaining_s()
        uptime_s = asyncio.get_running_loop().time() - started_at
        if saved.sequence == head.sequence and head_age_s <= uptime_s:
            elapsed_s = _read_uptime_s() - saved.uptime_s if saved.boot_id == boot_id else uptime_s
            # Within `interval_s` every box reports and starts to upload. The grace covers the rest.
            view.observe_head(head, max(saved.remaining_s - elapsed_s, interval_s))
    while True:
        head = view.get_head()
        saved = _SavedDeadline(2, head.sequence, view.get_remaining_s(), boot_id, _read_uptime_s())
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, msgspec.json.encode(saved))
        await view.wait_for_change(head, None if head.frozen else SAVE_INTERVAL_S)


def _read_boot_id() -> str:
    """Without /proc, every start counts as a reboot."""
    try:
        return _BOOT_ID_FILE.read_text().strip()
    except OSError:
        return secrets.token_hex()


def _read_uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
