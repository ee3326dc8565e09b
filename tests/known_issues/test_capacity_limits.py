"""What happens when a fleet exceeds its replicas' capacity, in virtual time."""

from unittest.mock import Mock

from mirabel.harness.simulation.coordinator import SimulatedCoordinator
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the simulator's commit delay ignores the number of boxes")
def test_simulated_commit_of_6000_boxes_takes_as_long_as_the_fastest_real_one():
    scenario = Mock(round_period_s=120.0, box_count=6000)
    coordinator = Mock(_context=Mock(scenario=scenario), _leader_changes_s=[], _wait_s=0.0)
    assert SimulatedCoordinator._get_commit_delay_s(coordinator, 120.0) >= 5.6
