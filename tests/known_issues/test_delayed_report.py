"""See journal/bug-delayed-report-repeats-live-counts.md."""

from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.support.known_issues import mark_known_issue


@mark_known_issue("any other `boot_id` counts as the newest, and has no baseline")
def test_delayed_report_of_the_previous_boot_counts_no_label_twice():
    fleet = MonitoredFleet()
    fleet.send_status()
    for boot_id, uptime_s, label_count in ((1, 10, 200), (2, 10, 100), (1, 20, 200), (2, 20, 100)):
        fields = {"model_labelled": (label_count, 0), "model_wrong": (0, 0)}
        fleet.send_report("box-0", uptime_s, boot_id=boot_id, fields=fields)
    (error,) = fleet.monitor.live_errors.list_errors(fleet.monitor.task_names)
    assert error.labelled["crowding"] == 300
