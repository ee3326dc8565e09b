"""See journal/bug-slow-boxes-delay-a-round.md."""

from mirabel.harness.checks.progress import RESUME_TIMEOUT_S
from tests.coordinator.test_round_timer import ScheduledUploads, measure_close_delay_s
from tests.support.known_issues import mark_known_issue


@mark_known_issue("two arriving uploads extend the grace to 60 s or half the period")
def test_round_with_two_slow_uploads_closes_within_15_s_of_its_end():
    uploads = ScheduledUploads([20, 20], arriving_box_ids=("box-0", "box-1"))
    assert measure_close_delay_s(b=uploads) <= RESUME_TIMEOUT_S
