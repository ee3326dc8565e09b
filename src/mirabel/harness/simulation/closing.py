"""The product's closing rule, applied to the times at which a round's uploads would arrive."""

import itertools
import math
from collections.abc import Mapping

from mirabel.coordinator.rounds.closing_rule import ClosingRule, RoundProgress, UploadActivity
from mirabel.coordinator.rounds.roster import RosterEntry
from mirabel.coordinator.rounds.round_timer import POLL_INTERVAL_S
from mirabel.harness.simulation.messages import UploadTimes


def compute_wait_s(
    round_period_s: float,
    end_s: float,
    is_early: bool,
    expected: Mapping[str, RosterEntry],
    uploads: Mapping[str, UploadTimes],
) -> float:
    """Return how long after `end_s` the round closes. The replicas have no backlog or failure."""
    rule = ClosingRule(round_period_s)

    def should_close(waited_s: float) -> bool:
        now_s = end_s + waited_s
        held_ids = {key for key, item in uploads.items() if item.arrival_s <= now_s}
        started = {key: item for key, item in uploads.items() if item.start_s <= now_s}
        moved_s = max((min(item[1:]) for item in started.values()), default=-math.inf)
        activity = UploadActivity(started_box_ids=tuple(started), idle_s=max(now_s - moved_s, 0.0))
        progress = RoundProgress(
            expected, held_ids, [activity], lambda _: 0.0, math.inf, True, is_early
        )
        return rule.should_close(progress, waited_s)

    return next(filter(should_close, (POLL_INTERVAL_S * index for index in itertools.count())))
