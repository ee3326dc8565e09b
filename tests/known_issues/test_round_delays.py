"""Rounds that close late, or without the updates of some boxes."""

import math

from tests.coordinator.test_early_rounds import ROUND, ShorteningNode
from tests.coordinator.test_round_timer import (
    ScheduledUploads,
    measure_close_delay_s,
    use_virtual_time,  # noqa: F401
)
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the closer cannot tell whether the uploads that it needs for 90% will end soon")
def test_round_with_three_slow_uploads_of_23_closes_within_5_s():
    slow = ScheduledUploads([100] * 3)
    assert measure_close_delay_s(a=ScheduledUploads([-5] * 20), b=slow) <= 5


@mark_known_issue("the closer cannot tell a second transfer from one that its own link makes late")
def test_second_transfer_after_a_crash_counts_in_a_large_round():
    delay_s = measure_close_delay_s(
        a=ScheduledUploads([-1] * 1000 + [13]), b=ScheduledUploads(silence_s=(-30, math.inf))
    )
    assert delay_s >= 13


@mark_known_issue("a heartbeat does not say whether its early round predates the freeze")
async def test_resumed_round_is_not_early_beside_a_replica_of_0_5_0():
    node = ShorteningNode()
    for sequence, is_frozen in ((1, False), (2, True), (3, False)):
        node.receive_heartbeat(sequence, is_frozen, early_round=ROUND)  # as that release sends it
    assert not node.is_round_early
