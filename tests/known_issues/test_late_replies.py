"""Late replies and needless refusals of the scheduler, in virtual time."""

from tests.scheduling.test_core import SURGE, simulate_crowding
from tests.support.known_issues import mark_known_issue


@mark_known_issue("load shedding takes any wait for a CPU for an overload of other boxes")
def test_box_with_a_latency_target_answers_although_it_waits_10_ms_for_a_cpu():
    outcomes, _ = simulate_crowding(SURGE, 0.01, end_s=10)
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 5) < 0.3
