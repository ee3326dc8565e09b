"""The history's record of a scenario event."""

from typing import Literal

from mirabel.harness.events import Crash, Event, NodeEvent, Surge, TaskEvent
from mirabel.harness.history.events import Injection
from mirabel.harness.scenario import Scenario


def describe_event(
    scenario: Scenario, event: Event, replica_ids: tuple[str, ...] = ()
) -> Injection:
    """Describe `event` as scheduled. It ends with the traffic at the latest."""
    target: Literal["box", "trainer", "coordinator"] = "box"
    if isinstance(event, NodeEvent) and event.target != "box":
        target = "trainer" if event.target == "trainer" else "coordinator"
    return Injection(
        time_s=event.start_s,
        end_s=min(event.end_s, scenario.duration_s),
        kind=event.kind,
        target=target,
        box_indices=tuple(event.select_boxes(scenario.box_count)),
        replica_ids=replica_ids,
        task=event.task if isinstance(event, TaskEvent) else None,
        disk=event.disk if isinstance(event, Crash) else "kept",
        rate_per_s=event.rate_per_s if isinstance(event, Surge) else None,
    )
