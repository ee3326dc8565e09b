"""What happens when a fleet exceeds its replicas' capacity, in virtual time."""

from unittest.mock import Mock

import numpy as np

from mirabel.harness.simulation.coordinator import SimulatedCoordinator
from tests.coordinator.test_round_timer import ScheduledUploads, measure_close_delay_s
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the wait for a backlog ends after half a period or 60 s")
def test_round_waits_for_timely_uploads_in_a_backlog_of_70_s():
    uploads = ScheduledUploads(np.linspace(-4, 70, 6000), backlog_s=(-4, 70))
    assert measure_close_delay_s(b=uploads) >= 70


@mark_known_issue("the simulator's commit delay ignores the number of boxes")
def test_simulated_commit_of_6000_boxes_takes_as_long_as_the_fastest_real_one():
    scenario = Mock(round_period_s=120.0, box_count=6000)
    coordinator = Mock(_context=Mock(scenario=scenario), _leader_changes_s=[])
    assert SimulatedCoordinator._get_commit_delay_s(coordinator, 120.0) >= 5.6
