"""Chooses the boxes of a rollout's stage. A later stage includes those of every earlier one."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.wire.rollouts import Rollout, compute_position

ORDER_COUNT_MAX = 64  # that a new rollout tries
INFORMATIVE_COUNT = 3  # a first stage should have this many boxes that can judge a model


class FleetBoxes(NamedTuple):
    known_ids: list[str]  # without the revoked ones
    reporting_ids: list[str]
    informative_ids: list[str]  # they report, and `comparison.find_informative` selects them


def create_rollout(
    version: int, digest: str, stages: tuple[float, ...], boxes: FleetBoxes
) -> Rollout:
    """Prefer an order whose first stage has informative boxes, and leaves as many outside."""
    size = _count_members(stages[0], boxes)
    expected_count = min(size, INFORMATIVE_COUNT, len(boxes.informative_ids) // 2)
    ranked = []
    for salt in range(version * ORDER_COUNT_MAX, (version + 1) * ORDER_COUNT_MAX):
        rollout = Rollout(version=version, digest=digest, stages=stages, salt=salt)
        rollout = start_stage(rollout, 0, boxes)
        count = sum(map(rollout.includes_box, boxes.informative_ids))
        ranked.append((min(count, len(boxes.informative_ids) - count), rollout))
        if ranked[-1][0] >= expected_count:
            break
    return max(ranked, key=lambda item: item[0])[1]


def start_stage(rollout: Rollout, stage_index: int, boxes: FleetBoxes) -> Rollout:
    """Silent boxes count too, or a stage that began at night would grow with the morning's fleet.

    At least one member reports.
    """
    if not boxes.reporting_ids:
        raise CommandRefusedError("no box reports, so a stage would have no box to serve the model")
    positions = {key: compute_position(rollout.salt, key) for key in boxes.known_ids}
    position_max = sorted(positions.values())[
        _count_members(rollout.stages[stage_index], boxes) - 1
    ]
    position_max, added = max(position_max, rollout.position_max), rollout.added_positions
    reporting = [positions[key] for key in boxes.reporting_ids]
    box_count = sum(position <= position_max or position in added for position in reporting)
    return replace(
        rollout,
        stage_index=stage_index,
        position_max=position_max,
        added_positions=added if box_count else (*added, min(reporting)),
        box_count=max(box_count, 1),
    )


def _count_members(percentage: float, boxes: FleetBoxes) -> int:
    """One box stays outside, unless the fleet has no other."""
    count = math.ceil(round(len(boxes.known_ids) * percentage / 100, 6))
    return max(min(count, len(boxes.known_ids) - 1), 1)
