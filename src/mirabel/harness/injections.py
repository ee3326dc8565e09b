"""The history's record of a scenario and its events."""

from typing import Literal

from mirabel.cluster.plan import format_box_id
from mirabel.harness.events import Crash, Event, NodeEvent, Surge, TaskEvent
from mirabel.harness.history.events import Injection
from mirabel.harness.history.run import RunInfo
from mirabel.harness.scenario import Scenario
from mirabel.learning.model.spec import ModelSpec


def describe_scenario(
    scenario: Scenario,
    spec: ModelSpec,
    policy: str,
    mode: Literal["real", "simulated"],
    shard_count: int,
) -> RunInfo:
    return RunInfo(
        scenario=scenario.name,
        policy=policy,
        seed=scenario.seed,
        mode=mode,
        duration_s=scenario.duration_s,
        box_ids=tuple(map(format_box_id, range(scenario.box_count))),
        coordinator_count=scenario.coordinator_count,
        task_names=spec.task_names,
        deadline_ms=scenario.deadline_ms,
        round_period_s=scenario.round_period_s,
        shard_count=shard_count,
        has_custom_model=spec.factory != ModelSpec(spec.tasks).factory,
    )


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
