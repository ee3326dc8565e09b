"""Rounds that close late, in virtual time."""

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
