"""A result must reach the replicas before they decide the round, or its manifest lacks it."""

import pytest

from mirabel.scheduling import report_timing
from mirabel.scheduling.cohorts import Announcement, Candidacy, compute_group
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def disable_periodic_reports(monkeypatch):
    monkeypatch.setattr(report_timing, "get_report_interval_s", lambda _: 3600.0)
    monkeypatch.setattr(report_timing.PollPlanner, "record_reply", lambda *_: None)


async def test_box_with_no_update_reports_that_without_waiting_for_the_interval(box):
    await box.boot()
    await box.wait_for_version(1)
    await wait_until_async(lambda: len({item.demand.sequence for item in box.fleet.reports}) > 1)
    await box.send_checkpoint(None)
    await box.wait_for_result(box.fleet.round, "nothing_new")


@pytest.mark.parametrize("was_alarmed", [False, True])
def test_only_an_alarmed_box_withdraws_its_announcement_at_once(was_alarmed):
    candidacy = Candidacy(compute_group(0, was_alarmed, has_labels=True), 1.0, 1.0)
    assert Announcement(0, candidacy).is_urgent(Announcement(5, candidacy)) == was_alarmed
