"""A box's budget, link and faults as pure functions of the scenario and the time."""

import math
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from mirabel.harness.events import (
    BadUpdate,
    BaseEvent,
    ClockSkew,
    Offline,
    ReportDelay,
    SlowLink,
    Throttle,
    UploadFlood,
)
from mirabel.harness.scenario import RandomStream, Scenario

E = TypeVar("E", bound=BaseEvent)


@dataclass(frozen=True, slots=True)
class Link:
    """A box's link to the coordinators. An unlimited rate is infinite."""

    is_online: bool = True
    uplink_bytes_per_s: float = math.inf
    downlink_bytes_per_s: float = math.inf
    reset_probability: float = 0.0  # per transfer


class BoxConditions:
    """Times are seconds since the start of traffic."""

    def __init__(self, scenario: Scenario, box_index: int) -> None:
        self._scenario = scenario
        self._box_index = box_index
        self.events = scenario.select_events(BaseEvent, box_index)  # in order of start
        self._throttles = [event for event in self.events if isinstance(event, Throttle)]
        compute = scenario.compute
        deviation = scenario.create_generator(RandomStream.BUDGET, box_index).uniform(-1, 1)
        self.budget_units_per_s = compute.budget_units_per_s * (
            1 + compute.budget_spread * deviation
        )

    def find_active_event(self, kind: type[E], time_s: float) -> E | None:
        """Return the active event of `kind` that started last."""
        for event in reversed(self.events):
            if isinstance(event, kind) and event.is_active(time_s):
                return event
        return None

    def list_change_times(self, *kinds: type[BaseEvent]) -> list[float]:
        """Return the sorted times at which an event of one of `kinds` starts or ends."""
        events = [event for event in self.events if isinstance(event, kinds)]
        return sorted({time_s for event in events for time_s in (event.start_s, event.end_s)})

    def get_budget_factor(self, time_s: float) -> float:
        factors = (event.factor for event in self._throttles if event.is_active(time_s))
        return math.prod(factors, start=1.0)

    def get_link(self, time_s: float) -> Link:
        network = self._scenario.network
        slow_link = self.find_active_event(SlowLink, time_s)
        caps = (network, slow_link or network)
        return Link(
            is_online=self.find_active_event(Offline, time_s) is None,
            uplink_bytes_per_s=min(_convert_to_bytes_per_s(cap.uplink_mbit_s) for cap in caps),
            downlink_bytes_per_s=min(_convert_to_bytes_per_s(cap.downlink_mbit_s) for cap in caps),
            reset_probability=0.0 if slow_link is None else slow_link.reset_probability,
        )

    def has_limited_link(self) -> bool:
        """Return whether the link is capped or cut at any time."""
        times_s = [0.0, *self.list_change_times(Offline, SlowLink)]
        return any(self.get_link(time_s) != Link() for time_s in times_s)

    def draw_report_delay_s(self, time_s: float, generator: np.random.Generator) -> float:
        """Return the delay of a report sent at `time_s`: uniform within `delay_s` ± `jitter_s`."""
        event = self.find_active_event(ReportDelay, time_s)
        if event is None:
            return 0.0
        return max(0.0, event.delay_s + event.jitter_s * generator.uniform(-1, 1))

    def get_flood_lead_s(self, round_number: int, round_end_s: float) -> float | None:
        """Return how long before `round_end_s` a forced upload starts, or `None` if none does."""
        for event in reversed(self.events):
            if isinstance(event, UploadFlood):
                stream = (RandomStream.UPLOAD_FLOOD, self._box_index, round_number)
                fraction = self._scenario.create_generator(*stream).random()
                lead_s = fraction * min(event.window_s, self._scenario.round_period_s)
                if event.is_active(round_end_s - lead_s):
                    return lead_s
        return None

    def get_bad_update_mode(self, time_s: float) -> str | None:
        event = self.find_active_event(BadUpdate, time_s)
        return None if event is None else event.mode

    def get_clock_offset_s(self, time_s: float, *, is_server: bool = True) -> float:
        """Return the wall clock's error. A skew of the trainer does not reach the server."""
        for event in reversed(self.events):
            if (
                isinstance(event, ClockSkew)
                and event.is_active(time_s)
                and not (is_server and event.target == "trainer")
            ):
                return event.offset_s
        return 0.0


def _convert_to_bytes_per_s(rate_mbit_s: float) -> float:
    return rate_mbit_s * 1e6 / 8 or math.inf
