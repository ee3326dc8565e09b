import json
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.clusters import run_cluster
from tests.support.waiting import wait_until

RULES_PATH = Path(__file__).parents[3] / "deploy" / "alerts.yml"
UP = 'up{job="mirabel-coordinator",instance="%s"}'
READY = 'mirabel_coordinator_ready{instance="%s"}'
THREE_REPLICAS = {UP % name: "1+0" for name in "abc"} | {READY % name: "1+0" for name in "abc"}
# MirabelFrozen takes 6 h to fire, so in the shorter cases it must not even be pending.
FIRING, PENDING = 'ALERTS{alertstate="firing"}', 'ALERTS{alertname="MirabelFrozen"}'

# Each value is "start+increment per minute".
HEALTHY = THREE_REPLICAS | {
    "mirabel_round_remaining_seconds": "-119+0",  # it waits for uploads
    "mirabel_frozen": "0+0",
    "mirabel_canary_worse": "0+0",
    'mirabel_gateways{state="silent"}': "0+0",
    "mirabel_fleet_failed_loads": "0+0",
    'mirabel_fleet_cameras{state="blank"}': "0+0",
    'mirabel_fleet_cameras{state="absent"}': "4+0",
    'mirabel_rollout_state{state="waiting"}': "0+0",
    'mirabel_rollout_state{state="withdrawn"}': "0+0",
    "mirabel_fleet_unrecovered_boxes": "0+0",
    "mirabel_rounds_blocked": "0+0",
    "mirabel_coordinator_fault": "0+0",
    "mirabel_fleet_late_total": "3+0",
    'mirabel_model_labelled{period="current"}': "1000+0",
    'mirabel_model_labelled{period="previous"}': "2000+0",
    'mirabel_model_wrong{period="current"}': "250+0",
    'mirabel_model_wrong{period="previous"}': "400+0",
    'mirabel_rounds_total{status="skipped"}': "0+0.4",
    'mirabel_rounds_total{status="committed"}': "0+0.1",
    "mirabel_idle_rounds_total": "0+0",
    'mirabel_fleet_offered_total{task="a"}': "0+1000",
    'mirabel_fleet_refused_total{task="a"}': "0+10",
    'mirabel_fleet_labelled_total{task="a"}': "0+100",
    'mirabel_fleet_wrong_total{task="a"}': "0+20",
    'mirabel_fleet_boxes{state="reporting"}': "100+0",
    'mirabel_fleet_version_lag_boxes{lag="3+"}': "5+0",
    'mirabel_box_late_requests_total{cause="stalled"}': "3+0",
    'mirabel_box_refused_requests_total{reason="no_model"}': "3+0",
    'mirabel_box_labels_total{result="accepted"}': "0+50",
    'mirabel_box_labels_total{result="unknown"}': "0+5",
}
FAULTS = {
    "": {},
    "MirabelReplicaNotReady": {READY % "a": "0+0"},
    "MirabelQuorumLost|MirabelReplicaNotReady": {READY % "a": "0+0", READY % "b": "0+0"},
    "MirabelRoundStalled": {"mirabel_round_remaining_seconds": "0-60"},
    "MirabelRoundsBlocked": {"mirabel_rounds_blocked": "1+0"},
    "MirabelReplicaFault": {"mirabel_coordinator_fault": "1+0"},
    "MirabelDriftNotLearned": {"mirabel_fleet_unrecovered_boxes": "3+0"},
    "MirabelFleetLate": {"mirabel_fleet_late_total": "0+1"},
    "MirabelBoxHung": {'mirabel_fleet_box_states{state="hung"}': "1+0"},
    "MirabelCameraFault": {'mirabel_fleet_cameras{state="blank"}': "1+0"},
    "MirabelModelWorse": {'mirabel_model_wrong{period="current"}': "350+0"},
    "MirabelGatewaySilent": {'mirabel_gateways{state="silent"}': "1+0"},
    "MirabelCanaryWorse": {"mirabel_canary_worse": "1+0"},
    "MirabelRolloutWithdrawn": {'mirabel_rollout_state{state="withdrawn"}': "1+0"},
    "MirabelRolloutWaiting": {'mirabel_rollout_state{state="waiting"}': "1+0"},
    "MirabelModelLoadFailed": {"mirabel_fleet_failed_loads": "2+0"},
    "MirabelNoCommit": {'mirabel_rounds_total{status="committed"}': "7+0"},
    "MirabelFrozen": {"mirabel_frozen": "1+0", "mirabel_round_remaining_seconds": "0-60"},
    "MirabelRefusalsHigh": {'mirabel_fleet_refused_total{task="a"}': "0+30"},
    "MirabelErrorHigh": {'mirabel_fleet_wrong_total{task="a"}': "0+40"},
    "MirabelVersionLag": {'mirabel_fleet_version_lag_boxes{lag="3+"}': "20+0"},
    "MirabelBoxesWentSilent": {'mirabel_fleet_boxes{state="reporting"}': "100+0x35 40+0"},
    "MirabelBoxLabelsUnmatched": {'mirabel_box_labels_total{result="unknown"}': "0+60"},
    "MirabelBoxLate": {'mirabel_box_late_requests_total{cause="stalled"}': "0+1"},
    "MirabelBoxHasNoModel": {'mirabel_box_refused_requests_total{reason="no_model"}': "0+9"},
}


def list_unmatched_selectors(urls):
    """Return the selectors in the rules that match no sample at any of `urls`."""
    samples = []
    for url in urls:
        with urllib.request.urlopen(f"{url}/metrics", timeout=10) as response:
            families = text_string_to_metric_families(response.read().decode())
            samples += [sample for family in families for sample in family.samples]
    selectors = re.findall(r"(mirabel_\w+)(\{.*?\})?", RULES_PATH.read_text())
    assert len(selectors) > 15
    return [
        name + matchers
        for name, matchers in selectors
        if not any(
            sample.name == name
            and set(re.findall(r'(\w+)="(.*?)"', matchers)) <= sample.labels.items()
            for sample in samples
        )
    ]


@pytest.mark.cluster
@pytest.mark.untimed
def test_rules_select_metrics_that_real_nodes_export(tmp_path):
    with run_cluster(tmp_path) as cluster:
        nodes = cluster.read_nodes()
        urls = [nodes.coordinators[0].url, nodes.boxes[0].url]
        try:
            wait_until(lambda: not list_unmatched_selectors(urls), timeout_s=10)
        except TimeoutError:
            pytest.fail(f"no node exports {list_unmatched_selectors(urls)}")


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
def test_each_rule_fires_on_its_fault_and_on_no_other(tmp_path):
    assert set(re.findall(r"alert: (\w+)", RULES_PATH.read_text())) == set(
        "|".join(FAULTS).split("|")[1:]
    )
    tests = [
        {
            "name": names or "healthy",
            "interval": "1m",
            "input_series": [
                {"series": series, "values": f"{values}x400"}
                for series, values in (HEALTHY | changes).items()
            ],
            "promql_expr_test": [
                {
                    "expr": f"group by (alertname) ({alerts})",
                    "eval_time": f"{minutes}m",
                    "exp_samples": [
                        {"labels": f'{{alertname="{name}"}}', "value": 1}
                        for name in filter(None, names.split("|"))
                    ],
                }
            ],
        }
        for names, changes in FAULTS.items()
        for minutes, alerts in [
            (370, FIRING) if names == "MirabelFrozen" else (40, f"{FIRING} or {PENDING}")
        ]
    ]
    path = tmp_path / "tests.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": tests}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
