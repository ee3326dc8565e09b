"""See journal/bug-live-error-omits-late-labels.md."""

import time

from prometheus_client.parser import text_string_to_metric_families

from mirabel.box.shared_state import SharedState
from mirabel.learning.model.model import load_model
from mirabel.wire.boxes import EarlierModelCounts
from tests.coordinator.monitoring.conftest import SPEC
from tests.coordinator.monitoring.conftest import application as application
from tests.coordinator.monitoring.conftest import client as client
from tests.coordinator.monitoring.conftest import fleet as fleet
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a box keeps the counts of eight models")
def test_live_error_counts_a_backlog_of_labels_for_20_versions():
    state = SharedState(load_model(SPEC))
    state.set_serving_version(21)
    for version in range(1, 21):
        state.record_label(bytes(SPEC.input_bytes), 0, 0, False, version)
    assert len(state.list_earlier_counts(state.list_swaps()[-1])) == 20


@mark_known_issue("the alert needs 500 labels for the current version")
async def test_model_worse_alert_has_two_versions_if_labels_are_a_round_late(fleet, client):
    fleet.send_status()  # version 5
    counts = tuple(
        EarlierModelCounts(version, 0, 0, (1000, 0), (wrong_count, 0))
        for version, wrong_count in ((3, 100), (4, 900))
    )
    fleet.send_report("box-0", 10, fields={"earlier_counts": counts})
    families = text_string_to_metric_families(await (await client.get("/metrics")).text())
    periods = {
        sample.labels["period"]
        for family in families
        for sample in family.samples
        if sample.name == "mirabel_model_labelled" and sample.value >= 500
    }
    assert periods == {"current", "previous"}


@mark_known_issue("an earlier model's counts expire after 60 s, whether or not a replica got them")
def test_counts_of_an_earlier_version_survive_an_outage_of_70_s(monkeypatch):
    state = SharedState(load_model(SPEC))
    state.set_serving_version(2)
    state.record_label(bytes(SPEC.input_bytes), 0, 0, False, 1)
    report_time_s = time.monotonic() + 70
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: report_time_s)
        assert state.list_earlier_counts(state.list_swaps()[-1])
