"""The boxes that have announced an update: the cohort, and any boxes of release 0.4.0."""

import math
from typing import NamedTuple

from mirabel.common.structs import Message
from mirabel.learning.exchange.variants import STABLE
from mirabel.scheduling.cohorts import Candidacy
from mirabel.wire.boxes import Report

UNWEIGHTED_GROUP_MAX = -1  # this and lower groups hold the boxes that announce no weight
_SENT_RESULTS = ("uploaded", "unfinished", "unreachable")


class RosterEntry(Message, frozen=True, array_like=True):
    round: int
    group: int  # weights are comparable only within one
    weight: float  # that its update is expected to have
    has_drift: bool


class _Member(NamedTuple):
    entry: RosterEntry
    reported_s: float


def get_entry(report: Report) -> RosterEntry | None:
    """Return `None` if the box will send no update."""
    round_number = report.announced_round
    if round_number is None:  # a box of 0.4.0 is expected to repeat its last attempt
        round_number = report.upload_round if report.upload_result in _SENT_RESULTS else 0
    is_alarmed = bool(report.demand.alarm_task_indices)
    return create_entry(round_number, report.candidacy, report.serving_variant, is_alarmed)


def create_entry(
    round_number: int, candidacy: Candidacy | None, variant: int, is_alarmed: bool
) -> RosterEntry | None:
    if not round_number:
        return None
    has_drift = is_alarmed or variant != STABLE
    if candidacy is None:
        group = UNWEIGHTED_GROUP_MAX - 2 * variant - is_alarmed
        return RosterEntry(round_number, group, 1.0, has_drift)
    weight = candidacy.weight / candidacy.probability
    return RosterEntry(round_number, candidacy.group, weight, has_drift)


class Roster:
    def __init__(self) -> None:
        self._members: dict[str, _Member] = {}

    def __len__(self) -> int:
        return len(self._members)

    def observe_entry(self, box_id: str, entry: RosterEntry | None, now_s: float) -> None:
        """Call this with `get_entry` of each report of a member, and of a box that joins."""
        if entry is None:
            self._members.pop(box_id, None)
        else:
            self._members[box_id] = _Member(entry, now_s)

    def list_expected(self, round_number: int, is_early: bool) -> dict[str, RosterEntry]:
        """An announcement stands for the next round too, until the box reports again."""
        items = self._members.items()
        self._members = {key: item for key, item in items if item.entry.round >= round_number - 1}
        # Only a box with a drift uploads in an early round, which the others may not have heard of.
        return {
            box_id: entry
            for box_id, (entry, _) in self._members.items()
            if entry.has_drift or not is_early
        }

    def get_report_time_s(self, box_id: str) -> float:
        """Return infinity for a box that is no member."""
        member = self._members.get(box_id)
        return member.reported_s if member else math.inf
