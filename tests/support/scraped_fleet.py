"""Evaluates deploy/alerts.yml with promtool, on the metrics that a replica exports each minute."""

import json
import subprocess
from collections import defaultdict

import pytest

from mirabel.coordinator.monitoring.metrics import FleetCollector
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.monitoring.test_alerts import RULES_PATH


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
