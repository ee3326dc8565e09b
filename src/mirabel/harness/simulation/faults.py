"""What a scenario's faults mean in virtual time. README.md lists the simplifications."""

import itertools
import math
from collections.abc import Iterable
from typing import Literal

import numpy as np

from mirabel.common.errors import InputError
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import Crash, NodeEvent, Offline, Partition, Pause, SlowLink
from mirabel.harness.scenario import Scenario

FAILOVER_S = 1.0
RECONNECTION_S = 0.5


def select_outages(events: Iterable[object], *targets: str) -> list[Crash | Pause]:
    return [
        event for event in events if isinstance(event, Crash | Pause) and event.target in targets
    ]


def find_leader_changes(scenario: Scenario) -> list[float]:
    """Return the times at which the leader fails. Losing a majority is an `InputError`."""
    count = scenario.coordinator_count
    leader, change_times_s = 0, []
    down_until_s = [-math.inf] * count
    for event in scenario.select_events(NodeEvent):
        if event.coordinator is None or not isinstance(event, Crash | Pause | Partition):
            continue
        aliases = {"leader": [leader], "all": list(range(count))}
        for index in aliases.get(event.coordinator) or [int(event.coordinator)]:
            down_until_s[index] = max(down_until_s[index], event.end_s)
        live = [index for index in range(count) if down_until_s[index] <= event.start_s]
        if 2 * len(live) <= count:
            raise InputError(
                f"scenario {scenario.name!r}: the {event.kind} at start_s = {event.start_s:g} "
                "leaves no majority of coordinators, which only `mirabel run` can play"
            )
        if leader not in live:
            leader = live[0]
            change_times_s.append(event.start_s)
    return change_times_s


class SimulatedLink:
    """When one box's transfers complete. A box that is down is offline."""

    def __init__(self, conditions: BoxConditions, generator: np.random.Generator) -> None:
        self._conditions = conditions
        self._generator = generator
        self._outages = select_outages(conditions.events, "box")
        self._change_times_s = conditions.list_change_times(Offline, SlowLink, Crash, Pause)

    def is_online(self, time_s: float) -> bool:
        if not self._change_times_s:
            return True
        is_down = any(outage.is_active(time_s) for outage in self._outages)
        return not is_down and self._conditions.get_link(time_s).is_online

    def find_online_time(self, time_s: float) -> float:
        """Return the first time from `time_s` on at which the box reaches a coordinator."""
        while not self.is_online(time_s):
            time_s = self._find_next_change(time_s)
        return time_s

    def find_offline_time(self, time_s: float) -> float:
        while time_s < math.inf and self.is_online(time_s):
            time_s = self._find_next_change(time_s)
        return time_s

    def measure_online_s(self, start_s: float, end_s: float) -> float:
        times_s = [start_s, *(s for s in self._change_times_s if start_s < s < end_s), end_s]
        return sum(b - a for a, b in itertools.pairwise(times_s) if self.is_online(a))

    def transfer_bytes(
        self, direction: Literal["up", "down"], byte_count: int, start_s: float, limit_s: float
    ) -> tuple[float, int]:
        """Return the completion time, infinite if after `limit_s`, and the bytes transferred."""
        now_s, remaining = start_s, float(byte_count)
        while (now_s := self.find_online_time(now_s)) < limit_s:
            link = self._conditions.get_link(now_s)
            rate = link.uplink_bytes_per_s if direction == "up" else link.downlink_bytes_per_s
            is_cut = self._generator.random() < link.reset_probability
            attempt = remaining * self._generator.random() if is_cut else remaining
            change_s = min(self._find_next_change(now_s), limit_s)
            if now_s + attempt / rate > change_s:
                remaining -= (change_s - now_s) * rate
                now_s = change_s
            elif is_cut:
                remaining -= attempt
                now_s += attempt / rate + RECONNECTION_S
            else:
                return now_s + attempt / rate, byte_count
        return math.inf, byte_count - round(remaining)

    def _find_next_change(self, time_s: float) -> float:
        return next((change_s for change_s in self._change_times_s if change_s > time_s), math.inf)
