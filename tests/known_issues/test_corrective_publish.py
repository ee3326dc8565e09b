"""See journal/bug-alarm-outlasts-a-rollback.md."""

from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.variants.alarms import TaskAlarms
from tests.learning.test_alarms import add_labels
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a pointer does not state that a command replaced the model")
def test_corrective_publish_ends_the_alarm_of_a_bad_model():
    alarms = TaskAlarms()
    for version, digest, error_rate in ((1, "good", 0.1), (2, "bad", 0.9)):
        alarms.accept_pointer(ModelPointer(version, digest, error_rates=(0.1,)), 0, 1)
        add_labels(alarms, 0, version, error_rate)
    alarms.accept_pointer(ModelPointer(3, "corrected", error_rates=(0.1,)), 0, 1)
    assert alarms.list_tasks() == ()
