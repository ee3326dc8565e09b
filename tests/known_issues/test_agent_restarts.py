"""A restarted agent lacks what the earlier one had in memory."""

from mirabel.box.agent.round_machine import RoundMachine
from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.variants.alarms import TaskAlarms
from tests.box.agent.test_round_machine import UPLOAD
from tests.learning.test_alarms import add_labels
from tests.support.known_issues import mark_known_issue


@mark_known_issue("an agent recognizes a rollback only to a model that it has had")
def test_rollback_ends_the_alarm_of_a_box_that_booted_on_the_bad_model():
    alarms = TaskAlarms()
    alarms.accept_pointer(ModelPointer(2, "bad", error_rates=(0.1,)), 0, 1)
    add_labels(alarms, 0, 2, 0.9)
    alarms.accept_pointer(ModelPointer(3, "good", error_rates=(0.1,)), 0, 1)
    assert alarms.list_tasks() == ()


@mark_known_issue("a restarted agent reports at every tick for only 120 s")
def test_agent_that_restarts_70_s_before_the_end_awaits_a_directive_55_s_after_it():
    machine = RoundMachine(120.0, None, UPLOAD, agent_start_time_s=-70.0)
    assert machine.is_awaiting_directive(55.0)
