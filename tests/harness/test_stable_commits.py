"""The stable model learns under faults, with the default policy and no drift."""

import json

import pytest

from mirabel.harness.history.events import Injection, read_events
from mirabel.learning.exchange.variants import STABLE
from tests.harness.test_runs import SMALL_MODEL, write_scenario
from tests.support.commands import run_command
from tests.support.scenarios import create_event, create_scenario


@pytest.mark.cluster
def test_the_stable_model_commits_while_a_replica_and_a_box_are_down(tmp_path):
    scenario = create_scenario(
        create_event("crash", 3.8, 17, target="coordinator:leader", disk="empty"),
        create_event("crash", 2, 19, target="box", boxes=[0, 0.2]),
        create_event("bad_update", 0, 21, mode="duplicate", boxes=[0.2, 0.4]),
        create_event("slow_link", 0, 21, uplink_mbit_s=1, boxes=[0.4, 0.6]),
        duration_s=22,
        box_count=5,
        round_period_s=4,
        data={"initial_step_count": 1200},
        traffic={"label_fraction": 0.5, "label_delay_s": 0.5},
    )
    run_command(
        "run", write_scenario(tmp_path, scenario), "--output-dir", tmp_path, "--model", SMALL_MODEL
    )
    assert json.loads((tmp_path / "summary.json").read_text())["violations"] == []
    events = read_events(tmp_path)
    faults = events.get_events(Injection)
    start_s, end_s = max(item.time_s for item in faults), min(item.end_s for item in faults)
    stable_update_counts = [
        sum(update.variant == STABLE for update in observation.manifest.updates)
        for observation in events.get_first_manifests().values()
        if start_s < observation.time_s < end_s and observation.manifest.status == "committed"
    ]
    assert len(faults) == 4
    assert sum(count >= 3 for count in stable_update_counts) >= 2


@pytest.mark.cluster
def test_the_stable_model_commits_after_the_faults_and_before_the_traffic_ends(tmp_path):
    """The rounds that the runner waits for after `duration_s` do not count."""
    scenario = create_scenario(
        create_event("crash", 2, 3, target="coordinator:leader", disk="empty"),
        create_event("crash", 2, 3, target="box", boxes=[0, 0.2]),
        create_event("offline", 1, 5, boxes=[0.2, 0.4]),
        duration_s=30,
        box_count=5,
        round_period_s=4,
        data={"initial_step_count": 1200},
        traffic={"label_fraction": 0.5, "label_delay_s": 0.5},
    )
    run_command(
        "run", write_scenario(tmp_path, scenario), "--output-dir", tmp_path, "--model", SMALL_MODEL
    )
    events = read_events(tmp_path)
    faults_end_s = max(item.end_s for item in events.get_events(Injection))
    observations = sorted(events.get_first_manifests().values(), key=lambda item: item.time_s)
    # The first of these rounds was open during the faults.
    later_manifests = [
        item.manifest for item in observations if faults_end_s < item.time_s < scenario.duration_s
    ][1:]
    assert any(
        manifest.status == "committed"
        and sum(update.variant == STABLE for update in manifest.updates) >= 3
        for manifest in later_manifests
    )
