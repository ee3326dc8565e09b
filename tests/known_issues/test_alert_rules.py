"""`MirabelModelWorse` misses a model that is worse."""

from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.monitoring.test_model_regressions import commit_version
from tests.support.known_issues import mark_known_issue
from tests.support.scraped_fleet import ScrapedFleet


@mark_known_issue("a version's label counts never age, so the current error is its lifetime's mean")
def test_model_worse_alert_fires_on_a_drift_an_hour_after_the_last_commit(tmp_path):
    fleet, age_minutes = ScrapedFleet(), 60
    commit_version(fleet, 2, 0.1)
    commit_version(fleet, 3, 0.1)
    for minute in range(1, age_minutes + 6):
        drifted_minutes = max(minute - age_minutes, 0)  # these have 80% errors
        fleet.report_labels(3, 1000 * (1 + minute), 100 * (1 + minute) + 700 * drifted_minutes)
    assert fleet.is_firing("MirabelModelWorse", tmp_path)


@mark_known_issue("a replica that starts neither reads nor copies the counts of the live error")
async def test_model_worse_alert_fires_again_after_a_restart(tmp_path):
    stopped, fleet = MonitoredFleet(), ScrapedFleet()
    commit_version(stopped, 2, 0.1)
    commit_version(stopped, 3, 0.4)
    await fleet.restore_reports(stopped, elapsed_s=5)
    fleet.monitor.observe_replica("coordinator-0", stopped.monitor.get_status())
    for minute in range(1, 4):
        fleet.report_labels(3, 1000 * (1 + minute), 400 * (1 + minute))
    assert fleet.is_firing("MirabelModelWorse", tmp_path)
