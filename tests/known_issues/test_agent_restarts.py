"""A restarted agent lacks what the earlier one had in memory."""

from mirabel.box.agent.round_machine import RoundMachine
from tests.box.agent.test_round_machine import UPLOAD
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a restarted agent reports at every tick for only 120 s")
def test_agent_that_restarts_70_s_before_the_end_awaits_a_directive_55_s_after_it():
    machine = RoundMachine(120.0, None, UPLOAD, agent_start_time_s=-70.0)
    assert machine.is_awaiting_directive(55.0)
