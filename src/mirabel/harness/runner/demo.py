"""The scenario of `mirabel demo`, sized to the machine."""

import os

import msgspec

from mirabel.harness.runner.planning import count_boxes_in_memory
from mirabel.harness.scenario import Scenario, load_scenario

_BOXES_PER_CORE = 5
_BOX_COUNT_MIN = 10


def create_demo_scenario(has_etcd: bool, box_count: int | None, seed: int | None) -> Scenario:
    """Without etcd there is one coordinator, which is killed and restarted instead."""
    scenario = load_scenario("demo", seed, box_count)
    if box_count is None:
        capacity = min(_BOXES_PER_CORE * len(os.sched_getaffinity(0)), count_boxes_in_memory() // 4)
        box_count = min(max(capacity, _BOX_COUNT_MIN), scenario.box_count)
    coordinator_count = scenario.coordinator_count if has_etcd else 1
    return msgspec.structs.replace(
        scenario, box_count=box_count, coordinator_count=coordinator_count
    )
