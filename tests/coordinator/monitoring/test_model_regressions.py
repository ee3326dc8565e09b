"""`MirabelModelWorse`, evaluated by promtool on the metrics that a replica exports."""

import json
import subprocess

import pytest

from mirabel.coordinator.monitoring.metrics import FleetCollector
from mirabel.wire.boxes import EarlierModelCounts, ModelPointer
from mirabel.wire.operator import FleetState
from tests.coordinator.monitoring.conftest import MonitoredFleet
from tests.coordinator.monitoring.test_alerts import RULES_PATH
from tests.support.histories import create_digest
from tests.support.scraped_fleet import ScrapedFleet

ROLLBACK = PUBLISH = True


def commit_version(fleet, version, error_rate, is_command=False, label_count=1000, lag=0):
    """Commit `version`, and report the labels of the version that is `lag` below it."""
    status = fleet.monitor.get_status()
    command_version = version if is_command else status.fleet.model.command_version if status else 0
    model = ModelPointer(version, create_digest(version), command_version=command_version)
    fleet.send_status(fleet=FleetState(version, 75.0, False, model))
    counts = (label_count, 0), (round(error_rate * label_count), 0)
    fields = {"model_labelled": counts[0], "model_wrong": counts[1]}
    if lag:
        fields = {"earlier_counts": (EarlierModelCounts(version - lag, 0, 0, *counts),)}
    fleet.send_report("box-0", 10 * version, version, fields=fields)


@pytest.mark.parametrize(
    ("steps", "options"),
    [
        # Each step is a version's error rate, whether the alert then fires, and its command.
        pytest.param(
            [(0.1, 0), (0.4, 1), (0.4, 1), (0.19, 0), (0.25, 1), (0.1, 0)], {}, id="rounds"
        ),
        pytest.param([(0.1, 0), *[(0.4, 1)] * 70, (0.1, 0, ROLLBACK)], {}, id="forgotten_versions"),
        pytest.param([(0.1, 0), (0.4, 1), (0.4, 1)], {"lag": 1}, id="late_labels"),
        pytest.param([(0.1, 0), (0.17, 0), (0.25, 1), (0.25, 1)], {}, id="two_steps"),
        pytest.param([(0.1 + 0.03 * step, 0) for step in range(12)], {}, id="slow_drift"),
        pytest.param([(0.1, 0), (0.4, 1), (0.4, 1, ROLLBACK)], {}, id="rollback_to_bad_weights"),
        pytest.param(
            [*[(0.1, 0)] * 3, (0.4, 0, PUBLISH), (0.4, 1), (0.4, 1), (0.1, 0, ROLLBACK)],
            {"label_count": 300},
            id="few_labels",
        ),
    ],
)
def test_alert_fires_while_the_bad_weights_stay(fleet, tmp_path, steps, options):
    series = {}
    for version, (error_rate, _, *command) in enumerate(steps, 2):
        commit_version(fleet, version, error_rate, *command, **options)
        for family in FleetCollector(fleet.monitor).collect():
            for sample in family.samples if "period" in str(family.samples[:1]) else ():
                labels = ",".join(f'{key}="{value}"' for key, value in sample.labels.items())
                series.setdefault(f"{sample.name}{{{labels}}}", []).append(str(sample.value))
    test = {
        "interval": "1m",
        "input_series": [{"series": key, "values": " ".join(row)} for key, row in series.items()],
        "promql_expr_test": [
            {
                "expr": 'count(ALERTS{alertname="MirabelModelWorse"}) or vector(0)',
                "eval_time": f"{minute}m",
                "exp_samples": [{"labels": "{}", "value": step[1]}],
            }
            for minute, step in enumerate(steps)
        ],
    }
    path = tmp_path / "tests.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(("is_command", "expected"), [(True, (3, 100)), (False, (2, 1000))])
def test_live_error_omits_the_versions_that_a_command_replaced(fleet, is_command, expected):
    commit_version(fleet, 2, 0.9)
    commit_version(fleet, 3, 0.1, is_command)
    (error,) = fleet.monitor.compare_variants()
    assert (error.version, error.wrong["crowding"]) == expected


def test_model_worse_alert_fires_on_a_drift_an_hour_after_the_last_commit(tmp_path):
    fleet, age_minutes = ScrapedFleet(), 60
    commit_version(fleet, 2, 0.1)
    commit_version(fleet, 3, 0.1)
    for minute in range(1, age_minutes + 6):
        drifted_minutes = max(minute - age_minutes, 0)  # these have 80% errors
        fleet.report_labels(3, 1000 * (1 + minute), 100 * (1 + minute) + 700 * drifted_minutes)
    assert fleet.is_firing("MirabelModelWorse", tmp_path)


async def test_model_worse_alert_fires_again_after_a_restart(tmp_path):
    stopped, fleet = MonitoredFleet(), ScrapedFleet()
    commit_version(stopped, 2, 0.1)
    commit_version(stopped, 3, 0.4)
    await fleet.restore_reports(stopped, elapsed_s=5)
    fleet.monitor.observe_replica("coordinator-0", stopped.monitor.get_status())
    for minute in range(1, 4):
        fleet.report_labels(3, 1000 * (1 + minute), 400 * (1 + minute))
    assert fleet.is_firing("MirabelModelWorse", tmp_path)
