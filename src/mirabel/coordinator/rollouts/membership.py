"""Chooses the boxes of a rollout's stage. A later stage includes those of every earlier one."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.wire.rollouts import POSITION_COUNT, Rollout, compute_position

ORDER_COUNT_MAX = 64  # that a new rollout tries
INFORMATIVE_COUNT = 3  # a first stage should have this many boxes that can judge a model
LISTED_COUNT_MAX = 100  # the record of a larger stage has a range of positions


class FleetBoxes(NamedTuple):
    known_ids: list[str]  # without the revoked ones
    reporting_ids: list[str]
    informative_ids: list[str]  # they report, and `comparison.find_informative` selects them
    busy_ids: Sequence[str] = ()  # the informative boxes that `comparison.find_busiest` selects


def create_rollout(
    version: int, digest: str, stages: tuple[float, ...], boxes: FleetBoxes
) -> Rollout:
    """Prefer an order whose first stage has informative boxes, and leaves as many outside.

    One of them should be busy, since a slow model refuses nothing on a quiet box.
    """
    size = _count_members(stages[0], boxes)
    expected_count = min(size, INFORMATIVE_COUNT, len(boxes.informative_ids) // 2)
    ranked = []
    for salt in range(version * ORDER_COUNT_MAX, (version + 1) * ORDER_COUNT_MAX):
        rollout = Rollout(version=version, digest=digest, stages=stages, salt=salt)
        rollout = start_stage(rollout, 0, boxes)
        count = sum(map(rollout.includes_box, boxes.informative_ids))
        count = min(count, len(boxes.informative_ids) - count, expected_count)
        has_busy_box = not boxes.busy_ids or any(map(rollout.includes_box, boxes.busy_ids))
        ranked.append(((count, has_busy_box), rollout))
        if count == expected_count and has_busy_box:
            break
    return max(ranked, key=lambda item: item[0])[1]


def start_stage(rollout: Rollout, stage_index: int, boxes: FleetBoxes) -> Rollout:
    """Silent boxes count too, or a stage that began at night would grow with the morning's fleet.

    At least one member reports. A box that becomes known later is no member of a small stage, and
    one of a large stage with at most the probability of its share.
    """
    if not boxes.reporting_ids:
        raise CommandRefusedError("no box reports, so a stage would have no box to serve the model")
    percentage, position_max = rollout.stages[stage_index], rollout.position_max
    positions = {key: compute_position(rollout.salt, key) for key in boxes.known_ids}
    known, reporting = set(positions.values()), {positions[key] for key in boxes.reporting_ids}
    members = {x for x in known if x <= position_max} | known.intersection(rollout.added_positions)
    added = sorted(known - members)[: max(_count_members(percentage, boxes) - len(members), 0)]
    if reporting.isdisjoint((*members, *added)):
        added[-1:] = [min(reporting)]
    members.update(added)
    if len(members) > LISTED_COUNT_MAX:
        share_end = int(POSITION_COUNT * percentage / 100)
        position_max = max(position_max, min({share_end, *known - members}) - 1)
    listed = sorted(x for x in members.union(rollout.added_positions) if x > position_max)
    return replace(
        rollout,
        stage_index=stage_index,
        position_max=position_max,
        added_positions=tuple(listed),
        box_count=len(members & reporting),
    )


def _count_members(percentage: float, boxes: FleetBoxes) -> int:
    """Only a stage of one box may exceed its share."""
    return max(math.floor(round(len(boxes.known_ids) * percentage / 100, 6)), 1)
