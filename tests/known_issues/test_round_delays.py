"""Rounds that close late, or without the updates of some boxes."""

from tests.coordinator.rounds.test_round_delays import EstimatingNode, measure_retry_delay_s
from tests.coordinator.test_round_timer import (
    ScheduledUploads,
    measure_close_delay_s,
    use_virtual_time,  # noqa: F401
)
from tests.support.known_issues import mark_known_issue
from tests.wire.test_quorum_return import OutageSession, measure_success_time_s, send_reports


@mark_known_issue("many slow uploads look like a flood on a full link, which must count")
def test_round_with_40_slow_uploads_of_240_closes_within_15_s():
    slow = ScheduledUploads([100] * 40)
    assert measure_close_delay_s(EstimatingNode, a=ScheduledUploads([-5] * 200), b=slow) <= 15


@mark_known_issue("the closer cannot tell whether the failure or the box's own link cut an upload")
def test_upload_that_a_tunnel_restarted_leaves_a_round_within_5_s():
    assert measure_retry_delay_s(11, delay_s=100, failure_s=-12) <= 5


@mark_known_issue("a handshake and a request share one timeout of at most 16 s")
def test_box_with_a_round_trip_of_10_s_gets_a_directive(monkeypatch):
    session = OutageSession("", 0, delay_s=20)
    assert measure_success_time_s(monkeypatch, session, send_reports) < 200
