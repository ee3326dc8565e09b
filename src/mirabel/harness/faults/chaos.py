"""A seeded random schedule of every kind of event, within the fault model.

The model: any nodes may be killed, paused or cut off at once, but only a minority of the
coordinators loses its disk. A recovery has no time bound, so that limit covers the whole run.
"""

import math
from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np

from mirabel.common.toml_files import convert_settings
from mirabel.harness.events import EVENT_KINDS, Crash, Event, FileKind, Partition, Pause
from mirabel.harness.scenario import RandomStream, Scenario

T = TypeVar("T")

_NODE_KINDS = ["crash", "crash", "pause", "partition", "disk_hang"]
_NODE_EVENTS_PER_ROUND = 0.8  # in addition to one event of each kind
_EXTRA_EVENT_COUNT_MAX = 1000
_SNAPSHOT_ENTRY_COUNT = 10  # so that a short run has a compacted log, as every older fleet has
_REJOIN_DURATION_S = 1.0
_DAMAGE_INTERVAL_ROUNDS = 5
_PAUSED_GROUP_COUNT = 10
_PAUSES_PER_GROUP_MAX = 20
_PAUSE_INTERVAL_S = 100.0
_PAUSE_DURATION_S = 4.0


def add_chaos(scenario: Scenario, chaos_seed: int, task_names: Sequence[str]) -> Scenario:
    """Return `scenario` with random events added. They depend only on `chaos_seed`."""
    generator = np.random.default_rng([chaos_seed, RandomStream.CHAOS])
    events = _EventGenerator(scenario, task_names, generator).draw_events()
    document = msgspec.to_builtins(scenario)
    document["name"] = f"{scenario.name[:160]} (chaos {chaos_seed})"
    document["etcd_snapshot_entry_count"] = _SNAPSHOT_ENTRY_COUNT
    document["events"] = [*document["events"], *sorted(events, key=lambda item: item["start_s"])]
    return convert_settings(document, Scenario, f"--chaos {chaos_seed}")


def add_damage(scenario: Scenario, seed: int, kinds: Sequence[FileKind]) -> Scenario:
    """Return `scenario` with one coordinator's files damaged in turn, each while a peer lags.

    A minority is killed or cut off. Just after the next round is decided, the others are killed.
    The minority returns with the damaged coordinator. Either the rest of that round's holders
    return later, or the damaged coordinator first reaches only its peers' etcd members.
    `add_chaos` then loses no other disk.
    """
    generator = np.random.default_rng([seed, RandomStream.CHAOS, 2])
    period_s, count = scenario.round_period_s, scenario.coordinator_count
    damaged, *others = (f"coordinator:{index}" for index in generator.permutation(count))
    events: list[Event] = []

    def add_event(kind: Any, target: str, start_s: float, end_s: float, **keys: Any) -> None:
        times = {"start_s": round(start_s, 3), "duration_s": round(end_s - start_s, 3)}
        events.append(kind(target=target, **times, **keys))

    interval_s = _DAMAGE_INTERVAL_ROUNDS * period_s
    for index in range(int(scenario.duration_s / interval_s)):
        start_s = index * interval_s + generator.uniform(0.3, 1) * period_s
        damage_s = start_s + generator.uniform(0.1, 0.8) * period_s
        restart_s = damage_s + 1.2 * period_s
        end_s = restart_s + generator.uniform(0.8, 1.6) * period_s
        file = kinds[int(generator.integers(len(kinds)))]
        keys = {"disk": "damaged", "file": file, "waits_for_round": True}
        add_event(Crash, damaged, damage_s, restart_s, **keys)
        generator.shuffle(others)
        for target in others[: count // 2]:
            add_event(Crash if generator.random() < 0.8 else Partition, target, start_s, restart_s)
        if generator.random() < 0.3:
            add_event(Partition, damaged, restart_s, end_s, includes_etcd=False)
        else:
            for target in others[count // 2 :]:
                add_event(Crash, target, damage_s, end_s, waits_for_round=True)
    return msgspec.structs.replace(scenario, events=(*scenario.events, *events))


def add_trainer_pauses(scenario: Scenario) -> Scenario:
    """Return `scenario` with each group of trainers paused at random times.

    The times do not depend on the load, so the check of P5 can compare even the busiest seconds.
    """
    generator = np.random.default_rng([scenario.seed, RandomStream.CHAOS, 1])
    group_count = min(scenario.box_count, _PAUSED_GROUP_COUNT)
    pause_count = min(math.ceil(scenario.duration_s / _PAUSE_INTERVAL_S), _PAUSES_PER_GROUP_MAX)
    interval_s = scenario.duration_s / pause_count
    pauses = (
        Pause(
            start_s=round(interval_s * (index + generator.random()), 3),
            duration_s=_PAUSE_DURATION_S,
            target="trainer",
            boxes=(group / group_count, (group + 1) / group_count),
        )
        for index in range(pause_count)
        for group in range(group_count)
    )
    return msgspec.structs.replace(scenario, events=(*scenario.events, *pauses))


class _EventGenerator:
    def __init__(
        self, scenario: Scenario, task_names: Sequence[str], generator: np.random.Generator
    ) -> None:
        self._scenario = scenario
        self._task_names = task_names
        self._generator = generator
        self._period_s = min(scenario.round_period_s, scenario.duration_s)
        self._disk_loss_budget = scenario.coordinator_count // 2 - sum(
            crash.disk != "kept" and crash.coordinator is not None
            for crash in scenario.select_events(Crash)
        )

    def draw_events(self) -> list[dict[str, Any]]:
        round_count = self._scenario.duration_s / self._period_s
        extra_count = min(round(_NODE_EVENTS_PER_ROUND * round_count), _EXTRA_EVENT_COUNT_MAX)
        kinds = [*EVENT_KINDS, *(self._choose(_NODE_KINDS) for _ in range(extra_count))]
        events: list[dict[str, Any]] = [
            {"kind": kind} | self._draw_interval(kind) | self._draw_keys(kind)
            for kind in kinds
            if kind != "partition" or self._scenario.coordinator_count > 1
        ]
        return events + [
            self._draw_crash_during_rejoin(event)
            for event in events
            if event["kind"] == "crash"
            and event["target"].startswith("coordinator")
            and event["start_s"] + event["duration_s"] + _REJOIN_DURATION_S
            < self._scenario.duration_s
            and self._generator.random() < 0.5
        ]

    def _draw_crash_during_rejoin(self, crash: dict[str, Any]) -> dict[str, Any]:
        restart_s = crash["start_s"] + crash["duration_s"]
        index = self._generator.integers(self._scenario.coordinator_count)
        return self._draw_interval("crash") | {
            "kind": "crash",
            "start_s": self._draw_number(restart_s, restart_s + _REJOIN_DURATION_S),
            "target": f"coordinator:{index}",
        }

    def _choose(self, options: Sequence[T]) -> T:
        return options[int(self._generator.integers(len(options)))]

    def _draw_number(self, low: float, high: float) -> float:
        return round(self._generator.uniform(low, high), 3)

    def _draw_interval(self, kind: str) -> dict[str, float]:
        duration_s, period_s = self._scenario.duration_s, self._period_s
        start_s = self._draw_number(0, 0.85 * duration_s)
        if kind not in _NODE_KINDS:
            return {"start_s": start_s, "duration_s": self._draw_number(period_s, 3 * period_s)}
        # Half of the node faults hit the last uploads or the close of a round.
        if self._generator.random() < 0.5:
            round_end_s = max(round(start_s / period_s), 1) * period_s
            start_s = min(round(round_end_s + self._draw_number(-0.3, 0.2), 3), duration_s)
        length_s = self._draw_number(0.05 * period_s, 1.2 * period_s)
        return {"start_s": max(start_s, 0.0), "duration_s": length_s}

    def _draw_boxes(self) -> dict[str, Any]:
        box_count = self._scenario.box_count
        size = int(self._generator.integers(1, max(box_count // 2, 1) + 1))
        first = int(self._generator.integers(box_count - size + 1))
        return {"boxes": [first / box_count, (first + size) / box_count]}

    def _draw_coordinator(self) -> dict[str, Any]:
        index = self._generator.integers(self._scenario.coordinator_count)
        name = self._choose(["leader"] * 5 + [str(index)] * 4 + ["all"])
        return {"target": f"coordinator:{name}"}

    def _draw_target(self) -> dict[str, Any]:
        if self._generator.random() < 0.55:
            return self._draw_coordinator()
        return {"target": self._choose(["box", "box", "trainer"])} | self._draw_boxes()

    def _draw_crash(self) -> dict[str, Any]:
        keys = self._draw_target()
        disk = self._choose(["kept", "empty", "old", *["damaged"] * 2 * (keys["target"] != "box")])
        if keys["target"] in ("trainer", "coordinator:all"):
            return keys
        if keys["target"] != "box" and disk != "kept":
            if self._disk_loss_budget <= 0:
                return keys
            self._disk_loss_budget -= 1
        return keys | {"disk": disk}

    def _draw_keys(self, kind: str) -> dict[str, Any]:
        budget = self._scenario.compute.budget_units_per_s
        draw = self._draw_number
        keys: dict[str, Any] = {}
        match kind:
            case "crash":
                return self._draw_crash()
            case "pause":
                return self._draw_target()
            case "partition":
                return self._draw_coordinator()
            case "disk_hang":
                return self._draw_coordinator() | {"includes_etcd": self._choose([True, False])}
            case "clock_skew":
                return self._draw_target() | {"offset_s": self._choose([-3600, -2, 2, 3600])}
            case "upload_flood":
                return {"window_s": draw(0.05 * self._period_s, 0.3 * self._period_s)}
            case "surge":
                rate_per_s = min(draw(0.4 * budget, 1.3 * budget), 1000)
                keys = {"task": self._choose(self._task_names), "rate_per_s": rate_per_s}
            case "drift":
                # Few distinct drifts let many seeds share cached inputs.
                keys = {"task": self._choose(self._task_names), "severity": 0.8}
            case "throttle":
                keys = {"factor": draw(0.4, 0.9)}
            case "cpu_shortage":
                keys = {"stop_ms": draw(10, 60), "period_ms": draw(100, 400)}
            case "slow_link":
                keys = {
                    "uplink_mbit_s": draw(0.2, 8),
                    "downlink_mbit_s": draw(1, 16),
                    "reset_probability": draw(0, 0.4),
                }
            case "report_delay":
                keys = {"delay_s": draw(1, 10), "jitter_s": draw(0, 4)}
            case "bad_update":
                keys = {"mode": self._choose(["nan", "scaled", "duplicate"])}
        return keys | self._draw_boxes()
