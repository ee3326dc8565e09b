"""deploy/alerts.yml, evaluated by promtool on the metrics that a replica exports each minute."""

import json
import subprocess
from collections import defaultdict

import pytest

from mirabel.coordinator.monitoring.metrics import FleetCollector
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.monitoring.test_alerts import RULES_PATH
from tests.coordinator.monitoring.test_model_regressions import commit_version
from tests.support.histories import create_manifest
from tests.support.known_issues import mark_known_issue


class ScrapedFleet(MonitoredFleet):
    def __init__(self):
        super().__init__()
        self._series, self._scrape_count = defaultdict(dict), 0

    def scrape_after_a_minute(self):
        self.now_s += 60
        for family in FleetCollector(self.monitor).collect():
            for sample in family.samples:
                labels = ",".join(f'{key}="{value}"' for key, value in sample.labels.items())
                row = self._series[f"{sample.name}{{{labels}}}"]
                row[self._scrape_count] = float(sample.value)
        self._scrape_count += 1

    def is_firing(self, alert_name, directory):
        """Return the alert's state at the last scrape."""
        indices, path = range(self._scrape_count), directory / "tests.json"
        query = {
            "expr": f'count(ALERTS{{alertname="{alert_name}",alertstate="firing"}})',
            "eval_time": f"{indices[-1]}m",
            "exp_samples": [],
        }
        series = [
            {"series": key, "values": " ".join(str(row.get(index, "stale")) for index in indices)}
            for key, row in self._series.items()
        ]
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
        path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        if result.returncode and "exp: nil" not in result.stdout + result.stderr:
            pytest.fail(result.stdout + result.stderr)
        return result.returncode != 0

    def report_labels(self, version, label_count, wrong_count):
        """The counts are the version's totals."""
        fields = {"model_labelled": (label_count, 0), "model_wrong": (wrong_count, 0)}
        self.send_report("box-0", 100 + int(self.now_s), version, fields=fields)
        self.monitor.observe_replica("coordinator-0", self.monitor.get_status())
        self.scrape_after_a_minute()


@mark_known_issue("the rule counts every skipped round, whatever its reason")
def test_no_commit_alert_does_not_fire_on_a_fleet_with_nothing_to_learn(tmp_path):
    fleet = ScrapedFleet()
    fleet.send_status()
    for number in range(1, 21):
        manifest = create_manifest(number, status="skipped", reason="no_updates", updates=())
        fleet.monitor.observe_manifest(manifest)
        for _ in range(2):
            fleet.scrape_after_a_minute()
    assert not fleet.is_firing("MirabelNoCommit", tmp_path)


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
