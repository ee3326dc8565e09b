"""Keeps the open round's deadline across a restart of every replica.

The head has only the round's duration, since the replicas' clocks may disagree. So each replica
saves the remaining time with its machine's uptime. Only the wall clocks show how long a
reboot took, and one may be wrong. So the round continues from the last save, unless a majority of
them say that it ends earlier.
"""

import asyncio
import contextlib
import math
import secrets
import time
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import write_atomically
from mirabel.common.structs import Message
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S, Node
from mirabel.coordinator.protocol.records import Head
from mirabel.scheduling.report_timing import get_report_interval_s

POLL_INTERVAL_S = 0.01  # a box that reports before the next poll is given a whole period
SAVE_INTERVAL_S = 10.0
# A single replica has no clock to compare its own with, and takes a longer outage for an error.
UNCONFIRMED_OUTAGE_MAX_S = 1800.0
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")


class _SavedDeadline(Message, frozen=True):
    format: Literal[2]
    sequence: int  # of the head
    remaining_s: float
    boot_id: str
    uptime_s: float  # of the machine
    unix_time_s: float | None = None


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
        if saved.sequence == head.sequence and saved.boot_id != boot_id and saved.unix_time_s:
            outage_s = time.time() - saved.unix_time_s
            if node.peers.states or outage_s <= UNCONFIRMED_OUTAGE_MAX_S:
                await _compare_clocks(node, head, saved.remaining_s - outage_s, interval_s)
    while True:
        head = view.get_head()
        saved = _SavedDeadline(
            2, head.sequence, view.get_remaining_s(), boot_id, _read_uptime_s(), time.time()
        )
        with contextlib.suppress(OSError):  # the replica's health reports a failing disk
            await asyncio.to_thread(write_atomically, path, msgspec.json.encode(saved))
        await view.wait_for_change(head, None if head.frozen else SAVE_INTERVAL_S)


async def _compare_clocks(node: Node, head: Head, remaining_s: float, interval_s: float) -> None:
    """Publish `remaining_s`, and adopt the earliest end that a majority's clocks support."""
    view, loop = node.replica.view, asyncio.get_running_loop()
    timeout_at = loop.time() + interval_s
    node.clock_deadline = (head.sequence, max(loop.time() + remaining_s, timeout_at))
    while loop.time() < timeout_at and view.get_head().sequence == head.sequence:
        heartbeats = node.collect_heartbeats().values()
        estimates_s = sorted(
            item.clock_remaining_s
            if item and item.head and item.head.sequence == head.sequence
            else math.inf
            for item in heartbeats
        )
        view.observe_head(head, estimates_s[len(estimates_s) // 2])
        if math.isfinite(estimates_s[-1]):
            return
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)


def _read_boot_id() -> str:
    """Without /proc, every start counts as a reboot."""
    try:
        return _BOOT_ID_FILE.read_text().strip()
    except OSError:
        return secrets.token_hex()


def _read_uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
